//! A parked node applies nothing and takes no part in Raft, so its log stands still for an operator.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use inforce_link::Identity;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::plan::Plan;
use super::{Marker, Skip, Skipped};
use crate::disk::{DataDir, Disk, off_thread};
use crate::net::RpcClient;
use crate::operate::unreachable;
use crate::recovery::refound::Cause;
use crate::repair::Report;
use crate::run::Run;
use crate::types::node_address;
use crate::{Machine, OperateError, Phase, Stopped};

/// Then the node tries again, since it may have been given a new release or more memory.
const PARKING_TIMEOUT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);

type Outcome = Result<Vec<Skipped>, OperateError>;
type Request = (Skip, Identity, oneshot::Sender<Outcome>);

/// Where an operator's commands meet a parked node.
#[derive(Default)]
pub(crate) struct Parking {
    /// While the node is parked: its deadline, and the channel for commands.
    open: Mutex<Option<(Instant, mpsc::Sender<Request>)>>,
    /// While this is set the node gives no report, so no peer can finish its repair by D1. D5 and
    /// D6 are closed to a peer that has been parked.
    refounding: AtomicBool,
}

impl Parking {
    pub(crate) fn is_on(&self) -> bool {
        self.open.lock().is_some()
    }

    pub(crate) fn is_refounding(&self) -> bool {
        self.refounding.load(Ordering::Relaxed)
    }

    /// False if the node is not parked.
    fn end_after(&self, time: Duration) -> bool {
        self.open.lock().as_mut().map(|(until, _)| *until = Instant::now() + time).is_some()
    }

    fn has_expired(&self) -> bool {
        self.open.lock().as_ref().is_none_or(|(until, _)| Instant::now() >= *until)
    }
}

impl Run {
    /// Waits until the time is up, the others turn out to work, or an operator has skipped an entry.
    pub(crate) async fn stay_parked(
        &self,
        dir: &DataDir,
        disk: Disk,
        marker: &Arc<Marker>,
        mut machine: Box<dyn Machine>,
    ) -> Result<Box<dyn Machine>, Stopped> {
        let (inbox, mut requests) = mpsc::channel(1);
        *self.parking.open.lock() = Some((Instant::now() + PARKING_TIMEOUT, inbox));
        self.enter(Phase::Parked(marker.evidence().crashes.into_keys().collect()));
        let voters = Report::new(self.id, &disk.contents()).electorate.voters;
        let peers: Vec<_> = voters.iter().map(|peer| self.client(node_address(peer))).collect();
        let failed = |error: io::Error| Stopped::Failed(error.to_string());
        while !self.parking.has_expired() && !has_leader(&peers).await {
            self.answer_ballots(&disk).await.map_err(failed)?;
            let (skip, operator, reply) = tokio::select! {
                Some(request) = requests.recv() => request,
                () = sleep(POLL) => continue,
            };
            self.parking.refounding.store(true, Ordering::Relaxed);
            let outcome = match self.plan_skip(&disk, &peers, &skip, &operator).await {
                Ok(plan) if self.vote(&disk, plan.ballot).await.map_err(failed)? => {
                    plan.ballot.put_to(plan.voters.iter()).await.map(|()| plan)
                }
                Ok(_) => Err(self.no_vote()),
                Err(refusal) => Err(refusal),
            };
            if let Ok(Plan { skipped, ballot, .. }) = &outcome {
                let cause = Cause::Skip(skipped.clone());
                let refounded = self.refound(dir, &disk, marker, machine, ballot.history, cause);
                machine = refounded.await.map_err(failed)?;
                self.parking.end_after(Duration::ZERO);
            }
            self.parking.refounding.store(false, Ordering::Relaxed);
            _ = reply.send(outcome.map(|plan| plan.skipped));
        }
        *self.parking.open.lock() = None;
        let marker = marker.clone();
        off_thread(move || marker.set_parked(false)).await;
        Ok(machine)
    }

    /// Prolongs or ends the parking. Raft cannot be paused, so a node that is past it must restart.
    pub(crate) async fn set_parked(&self, on: bool) -> Result<(), OperateError> {
        if self.parking.end_after(if on { PARKING_TIMEOUT } else { Duration::ZERO }) || !on {
            return Ok(());
        }
        if self.router.leader().is_some() {
            return Err(unreachable(self.name, "it has a leader, so there is nothing to skip"));
        }
        if let Some(marker) = self.marker.get().cloned() {
            off_thread(move || marker.set_parked(true)).await;
            self.halt.stop(Stopped::ForSkip);
        }
        Err(unreachable(self.name, "it must be started again"))
    }

    pub(crate) async fn skip(&self, skip: Skip, operator: Identity) -> Outcome {
        let (reply, outcome) = oneshot::channel();
        if let Some((_, inbox)) = &*self.parking.open.lock() {
            _ = inbox.try_send((skip, operator, reply));
        } else {
            drop(reply);
        }
        outcome.await.unwrap_or_else(|_| Err(unreachable(self.name, "it is not parked")))
    }
}

async fn has_leader(peers: &[RpcClient]) -> bool {
    join_all(peers.iter().map(RpcClient::health)).await.iter().flatten().any(|peer| peer.has_leader)
}

//! Forwards a request to the current leader, and retries if the leader changes.

use std::time::Duration;

use inforce_link::NodeAddress;
use inforce_protocol::Backoff;
use tokio::time::{Instant, sleep_until, timeout};

use super::router::LEADER_TIMEOUT;
use super::{Done, LeaderRequest};
use crate::ProposeError::{NotApplied, Unknown};
use crate::net::{CallError, MAX_CALLS, Reply, Request};
use crate::run::Run;
use crate::{ChangeError, MAX_COMMAND_BYTES};

/// How long a request waits for a slot, and for the answer of a leader that is alive but busy.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// A refused request is tried again when the leader changes, or after this backoff.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(160));

/// A request takes one slot for itself and one for each of these, so at most 256 MiB are in flight.
const SLOT_BYTES: usize = 8 << 10;
const _: () = assert!(MAX_COMMAND_BYTES / SLOT_BYTES < MAX_CALLS);

/// A longer request takes a millisecond or more to send.
const LONG_BYTES: usize = 256 << 10;

impl Run {
    /// Carries out `request` if this node leads, and never forwards it.
    pub(crate) async fn lead(&self, request: LeaderRequest) -> Result<Done, ChangeError> {
        let leader = self.router.current().filter(|it| it.node.name == self.name);
        let leader = leader.ok_or(NotApplied)?;
        tokio::select! {
            biased;
            outcome = self.execute(request) => outcome,
            _ = timeout(BUSY_TIMEOUT, self.router.abandon(&leader)) => Err(Unknown.into()),
        }
    }

    /// Has the leader carry out `request`. Retries only where that cannot do anything twice.
    pub(crate) async fn route(&self, request: LeaderRequest) -> Result<Done, ChangeError> {
        if request.weight() > MAX_COMMAND_BYTES {
            return Err(ChangeError::Refused("the command is too long".into()));
        }
        let count = 1 + (request.weight() / SLOT_BYTES) as u32;
        let slots = self.router.slots.acquire_many(count);
        let _slots = timeout(BUSY_TIMEOUT, slots).await.map_err(|_| NotApplied)?;
        let deadline = Instant::now() + LEADER_TIMEOUT;
        let mut retries = 0;
        while Instant::now() < deadline {
            let leader = tokio::select! {
                biased;
                _ = self.halt.stopped() => break,
                leader = self.router.find(|_| true) => leader,
                () = sleep_until(deadline) => break,
            };
            // The caller would wait for this node's disk to apply the entry. Another node is quicker.
            if leader.node.name != self.name && self.watchdog.stalled().is_some() {
                return Err(NotApplied.into());
            }
            let outcome = tokio::select! {
                biased;
                outcome = self.deliver(&leader.node, request.clone()) => outcome,
                _ = timeout(BUSY_TIMEOUT, self.router.abandon(&leader)) => Err(Unknown.into()),
            };
            match (&outcome, &request) {
                (Err(ChangeError::Unanswered(NotApplied)), _) => {}
                // A leader that has handed over is often abandoned before it can say so.
                (Err(ChangeError::Unanswered(Unknown)), LeaderRequest::HandOver(_)) => {}
                _ => return outcome,
            }
            _ = timeout(BACKOFF.delay(retries), self.router.find(|known| *known != leader)).await;
            retries += 1;
        }
        Err(NotApplied.into())
    }

    async fn deliver(
        &self,
        leader: &NodeAddress,
        request: LeaderRequest,
    ) -> Result<Done, ChangeError> {
        if leader.name == self.name {
            return self.execute(request).await;
        }
        let reply = {
            let mut client = self.router.clients[usize::from(request.weight() > LONG_BYTES)].lock();
            client.take_if(|client| client.peer() != leader);
            client
                .get_or_insert_with(|| self.spare_or_new_client(leader.clone()))
                .call(Request::Leader(request))
        };
        match reply.await {
            Ok(Reply::Executed(outcome)) => outcome,
            Err(CallError::NotSent(_) | CallError::Refused) => Err(NotApplied.into()),
            Ok(_) | Err(CallError::Lost) => Err(Unknown.into()),
        }
    }
}

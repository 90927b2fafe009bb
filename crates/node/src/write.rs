//! The write path: proposes a request to the log, and returns once its position is in force (W1).
//!
//! A request becomes a [`Proposal`]. Its node's [`outbox`] submits it, with others that are waiting,
//! to the leader's [`intake`], whose [`scheduler`] decides when it goes into the log. No entry does
//! more than a bounded amount of work, so the [`stager`] logs a larger request in pieces.

mod attempt;
mod declines;
pub(crate) mod dry_run;
pub(crate) mod founding_wait;
pub(crate) mod housekeeping;
pub(crate) mod intake;
pub(crate) mod outbox;
mod proposal;
pub(crate) mod rations;
mod returning;
mod scheduler;
mod stager;
mod stopwatch;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use inforce_api::Administration;
use inforce_audit::InForceStamp;
use inforce_ledger::Outcome;
use inforce_link::Credentials;
use inforce_log::{Log, ProposeError};
use inforce_protocol::node::InForce;
use inforce_protocol::{
    Census, FOUNDING_WAIT, MAX_LEASE, NodeName, Origin, Position, Roster, Token,
};
use inforce_rights::{Act, Actor, Refusal};
use inforce_state::command::Command;
use inforce_state::provision::Answer;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::dry_run::DryRuns;
use self::intake::Unlogged;
use self::outbox::Outbox;
pub(crate) use self::proposal::Proposal;
use self::rations::Rations;
use self::stopwatch::Lap;
use crate::audit::Stamper;
use crate::leases::{HOLDS_TIMEOUT, Leases};
use crate::peers::Peers;
use crate::shared_state::SharedRights;

/// A majority that is up vouches within 1 lease, so after 4 there is none.
const IN_FORCE_TIMEOUT: Duration = MAX_LEASE.saturating_mul(4);

/// How long a node that is still starting holds a request, while it knows of no node that would do better.
/// With no wait at all, retries would take the CPU from loading.
const START_TIMEOUT: Duration = Duration::from_millis(250);
const START_POLL: Duration = Duration::from_millis(10);

/// How long a small write waits for this node to apply it, which its receipt needs. After that it takes
/// the leader's word that it is in force, or a node that lags would miss promise 5's 2 s.
const PATIENCE: Duration = Duration::from_millis(1_500);

/// How soon, and how often, a request is submitted again if a staged one has held it back.
const HELD_BACK_PAUSE: Duration = Duration::from_millis(20);
const HELD_BACK_ATTEMPTS: usize = 500;

/// Why a request has no outcome. All of these may be retried under the same idempotency key.
#[derive(Debug, thiserror::Error)]
pub(crate) enum WriteError {
    /// Nothing was applied.
    #[error("more changes are on their way than the servers can take")]
    Overloaded,
    /// Nothing was applied.
    #[error("you have used your allowance of the log and the audit trail, which refills with time")]
    Overdrawn,
    /// Nothing was applied.
    #[error(
        "the nodes' disks are nearly full, and this is more than your share of what is left: an \
         operator must make room"
    )]
    Rationed,
    /// Nothing was applied. A node that is leaving would never learn that the write is in force.
    #[error("this node is joining the cluster or has left it; use another")]
    OffTheRoster,
    /// Nothing was applied. See [`returning`].
    #[error("this node has just started, and takes no change until it has caught up; use another")]
    Returning,
    /// Nothing was applied, since old nodes may still be feeding servers (H4).
    #[error(
        "a new cluster takes no request until all its running nodes have served for {} s: \
         `inforce status` shows any that is still starting",
        FOUNDING_WAIT.as_secs()
    )]
    JustFounded,
    /// Nothing was applied, since the servers follow another history (H5).
    #[error(
        "this node has retired, because the history {0} has replaced its own; use the new nodes"
    )]
    Retired(Origin),
    /// Nothing was applied, since its sender may have given up on it (N7).
    #[error(
        "this node was paused, and drops what may have waited for it: send it again, or to another"
    )]
    Paused,
    /// The error says whether anything may have been applied.
    #[error(transparent)]
    Log(#[from] ProposeError),
    /// Nothing was applied, since it would have spoilt a staged request's plan once more (G6).
    #[error("a large request that depends on the same facts is still being applied")]
    HeldBack,
    /// It is applied, but some servers may still answer from before it.
    #[error("position {0} is committed, but a majority of the nodes has not vouched for it")]
    NotInForce(Position),
}

impl From<Unlogged> for WriteError {
    fn from(why: Unlogged) -> Self {
        match why {
            Unlogged::Overloaded => Self::Overloaded,
            Unlogged::Overdrawn => Self::Overdrawn,
            Unlogged::Rationed => Self::Rationed,
            Unlogged::Paused => Self::Paused,
            Unlogged::HeldBack => Self::HeldBack,
            Unlogged::Log(error) => Self::Log(error),
        }
    }
}

/// A proposal that the log has applied.
struct Proposed {
    position: Position,
    reply: Bytes,
    /// If it is known to be in force already.
    in_force: Option<InForce>,
    lap: Lap,
}

impl Proposed {
    /// Whether a provider's request was turned down for its sender, or for the cluster's mode.
    fn is_refused(&self) -> bool {
        matches!(postcard::from_bytes::<Answer>(&self.reply), Ok(Err(_)))
    }
}

/// Takes a request through the scheduler and the log, and waits until it is in force.
pub(crate) struct Writer {
    pub(crate) name: NodeName,
    pub(crate) credentials: Credentials,
    pub(crate) log: Log,
    pub(crate) leases: Arc<Leases>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) stamper: Arc<Stamper>,
    pub(crate) min_retention: Duration,
    pub(crate) rights: SharedRights,
    pub(crate) outbox: Outbox,
    pub(crate) dry_runs: DryRuns,
    pub(crate) rations: Rations,
    /// Whether the [founding wait](founding_wait) is over, or is known to be needless.
    pub(crate) has_waited: AtomicBool,
    /// See [`returning`].
    pub(crate) was_current: AtomicBool,
}

impl Writer {
    /// Whether the roster is known, and this node is joining it or has left it.
    pub(crate) fn is_off_the_roster(&self) -> bool {
        let Roster(roster) = &self.leases.membership().roster;
        !roster.is_empty() && !roster.contains(&self.name)
    }

    pub(crate) fn leads(&self) -> bool {
        self.log.leader() == Some(self.name)
    }

    fn stamp(&self) -> InForceStamp {
        self.stamper.latest(&self.leases)
    }

    /// Commits a request and waits until it is in force. A retry, and a request that changes
    /// nothing, are decided at a position of their own and wait in the same way. A retry's token
    /// is that of the first attempt.
    ///
    /// In between, `committed` is told the position, unless the request was turned down there.
    pub(crate) async fn write(
        &self,
        proposal: Proposal,
        committed: impl FnOnce(Position),
    ) -> Result<(Result<Outcome, Refusal>, Token, Census), WriteError> {
        let mut committed = Some(committed);
        let mut tell = |outcome: &Result<Outcome, Refusal>, position| {
            if let Ok(Outcome::Applied | Outcome::Repeated { .. }) = outcome
                && let Some(committed) = committed.take()
            {
                committed(position);
            }
            // It will be sent again, and a slow cache must delay it only once.
            !matches!(outcome, Ok(outcome) if outcome.must_wait())
        };
        let (outcome, position, census) = match self.commit(proposal.clone(), &mut tell).await {
            // The leader was lost with the request. Asking its successor spares the client a retry
            // that it might well send to the lost leader.
            Err(WriteError::Log(ProposeError::Unknown))
                if proposal.repeatable && self.log.leader().is_some() =>
            {
                let again = Box::pin(self.commit(proposal, tell)).await.ok();
                // A failure, a refusal or a call to wait now says nothing about the first attempt.
                let settles = |outcome: &Outcome| !outcome.must_wait();
                again.filter(|it| it.0.as_ref().is_ok_and(settles)).ok_or(ProposeError::Unknown)?
            }
            first => first?,
        };
        let position = if let Ok(Outcome::Repeated { first }) = outcome { first } else { position };
        Ok((outcome, Token { origin: self.leases.origin(), position }, census))
    }

    /// The reply to a proposal, once its position is in force. `committed` sees it before that, and
    /// says whether it is worth the wait.
    pub(crate) async fn commit<Reply: DeserializeOwned>(
        &self,
        mut proposal: Proposal,
        committed: impl FnOnce(&Reply, Position) -> bool,
    ) -> Result<(Reply, Position, Census), WriteError> {
        let patient_until = Instant::now() + PATIENCE;
        self.await_start().await?;
        let proposed = self.decide(&mut proposal).await?;
        let (position, reply) = decode((proposed.position, proposed.reply))?;
        if !committed(&reply, position) {
            return Ok((reply, position, Census::default()));
        }
        let holds_until = Instant::now() + HOLDS_TIMEOUT;
        let patient_until = (!proposal.awaits_this_node).then_some(patient_until);
        let InForce { census, .. } = match proposed.in_force {
            Some(in_force) => in_force,
            None => Box::pin(self.await_force(position, patient_until)).await?,
        };
        proposal.stopwatch.in_force(position, &self.leases);
        let closed = self.leases.await_holds(position, holds_until).await;
        if proposal.may_rebind && closed.is_some_and(|it| it.unheard > 0) {
            self.leases.await_rescoped_holds(holds_until).await;
        }
        refuse_if_retired(&self.leases).map_err(|_| ProposeError::Unknown)?;
        Ok((reply, position, census))
    }

    /// Waits until this node finds `position` in force, or the leader does after `patient_until`.
    async fn await_force(
        &self,
        position: Position,
        patient_until: Option<Instant>,
    ) -> Result<InForce, WriteError> {
        let elsewhere = async {
            sleep_until(patient_until?).await;
            Some(self.leases.once_in_force_at(|| self.log.leader(), position).await)
        };
        tokio::select! {
            biased;
            here = wait_until_in_force(&self.leases, position) => here,
            Some(elsewhere) = elsewhere => Ok(elsewhere),
            () = self.log.until_cut_off() => Err(WriteError::NotInForce(position)),
        }
    }

    /// Submits it until it has had the fuel that it needs, or has been staged. A staged one may have
    /// to wait long for its turn, so the deactivation that it includes goes ahead by itself.
    async fn decide(&self, proposal: &mut Proposal) -> Result<Proposed, WriteError> {
        let mut held_back = 0;
        let mut ran_out_at = None;
        loop {
            if let Some(mut lock_out) = proposal.split_off_lock_out() {
                let ahead = Box::pin(self.decide(&mut lock_out)).await?;
                // Something has applied by now, so no failure of the rest may say that nothing has.
                let rest = Box::pin(self.decide(proposal)).await.ok();
                let is_true = |rest: &Proposed| !rest.is_refused() || ahead.is_refused();
                return rest.filter(is_true).ok_or(ProposeError::Unknown.into());
            }
            if self.awaits_servers() {
                return Err(WriteError::JustFounded);
            }
            match self.outbox.submit(proposal).await {
                Ok(ran_out) if ran_out.reply.is_empty() && proposal.ask_for_more() => {
                    ran_out_at = Some(ran_out.position);
                }
                Err(WriteError::HeldBack) if held_back < HELD_BACK_ATTEMPTS => {
                    held_back += 1;
                    Box::pin(sleep(HELD_BACK_PAUSE)).await;
                }
                Err(error) if !matches!(error, WriteError::Log(ProposeError::Unknown)) => {
                    self.outbox.note(ran_out_at.map(|it| Command::Declined(it).encode())).await?;
                    return Err(error);
                }
                decided => return decided,
            }
        }
    }

    /// A large request must pass here before it is parsed. After a power cut its retries would take
    /// the CPU from loading, and the caches would have to apply it too before they could answer.
    pub(crate) async fn await_recovery(&self) -> Result<(), WriteError> {
        self.await_start().await?;
        self.leases.await_caches().await;
        Ok(())
    }

    async fn await_start(&self) -> Result<(), WriteError> {
        if self.is_off_the_roster() {
            return Err(WriteError::OffTheRoster);
        }
        let began = Instant::now();
        let is_unsure = || !self.leases.is_granting() && !self.leaves_writes_to_others();
        while is_unsure() && began.elapsed() < START_TIMEOUT {
            Box::pin(sleep(START_POLL)).await;
        }
        refuse_if_retired(&self.leases)?;
        if self.leaves_writes_to_others() {
            return Err(WriteError::Returning);
        }
        Ok(self.leases.is_granting().then_some(()).ok_or(ProposeError::NotApplied)?)
    }

    /// Puts in force an entry that changes nothing, which every server must report afresh.
    pub(crate) async fn write_nothing(&self) -> Result<Position, WriteError> {
        let (position, _) = self.log.propose(Command::Stamp(self.stamp()).encode()).await?;
        wait_until_in_force(&self.leases, position).await.map(|_| position)
    }

    /// Enters in the audit trail what `actor` is about to do outside the log, and judges their right
    /// at that position. It changes no answer, so it waits for no cache.
    pub(crate) async fn announce(
        &self,
        actor: Actor,
        action: Administration,
    ) -> Result<Result<(), Refusal>, WriteError> {
        let mut proposal = Proposal::act(self, Act::new(actor, action, None), None);
        let Proposed { position, reply, .. } = self.decide(&mut proposal).await?;
        let (_, outcome) = decode::<Result<Outcome, _>>((position, reply))?;
        Ok(outcome.map(drop))
    }
}

fn decode<Reply: DeserializeOwned>(
    (position, reply): (Position, Bytes),
) -> Result<(Position, Reply), WriteError> {
    let reply = postcard::from_bytes(&reply).map_err(|_| WriteError::NotInForce(position))?;
    Ok((position, reply))
}

/// H5. What a retired node holds can still be backed up, exported and audited.
pub(crate) fn refuse_if_retired(leases: &Leases) -> Result<(), WriteError> {
    leases.retired_by().map_or(Ok(()), |replacer| Err(WriteError::Retired(replacer)))
}

/// Waits until no check can be answered from before `position`.
pub(crate) async fn wait_until_in_force(
    leases: &Leases,
    position: Position,
) -> Result<InForce, WriteError> {
    let waited = timeout(IN_FORCE_TIMEOUT, leases.once_in_force(position)).await;
    waited.ok().and_then(Result::ok).ok_or(WriteError::NotInForce(position))
}

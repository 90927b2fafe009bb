//! A dry run: judges a write as the log would, on a fork of this node's state, and applies nothing.

use std::sync::Arc;

use inforce_http::{Payer, Quotas};
use inforce_index::UsualPriority;
use inforce_ledger::{Baseline, Outcome};
use inforce_protocol::{Census, Token};
use inforce_rights::Refusal;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::scheduler::LONGEST_WAIT;
use super::{Proposal, WriteError, Writer, wait_until_in_force};
use crate::read::StateReader;

/// What a write would do at a position that is in force, and includes every acknowledged write.
pub(crate) struct Trial {
    pub(crate) outcome: Result<Outcome, Refusal>,
    /// There is none if the write goes beyond what its sender may read.
    pub(crate) baseline: Option<Baseline>,
    pub(crate) unix_ms: u64,
    pub(crate) token: Token,
    pub(crate) census: Census,
}

/// Lets few dry runs go at a time, since each can keep a core busy. Callers take turns.
pub(crate) struct DryRuns {
    callers: Quotas,
    turn: Arc<Semaphore>,
}

impl Default for DryRuns {
    fn default() -> Self {
        Self { callers: Quotas::new(1), turn: Semaphore::new(2).into() }
    }
}

impl DryRuns {
    async fn permit(&self, caller: Arc<str>) -> Result<impl Send + use<>, WriteError> {
        let own = self.callers.acquire(Payer::Caller(caller), 1);
        let permit = async { (own.await, self.turn.clone().acquire_owned().await) };
        timeout(LONGEST_WAIT, permit).await.map_err(|_| WriteError::Overloaded)
    }
}

impl Writer {
    pub(crate) async fn dry_run(
        &self,
        proposal: Proposal,
        reader: &StateReader,
    ) -> Result<Trial, WriteError> {
        reader.refresh_rights().await?;
        let permit = self.dry_runs.permit(proposal.caller.clone()).await?;
        let unix_ms = self.peers.wall_clock.unix_ms();
        let state = reader.state.clone();
        let judge = move || {
            let _permit = permit;
            let priority = UsualPriority::take();
            let (credential, write) = proposal.decode();
            // The log waits for this lock, and later for any thread that the fork starts.
            drop(priority);
            let fork = state.lock().fork(write.request.actor, write.request.id);
            let _priority = UsualPriority::take();
            let outcome = fork.dry_run(unix_ms, credential, &write);
            let request = &write.request;
            let baseline = fork.shows_receipt(request).then(|| fork.baseline(request));
            (outcome, baseline, fork.ledger().position())
        };
        let (outcome, baseline, position) =
            spawn_blocking(judge).await.expect("a panic stops the node");
        let census = wait_until_in_force(&self.leases, position).await?.census;
        let token = Token { origin: self.leases.origin(), position };
        Ok(Trial { outcome, baseline, unix_ms, token, census })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn two_run_at_once_and_a_callers_next_waits_behind_the_others() {
        let dry_runs = DryRuns::default();
        let permit = |caller: &str| Box::pin(dry_runs.permit(caller.into()));
        let anas = permit("ana").await.unwrap();
        let mut anas_next = permit("ana");
        assert!((&mut anas_next).now_or_never().is_none());
        let _bens = permit("ben").now_or_never().unwrap().unwrap();
        let mut cys = permit("cy");
        assert!((&mut cys).now_or_never().is_none());

        drop(anas);
        assert!((&mut anas_next).now_or_never().is_none());
        let _cys = cys.now_or_never().unwrap().unwrap();
        assert!(matches!(anas_next.await, Err(WriteError::Overloaded)));
    }
}

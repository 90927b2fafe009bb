//! A dry run: judges a write as the log would, on this node alone, and applies nothing.

use inforce_ledger::{Baseline, Outcome};
use inforce_protocol::{Census, Token};
use inforce_rights::Refusal;

use super::{Proposal, WriteError, Writer, wait_until_in_force};
use crate::read::StateReader;
use crate::shared_state::with_state;

/// What a write would do at a position that is in force, and includes every acknowledged write.
pub(crate) struct Trial {
    pub(crate) outcome: Result<Outcome, Refusal>,
    pub(crate) baseline: Baseline,
    pub(crate) unix_ms: u64,
    pub(crate) token: Token,
    pub(crate) census: Census,
}

impl Writer {
    /// Judging holds up this node's log as the write itself would, so a dry run takes a permit too.
    pub(crate) async fn dry_run(
        &self,
        proposal: Proposal,
        reader: &StateReader,
    ) -> Result<Trial, WriteError> {
        let proposal = proposal.at_full_cost();
        let permit = self.admit(&proposal).await?;
        reader.refresh_rights().await?;
        let unix_ms = self.peers.wall_clock.unix_ms();
        let (outcome, baseline, position) = with_state(reader.state.clone(), move |state| {
            let _permit = permit;
            let (credential, write) = proposal.decode();
            let outcome = state.dry_run(unix_ms, credential, &write);
            (outcome, state.baseline(&write.request.changes), state.ledger.position())
        })
        .await;
        let census = wait_until_in_force(&self.leases, position).await?.census;
        let token = Token { origin: self.leases.origin(), position };
        Ok(Trial { outcome, baseline, unix_ms, token, census })
    }
}

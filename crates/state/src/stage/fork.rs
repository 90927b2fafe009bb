//! A copy of the state that stays at one position, on which a request is judged at leisure.

use inforce_ledger::{Baseline, Ledger, Outcome, Request};
use inforce_rights::{Credential, Refusal};

use crate::State;
use crate::command::Write;
use crate::execute::shows_receipt;

/// All that judging a write needs. The indexes reuse no memory while it lives.
pub struct Fork(pub(super) Box<State>);

impl State {
    /// A fork for the request `id` of `actor`. Taking it copies next to nothing.
    pub fn fork(&self, actor: &str, id: &str) -> Fork {
        self.fork_with(self.ledger.fork(actor, id))
    }

    pub(super) fn fork_with(&self, ledger: Ledger) -> Fork {
        Fork(Box::new(Self {
            administrators: self.administrators.clone(),
            directory: self.directory.clone(),
            mode: self.mode,
            accounts: self.accounts.clone(),
            ceiling: self.ceiling,
            old_leavers: self.old_leavers,
            latest: self.latest,
            ..Self::with(ledger, self.version)
        }))
    }
}

impl Fork {
    /// The outcome that the write would have had at the next position.
    pub fn dry_run(
        &self,
        unix_ms: u64,
        credential: Credential,
        write: &Write<'_>,
    ) -> Result<Outcome, Refusal> {
        self.0.dry_run(unix_ms, credential, write)
    }

    /// Whether the sender of `request` may have its receipt. If not, none can be worked out.
    pub fn shows_receipt(&self, request: &Request<'_>) -> bool {
        shows_receipt(&self.0.administrators, &self.0.ledger, request)
    }

    /// What the receipt of `request` needs of this state.
    pub fn baseline(&self, request: &Request<'_>) -> Baseline {
        self.0.baseline(request)
    }

    /// The grants, groups and stores.
    pub fn ledger(&self) -> &Ledger {
        &self.0.ledger
    }
}

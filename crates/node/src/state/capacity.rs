//! Charges every entry to its sender's account, and keeps the state under its ceiling.

#[cfg(test)]
mod tests;

use inforce_api::{Administration, Name, RightsChange, StateSize};
use inforce_ledger::{Growth, Op, Request};
use inforce_rights::Refusal;
use serde::{Deserialize, Serialize};

use super::accounts::Allowance;
use super::{AppliedRights, State};

/// What an entry takes in the log and the trail besides its command.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// Administrators with a scope leave this fraction of the ceiling to those who have none.
const UNSCOPED_DIVISOR: u64 = 8;

/// Each of them may take this fraction of the room that is left, in a day. So the more one of them
/// has taken, the slower it goes, and the others always have a share.
const SHARE_DIVISOR: u64 = 32;

/// What each may add in blocks beyond that share, even to a full state.
const RESERVE: Allowance = Allowance::daily(1_000_000);

/// The size in bytes from which the state takes only what removes or protects.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ceiling(u64);

impl Default for Ceiling {
    /// 60 million grants on resources that are named by UUID take two thirds of it.
    fn default() -> Self {
        Self(4_000_000_000)
    }
}

impl Ceiling {
    fn share(self, size: u64) -> Allowance {
        let room = (self.0 - self.0 / UNSCOPED_DIVISOR).saturating_sub(size);
        Allowance::daily(room / SHARE_DIVISOR)
    }
}

impl State {
    pub(crate) fn size(&self) -> StateSize {
        StateSize { bytes: self.ledger.size(), ceiling_bytes: self.ceiling.0 }
    }

    /// Charges `sender` for an entry of `bytes`, before which the state had `size_before`.
    pub(super) fn charge(&mut self, sender: &Name, bytes: usize, size_before: u64, now_ms: u64) {
        let Some(rights) = self.administrators.rights(sender) else { return };
        let account = self.accounts.open(sender);
        let logged = (bytes + ENTRY_OVERHEAD_BYTES) as i64;
        account.logged.add(logged, now_ms, Allowance::for_log(rights));
        if rights.change || rights.change_under.is_empty() {
            return;
        }
        let share = self.ceiling.share(size_before);
        let grown = self.ledger.size() as i64 - size_before as i64;
        if grown <= account.stored.left(now_ms, share) as i64 {
            account.stored.add(grown, now_ms, share);
        } else {
            account.reserve.add(grown, now_ms, RESERVE);
        }
    }

    /// Whether there is room for a write that its actor has the right to.
    pub(super) fn admit_size(&self, request: &Request<'_>, now_ms: u64) -> Result<(), Refusal> {
        match self.administrators.rights(request.actor) {
            Some(rights) if !rights.change => self.admit_scoped_growth(request, now_ms),
            _ => self.admit_growth(&request.changes),
        }
    }

    /// Whether there is room for `changes` from somebody without a scope.
    pub(super) fn admit_growth(&self, changes: &[Op<'_>]) -> Result<(), Refusal> {
        if !self.size().is_full() || self.ledger.growth(changes) < Growth::Ordinary {
            return Ok(());
        }
        Err(Refusal::NoRoom(
            "the state has reached its ceiling, so only removals, lock-outs and blocks apply: \
             remove something, or raise it with `inforce admin ceiling`"
                .to_owned(),
        ))
    }

    fn admit_scoped_growth(&self, request: &Request<'_>, now_ms: u64) -> Result<(), Refusal> {
        let Request { actor, changes, .. } = request;
        let account = self.accounts.of(actor);
        let left = account.stored.left(now_ms, self.ceiling.share(self.ledger.size()));
        let at_most = changes.iter().map(Op::most_growth).sum::<u64>();
        let is_in_reserve = || {
            at_most <= account.reserve.left(now_ms, RESERVE)
                && self.ledger.growth(changes) < Growth::Ordinary
        };
        if at_most <= left || is_in_reserve() {
            return Ok(());
        }
        Err(Refusal::NoRoom(format!(
            "this could add {at_most} bytes to the state, and {left} are left of your daily share: \
             remove something, send less, or wait"
        )))
    }

    /// Does its part of an act that its actor had the right to.
    pub(super) fn change_capacity(&mut self, action: &Administration) {
        match action {
            &Administration::SetCeiling { bytes } => self.ceiling = Ceiling(bytes),
            Administration::Rights(RightsChange::Dismiss { name }) => self.accounts.close(name),
            _ => {}
        }
    }
}

impl AppliedRights {
    /// Whether `sender` may add to the log. An entry has grown it by the time that it is judged, so
    /// the node that takes a request asks this first.
    ///
    /// A protective request has as much again, so that an import never keeps its own sender from
    /// locking somebody out.
    pub(crate) fn may_log(&self, sender: &str, is_protective: bool, now_ms: u64) -> bool {
        let Some(rights) = self.administrators.rights(sender) else { return true };
        let allowance = Allowance::for_log(rights);
        let limit = if is_protective { 2 * allowance.bytes } else { allowance.bytes };
        self.accounts.of(sender).logged.at(now_ms, allowance) < limit
    }
}

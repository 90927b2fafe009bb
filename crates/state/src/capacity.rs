//! Charges every entry to its sender's account, and keeps the state under its ceiling.

#[cfg(test)]
mod tests;

use std::slice;

use inforce_api::{Administration, Name, RightsChange, StateSize};
use inforce_ledger::{Growth, Op, Request};
use inforce_protocol::Version;
use inforce_rights::Refusal;
use inforce_scim::{Operation, Provisioned};
use serde::{Deserialize, Serialize};

use super::accounts::Allowance;
use super::command::Edition;
use super::old_leavers::OldLeavers;
use super::{AppliedRights, State};

/// What an entry takes in the log and the trail besides its command.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// Administrators with a scope leave this fraction of the ceiling to those who have none.
const UNSCOPED_DIVISOR: u64 = 8;

/// Each of them may take this fraction of the room that is left, in a day. So the more one of them
/// has taken, the slower it goes, and the others always have a share.
const SHARE_DIVISOR: u64 = 32;

/// What each administrator may add in lock-outs and blocks beyond their share, or to a full state.
const RESERVE: Allowance = Allowance::daily(1_000_000);

/// The size in bytes from which the state takes only what removes or protects.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ceiling(u64);

impl Default for Ceiling {
    /// That of a cluster which an earlier release began, and whose servers were sized for it.
    fn default() -> Self {
        Self(4_000_000_000)
    }
}

impl Ceiling {
    /// 300 million grants and 3 million users of an identity provider take two thirds of it.
    const OF_NEW_CLUSTER: Self = Self(8_000_000_000);

    /// A cluster may take a few writes before its first leader has raised its version.
    const NEW_UP_TO_BYTES: u64 = 100_000_000;

    fn scoped_room(self, size: u64) -> u64 {
        (self.0 - self.0 / UNSCOPED_DIVISOR).saturating_sub(size)
    }

    fn share(self, size: u64) -> Allowance {
        Allowance::daily(self.scoped_room(size) / SHARE_DIVISOR)
    }
}

/// What the state took before an entry.
#[derive(Clone, Copy)]
pub(crate) struct Usage {
    size: StateSize,
    footprint: u64,
}

impl State {
    /// The size of the state, and its ceiling.
    pub fn size(&self) -> StateSize {
        StateSize {
            bytes: self.ledger.size(),
            reserved_bytes: self
                .directory
                .reserved_bytes(!matches!(self.old_leavers, OldLeavers::From(_))),
            ceiling_bytes: self.ceiling.0,
            directory_bytes: self.directory.size(),
            expiry_bytes: self.ledger.expiry_bytes(),
        }
    }

    /// Gives a new cluster its ceiling, as its version is about to rise to `version`.
    pub(super) fn choose_first_ceiling(&mut self, version: Version) {
        if self.version < Version::THIRD
            && version >= Version::FOURTH
            && self.ceiling == Ceiling::default()
            && self.ledger.size() <= Ceiling::NEW_UP_TO_BYTES
        {
            self.ceiling = Ceiling::OF_NEW_CLUSTER;
        }
    }

    pub(super) fn usage(&self) -> Usage {
        Usage { size: self.size(), footprint: self.ledger.footprint() }
    }

    /// Charges `sender` for an entry of `bytes`, and for what the state has grown by.
    pub(super) fn charge(&mut self, sender: &Name, bytes: usize, before: Usage, now_ms: u64) {
        let Some(rights) = self.administrators.rights(sender) else { return };
        let account = self.accounts.open(sender);
        let logged = (bytes + ENTRY_OVERHEAD_BYTES) as i64;
        account.logged.add(logged, now_ms, Allowance::for_log(rights));
        let grown = self.ledger.footprint() as i64 - before.footprint as i64;
        let expiries = self.ledger.expiry_bytes() as i64 - before.size.expiry_bytes as i64;
        if rights.change && before.size.is_full() {
            account.reserve.add(grown, now_ms, RESERVE);
        } else if rights.change && before.size.of_expiries().is_full() {
            account.reserve.add(expiries, now_ms, RESERVE);
        }
        if rights.change || !rights.has_scope() {
            return;
        }
        let share = self.ceiling.share(before.size.taken_bytes());
        let had_no_room = expiries > 0 && self.ceiling.scoped_room(before.size.expiry_bytes) == 0;
        if !had_no_room && grown <= account.stored.left(now_ms, share) as i64 {
            account.stored.add(grown, now_ms, share);
        } else {
            account.reserve.add(grown, now_ms, RESERVE);
        }
    }

    /// Whether there is room for a write that its actor has the right to.
    pub(super) fn admit_size(&self, request: &Request<'_>, now_ms: u64) -> Result<(), Refusal> {
        match self.administrators.rights(request.actor) {
            Some(rights) if !rights.change => self.admit_scoped_growth(request, now_ms),
            Some(_) => {
                self.admit_growth(&request.changes)?;
                let reserve = self.accounts.of(request.actor).reserve.left(now_ms, RESERVE);
                self.admit_expiries(&request.changes, reserve)?;
                self.admit_protective_growth(request, now_ms)
            }
            None => {
                self.admit_growth(&request.changes)?;
                self.admit_expiries(&request.changes, u64::MAX)
            }
        }
    }

    /// Once the expiries fill their own ceiling, only a block or a fact that exists gets another,
    /// and only from what is left of its sender's `reserve`.
    fn admit_expiries(&self, changes: &[Op<'_>], reserve: u64) -> Result<(), Refusal> {
        if !self.size().of_expiries().is_full() {
            return Ok(());
        }
        let is_new = |change: &Op<'_>| {
            change.expires() && self.ledger.growth(slice::from_ref(change)) == Growth::Ordinary
        };
        if changes.iter().any(is_new) {
            return Err(too_many_expiries());
        }
        let at_most = changes.iter().map(Op::expiry_bytes).sum::<u64>();
        if at_most <= reserve {
            return Ok(());
        }
        Err(Refusal::NoRoom(format!(
            "the expiries have reached their ceiling, this could add {at_most} bytes, and {reserve} \
             are left of your daily reserve: send less, or use the root token"
        )))
    }

    /// Lock-outs of invented names would otherwise grow a full state until no server could hold it.
    fn admit_protective_growth(&self, request: &Request<'_>, now_ms: u64) -> Result<(), Refusal> {
        if !self.size().is_full() {
            return Ok(());
        }
        let growth = |change| self.ledger.protective_growth(change, |it| self.is_person(it));
        let at_most = request.changes.iter().map(growth).sum::<u64>();
        let left = self.accounts.of(request.actor).reserve.left(now_ms, RESERVE);
        if at_most <= left {
            return Ok(());
        }
        Err(Refusal::NoRoom(format!(
            "the state has reached its ceiling, this could add {at_most} bytes, and {left} are left \
             of your daily reserve: suspend only names that are known, or use the root token"
        )))
    }

    /// Whether there is room for what a provider's `operation` has come to.
    pub(super) fn admit_provisioned(
        &self,
        edition: Edition,
        operation: &Operation,
        Provisioned { directory, changes, .. }: &Provisioned,
    ) -> Result<(), Refusal> {
        let size = self.size();
        if size.of_directory().is_full() && directory.size() > size.directory_bytes {
            return Err(Refusal::NoRoom(
                "the directory has reached the ceiling: delete users or groups, or raise it with \
                 `inforce admin ceiling`"
                    .to_owned(),
            ));
        }
        let has_room = edition == Edition::First || self.ledger.room() == Growth::Ordinary;
        if !size.is_full() && has_room {
            return Ok(());
        }
        // Its deactivation could not be refused, and would add the name to the state for good.
        let (Operation::Create(id, _) | Operation::Revise(id, _) | Operation::Delete(id)) =
            *operation;
        let new_name = directory.subject(id).filter(|&it| Some(it) != self.directory.subject(id));
        if new_name.is_some_and(|name| !self.ledger.knows_subject(name)) {
            return Err(if has_room { full() } else { at_index_limit() });
        }
        let changes = Vec::from_iter(changes.iter().map(Op::from));
        if !has_room && self.ledger.growth(&changes) == Growth::Ordinary {
            return Err(at_index_limit());
        }
        self.admit_growth(&changes)
    }

    /// Whether the index has ids and room for `changes`. No ceiling and no token overrides this,
    /// since the entry that passed either limit would stop every node.
    pub(super) fn admit_to_index(&self, changes: &[Op<'_>]) -> Result<(), Refusal> {
        let room = self.ledger.room();
        let fits = room == Growth::Ordinary || self.ledger.growth(changes) <= room;
        fits.then_some(()).ok_or_else(at_index_limit)
    }

    /// The answers on which the room depends for a write of `sender` that can add `at_most` bytes.
    pub(super) fn room_for(&self, sender: &str, at_most: u64) -> [bool; 7] {
        let size = self.size();
        let account = self.accounts.of(sender);
        let now_ms = self.latest.unix_ms;
        let is_scoped = self.administrators.rights(sender).is_some_and(|it| !it.change);
        [
            self.ledger.room() == Growth::Ordinary,
            self.ledger.room() == Growth::None,
            size.is_full(),
            size.of_expiries().is_full(),
            is_scoped && self.ceiling.scoped_room(size.expiry_bytes) == 0,
            is_scoped
                && at_most <= account.stored.left(now_ms, self.ceiling.share(size.taken_bytes())),
            at_most <= account.reserve.left(now_ms, RESERVE),
        ]
    }

    /// Whether there is room for `changes` from somebody without a scope.
    fn admit_growth(&self, changes: &[Op<'_>]) -> Result<(), Refusal> {
        if !self.size().is_full() || self.ledger.growth(changes) < Growth::Ordinary {
            return Ok(());
        }
        Err(full())
    }

    fn admit_scoped_growth(&self, request: &Request<'_>, now_ms: u64) -> Result<(), Refusal> {
        let Request { actor, changes, .. } = request;
        let account = self.accounts.of(actor);
        let share = self.ceiling.share(self.size().taken_bytes());
        // Expiries hardly add to the size, so shrinking shares would not stop them in time.
        let has_too_many_expiries = self.ceiling.scoped_room(self.ledger.expiry_bytes()) == 0
            && changes.iter().any(Op::expires);
        let left = account.stored.left(now_ms, share);
        let at_most = changes.iter().map(Op::most_growth).sum::<u64>();
        let is_in_reserve = || {
            at_most <= account.reserve.left(now_ms, RESERVE)
                && self.ledger.growth(changes) < Growth::Ordinary
        };
        if (at_most <= left && !has_too_many_expiries) || is_in_reserve() {
            return Ok(());
        }
        if has_too_many_expiries {
            return Err(too_many_expiries());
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

fn too_many_expiries() -> Refusal {
    Refusal::NoRoom(
        "the nodes have no room for more expiries: remove some, or ask an operator to raise the \
         ceiling"
            .to_owned(),
    )
}

fn at_index_limit() -> Refusal {
    Refusal::NoRoom(
        "the state has as many names or bytes as a cluster can hold, whatever its ceiling: remove \
         something"
            .to_owned(),
    )
}

fn full() -> Refusal {
    Refusal::NoRoom(
        "the state has reached its ceiling, so only removals, lock-outs and blocks apply: \
         remove something, or raise it with `inforce admin ceiling`"
            .to_owned(),
    )
}

impl AppliedRights {
    /// Whether `sender` may add to the log. An entry has grown it by the time that it is judged, so
    /// the node that takes a request asks this first.
    ///
    /// A protective request has as much again, so that an import never keeps its own sender from
    /// locking somebody out.
    pub fn may_log(&self, sender: &str, is_protective: bool, now_ms: u64) -> bool {
        let Some(rights) = self.administrators.rights(sender) else { return true };
        let allowance = Allowance::for_log(rights);
        let limit = if is_protective { 2 * allowance.bytes } else { allowance.bytes };
        self.accounts.of(sender).logged.at(now_ms, allowance) < limit
    }
}

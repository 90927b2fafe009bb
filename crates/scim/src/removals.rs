//! Tombstones: when access was last removed, so that a delayed request cannot restore it.
//!
//! SCIM has no idempotency keys, and providers send no versions. So an abandoned request can reach
//! the log after a later one. Such a request may still remove access, but never restore it.

use imbl::OrdMap;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::directory::{Aspect, Directory};
use crate::{Error, Id};

/// The log entry that holds an operation.
#[derive(Clone, Copy, Debug)]
pub struct LogEntry {
    /// Whatever the log holds after this may have been sent later than the operation was.
    pub arrived: Position,
    /// The operation's own position, or that at which its stage was opened.
    pub position: Position,
    /// When the leader appended the operation.
    pub unix_ms: u64,
    /// Whether the sender has the right `change` too, and so gains nothing by taking a name.
    pub sender_may_change: bool,
    /// Whether the operation reaches every spelling of a name. Those of release 0.1 did not.
    pub ignores_case: bool,
}

/// Access that a provider can remove.
#[derive(Clone, Copy)]
pub(crate) enum Entitlement<'a> {
    /// A user's being active under this name.
    Login(&'a str),
    /// Being in a group: the group, then the member.
    Membership(Id, Id),
    /// Every membership of a group. A whole list of members removes all whom the list leaves out.
    Group(Id),
    /// Some membership of a group. Without it, a request of many members would meet every collision.
    AnyMembership(Id),
}

/// The position at which each entitlement was last removed, hashed into 65,536 slots to bound the
/// memory. A collision can only refuse a request that was in flight, and its sender retries.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LastRemovals(pub(crate) OrdMap<u16, Position>);

impl LastRemovals {
    pub(crate) fn raise(&mut self, slot: u16, position: Position) {
        // A large removal meets each slot many times, and looking is quicker than writing.
        if self.0.get(&slot) < Some(&position) {
            self.0.insert(slot, position);
        }
    }
}

impl Directory {
    pub(crate) fn record_removal(&mut self, entitlement: Entitlement<'_>, entry: LogEntry) {
        self.removals.raise(entitlement.slot(), entry.position);
    }

    /// Fails if the entitlement has been removed since the operation arrived.
    pub(crate) fn may_restore(
        &self,
        entitlement: Entitlement<'_>,
        entry: LogEntry,
    ) -> Result<(), Error> {
        self.note(Aspect::Removal(entitlement.slot()));
        match self.removals.0.get(&entitlement.slot()) {
            Some(&removed) if removed > entry.arrived => Err(Error::overtaken()),
            _ => Ok(()),
        }
    }
}

impl Entitlement<'_> {
    fn slot(self) -> u16 {
        let hash = match self {
            Self::Login(name) => xxh3_64(name.as_bytes()),
            Self::Membership(group, member) => group.digest().rotate_left(1) ^ member.digest(),
            Self::Group(group) => group.digest(),
            Self::AnyMembership(group) => !group.digest(),
        };
        hash as u16
    }
}

//! When access was last taken away, so that a request that was held up cannot give it back.
//!
//! SCIM has no ids for requests, and providers send no versions. So a request that its sender gave
//! up on can reach the log after a later one. It may still close a door then, but never reopen one.

use imbl::OrdMap;
use inforce_api::Name;
use inforce_ledger::Edition;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Id};

/// Where an operation stands in the log.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    /// Whatever the log holds after this may have been sent later than the operation was.
    pub arrived: Position,
    /// Its own position.
    pub position: Position,
    /// When the leader appended it.
    pub unix_ms: u64,
    /// The rules that it was committed under.
    pub edition: Edition,
}

/// A way in that a provider can close.
#[derive(Clone, Copy)]
pub(crate) enum Entitlement<'a> {
    /// A user's being active under this name.
    Login(&'a Name),
    /// Being in a group: the group, then the member.
    Membership(Id, Id),
    /// Every way into a group. A whole list of members closes it to all whom the list leaves out.
    Group(Id),
}

/// The position at which each door was last closed. Doors share 65,536 slots, which bounds the
/// memory. Sharing can only turn down a request that was on its way, and its sender tries again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LastRemovals(OrdMap<u16, Position>);

impl LastRemovals {
    pub(crate) fn record(&mut self, entitlement: Entitlement<'_>, turn: Turn) {
        self.0.insert(entitlement.slot(), turn.position);
    }

    /// Fails if the door has been closed since the operation arrived.
    pub(crate) fn may_restore(
        &self,
        entitlement: Entitlement<'_>,
        turn: Turn,
    ) -> Result<(), Error> {
        match self.0.get(&entitlement.slot()) {
            Some(&closed) if closed > turn.arrived => Err(Error::overtaken()),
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
        };
        hash as u16
    }
}

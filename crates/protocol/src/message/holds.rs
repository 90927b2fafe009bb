//! What caches, relays and nodes say of holds (L1 to L7).
//!
//! A hold is a permission that an application keeps open. No report and no vouch waits for one. Instead,
//! each level first passes on what it knows of holds, on the same link, so whoever has heard a report
//! has also heard of every hold that was revoked up to there. Only changes are sent, and a new link
//! starts with everything. Counts travel under their cache's name, so that no route counts one twice.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{GRACE_PERIOD, Incarnation, Leftover, Origin, Position};

/// For this long after its cover has ended, a cache still tells applications that their holds stand.
pub const HOLDS_CURRENT_FOR: Duration = Duration::from_millis(250);

/// L1: a lease that is shorter than its round trip covers holds until it arrives, for up to this long
/// from its request. A distant server gets no others.
pub(crate) const LONGEST_COVERED_TRIP: Duration = Duration::from_millis(350);

/// L2: this long after a cache's cover has ended, its holds have been revoked, by the agent or by an
/// application that has heard nothing for the grace period.
pub const HOLDS_END_WITHIN: Duration = Duration::from_secs(2);

// The server's clock may be 10% slow, and the other's 10% fast.
const _: () = assert!(
    (LONGEST_COVERED_TRIP.as_millis() + HOLDS_CURRENT_FOR.as_millis() + GRACE_PERIOD.as_millis())
        * 11
        / 9
        < HOLDS_END_WITHIN.as_millis()
);

/// How long a cache or a relay can repeat a tally on a new link. No write waits nearly that long.
pub const TALLIES_KEPT_FOR: Duration = Duration::from_secs(30);

/// What a node is unsure up to, for as long as its doubt lasts.
pub(crate) const EVERY_POSITION: Position = Position(u64::MAX);

/// The entries after `after`, up to `upto`, of which one took a hold away. That is a single entry,
/// unless a node had joined them before it heard of any holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Blame {
    /// The last of them.
    pub upto: Position,
    /// The position before the first.
    pub after: Position,
}

/// What has become of some revoked holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldCount {
    /// Their applications still have time to confirm.
    pub closing: u32,
    /// Their applications have confirmed.
    pub closed: u32,
    /// Their time has run out.
    pub unconfirmed: u32,
    /// The caches that cannot count yet, since they are still checking so many holds again.
    pub checking: u32,
}

impl HoldCount {
    /// Those that are not known to be closed.
    pub(crate) fn open(self) -> u32 {
        self.closing.saturating_add(self.unconfirmed)
    }

    /// Whether the write should wait for a later count.
    pub(crate) fn is_pending(self) -> bool {
        self.closing > 0 || self.checking > 0
    }

    pub(crate) fn total(self) -> u32 {
        self.open().saturating_add(self.closed)
    }

    /// Whether it is a later count of the same holds than `other`. They may come by different relays.
    pub(crate) fn follows(self, other: Self) -> bool {
        let progress = |it: Self| (it.checking == 0, it.total(), it.closed, it.unconfirmed);
        progress(self) > progress(other)
    }
}

impl std::iter::Sum for HoldCount {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            closing: sum.closing.saturating_add(part.closing),
            closed: sum.closed.saturating_add(part.closed),
            unconfirmed: sum.unconfirmed.saturating_add(part.unconfirmed),
            checking: sum.checking.saturating_add(part.checking),
        })
    }
}

/// One cache's count of the holds that one write took away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldTally {
    /// The cache's first name, which it keeps for this purpose when it is renamed (C11).
    pub cache: Incarnation,
    /// Its history.
    pub origin: Origin,
    /// The write.
    pub blame: Blame,
    /// The count.
    pub count: HoldCount,
}

/// How far a relay has had the tallies of a cache that has holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Heard {
    /// As far as the relay reports, until it says otherwise.
    InStep,
    /// Up to this position.
    Upto(Position),
    /// No hold of that cache rests on this relay any longer.
    Gone,
}

/// What a relay has to tell a node since it last did on this link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayHolds {
    /// Who tells.
    pub incarnation: Incarnation,
    /// Tells this link from the relay's others.
    pub link: u64,
    /// Whether it is the first on the link, and so says all that the relay knows.
    pub is_whole: bool,
    /// The caches that have holds.
    pub roll: Vec<(Incarnation, Heard)>,
    /// Their tallies.
    pub tallies: Vec<HoldTally>,
    /// Their sessions that should have ended.
    pub leftovers: Vec<Leftover>,
}

/// What a node has to tell the nodes since it last did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHolds {
    /// Its history.
    pub origin: Origin,
    /// Whether it knows of any cache that has holds.
    pub has_holders: bool,
    /// The sums of the caches' tallies.
    pub sums: Vec<(Blame, HoldCount)>,
    /// From each of these positions on, it has vouched without having heard so many caches with holds.
    pub unheard: Vec<(Position, u32)>,
    /// The same for the agents that are missing (L8). It follows the message that has the rest.
    #[serde(skip)]
    pub missing: Vec<(Position, u32)>,
    /// Up to here, it may have vouched without knowing of some cache with holds.
    pub unsure_upto: Position,
    /// The sessions that should have ended.
    pub leftovers: Vec<Leftover>,
}

impl NodeHolds {
    /// Whether the node is still unsure of every position that it vouches for (L5).
    pub fn is_unsure(&self) -> bool {
        self.unsure_upto == EVERY_POSITION
    }
}

//! T1, T9: what a relay may grant, given its leases from a majority of the roster.
//!
//! The roster is that at the relay's head, and no floor is below the last range that described the nodes.
//! So it is also the roster at every floor that the relay grants.
//!
//! T12: a relay that hears only a minority goes by its own node alone, and says so with each lease. The
//! cache then counts the majority, among the relays of several nodes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;

use super::uplink::{Cover, Uplink};
use crate::{Head, Moment, NodeName, Position, Roster, WallTime};

/// Two ways in which a majority may back a cache's lease. Each demands a floor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Backing {
    /// T1: a relay that trusts its clock may grant any lease that ends by then.
    pub(super) until: Moment,
    pub(super) timed_floor: Position,
    /// L1: each node of that majority has answered this round.
    pub(super) timed_round: u64,
    /// T9: any relay may answer a request that arrived before this round began.
    pub(super) round: u64,
    pub(super) round_floor: Position,
    /// A lease that it has recorded by then may be as long as the nodes' were (T10).
    pub(super) length: Duration,
    /// When that round's requests were sent.
    pub(super) sent: Moment,
    /// C8: the median of the nodes' clocks.
    pub(super) clock: WallTime,
    /// T12: all this is true only of the relay's own node.
    pub(super) is_partial: bool,
}

impl Backing {
    pub(super) fn of(head: &Head, nodes: &BTreeMap<NodeName, Uplink>, trusts_clock: bool) -> Self {
        Self::by(&head.membership.roster, head, nodes, trusts_clock)
    }

    /// What the leases of the relay's `own` node come to.
    pub(super) fn partial(
        own: NodeName,
        head: &Head,
        nodes: &BTreeMap<NodeName, Uplink>,
        trusts_clock: bool,
    ) -> Self {
        Self { is_partial: true, ..Self::by(&Roster([own].into()), head, nodes, trusts_clock) }
    }

    fn by(
        roster: &Roster,
        head: &Head,
        nodes: &BTreeMap<NodeName, Uplink>,
        trusts_clock: bool,
    ) -> Self {
        // H2.
        if head.membership.held || roster.0.is_empty() {
            return Self::default();
        }
        let cover_of = |node| nodes.get(node).map(|it| it.cover).unwrap_or_default();
        let mut covers = SmallVec::<[Cover; 8]>::from_iter(roster.0.iter().map(cover_of));
        let floor_of =
            |majority: &[Cover]| majority.iter().map(|it| it.floor).max().unwrap_or_default();
        let last = roster.majority() - 1;

        covers.sort_unstable_by_key(|it| (Reverse(it.until), it.floor));
        let timed = trusts_clock.then(|| (covers[last].until, floor_of(&covers[..=last])));
        let (until, timed_floor) = timed.unwrap_or_default();
        let timed_round = covers[..=last].iter().map(|it| it.round).min().unwrap_or_default();

        covers.sort_unstable_by_key(|it| (Reverse((it.round, it.length)), it.floor));
        let clock_of = |node: &_| nodes.get(node).map(|it| it.clock.time).unwrap_or_default();
        Self {
            until,
            timed_floor,
            timed_round,
            round: covers[last].round,
            round_floor: floor_of(&covers[..=last]),
            length: covers[..=last].iter().map(|it| it.length).min().unwrap_or_default(),
            sent: covers[last].sent,
            clock: roster.reached_by_majority(clock_of),
            is_partial: false,
        }
    }

    /// Whether it backs an answer to a request that arrived before `round` began. `now` is by the clock
    /// that counts the relay's own leases.
    pub(super) fn backs(&self, now: Moment, round: u64) -> bool {
        now < self.until || round <= self.round
    }
}

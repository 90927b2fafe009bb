//! When a node cannot be sure that it knows of every cache with holds (L5).
//!
//! A hold outlasts the lease that covers it (L2). N4 and T4 outwait only the leases of a node's earlier
//! process and of an earlier roster, so for a while longer a silent cache may have holds that the nodes
//! never heard of. A new cluster has no such doubt, since nothing is held before the first request.

use crate::{HOLDS_END_WITHIN, MAX_LEASE, Moment, Position, Rosters};

/// One process's reasons for doubt.
#[derive(Debug)]
pub(super) struct Doubt {
    /// When the holds that an earlier process covered have ended, and those of an earlier roster.
    start_ends: Moment,
    roster_ends: Moment,
    settled_at: Position,
    is_unsettled: bool,
    /// Up to here, the log has no request.
    blank_upto: Position,
}

impl Doubt {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            start_ends: now + MAX_LEASE + HOLDS_END_WITHIN,
            roster_ends: Moment::ZERO,
            settled_at: Position::ZERO,
            is_unsettled: false,
            blank_upto: Position::ZERO,
        }
    }

    /// The node has `applied` the log this far.
    pub(super) fn note(
        &mut self,
        now: Moment,
        applied: Position,
        rosters: &Rosters,
        is_blank: bool,
    ) {
        let settled_before = std::mem::replace(&mut self.settled_at, rosters.settled_at());
        self.is_unsettled = rosters.unsettled().is_some();
        if is_blank {
            self.blank_upto = applied;
        } else if self.settled_at != settled_before {
            self.roster_ends = now + HOLDS_END_WITHIN;
        }
    }

    /// The `read_index` is later than all that an earlier process saw.
    pub(super) fn lasts(&self, now: Moment, read_index: Option<Position>) -> bool {
        let began_blank = read_index.is_some_and(|it| it <= self.blank_upto);
        self.is_unsettled || now < self.roster_ends || now < self.start_ends && !began_blank
    }
}

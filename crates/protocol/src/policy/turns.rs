//! Which nodes to ask for a lease directly, and when, while no leases ride on the feed.
//!
//! The deadline rests on the oldest lease of the freshest majority, and a write that meets a silent
//! cache waits for that same lease. Renewing with all nodes at once swings its age between nothing
//! and a round, so a write may wait for a whole lease. Renewing with one node at a time keeps its age
//! near a round: the cache can stall for just as long, writes wait less, and nodes are asked less often.

use std::collections::BTreeMap;
use std::time::Duration;

use super::tuning::{CONGESTED, LONGEST_REST, REST_FACTOR, ROUND, Scale};
use crate::cache::Leases;
use crate::{LeaseLength, Moment, NodeName, Roster};

/// The timetable of renewals. A round has one turn for each node of a majority.
#[derive(Debug)]
pub(crate) struct Turns {
    round: Duration,
    next_round: Moment,
    next_turn: Moment,
}

impl Turns {
    pub(crate) fn new(now: Moment, length: LeaseLength) -> Self {
        Self { round: ROUND.at(Scale::of(length)), next_round: now, next_turn: now }
    }

    pub(crate) fn rescale(&mut self, scale: Scale) {
        self.round = ROUND.at(scale);
    }

    /// Fits the rounds to a fixed lease that the nodes have `granted` in full, or have shortened.
    pub(crate) fn follow(&mut self, now: Moment, granted: LeaseLength, roster: &Roster) {
        let round = ROUND.at(Scale::of(granted));
        if std::mem::replace(&mut self.round, round) > round {
            self.next_round = self.next_round.min(now + round);
            self.next_turn = self.next_turn.min(now + round / roster.majority() as u32);
        }
    }

    /// A rescue has just asked a majority. It counts as the first turn of a round.
    pub(crate) fn restart(&mut self, now: Moment, roster: &Roster) {
        self.next_round = now + self.round;
        self.skip(now, roster);
    }

    /// Lets a turn pass. If it was to begin a round, the next will.
    pub(crate) fn skip(&mut self, now: Moment, roster: &Roster) {
        // Rounded up, or the turns of a round would leave a sliver for one more.
        self.next_turn = now + self.round / roster.majority() as u32 + Duration::from_nanos(1);
    }

    pub(crate) fn round(&self) -> Duration {
        self.round
    }

    pub(crate) fn next_turn(&self) -> Moment {
        self.next_turn
    }

    /// Begins a turn, and says whether it is the first of a round.
    pub(crate) fn begin(&mut self, now: Moment, roster: &Roster) -> bool {
        self.skip(now, roster);
        let first = now >= self.next_round;
        if first {
            self.next_round = now + self.round;
        }
        first
    }

    /// Picks the next of the roster's nodes that have been granting, and as many more as it takes
    /// for a majority to have been asked within a round. `first` goes ahead of its turn.
    pub(crate) fn pick(
        &self,
        now: Moment,
        roster: &Roster,
        nodes: &BTreeMap<NodeName, Leases>,
        first: Option<NodeName>,
    ) -> Vec<NodeName> {
        let mut queue: Vec<_> =
            roster.0.iter().filter_map(|node| Some((*node, nodes.get(node)?.renewed()?))).collect();
        queue.sort_by_key(|&(node, renewed)| (Some(node) != first, renewed));
        let is_fresh = |renewed| now.since(renewed) < self.round;
        let mut fresh = queue.iter().filter(|&&(_, renewed)| is_fresh(renewed)).count();
        let mut picked = Vec::new();
        for (node, renewed) in queue {
            if picked.is_empty() || fresh < roster.majority() && !is_fresh(renewed) {
                fresh += usize::from(!is_fresh(renewed));
                picked.push(node);
            }
        }
        picked
    }
}

/// Backoff: whether a link is too slow to be given more work, having been `asked` then and perhaps
/// `answered`. A slow reply is followed by a rest in proportion.
pub(crate) fn is_resting(now: Moment, asked: Moment, answered: Option<Moment>) -> bool {
    let Some(answered) = answered else { return now.since(asked) < LONGEST_REST };
    let excess = answered.since(asked).saturating_sub(CONGESTED);
    now.since(answered) < (excess * REST_FACTOR).min(LONGEST_REST)
}

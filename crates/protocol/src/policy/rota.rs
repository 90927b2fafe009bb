//! Which nodes to ask for a lease directly, and when, while no leases come with the feed.
//!
//! The deadline rests on the oldest lease of the freshest majority, and a write that meets a silent
//! cache waits for that same lease. Renewing with all nodes at once swings its age between nothing
//! and a period, so a write may wait for a whole lease. Renewing with one node at a time keeps its age
//! near a period: the cache can stall for just as long, writes wait less, and nodes are asked less often.

use std::collections::BTreeMap;
use std::time::Duration;

use super::tuning::{LONGEST_QUIET, PERIOD, REST_FACTOR, SLOW_REPLY, Scale};
use crate::cache::Leases;
use crate::{LeaseLength, Moment, NodeName, Roster};

/// The timetable of direct renewals. A period has one slot for each node of a majority.
#[derive(Clone, Debug)]
pub(crate) struct Rota {
    pub(crate) period: Duration,
    next_period: Moment,
    pub(crate) next_slot: Moment,
}

impl Rota {
    pub(crate) fn new(now: Moment, length: LeaseLength) -> Self {
        Self { period: PERIOD.at(Scale::of(length)), next_period: now, next_slot: now }
    }

    pub(crate) fn rescale(&mut self, scale: Scale) {
        self.period = PERIOD.at(scale);
    }

    /// Fits the periods to a fixed lease that the nodes have `granted` in full, or have shortened.
    pub(crate) fn follow(&mut self, now: Moment, granted: LeaseLength, roster: &Roster) {
        let period = PERIOD.at(Scale::of(granted));
        if std::mem::replace(&mut self.period, period) > period {
            self.next_period = self.next_period.min(now + period);
            self.next_slot = self.next_slot.min(now + period / roster.majority() as u32);
        }
    }

    /// A rescue has just asked a majority. It counts as the first slot of a period.
    pub(crate) fn restart(&mut self, now: Moment, roster: &Roster) {
        self.next_period = now + self.period;
        self.skip(now, roster);
    }

    /// Lets a slot pass. If it was to begin a period, the next will.
    pub(crate) fn skip(&mut self, now: Moment, roster: &Roster) {
        // Rounded up, or the slots of a period would leave a sliver for one more.
        self.next_slot = now + self.period / roster.majority() as u32 + Duration::from_nanos(1);
    }

    /// Begins a slot, and says whether it is the first of a period.
    pub(crate) fn begin(&mut self, now: Moment, roster: &Roster) -> bool {
        self.skip(now, roster);
        let first = now >= self.next_period;
        if first {
            self.next_period = now + self.period;
        }
        first
    }

    /// Picks the next of the roster's nodes that have been granting, and as many more as it takes
    /// for a majority to have been asked within a period. `first` goes to the front.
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
        let is_fresh = |renewed| now.since(renewed) < self.period;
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
    let Some(answered) = answered else { return now.since(asked) < LONGEST_QUIET };
    let excess = answered.since(asked).saturating_sub(SLOW_REPLY);
    now.since(answered) < (excess * REST_FACTOR).min(LONGEST_QUIET)
}

//! Choosing the node to take the log from, and leaving one that has fallen behind.
//!
//! Each incarnation ranks the nodes in its own order, which spreads the feeding evenly, and follows
//! the best one that is well. Lease replies tell it how each node is doing at no extra cost.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Incarnation, Moment, NodeName, Position};

/// How long a feeder that failed is the last choice. Up to as much again is added, differently for
/// each cache, so that they do not all go back to it at once.
const BACKOFF: Duration = Duration::from_secs(5);

/// A feeder that made the cache late may be slow in a way that lease replies do not show. Trying it
/// again adds to the cache's penalty, so that waits for longer.
const BACKOFF_AFTER_WARNING: Duration = Duration::from_secs(60);

/// A cache that is late through its own fault gains nothing by changing feeders over and over.
const HEED_WARNINGS_EVERY: Duration = Duration::from_secs(1);

/// Rounds for which a feeder that seems well may send nothing to a cache that is behind. It may
/// just be pacing its ranges; after this many, the feed link itself must be broken.
const QUIET_ROUNDS: u32 = 4;

/// A long lease makes the rounds long, but is no reason to bear a broken link for longer than this.
const LONGEST_QUIET: Duration = Duration::from_millis(500);

/// For each node, how far it has applied the log, or `None` if it is not answering.
pub(crate) type Progress = BTreeMap<NodeName, Option<Position>>;

/// The choice of feeder.
#[derive(Debug)]
pub(crate) struct Feeders {
    seed: u64,
    current: Option<NodeName>,
    avoided: BTreeMap<NodeName, Range<Moment>>,
    /// The highest position that any node had reported by the last round.
    target: Position,
    /// Whether the feed has been active since the last round.
    active: bool,
    quiet_rounds: u32,
    /// Whether a long range has been arriving or being applied since the last round.
    busy: bool,
    /// Whether the current feeder has sent part of a range, and not yet its end.
    mid_range: bool,
    heed_warnings_from: Moment,
}

impl Feeders {
    pub(crate) fn new(incarnation: Incarnation) -> Self {
        Self {
            seed: xxh3_64(&incarnation.0),
            current: None,
            avoided: BTreeMap::new(),
            target: Position::ZERO,
            active: false,
            quiet_rounds: 0,
            busy: false,
            mid_range: false,
            heed_warnings_from: Moment::ZERO,
        }
    }

    pub(crate) fn current(&self) -> Option<NodeName> {
        self.current
    }

    /// Whether a node that has got as far as `latest` is fit to follow.
    pub(crate) fn is_well(&self, latest: Option<Position>) -> bool {
        latest >= Some(self.target)
    }

    /// A range has arrived.
    pub(crate) fn note_range(&mut self) {
        (self.active, self.mid_range) = (true, false);
    }

    /// Part of a long range has arrived.
    pub(crate) fn note_part(&mut self) {
        self.mid_range = true;
        self.keep_busy();
    }

    /// The feed has failed to bring a renewal, so what it brought before proves nothing.
    pub(crate) fn suspect(&mut self) {
        self.active = self.busy;
    }

    /// A long range is arriving or being applied. Changing feeders would only start it again.
    pub(crate) fn keep_busy(&mut self) {
        (self.active, self.busy) = (true, true);
    }

    /// Gives up on the current feeder.
    pub(crate) fn back_off(&mut self, now: Moment) {
        self.back_off_for(now, BACKOFF);
    }

    /// A node has said that the cache is late. Returns another feeder, if that is worth a try.
    pub(crate) fn heed_warning(&mut self, now: Moment, nodes: &Progress) -> Option<NodeName> {
        if self.busy || now < self.heed_warnings_from {
            return None;
        }
        self.heed_warnings_from = now + HEED_WARNINGS_EVERY;
        self.back_off_for(now, BACKOFF_AFTER_WARNING);
        self.choose(now, nodes)
    }

    /// Judges the feeder, once a `round`, and returns a better one if there is one.
    pub(crate) fn review(
        &mut self,
        now: Moment,
        round: Duration,
        applied: Position,
        nodes: &Progress,
    ) -> Option<NodeName> {
        let highest = nodes.values().flatten().copied().max();
        let active = std::mem::take(&mut self.active);
        self.busy = false;
        let starved = !active && highest > Some(applied);
        self.quiet_rounds = if starved { self.quiet_rounds + 1 } else { 0 };

        let feeder = self.current.and_then(|node| *nodes.get(&node)?);
        // A feeder whose ranges still come is only slow to reply. Leaving it would add a handshake
        // to whatever load has slowed it, and a whole fleet doing so would never recover.
        let silent = feeder.is_none() && highest.is_some() && !active;
        let lagging = feeder.is_some_and(|latest| latest.max(applied) < self.target);
        let quiet = self.quiet_rounds >= QUIET_ROUNDS || round * self.quiet_rounds >= LONGEST_QUIET;
        if silent || lagging || quiet {
            self.back_off(now);
        }
        let better = self.choose(now, nodes);
        self.target = highest.unwrap_or(self.target);
        better
    }

    /// Settles on the best node, and returns it unless it is the current one.
    pub(crate) fn choose(&mut self, now: Moment, nodes: &Progress) -> Option<NodeName> {
        self.avoided.retain(|_, spell| now < spell.end);
        let merit = |(node, latest): &(&NodeName, &Option<Position>)| {
            let well = self.current == Some(**node) || self.is_well(**latest);
            // A node that only ranks higher is not worth starting a long range again.
            let has_begun = self.current == Some(**node) && self.mid_range;
            let avoided_since = self.avoided.get(*node).map(|spell| spell.start);
            let rank = xxh3_64_with_seed(node.as_str().as_bytes(), self.seed);
            // Among avoided nodes the one avoided longest ago wins, so failures go round them all.
            (has_begun, well, std::cmp::Reverse(avoided_since), rank)
        };
        let (&best, _) = nodes.iter().max_by_key(merit)?;
        if self.current.replace(best) == Some(best) {
            return None;
        }
        (self.active, self.quiet_rounds) = (true, 0);
        Some(best)
    }

    fn back_off_for(&mut self, now: Moment, span: Duration) {
        self.mid_range = false;
        if let Some(node) = self.current.take() {
            let jitter = span * u32::from(self.seed as u8) / u32::from(u8::MAX);
            self.avoided.insert(node, now..now + span + jitter);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_better_ranked_node_that_catches_up_waits_for_the_end_of_a_long_range() {
        let (now, round) = (Moment::ZERO, Duration::from_millis(100));
        let level = Progress::from_iter((1..=3).map(|node| (node.into(), Some(Position(2)))));
        let best = Feeders::new(Incarnation([7; _])).choose(now, &level).unwrap();
        let (mut feeders, mut uneven) = (Feeders::new(Incarnation([7; _])), level.clone());
        uneven.insert(best, None);
        assert_ne!(feeders.choose(now, &uneven), Some(best));

        feeders.note_part();
        assert_eq!(feeders.review(now, round, Position(1), &level), None);
        assert_eq!(feeders.review(now, round, Position(1), &level), None);
        feeders.note_range();
        assert_eq!(feeders.review(now, round, Position(2), &level), Some(best));
    }
}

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
const SHUN: Duration = Duration::from_secs(5);

/// A feeder that made the cache late may be slow in a way that lease replies do not show. Trying it
/// again costs the cache more of its good name, so that waits for longer.
const SHUN_AFTER_WARNING: Duration = Duration::from_secs(60);

/// A cache that is late through its own fault gains nothing by changing feeders over and over.
const HEED_WARNINGS_EVERY: Duration = Duration::from_secs(1);

/// Rounds for which a feeder that seems well may send nothing to a cache that is behind. It may
/// just be pacing its ranges; after this many, the feed link itself must be broken.
const QUIET_ROUNDS: u32 = 4;

/// A long lease makes the rounds long, but is no reason to bear a broken link for longer than this.
const LONGEST_QUIET: Duration = Duration::from_millis(500);

/// For each node, how far it has applied the log, or `None` if it is not answering.
pub(super) type Progress = BTreeMap<NodeName, Option<Position>>;

/// The choice of feeder.
#[derive(Debug)]
pub(super) struct Feeders {
    seed: u64,
    current: Option<NodeName>,
    shunned: BTreeMap<NodeName, Range<Moment>>,
    /// The highest position that any node had reported by the last round.
    target: Position,
    /// Whether the feed has shown life since the last round.
    stirred: bool,
    quiet_rounds: u32,
    /// Whether a long range has been arriving or being applied since the last round.
    busy: bool,
    heed_warnings_from: Moment,
}

impl Feeders {
    pub(super) fn new(incarnation: Incarnation) -> Self {
        Self {
            seed: xxh3_64(&incarnation.0),
            current: None,
            shunned: BTreeMap::new(),
            target: Position::ZERO,
            stirred: false,
            quiet_rounds: 0,
            busy: false,
            heed_warnings_from: Moment::ZERO,
        }
    }

    pub(super) fn current(&self) -> Option<NodeName> {
        self.current
    }

    /// Whether a node that has got as far as `latest` is fit to follow.
    pub(super) fn is_well(&self, latest: Option<Position>) -> bool {
        latest >= Some(self.target)
    }

    /// A range has arrived.
    pub(super) fn stir(&mut self) {
        self.stirred = true;
    }

    /// A long range is arriving or being applied. Changing feeders would only start it again.
    pub(super) fn keep_busy(&mut self) {
        (self.stirred, self.busy) = (true, true);
    }

    /// Gives up on the current feeder.
    pub(super) fn shun(&mut self, now: Moment) {
        self.shun_for(now, SHUN);
    }

    /// A node has said that the cache is late. Returns another feeder, if that is worth a try.
    pub(super) fn heed_warning(&mut self, now: Moment, nodes: &Progress) -> Option<NodeName> {
        if self.busy || now < self.heed_warnings_from {
            return None;
        }
        self.heed_warnings_from = now + HEED_WARNINGS_EVERY;
        self.shun_for(now, SHUN_AFTER_WARNING);
        self.choose(now, nodes)
    }

    /// Judges the feeder, once a `round`, and returns a better one if there is one.
    pub(super) fn review(
        &mut self,
        now: Moment,
        round: Duration,
        applied: Position,
        nodes: &Progress,
    ) -> Option<NodeName> {
        let highest = nodes.values().flatten().copied().max();
        let stirred = std::mem::take(&mut self.stirred);
        self.busy = false;
        let starved = !stirred && highest > Some(applied);
        self.quiet_rounds = if starved { self.quiet_rounds + 1 } else { 0 };

        let feeder = self.current.and_then(|node| *nodes.get(&node)?);
        // A feeder whose ranges still come is only slow to reply. Leaving it would add a handshake
        // to whatever load has slowed it, and a whole fleet doing so would never recover.
        let silent = feeder.is_none() && highest.is_some() && !stirred;
        let lagging = feeder.is_some_and(|latest| latest.max(applied) < self.target);
        let quiet = self.quiet_rounds >= QUIET_ROUNDS || round * self.quiet_rounds >= LONGEST_QUIET;
        if silent || lagging || quiet {
            self.shun(now);
        }
        let better = self.choose(now, nodes);
        self.target = highest.unwrap_or(self.target);
        better
    }

    /// Settles on the best node, and returns it unless it is the current one.
    pub(super) fn choose(&mut self, now: Moment, nodes: &Progress) -> Option<NodeName> {
        self.shunned.retain(|_, spell| now < spell.end);
        let merit = |(node, latest): &(&NodeName, &Option<Position>)| {
            let well = self.current == Some(**node) || self.is_well(**latest);
            let shunned_since = self.shunned.get(*node).map(|spell| spell.start);
            let rank = xxh3_64_with_seed(node.as_str().as_bytes(), self.seed);
            // Among shunned nodes the one shunned longest ago wins, so failures go round them all.
            (well, std::cmp::Reverse(shunned_since), rank)
        };
        let (&best, _) = nodes.iter().max_by_key(merit)?;
        if self.current.replace(best) == Some(best) {
            return None;
        }
        (self.stirred, self.quiet_rounds) = (true, 0);
        Some(best)
    }

    fn shun_for(&mut self, now: Moment, span: Duration) {
        if let Some(node) = self.current.take() {
            let jitter = span * u32::from(self.seed as u8) / u32::from(u8::MAX);
            self.shunned.insert(node, now..now + span + jitter);
        }
    }
}

//! Choosing the node to take the log from, and leaving one that has fallen behind.
//!
//! Each incarnation ranks the nodes in its own order, which spreads the feeding evenly, and follows
//! the best one that is well. Lease replies tell it how each node is doing at no extra cost.

use std::collections::BTreeMap;
use std::time::Duration;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Incarnation, Moment, NodeName, Position};

/// How long a feeder that failed is the last choice. Up to as much again is added, differently for
/// each cache, so that they do not all go back to it at once.
const SHUN: Duration = Duration::from_secs(5);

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
    shunned_until: BTreeMap<NodeName, Moment>,
    /// The highest position that any node had reported by the last round.
    target: Position,
    /// Whether the feed has shown life since the last round.
    stirred: bool,
    quiet_rounds: u32,
}

impl Feeders {
    pub(super) fn new(incarnation: Incarnation) -> Self {
        Self {
            seed: xxh3_64(&incarnation.0),
            current: None,
            shunned_until: BTreeMap::new(),
            target: Position::ZERO,
            stirred: false,
            quiet_rounds: 0,
        }
    }

    pub(super) fn current(&self) -> Option<NodeName> {
        self.current
    }

    /// Whether a node that has got as far as `latest` is fit to follow.
    pub(super) fn is_well(&self, latest: Option<Position>) -> bool {
        latest >= Some(self.target)
    }

    /// Data has arrived, or the cache is too busy applying it to read more.
    pub(super) fn stir(&mut self) {
        self.stirred = true;
    }

    /// Gives up on the current feeder.
    pub(super) fn shun(&mut self, now: Moment) {
        if let Some(node) = self.current.take() {
            let jitter = SHUN * u32::from(self.seed as u8) / u32::from(u8::MAX);
            self.shunned_until.insert(node, now + SHUN + jitter);
        }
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
        let starved = !stirred && highest > Some(applied);
        self.quiet_rounds = if starved { self.quiet_rounds + 1 } else { 0 };

        let feeder = self.current.and_then(|node| *nodes.get(&node)?);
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
        self.shunned_until.retain(|_, until| now < *until);
        let merit = |(node, latest): &(&NodeName, &Option<Position>)| {
            let well = self.current == Some(**node) || self.is_well(**latest);
            let shunned_until = self.shunned_until.get(*node).copied();
            let rank = xxh3_64_with_seed(node.as_str().as_bytes(), self.seed);
            // Among shunned nodes the one shunned longest ago wins, so failures go round them all.
            (well, std::cmp::Reverse(shunned_until), rank)
        };
        let (&best, _) = nodes.iter().max_by_key(merit)?;
        if self.current.replace(best) == Some(best) {
            return None;
        }
        (self.stirred, self.quiet_rounds) = (true, 0);
        Some(best)
    }
}

//! How a node learns that it is slower than the others.
//!
//! A node times the echo of a probe from its nearest peer. That needs no subscriber and no write, so
//! nobody has to try a node to learn that it is slow. The distance between two sites does not count,
//! as long as the node has a peer at its own.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Moment, NodeName};

const PROBE_EVERY: Duration = Duration::from_millis(50);

/// A sample moves the estimate one part in this many of the way, as in TCP.
const GAIN_ONE_IN: u32 = 16;

/// A longer sample counts as this, so that a single stall adds less than [`TOLERANCE`].
const LONGEST_SAMPLE: Duration = Duration::from_millis(100);

/// A node is slow if its delay is more than twice the median, by this much.
const TOLERANCE: Duration = Duration::from_millis(10);

/// A peer that has sent no probe for this long has no say in the median.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// What a node sends to its peers, for them to send back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// By the sender's clock, so it means nothing to any other node.
    due: u64,
    /// The sender's delay so far.
    delay: Duration,
}

/// One node's measure of its own delay, and what its peers have measured.
#[derive(Debug)]
pub struct DelayMeter {
    next_probe: Moment,
    sampled_at: Moment,
    delay: Duration,
    peers: BTreeMap<NodeName, (Moment, Duration)>,
}

impl DelayMeter {
    /// A meter whose first probe is due `now`.
    pub fn new(now: Moment) -> Self {
        Self { next_probe: now, sampled_at: now, delay: Duration::ZERO, peers: BTreeMap::new() }
    }

    /// The smoothed time from a probe's being due to its first echo.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// Whether this node's delay is well beyond most nodes'.
    pub fn is_slow(&self) -> bool {
        let peers = self.peers.values().map(|&(_, delay)| delay);
        self.delay > tolerated_delay(peers.chain([self.delay]))
    }

    /// When to call [`Self::probe`].
    pub fn next_probe(&self) -> Moment {
        self.next_probe
    }

    /// The probe to send to every peer. It is timed from when it was due, by a fixed timetable,
    /// because a starved node sends only in the moments in which it is quick.
    pub fn probe(&mut self, now: Moment) -> Probe {
        self.peers.retain(|_, (heard, _)| now.since(*heard) < PEER_TIMEOUT);
        let probe = Probe { due: self.next_probe.min(now).0, delay: self.delay };
        let overshoot = now.since(self.next_probe).as_nanos() % PROBE_EVERY.as_nanos();
        self.next_probe = now - Duration::from_nanos(overshoot as u64) + PROBE_EVERY;
        probe
    }

    /// `peer` has sent a probe of its own, and is owed the echo.
    pub fn hear(&mut self, now: Moment, peer: NodeName, probe: Probe) {
        self.peers.insert(peer, (now, probe.delay));
    }

    /// A peer has sent `probe` back. Probes that were under way together make one sample.
    pub fn echo(&mut self, now: Moment, probe: Probe) {
        let due = Moment(probe.due);
        if due >= self.sampled_at {
            let sample = now.since(due).min(LONGEST_SAMPLE);
            self.delay = (self.delay * (GAIN_ONE_IN - 1) + sample) / GAIN_ONE_IN;
            self.sampled_at = now;
        }
    }
}

/// The most that a node's delay may be, among these `delays`, before it counts as slow.
///
/// Only a minority can exceed it, so a cluster that is slow all over has no slow node.
fn tolerated_delay(delays: impl IntoIterator<Item = Duration>) -> Duration {
    let mut delays = SmallVec::<[_; 8]>::from_iter(delays);
    delays.sort_unstable();
    let median = delays.get(delays.len() / 2).copied().unwrap_or_default();
    median.saturating_mul(2).saturating_add(TOLERANCE)
}

//! What is usual among the leaseholders. Each server has one vote, which its caches share, so no
//! server gains a say by running many caches or by inventing them.

use std::collections::HashMap;
use std::time::Duration;

use foldhash::fast::FixedState;

use crate::{CacheName, Position};

/// One server's vote, in parts small enough to share out.
const VOTE: u64 = 1 << 20;

/// The slowest quarter never sets the pace. That is less than the third which one of three nodes
/// feeds, so a slow feeder cannot get its caches suppressed.
const STRAGGLERS_ONE_IN: u64 = 4;

/// One cache that holds a lease.
pub(super) struct Leaseholder<'a> {
    pub(super) server: &'a CacheName,
    pub(super) applied: Position,
    pub(super) asked: Duration,
    /// The length that it was granted, if its leases adapt.
    pub(super) adaptive: Option<Duration>,
}

/// The leaseholders at one survey.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Fleet {
    /// What all but the stragglers have applied, if there are any leaseholders.
    pub(super) reached: Option<Position>,
    /// The median length that was asked for, likewise.
    pub(super) asked: Option<Duration>,
    /// The mean length of the adaptive leases.
    pub(super) adaptive_lease: Duration,
    /// Whether at least half of the fleet's leases adapt.
    pub(super) adapts: bool,
}

impl Fleet {
    pub(super) fn of(caches: &[Leaseholder<'_>]) -> Self {
        let (votes, servers) = share_votes(caches);
        let voters = || caches.iter().zip(votes.iter().copied());
        let (mut micros, mut adaptive_votes) = (0, 0);
        for (length, vote) in voters().filter_map(|(it, vote)| it.adaptive.zip(Some(vote))) {
            micros += length.as_micros() as u64 * vote;
            adaptive_votes += vote;
        }
        // One server may always straggle, or one cache if there is no other server.
        let at_least = if servers > 1 { VOTE } else { votes.first().copied().unwrap_or(0) };
        let stragglers = (servers * VOTE / STRAGGLERS_ONE_IN).max(at_least);
        let all: u64 = votes.iter().sum();
        let under_half = all.saturating_sub(1) / 2;
        Self {
            reached: lowest_after(stragglers, voters().map(|(it, vote)| (it.applied, vote))),
            asked: lowest_after(under_half, voters().map(|(it, vote)| (it.asked, vote))),
            adaptive_lease: Duration::from_micros(micros.checked_div(adaptive_votes).unwrap_or(0)),
            adapts: adaptive_votes > under_half,
        }
    }
}

/// Each cache's share of its server's vote, and the number of servers.
fn share_votes(caches: &[Leaseholder<'_>]) -> (Vec<u64>, u64) {
    let mut counts = HashMap::with_capacity_and_hasher(caches.len(), FixedState::default());
    caches.iter().for_each(|it| *counts.entry(it.server).or_insert(0) += 1);
    (caches.iter().map(|it| VOTE / counts[it.server]).collect(), counts.len() as u64)
}

/// The lowest value once up to `ignored` votes for lower ones are set aside, or else the highest.
fn lowest_after<T: Copy + Ord>(ignored: u64, votes: impl Iterator<Item = (T, u64)>) -> Option<T> {
    let mut votes: Vec<_> = votes.collect();
    votes.sort_unstable_by_key(|&(value, _)| value);
    let mut counted = 0;
    let beyond = votes.iter().find(|&&(_, vote)| {
        counted += vote;
        counted > ignored
    });
    beyond.or(votes.last()).map(|&(value, _)| value)
}

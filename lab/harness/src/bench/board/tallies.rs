//! What workers count. The driver measures a span by reading the counts at both its ends.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use inforce_protocol::Moment;

use super::Words;
use crate::bench::histogram::{BUCKETS, Histogram, bucket_of};
use crate::bench::servers::Stalls;
use crate::bench::size::Size;

/// Workers share histograms: enough that they seldom meet, few enough to be read in an instant.
pub(crate) const SHARDS: usize = 64;
const SHARD_WORDS: usize = 2 * BUCKETS;

/// After the shards, each worker has two cache lines of its own.
const TALLIES: usize = SHARDS * SHARD_WORDS;
const TALLY_WORDS: usize = 16;

#[derive(Clone, Copy)]
pub(crate) enum Count {
    /// Checks made while the server was healthy, answered or not.
    Healthy = 0,
    /// Checks refused while the server was healthy.
    Refused = 1,
    /// Checks refused while a fault excused the server.
    Excused = 2,
    Answered = 3,
    /// Answers that no longer wait for the truth.
    Judged = 4,
    /// Answers whose decision was never compared with the truth: it was not known in time.
    Unverified = 5,
    /// Answers from below a position that was acknowledged, or answered from, before they began.
    Stale = 6,
    /// Answers that differ from the truth at their own position, and errors other than refusals.
    Wrong = 7,
    /// Checks on a healthy server that were answered only after waiting for a renewal.
    Waited = 11,
}

#[derive(Clone, Copy)]
pub(crate) enum Mark {
    /// These two are about the worker's own cache, whatever a neighbour did.
    LastAnswer = 8,
    LastRefusal = 9,
    /// Set by the driver: until then the worker does not count as healthy.
    ExcusedUntil = 10,
    /// The last answer that had waited for a renewal.
    LastWait = 12,
}

#[derive(Clone, Copy)]
pub(crate) enum Latency {
    /// The call's own time.
    Call = 0,
    /// From when the check was due, so with the wait for a core and for earlier checks.
    FromDue = 1,
}

/// Deals the histograms out, so that no two sites share one, nor does a bad host with a good one.
#[derive(Clone, Copy)]
pub(crate) struct Shards {
    sites: usize,
    /// Two for each site if hosts stall, or else one.
    groups: usize,
}

impl Shards {
    pub(crate) fn of(size: &Size) -> Self {
        let sites = size.geography.sites.max(1);
        Self { sites, groups: if size.stalls == Some(Stalls::Hosts) { 2 * sites } else { sites } }
    }

    pub(crate) fn are_enough(self) -> bool {
        self.groups <= SHARDS
    }

    pub(crate) fn for_worker(self, worker: usize, site: usize, is_on_bad_host: bool) -> usize {
        let group = site + self.sites * usize::from(is_on_bad_host);
        group + self.groups * (worker % (SHARDS / self.groups))
    }

    /// Those of the bad hosts, or else of all the others.
    pub(crate) fn on_hosts(self, are_bad: bool) -> impl Iterator<Item = usize> {
        (0..SHARDS).filter(move |shard| (shard % self.groups >= self.sites) == are_bad)
    }

    /// Without those of its bad hosts.
    pub(crate) fn of_site(self, site: usize) -> impl Iterator<Item = usize> {
        (site..SHARDS).step_by(self.groups)
    }
}

pub(crate) struct Tallies {
    words: Words,
    /// One histogram for all workers, of the checks that a neighbour answered.
    fallbacks: Words,
}

impl Tallies {
    pub(super) fn words_for(workers: usize) -> usize {
        TALLIES + workers * TALLY_WORDS
    }

    pub(super) fn new(words: Words, fallbacks: Words) -> Self {
        Self { words, fallbacks }
    }

    pub(crate) fn of(&self, worker: usize) -> Tally<'_> {
        Tally { words: &self.words, fallbacks: &self.fallbacks, worker, shard: worker % SHARDS }
    }

    pub(crate) fn workers(&self) -> usize {
        (self.words.len() - TALLIES) / TALLY_WORDS
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = Tally<'_>> {
        (0..self.workers()).map(|worker| self.of(worker))
    }

    /// The latencies in these `shards`, of all checks made so far on healthy servers.
    pub(crate) fn histogram(
        &self,
        latency: Latency,
        shards: impl Iterator<Item = usize>,
    ) -> Histogram {
        let shards = Vec::from_iter(shards);
        let count = |shard, bucket| self.words[bucket_word(shard, latency, bucket)].load(Relaxed);
        let sum = |at| shards.iter().map(|&shard| count(shard, at)).sum();
        Histogram((0..BUCKETS).map(sum).collect())
    }

    /// The latencies of all checks that a neighbour has answered so far, on any server.
    pub(crate) fn fallbacks(&self) -> Histogram {
        Histogram((0..BUCKETS).map(|bucket| self.fallbacks[bucket].load(Relaxed)).collect())
    }
}

fn bucket_word(shard: usize, latency: Latency, bucket: usize) -> usize {
    shard * SHARD_WORDS + latency as usize * BUCKETS + bucket
}

/// One worker's part of the tallies.
#[derive(Clone, Copy)]
pub(crate) struct Tally<'a> {
    words: &'a Words,
    fallbacks: &'a Words,
    worker: usize,
    pub shard: usize,
}

impl Tally<'_> {
    pub(crate) fn count(&self, count: Count) -> u64 {
        self.word(count as usize).load(Relaxed)
    }

    pub(crate) fn add(&self, count: Count, more: u64) {
        self.word(count as usize).fetch_add(more, Relaxed);
    }

    pub(crate) fn take(&self, count: Count) -> u64 {
        self.word(count as usize).swap(0, Relaxed)
    }

    pub(crate) fn mark(&self, mark: Mark) -> Moment {
        Moment(self.word(mark as usize).load(Relaxed))
    }

    pub(crate) fn set(&self, mark: Mark, moment: Moment) {
        self.word(mark as usize).store(moment.0, Relaxed);
    }

    pub(crate) fn time(&self, latency: Latency, took: Duration) {
        let word = bucket_word(self.shard, latency, bucket_of(took));
        self.words[word].fetch_add(1, Relaxed);
    }

    pub(crate) fn time_fallback(&self, took: Duration) {
        self.fallbacks[bucket_of(took)].fetch_add(1, Relaxed);
    }

    fn word(&self, word: usize) -> &AtomicU64 {
        &self.words[TALLIES + self.worker * TALLY_WORDS + word]
    }
}

//! Reads the workers' tallies as a scenario goes by.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use inforce_faults::Proxy;
use serde::{Deserialize, Serialize};

use super::Trace;
use crate::bench::board::{Count, Latency, SHARDS, Shards, Tallies};
use crate::bench::histogram::Histogram;
use crate::bench::news::Cue;
use crate::bench::usage::{Role, Usage};

/// The grain of the timeline.
pub(crate) const SLOT: Duration = Duration::from_millis(100);

/// What the servers of one machine, or of all, saw of one scenario.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checks {
    /// How many servers these are the checks of.
    pub servers: usize,
    pub length: Duration,
    pub counts: Counts,
    pub violations: Violations,
    pub latencies: Latencies,
    pub latencies_in_bursts: Latencies,
    /// The counts of each [`SLOT`].
    pub timeline: Vec<Counts>,
    /// The longest that a server went on refusing after its fault had ended.
    pub recovery: Duration,
    pub usage: BTreeMap<Role, Usage>,
    pub sites: Vec<SiteChecks>,
    /// The longest that the proxies of a line have themselves held bytes up.
    pub lines_late: Duration,
    /// With `--trace`, one for each machine.
    pub traces: Vec<Trace>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SiteChecks {
    pub counts: Counts,
    pub call: Histogram,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub answered: u64,
    pub healthy: u64,
    pub waited: u64,
    pub refused: u64,
    pub excused: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Violations {
    pub stale: u64,
    pub wrong: u64,
    pub unverified: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Latencies {
    /// Without the calls on bad hosts.
    pub call: Histogram,
    pub call_on_bad_hosts: Histogram,
    pub from_due: Histogram,
    /// Of the calls that a neighbour answered, on faulty servers too.
    pub fallback: Histogram,
}

/// The workers' tallies, and who has which of their histograms.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub tallies: &'a Tallies,
    pub shards: Shards,
}

impl Checks {
    /// Adds what another machine saw.
    pub(crate) fn add(&mut self, other: &Self) {
        self.servers += other.servers;
        self.length = self.length.max(other.length);
        self.counts.add(other.counts);
        self.violations.stale += other.violations.stale;
        self.violations.wrong += other.violations.wrong;
        self.violations.unverified += other.violations.unverified;
        self.latencies.add(&other.latencies);
        self.latencies_in_bursts.add(&other.latencies_in_bursts);
        self.timeline.resize(self.timeline.len().max(other.timeline.len()), Counts::default());
        self.timeline.iter_mut().zip(&other.timeline).for_each(|(slot, more)| slot.add(*more));
        self.sites.resize(self.sites.len().max(other.sites.len()), SiteChecks::default());
        for (site, more) in self.sites.iter_mut().zip(&other.sites) {
            site.counts.add(more.counts);
            site.call.add(&more.call);
        }
        self.traces.extend_from_slice(&other.traces);
        self.recovery = self.recovery.max(other.recovery);
        for (role, more) in &other.usage {
            let usage = self.usage.entry(*role).or_default();
            usage.cores += more.cores;
            usage.memory_bytes += more.memory_bytes;
        }
    }
}

impl Counts {
    fn read(tallies: &Tallies) -> Self {
        Self::of(tallies, 0..tallies.workers())
    }

    fn of(tallies: &Tallies, workers: Range<usize>) -> Self {
        let total = |count| workers.clone().map(|it| tallies.of(it).count(count)).sum();
        Self {
            answered: total(Count::Answered),
            healthy: total(Count::Healthy),
            waited: total(Count::Waited),
            refused: total(Count::Refused),
            excused: total(Count::Excused),
        }
    }

    fn add(&mut self, more: Self) {
        self.answered += more.answered;
        self.healthy += more.healthy;
        self.waited += more.waited;
        self.refused += more.refused;
        self.excused += more.excused;
    }

    fn since(self, earlier: Self) -> Self {
        Self {
            answered: self.answered - earlier.answered,
            healthy: self.healthy - earlier.healthy,
            waited: self.waited - earlier.waited,
            refused: self.refused - earlier.refused,
            excused: self.excused - earlier.excused,
        }
    }
}

impl Violations {
    /// Moves them out of the tallies, so that those between two scenarios are reported too.
    pub(crate) fn take(tallies: &Tallies) -> Self {
        let take = |count| tallies.all().map(|tally| tally.take(count)).sum();
        Self {
            stale: take(Count::Stale),
            wrong: take(Count::Wrong),
            unverified: take(Count::Unverified),
        }
    }
}

impl Latencies {
    fn read(Source { tallies, shards }: Source<'_>) -> Self {
        Self {
            call: tallies.histogram(Latency::Call, shards.on_hosts(false)),
            call_on_bad_hosts: tallies.histogram(Latency::Call, shards.on_hosts(true)),
            from_due: tallies.histogram(Latency::FromDue, 0..SHARDS),
            fallback: tallies.fallbacks(),
        }
    }

    fn add(&mut self, more: &Self) {
        self.call.add(&more.call);
        self.call_on_bad_hosts.add(&more.call_on_bad_hosts);
        self.from_due.add(&more.from_due);
        self.fallback.add(&more.fallback);
    }

    fn since(&self, earlier: &Self) -> Self {
        Self {
            call: self.call.since(&earlier.call),
            call_on_bad_hosts: self.call_on_bad_hosts.since(&earlier.call_on_bad_hosts),
            from_due: self.from_due.since(&earlier.from_due),
            fallback: self.fallback.since(&earlier.fallback),
        }
    }
}

impl SiteChecks {
    fn read(Source { tallies, shards }: Source<'_>, sites: &[Range<usize>]) -> Vec<Self> {
        let read = |(site, workers): (usize, &Range<usize>)| Self {
            counts: Counts::of(tallies, workers.clone()),
            call: tallies.histogram(Latency::Call, shards.of_site(site)),
        };
        sites.iter().enumerate().map(read).collect()
    }

    fn since(&self, earlier: &Self) -> Self {
        Self { counts: self.counts.since(earlier.counts), call: self.call.since(&earlier.call) }
    }
}

/// Records from `begin` until the cue to end. `sites` has the tallies of each.
pub(super) fn record(
    source @ Source { tallies, .. }: Source<'_>,
    sites: &[Range<usize>],
    cues: &Receiver<Cue>,
    begin: Instant,
) -> Result<Checks> {
    let mut checks = Checks::default();
    let first = Counts::read(tallies);
    let at_begin = Latencies::read(source);
    let sites_at_begin = SiteChecks::read(source, sites);
    Proxy::take_worst_lateness();
    let mut previous = first;
    let mut before_burst = Latencies::default();
    loop {
        let slot_ends = begin + SLOT * (checks.timeline.len() as u32 + 1);
        match cues.recv_timeout(slot_ends.saturating_duration_since(Instant::now())) {
            Ok(Cue::BurstBegins) => before_burst = Latencies::read(source),
            Ok(Cue::BurstEnds) => {
                checks.latencies_in_bursts.add(&Latencies::read(source).since(&before_burst));
            }
            Ok(Cue::End) => break,
            Err(RecvTimeoutError::Timeout) => {
                let counts = Counts::read(tallies);
                checks.timeline.push(counts.since(previous));
                previous = counts;
            }
            Ok(Cue::Begin | Cue::GiveUp) | Err(RecvTimeoutError::Disconnected) => {
                bail!("the load stopped in the middle of a scenario")
            }
        }
    }
    checks.length = begin.elapsed();
    checks.counts = Counts::read(tallies).since(first);
    checks.latencies = Latencies::read(source).since(&at_begin);
    let by_site = SiteChecks::read(source, sites).into_iter().zip(&sites_at_begin);
    checks.sites = by_site.map(|(now, before)| now.since(before)).collect();
    checks.lines_late = Proxy::take_worst_lateness();
    Ok(checks)
}

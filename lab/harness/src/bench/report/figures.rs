//! The figures of one scenario, as they appear in the JSON and in the tables.

use std::collections::BTreeMap;
use std::time::Duration;

use inforce_api::LeaseLengths;
use serde::Serialize;

use super::breakdown::{SiteFigures, WorstWaits};
use super::incident::Incident;
use super::phases::Phases;
use super::timings::Timings;
use crate::bench::histogram::{Histogram, exact_quantile};
use crate::bench::load::{BurstWait, Writes};
use crate::bench::scenario::Scenario;
use crate::bench::servers::{Checks, Counts, Violations};
use crate::bench::size::Size;
use crate::bench::usage::{Role, Usage};

const SLOW_WRITE: Duration = Duration::from_millis(100);

#[derive(Debug, Serialize)]
pub(super) struct Figures {
    pub scenario: Scenario,
    /// Those whose checks count here, which leaves out the machines that were lost.
    pub servers: usize,
    pub caches: usize,
    pub writes: usize,
    pub wait_ms: Spread,
    pub wait_in_onset_ms: Option<Spread>,
    pub percent_over_100_ms: f64,
    pub bursts: Vec<BurstFigures>,
    pub overload: Option<OverloadFigures>,
    pub incident: Option<Incident>,
    pub worst_wait_at: WorstWaits,
    pub phases: Option<Phases>,
    pub timings: Option<Timings>,
    pub sites: Vec<SiteFigures>,
    pub lines_late_ms: f64,
    /// Over the whole scenario, and as a node showed them each second.
    pub leases: Option<LeaseLengths>,
    pub leases_by_second: Vec<LeaseLengths>,
    pub checks_per_second: f64,
    pub percent_of_due_checks_made: f64,
    /// The CPU time of nodes, relays, agents and workers together, writes included.
    pub cpu_per_check_us: f64,
    /// With `--stalls hosts`, only on the machines that lose 3% of their time.
    pub check_call_ms: Spread,
    pub check_call_on_bad_hosts_ms: Spread,
    pub check_from_due_ms: Spread,
    pub check_call_in_bursts_ms: Spread,
    pub check_from_due_in_bursts_ms: Spread,
    pub check_fallback_ms: Spread,
    pub checks: Counts,
    /// These two count on all servers, faulty ones included.
    pub fell_back: u64,
    pub unanswered: u64,
    pub waited_per_100_000_healthy: f64,
    pub refused_per_100_000_healthy: f64,
    pub recovery_ms: f64,
    pub violations: Violations,
    pub usage: BTreeMap<Role, Usage>,
    pub bytes_sent_per_second: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(super) struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub p99_9: f64,
    pub max: f64,
}

#[derive(Debug, Serialize)]
pub(super) struct BurstFigures {
    pub revocations: usize,
    pub in_force_ms: f64,
    pub bytes_per_revocation_per_cache: Option<f64>,
}

#[derive(Debug, Serialize)]
pub(super) struct OverloadFigures {
    pub changes_per_second: u64,
    pub turned_away: u64,
}

impl Figures {
    pub(super) fn new(size: &Size, scenario: Scenario, writes: &Writes, checks: &Checks) -> Self {
        let mut waits: Vec<_> = writes.waits.iter().map(|wait| wait.took).collect();
        let in_onset = writes.waits.partition_point(|wait| wait.due < scenario.onset());
        let onset = (in_onset > 0).then(|| Spread::of_samples(waits.drain(..in_onset).collect()));
        let slow = waits.iter().filter(|&&wait| wait > SLOW_WRITE).count();
        let counts = checks.counts;
        let seconds = checks.length.as_secs_f64();
        let checks_per_second =
            (counts.answered + counts.refused + counts.excused) as f64 / seconds;
        let due = size.checks_per_second as f64 * checks.servers as f64 / size.servers as f64;
        let members = checks.usage.iter().filter(|(role, _)| **role != Role::Driver);
        let cores: f64 = members.map(|(_, usage)| usage.cores).sum();
        Self {
            scenario,
            servers: checks.servers,
            caches: size.caches() / size.servers * checks.servers,
            writes: waits.len(),
            percent_over_100_ms: 100.0 * slow as f64 / waits.len().max(1) as f64,
            wait_ms: Spread::of_samples(waits),
            wait_in_onset_ms: onset,
            bursts: writes.bursts.iter().map(|burst| BurstFigures::new(size, burst)).collect(),
            overload: writes.overload.map(|overload| OverloadFigures {
                changes_per_second: overload.changes / size.length.as_secs(),
                turned_away: overload.turned_away,
            }),
            incident: Incident::of(&scenario.faults(size), &writes.waits, &checks.timeline),
            worst_wait_at: WorstWaits::of(&scenario.faults(size), &writes.waits),
            phases: Phases::of(&scenario.faults(size), writes, &checks.traces),
            timings: Timings::of(writes),
            sites: SiteFigures::all(size, checks),
            lines_late_ms: milliseconds(checks.lines_late),
            leases: overall(&writes.leases),
            leases_by_second: writes.leases.clone(),
            checks_per_second,
            percent_of_due_checks_made: 100.0 * checks_per_second / due,
            cpu_per_check_us: 1e6 * cores / checks_per_second,
            check_call_on_bad_hosts_ms: Spread::of_histogram(&checks.latencies.call_on_bad_hosts),
            check_call_ms: Spread::of_histogram(&checks.latencies.call),
            check_from_due_ms: Spread::of_histogram(&checks.latencies.from_due),
            check_call_in_bursts_ms: Spread::of_histogram(&checks.latencies_in_bursts.call),
            check_from_due_in_bursts_ms: Spread::of_histogram(&checks.latencies_in_bursts.from_due),
            check_fallback_ms: Spread::of_histogram(&checks.latencies.fallback),
            checks: counts,
            fell_back: checks.latencies.fallback.0.iter().sum(),
            unanswered: counts.refused + counts.excused,
            waited_per_100_000_healthy: 1e5 * counts.waited as f64 / counts.healthy.max(1) as f64,
            refused_per_100_000_healthy: 1e5 * counts.refused as f64 / counts.healthy.max(1) as f64,
            recovery_ms: milliseconds(checks.recovery),
            violations: checks.violations,
            usage: checks.usage.clone(),
            bytes_sent_per_second: writes.bytes.map(|bytes| bytes as f64 / seconds),
        }
    }

    pub(super) fn slowest_burst(&self) -> Option<&BurstFigures> {
        self.bursts.iter().max_by(|a, b| a.in_force_ms.total_cmp(&b.in_force_ms))
    }

    pub(super) fn bad_answers(&self) -> u64 {
        self.violations.stale + self.violations.wrong
    }
}

impl BurstFigures {
    fn new(size: &Size, burst: &BurstWait) -> Self {
        let copies = (burst.revocations * size.caches()) as f64;
        Self {
            revocations: burst.revocations,
            in_force_ms: milliseconds(burst.wait.took),
            bytes_per_revocation_per_cache: burst.bytes.map(|bytes| bytes as f64 / copies),
        }
    }
}

impl Spread {
    pub(super) fn of_samples(mut samples: Vec<Duration>) -> Self {
        samples.sort_unstable();
        Self::of(|quantile| exact_quantile(&samples, quantile))
    }

    pub(super) fn of_histogram(histogram: &Histogram) -> Self {
        Self::of(|quantile| histogram.quantile(quantile))
    }

    fn of(quantile: impl Fn(f64) -> Duration) -> Self {
        let [p50, p99, p99_9, max] = [0.5, 0.99, 0.999, 1.0].map(quantile).map(milliseconds);
        Self { p50, p99, p99_9, max }
    }
}

fn overall(samples: &[LeaseLengths]) -> Option<LeaseLengths> {
    let of = |length: fn(&LeaseLengths) -> u64| LeaseLengths::of(samples.iter().map(length));
    Some(LeaseLengths {
        shortest_ms: of(|it| it.shortest_ms)?.shortest_ms,
        median_ms: of(|it| it.median_ms)?.median_ms,
        longest_ms: of(|it| it.longest_ms)?.longest_ms,
    })
}

pub(super) fn milliseconds(duration: Duration) -> f64 {
    duration.as_nanos() as f64 / 1e6
}

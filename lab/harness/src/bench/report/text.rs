//! Figures for the terminal: a table for each scenario, and a line for each at the end.

use std::fmt::{self, Display, Formatter};

use inforce_api::LeaseLengths;

use super::breakdown::SiteFigures;
use super::figures::{Figures, OverloadFigures, Spread};
use super::incident::Incident;
use crate::bench::servers::Counts;

pub(super) struct Table<'a>(pub &'a Figures);

pub(super) struct Line<'a>(pub &'a Figures);

impl Display for Table<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.spreads(f)?;
        self.writes(f)?;
        self.checks(f)?;
        self.sites(f)?;
        self.0.phases.iter().try_for_each(|phases| phases.fmt(f))?;
        self.0.timings.iter().try_for_each(|timings| timings.fmt(f))?;
        if let Some(incident) = &self.0.incident {
            writeln!(f, "  fault    {incident}")?;
        }
        if let Some(LeaseLengths { shortest_ms, median_ms, longest_ms }) = self.0.leases {
            writeln!(f, "  leases   {shortest_ms} to {longest_ms} ms, median {median_ms}")?;
        }
        for (role, usage) in &self.0.usage {
            let role = format!("{role:?}").to_lowercase();
            let megabytes = usage.memory_bytes >> 20;
            writeln!(f, "  {role:<9}{:.2} cores, {megabytes} MiB", usage.cores)?;
        }
        if let Some(bytes) = self.0.bytes_sent_per_second {
            writeln!(f, "  sent     {} MB/s from nodes to relays and caches", Short(bytes / 1e6))?;
        }
        Ok(())
    }
}

impl Table<'_> {
    fn spreads(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let figures = self.0;
        let title = format!("{} (ms)", figures.scenario);
        writeln!(f, "{title:<30}{:>10}{:>10}{:>10}{:>10}", "p50", "p99", "p99.9", "max")?;
        let incident = figures.incident.as_ref();
        let rows = [
            ("wait", figures.wait_ms),
            ("wait, in the onset", figures.wait_in_onset_ms.unwrap_or_default()),
            ("wait, before the fault", incident.map(|it| it.wait_before_ms).unwrap_or_default()),
            ("wait, during the fault", incident.map(|it| it.wait_during_ms).unwrap_or_default()),
            ("worst wait at a silence", figures.worst_wait_at.silence_ms.unwrap_or_default()),
            ("worst wait at a crash", figures.worst_wait_at.crash_ms.unwrap_or_default()),
            ("check, the call", figures.check_call_ms),
            ("check, the call on bad hosts", figures.check_call_on_bad_hosts_ms),
            ("check, from due", figures.check_from_due_ms),
            ("check, by a neighbour", figures.check_fallback_ms),
            ("check in bursts, the call", figures.check_call_in_bursts_ms),
            ("check in bursts, from due", figures.check_from_due_in_bursts_ms),
        ];
        for (name, Spread { p50, p99, p99_9, max }) in rows {
            if max > 0.0 {
                let [p50, p99, p99_9, max] = [p50, p99, p99_9, max].map(Short);
                writeln!(f, "  {name:<28}{p50:>10}{p99:>10}{p99_9:>10}{max:>10}")?;
            }
        }
        Ok(())
    }

    fn writes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Figures { writes, percent_over_100_ms, bursts, .. } = self.0;
        writeln!(f, "  waits    {writes}, {percent_over_100_ms:.2}% of them over 100 ms")?;
        if let Some(OverloadFigures { changes_per_second, turned_away }) = self.0.overload {
            writeln!(
                f,
                "  overload {changes_per_second} changes a second, {turned_away} attempts turned away"
            )?;
        }
        for burst in bursts {
            let revocations = burst.revocations;
            let took = Short(burst.in_force_ms);
            write!(f, "  burst    {revocations} revocations in force in {took} ms")?;
            if let Some(bytes) = burst.bytes_per_revocation_per_cache {
                write!(f, ", {} bytes each to each cache", Short(bytes))?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    fn sites(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (number, site) in (1..).zip(&self.0.sites) {
            let SiteFigures { round_trip_ms, checks, check_call_ms } = site;
            let Counts { waited, refused, healthy, .. } = checks;
            write!(f, "  site-{number:<4}{round_trip_ms:.0} ms away: ")?;
            write!(f, "{waited} waited and {refused} refused of {healthy}")?;
            if let Some(call) = check_call_ms {
                write!(f, ", p99 {} ms", Short(call.p99))?;
            }
            writeln!(f)?;
        }
        if self.0.lines_late_ms > 0.0 {
            writeln!(f, "  lines    their proxies were up to {:.0} ms late", self.0.lines_late_ms)?;
        }
        Ok(())
    }

    fn checks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Figures { checks, violations, checks_per_second: rate, recovery_ms, .. } = self.0;
        let Figures { percent_of_due_checks_made: made, cpu_per_check_us: cpu, .. } = self.0;
        let cpu = Short(*cpu);
        writeln!(
            f,
            "  checks   {rate:.0} a second, {made:.0}% of those due, {cpu} µs of CPU each"
        )?;
        writeln!(
            f,
            "  answers  {}: {} stale, {} wrong, {} unverified",
            checks.answered, violations.stale, violations.wrong, violations.unverified
        )?;
        let Figures { unanswered, fell_back, .. } = self.0;
        writeln!(f, "  in all   {unanswered} unanswered, {fell_back} answered by a neighbour")?;
        writeln!(f, "  waited   {} of {} on healthy servers", checks.waited, checks.healthy)?;
        writeln!(
            f,
            "  refused  {} of {} on healthy servers; {} on faulty ones, up to {recovery_ms:.0} ms \
             after the fault",
            checks.refused, checks.healthy, checks.excused
        )
    }
}

impl Display for Line<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let figures = self.0;
        let Spread { p50, p99, max, .. } = figures.wait_ms;
        write!(f, "{}: wait {}/{}/{}", figures.scenario, Short(p50), Short(p99), Short(max))?;
        if let Some(onset) = figures.wait_in_onset_ms {
            write!(f, " (onset p99 {})", Short(onset.p99))?;
        }
        let worst = &figures.worst_wait_at;
        for (kind, waits) in [("silence", worst.silence_ms), ("crash", worst.crash_ms)] {
            if let Some(waits) = waits {
                write!(f, " {kind} {}/{}", Short(waits.p50), Short(waits.max))?;
            }
        }
        if let Some(OverloadFigures { changes_per_second, turned_away }) = figures.overload {
            write!(f, " took {changes_per_second}/s, turned away {turned_away};")?;
        }
        let mut call = figures.check_call_ms;
        let mut from_due = figures.check_from_due_ms;
        if let Some(burst) = figures.slowest_burst() {
            write!(f, " burst {}", Short(burst.in_force_ms))?;
            if let Some(bytes) = burst.bytes_per_revocation_per_cache {
                write!(f, " ({bytes:.1} B)")?;
            }
            call = figures.check_call_in_bursts_ms;
            from_due = figures.check_from_due_in_bursts_ms;
        }
        write!(f, " check {}/{}", Short(call.p99), Short(from_due.p99))?;
        if figures.check_call_on_bad_hosts_ms.max > 0.0 {
            write!(f, " (bad hosts {})", Short(figures.check_call_on_bad_hosts_ms.p99))?;
        }
        let cpu = Short(figures.cpu_per_check_us);
        write!(f, " made {:.0}% at {cpu} µs", figures.percent_of_due_checks_made)?;
        write!(f, " waited {}", Short(figures.waited_per_100_000_healthy))?;
        write!(f, " refused {}", Short(figures.refused_per_100_000_healthy))?;
        write!(f, " unanswered {}", figures.unanswered)?;
        if figures.fell_back > 0 {
            write!(f, " fallback {}", Short(figures.check_fallback_ms.p99))?;
        }
        if figures.recovery_ms > 0.0 {
            write!(f, " back {:.0}", figures.recovery_ms)?;
        }
        if let Some(incident) = &figures.incident {
            write!(
                f,
                " (p99 during the fault {}; {incident})",
                Short(incident.wait_during_ms.p99)
            )?;
        }
        if let Some(LeaseLengths { shortest_ms, median_ms, longest_ms }) = figures.leases {
            write!(f, " lease {shortest_ms}/{median_ms}/{longest_ms}")?;
        }
        let cores = figures.usage.values().map(|usage| format!("{:.1}", usage.cores));
        if !figures.usage.is_empty() {
            write!(f, " cores {}", cores.collect::<Vec<_>>().join("+"))?;
        }
        write!(f, " bad {}", figures.bad_answers())
    }
}

impl Display for Incident {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let first = Short(self.refused_per_100_000_in_first_2_s);
        let later = Short(self.refused_per_100_000_afterwards);
        write!(f, "{first} in 100,000 refused in the first 2 s, then {later}; ")?;
        match self.usual_again_after_s {
            Some(seconds) => write!(f, "usual wait {seconds:.1} s after its end"),
            None => write!(f, "the usual wait did not return"),
        }
    }
}

impl Line<'_> {
    pub(super) const LEGEND: &'static str = "ms: wait p50/p99/max, worst wait at a failure p50/max, \
        slowest burst, check p99 \
        call/from due (within bursts, if any); share of the due checks made, and all members' CPU \
        time for each; waited and refused per 100,000 healthy; unanswered \
        on all servers; fallback p99; lease shortest/median/longest; cores by role; bad = stale + wrong";
}

/// A figure with about three digits.
#[derive(Clone, Copy)]
struct Short(f64);

impl Display for Short {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let decimals = if self.0 > 0.0 { (2.0 - self.0.log10().floor()).min(4.0) } else { 0.0 };
        f.pad(&format!("{:.*}", decimals as usize, self.0))
    }
}

//! A scenario's figures, taken apart: checks by site, and waits by the kind of failure before them.

use std::time::Duration;

use serde::Serialize;

use super::figures::{Spread, milliseconds};
use crate::bench::load::Wait;
use crate::bench::scenario::{Fault, FaultKind, Victim};
use crate::bench::servers::{Checks, Counts};
use crate::bench::size::Size;

/// A write that was under way when a failure struck fell due at most this much earlier.
const BEFORE: Duration = Duration::from_millis(50);
/// A storm's failures are twice this far apart.
const AFTER: Duration = Duration::from_millis(500);

#[derive(Debug, Serialize)]
pub(super) struct SiteFigures {
    pub round_trip_ms: f64,
    pub checks: Counts,
    /// With the waits for a lease. Unknown for a build without relays.
    pub check_call_ms: Option<Spread>,
}

impl SiteFigures {
    pub(super) fn all(size: &Size, checks: &Checks) -> Vec<Self> {
        let figures = checks.sites.iter().enumerate().map(|(index, site)| Self {
            round_trip_ms: milliseconds(size.geography.distance(index)),
            checks: site.counts,
            check_call_ms: size.geography.has_relays().then(|| Spread::of_histogram(&site.call)),
        });
        figures.collect()
    }
}

/// Over the failures of one kind, the longest wait of a write that fell due as each struck.
#[derive(Debug, Serialize)]
pub(super) struct WorstWaits {
    /// A frozen process or a cut link, of which no peer is told.
    pub silence_ms: Option<Spread>,
    /// A killed process, whose connections close.
    pub crash_ms: Option<Spread>,
}

impl WorstWaits {
    pub(super) fn of(faults: &[Fault], waits: &[Wait]) -> Self {
        let worst = |fault: &Fault| {
            let [from, to] = [fault.at.saturating_sub(BEFORE), fault.at + AFTER]
                .map(|at| waits.partition_point(|it| it.due < at));
            waits[from..to].iter().map(|wait| wait.took).max()
        };
        let spread = |kinds: &[FaultKind]| {
            let holds_leases = |fault: &&Fault| !matches!(fault.victim, Victim::Worker(_));
            let chosen = faults.iter().filter(holds_leases).filter(|it| kinds.contains(&it.harm));
            let samples: Vec<_> = chosen.filter_map(worst).collect();
            (!samples.is_empty()).then(|| Spread::of_samples(samples))
        };
        Self {
            silence_ms: spread(&[FaultKind::Freeze, FaultKind::CutOff]),
            crash_ms: spread(&[FaultKind::Kill]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_put_down_to_the_failure_that_it_met() {
        let ms = Duration::from_millis;
        let fault =
            |at, harm| Fault { at: ms(at), lasts: ms(5_000), harm, victim: Victim::Server(0) };
        let faults = [fault(1_000, FaultKind::Freeze), fault(2_000, FaultKind::Kill)];
        let waits = [(990, 40), (1_100, 9), (1_700, 99), (2_010, 12)].map(|(due, took)| Wait {
            due: ms(due),
            took: ms(took),
            position: Default::default(),
        });
        let worst = WorstWaits::of(&faults, &waits);
        assert_eq!([worst.silence_ms, worst.crash_ms].map(|it| it.unwrap().max), [40.0, 12.0]);
    }
}

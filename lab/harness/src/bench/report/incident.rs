//! The figures of a scenario whose faults all strike at one time: before, during and after.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::figures::Spread;
use crate::bench::load::Wait;
use crate::bench::scenario::Fault;
use crate::bench::servers::{Counts, SLOT};

/// No estimate foresees a first stall, so the refusals of this first span are reported apart.
const SURPRISE: Duration = Duration::from_secs(2);

/// The wait is usual again in the first such span whose p50 and p99 are near those before the fault.
const WINDOW: Duration = Duration::from_secs(1);
const NEAR_P50: f64 = 1.5;
const NEAR_P99: f64 = 2.0;

#[derive(Debug, Serialize)]
pub(super) struct Incident {
    pub wait_before_ms: Spread,
    /// Of the changes that were due during the fault, or in its first 2 s.
    pub wait_during_ms: Spread,
    pub refused_per_100_000_in_first_2_s: f64,
    pub refused_per_100_000_afterwards: f64,
    /// From the fault's end. `None` if the scenario ended first.
    pub usual_again_after_s: Option<f64>,
}

impl Incident {
    /// `waits` are in the order in which they were due.
    pub(super) fn of(faults: &[Fault], waits: &[Wait], timeline: &[Counts]) -> Option<Self> {
        let &Fault { at, lasts, .. } = faults.first()?;
        faults.iter().all(|fault| fault.at == at).then_some(())?;
        let spread = |span: Range<Duration>| {
            let [from, to] =
                [span.start, span.end].map(|at| waits.partition_point(|it| it.due < at));
            Spread::of_samples(waits[from..to].iter().map(|wait| wait.took).collect())
        };
        let slot = |time: Duration| (time.div_duration_f64(SLOT) as usize).min(timeline.len());
        let usual = spread(Duration::ZERO..at);
        let relief = at + lasts;
        let last = waits.last()?.due;
        let is_usual = |after: &Duration| {
            let now = spread(relief + *after..relief + *after + WINDOW);
            now.p50 <= usual.p50 * NEAR_P50 && now.p99 <= usual.p99 * NEAR_P99
        };
        let mut starts =
            (0..).map(|step| SLOT * step).take_while(|&it| relief + it + WINDOW <= last);
        Some(Self {
            wait_before_ms: usual,
            wait_during_ms: spread(at..at + lasts.max(SURPRISE)),
            refused_per_100_000_in_first_2_s: refused(&timeline[slot(at)..slot(at + SURPRISE)]),
            refused_per_100_000_afterwards: refused(&timeline[slot(at + SURPRISE)..]),
            usual_again_after_s: starts.find(is_usual).map(|after| after.as_secs_f64()),
        })
    }
}

fn refused(slots: &[Counts]) -> f64 {
    let sum = |count: fn(&Counts) -> u64| slots.iter().map(count).sum::<u64>();
    1e5 * sum(|slot| slot.refused) as f64 / sum(|slot| slot.healthy).max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::scenario::{FaultKind, Victim};

    #[test]
    fn the_first_refusals_are_told_from_later_ones_and_a_backlog_delays_the_return() {
        let at = SLOT * 20;
        let lasts = SLOT * 50;
        let fault = Fault { at, lasts, harm: FaultKind::ThrottleCpu, victim: Victim::AllNodes };
        let took = |slot| if (20..100).contains(&slot) { SLOT * 5 } else { SLOT };
        let waits: Vec<_> = (0..140)
            .map(|slot| Wait { due: SLOT * slot, took: took(slot), position: Default::default() })
            .collect();
        let mut timeline = vec![Counts { healthy: 1_000, ..Counts::default() }; 140];
        timeline[19].refused = 500;
        timeline[39].refused = 20;
        timeline[40].refused = 3;

        let incident = Incident::of(&[fault], &waits, &timeline).unwrap();
        assert_eq!(incident.refused_per_100_000_in_first_2_s.round() as u32, 100);
        assert_eq!(incident.refused_per_100_000_afterwards.round() as u32, 3);
        assert_eq!(incident.usual_again_after_s, Some(3.0));
        let cut_short = Incident::of(&[fault], &waits[..105], &timeline).unwrap();
        assert_eq!(cut_short.usual_again_after_s, None);
    }
}

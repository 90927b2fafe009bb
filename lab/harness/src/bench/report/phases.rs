//! With `--trace`: where the time of a write went, from the servers' traces.
//!
//! A write is followed from when it was due to the first healthy server that showed it, to half of
//! them, nine in ten and the last, and then to its reply. Only servers that showed it before the
//! reply count as the last: the others were waited out, or had no lease. The time after nine in ten
//! is the tail, and each write's tail is put down to whichever of its two parts was the longer.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use serde::Serialize;

use super::figures::{Spread, milliseconds};
use crate::bench::histogram::exact_quantile;
use crate::bench::load::{Wait, Writes};
use crate::bench::scenario::{Fault, Victim};
use crate::bench::servers::{Shares, Trace};

/// Each write that is followed costs a search for each server.
const MOST_FOLLOWED: usize = 6_000;
const FOR_A_MEDIAN: usize = 200;

/// A failed server counts as healthy again this long after its fault.
const RECOVERY: Duration = Duration::from_secs(2);

/// A write can wait out the lease of a server that failed this much earlier.
const LEASE: Duration = Duration::from_millis(500);

const LAGGARDS: usize = 3;
const PHASES: [&str; 5] = ["first server", "half", "nine in ten", "last server", "reply"];

#[derive(Debug, Serialize)]
pub(super) struct Phases {
    all: Group,
    slowest_percent: Group,
    bursts: Option<Group>,
    /// Each share is the median over the machines.
    usual_machine: Shares,
    /// The machines that most often had the last server.
    laggards: Vec<Laggard>,
    clocks_within_ms: f64,
}

#[derive(Debug, Serialize)]
struct Group {
    writes: usize,
    /// Since the write was due, in the order of [`PHASES`].
    reached_ms: [Spread; 5],
    /// Healthy servers that did not show a write before its reply, on average.
    passed_over: f64,
    tails_percent: BTreeMap<Tail, f64>,
}

#[derive(Debug, Serialize)]
struct Laggard {
    first_server: usize,
    last_percent: f64,
    time: Shares,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Tail {
    /// The last server's machine was stalled for at least half of its lag.
    StalledMachine,
    /// The last server waited for its turn, its relay or a core.
    LateServer,
    /// The reply was the longer part, and twice as long as usual, soon after a server had failed.
    Failure,
    /// The reply was the longer part, and a healthy server did not show the write before it.
    HealthyServerWaitedOut,
    /// The reply was the longer part, although every healthy server had the write.
    Reports,
}

#[derive(Clone, Copy, Debug)]
struct Followed {
    reached: [Duration; 5],
    last_machine: usize,
    passed_over: usize,
    tail: Tail,
}

impl Phases {
    pub(super) fn of(faults: &[Fault], writes: &Writes, traces: &[Trace]) -> Option<Self> {
        let few = writes.waits.iter().step_by(writes.waits.len().div_ceil(FOR_A_MEDIAN).max(1));
        let few = few.filter_map(|wait| follow(wait, writes.began, Duration::ZERO, faults, traces));
        let mut replies = Vec::from_iter(few.map(|it| it.reached[4].saturating_sub(it.reached[3])));
        replies.sort_unstable();
        let usual_reply = exact_quantile(&replies, 0.5);
        let follow = |wait: &Wait| follow(wait, writes.began, usual_reply, faults, traces);
        let some = writes.waits.iter().step_by(writes.waits.len().div_ceil(MOST_FOLLOWED).max(1));
        let mut followed = Vec::from_iter(some.filter_map(follow));
        followed.sort_by_key(|it| it.reached[4]);
        let bursts = Vec::from_iter(writes.bursts.iter().filter_map(|it| follow(&it.wait)));
        let laggard = |(machine, trace): (usize, &Trace)| Laggard {
            first_server: trace.first_server,
            last_percent: percent(&followed, |it| it.last_machine == machine),
            time: trace.time,
        };
        let mut laggards = Vec::from_iter(traces.iter().enumerate().map(laggard));
        laggards.sort_by(|a, b| b.last_percent.total_cmp(&a.last_percent));
        laggards.truncate(LAGGARDS);
        Some(Self {
            all: Group::of(&followed)?,
            slowest_percent: Group::of(&followed[followed.len() * 99 / 100..])?,
            bursts: Group::of(&bursts),
            usual_machine: usual(traces),
            laggards,
            clocks_within_ms: milliseconds(traces.iter().map(|it| it.doubt).max()?),
        })
    }
}

/// `None` if the write was not watched from its start to its reply.
fn follow(
    wait: &Wait,
    began: Duration,
    usual_reply: Duration,
    faults: &[Fault],
    traces: &[Trace],
) -> Option<Followed> {
    let due = began + wait.due;
    let struck = Vec::from_iter(faults.iter().filter(|it| it.at <= wait.due + wait.took));
    let unwell = struck.iter().filter(|it| wait.due < it.at + it.lasts + RECOVERY);
    let unwell = Vec::from_iter(unwell.map(|it| it.victim));
    let since_due =
        |trace: &Trace, micros| (trace.began + Duration::from_micros(micros)).saturating_sub(due);
    let mut arrivals = Vec::new();
    for (machine, trace) in traces.iter().enumerate() {
        for (server, steps) in (trace.first_server..).zip(&trace.steps) {
            if !unwell.contains(&Victim::Server(server)) {
                let step = steps.partition_point(|&(_, position)| position < wait.position);
                let at = steps.get(step).map_or(Duration::MAX, |&(at, _)| since_due(trace, at));
                arrivals.push((at, machine));
            }
        }
    }
    arrivals.sort_unstable();
    let healthy = arrivals.len();
    let is_watched =
        traces.iter().all(|it| it.began <= due) && arrivals.get(healthy / 2)?.0 < Duration::MAX;
    arrivals.retain(|&(at, machine)| is_watched && at <= wait.took + traces[machine].doubt);
    let &(last, last_machine) = arrivals.last()?;
    let times = Vec::from_iter(arrivals.iter().map(|&(at, _)| at));
    let [half, most] = [0.5, 0.9].map(|share| exact_quantile(&times, share));
    let passed_over = healthy - times.len();

    let tail = if last - most >= wait.took.saturating_sub(last) {
        let trace = &traces[last_machine];
        let within_lag = |micros| since_due(trace, micros).clamp(most, last);
        let stalls = trace.stalls.iter().map(|&(from, to)| within_lag(to) - within_lag(from));
        let is_stalled = 2 * stalls.sum::<Duration>() > last - most;
        if is_stalled { Tail::StalledMachine } else { Tail::LateServer }
    } else if wait.took.saturating_sub(last) > 2 * usual_reply
        && struck.iter().any(|it| wait.due < it.at + LEASE)
    {
        Tail::Failure
    } else if passed_over > 0 {
        Tail::HealthyServerWaitedOut
    } else {
        Tail::Reports
    };
    Some(Followed {
        reached: [times[0], half, most, last, wait.took],
        last_machine,
        passed_over,
        tail,
    })
}

impl Group {
    fn of(writes: &[Followed]) -> Option<Self> {
        let reached =
            |phase| Spread::of_samples(writes.iter().map(|it| it.reached[phase]).collect());
        let tails = BTreeMap::from_iter(writes.iter().map(|it| (it.tail, ())));
        let share = |tail| (tail, percent(writes, |it| it.tail == tail));
        let passed_over = writes.iter().map(|it| it.passed_over).sum::<usize>() as f64;
        (!writes.is_empty()).then(|| Self {
            writes: writes.len(),
            reached_ms: std::array::from_fn(reached),
            passed_over: passed_over / writes.len() as f64,
            tails_percent: tails.into_keys().map(share).collect(),
        })
    }
}

fn percent(writes: &[Followed], counts: impl Fn(&Followed) -> bool) -> f64 {
    100.0 * writes.iter().filter(|it| counts(it)).count() as f64 / writes.len().max(1) as f64
}

fn usual(traces: &[Trace]) -> Shares {
    let median = |share: fn(&Shares) -> f64| {
        let mut all = Vec::from_iter(traces.iter().map(|it| share(&it.time)));
        all.sort_by(f64::total_cmp);
        all.get(all.len() / 2).copied().unwrap_or_default()
    };
    Shares {
        programs: median(|it| it.programs),
        kernel: median(|it| it.kernel),
        disk: median(|it| it.disk),
        idle: median(|it| it.idle),
        stolen: median(|it| it.stolen),
    }
}

impl Display for Phases {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let doubt = self.clocks_within_ms;
        writeln!(f, "  phases   median ms until {}; clocks within {doubt:.1}", PHASES.join("/"))?;
        writeln!(f, "  phases   all writes: {}", self.all)?;
        writeln!(f, "  phases   the slowest 1%: {}", self.slowest_percent)?;
        if let Some(bursts) = &self.bursts {
            writeln!(f, "  phases   bursts: {bursts}")?;
        }
        writeln!(f, "  machine  the usual one: {}", self.usual_machine)?;
        for Laggard { first_server, last_percent, time } in &self.laggards {
            let server = first_server + 1;
            writeln!(f, "  machine  of server-{server}, last in {last_percent:.0}%: {time}")?;
        }
        Ok(())
    }
}

impl Display for Group {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let reached = self.reached_ms.map(|it| format!("{:.1}", it.p50)).join("/");
        write!(f, "{reached}, {:.1} passed over; tails:", self.passed_over)?;
        self.tails_percent.iter().try_for_each(|(tail, share)| write!(f, " {tail:?} {share:.0}%"))
    }
}

impl Display for Shares {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { programs, kernel, disk, idle, stolen } = self;
        write!(f, "{programs:.0}% programs, {kernel:.0}% kernel, {disk:.0}% disk, ")?;
        write!(f, "{idle:.0}% idle, {stolen:.0}% stolen")
    }
}

#[cfg(test)]
mod tests {
    use inforce_protocol::Position;

    use super::*;
    use crate::bench::scenario::FaultKind;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Ten servers on a machine whose clock began 1 ms late, and one on a second machine.
    fn follow_with(
        last_ms: u64,
        took_ms: u64,
        stalls: &[(u64, u64)],
        faults: &[Fault],
    ) -> Followed {
        let steps = |at: u64| vec![(0, Position(6)), (1_000 * (100 + at), Position(8))];
        let began = ms(1);
        let many = Trace { began, steps: (1..=10).map(steps).collect(), ..Trace::default() };
        let steps = vec![steps(last_ms)];
        let stalls = stalls.to_vec();
        let one = Trace { first_server: 10, steps, stalls, ..Trace::default() };
        let wait = Wait { due: ms(100), took: ms(took_ms), position: Position(7) };
        follow(&wait, Duration::ZERO, ms(5), faults, &[many, one]).unwrap()
    }

    #[test]
    fn a_write_is_followed_to_its_servers_and_its_tail_is_put_down_to_its_cause() {
        let late = follow_with(40, 45, &[], &[]);
        assert_eq!(late.reached, [2, 7, 11, 40, 45].map(ms));
        assert_eq!((late.tail, late.last_machine, late.passed_over), (Tail::LateServer, 1, 0));
        assert_eq!(follow_with(40, 45, &[(105_000, 139_000)], &[]).tail, Tail::StalledMachine);
        assert_eq!(follow_with(40, 45, &[(50_000, 112_000)], &[]).tail, Tail::LateServer);
        assert_eq!(follow_with(12, 45, &[], &[]).tail, Tail::Reports);

        let waited_out = follow_with(900, 45, &[], &[]);
        assert_eq!((waited_out.tail, waited_out.passed_over), (Tail::HealthyServerWaitedOut, 1));
        let harm = FaultKind::Freeze;
        let victim = Victim::Server(10);
        let failed =
            follow_with(900, 45, &[], &[Fault { at: ms(90), lasts: ms(900), harm, victim }]);
        assert_eq!((failed.tail, failed.passed_over), (Tail::Failure, 0));
        let fault = Fault { at: ms(90), lasts: ms(900), harm, victim };
        assert_eq!(follow_with(900, 15, &[], &[fault]).tail, Tail::Reports);
    }
}

//! The rules for when a write is acknowledged: not late for caches, and never without a majority.

use std::{collections::HashSet, time::Duration};

use crate::{
    Checker, Count, Report, Rule,
    conditions::Spans,
    history::{Fault, Outcome, Reach, Relay, Server, Span, Stage},
    requests::{Fate, Story},
    rules::{holds, stores},
    store::Store,
    ward::Op,
};

/// The longest that any cache may delay a write, whatever it does.
const MAX_LEASE: Duration = Duration::from_secs(2);
/// What a write may take when no cache delays it. The promise bounds the delay on top of that.
const UNDELAYED: Duration = Duration::from_millis(250);
/// What a model may take on top, if it is the first to follow tuples that must then be copied.
const COPYING: Duration = Duration::from_secs(3);
/// A request of more changes than this has a long receipt, which only its own reply waits for.
const BURST: usize = 1_000;
/// What such a request may take in all, however short the leases are.
const WITH_A_LONG_RECEIPT: Duration = Duration::from_millis(750);
/// A request of more changes than this may make every cache slow.
const LARGE: usize = 10_000;
/// What a large request may add to its own wait and to a burst's, by having the stage. A small write
/// gets nothing for it.
const STAGING: Duration = Duration::from_secs(1);
/// What a write may take on top, if it takes a hold away.
const CLOSING: Duration = Duration::from_millis(1_250);
/// For the report alone, to show how closely adaptive leases were judged.
const SHORT_LEASE: Duration = Duration::from_millis(250);

pub(crate) fn judge(checker: &Checker, report: &mut Report) {
    let Some(stage) = checker.conditions.stage else { return };
    bounds(checker, stage, report);
    let acknowledged: Vec<Span> = (checker.requests.stories.iter())
        .filter_map(|story| match story.fate() {
            Fate::Applied(_, attempt) => {
                Some(Span { from: story.attempts[0].span.from, ..attempt.span })
            }
            _ => None,
        })
        .collect();
    for fault in &checker.conditions.faults {
        through(fault, &acknowledged, report);
    }
}

/// While all nodes are well, an attempt must end within the bound.
fn bounds(checker: &Checker, stage: &Stage, report: &mut Report) {
    let conditions = &checker.conditions;
    let hampered = conditions.during(|reach| matches!(reach, Reach::Hampered(_)));
    let copying = copying(checker);
    let takings = holds::takings(checker);
    let over =
        |size| checker.requests.stories.iter().filter(move |it| it.request.changes.len() > size);
    let bursts: HashSet<_> = over(BURST).map(|story| story.request.id).collect();
    let large =
        Spans::of(over(LARGE).flat_map(|story| &story.attempts).map(|attempt| attempt.span));
    let mut longest = None;
    for attempt in checker.requests.attempts().filter(|it| conditions.nodes_are_well(it.span)) {
        let span = attempt.span;
        let silenced = silenced(&conditions.faults, span);
        let relays = failed_relays(&conditions.faults, span);
        let mut delay = conditions.leases.longest(&silenced, span);
        if !relays.is_empty() {
            delay = delay.max(conditions.relay_leases.longest(&relays, span));
        }
        let meets_large = !large.meeting(span).is_empty();
        let is_burst = bursts.contains(&attempt.request);
        let awaits_stage = meets_large && is_burst;
        if awaits_stage || !hampered.meeting(span).is_empty() {
            delay = MAX_LEASE;
        }
        if matches!(attempt.outcome, Outcome::InForce(position) if takings.contains_key(&position))
        {
            delay = MAX_LEASE.min(delay + CLOSING);
        }
        let running = conditions.running_time(span);
        let own = UNDELAYED
            + stage.travel
            + STAGING * u32::from(awaits_stage)
            + COPYING * u32::from(copying.contains(&attempt.request));
        let bound = (delay + own).max(WITH_A_LONG_RECEIPT * u32::from(is_burst));
        report.require(Rule::Wait, running <= bound, || {
            let id = attempt.request;
            let outcome = &attempt.outcome;
            format!(
                "request {id} waited from {span} for {outcome:?}; the machine ran {running:?}, \
                 and a cache might delay it by {delay:?}"
            )
        });
        report.add(Count::WaitsTimed, true);
        report.add(Count::WaitsTimedInSilence, !silenced.is_empty());
        report.add(Count::WaitsTimedByShortLease, !silenced.is_empty() && delay < SHORT_LEASE);
        report.add(Count::WaitsTimedBehindRelays, !relays.is_empty());
        report.add(Count::WaitsTimedBesideLarge, meets_large && !is_burst);
        longest = longest.max(Some((running, span.length())));
    }
    report.longest_wait = longest.map(|(running, wait)| (wait, running));
}

/// The requests whose model may have waited for a copy.
fn copying(checker: &Checker) -> HashSet<u64> {
    let waits = |store: Option<&Store>, op: &Op| store.is_none_or(|it| it.may_need_a_copy(op));
    let stories = checker.requests.stories.iter();
    let may_wait = |it: &&Story| stores::ever(checker, it.request, (it.told(), it.told()), waits);
    stories.filter(may_wait).map(|story| story.request.id).collect()
}

/// The servers that were unreachable at some time in `span`.
fn silenced(faults: &[&Fault], span: Span) -> Vec<Server> {
    let servers = faults.iter().filter_map(|fault| match &fault.reach {
        Reach::Silenced(servers) | Reach::Relayed(servers) if fault.span.meets(span) => {
            Some(&servers[..])
        }
        Reach::Restarted(server) if fault.span.meets(span) => Some(std::slice::from_ref(server)),
        _ => None,
    });
    servers.flatten().copied().collect()
}

/// The relays that had a fault at some time in `span`.
fn failed_relays(faults: &[&Fault], span: Span) -> Vec<Relay> {
    let relays = faults.iter().filter_map(|fault| match &fault.reach {
        Reach::Relays(it) if fault.span.meets(span) => Some(&it.relays),
        _ => None,
    });
    relays.flatten().copied().collect()
}

/// Writes that began and ended within a fault: needed with a majority, forbidden without.
fn through(fault: &Fault, acknowledged: &[Span], report: &mut Report) {
    let write = || acknowledged.iter().find(|&&write| fault.held.contains(write));
    let during = || format!("during \"{}\", {}", fault.kind, fault.held);
    match fault.reach {
        Reach::Minority => report.require(Rule::Progress, write().is_some(), || {
            format!("no write was acknowledged {}", during())
        }),
        Reach::Leaderless | Reach::Outage => {
            report.require(Rule::Majority, write().is_none(), || {
                format!("a write was sent and acknowledged {}", during())
            });
        }
        Reach::Workers
        | Reach::Silenced(_)
        | Reach::Relayed(_)
        | Reach::Hampered(_)
        | Reach::Restarted(_)
        | Reach::Relays(_) => {}
    }
}

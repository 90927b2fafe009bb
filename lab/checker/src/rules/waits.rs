//! The rules for when a write is acknowledged: not late for caches, and never without a majority.

use std::{collections::HashSet, time::Duration};

use crate::{
    Checker, Count, Report, Rule,
    history::{Fault, Reach, Server, Span},
    requests::{Fate, Story},
    rules::stores,
    store::Store,
    ward::Op,
};

/// The longest that any cache may delay a write, whatever it does.
const MAX_LEASE: Duration = Duration::from_secs(2);
/// What a write may take when no cache delays it. The promise bounds the delay on top of that.
const UNDELAYED: Duration = Duration::from_millis(250);
/// What a model may take on top, if it is the first to follow tuples that must then be copied.
const COPYING: Duration = Duration::from_secs(3);
/// For the report alone, to show how closely adaptive leases were judged.
const SHORT_LEASE: Duration = Duration::from_millis(250);

pub(crate) fn judge(checker: &Checker, report: &mut Report) {
    if checker.conditions.stage.is_none() {
        return;
    }
    bounds(checker, report);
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
fn bounds(checker: &Checker, report: &mut Report) {
    let conditions = &checker.conditions;
    let hampered = conditions.during(|reach| matches!(reach, Reach::Hampered(_)));
    let copying = copying(checker);
    let mut longest = None;
    for attempt in checker.requests.attempts().filter(|it| conditions.nodes_are_well(it.span)) {
        let span = attempt.span;
        let silenced = silenced(&conditions.faults, span);
        let lease = conditions.leases.longest(&silenced, span);
        let delay = if hampered.meeting(span).is_empty() { lease } else { MAX_LEASE };
        let running = conditions.running_time(span);
        let own = UNDELAYED + COPYING * u32::from(copying.contains(&attempt.request));
        report.require(Rule::Wait, running <= delay + own, || {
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
            Some(servers)
        }
        _ => None,
    });
    servers.flatten().copied().collect()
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
        Reach::Workers | Reach::Silenced(_) | Reach::Relayed(_) | Reach::Hampered(_) => {}
    }
}

//! A run that put nothing to the test fails, and so does one that did not end in good health.

use crate::{
    Checker, Count, Report, Rule,
    history::{Event, Offer, Reach, Sharing, Stage},
};

/// The rest may have fallen due just as the run ended.
const LEAST_PERCENT_SENT: u64 = 98;

pub(crate) fn judge(checker: &Checker, report: &mut Report) {
    for count in [
        Count::JustChanged,
        Count::Racing,
        Count::Allowed,
        Count::Exports,
        Count::Inquiries,
        Count::Watched,
    ] {
        require_some(count, report);
    }
    let answered = report.count(Count::Answered);
    let refused = report.count(Count::Refused) - report.count(Count::RefusedUnderModel);
    report.require(Rule::Evidence, answered > refused, || "most checks were refused".into());
    let doubtful = report.count(Count::Undecidable);
    report.require(Rule::Evidence, answered > 2 * doubtful, || {
        "most answers could have gone either way".into()
    });
    stores(checker, report);
    if checker.events.iter().any(|event| matches!(event, Event::Rescoping(_))) {
        require_some(Count::WithinScope, report);
        require_some(Count::OutOfScope, report);
    }
    judge_any_run(checker, report);
}

/// What does not depend on the workload.
pub(crate) fn judge_any_run(checker: &Checker, report: &mut Report) {
    for event in checker.events {
        match event {
            Event::Failure(moment, what) => {
                report.require(Rule::Progress, false, || format!("at {moment}, {what}"));
            }
            Event::Offer(offer) => load(*offer, report),
            Event::Sharing(wave) => sharing(*wave, report),
            _ => {}
        }
    }
    if let Some(stage) = checker.conditions.stage {
        faults(checker, stage, report);
    }
}

/// A run that wrote to stores must have met each thing that a model can do to an answer.
fn stores(checker: &Checker, report: &mut Report) {
    if !checker.requests.stories.iter().any(|story| story.request.is_for_stores()) {
        return;
    }
    use Count::{ByModel, ByRetirement, ByTuple, Excluded, Intersected, ModelAllowed, Pinned};
    for count in [ModelAllowed, Excluded, Intersected, Pinned, ByTuple, ByModel, ByRetirement] {
        require_some(count, report);
    }
    let most = report.count(Count::UnderModel) > report.count(Count::RefusedUnderModel);
    report.require(Rule::Evidence, most, || "most checks under a model were refused".into());
}

/// An outage holds some requests back, but a run must not pass at a lower rate than it claims.
fn load(Offer { due, sent, late }: Offer, report: &mut Report) {
    report.add(Count::Due, due);
    report.add(Count::Sent, sent);
    report.add(Count::SentLate, late);
    report.require(Rule::Evidence, sent * 100 >= due * LEAST_PERCENT_SENT, || {
        format!("the load was not offered: of {due} writes that fell due, {sent} were sent")
    });
    report.require(Rule::Evidence, sent >= 2 * late, || {
        format!("the load was not steady: of {sent} writes, {late} were sent late")
    });
}

fn sharing(Sharing { disturbed, whole, part }: Sharing, report: &mut Report) {
    report.add(Count::SharedWhole, whole);
    report.add(Count::SharedInPart, part);
    let (expected, how) = if disturbed { (part, "a part") } else { (whole, "all") };
    report.require(Rule::Evidence, expected > 0, || {
        format!("no agent of a wave loaded {how} of its snapshot from another")
    });
}

fn faults(checker: &Checker, stage: &Stage, report: &mut Report) {
    let faults = &checker.conditions.faults;
    for fault in faults {
        *report.faults.entry(fault.kind.clone()).or_default() += 1;
        report.require(Rule::Evidence, fault.fired, || {
            format!("\"{}\", {}, did not fire", fault.kind, fault.span)
        });
    }
    report.require(Rule::Evidence, !faults.is_empty(), || "there was no fault".into());
    require_some(Count::OwedAnAnswer, report);
    if faults.iter().any(|fault| matches!(fault.reach, Reach::Silenced(_))) {
        require_some(Count::RefusedLeaseless, report);
        require_some(Count::WaitsTimedInSilence, report);
    }
    if faults.iter().any(|fault| matches!(fault.reach, Reach::Relays(_))) {
        require_some(Count::WaitsTimedBehindRelays, report);
    }
    if report.count(Count::LeftToNeighbours) > 0 {
        require_some(Count::ByNeighbour, report);
    }
    let healed = faults.iter().map(|fault| fault.span.to).max().unwrap_or_default();
    for server in 0..stage.servers {
        let recovered = report.last_answers.get(&server).is_some_and(|&last| last > healed);
        report.require(Rule::Progress, recovered, || {
            format!("server-{} answered nothing after the last fault ended", server + 1)
        });
    }
}

pub(super) fn require_some(count: Count, report: &mut Report) {
    report.require(Rule::Evidence, report.count(count) > 0, || format!("{count:?} is zero"));
}

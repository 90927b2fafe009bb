//! The rules for writes: in order, once, and only if their precondition holds.

use std::collections::HashMap;

use crate::{
    Checker, Count, Report, Rule,
    history::{Attempt, Outcome, Position},
    requests::{Fate, Story},
    rules::stores,
    store::Store,
    ward::Op,
};

pub(crate) fn judge(checker: &Checker, report: &mut Report) {
    let mut owners = HashMap::new();
    for story in &checker.requests.stories {
        let id = story.request.id;
        match story.fate() {
            Fate::Applied(position, attempt) => {
                let owner = *owners.entry(position).or_insert(id);
                report.require(Rule::Order, owner == id, || {
                    format!("requests {owner} and {id} were both acknowledged at {position}")
                });
                applied(checker, story, position, report);
                repeats(story, attempt, report);
            }
            Fate::Rejected(attempt) => {
                rejected(checker, story, attempt, report);
                repeats(story, attempt, report);
            }
            Fate::NeverApplied => report.add(Count::Abandoned, true),
            Fate::Unknown(_) => report.require(Rule::Progress, false, || {
                format!("request {id} had no outcome after {} attempts", story.attempts.len())
            }),
        }
    }
    for attempt in checker.requests.attempts() {
        let absurd = matches!(attempt.outcome, Outcome::Absurd(_))
            || attempt.outcome == Outcome::Conflict && !attempt.altered;
        report.require(Rule::Retryable, !absurd, || format!("{attempt:?}"));
    }
}

fn applied(checker: &Checker, story: &Story, position: Position, report: &mut Report) {
    let request = story.request;
    let told = story.told();
    report.require(Rule::Order, position > told, || {
        format!("request {} got {position}, though sent after {told} was acknowledged", request.id)
    });
    if let Some(wanted) = request.precondition {
        let before = checker.timeline.ward(wanted.ward).at(position.saturating_sub(1));
        let held = before.grants.holds(wanted.grant) != Some(!wanted.exists);
        report.require(Rule::Precondition, held, || {
            format!("request {} applied at {position} in spite of {wanted:?}", request.id)
        });
        report.add(Count::PreconditionsHeld, true);
    }
    let before = position.saturating_sub(1);
    let is_unfit = |store: Option<&Store>, op: &Op| store.is_some_and(|it| !it.takes(op));
    report.require(
        Rule::Precondition,
        !stores::ever(checker, request, (before, before), is_unfit),
        || format!("{request:?} applied at {position}, though its store could not take it"),
    );
    report.add(Count::ToStores, request.is_for_stores());
    let expiring = |(_, op): &&(_, Op)| matches!(op, Op::Grant { expires: Some(_), .. });
    report.add(Count::Acknowledged, true);
    report.add(Count::Changes, request.changes.len() as u64);
    report.add(Count::Expiring, request.changes.iter().filter(expiring).count() as u64);
    report.add(Count::Resolved, story.attempts[0].outcome == Outcome::Unknown);
}

/// The precondition must have been false at some position while the request was under way.
fn rejected(checker: &Checker, story: &Story, attempt: &Attempt, report: &mut Report) {
    let first = story.told();
    let last = checker.requests.first_sent_after(attempt.span.to) - 1;
    let request = story.request;
    let is_unfit = |store: Option<&Store>, op: &Op| store.is_none_or(|it| !it.takes(op));
    if stores::ever(checker, request, (first, last), is_unfit) {
        return report.add(Count::Unfit, true);
    }
    let failed = request.precondition.is_some_and(|wanted| {
        let versions = checker.timeline.ward(wanted.ward).between(first, last);
        versions.iter().any(|version| version.grants.holds(wanted.grant) != Some(wanted.exists))
    });
    report.require(Rule::Precondition, failed, || {
        format!("{request:?} was rejected, though its precondition held from {first} to {last}")
    });
    report.add(Count::PreconditionsFailed, true);
}

/// Attempts made after the deciding one must agree with it, if they come to any decision.
fn repeats(story: &Story, decisive: &Attempt, report: &mut Report) {
    for attempt in story.attempts.iter().filter(|it| it.span.from > decisive.span.from) {
        if matches!(attempt.outcome, Outcome::Unknown | Outcome::NotApplied) {
            continue;
        }
        let (expected, count) = match attempt.altered {
            true => (&Outcome::Conflict, Count::Conflicts),
            false => (&decisive.outcome, Count::Repeated),
        };
        report.require(Rule::Once, attempt.outcome == *expected, || {
            format!("expected {expected:?} of {attempt:?}")
        });
        report.add(count, true);
    }
}

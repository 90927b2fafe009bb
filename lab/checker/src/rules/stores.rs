//! The rules for stores: each answer and each refusal of a change is right for its position.

use crate::{
    Checker, Count, Report,
    history::{Position, Request, Round},
    store::{Answer, Reading, Store},
    timeline::StoreVersion,
    ward::{Op, Scope, Triple},
};

/// Whether `answer` is right at `position`. Counts what that put to the test.
pub(crate) fn is_right(
    checker: &Checker,
    (round, Scope { store, pin }): (&Round, Scope),
    (position, question, answer): (Position, Triple, Answer),
    report: &mut Report,
) -> bool {
    let versions = checker.timeline.store(store);
    let StoreVersion { since, store: Some(store) } = versions.at(position) else { return true };
    let is_only_for =
        |reading| answer == Answer::Deny && store.answer(pin, question, reading) == Answer::Allow;
    report.add(Count::UnderModel, true);
    report.add(Count::ModelAllowed, answer == Answer::Allow);
    report.add(Count::Excluded, is_only_for(Reading::WithoutExclusion));
    report.add(Count::Intersected, is_only_for(Reading::WithoutIntersection));
    report.add(Count::Pinned, pin.is_some() && matches!(answer, Answer::Allow | Answer::Deny));
    if *since >= round.told.max(1)
        && let Some(before) = &versions.at(since - 1).store
        && before.answer(pin, question, Reading::Right) != answer
    {
        let is_retired = answer == Answer::NoModel && pin.is_some();
        report.add(Count::ByTuple, before.newest() == store.newest() && !is_retired);
        report.add(Count::ByModel, before.newest() != store.newest() && pin.is_none());
        report.add(Count::ByRetirement, is_retired);
    }
    store.answer(pin, question, Reading::Right) == answer
}

/// The first position from `first` to `last` at which a check gives this error. It names none.
pub(crate) fn first_erring(
    checker: &Checker,
    Scope { store, pin }: Scope,
    (first, last): (Position, Position),
    error: Answer,
) -> Option<Position> {
    let errs = |store: &Store| store.answer(pin, Triple(0), Reading::Right) == error;
    let versions = checker.timeline.store(store).between(first, last);
    let version = versions.iter().find(|version| version.store.as_ref().is_none_or(errs))?;
    Some(version.since.max(first))
}

/// Whether, at some position from `first` to `last`, a store of `request` and an op for it pass `test`.
pub(crate) fn ever(
    checker: &Checker,
    request: &Request,
    (first, last): (Position, Position),
    test: impl Fn(Option<&Store>, &Op) -> bool,
) -> bool {
    request.changes.iter().any(|(ward, op)| {
        ward.scope().is_some_and(|Scope { store, .. }| {
            let versions = checker.timeline.store(store).between(first, last);
            versions.iter().any(|version| test(version.store.as_ref(), op))
        })
    })
}

//! The rule for holds: each ends with its permission, and no receipt says more of that than is true.

use std::{collections::BTreeMap, time::Duration};

use super::evidence::require_some;
use crate::{
    Checker, Count, Report, Rule,
    history::{Event, Position, Span},
    holds::{Ending, HoldsReceipt, Session},
};

/// An application must end a session after 1 s of silence. If it is later than this, the fault is its own.
const LONGEST_SILENCE: Duration = Duration::from_millis(1_500);

/// For each position, the sessions that it may have taken away, and whether it surely did.
pub(crate) fn takings<'a>(checker: &Checker<'a>) -> BTreeMap<Position, Vec<(&'a Session, bool)>> {
    let mut takings = BTreeMap::<_, Vec<_>>::new();
    for session in sessions(checker) {
        let mut is_sure = true;
        for version in checker.timeline.ward(session.ward).between(session.held, Position::MAX) {
            let allowed = version.allowed.holds(session.question);
            is_sure &= allowed.is_some();
            if allowed != Some(true) && version.since > session.held {
                takings.entry(version.since).or_default().push((session, is_sure));
            }
            if allowed == Some(false) {
                break;
            }
        }
    }
    takings
}

fn sessions<'a>(checker: &Checker<'a>) -> impl Iterator<Item = &'a Session> + use<'a> {
    checker.events.iter().filter_map(|it| if let Event::Session(it) = it { Some(it) } else { None })
}

pub(crate) fn judge(checker: &Checker, report: &mut Report) {
    if !checker.events.iter().any(|event| matches!(event, Event::Holding)) {
        return;
    }
    sessions(checker).for_each(|it| session(checker, it, report));
    let takings = takings(checker);
    for event in checker.events {
        if let Event::HoldsReceipt(it) = event {
            receipt(checker, it, takings.get(&it.position).map_or(&[], Vec::as_slice), report);
        }
    }
    require_some(Count::HoldsClosed, report);
}

fn session(checker: &Checker, session: &Session, report: &mut Report) {
    let versions = checker.timeline.ward(session.ward);
    let denied = if let Ending::Denied(position) = session.ending { Some(position) } else { None };
    let stood = versions.between(session.held, denied.map_or(session.current, |it| it - 1));
    let lost = stood.iter().find(|it| it.allowed.holds(session.question) == Some(false));
    report.require(Rule::Holds, lost.is_none(), || {
        format!("{session:?} outlived its permission, at {:?}", lost.map(|it| it.since))
    });
    let allowed = denied.and_then(|position| versions.at(position).allowed.holds(session.question));
    report.require(Rule::Holds, allowed != Some(true), || format!("{session:?} is still allowed"));
    report.add(Count::Sessions, true);
    report.add(Count::SessionsNotCurrent, session.ending == Ending::NotCurrent);
}

fn receipt(checker: &Checker, it: &HoldsReceipt, taken: &[(&Session, bool)], report: &mut Report) {
    let is_closed = |(session, _): &&(&Session, bool)| {
        [Ending::Denied(it.position), Ending::NotCurrent].contains(&session.ending)
            && session.confirmed
            && session.open.to <= it.at
    };
    let closed = taken.iter().filter(is_closed).count();
    let counted = (it.closed + it.unconfirmed) as usize;
    report.require(Rule::Holds, it.closed as usize <= closed && counted <= taken.len(), || {
        format!("{it:?} counts more than its {} holds, of which {closed} were closed", taken.len())
    });
    for (session, _) in
        taken.iter().filter(|(session, is_sure)| *is_sure && session.open.from < it.at)
    {
        if let Some(ms) = it.unheard_end_within_ms {
            let took =
                checker.conditions.running_time(Span { from: it.at, to: session.told.max(it.at) });
            report.require(Rule::Holds, took <= Duration::from_millis(ms.into()), || {
                format!("{session:?} was told to end {took:?} after {it:?}")
            });
            report.add(Count::HoldsUnheard, session.told > it.at);
        } else if it.unconfirmed == 0 {
            let ended = session.open.to.min(session.heard + LONGEST_SILENCE);
            report.require(Rule::Holds, ended <= it.at, || {
                format!("{it:?} says that all are closed, and {session:?} was open")
            });
        }
    }
    report.add(Count::HoldsClosed, it.closed);
    report.add(Count::HoldsUnconfirmed, it.unconfirmed);
}

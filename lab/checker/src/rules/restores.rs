//! The rules for a run with several histories: no answer is from a replaced one, or from a rehearsal.
//!
//! One stale answer is excused, since no design could prevent it: that of a server which cannot know
//! of the restore, while the old nodes have not yet had the time to hear of it either.

use std::{collections::HashMap, time::Duration};

use super::evidence::require_some;
use crate::{
    Checker, Count, Report, Rule,
    conditions::{Conditions, Spans},
    history::{Event, Moment, Server, Span},
    restores::{Check, Founding, Key, Origin, Point, Record},
};

/// Old nodes that return have heard from a server by then, and their last leases have run out.
const RETIRED_WITHIN: Duration = Duration::from_secs(10);

/// Returns whether the run was of this kind.
pub(crate) fn judge(checker: &Checker, report: &mut Report) -> bool {
    let records = || {
        checker.events.iter().filter_map(|event| match event {
            Event::Restores(record) => Some(record),
            _ => None,
        })
    };
    let run = Run::gather(records());
    let Some(stage) = checker.conditions.stage.filter(|_| !run.foundings.is_empty()) else {
        return false;
    };
    let unhealthy = Vec::from_iter((0..stage.servers).map(|it| checker.conditions.unhealthy(it)));
    for record in records() {
        match record {
            Record::Check(check) => {
                run.check(check, &checker.conditions, &unhealthy[check.server], report)
            }
            Record::Change(_, span, point) => run.change(*span, *point, report),
            Record::Founding(_) | Record::Uninformed(..) | Record::Return(..) => {}
        }
    }
    require_some(Count::JustChanged, report);
    if !run.returns.is_empty() {
        require_some(Count::RefusedBesideOldNodes, report);
    }
    if run.foundings.len() > 1 {
        require_some(Count::ChangedInAnotherHistory, report);
    }
    true
}

#[derive(Default)]
struct Run {
    /// Oldest first.
    foundings: Vec<Founding>,
    changes: HashMap<Key, Option<Point>>,
    uninformed: Vec<(Server, Span)>,
    returns: Vec<(Origin, Moment)>,
}

impl Run {
    fn gather<'a>(records: impl Iterator<Item = &'a Record>) -> Self {
        let mut run = Self::default();
        for record in records {
            match *record {
                Record::Founding(founding) => run.foundings.push(founding),
                Record::Change(key, _, point) => _ = run.changes.insert(key, point),
                Record::Uninformed(server, span) => run.uninformed.push((server, span)),
                Record::Return(origin, moment) => run.returns.push((origin, moment)),
                Record::Check(_) => {}
            }
        }
        run.foundings.sort_by_key(|it| it.began);
        run
    }

    fn change(&self, span: Span, acknowledged: Option<Point>, report: &mut Report) {
        report.add(Count::Acknowledged, acknowledged.is_some());
        let Some(Point { origin, .. }) = acknowledged else { return };
        let is_late =
            |&(old, at): &(Origin, Moment)| old == origin && span.from > at + RETIRED_WITHIN;
        report.require(Rule::Retired, !self.returns.iter().any(is_late), || {
            format!("{span}, the replaced history {origin:016x} acknowledged a change")
        });
    }

    fn check(
        &self,
        check: &Check,
        conditions: &Conditions,
        unhealthy: &Spans,
        report: &mut Report,
    ) {
        let Check { server, span, told, key, .. } = *check;
        let who = || {
            format!(
                "at {}, server-{}, told of {} in {:016x},",
                span.from,
                server + 1,
                told.position,
                told.origin
            )
        };
        let is_owed =
            unhealthy.meeting(span).is_empty() && conditions.starved.meeting(span).is_empty();
        report.add(Count::OwedAnAnswer, is_owed);
        let (allowed, position) = match &check.reply {
            Ok(answer) => *answer,
            Err(why) => {
                let is_beside_old = |&(_, at): &(Origin, Moment)| {
                    at < span.from && self.is_uninformed(server, Span { from: at, to: span.from })
                };
                report.add(Count::Refused, true);
                report.add(Count::RefusedBesideOldNodes, self.returns.iter().any(is_beside_old));
                return report
                    .require(Rule::Available, !is_owed, || format!("{} refused: {why}", who()));
            }
        };
        let change = self.changes.get(&key).copied().flatten();
        report.last_answers.insert(server, span.from);
        report.add(Count::Answered, true);
        report.add(Count::JustChanged, change == Some(told));
        let is_elsewhere =
            change.is_some_and(|it| it.origin != told.origin && !self.includes(told, it));
        report.add(Count::ChangedInAnotherHistory, is_elsewhere);

        let fits = |it: &Founding| {
            !it.is_rehearsal
                && self.allows(Point { origin: it.origin, position }, key) != Some(!allowed)
        };
        let (older, newer) = self.foundings.split_at(self.place_of(told.origin));
        let is_fresh = |it: &&Founding| it.origin != told.origin || position >= told.position;
        if newer.iter().filter(is_fresh).any(fits) {
            return;
        }
        let is_excused = older.iter().any(|it| fits(it) && self.excuses(check, it.origin));
        report.add(Count::Unpreventable, is_excused);
        report.require(Rule::Fresh, is_excused, || {
            let verb = if allowed { "allowed" } else { "denied" };
            format!("{} {verb} {key:?} at {position}, as that history does not by then", who())
        });
    }

    fn excuses(&self, check: &Check, origin: Origin) -> bool {
        let began = check.span.from;
        let is_recent =
            |&(old, at): &(Origin, Moment)| old == origin && began < at + RETIRED_WITHIN;
        self.is_uninformed(check.server, Span { from: began, to: began })
            && self.returns.iter().any(is_recent)
    }

    fn is_uninformed(&self, server: Server, span: Span) -> bool {
        self.uninformed.iter().any(|it| it.0 == server && it.1.contains(span))
    }

    /// The right answer at `point`, unless the fate of the grant's change is unknown.
    fn allows(&self, point: Point, key: Key) -> Option<bool> {
        let is_changed = match self.changes.get(&key) {
            Some(&change) => self.includes(point, change?),
            None => false,
        };
        Some(key.is_granted_at_first() != is_changed)
    }

    fn includes(&self, point: Point, change: Point) -> bool {
        if point.origin == change.origin {
            return change.position <= point.position;
        }
        let backup = self.foundings.get(self.place_of(point.origin)).and_then(|it| it.backup);
        backup.is_some_and(|backup| self.includes(backup, change))
    }

    /// A history that nobody founded comes after all the others.
    fn place_of(&self, origin: Origin) -> usize {
        self.foundings.iter().take_while(|it| it.origin != origin).count()
    }
}

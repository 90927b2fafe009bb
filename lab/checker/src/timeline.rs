//! The right answer to every question at every position, from the acknowledged requests alone.

mod stores;

use std::{collections::HashMap, time::Duration};

pub(crate) use self::stores::StoreVersion;
use self::stores::StoreVersions;
use crate::{
    conditions::Conditions,
    history::{Moment, Position},
    model::{Bounds, Expiry, Model},
    requests::{Fate, Requests},
    ward::{Op, Triple, Ward},
};

/// `expires_at` is wall-clock time in whole milliseconds; this covers the conversion to it.
pub(crate) const CLOCK_GRAIN: Duration = Duration::from_millis(2);

/// A ward from one position until its next version.
#[derive(Clone, Default)]
pub(crate) struct Version {
    pub(crate) since: Position,
    pub(crate) grants: Bounds,
    pub(crate) allowed: Bounds,
    /// See [`Model::endings`].
    endings: Vec<(Moment, u128)>,
}

impl Version {
    /// Whether the question is allowed here, but only by grants that were due by `time`.
    pub(crate) fn has_ended(&self, question: Triple, time: Moment) -> bool {
        self.endings.iter().any(|&(due, ended)| due <= time && ended & question.bit() != 0)
    }
}

/// The versions of one ward, beginning with the empty one at position zero.
#[derive(Clone, Copy)]
pub(crate) struct Versions<'a>(&'a [Version]);

impl<'a> Versions<'a> {
    pub(crate) fn at(self, position: Position) -> &'a Version {
        &self.0[self.index(position)]
    }

    pub(crate) fn between(self, first: Position, last: Position) -> &'a [Version] {
        &self.0[self.index(first)..=self.index(last.max(first))]
    }

    fn index(self, position: Position) -> usize {
        self.0.partition_point(|version| version.since <= position) - 1
    }
}

pub(crate) struct Timeline {
    wards: HashMap<Ward, Vec<Version>>,
    untouched: [Version; 1],
    /// By number.
    stores: Vec<StoreVersions>,
}

/// An op, its position, and when that was acknowledged.
type Step<'a> = (Position, Moment, &'a Op);

impl Timeline {
    pub(crate) fn replay(requests: &Requests, conditions: &Conditions) -> Self {
        let mut steps = HashMap::<Ward, Vec<Step>>::new();
        let mut doubts = Vec::new();
        for story in &requests.stories {
            let fate = story.fate();
            for (ward, op) in &story.request.changes {
                match fate {
                    Fate::Applied(position, attempt) => {
                        steps.entry(*ward).or_default().push((position, attempt.span.to, op));
                    }
                    Fate::Unknown(after) => doubts.push((*ward, after + 1)),
                    Fate::Rejected(_) | Fate::NeverApplied => {}
                }
            }
        }
        let expiry = |due: Moment, acknowledged: Moment| Expiry {
            may_be_gone: requests.acknowledged_before(due.less(CLOCK_GRAIN)) + 1,
            is_gone: (conditions.expired_by(acknowledged.max(due + CLOCK_GRAIN)))
                .map_or(Position::MAX, |moment| requests.first_sent_after(moment)),
            due: Some(due),
        };
        let stores = (0..=u8::MAX).map(|it| steps.remove(&Ward::store(it)).unwrap_or_default());
        let stores = stores.map(StoreVersions::replay).collect();
        let wards = steps.into_iter().map(|(ward, steps)| (ward, versions(steps, expiry)));
        let mut timeline = Self { wards: wards.collect(), untouched: Default::default(), stores };
        doubts.into_iter().for_each(|(ward, since)| timeline.doubt(ward, since));
        timeline
    }

    /// Nothing is known of a ward once a request of unknown fate may have touched it.
    fn doubt(&mut self, ward: Ward, since: Position) {
        if let Some(scope) = ward.scope() {
            return self.stores[usize::from(scope.store)].doubt(since);
        }
        let versions = self.wards.entry(ward).or_insert_with(|| vec![Version::default()]);
        versions.retain(|version| version.since < since);
        let unknown = Bounds::UNKNOWN;
        versions.push(Version { since, grants: unknown, allowed: unknown, endings: Vec::new() });
    }

    pub(crate) fn ward(&self, ward: Ward) -> Versions<'_> {
        Versions(self.wards.get(&ward).map_or(&self.untouched, Vec::as_slice))
    }

    pub(crate) fn store(&self, store: u8) -> &StoreVersions {
        &self.stores[usize::from(store)]
    }

    pub(crate) fn wards(&self) -> impl Iterator<Item = Ward> {
        self.wards.keys().copied()
    }
}

fn versions(mut steps: Vec<Step>, expiry: impl Fn(Moment, Moment) -> Expiry) -> Vec<Version> {
    // The sort is stable, so the ops of a batch keep their order.
    steps.sort_by_key(|&(position, ..)| position);
    let mut steps = steps.into_iter().peekable();
    let mut model = Model::default();
    let mut versions = vec![Version::default()];
    let mut since = 0;
    loop {
        let next_step = steps.peek().map_or(Position::MAX, |&(position, ..)| position);
        since = next_step.min(model.next_expiry(since));
        if since == Position::MAX {
            return versions;
        }
        while let Some((_, acknowledged, op)) = steps.next_if(|&(position, ..)| position == since) {
            model.apply(op, |due| expiry(due, acknowledged));
        }
        let grants = model.grants(since);
        let allowed = model.allowed(grants);
        versions.push(Version { since, grants, allowed, endings: model.endings(since) });
    }
}

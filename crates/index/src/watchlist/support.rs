//! Finds what an allowed answer rests on.
//!
//! Under a model that is all that the evaluator has read, since a new tuple may be a block. Among grants
//! only a suspension blocks. So it is the one way by which the check was allowed, and the groups and
//! suspensions above each spelling of the subject. Checks themselves carry no hook for any of this.

use std::cell::RefCell;

use inforce_model::Tuple;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::layout::state::ExpiryTracker;
use crate::relate::{self, Scope, Source, Stop, Stored, Unanswerable};
use crate::{Damaged, Edge, Expiry, Id, Question, Relation, Space, Verdict, View, people};

/// The most groups, roles or parents above a held check of grants. The cache's one thread files it, and
/// renews no lease meanwhile. A check under a model has a budget already.
const MOST_ABOVE: usize = 10_000;

/// A set, the name of an id, or a name that no id has. Two of the last may share a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(u64);

impl Place {
    pub(super) fn set(relation: Relation, owner: Id) -> Self {
        Self((relation as u64) << u32::BITS | u64::from(owner.0))
    }

    pub(super) fn name(space: Space, id: Id) -> Self {
        Self(1 << 62 | (space as u64) << u32::BITS | u64::from(id.0))
    }

    pub(super) fn missing(space: Space, name: &[u8]) -> Self {
        Self(1 << 63 | xxh3_64_with_seed(name, space as u64))
    }
}

/// The keys of a place from `first` to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stretch {
    pub(super) place: Place,
    pub(super) first: u64,
    pub(super) last: u64,
}

/// An answer stands until a delta changes one of its `reads`, or the clock reaches `earliest`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Support {
    /// Sorted, and apart from each other.
    pub(super) reads: Box<[Stretch]>,
    pub(super) earliest: Expiry,
    /// Whether a stage's commit may change the answer too.
    pub(super) has_met_stage: bool,
}

impl Support {
    /// That of `question`, if it is allowed once the edges that expire by `time` have ended.
    pub(super) fn of(
        view: View<'_>,
        question: &Question<'_>,
        time: Expiry,
    ) -> Result<Option<Self>, Stop> {
        let tracker = ExpiryTracker::at(time);
        let view = View { state: view.state.with(&tracker), ..view };
        let tracer = Tracer { view, reads: RefCell::new(Vec::with_capacity(64)) };
        let is_allowed = match question.scope {
            Some(scope) if scope.parents().is_none() => tracer.relates(scope, question)?,
            scope => {
                let parents = scope.and_then(Scope::parents).unwrap_or_default();
                let mut is_allowed = tracer.grants(question, question.resource)?;
                for parent in parents {
                    is_allowed = is_allowed || tracer.grants(question, parent)?;
                }
                is_allowed
            }
        };
        let mut reads = tracer.reads.into_inner();
        reads.sort_unstable();
        reads.dedup_by(|next, kept| {
            let adjoins = next.place == kept.place && next.first <= kept.last.saturating_add(1);
            if adjoins {
                kept.last = kept.last.max(next.last);
            }
            adjoins
        });
        Ok(is_allowed.then(|| Self {
            reads: reads.into(),
            earliest: tracker.earliest(),
            has_met_stage: tracker.has_met_stage(),
        }))
    }
}

struct Tracer<'a> {
    view: View<'a>,
    reads: RefCell<Vec<Stretch>>,
}

impl Tracer<'_> {
    fn relates(&self, scope: Scope<'_>, question: &Question<'_>) -> Result<bool, Stop> {
        let Question { subject, action, resource, .. } = *question;
        let is_known = |name: &str| !matches!(self.find(Space::Subject, name), Ok(None));
        let tuple = Tuple::parse(subject, action, resource)
            .or_else(|_| Tuple::parse_known([subject, action, resource], &is_known));
        let tuple = tuple.map_err(Unanswerable::from)?;
        if self.view.state.may_hide(tuple.user.object)? {
            return Err(Unanswerable::OutOfScope.into());
        }
        relate::check(self, scope, tuple, &mut ())
    }

    fn grants(&self, question: &Question<'_>, resource: &str) -> Result<bool, Stop> {
        let view = self.view;
        let names = [question.subject, question.action, resource];
        let ids = Space::ALL.map(|space| view.id(space, names[space as usize]));
        let [Some(subject), Some(action), Some(resource)] = ids else { return Ok(false) };
        let above =
            [(Relation::Groups, subject), (Relation::Roles, action), (Relation::Parents, resource)]
                .map(|(relation, from)| view.reach_nearest(relation, from, MOST_ABOVE + 2));
        if above.iter().any(|it| it[1..].len() > MOST_ABOVE) {
            return Err(Unanswerable::TooComplex.into());
        }
        let [holders, ..] = above;
        let others = people::others_of(self, (subject, self.record(Space::Subject, subject)?))?;
        let above_others = others
            .into_iter()
            .flat_map(|it| view.reach_nearest(Relation::Groups, it, MOST_ABOVE + 1));
        let above_others = Vec::from_iter(above_others.take(MOST_ABOVE + 1));
        if above_others.len() > MOST_ABOVE {
            return Err(Unanswerable::TooComplex.into());
        }
        let Verdict::Granted(grant) = view.decide(subject, action, resource) else {
            return Ok(false);
        };
        for (space, id) in Space::ALL.into_iter().zip([subject, action, resource]) {
            self.note_all(Place::name(space, id));
        }
        self.note_edge(grant);
        for holder in holders.into_iter().chain(above_others) {
            self.note_all(Place::set(Relation::Groups, holder));
            self.note_all(Place::set(Relation::Suspended, holder));
        }
        for (relation, from, to) in
            [(Relation::Parents, resource, grant.to), (Relation::Roles, action, grant.action)]
        {
            let path = if from == to { Some(Vec::new()) } else { view.path(relation, from, to) };
            for step in path.expect("the check has gone that way").windows(2) {
                self.note_edge(Edge::link(relation, step[0], step[1]));
            }
        }
        Ok(true)
    }

    fn note_all(&self, place: Place) {
        self.reads.borrow_mut().push(Stretch { place, first: 0, last: u64::MAX });
    }

    fn note_edge(&self, edge: Edge) {
        self.note_from(edge, edge.key().0);
    }

    fn note_from(&self, first: Edge, last: u64) {
        let place = Place::set(first.relation, first.from);
        self.reads.borrow_mut().push(Stretch { place, first: first.key().0, last });
    }
}

impl<'a> Source for Tracer<'a> {
    type Record = (Place, Stored<'a>);

    fn find(&self, space: Space, name: &str) -> Result<Option<(Id, Self::Record)>, Damaged> {
        let found = self.view.find(space, name)?;
        let found = found.map(|(id, record)| (id, (Place::name(space, id), record)));
        self.note_all(found.map_or_else(|| Place::missing(space, name.as_bytes()), |it| it.1.0));
        Ok(found)
    }

    fn record(&self, space: Space, id: Id) -> Result<Self::Record, Damaged> {
        Ok((Place::name(space, id), self.view.record(space, id)?))
    }

    fn seek(&self, (_, record): Self::Record, first: Edge) -> Result<Option<Edge>, Damaged> {
        let found = self.view.seek(record, first)?;
        self.note_from(first, found.map_or(u64::MAX, |edge| edge.key().0));
        // A departure ends a tuple, or makes a tombstone of it, by a mark on its user.
        if let Some(renewal) = found.and_then(Edge::renewal) {
            self.note_edge(Edge::departure(renewal.from));
            self.note_edge(renewal);
        }
        Ok(found)
    }

    fn copy_name(&self, (name, record): Self::Record, to: &mut Vec<u8>) {
        self.note_all(name);
        self.view.copy_name(record, to);
    }

    fn plan_keys(
        &self,
        (id, (_, record)): (Id, Self::Record),
        nth: u32,
    ) -> Result<[Edge; 2], Damaged> {
        self.note_all(Place::set(Relation::Plan, id));
        self.view.state.plan_keys((id, record), nth)
    }
}

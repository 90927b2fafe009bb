//! The rule for scopes: a server answers what is within its scope, and says so of all that is not.

use crate::{
    Checker,
    history::{Event, Position, Rescoping, Round, Server},
    store::{Answer, Reading},
    ward::{Triple, Ward},
};

/// One server's changes of scope, in the order of the log.
pub(super) struct ScopeHistory<'a> {
    checker: &'a Checker<'a>,
    changes: Vec<&'a Rescoping>,
}

impl<'a> ScopeHistory<'a> {
    pub(super) fn of(checker: &'a Checker<'a>, server: Server) -> Self {
        let mut changes = Vec::from_iter(checker.events.iter().filter_map(|event| match event {
            Event::Rescoping(change) if change.server == server => Some(change),
            _ => None,
        }));
        changes.sort_by_key(|change| change.position);
        Self { checker, changes }
    }

    /// The position of the last change that had been acknowledged when `round` began.
    pub(super) fn in_force_for(&self, round: &Round) -> Position {
        let earlier = self.changes.iter().filter(|it| it.acknowledged < round.began);
        earlier.map(|it| it.position).max().unwrap_or(0)
    }

    pub(super) fn is_scoped_at(&self, position: Position) -> bool {
        self.last_by(position).is_some_and(|change| change.scope.is_some())
    }

    /// Whether the server holds `ward` at `position`, unless a write of unknown fate decides that.
    pub(super) fn holds(&self, ward: Ward, position: Position) -> Option<bool> {
        let Some(Rescoping { position: since, scope: Some(held), .. }) = self.last_by(position)
        else {
            return Some(true);
        };
        let Some(store) = ward.scope().map(|it| it.store) else { return Some(held.grants) };
        if !held.stores.contains(&store) {
            return Some(false);
        }
        // A store that is created again has another id.
        for version in self.checker.timeline.store(store).between(*since, position) {
            if version.store.as_ref()?.answer(None, Triple(0), Reading::Right) == Answer::NoStore {
                return Some(false);
            }
        }
        Some(true)
    }

    /// Whether it may lack `ward` at some position from `first` to `last`.
    pub(super) fn may_lack(&self, ward: Ward, (first, last): (Position, Position)) -> bool {
        // Under one scope it only ever loses a store, so the end of each is the place to look.
        let ends = self.changes.iter().map(|it| it.position - 1).chain([last.max(first)]);
        let mut ends = ends.filter(|end| (first..=last.max(first)).contains(end));
        ends.any(|end| self.holds(ward, end) != Some(true))
    }

    fn last_by(&self, position: Position) -> Option<&'a Rescoping> {
        self.changes[..self.changes.partition_point(|it| it.position <= position)].last().copied()
    }
}

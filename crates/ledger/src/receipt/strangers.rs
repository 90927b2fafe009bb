//! Finds the removals, lock-outs and blocks whose names nothing shows to be anybody's or anything's.
//!
//! That takes no guess at what was meant. A block, a suspension or a deactivation shows nothing, since
//! a mistake or a rename leaves those under a name that is nobody's.

use foldhash::{HashMap, HashSet};
use inforce_api::{DEACTIVATED, Receipt};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{User, spellings};

use super::overlay::Overlay;
use super::{STEPS, STEPS_PER_CHANGE};
use crate::case::people::{is_person, others_called};
use crate::former::{FormerNames, Past};
use crate::{Op, TupleKey};

/// All that can show what a name is.
pub(super) struct Evidence<'a> {
    /// Before the request, and after it.
    pub(super) states: [&'a Overlay<'a>; 2],
    /// These are people whatever they hold.
    pub(super) people: &'a HashSet<String>,
    pub(super) former: &'a FormerNames,
}

impl Evidence<'_> {
    pub(super) fn find_strangers(&self, ops: &[Op<'_>], receipt: &mut Receipt) {
        self.states.iter().for_each(|it| it.allow_steps(STEPS + STEPS_PER_CHANGE * ops.len()));
        let mut offboarded = HashMap::default();
        for (change, op) in (0..).zip(ops) {
            let vouches =
                || self.vouches_for(op, || receipt.unchanged.binary_search(&change).is_err());
            let is_vouched_for = match *op {
                // That may read all of the subject's tuples.
                Op::RevokeAll { subject } => *offboarded.entry(subject).or_insert_with(vouches),
                _ => vouches(),
            };
            if is_vouched_for {
                continue;
            }
            if self.states.iter().any(|it| it.is_exhausted()) {
                receipt.unchecked.push(change);
                receipt.unverified.push(change);
            } else {
                receipt.reached_nobody.push(change);
            }
        }
    }

    fn vouches_for(&self, op: &Op<'_>, has_changed: impl Fn() -> bool) -> bool {
        match *op {
            Op::RevokeAll { subject } => self.is_somebody(subject),
            Op::WriteTuple { tuple, tombstone: false, .. } => {
                // A block may come before anything else mentions its object.
                !self.states[1].is_block(tuple) || self.is_user(tuple, true)
            }
            Op::DeleteTuple { tuple, .. } => {
                has_changed()
                    || self.stood(tuple)
                    || (self.is_user(tuple, false) && self.is_object(tuple))
            }
            Op::Revoke { grant } if !has_changed() => {
                self.is_somebody(grant.subject)
                    && self.is_something(Space::Action, grant.action)
                    && self.is_something(Space::Resource, grant.resource)
            }
            Op::Leave { subject, group } if !has_changed() => {
                self.is_somebody(subject) && self.is_something(Space::Subject, group)
            }
            Op::UnsetParent { resource, parent } if !has_changed() => {
                [resource, parent].into_iter().all(|it| self.is_something(Space::Resource, it))
            }
            _ => true,
        }
    }

    /// Whether `name` has something to lose, or has had.
    fn is_somebody(&self, name: &str) -> bool {
        let view = self.states[0].before;
        let is_confined = self.states[0].stores.is_confined;
        let holds = |id| self.states.iter().any(|it| it.holds_more_than_blocks(id));
        let is_deactivated = |id| {
            let lock = view.id(Space::Subject, DEACTIVATED);
            lock.is_some_and(|it| view.contains(Edge::link(Relation::Groups, id, it)))
        };
        spellings(name).any(|name| {
            let id = self.states[1].known(Space::Subject, &name);
            // Unless it is one of the `people`, the provider has renamed or deleted its user.
            let is_given_up =
                || others_called(view, &name).into_iter().chain(id).any(is_deactivated);
            let was_somebody = || {
                self.former.has(Past::Holder, &name)
                    || is_person(view, &name)
                    || self.is_more_than_denied(&name)
            };
            id.is_some_and(|it| holds(it) || self.has_members(it))
                || (!is_confined
                    && (self.people.contains(&*name)
                        || (was_somebody() && !is_given_up())
                        || others_called(view, &name).into_iter().any(holds)))
        })
    }

    /// Whether `name` has been in use, and not just by a denial that stands. That is so before its facts
    /// are swept, which is when they are remembered, as well as afterwards.
    fn is_more_than_denied(&self, name: &str) -> bool {
        let view = self.states[0].before;
        let Some(id) = view.id(Space::Subject, name) else {
            return self.former.has(Past::Mentioned(Space::Subject), name);
        };
        let has = |relation| view.edges(relation, id).next().is_some();
        let is_offboarded =
            || self.states[0].edges(Relation::Objects, id).any(|it| view.contains(it.tombstone()));
        !(has(Relation::Objects) || has(Relation::Suspended) || self.has_shares(id))
            || is_offboarded()
    }

    fn has_shares(&self, subject: Id) -> bool {
        let before = self.states[0];
        before.can_read(Relation::Shares)
            && before.edges(Relation::Shares, subject).next().is_some()
    }

    fn has_members(&self, group: Id) -> bool {
        self.states.iter().any(|state| {
            let labels = |relation| {
                state
                    .can_read(relation)
                    .then(|| state.labels(relation, group))
                    .into_iter()
                    .flatten()
            };
            let mut of_tuples = [Relation::Users, Relation::Usersets].into_iter().flat_map(labels);
            (!state.stores.is_confined && labels(Relation::Members).next().is_some())
                || of_tuples.any(|it| state.stores.readers(it).next().is_some())
        })
    }

    /// Whether any fact has mentioned `name` before the request.
    fn is_something(&self, space: Space, name: &str) -> bool {
        spellings(name).any(|it| {
            self.states[0].known(space, &it).is_some()
                || self.former.has(Past::Mentioned(space), &it)
        })
    }

    /// Deleting a mistaken block can be repeated too, so that takes less than to be `blocked`.
    fn is_user(&self, key: TupleKey<'_>, blocked: bool) -> bool {
        let Ok(user) = User::parse(key.user) else { return false };
        let name = user.object.subject();
        user.is_wildcard() || self.is_somebody(&name) || (!blocked && self.was_in(key.store, &name))
    }

    fn is_object(&self, key: TupleKey<'_>) -> bool {
        let state = self.states[1];
        let Ok(name) = key.parse().map(|it| it.object.subject()) else { return false };
        let is_shown = |id| state.stores.shows_subject(&name, |it| state.labels(it, id));
        self.was_in(key.store, &name)
            || match state.stores.is_confined {
                true => state.known(Space::Subject, &name).is_some_and(is_shown),
                false => self.is_something(Space::Subject, &name),
            }
    }

    fn stood(&self, key: TupleKey<'_>) -> bool {
        let Overlay { before, stores, .. } = *self.states[0];
        let home = stores.home(before, key);
        let edge = home.and_then(|it| it.edge(|name| before.id(Space::Subject, name)));
        edge.is_some_and(|it| before.contains(it))
    }

    fn was_in(&self, store: &str, name: &str) -> bool {
        let store = self.states[0].stores.find(store);
        store.is_some_and(|it| self.former.has(Past::InStore(&it.id), name))
    }
}

//! Finds the removals, lock-outs and blocks whose names nothing shows to be anybody's or anything's.
//!
//! That takes no guess at what was meant. A block, a suspension or a deactivation shows nothing, since
//! a mistake or a rename leaves those under a name that is nobody's. Nor does anything that a name holds or has
//! held, once the provider has given it up: an application that has not heard may go on writing to it.

use std::borrow::Cow;
use std::iter::successors;

use foldhash::HashMap;
use inforce_api::{ADOPTABLE, DEACTIVATED, Receipt, Unseen};
use inforce_index::{Edge, Id, Relation, Space, View};
use inforce_model::{User, spellings};

use super::barriers::NAMING;
use super::overlay::Overlay;
use super::{Register, STEPS, STEPS_PER_CHANGE};
use crate::case::people::{is_person, others_called};
use crate::former::{FormerNames, Past};
use crate::reads::with_names_at_hand;
use crate::stores::Label;
use crate::stores::supply::{relation_of, user_type};
use crate::{Op, TupleKey};

/// All that can show what a name is.
pub(super) struct Evidence<'a> {
    /// Before the request, and after it.
    pub(super) states: [&'a Overlay<'a>; 2],
    pub(super) register: Option<&'a dyn Register>,
    pub(super) former: &'a FormerNames,
}

impl Evidence<'_> {
    pub(super) fn find_strangers(&self, ops: &[Op<'_>], receipt: &mut Receipt) {
        self.states.iter().for_each(|it| it.allow_steps(STEPS + STEPS_PER_CHANGE * ops.len()));
        let mut offboarded = HashMap::default();
        for (change, op) in with_names_at_hand(self.states[0].before, ops) {
            let vouches =
                || self.vouches_for(op, || receipt.unchanged.binary_search(&change).is_err());
            let is_vouched_for = match *op {
                // That may read all of the subject's tuples.
                Op::RevokeAll { subject } => *offboarded.entry(subject).or_insert_with(vouches),
                _ => vouches(),
            };
            if is_vouched_for {
                self.block_on_rows(change, op).into_iter().for_each(|it| receipt.note_unseen(it));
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
                !self.states[1].is_block(tuple)
                    || (self.is_user(tuple)
                        && (self.has_use_for_block(tuple) || self.rows_with(tuple).is_some())
                        && !self.is_on_abandoned(tuple))
            }
            Op::DeleteTuple { tuple, .. } if has_changed() || self.stood(tuple).is_some() => {
                !self.takes_from_abandoned(tuple)
            }
            Op::DeleteTuple { tuple, .. } => {
                (self.is_user(tuple) || self.was_user(tuple))
                    && self.is_object(tuple)
                    && !self.is_on_abandoned(tuple)
            }
            Op::Revoke { grant } if !has_changed() => {
                self.is_somebody(grant.subject)
                    && self.is_something(Space::Action, grant.action)
                    && self.is_something(Space::Resource, grant.resource)
            }
            Op::Revoke { grant } => !self.is_abandoned(grant.subject),
            Op::Leave { subject, group } if !has_changed() => {
                self.is_somebody(subject)
                    && self.is_something(Space::Subject, group)
                    && !self.is_abandoned(group)
            }
            Op::Leave { group: DEACTIVATED | ADOPTABLE, .. } => true,
            Op::Leave { subject, .. } => !self.is_abandoned(subject),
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
        let is_present = |name: Cow<'_, str>| {
            let id = self.states[1].known(Space::Subject, &name);
            id.is_some_and(|it| self.holds(it) || self.has_members(it))
                || (!is_confined
                    && (self.is_registered(&name)
                        || self.is_providers_group(&name)
                        || is_person(view, &name)))
        };
        (spellings(name).any(is_present) && !self.is_abandoned(name)) || self.was_holder(name)
    }

    /// Whether `name` is a user's or an administrator's. An appointment outlasts its user's rename.
    pub(super) fn is_registered(&self, name: &str) -> bool {
        self.register.is_some_and(|it| match is_person(self.states[0].before, name) {
            true => it.has_user_in_any_case(name),
            false => it.has_user_or_administrator(name),
        })
    }

    fn is_providers_group(&self, name: &str) -> bool {
        self.register.is_some_and(|it| it.has_group(name))
    }

    fn holds(&self, subject: Id) -> bool {
        let [before, after] = self.states;
        let holdings = [Relation::Grants, Relation::Groups, Relation::Objects];
        (before.may_have(subject, &holdings) && before.holds_more_than_blocks(subject))
            || (after.gives(subject, &holdings) && after.holds_more_than_blocks(subject))
    }

    /// Whether `name` has had something to lose, and has not gone on under another name.
    pub(super) fn was_holder(&self, name: &str) -> bool {
        let Overlay { before, stores, .. } = *self.states[0];
        let has_held = |name: Cow<'_, str>| {
            self.former.has(Past::Holder, &name)
                || before.id(Space::Subject, &name).is_some_and(|it| self.stores_holding(it))
        };
        !stores.is_confined && spellings(name).any(has_held) && !self.is_given_up(name)
    }

    /// Whether the index stores anything that `subject` has had to lose. A tombstone is never
    /// remembered, and a fact that has ended only once it is swept.
    fn stores_holding(&self, subject: Id) -> bool {
        let state = self.states[0];
        let lock = state.known(Space::Subject, DEACTIVATED);
        let is_committed = state.before.is_committed();
        let sets = [Relation::Grants, Relation::Groups, Relation::Objects, Relation::Shares];
        let may_have = |&it: &Relation| state.can_read(it) && state.may_have(subject, &[it]);
        sets.into_iter().filter(may_have).any(|relation| {
            let view = if relation == Relation::Shares { state.reverse() } else { state.before };
            let target_from = |to| {
                let stored = view.lifetimes_from(Edge::link(relation, subject, Id(to)));
                let mut stored = stored.take_while(|_| state.step());
                Some(stored.find(|it| it.1.before.or(it.1.side(is_committed)).is_some())?.0.to)
            };
            successors(target_from(0), |it| target_from(it.0 + 1)).any(|to| match relation {
                Relation::Grants => true,
                Relation::Groups => Some(to) != lock,
                _ => state.stores.labels.get(&to.0).is_some_and(|it| it.can_grant),
            })
        })
    }

    fn is_given_up(&self, name: &str) -> bool {
        may_be_given_up(self.states[0].before, self.former, name)
    }

    /// Whether `name` has been given up, and neither the provider nor a group with members has it now.
    pub(super) fn is_abandoned(&self, name: &str) -> bool {
        let has_users = |state: &Overlay<'_>, id| {
            let is_shown = |label: &Id| {
                state.stores.labels[&label.0].name.starts_with("group#member@")
                    && state.stores.readers(*label).next().is_some()
            };
            let sets = [Relation::Users, Relation::Usersets].into_iter();
            let sets = sets.filter(|&it| state.can_read(it));
            let mut tuples = sets.flat_map(|it| state.tuples_if(it, id, is_shown));
            (state.can_read(Relation::Members)
                && state.edges(Relation::Members, id).next().is_some())
                || tuples.any(|it| !state.contains(it.at_home().tombstone()))
        };
        let is_in_use = |name: Cow<'_, str>| {
            self.is_registered(&name)
                || self.is_providers_group(&name)
                || self.states[1]
                    .known(Space::Subject, &name)
                    .is_some_and(|id| self.states.iter().any(|it| has_users(it, id)))
        };
        self.is_given_up(name) && !spellings(name).any(is_in_use)
    }

    /// Whether the store has a tuple that can grant on the object of a block, or one that leads on from
    /// there. A tuple that can grant may itself bring a new object.
    fn has_use_for_block(&self, key: TupleKey<'_>) -> bool {
        let state = self.states[1];
        let stores = state.stores;
        let Some((store, home)) = stores.find(key.store).zip(stores.home(state.before, key)) else {
            return false;
        };
        let name = &home.ends[usize::from(home.relation == Relation::Objects)];
        let has_tuple = |relation, must_grant: bool| {
            let is_use = |label| {
                let marks = stores.label_in(store, label);
                marks.store == store.id && (marks.can_grant || !must_grant)
            };
            let object = state.known(Space::Subject, name);
            object
                .is_some_and(|id| self.states.iter().any(|it| it.labels(relation, id).any(is_use)))
        };
        stores.label_in(store, home.label).can_grant
            || [Relation::Users, Relation::Usersets].into_iter().any(|it| has_tuple(it, true))
            || NAMING.into_iter().any(|it| has_tuple(it, false))
    }

    /// A supplied relation by which the application's rows may have a use for the object of `key`.
    fn rows_with(&self, key: TupleKey<'_>) -> Option<&Label> {
        let state = self.states[1];
        let store = state.stores.find(key.store)?;
        let kind = key.object.split(':').next();
        state.glance(store.labels.len() / 8);
        let labels = store.labels.iter().take_while(|_| !state.is_exhausted());
        let mut supplied = labels.map(|id| &state.stores.labels[id]).filter(|it| it.is_supplied);
        supplied.find(|it| it.name.split('#').next() == kind || Some(&*user_type(it)) == kind)
    }

    /// Only the rows can tell a block on an object that nothing else mentions from one that is misspelt.
    fn block_on_rows(&self, change: u32, op: &Op<'_>) -> Option<Unseen> {
        let Op::WriteTuple { tuple, tombstone: false, .. } = *op else { return None };
        let state = self.states[1];
        (state.is_block(tuple) && !self.has_use_for_block(tuple)).then_some(())?;
        let store = state.stores.name_for(state.stores.find(tuple.store)?);
        let supplied = self.rows_with(tuple).map(|it| relation_of(&it.name).to_owned());
        Some(Unseen { change, store, supplied, model: None })
    }

    fn is_on_abandoned(&self, key: TupleKey<'_>) -> bool {
        may_be_provided(key.object) && self.is_abandoned(key.object)
    }

    /// Whether a tuple that could grant has such a name at either end.
    fn takes_from_abandoned(&self, key: TupleKey<'_>) -> bool {
        let Overlay { before, stores, .. } = *self.states[0];
        let could_grant =
            |it: Edge| stores.labels[&it.to.0].can_grant && !before.contains(it.tombstone());
        let is_of_abandoned = User::parse(key.user)
            .is_ok_and(|it| !it.is_wildcard() && self.is_abandoned(&it.object.subject()));
        (is_of_abandoned || self.is_on_abandoned(key)) && self.stood(key).is_some_and(could_grant)
    }

    fn has_members(&self, group: Id) -> bool {
        self.states.iter().any(|state| {
            let may_have = |it| state.can_read(it) && state.may_have(group, &[it]);
            let has_tuples = |relation| {
                may_have(relation)
                    && state
                        .labels(relation, group)
                        .any(|it| state.stores.readers(it).next().is_some())
            };
            (!state.stores.is_confined
                && may_have(Relation::Members)
                && state.labels(Relation::Members, group).next().is_some())
                || has_tuples(Relation::Users)
                || has_tuples(Relation::Usersets)
        })
    }

    /// Whether any fact has mentioned `name` before the request, or it is a provider's group.
    fn is_something(&self, space: Space, name: &str) -> bool {
        spellings(name).any(|it| {
            self.states[0].known(space, &it).is_some()
                || self.former.has(Past::Mentioned(space), &it)
                || (space == Space::Subject && self.is_providers_group(&it))
        })
    }

    fn is_user(&self, key: TupleKey<'_>) -> bool {
        User::parse(key.user)
            .is_ok_and(|it| it.is_wildcard() || self.is_somebody(&it.object.subject()))
    }

    /// Whether the store itself has had that user. Deleting a mistaken block can be repeated too.
    fn was_user(&self, key: TupleKey<'_>) -> bool {
        let Ok(name) = User::parse(key.user).map(|it| it.object.subject()) else { return false };
        let Overlay { before, stores, .. } = *self.states[1];
        let only_denies =
            stores.home(before, key).is_some_and(|it| !stores.labels[&it.label.0].can_grant);
        self.was_in(key.store, &name, only_denies) && !self.is_abandoned(&name)
    }

    fn is_object(&self, key: TupleKey<'_>) -> bool {
        let state = self.states[1];
        let Ok(name) = key.parse().map(|it| it.object.subject()) else { return false };
        let is_shown = |id| state.stores.shows_subject(&name, |it| state.labels(it, id));
        self.was_in(key.store, &name, true)
            || match state.stores.is_confined {
                true => state.known(Space::Subject, &name).is_some_and(is_shown),
                false => self.is_something(Space::Subject, &name),
            }
    }

    fn stood(&self, key: TupleKey<'_>) -> Option<Edge> {
        let Overlay { before, stores, .. } = *self.states[0];
        let home = stores.home(before, key);
        let edge = home.and_then(|it| it.edge(|name| before.id(Space::Subject, name)));
        edge.filter(|&it| before.contains(it))
    }

    /// Whether `name` has held a tuple of `store`, or with `in_any_way` has been in one.
    fn was_in(&self, store: &str, name: &str, in_any_way: bool) -> bool {
        self.states[0].stores.find(store).is_some_and(|it| {
            (in_any_way && self.former.has(Past::InStore(&it.id), name))
                || self.former.has(Past::HolderIn(&it.id), name)
        })
    }
}

/// Whether the provider has renamed or deleted whoever had `name`, or else has only deactivated her.
pub(crate) fn may_be_given_up(view: View<'_>, former: &FormerNames, name: &str) -> bool {
    let lock = view.id(Space::Subject, DEACTIVATED);
    if lock.is_none() && !name.starts_with("group") {
        return false;
    }
    spellings(name).any(|name| {
        let is_deactivated = |lock| {
            let ids = others_called(view, &name).into_iter();
            let mut ids = ids.chain(view.id(Space::Subject, &name));
            ids.any(|it| view.contains(Edge::link(Relation::Groups, it, lock)))
        };
        let is_kept = || former.is_kept(&name) && !is_person(view, &name);
        former.giving_up(name.as_bytes()).is_some()
            || (lock.is_some_and(is_deactivated) && !is_kept())
    })
}

/// Whether an `object` is of a type that the identity provider has.
fn may_be_provided(object: &str) -> bool {
    object.starts_with("user:") || object.starts_with("group:")
}

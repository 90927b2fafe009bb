//! What an administrator's changes do to the facts, and which of them have to be refused.

use std::collections::BTreeSet;

use super::{Duty, Store, Terms, World, bound_tuple};
use crate::model::{Expression, Key, Label, Model};
use crate::names::{Entity, Grant, Link, Name, StoreName, Tuple};
use crate::step::{Change, NewTuple, Request};

impl World {
    /// Makes a request's changes, in order.
    pub(crate) fn request(&mut self, request: &Request) -> Duty {
        let before = self.clone();
        let turns = request.changes.iter().enumerate();
        let duty = turns
            .map(|(nth, it)| self.change(it, &request.changes[..nth]))
            .fold(Duty::Accept, Duty::max);
        let duty = duty.max(before.rewrites(&request.changes));
        if request.is_guarded { duty.max(self.safeguard(&before, &request.changes)) } else { duty }
    }

    /// A tuple that has a condition cannot be written with none, unless the request deletes it first.
    fn rewrites(&self, changes: &[Change]) -> Duty {
        let mut conditional = BTreeSet::new();
        for (&name, store) in &self.stores {
            let tuples = store.live_tuples().filter(|(_, terms)| terms.condition.is_some());
            conditional.extend(tuples.map(|(tuple, _)| (name, tuple)));
        }
        for change in changes {
            match *change {
                Change::DeleteTuple(store, tuple) => _ = conditional.remove(&(store, tuple)),
                Change::WriteTuple(new) if new.condition.is_some() => {
                    _ = conditional.insert((new.store, new.tuple))
                }
                Change::WriteTuple(new) if conditional.contains(&(new.store, new.tuple)) => {
                    return Duty::Refuse;
                }
                _ => {}
            }
        }
        Duty::Accept
    }

    /// The safeguard `lifts_lockout` has to refuse a `leave` or a `revoke_all` that frees somebody
    /// while the suspension stays. It may also refuse what could lift a block.
    fn safeguard(&self, before: &Self, changes: &[Change]) -> Duty {
        let is_freed = |name: Name| {
            let stays = |&group: &Name| before.is_suspended(group) && self.is_suspended(group);
            before.groups_of(name).iter().any(stays) && !self.is_locked_out(name)
        };
        let judge = |change: &Change| match *change {
            Change::Leave(Link { below: name, .. }) | Change::RevokeAll(name) if is_freed(name) => {
                Duty::Refuse
            }
            Change::Leave(_)
            | Change::RevokeAll(_)
            | Change::BindGroups { is_bound: false, .. } => Duty::Either,
            _ => Duty::Accept,
        };
        changes.iter().map(judge).fold(Duty::Accept, Duty::max)
    }

    /// A duplicate that is to be ignored changes nothing, and is refused if its terms differ.
    pub(crate) fn write_unless_there(&mut self, new: NewTuple) -> Duty {
        let before = self.clone();
        let duty = self.change(&Change::WriteTuple(new), &[]);
        let there = before.stores.get(&new.store).and_then(|it| it.tuples.get(&new.tuple)).copied();
        let Some(there) = there.filter(|it| !it.is_tombstone) else { return duty };
        *self = before;
        duty.max(refuse_if(there != self.terms_of(new)))
    }

    /// A request's tombstone marks its kind before the first change. Only a new one is written here,
    /// and none of a bound relation.
    pub(crate) fn offboard_and_bury(&mut self, name: Name, new: NewTuple) -> Duty {
        let terms = Terms { is_tombstone: true, ..self.terms_of(new) };
        let marked = self.in_store(new.store, |store| {
            store.denying.insert(Label::of(new.tuple));
            refuse_if(store.tuples.contains_key(&new.tuple))
        });
        self.revoke_all(name);
        marked.max(self.in_store(new.store, |store| store.write(new.tuple, terms)))
    }

    /// An export leaves out what no model admits, and its import stops at a block of that kind.
    pub(crate) fn reimport(&mut self, store: StoreName) -> Duty {
        self.in_store(store, |store| {
            let before = store.clone();
            let is_admitted = |tuple, terms: &Terms| {
                before.models.iter().any(|it| it.takes(tuple, terms.condition))
            };
            store.tuples.retain(|&tuple, terms| is_admitted(tuple, terms));
            store.denying = store.models.iter().flat_map(Model::denying_labels).collect();
            store.blocking = store.models.iter().flat_map(Model::blocking_labels).collect();
            let tombstones = store.tuples.iter().filter(|it| it.1.is_tombstone);
            let (shared, own): (BTreeSet<_>, _) = tombstones
                .map(|it| Label::of(*it.0))
                .partition(|it| store.is_bound && it.is_membership());
            store.denying.extend(own);
            store.denying_anywhere = shared;
            refuse_if(
                before
                    .tuples
                    .keys()
                    .any(|&it| before.can_deny(it) && !store.tuples.contains_key(&it)),
            )
        })
    }

    /// Makes one change, after the `earlier` ones of its request. If that is refused, the world is to be thrown away.
    pub(crate) fn change(&mut self, change: &Change, earlier: &[Change]) -> Duty {
        let is_offboarded = |group| {
            earlier.iter().any(|it| matches!(it, Change::RevokeAll(it) if it.covers(group)))
        };
        match *change {
            Change::Grant(Grant { subject: name, .. }, _)
            | Change::Join(Link { below: name, .. })
                if self.escapes_deactivation(name) =>
            {
                return Duty::Refuse;
            }
            Change::Grant(grant, lifetime) => {
                _ = self.grants.insert(grant, lifetime.end(self.now_ms))
            }
            Change::Revoke(grant) => _ = self.grants.remove(&grant),
            Change::Join(link) => _ = self.memberships.insert(link),
            Change::Leave(link) if is_offboarded(link.above) => self.disband(link),
            Change::Leave(link) => self.leave(link),
            Change::DefineRole { role, ref actions } => {
                self.roles.retain(|it| it.above != role);
                self.roles.extend(actions.iter().map(|&below| Link { below, above: role }));
            }
            Change::SetParent(link) => _ = self.parents.insert(link),
            Change::UnsetParent(link) => _ = self.parents.remove(&link),
            Change::Suspend(name) => _ = self.suspended.insert(name),
            Change::Resume(name) => _ = self.suspended.remove(&name),
            Change::RevokeAll(name) => self.revoke_all(name),
            Change::CreateStore(store) => {
                return refuse_if(self.stores.insert(store, Store::default()).is_some());
            }
            Change::DeleteStore(store) => return refuse_if(self.stores.remove(&store).is_none()),
            Change::WriteTuple(new) => {
                let terms = self.terms_of(new);
                return self.in_store(new.store, |store| store.write(new.tuple, terms));
            }
            Change::DeleteTuple(store, tuple) => {
                let is_shared = Key::of(tuple) == Key::BOUND
                    && self.stores.get(&store).is_some_and(|it| it.is_bound);
                let others = self
                    .stores
                    .iter_mut()
                    .filter(|it| is_shared && it.1.is_bound && *it.0 != store);
                others.for_each(|(_, other)| _ = other.tuples.remove(&tuple));
                return self.in_store(store, |it| it.delete(tuple));
            }
            Change::WriteModel(store, ref model) => {
                return self.in_store(store, |it| it.remodel(model));
            }
            Change::RetireModel(store) => return self.in_store(store, Store::retire_oldest),
            Change::BindGroups { store, is_bound } => {
                return self.in_store(store, |it| if is_bound { it.bind() } else { it.unbind() });
            }
        }
        self.settle();
        Duty::Accept
    }

    pub(crate) fn terms_of(&self, new: NewTuple) -> Terms {
        Terms {
            expires_ms: new.lifetime.end(self.now_ms),
            condition: new.condition,
            is_tombstone: false,
        }
    }

    /// An ordinary `leave` is a real removal, even of a tombstone.
    pub(super) fn leave(&mut self, membership: Link) {
        if self.memberships.remove(&membership) && membership.above == Entity::Deactivated.plain() {
            for below in Vec::from_iter(self.same_person(membership.below)) {
                self.memberships.remove(&Link { below, ..membership });
            }
        }
        for store in self.stores.values_mut().filter(|it| it.is_bound) {
            store.tuples.retain(|&tuple, _| Some(tuple) != bound_tuple(membership));
        }
    }

    /// Leaving a group that the same request has offboarded is a part of that offboarding.
    pub(super) fn disband(&mut self, membership: Link) {
        self.memberships.remove(&membership);
        for store in self.stores.values_mut().filter(|it| it.is_bound) {
            store.bury(|tuple| Some(tuple) == bound_tuple(membership));
        }
    }

    pub(super) fn revoke_all(&mut self, name: Name) {
        self.grants.retain(|grant, _| !name.covers(grant.subject));
        self.leave_all(name);
        self.leave_all(name.entity.plain());
        for store in self.stores.values_mut() {
            store.bury(|tuple| tuple.user.subject().is_some_and(|it| name.covers(it)));
        }
    }

    /// Whoever is taken out of a group that is locked out stays so, by a suspension of their own.
    fn leave_all(&mut self, name: Name) {
        let is_left = |it: &Link| it.below == name && it.above != Entity::Deactivated.plain();
        let was_held =
            self.memberships.iter().any(|it| is_left(it) && self.is_locked_out(it.above));
        if was_held && !self.is_suspended(name) {
            self.suspended.insert(name);
        }
        self.memberships.retain(|it| !is_left(it));
    }

    fn in_store(&mut self, store: StoreName, change: impl FnOnce(&mut Store) -> Duty) -> Duty {
        let duty = self.stores.get_mut(&store).map_or(Duty::Refuse, change);
        self.settle();
        duty
    }

    /// What is given with an expiry in the past acts as a removal.
    pub(super) fn settle(&mut self) {
        self.pass(0);
        self.follow_directory();
        self.stores.values_mut().for_each(|it| it.people.clone_from(&self.people));
    }
}

impl Store {
    fn write(&mut self, tuple: Tuple, terms: Terms) -> Duty {
        let is_admitted = self.models.last().is_some_and(|it| it.takes(tuple, terms.condition));
        let is_circular = tuple.user.entity() == Some(tuple.object);
        self.tuples.insert(tuple, terms);
        refuse_if(!is_admitted || is_circular || self.is_bound && Key::of(tuple) == Key::BOUND)
    }

    fn delete(&mut self, tuple: Tuple) -> Duty {
        let was_live = self.tuples.remove(&tuple).is_some_and(|it| !it.is_tombstone);
        match self.is_bound && Key::of(tuple) == Key::BOUND {
            false => Duty::Accept,
            true if was_live => Duty::Refuse,
            true => Duty::Either,
        }
    }

    fn remodel(&mut self, model: &Model) -> Duty {
        self.denying.extend(model.denying_labels());
        self.blocking.extend(model.blocking_labels());
        self.models.push(model.clone());
        self.forget_unused();
        match model.condition {
            Expression::Malformed => Duty::Refuse,
            _ => Duty::Accept,
        }
    }

    fn retire_oldest(&mut self) -> Duty {
        let is_newest = self.models.len() < 2;
        self.models.drain(..usize::from(!is_newest));
        self.forget_unused();
        refuse_if(is_newest)
    }

    /// Each change to the models or the binding forgets the kinds of tuple that no model admits and
    /// that have no tuple.
    fn forget_unused(&mut self) {
        self.denying.retain(|&label| {
            self.models.iter().any(|it| it.has_label(label))
                || self.tuples.keys().any(|&it| Label::of(it) == label)
        });
        self.blocking.retain(|it| self.denying.contains(it));
    }

    fn bind(&mut self) -> Duty {
        self.forget_unused();
        let has_tuples = self.tuples.keys().any(|&it| Key::of(it) == Key::BOUND);
        let was_bound = std::mem::replace(&mut self.is_bound, true);
        refuse_if(self.models.is_empty() || has_tuples && !was_bound)
    }

    fn unbind(&mut self) -> Duty {
        self.forget_unused();
        if std::mem::take(&mut self.is_bound) {
            self.denying_anywhere.clear();
            self.tuples.retain(|&tuple, _| Key::of(tuple) != Key::BOUND);
        }
        Duty::Accept
    }
}

pub(super) fn refuse_if(is_wrong: bool) -> Duty {
    if is_wrong { Duty::Refuse } else { Duty::Accept }
}

//! What the identity provider's requests do to the facts.

use std::mem::take;

use super::changes::refuse_if;
use super::{Duty, Store, Terms, World, above, bound_tuple, deactivation};
use crate::model::{Key, Label};
use crate::names::{Entity, Grant, Link, Name, Tuple, Type, User};
use crate::step::Provision;

impl World {
    /// Carries out one request. If that is refused, the world is to be thrown away.
    pub(crate) fn provision(&mut self, provision: Provision) -> Duty {
        let mut duty = refuse_if(!self.provisioned.contains(&provision.target()));
        match provision {
            Provision::Create(new) => {
                duty = self.adopt(new);
                self.activate(new);
            }
            Provision::Delete(old) => self.delete(old),
            Provision::Rename { old, new } => duty = duty.max(self.rename(old, new)),
            Provision::Activate(person) => self.activate(person),
            Provision::Deactivate(person) => self.deactivate(person),
            // A member whose id is unknown is left out.
            Provision::AddMember(link) | Provision::RemoveMember(link)
                if !self.provisioned.contains(&link.below) => {}
            Provision::AddMember(link) => {
                if self.listed.insert(link) {
                    self.memberships.insert(link.plain());
                }
            }
            Provision::RemoveMember(link) => {
                self.listed.remove(&link);
                for below in self.spellings(link.below) {
                    let link = Link { below, above: link.above.plain() };
                    if self.memberships.contains(&link) {
                        self.keep_suspended(link);
                        self.leave_with_blocks(link);
                    }
                }
            }
        }
        self.settle();
        duty
    }

    /// A name that nothing mentions is free. Whether another needs a hand-over is left open, since
    /// what matters is tested directly: that its new holder inherits nothing.
    fn adopt(&mut self, new: Entity) -> Duty {
        let name = new.plain();
        let is_mentioned = self.grants.keys().any(|it| it.subject == name)
            || self
                .memberships
                .iter()
                .any(|it| it.above == name || it.below == name && *it != deactivation(new))
            || self.stores.values().flat_map(Store::live_tuples).any(|it| it.0.mentions(new));
        let is_taken = !self.provisioned.insert(new);
        self.people.extend((new.kind() == Type::User).then_some(new));
        refuse_if(is_taken).max(if is_mentioned { Duty::Either } else { Duty::Accept })
    }

    /// The names that a request about `entity` reaches: a person's typed one too, if it holds anything.
    fn spellings(&self, entity: Entity) -> Vec<Name> {
        let typed = entity.typed();
        let holds = self.grants.keys().any(|it| it.subject == typed)
            || self
                .memberships
                .iter()
                .any(|it| it.below == typed && it.above.entity != Entity::Deactivated)
            || self
                .stores
                .values()
                .flat_map(|it| it.tuples.keys())
                .any(|it| it.user == User::Literal(entity));
        (holds && entity.kind() == Type::User)
            .then_some(typed)
            .into_iter()
            .chain([entity.plain()])
            .collect()
    }

    /// Whether `name` is a deactivated person's typed name, and is not deactivated itself.
    pub(super) fn escapes_deactivation(&self, name: Name) -> bool {
        name.entity.kind() == Type::User
            && self.is_deactivated(name.entity)
            && !self.memberships.contains(&Link { below: name, ..deactivation(name.entity) })
    }

    fn activate(&mut self, person: Entity) {
        self.memberships.retain(|it| it.map(|name| name.entity.plain()) != deactivation(person));
    }

    fn deactivate(&mut self, person: Entity) {
        self.suspended.insert(Entity::Deactivated.plain());
        for below in self.spellings(person) {
            self.memberships.insert(Link { below, ..deactivation(person) });
        }
    }

    /// Whoever the provider takes out of the reach of a suspension is suspended in their own name.
    fn keep_suspended(&mut self, Link { below, above }: Link) {
        if self.is_locked_out(above) {
            self.suspended.insert(below);
        }
    }

    /// Whoever it takes out of a group that is blocked, or is in one, keeps a tombstone.
    fn leave_with_blocks(&mut self, membership: Link) {
        let bound = || self.stores.values().filter(|it| it.is_bound);
        let can_deny =
            |tuple: Tuple| bound().any(|it| it.denying_anywhere.contains(&Label::of(tuple)));
        let tuples = || bound().flat_map(|store| store.tuples.keys().map(move |&it| (store, it)));
        let link = |tuple: Tuple| match tuple.user {
            User::Members(below) | User::One(below) => Some(Link { below, above: tuple.object }),
            _ => None,
        };
        let ways = tuples().filter(|&(store, it)| match Key::of(it) == Key::BOUND {
            true => can_deny(it),
            false => store.can_deny(it),
        });
        let groups = above(membership.above.entity, &ways.filter_map(|it| link(it.1)).collect());
        let is_blocked = tuples().any(|(store, tuple)| {
            link(tuple).is_some_and(|it| groups.contains(&it.below))
                && Key::of(tuple) != Key::BOUND
                && store.blocking.contains(&Label::of(tuple))
        });
        if is_blocked && bound_tuple(membership).is_some_and(can_deny) {
            self.disband(membership);
        } else {
            self.leave(membership);
        }
    }

    /// Leaves an administrator's suspension with the name, and nothing else but blocks.
    fn vacate(&mut self, old: Entity) {
        let before = self.clone();
        if old.kind() == Type::User {
            self.deactivate(old);
        }
        for name in before.spellings(old) {
            let mut groups = before.groups_of(name);
            groups.remove(&Entity::Deactivated.plain());
            if groups.iter().any(|&it| it != name && before.is_suspended(it)) {
                self.suspended.insert(name);
            }
            self.revoke_all(name);
        }
        self.memberships.retain(|it| it.above != old.plain());
        self.stores.values_mut().for_each(|store| store.bury(|tuple| tuple.object == old));
        self.provisioned.remove(&old);
    }

    fn delete(&mut self, old: Entity) {
        let is_locked_out = self.is_locked_out(old.plain());
        let members = self.memberships.iter().filter(|it| is_locked_out && it.above == old.plain());
        let locked_out = Vec::from_iter(members.map(|it| it.below));
        self.listed.retain(|it| it.below != old && it.above != old);
        self.vacate(old);
        self.suspended.extend(locked_out);
    }

    fn rename(&mut self, old: Entity, new: Entity) -> Duty {
        let mut duty = self.adopt(new);
        let renamed = |it: Entity| if it == old { new } else { it };
        let names = self.spellings(old);
        let respelled =
            |it: Name| if names.contains(&it) { Name { entity: new, ..it } } else { it };
        let before = self.clone();
        self.vacate(old);
        for (&grant, &end) in before.grants.iter().filter(|it| names.contains(&it.0.subject)) {
            let moved = Grant { subject: respelled(grant.subject), ..grant };
            let merged = self.grants.entry(moved).or_insert(end);
            *merged = merged.zip(end).map(|(one, other)| one.max(other));
        }
        self.activate(new);
        let is_own_member = |it: &&Link| it.below == old.plain() && it.above == old.plain();
        let moved =
            before.memberships.iter().filter(|it| !is_own_member(it)).map(|it| it.map(respelled));
        self.memberships.extend(moved.filter(|&it| {
            it.map(|name| name.entity.plain()) != deactivation(new) || before.is_deactivated(old)
        }));
        self.suspended
            .extend(names.iter().copied().filter(|&it| before.is_suspended(it)).map(respelled));
        if before.is_deactivated(old) {
            self.deactivate(new);
        }
        self.listed = take(&mut self.listed).into_iter().map(|it| it.map(renamed)).collect();
        self.stores = before.stores;
        for store in self.stores.values_mut() {
            duty = duty.max(store.rename(old, new, names.contains(&old.typed())));
        }
        duty
    }
}

impl Store {
    /// Moves every tuple. Where the new name has the same one already, the wider of the two stays.
    fn rename(&mut self, old: Entity, new: Entity, typed_too: bool) -> Duty {
        let moves = |it: Tuple| it.mentions(old) || (typed_too && it.user == User::Literal(old));
        let renamed = |it: Entity| if it == old { new } else { it };
        let mut duty = Duty::Accept;
        for (tuple, terms) in self.tuples.clone().into_iter().filter(|it| moves(it.0)) {
            self.tuples.remove(&tuple);
            let user = match tuple.user {
                User::One(entity) => User::One(renamed(entity)),
                User::Members(entity) => User::Members(renamed(entity)),
                User::Literal(entity) if typed_too => User::Literal(renamed(entity)),
                other => other,
            };
            let moved = Tuple { user, object: renamed(tuple.object), ..tuple };
            let is_derived = self.is_bound && Key::of(tuple) == Key::BOUND && !terms.is_tombstone;
            let there = self.tuples.get(&moved).copied();
            if there.is_some_and(|it| it != terms) {
                duty = Duty::Either;
            }
            let is_circular = user == User::Members(moved.object);
            if !is_derived && !is_circular && there.is_none_or(|it| !it.covers(terms)) {
                self.tuples.insert(moved, terms);
            }
        }
        duty
    }
}

impl Terms {
    /// Whether a tuple with these terms counts whenever one with the `other`'s does.
    fn covers(self, other: Self) -> bool {
        let end = |terms: Self| terms.expires_ms.unwrap_or(u64::MAX);
        end(self) >= end(other)
            && (self.condition.is_none() || self.condition == other.condition)
            && (!self.is_tombstone || other.is_tombstone)
    }
}

impl Provision {
    /// The user or the group at whose address the request is made.
    pub(crate) fn target(self) -> Entity {
        match self {
            Self::Create(it) | Self::Delete(it) | Self::Activate(it) | Self::Deactivate(it) => it,
            Self::Rename { old, .. } => old,
            Self::AddMember(link) | Self::RemoveMember(link) => link.above,
        }
    }
}

impl Link<Entity> {
    fn plain(self) -> Link {
        self.map(Entity::plain)
    }
}

impl<T> Link<T> {
    fn map<U>(self, to: impl Fn(T) -> U) -> Link<U> {
        Link { below: to(self.below), above: to(self.above) }
    }
}

//! Which names the history shows to be somebody's, and which it shows to be nobody's.

use super::Scene;
use crate::model::Label;
use crate::names::{Entity, Grant, Name, StoreName, Tuple, Type, User};
use crate::step::{Change, Step};
use crate::trial::Moment;
use crate::world::World;

impl Scene<'_> {
    pub(super) fn offboards_nobody(&self, change: &Change) -> bool {
        matches!(*change, Change::RevokeAll(name) if self.is_nobody(name)
            && (self.is_given_up(name.entity) || !self.may_have_held(name.entity)))
    }

    /// Whether `name` held nothing but a deactivation, and was none of the provider's users.
    fn is_nobody(&self, name: Name) -> bool {
        let world = &self.before.world;
        let memberships =
            world.memberships.iter().filter(|it| it.above != Entity::Deactivated.plain());
        let users = world.stores.values().flat_map(|it| it.tuples.keys()).map(|it| it.user);
        let mut holders =
            (world.grants.keys().map(|it| it.subject)).chain(memberships.map(|it| it.below)).chain(
                users.filter(|it| !matches!(it, User::Members(_))).filter_map(|it| it.subject()),
            );
        let is_user = name.entity.kind() == Type::User && world.provisioned.contains(&name.entity);
        !is_user && !holders.any(|it| name.covers(it))
    }

    /// Whether a lone `change` takes from a user who has never had anything to lose, or has a name that
    /// the provider has given up.
    pub(super) fn takes_from_stranger(&self, change: &Change, is_unchanged: bool) -> bool {
        let only_blocks = |store, tuple| self.can_grant(store, tuple).max() == Some(false);
        let loser = match *change {
            Change::Revoke(Grant { subject, .. })
            | Change::RevokeAll(subject)
            | Change::Suspend(subject) => Some(subject.entity),
            Change::WriteTuple(new) if only_blocks(new.store, new.tuple) => new.tuple.user.entity(),
            _ => None,
        };
        let has_members =
            |it: Entity| self.before.world.memberships.iter().any(|link| link.above.entity == it);
        if loser
            .is_some_and(|it| it.kind() == Type::User && self.is_given_up(it) && !has_members(it))
        {
            return true;
        }
        if let Change::WriteTuple(new) = *change
            && only_blocks(new.store, new.tuple)
            && !self.is_used(new.store, new.tuple.object, false)
        {
            return true;
        }
        let (subject, object) = match *change {
            Change::Revoke(grant) if is_unchanged => (Some(grant.subject.entity), None),
            Change::Leave(link) if is_unchanged => {
                (Some(link.below.entity), Some(link.above.entity))
            }
            Change::RevokeAll(name) | Change::Suspend(name) => (Some(name.entity), None),
            Change::DeleteTuple(store, tuple)
                if is_unchanged && !self.can_grant(store, tuple).any(|it| !it) =>
            {
                (tuple.user.entity(), Some(tuple.object))
            }
            Change::WriteTuple(new) if only_blocks(new.store, new.tuple) => {
                (new.tuple.user.entity(), Some(new.tuple.object))
            }
            _ => return false,
        };
        let is_stranger = |it: Entity| {
            it.kind() == Type::User
                && !self.before.world.people.contains(&it)
                && !self.is_in_use(it)
                && !self.may_have_held(it)
        };
        subject.is_some_and(is_stranger)
            || subject
                .into_iter()
                .chain(object)
                .any(|it| self.is_given_up(it) && !self.is_in_use(it))
    }

    /// Whether `change` has a name that nothing is sure to vouch for.
    pub(super) fn may_name_nobody(&self, change: &Change, is_unchanged: bool) -> bool {
        let object =
            if let Change::DeleteTuple(_, tuple) = change { Some(tuple.object) } else { None };
        let mut names = change.mentions().subjects.into_iter().take(1).chain(object);
        match *change {
            Change::Revoke(_)
            | Change::Leave(_)
            | Change::DeleteTuple(..)
            | Change::RevokeAll(_)
                if names.any(|it| self.is_abandoned(it)) =>
            {
                true
            }
            // The statement on the people reached judges that.
            Change::Suspend(_) => true,
            Change::RevokeAll(name) => {
                !self.is_somebody(name.entity) || self.offboards_nobody(change)
            }
            Change::WriteTuple(new) => {
                self.after.world.stores[&new.store].can_deny(new.tuple)
                    && (new
                        .tuple
                        .user
                        .entity()
                        .is_some_and(|it| !self.is_somebody(it) || self.is_abandoned(it))
                        || self.is_given_up(new.tuple.object)
                        || (self.can_grant(new.store, new.tuple).any(|it| !it)
                            && !self.is_used(new.store, new.tuple.object, true)))
            }
            _ => is_unchanged && !self.is_repeat(change) && !self.has_known_names(change),
        }
    }

    /// Whether `entity` is the provider's user, has something to lose, or has had and has kept its name.
    pub(super) fn is_somebody(&self, entity: Entity) -> bool {
        let is_user =
            entity.kind() == Type::User && self.before.world.provisioned.contains(&entity);
        let earlier = self.earlier();
        let first = if self.is_given_up(entity) { earlier.len() - 1 } else { 0 };
        is_user
            || (first..earlier.len()).any(|nth| {
                // Nothing is remembered of a store that is deleted.
                let has_lasted = |store| {
                    earlier[nth + 1..].iter().all(|it| {
                        it.world.stores.contains_key(&store)
                            && !matches!(it.step, Step::Reimport(it) if it == store)
                    })
                };
                holds(&earlier[nth].world, entity, |store, tuple, is_tombstone| {
                    !is_tombstone
                        && has_lasted(store)
                        && self.can_grant(store, tuple).min() == Some(true)
                })
            })
    }

    /// Whether `store` has a tuple that leads on from `object`, or one on it that can grant, under every
    /// model if that must be sure, and else under any.
    fn is_used(&self, store: StoreName, object: Entity, is_sure: bool) -> bool {
        let tuples = [self.before, self.after]
            .into_iter()
            .flat_map(|it| it.world.stores[&store].tuples.keys());
        let can_grant = |it| match is_sure {
            true => self.can_grant(store, it).min() == Some(true),
            false => self.may_grant(store, it),
        };
        tuples
            .copied()
            .any(|it| it.user.entity() == Some(object) || (it.object == object && can_grant(it)))
    }

    fn may_have_held(&self, entity: Entity) -> bool {
        self.earlier()
            .iter()
            .any(|it| holds(&it.world, entity, |store, tuple, _| self.may_grant(store, tuple)))
    }

    /// Whether `entity` may be the provider's, hold something or have a member, before the step or after it.
    fn is_in_use(&self, entity: Entity) -> bool {
        [&self.before.world, &self.after.world].into_iter().any(|world| {
            let mut tuples = world.stores.values().flat_map(|it| it.live_tuples());
            holds(world, entity, |store, tuple, is_tombstone| {
                !is_tombstone && self.may_grant(store, tuple)
            }) || world.provisioned.contains(&entity)
                || world.memberships.iter().any(|it| it.above.entity == entity)
                || tuples.any(|it| it.0.object == entity)
        })
    }

    /// Whether the provider has renamed or deleted whoever had this name.
    fn is_given_up(&self, entity: Entity) -> bool {
        let has = |it: &Moment| it.world.provisioned.contains(&entity);
        let mut memberships = self.before.world.memberships.iter();
        let is_deactivated = memberships
            .any(|it| it.below.entity == entity && it.above == Entity::Deactivated.plain());
        match entity.kind() {
            Type::User => is_deactivated && !has(self.before),
            _ => is_deactivated || self.earlier().windows(2).any(|it| has(&it[0]) && !has(&it[1])),
        }
    }

    /// The same, unless the provider has that name again, or it has members.
    pub(super) fn is_abandoned(&self, entity: Entity) -> bool {
        let world = &self.before.world;
        self.is_given_up(entity)
            && !world.provisioned.contains(&entity)
            && world.memberships.iter().all(|it| it.above.entity != entity)
    }

    fn may_grant(&self, store: StoreName, tuple: Tuple) -> bool {
        Label::of(tuple).is_membership() || self.can_grant(store, tuple).max() != Some(false)
    }

    /// Whether such a tuple can grant, under each model of the store so far that admits it.
    pub(super) fn can_grant(&self, store: StoreName, tuple: Tuple) -> impl Iterator<Item = bool> {
        let label = Label::of(tuple);
        let models =
            self.moments.iter().filter_map(|it| it.world.stores.get(&store)?.models.last());
        let mut models = Vec::from_iter(models.filter(|it| it.has_label(label)));
        models.dedup();
        models.into_iter().map(move |it| it.granting_labels().contains(&label))
    }

    /// Whether facts that stand have each name of a removal in the same place, and give its subject something.
    fn has_known_names(&self, change: &Change) -> bool {
        let world = &self.before.world;
        match *change {
            Change::Revoke(grant) => {
                world.grants.keys().any(|it| it.subject == grant.subject)
                    && world.grants.keys().any(|it| it.action == grant.action)
                    && world.grants.keys().any(|it| it.resource == grant.resource)
            }
            Change::Leave(link) | Change::UnsetParent(link) => {
                let all =
                    if let Change::Leave(_) = change { &world.memberships } else { &world.parents };
                all.iter()
                    .any(|it| it.below == link.below && it.above.entity != Entity::Deactivated)
                    && all.iter().any(|it| it.above == link.above)
            }
            Change::DeleteTuple(store, tuple) => {
                let store = &world.stores[&store];
                // A group is nobody while it has no members.
                matches!(tuple.user, User::One(_))
                    && store
                        .live_tuples()
                        .any(|it| it.0.user == tuple.user && !store.can_deny(it.0))
                    && store.live_tuples().any(|it| it.0.object == tuple.object)
            }
            _ => true,
        }
    }

    /// Whether a removal names a fact that once stood, and no name that the provider has given up.
    fn is_repeat(&self, change: &Change) -> bool {
        let object = match *change {
            // A deactivation shows nothing.
            Change::Leave(link)
                if link.above.entity == Entity::Deactivated
                    && !self.is_somebody(link.below.entity) =>
            {
                return false;
            }
            Change::Leave(link) => Some(link.above.entity),
            Change::DeleteTuple(_, tuple) => Some(tuple.object),
            _ => None,
        };
        let subject = change.mentions().subjects.first().copied();
        !subject.into_iter().chain(object).any(|it| self.is_given_up(it))
            && self.earlier().iter().any(|it| {
                it.world
                    .facts_beyond(&World::default())
                    .any(|it| it.to_string() == change.to_string())
            })
    }

    fn earlier(&self) -> &[Moment] {
        &self.moments[..self.moments.len() - 1]
    }
}

/// Whether `entity` has a grant, a group, or a tuple that `counts`, given whether it is a tombstone.
fn holds(world: &World, entity: Entity, counts: impl Fn(StoreName, Tuple, bool) -> bool) -> bool {
    let groups = world.memberships.iter().filter(|it| it.above != Entity::Deactivated.plain());
    let mut holders = world.grants.keys().map(|it| it.subject).chain(groups.map(|it| it.below));
    holders.any(|it| it.entity == entity)
        || world.stores.iter().any(|(&name, store)| {
            let mut own = store
                .tuples
                .iter()
                .filter(|it| it.0.user.subject().is_some_and(|it| it.entity == entity));
            own.any(|(&tuple, terms)| counts(name, tuple, terms.is_tombstone))
        })
}

//! The verdict, held to brute force both ways: each harm spoils it, and whatever spoils it has a cause.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, bail, ensure};
use inforce_api::{Because, Receipt, WriteVerdict};
use serde_json::json;

use super::Scene;
use crate::coverage::Seen;
use crate::model::{Label, Rule};
use crate::names::{Entity, Link, Name, Relation, StoreName, Tuple, Type, User};
use crate::step::{Change, NewTuple, Request};
use crate::world::{Check, Context, Truth, Venue, World};

impl Scene<'_> {
    pub(super) fn verdict(&mut self, changes: &[Change], receipt: &Receipt) -> Result<()> {
        let is_verified = receipt.verdict() == WriteVerdict::Verified;
        if let Some(check) = self.gained_unasked(changes) {
            ensure!(!is_verified, "it is verified, and {check} is now allowed");
            let is_model = matches!(changes, [Change::WriteModel(..)]);
            self.coverage.note(if is_model { Seen::ModelLetIn } else { Seen::RemovalLetIn });
        }
        if let [change] = changes {
            ensure!(!is_verified || !self.takes_from_stranger(change), "`{change}` is verified");
        }
        if let Some(check) = self.left_by_pinning(changes) {
            ensure!(!is_verified, "it is verified, and {check} is still allowed");
        }
        for (change, nth) in changes.iter().zip(0..) {
            if self.offboards_nobody(change) && receipt.unchanged.contains(&nth) {
                ensure!(!is_verified, "it is verified, and `{change}` names nobody");
                self.coverage.note(Seen::OffboardedNobody);
            }
            ensure!(!is_verified || !self.shortens_block(change), "`{change}` is verified");
            if receipt.unverified.contains(&nth) {
                let has_cause = self.has_cause(changes, nth, receipt);
                ensure!(has_cause, "`{change}` raises a false alarm");
            }
        }
        self.misses(receipt).context("in `missed`")
    }

    /// A person's check that is now allowed, although none of `changes` says that it gives access.
    /// A model may add ways in, but not past an exclusion.
    fn gained_unasked(&self, changes: &[Change]) -> Option<Check> {
        let before = &self.before.world;
        let gives = |change: &Change| match *change {
            Change::Leave(link) => link.above == Entity::Deactivated.plain(),
            // Nothing in a model says that a `reader` whom `auditor` subtracts is more than a block.
            Change::DeleteTuple(store, tuple) => {
                matches!(tuple.relation, Relation::Blocked | Relation::Reader)
                    && before.stores[&store].can_deny(tuple)
            }
            Change::BindGroups { is_bound, .. } => is_bound,
            Change::Revoke(_)
            | Change::UnsetParent(_)
            | Change::Suspend(_)
            | Change::RevokeAll(_)
            | Change::WriteModel(..)
            | Change::RetireModel(_) => false,
            _ => true,
        };
        let was_excluded = |check: Check| match (changes, check) {
            ([Change::WriteModel(..)], Check::Tuple(venue, question)) => {
                before.model(venue).is_some_and(|it| {
                    let lenient = it.without_exclusions();
                    before.stores[&venue.store].truth(&lenient, question, Context::Full)
                        == Truth::Yes
                })
            }
            _ => true,
        };
        let mut gained = self.gained().filter(|_| !changes.iter().any(gives));
        gained.find(|&it| {
            it.subject().entity.kind() == Type::User && !it.is_pinned() && was_excluded(it)
        })
    }

    fn offboards_nobody(&self, change: &Change) -> bool {
        matches!(*change, Change::RevokeAll(name) if self.is_nobody(name))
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

    /// Whether `entity` was none of the provider's users, and had only tuples that can deny.
    pub(super) fn has_nothing_to_lose(&self, entity: Entity) -> bool {
        let world = &self.before.world;
        let groups = world.memberships.iter().filter(|it| it.above != Entity::Deactivated.plain());
        let mut holders = world.grants.keys().map(|it| it.subject).chain(groups.map(|it| it.below));
        let is_user = entity.kind() == Type::User && world.provisioned.contains(&entity);
        let has_tuple = world.stores.values().any(|store| {
            store.live_tuples().any(|it| it.0.user == User::One(entity) && !store.can_deny(it.0))
        });
        !is_user && !has_tuple && !holders.any(|it| it.entity == entity)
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
        let subject = change.mentions().subjects.first().copied();
        let mut memberships = self.before.world.memberships.iter();
        !memberships
            .any(|it| Some(it.below.entity) == subject && it.above.entity == Entity::Deactivated)
            && self.earlier_worlds().any(|it| {
                it.facts_beyond(&World::default()).any(|it| it.to_string() == change.to_string())
            })
    }

    /// Whether `change` takes from a user whom nothing has ever shown to be anybody.
    fn takes_from_stranger(&self, change: &Change) -> bool {
        let entity = match *change {
            Change::Revoke(grant) => grant.subject.entity,
            Change::Leave(link) if link.above.entity != Entity::Deactivated => link.below.entity,
            Change::DeleteTuple(_, Tuple { user: User::One(entity), .. }) => entity,
            _ => return false,
        };
        let steps = &self.moments[..self.moments.len() - 1];
        entity.kind() == Type::User && steps.iter().all(|it| !it.step.mentions(entity))
    }

    fn earlier_worlds(&self) -> impl Iterator<Item = &World> {
        self.moments.iter().rev().skip(1).map(|it| &it.world)
    }

    /// Whether something true of this world justifies that the `nth` change is `unverified`.
    fn has_cause(&self, changes: &[Change], nth: u32, receipt: &Receipt) -> bool {
        let change = &changes[nth as usize];
        let names_nobody = || match *change {
            // The statement on the people reached judges that.
            Change::Suspend(_) => true,
            Change::RevokeAll(name) => {
                self.is_nobody(name) || self.has_nothing_to_lose(name.entity)
            }
            Change::WriteTuple(new) => {
                self.after.world.stores[&new.store].can_deny(new.tuple)
                    && new.tuple.user.entity().is_some_and(|it| self.has_nothing_to_lose(it))
            }
            _ => {
                receipt.unchanged.contains(&nth)
                    && !self.is_repeat(change)
                    && !self.has_known_names(change)
            }
        };
        // A finding that names its check has been held to the truth already, as each miss will be.
        let lifted = receipt.now_allowed.iter().find(|it| it.change == nth);
        lifted.is_some_and(|it| match it.because {
            _ if it.check.is_some() => true,
            Some(Because::Excluded { .. }) => self.may_drop_restriction(change),
            _ => self.frees(changes, nth) || self.shortens_block(change),
        }) || receipt.missed.iter().any(|it| it.change == nth)
            || (receipt.reached_nobody.contains(&nth) && names_nobody())
            || receipt.unseen.iter().any(|it| it.change == nth && self.has_other_models(&it.store))
            || (receipt.unchecked.contains(&nth) && self.cannot_be_checked(change))
    }

    /// Whether `change` gives an expiry to a tuple that can deny, and that now ends sooner than it did.
    fn shortens_block(&self, change: &Change) -> bool {
        let Change::WriteTuple(new) = *change else { return false };
        let [old_end, new_end] = [self.before, self.after].map(|it| {
            let terms = it.world.stores.get(&new.store)?.tuples.get(&new.tuple)?;
            Some(terms.expires_ms.unwrap_or(u64::MAX))
        });
        self.before.world.terms_of(new).expires_ms.is_some()
            && new_end < old_end
            && self.before.world.stores[&new.store].can_deny(new.tuple)
    }

    /// Whether checks in a store may pin a model that is not like its newest.
    fn has_other_models(&self, name: &str) -> bool {
        let mut stores = self.after.world.stores.iter().filter(|it| it.0.to_string() == name);
        stores.any(|(_, store)| store.models.iter().any(|it| Some(it) != store.models.last()))
    }

    /// A person's check that a lone deletion or block has ended, and that an older model still allows.
    fn left_by_pinning(&self, changes: &[Change]) -> Option<Check> {
        let tuple = match *changes {
            [Change::DeleteTuple(_, tuple)] if tuple.relation == Relation::Treats => tuple,
            [Change::WriteTuple(new)] if new.tuple.relation == Relation::Blocked => new.tuple,
            _ => return None,
        };
        self.after.allowed.iter().copied().filter(|it| it.is_pinned()).find(|&check| {
            let Check::Tuple(venue, question) = check else { return false };
            question.user == tuple.user
                && self.lost().any(|it| it == Check::Tuple(Venue::newest(venue.store), question))
        })
    }

    /// Whether the `nth` change's subject was locked out when its turn came, and is free now.
    fn frees(&self, changes: &[Change], nth: u32) -> bool {
        let mut world = self.before.world.clone();
        let suspensions =
            changes[..nth as usize].iter().filter(|it| matches!(it, Change::Suspend(_)));
        suspensions.for_each(|it| _ = world.change(it, &[]));
        let subject = changes[nth as usize].mentions().subjects.first().copied();
        let mut names = subject.into_iter().flat_map(|it| [it.plain(), it.typed()]);
        names.any(|it| world.is_locked_out(it) && !self.after.world.is_locked_out(it))
    }

    /// Whether a store's rules or its binding have changed, while it has a block or an intersection.
    fn may_drop_restriction(&self, change: &Change) -> bool {
        let (Change::WriteModel(name, _) | Change::BindGroups { store: name, .. }) = change else {
            return false;
        };
        let [old, new] = [self.before, self.after].map(|it| &it.world.stores[name]);
        let mut rules = old.models.last().into_iter().flat_map(|it| it.definitions.values());
        (old.models.last() != new.models.last() || old.is_bound != new.is_bound)
            && (old.tuples.keys().any(|&it| old.can_deny(it))
                || rules.any(|it| matches!(it.rule, Rule::And(_))))
    }

    /// Whether one of the reasons applies for which the manual lets a change stay `unchecked`.
    fn cannot_be_checked(&self, change: &Change) -> bool {
        let world = &self.after.world;
        let in_any_store = || world.stores.keys().any(|&it| self.is_opaque(it, None));
        let has_typed_name = |own: Link, links: &BTreeSet<Link>| {
            links.iter().chain([&own]).any(|it| it.below.is_typed || it.above.is_typed)
        };
        match *change {
            Change::DefineRole { .. } | Change::Suspend(_) => true,
            Change::UnsetParent(link) => has_typed_name(link, &world.parents),
            Change::Leave(link) => has_typed_name(link, &world.memberships) || in_any_store(),
            Change::Revoke(_) | Change::RevokeAll(_) => in_any_store(),
            // A tombstone of a membership is cleared in every bound store.
            Change::DeleteTuple(store, tuple)
                if world.stores[&store].is_bound && Label::of(tuple).is_membership() =>
            {
                world.stores.iter().any(|it| it.1.is_bound && self.is_opaque(*it.0, Some(tuple)))
            }
            Change::DeleteTuple(store, tuple)
            | Change::WriteTuple(NewTuple { store, tuple, .. }) => {
                self.is_opaque(store, Some(tuple))
            }
            _ => false,
        }
    }

    /// Whether a store, with the change's `own` tuple, has a condition, a wildcard or a tuple that
    /// its model does not admit. Or somebody keeps a relation that may be nothing but a block.
    fn is_opaque(&self, name: StoreName, own: Option<Tuple>) -> bool {
        let venue = Venue::newest(name);
        let Some(model) = self.after.world.model(venue) else { return false };
        let [old, new] = [self.before, self.after].map(|it| &it.world.stores[&name]);
        let tuples = || old.tuples.iter().chain(&new.tuples);
        let is_odd = |it: Tuple| it.user == User::Everybody || !model.admits(it, false);
        let touched = tuples().filter(|it| old.tuples.get(it.0) != new.tuples.get(it.0));
        let mut touched = touched.map(|it| *it.0).chain(own);
        let keeps_any = |tuple: Tuple| {
            let mut allowed = self.after.allowed.iter().filter(|it| !it.is_trivial());
            allowed.any(|it| {
                matches!(*it, Check::Tuple(at, kept)
                if at == venue && (kept.user == tuple.user || tuple.relation == Relation::Unit))
            })
        };
        tuples().any(|it| it.1.condition.is_some() || is_odd(*it.0))
            || own.is_some_and(is_odd)
            || touched.any(|it| new.can_deny(it) && keeps_any(it))
    }

    /// Each removal that is said to have been meant would remove a fact.
    fn misses(&mut self, receipt: &Receipt) -> Result<()> {
        let empty = World::default();
        for miss in &receipt.missed {
            let changes = Vec::from_iter(self.after.world.facts_beyond(&empty));
            let removals = self.product.encode(&Request { changes, is_guarded: false }).changes;
            let is_write = matches!(miss.meant, inforce_api::Change::WriteTuple { .. });
            if !(is_write
                || (removals.contains(&miss.meant) && receipt.unchanged.contains(&miss.change)))
            {
                bail!("{} is untrue", json!(miss));
            }
            self.coverage.note(Seen::Missed);
        }
        Ok(())
    }
}

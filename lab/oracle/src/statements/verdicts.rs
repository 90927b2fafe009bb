//! The verdict, held to brute force both ways: each harm spoils it, and whatever spoils it has a cause.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, bail, ensure};
use inforce_api::{Because, Receipt, Unseen, WriteVerdict};
use serde_json::json;

use super::Scene;
use crate::coverage::Seen;
use crate::model::{Key, Label, Rule};
use crate::names::{Entity, Link, Name, Relation, StoreName, Tuple, Type, User};
use crate::step::{Change, NewTuple, Request};
use crate::world::{Check, Context, Truth, Venue, World, bound_tuple};

impl Scene<'_> {
    pub(super) fn verdict(&mut self, changes: &[Change], receipt: &Receipt) -> Result<()> {
        let is_verified = receipt.verdict() == WriteVerdict::Verified;
        if let Some(check) = self.gained_unasked(changes) {
            ensure!(!is_verified, "it is verified, and {check} is now allowed");
            let is_model = matches!(changes, [Change::WriteModel(..)]);
            self.coverage.note(if is_model { Seen::ModelLetIn } else { Seen::RemovalLetIn });
        }
        if let [change] = changes {
            if let Some(check) = self.spared_by_spelling(change) {
                ensure!(!is_verified, "it is verified, and {check} is still allowed");
            }
            let misses = self.takes_from_stranger(change, receipt.changed == 0);
            ensure!(!(is_verified && misses), "`{change}` is verified, and names nobody");
        }
        if let Some(check) = self.gained_past_block(changes) {
            ensure!(!is_verified, "it is verified, and has lifted the block on {check}");
        }
        self.sessions(changes)?;
        if let Some(check) = self.left_by_pinning(changes) {
            ensure!(!is_verified, "it is verified, and {check} is still allowed");
        }
        for (change, nth) in changes.iter().zip(0..) {
            if self.offboards_nobody(change) && receipt.unchanged.contains(&nth) {
                ensure!(!is_verified, "it is verified, and `{change}` names nobody");
                self.coverage.note(Seen::OffboardedNobody);
            }
            if let Some(check) = is_verified.then(|| self.gained_by_lapse(change)).flatten() {
                bail!("it is verified, and the end of `{change}` would allow {check}");
            }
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
            Change::BindGroups { is_bound, .. } => is_bound,
            Change::Revoke(_)
            | Change::DeleteTuple(..)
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
        let is_deletion = matches!(changes, [Change::DeleteTuple(..) | Change::Leave(_)]);
        let in_capitals =
            self.after.world.checks().filter(|&it| is_deletion && self.is_gained_in_capitals(it));
        let mut gained =
            self.gained().chain(in_capitals).take_while(|_| !changes.iter().any(gives));
        gained.find(|&it| {
            it.subject().entity.kind() == Type::User && !it.is_pinned() && was_excluded(it)
        })
    }

    /// Whether the step has allowed a person's `check` under a spelling that no fact mentions.
    fn is_gained_in_capitals(&self, check: Check) -> bool {
        let Check::Tuple(venue, question) = check else { return false };
        let allows = |it: &World| it.truth_in_capitals(venue, question) == Truth::Yes;
        self.after.world.people.contains(&check.subject().entity)
            && allows(&self.after.world)
            && !allows(&self.before.world)
    }

    /// A check that a suspension has left to a member's other spelling.
    fn spared_by_spelling(&self, change: &Change) -> Option<Check> {
        let Change::Suspend(name) = *change else { return None };
        let is_member = |it| self.after.world.groups_of(it).into_iter().any(|it| name.covers(it));
        self.after.allowed.iter().copied().find(|it| {
            let entity = it.subject().entity;
            matches!(it, Check::Grant(_))
                && [entity.plain(), entity.typed()].into_iter().any(is_member)
        })
    }

    /// A person's check that a lone `join` or tuple has allowed, and that subtracts one which it has denied.
    fn gained_past_block(&self, changes: &[Change]) -> Option<Check> {
        let [Change::Join(_) | Change::WriteTuple(_)] = changes else { return None };
        self.lost().find_map(|lost| {
            let Check::Tuple(venue, block) = lost else { return None };
            is_of_person(lost).then_some(())?;
            let readers = self.after.world.model(venue)?.readers(Key::of(block));
            let subtracting = readers.into_iter().filter(|it| it.is_subtracted);
            let mut checks = subtracting
                .map(|it| Check::Tuple(venue, Tuple { relation: it.key.relation, ..block }));
            checks.find(|&check| self.gained().any(|it| it == check))
        })
    }

    /// A request answers for the stuck and the unheard sessions of whoever has lost access by it (L7).
    fn sessions(&self, changes: &[Change]) -> Result<()> {
        let request =
            self.product.encode(&Request { changes: changes.to_vec(), is_guarded: false });
        let ops = inforce_ledger::Request::new(&request, "root").changes;
        let now_ms = self.after.world.now_ms;
        let are_at_stake = self.product.pin.may_end_sessions(&ops, now_ms);
        let losers = self.product.pin.losers(&ops, now_ms);
        for check in self.lost().filter(|&it| is_of_person(it)) {
            ensure!(are_at_stake, "it has taken {check}, and no session is at stake");
            let person = check.subject().entity.plain().as_str().to_lowercase();
            let is_counted = losers.as_ref().is_none_or(|it| it.contains(&person));
            ensure!(is_counted, "it has taken {check}, and counts only the sessions of {losers:?}");
        }
        Ok(())
    }

    /// A grant or a tuple whose time has passed acts as its removal.
    fn as_removal(&self, change: &Change) -> Change {
        let now_ms = self.after.world.now_ms;
        let has_passed = |end: Option<u64>| end.is_some_and(|end| end <= now_ms);
        match *change {
            Change::Grant(grant, lifetime) if has_passed(lifetime.end(now_ms)) => {
                Change::Revoke(grant)
            }
            Change::WriteTuple(new) if has_passed(new.lifetime.end(now_ms)) => {
                Change::DeleteTuple(new.store, new.tuple)
            }
            _ => change.clone(),
        }
    }

    /// Whether something true of this world justifies that the `nth` change is `unverified`.
    fn has_cause(&self, changes: &[Change], nth: u32, receipt: &Receipt) -> bool {
        let change = &changes[nth as usize];
        // A finding that names its check has been held to the truth already, as each miss will be.
        let lifted = receipt.now_allowed.iter().find(|it| it.change == nth);
        lifted.is_some_and(|it| match it.because {
            _ if it.check.is_some() => true,
            Some(Because::Excluded { .. }) => self.may_drop_restriction(change),
            _ => self.frees(changes, nth) || self.may_lift(change),
        }) || receipt.missed.iter().any(|it| it.change == nth)
            || (receipt.reached_nobody.contains(&nth)
                && self.may_name_nobody(&self.as_removal(change), receipt.unchanged.contains(&nth)))
            || receipt.unseen.iter().any(|it| it.change == nth && self.may_pin_access(change, it))
            || (receipt.unchecked.contains(&nth) && self.cannot_be_checked(change))
    }

    /// Whether the model that `unseen` names is not like its store's newest, and gives anything to somebody whom `change`
    /// concerns, or may do so by a condition or a wildcard.
    fn may_pin_access(&self, change: &Change, unseen: &Unseen) -> bool {
        let world = &self.after.world;
        let is_other = |venue: Venue| {
            venue.store.to_string() == *unseen.store
                && self.product.pinned(venue) == unseen.model
                && world.model(venue) != world.model(Venue::newest(venue.store))
        };
        let person =
            change.mentions().subjects.first().copied().filter(|it| it.kind() == Type::User);
        let gives = |check: &Check| {
            matches!(*check, Check::Tuple(venue, _) if is_other(venue))
                && !check.is_trivial()
                && person.is_none_or(|it| check.subject().entity == it)
        };
        let mut stores = self.before.world.stores.iter().chain(&world.stores);
        // This world has no check of a wildcard, or of a typed name.
        let is_unlisted = matches!(change, Change::DeleteTuple(_, it) | Change::WriteTuple(NewTuple { tuple: it, .. }) if it.user.entity().is_none());
        self.after.allowed.iter().any(gives)
            || stores.any(|(&store, it)| {
                (1..it.models.len()).any(|age| is_other(Venue { store, age }))
                    && (is_unlisted
                        || it
                            .tuples
                            .iter()
                            .any(|it| it.1.condition.is_some() || it.0.user == User::Everybody))
            })
    }

    /// A person's permission that a lone removal or block has ended, and that an older model still gives.
    fn left_by_pinning(&self, changes: &[Change]) -> Option<Check> {
        let user = match *changes {
            [Change::DeleteTuple(_, tuple)] if tuple.relation == Relation::Unit => None,
            [Change::DeleteTuple(_, tuple)] if tuple.relation != Relation::Blocked => {
                Some(tuple.user)
            }
            [Change::WriteTuple(new)] if new.tuple.relation == Relation::Blocked => None,
            [Change::Leave(link)] => Some(User::One(link.below.entity)),
            [Change::RevokeAll(name)] => Some(User::One(name.entity)),
            _ => return None,
        };
        self.after.allowed.iter().copied().filter(|it| it.is_pinned()).find(|&check| {
            let Check::Tuple(venue, question) = check else { return false };
            user.map_or(check.subject().entity.kind() == Type::User, |it| question.user == it)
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
            Change::DefineRole { .. } => true,
            Change::Suspend(name) => self.may_spare_members(name),
            Change::UnsetParent(link) => has_typed_name(link, &world.parents),
            Change::Leave(link) => has_typed_name(link, &world.memberships) || in_any_store(),
            Change::Revoke(_) | Change::RevokeAll(_) => in_any_store(),
            Change::Join(link) => bound_tuple(link).is_some_and(|tuple| {
                let mut stores =
                    world.stores.iter().filter(|it| it.1.is_bound && it.1.can_deny(tuple));
                stores.any(|(&name, it)| {
                    let is_block = it.blocking.contains(&Label::of(tuple))
                        || self.can_grant(name, tuple).any(|it| !it);
                    is_block && self.is_opaque(name, None)
                })
            }),
            Change::WriteTuple(new)
                if new.lifetime.end(world.now_ms).is_some_and(|end| end <= world.now_ms)
                    && world.stores[&new.store].can_deny(new.tuple) =>
            {
                true
            }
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

    /// Whether `name` or something under it has a tuple on it, or a typed spelling that some fact mentions.
    fn may_spare_members(&self, name: Name) -> bool {
        let world = &self.after.world;
        let is_under = |entity: Entity| {
            let mut groups =
                [entity.plain(), entity.typed()].into_iter().flat_map(|it| world.groups_of(it));
            groups.any(|it| it.entity == name.entity)
        };
        let members = world.memberships.iter().flat_map(|it| [it.below, it.above]);
        let typed =
            world.grants.keys().map(|it| it.subject).chain(members).filter(|it| it.is_typed);
        let objects = world.stores.values().flat_map(|it| it.tuples.keys()).map(|it| it.object);
        typed.map(|it| it.entity).chain(objects).any(is_under)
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

fn is_of_person(check: Check) -> bool {
    check.subject().entity.kind() == Type::User
}

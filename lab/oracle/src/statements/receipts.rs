//! A receipt has to be true in all that it says, and never silent about a surprise.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, bail, ensure};
use inforce_api::{Because, Finding, Receipt, WriteVerdict};

use super::explanations::reason;
use super::{Scene, same};
use crate::coverage::Seen;
use crate::model::{Key, Label, Reading, UserKind};
use crate::names::{
    Action, Entity, Grant, Link, Name, Relation, SUBJECTS, StoreName, Tuple, Type, User,
};
use crate::step::{Change, NewTuple};
use crate::world::{Check, Context, Truth, Venue, World, bound_tuple};

impl Scene<'_> {
    pub(super) fn receipt(&mut self, changes: &[Change], receipt: &Receipt) -> Result<()> {
        self.unchanged(changes, receipt)?;
        self.findings(changes, receipt)?;
        for (change, nth) in changes.iter().zip(0..) {
            self.is_not_silent(changes, nth, receipt).with_context(|| format!("of `{change}`"))?;
        }
        self.lifted_blocks(changes, receipt)?;
        self.people_reached(changes, receipt)?;
        self.verdict(changes, receipt)?;
        self.coverage.note_if(!receipt.unchecked.is_empty(), Seen::Unchecked);
        self.coverage
            .note_if(receipt.verdict() == WriteVerdict::Unverified, Seen::RemovalUnverified);
        let has_taken = self.lost().next().is_some();
        self.coverage.note_if(
            has_taken && receipt.verdict() == WriteVerdict::Verified,
            Seen::RemovalVerified,
        );
        Ok(())
    }

    /// A change is `unchanged` exactly if it altered no fact when its turn came.
    fn unchanged(&mut self, changes: &[Change], receipt: &Receipt) -> Result<()> {
        let mut world = World { now_ms: self.after.world.now_ms, ..self.before.world.clone() };
        let mut unchanged = Vec::new();
        for (change, nth) in changes.iter().zip(0..) {
            let before = world.clone();
            world.change(change, &changes[..nth as usize]);
            unchanged.extend((world.facts() == before.facts()).then_some(nth));
        }
        self.coverage.count(Seen::Unchanged, unchanged.len());
        ensure!(
            receipt.changed as usize + receipt.unchanged.len() == changes.len(),
            "it has lost count"
        );
        same(&receipt.unchanged, &unchanged).context("in `unchanged`")
    }

    /// Each finding is true of the check that it names.
    fn findings(&mut self, changes: &[Change], receipt: &Receipt) -> Result<()> {
        let Self { before, after, .. } = *self;
        let was_allowed = |check| before.world.truth(check, Context::Full) == Truth::Yes;
        let is_allowed = |check| after.world.truth(check, Context::Full) == Truth::Yes;
        self.all_hold(Seen::StillAllowed, &receipt.still_allowed, changes, is_allowed)?;
        self.all_hold(Seen::StillDenied, &receipt.still_denied, changes, |it| !is_allowed(it))?;
        // The others are about the state before, and the verdict's statement judges them.
        let lifted =
            Vec::from_iter(receipt.now_allowed.iter().filter(|it| it.check.is_some()).cloned());
        self.all_hold(Seen::NowAllowed, &lifted, changes, |it| is_allowed(it) && !was_allowed(it))
    }

    fn all_hold(
        &mut self,
        list: Seen,
        findings: &[Finding],
        changes: &[Change],
        is_so: impl Fn(Check) -> bool,
    ) -> Result<()> {
        for finding in findings {
            let holds = |check: Check| {
                ensure!(is_so(check), "{check} is not so");
                finding
                    .because
                    .iter()
                    .try_for_each(|it| reason(&self.after.world, check, it).map(drop))
            };
            // One meaning that holds is enough.
            let judged =
                self.checks_meant(finding, changes).into_iter().map(holds).reduce(Result::or);
            judged.transpose().with_context(|| format!("{list:?}"))?;
            self.coverage.note(list);
        }
        Ok(())
    }

    /// What a finding may be about. It does not name its store, so that can be any, or the grants.
    fn checks_meant(&self, finding: &Finding, changes: &[Change]) -> Vec<Check> {
        let Some(inforce_api::Grant { subject, action, resource }) = &finding.check else {
            let name = match changes[finding.change as usize] {
                Change::RevokeAll(name)
                    if matches!(finding.because, Some(Because::Suspended { .. })) =>
                {
                    Some(name)
                }
                ref change => admitted(change).filter(|_| finding.because.is_some()),
            };
            return name
                .into_iter()
                .flat_map(|it| [it, it.entity.plain()])
                .map(any_check)
                .collect();
        };
        let subject =
            if **subject == *"user:*" { Entity::Stranger.typed().as_str() } else { subject };
        let venues = self.after.world.stores.keys().map(|&store| Venue::newest(store));
        let in_stores = venues.filter_map(|venue| {
            Some(Check::Tuple(venue, Tuple::parse(subject, action, resource).ok()?))
        });
        let meant = Vec::from_iter(
            in_stores.chain(Grant::parse(subject, action, resource).map(Check::Grant)),
        );
        assert!(!meant.is_empty(), "{finding:?} names no check of this world");
        meant
    }

    /// If a change has not had the effect that it suggests, the receipt says so, or that it does not know.
    fn is_not_silent(&self, changes: &[Change], nth: u32, receipt: &Receipt) -> Result<()> {
        let change = &changes[nth as usize];
        let names = |findings: &[Finding]| findings.iter().any(|it| it.change == nth);
        let is_unchecked = receipt.unchecked.contains(&nth);
        if let Some(check) = self.remaining(change, &changes[..nth as usize]) {
            let is_named = is_unchecked
                || names(&receipt.still_allowed)
                || receipt.reached_nobody.contains(&nth);
            ensure!(is_named, "{check} is still allowed");
            ensure!(
                receipt.verdict() != WriteVerdict::Verified,
                "it is verified, and {check} is still allowed"
            );
        }
        if let Some(name) = admitted(change)
            .filter(|&it| self.after.world.is_locked_out(it) && self.has_lasted(change))
        {
            ensure!(is_unchecked || names(&receipt.still_denied), "{name} is still locked out");
        }
        Ok(())
    }

    /// Whether what a change has given is still there at the end of its request.
    fn has_lasted(&self, change: &Change) -> bool {
        let world = &self.after.world;
        match change {
            Change::Grant(grant, _) => world.grants.contains_key(grant),
            Change::Join(link) => world.memberships.contains(link),
            Change::WriteTuple(new) => {
                let store = &world.stores[&new.store];
                self.is_as_written(*new)
                    && store.live_tuples().any(|it| it.0 == new.tuple)
                    && !store.can_deny(new.tuple)
            }
            _ => true,
        }
    }

    /// An access that `change` was meant to take after the `earlier` ones, and that is still allowed.
    fn remaining(&self, change: &Change, earlier: &[Change]) -> Option<Check> {
        let world = &self.after.world;
        let mut allowed =
            self.after.allowed.iter().copied().filter(|it| !it.is_pinned() && !it.is_trivial());
        match *change {
            Change::Revoke(grant) => allowed.find(|&it| match it {
                Check::Grant(it) => {
                    let reaches = |resource| {
                        world.reaches(Grant { resource, subject: it.subject, ..grant }, it)
                    };
                    it.subject.entity == grant.subject.entity
                        && spellings(grant.resource).into_iter().any(reaches)
                }
                Check::Tuple(_, Tuple { user, relation, object }) => {
                    user == User::One(grant.subject.entity)
                        && relation.to_string() == grant.action.to_string()
                        && object == grant.resource.entity
                }
            }),
            Change::Leave(link) => self.left_by_leaving(link).or_else(|| {
                let links = world.memberships.iter().filter(|&&it| it != link);
                let mut links = links.filter(|it| {
                    [it.below.entity, it.above.entity] == [link.below.entity, link.above.entity]
                });
                links.find_map(|it| allowed.clone().find(|check| check.subject() == it.below))
            }),
            Change::UnsetParent(link) if self.before.world.parents.contains(&link) => {
                let inherited =
                    self.before.world.grants.keys().filter(|it| it.resource == link.above);
                let mut checks =
                    inherited.map(|&it| Check::Grant(Grant { resource: link.below, ..it }));
                checks.find(|it| self.after.allowed.contains(it))
            }
            Change::RevokeAll(name) => {
                allowed.find(|it| name.entity == it.subject().entity && self.was_held(*it))
            }
            Change::Suspend(name) => allowed.find(|it| self.is_under(name, *it)),
            Change::DefineRole { role, .. } => {
                allowed.find(|it| self.is_dropped_from(role, earlier, *it))
            }
            Change::DeleteTuple(store, tuple) => self
                .left_on_object(store, tuple, false)
                .or_else(|| allowed.find(|it| self.is_given_by(store, tuple, *it))),
            Change::WriteTuple(new) if self.is_as_written(new) => {
                self.left_on_object(new.store, new.tuple, true)
            }
            _ => None,
        }
    }

    /// Whether a tuple is there at the end of the request, and this write did not itself expire at once.
    fn is_as_written(&self, new: NewTuple) -> bool {
        let world = &self.after.world;
        world.stores[&new.store].tuples.contains_key(&new.tuple)
            && new.lifetime.end(world.now_ms).is_none_or(|end| end > world.now_ms)
    }

    /// Whether `check` is of a grant that its subject had, or of what `user:*` gave them. Whatever
    /// else outlasts a `revoke_all` was given anew by the same request.
    fn was_held(&self, check: Check) -> bool {
        let Check::Grant(grant) = check else {
            return self.before.allowed.contains(&check) && self.is_everybodys(check);
        };
        let world = &self.before.world;
        world
            .groups_of(grant.subject)
            .into_iter()
            .any(|subject| world.grants.contains_key(&Grant { subject, ..grant }))
    }

    /// Whether `check` is of an action that `role` has just dropped, by somebody who holds the role.
    fn is_dropped_from(&self, role: Action, earlier: &[Change], check: Check) -> bool {
        let Check::Grant(grant) = check else { return false };
        // If an earlier change has dropped it, that is the one which has to say so.
        let was_kept = earlier.iter().rev().find_map(|it| match it {
            Change::DefineRole { role: it, actions } if *it == role => {
                Some(actions.contains(&grant.action))
            }
            _ => None,
        });
        let link = Link { below: grant.action, above: role };
        self.before.world.roles.contains(&link)
            && was_kept != Some(false)
            && !self.after.world.roles.contains(&link)
            && self.after.allowed.contains(&Check::Grant(Grant { action: role, ..grant }))
    }

    /// Whether a deleted tuple would lead its user to `check`, on any object, if they had no other.
    fn is_given_by(&self, name: StoreName, tuple: Tuple, check: Check) -> bool {
        let Check::Tuple(venue, question) = check else { return false };
        let Some(model) = self
            .after
            .world
            .model(venue)
            .filter(|_| venue.store == name && question.user == tuple.user)
        else {
            return false;
        };
        let lenient = model.without_exclusions();
        let mut store = self.after.world.stores[&name].clone();
        store.tuples.retain(|it, _| it.user != tuple.user && it.user != User::Everybody);
        // A larger group that the user still belongs to does not count.
        let is_nesting = |it: &Tuple| Label::of(*it).user == UserKind::Members(it.object.kind());
        let is_in = |it: &Tuple| {
            self.after.allowed.contains(&Check::Tuple(venue, Tuple { user: tuple.user, ..*it }))
        };
        store.tuples.retain(|it, _| !is_nesting(it) || !is_in(it));
        let without = store.truth(&lenient, question, Context::Full);
        store
            .tuples
            .extend(self.before.world.stores[&name].live_tuples().filter(|it| it.0 == tuple));
        without == Truth::No && store.truth(&lenient, question, Context::Full) == Truth::Yes
    }

    /// Whether `check` is of `name` or of one of its members, be that by a `join` or by a tuple.
    fn is_under(&self, name: Name, check: Check) -> bool {
        let world = &self.after.world;
        let is_member = |(&store, _)| {
            let user = User::One(check.subject().entity);
            let tuple = Tuple { user, relation: Relation::Member, object: name.entity };
            self.after.allowed.contains(&Check::Tuple(Venue::newest(store), tuple))
        };
        let by_tuple =
            check.subject().entity != Entity::Stranger && world.stores.iter().any(is_member);
        by_tuple || world.groups_of(check.subject()).iter().any(|it| it.entity == name.entity)
    }

    /// One of the group's own grants that the leaver can still use, or the bound tuple's own check.
    fn left_by_leaving(&self, link: Link) -> Option<Check> {
        let world = &self.after.world;
        let had =
            self.before.world.grants.keys().filter(|it| {
                it.subject == link.above && self.before.world.memberships.contains(&link)
            });
        let grants = had.map(|&it| Check::Grant(Grant { subject: link.below, ..it }));
        let bound = world.stores.iter().filter(|it| it.1.is_bound);
        let tuples =
            bound.filter_map(|it| Some(Check::Tuple(Venue::newest(*it.0), bound_tuple(link)?)));
        grants.chain(tuples).find(|it| self.after.allowed.contains(it))
    }

    /// A relation on the tuple's object that the tuple gives, or `subtracts` from, and that its user has.
    fn left_on_object(&self, store: StoreName, tuple: Tuple, subtracts: bool) -> Option<Check> {
        let venue = Venue::newest(store);
        let world = &self.after.world;
        let model = world.model(venue)?;
        let is_allowed =
            |&it: &Check| !it.is_trivial() && world.truth(it, Context::Full) == Truth::Yes;
        let is_in = |user, object| {
            is_allowed(&Check::Tuple(venue, Tuple { user, relation: Relation::Member, object }))
        };
        let people = Entity::all_of(Type::User).map(User::One);
        let users = match tuple.user {
            // A block on a userset is judged for each member.
            User::Members(group) if subtracts => people.filter(|&it| is_in(it, group)).collect(),
            User::Everybody => vec![User::One(Entity::Stranger)],
            user => vec![user],
        };
        // No other relation reads a kind of tuple that the model does not admit.
        let is_admitted = model.admits(tuple, false) || model.admits(tuple, true);
        let reads = |it: &Reading| {
            it.is_subtracted == subtracts && (is_admitted || it.key == Key::of(tuple))
        };
        let readers = model.readers(Key::of(tuple)).into_iter().filter(reads);
        let on_object = |relation| {
            users.iter().map(move |&user| Check::Tuple(venue, Tuple { relation, user, ..tuple }))
        };
        readers.flat_map(|it| on_object(it.key.relation)).find(is_allowed)
    }

    /// If a request that adds no fact has given a person access under a model, the receipt says that it may have.
    fn lifted_blocks(&self, changes: &[Change], receipt: &Receipt) -> Result<()> {
        let adds_nothing = |change: &Change| {
            matches!(
                change,
                Change::Revoke(_)
                    | Change::Leave(_)
                    | Change::Suspend(_)
                    | Change::RevokeAll(_)
                    | Change::DeleteTuple(..)
                    | Change::BindGroups { .. }
                    | Change::WriteModel(..)
            )
        };
        let was_blocked = |it: &Check| {
            it.subject().entity.kind() == Type::User
                && !it.is_pinned()
                && !self.before.world.is_locked_out(it.subject())
        };
        let is_silent = receipt.now_allowed.is_empty() && receipt.unchecked.is_empty();
        match self.gained().find(was_blocked) {
            Some(check) if is_silent && changes.iter().all(adds_nothing) => {
                bail!("{check} is now allowed")
            }
            _ => Ok(()),
        }
    }

    /// No more are said to be locked out than are, and no person who has just lost access is missed.
    fn people_reached(&mut self, changes: &[Change], receipt: &Receipt) -> Result<()> {
        let [Change::Suspend(name)] = *changes else { return Ok(()) };
        let world = &self.after.world;
        let is_reached = |it: &Name| {
            !world.has_members(*it) && world.groups_of(*it).iter().any(|&it| name.covers(it))
        };
        // A rename can move a membership to a typed name that no change spells.
        let others = world.memberships.iter().map(|it| it.below).chain([name, name.entity.plain()]);
        let reached = BTreeSet::from_iter(SUBJECTS.into_iter().chain(others).filter(is_reached));
        let losers = reached.iter().filter(|&&name| {
            name.entity.kind() == Type::User
                && self
                    .lost()
                    .any(|it| it.subject() == name && !it.is_pinned() && !self.is_everybodys(it))
        });
        let least = BTreeSet::from_iter(losers.map(|it| it.entity)).len();
        let said = receipt.people_reached.context("it counts no people")? as usize;
        ensure!(said <= reached.len(), "only {reached:?} are locked out");
        ensure!(
            said >= least || !receipt.unchecked.is_empty() || !receipt.reached_nobody.is_empty(),
            "{least} people have lost access"
        );
        self.coverage.note_if(said > 0, Seen::PeopleReached);
        if !receipt.reached_nobody.is_empty() {
            self.coverage.note(Seen::ReachedNobody);
            let is_somebody = self.is_somebody(name.entity) && !self.is_abandoned(name.entity);
            ensure!(least == 0 || !is_somebody, "it has locked somebody out");
            let is_user = name.entity.kind() == Type::User
                && self.after.world.provisioned.contains(&name.entity);
            ensure!(!is_user, "{name} is one of the provider's users, whatever they hold");
        }
        Ok(())
    }
}

/// A removal is verified only if it holds however its names are spelled.
fn spellings(name: Name) -> [Name; 2] {
    [name.entity.plain(), name.entity.typed()]
}

/// The subject whom a change is meant to let in.
fn admitted(change: &Change) -> Option<Name> {
    match *change {
        Change::Grant(Grant { subject, .. }, _)
        | Change::Join(Link { below: subject, .. })
        | Change::Resume(subject) => Some(subject),
        Change::WriteTuple(new) => new.tuple.user.entity().map(Entity::plain),
        _ => None,
    }
}

fn any_check(subject: Name) -> Check {
    Check::Grant(Grant { subject, action: Action::Reader, resource: Entity::Ward.plain() })
}

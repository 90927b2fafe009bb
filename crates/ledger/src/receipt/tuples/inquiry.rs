//! Follows one tuple to every relation that it bears on, on its own object and beyond.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashSet;
use inforce_api::Finding;
use inforce_index::relate::Scope;
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Leaf, Loss, Object, Reader, Readers, Tuple, User};

use super::members::members;
use super::names::Named;
use super::pinned::Effect;
use super::ways::Ways;
use super::{Checked, Judge, Unchecked, check, relation_of, unchecked_if};
use crate::reads::from_user;
use crate::receipt::barriers::NAMING;
use crate::receipt::overlay::Overlay;
use crate::receipt::spellings::MAX_CASES;
use crate::stores::proof::spelling;
use crate::stores::{Model, Store};

/// The tuples that an inquiry follows before it looks for its user's [`Ways`]. That search may take
/// this many reads for each, and if it fails, both budgets grow by this factor.
const FOLLOWED_AT_FIRST: usize = 2;
const READS_PER_FOLLOWED: usize = 128;
const GROWTH: usize = 8;

/// The reads for telling whether a userset's tuple has carried a block, so that its members are worth asking.
const BLOCK_STEPS: usize = 1_000;

/// One model of a store, and how a check asks for it.
struct Venue<'a> {
    store: &'a Store,
    scope: Scope<'a>,
    model: &'a Model,
}

/// What is asked about a tuple that a change wrote, or asked to remove.
#[derive(Clone, Copy)]
pub(super) struct Inquiry<'a> {
    pub(super) change: u32,
    pub(super) store: &'a Store,
    pub(super) scope: Scope<'a>,
    pub(super) model: &'a Model,
    fate: Fate,
    /// The tuple's label, if it is written.
    written: Option<Id>,
    /// No model says whether a relation that is only ever subtracted is a block, or a permission too.
    is_only_subtracted: bool,
    /// Whether to follow the tuple to other objects.
    goes_on: bool,
    /// The tuple's user, or else somebody in that userset.
    pub(super) user: User<'a>,
    /// If it is the latter, only the relations that subtract the tuple are of interest.
    is_member: bool,
    /// Whether it is only another spelling of that person, to which the tuple gives nothing.
    is_respelled: bool,
    /// Whether the relation in hand subtracts one that subtracts the tuple.
    is_lifted: bool,
    /// The definition by which the user is in that userset, or is reached by that link.
    via: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Written,
    Removed,
    /// It was not there.
    Absent,
    /// It stays only to block.
    Tombstone,
}

/// How far an inquiry has got.
#[derive(Default)]
pub(super) struct Progress {
    /// The relations that have moved, and that count on other objects.
    onward: VecDeque<Moved>,
    pub(super) seen: HashSet<Moved>,
    /// A relation subtracts the tuple, whose user stands for many people.
    blocks_many: bool,
    /// It has kept to its user's ways, which are not those of a userset's members.
    pub(super) is_narrowed: bool,
    is_doubtful: bool,
}

/// A relation on an object, and whether it subtracts the inquiry's tuple.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Moved {
    object: Id,
    pub(super) definition: usize,
    pub(super) subtracts: bool,
}

impl Inquiry<'_> {
    /// Whether its user is meant to lose a relation that reads the tuple, or `subtracts` it.
    pub(super) fn takes(&self, subtracts: bool) -> bool {
        let is_written = self.fate == Fate::Written;
        is_written == subtracts && (subtracts || !(self.is_member || self.is_only_subtracted))
    }
}

impl Fate {
    fn of(state: &Overlay<'_>, tuple: Edge, is_written: bool) -> Self {
        match (state.before.contains(tuple), state.contains(tuple)) {
            _ if is_written => Self::Written,
            (_, true) => Self::Tombstone,
            (true, false) => Self::Removed,
            (false, false) => Self::Absent,
        }
    }
}

impl Judge<'_> {
    /// Judges a tuple in each store that has it. If those are several, a finding names its own.
    pub(super) fn tuple(
        &mut self,
        change: u32,
        tuple: Edge,
        is_written: bool,
        goes_on: bool,
    ) -> Result<(), Unchecked> {
        let stores = self.state.stores;
        let are_several = stores.readers(tuple.to).nth(1).is_some();
        let mut judged = Ok(());
        for store in stores.readers(tuple.to) {
            unchecked_if(!self.state.step())?;
            let had = self.findings().map(|it| it.len());
            let under = |judge: &mut Self, scope: Scope<'_>, model: &Model| {
                judge.tuple_in(Venue { store, scope, model }, change, tuple, is_written, goes_on)
            };
            judged = self.under_models(change, store, under).and(judged);
            let new = self.findings().into_iter().zip(had).flat_map(|(all, had)| &mut all[had..]);
            for finding in new.filter(|it| are_several && it.check.is_some()) {
                finding.store = Some(stores.name_for(store));
            }
        }
        judged
    }

    fn findings(&mut self) -> [&mut Vec<Finding>; 3] {
        let receipt = &mut *self.receipt;
        [&mut receipt.still_allowed, &mut receipt.still_denied, &mut receipt.now_allowed]
    }

    /// Judges a tuple on its own object, and on others too if it `goes_on`.
    fn tuple_in(
        &mut self,
        Venue { store, scope, model }: Venue<'_>,
        change: u32,
        tuple: Edge,
        is_written: bool,
        goes_on: bool,
    ) -> Result<(), Unchecked> {
        let state = self.state;
        let marks = state.stores.label_in(store, tuple.to);
        let spelling = spelling(state, store.as_own(tuple));
        let spelled = spelling.tuple();
        let fate = Fate::of(state, tuple, is_written);
        let Some(readers) = self.readers(model, tuple.to, None)? else {
            if self.is_of_older {
                return Ok(());
            }
            if !is_written {
                self.expect_denial(change, scope, model, spelled)?;
            }
            // A check that is pinned to an older model may read the tuple.
            return unchecked_if(fate != Fate::Absent && store.models.len() > 1);
        };
        let inquiry = Inquiry {
            change,
            store,
            scope,
            model,
            fate,
            written: is_written.then_some(tuple.to),
            is_only_subtracted: marks.can_deny && !marks.can_grant,
            goes_on,
            user: spelled.user,
            is_member: false,
            is_respelled: false,
            is_lifted: false,
            via: None,
        };
        let mut progress = self.follow(inquiry, &readers, tuple, spelled)?;
        let is_many = spelled.user.relation.is_some() || spelled.user.is_wildcard();
        let may_block =
            || fate != Fate::Tombstone && (is_written || self.has_led_to_block(store, tuple));
        if progress.blocks_many || (is_many && progress.is_narrowed && may_block()) {
            // After a removal, this only seeks an example of who got in.
            let followed = self.follow_members(inquiry, &readers, tuple, spelled);
            unchecked_if(is_written && followed.is_err())?;
        }
        for &target in readers.link_targets.iter().filter(|_| !is_written || marks.is_block()) {
            progress.is_doubtful |= self.follow_link(inquiry, target, tuple, spelled)?;
        }
        unchecked_if(progress.is_doubtful)
    }

    fn has_led_to_block(&self, store: &Store, tuple: Edge) -> bool {
        let stores = self.state.stores;
        let before = Overlay::new(self.state.before, Some(self.state.reverse()), stores);
        before.allow_steps(BLOCK_STEPS);
        self.state.glance(16 * BLOCK_STEPS);
        before.leads_to_block(store, tuple)
    }

    /// A link counts for each person who has `target` on its user. Returns whether that left doubt.
    fn follow_link(
        &mut self,
        inquiry: Inquiry<'_>,
        target: usize,
        tuple: Edge,
        spelled: Tuple<'_>,
    ) -> Result<bool, Unchecked> {
        let Inquiry { scope, model, fate, .. } = inquiry;
        let readers = self.readers(model, tuple.to, Some(target))?.ok_or(Unchecked)?;
        let marks = self.state.stores.label_in(inquiry.store, tuple.to);
        let blocks = !marks.can_grant || readers.relations.iter().any(|it| it.subtracts);
        if fate == Fate::Written && !blocks {
            return Ok(false);
        }
        let linked = if fate == Fate::Written { self.state } else { self.before };
        // A request that moves the object means its new place to give access.
        let links = self.state.tuples(Relation::Links, tuple.action, tuple.to).map(Edge::at_home);
        let new_links = links.filter(|&it| it != tuple && !self.before.contains(it));
        let new_links = Vec::from_iter(new_links.map(|it| spelling(self.state, it)));
        let mut is_doubtful = false;
        for member in members(linked, model, target, tuple.from)? {
            let user = member.user();
            let is_in = |state, link: Tuple<'_>| {
                let relation = relation_of(model, target);
                Ok(check(state, scope, Tuple { user, relation, object: link.user.object })?.allowed)
            };
            let was_in = is_in(linked, spelled)?;
            let mut loses = was_in && fate != Fate::Written;
            for link in &new_links {
                loses = loses && !is_in(self.state, link.tuple())?;
            }
            // As with a userset, a tombstone may have blocked somebody who was not in.
            if loses || (marks.can_deny && (was_in || fate == Fate::Removed)) {
                let inquiry = Inquiry {
                    user,
                    is_member: !loses,
                    goes_on: true,
                    via: Some(target),
                    ..inquiry
                };
                is_doubtful |= self.follow(inquiry, &readers, tuple, spelled)?.is_doubtful;
            }
        }
        Ok(is_doubtful)
    }

    /// A block counts for each person in its userset. Nothing lists those of a wildcard.
    fn follow_members(
        &mut self,
        inquiry: Inquiry<'_>,
        readers: &Readers,
        tuple: Edge,
        spelled: Tuple<'_>,
    ) -> Result<(), Unchecked> {
        let relation = spelled.user.relation.ok_or(Unchecked)?;
        let userset = format!("{}#{relation}", spelled.user.object.kind);
        let userset = inquiry.model.plan().definition(&userset).ok_or(Unchecked)?;
        for member in members(self.state, inquiry.model, userset, from_user(tuple).from)? {
            let user = member.user();
            // Whoever is in the userset only by a tombstone fails this check, yet was blocked.
            let membership = Tuple { user, relation, object: spelled.user.object };
            if inquiry.fate == Fate::Removed
                || check(self.state, inquiry.scope, membership)?.allowed
            {
                let inquiry = Inquiry { user, is_member: true, via: Some(userset), ..inquiry };
                self.follow(inquiry, readers, tuple, spelled)?;
            }
        }
        Ok(())
    }

    /// Whatever denies one spelling of a person denies them all, so each has its own inquiry.
    fn follow(
        &mut self,
        inquiry: Inquiry<'_>,
        readers: &Readers,
        tuple: Edge,
        spelled: Tuple<'_>,
    ) -> Result<Progress, Unchecked> {
        let mut progress = self.follow_spelling(inquiry, readers, tuple, spelled)?;
        for id in &self.other_spellings(inquiry, tuple)? {
            let user = User { object: Object { id, ..inquiry.user.object }, relation: None };
            let is_member = inquiry.is_member || inquiry.via.is_none();
            let inquiry = Inquiry { user, is_member, is_respelled: true, ..inquiry };
            progress.is_doubtful |=
                self.follow_spelling(inquiry, readers, tuple, spelled)?.is_doubtful;
        }
        Ok(progress)
    }

    /// Those of the inquiry's user that `tuple` bears on, unless their claims are made already.
    fn other_spellings(&self, inquiry: Inquiry<'_>, tuple: Edge) -> Result<Vec<String>, Unchecked> {
        let Inquiry { store, fate, user, via, goes_on, .. } = inquiry;
        let state = self.state;
        let moves_a_denial = matches!(fate, Fate::Written | Fate::Removed)
            && state.stores.label_in(store, tuple.to).can_deny;
        let is_person =
            user.object.kind == "user" && user.relation.is_none() && !user.is_wildcard();
        if !(goes_on && is_person && (moves_a_denial || via.is_some())) {
            return Ok(Vec::new());
        }
        let own = state.known(Space::Subject, &user.object.subject());
        let others = own.into_iter().flat_map(|it| state.other_spellings(it));
        // No check can name the subject `user:ana`.
        let names = others.map(|it| state.name(Space::Subject, it)).filter(|it| !it.contains(':'));
        let names = Vec::from_iter(names.take(MAX_CASES + 1));
        unchecked_if(names.len() > MAX_CASES).map(|()| names)
    }

    fn follow_spelling(
        &mut self,
        inquiry: Inquiry<'_>,
        readers: &Readers,
        tuple: Edge,
        spelled: Tuple<'_>,
    ) -> Result<Progress, Unchecked> {
        let mut progress = Progress::default();
        let mut gains = Vec::new();
        self.state.glance(readers.relations.len());
        unchecked_if(self.state.is_exhausted())?;
        for &reader in &readers.relations {
            let inquiry =
                Inquiry { is_lifted: readers.lifted.contains(&reader.definition), ..inquiry };
            gains.extend(self.relation(inquiry, &mut progress, reader, tuple, spelled)?);
        }
        if !inquiry.is_member && !inquiry.is_respelled {
            // The finding of a lock-out names no check, and so is taken to be about the tuple's own user.
            gains.retain(|it| it.prover.suspended.is_none() || inquiry.user == spelled.user);
            self.report_denial(inquiry, gains, spelled.relation);
        }
        if inquiry.goes_on {
            self.follow_onward(inquiry, readers, &mut progress)?;
            self.follow_to_rows(inquiry, &progress)?;
            self.note_skipped(inquiry, &progress, tuple.to);
        }
        Ok(progress)
    }

    /// Has older models answer for the objects on which the user's loss was not checked.
    fn note_skipped(&mut self, inquiry: Inquiry<'_>, progress: &Progress, label: Id) {
        let Inquiry { change, store, model, user, via, .. } = inquiry;
        let is_block = inquiry.fate == Fate::Written;
        let skips_stored = progress.is_narrowed;
        let may_be_renamed = inquiry.takes(is_block);
        if store.models.len() > 1
            && (is_block || !inquiry.is_member)
            && !progress.seen.is_empty()
            && (skips_stored || self.leaves(model).is_some())
        {
            self.state.glance(model.labels.len() / 16);
            self.note_effect(change, &store.id, || {
                let label = model.labels.iter().position(|&it| it == label.0);
                let leaf = Leaf { label: label.expect("the model reads it"), via };
                Effect::Beyond(
                    Named::of(user),
                    Loss { leaf, is_block, skips_stored, may_be_renamed },
                )
            });
        }
    }

    /// Follows the relations that have moved to other objects: all of them while they are few, and
    /// after that only those on the user's ways.
    fn follow_onward(
        &mut self,
        inquiry: Inquiry<'_>,
        readers: &Readers,
        progress: &mut Progress,
    ) -> Result<(), Unchecked> {
        let mut ways = None::<Ways>;
        let mut followed = 0;
        let mut most = FOLLOWED_AT_FIRST;
        while let Some(&moved) = progress.onward.front() {
            unchecked_if(self.state.is_exhausted())?;
            let tuples = match &ways {
                Some(ways) => ways.from(moved.object),
                None => self.tuples_that_name(inquiry, moved.object, most + 1),
            };
            if ways.is_none() && followed + tuples.len() > most {
                let states = [self.before, self.state];
                ways = Ways::of(
                    states,
                    inquiry.model,
                    inquiry.user,
                    readers,
                    READS_PER_FOLLOWED * most,
                );
                progress.is_narrowed = ways.is_some();
                most *= GROWTH;
                continue;
            }
            progress.onward.pop_front();
            followed += tuples.len();
            self.state.glance(tuples.len());
            tuples.into_iter().try_for_each(|it| self.go_through(inquiry, progress, moved, it))?;
        }
        Ok(())
    }

    /// Reports one of the relations that the user was meant to gain, if it is denied unexpectedly.
    fn report_denial(&mut self, inquiry: Inquiry<'_>, gains: Vec<Checked<'_>>, own: &str) {
        // One of several permissions that still lacks something else is no surprise.
        let is_met = gains.iter().any(|it| it.allowed && it.question.relation != own);
        let is_unmet = inquiry.fate == Fate::Written && !is_met;
        let denied =
            gains.into_iter().filter(|it| !it.allowed && (is_unmet || it.prover.is_barred()));
        if let Some(checked) = denied.min_by_key(|it| !it.prover.is_barred()) {
            self.report(inquiry.change, inquiry.model, checked, |it| &mut it.still_denied);
        }
    }

    /// The tuples of the store whose user is `object`, or one of its usersets. For a removal, they
    /// include those that the same request removes. They are all, unless they are `most` or more.
    fn tuples_that_name(&self, inquiry: Inquiry<'_>, object: Id, most: usize) -> BTreeSet<Edge> {
        let is_in_store =
            |it: &Id| self.state.stores.label_in(inquiry.store, *it).store == inquiry.store.id;
        let states =
            [self.state].into_iter().chain((inquiry.fate != Fate::Written).then_some(self.before));
        let tuples = states.flat_map(|state| {
            NAMING
                .into_iter()
                .flat_map(move |it| state.tuples_if(it, object, is_in_store))
                .take(most)
        });
        tuples.map(Edge::at_home).collect()
    }

    /// Follows a relation that has `moved` to the object of a `tuple` that names its own.
    fn go_through(
        &mut self,
        inquiry: Inquiry<'_>,
        progress: &mut Progress,
        moved: Moved,
        tuple: Edge,
    ) -> Result<(), Unchecked> {
        let readers = self.readers(inquiry.model, tuple.to, Some(moved.definition))?;
        let Some(readers) = readers.filter(|it| !it.relations.is_empty()) else { return Ok(()) };
        let spelling = spelling(self.state, inquiry.store.as_own(tuple));
        let spelled = spelling.tuple();
        // As with `leave`, a larger group that the user still belongs to does not count.
        let is_nesting = spelled.user.object.kind == spelled.object.kind
            && spelled.user.relation == Some(spelled.relation);
        let question = Tuple { user: inquiry.user, ..spelled };
        if is_nesting
            && inquiry.fate != Fate::Written
            && !moved.subtracts
            && check(self.state, inquiry.scope, question)?.allowed
        {
            return Ok(());
        }
        for &reader in &readers.relations {
            let is_lifted = (moved.subtracts && reader.subtracts)
                || readers.lifted.contains(&reader.definition);
            let inquiry = Inquiry { is_lifted, ..inquiry };
            let reader = Reader { subtracts: reader.subtracts != moved.subtracts, ..reader };
            self.relation(inquiry, progress, reader, tuple, spelled)?;
        }
        Ok(())
    }

    /// Checks one relation on the object of `tuple`, and reports access that remains or that a
    /// removal gave. Returns the check if the user was meant to gain that relation.
    fn relation<'q>(
        &mut self,
        inquiry: Inquiry<'q>,
        progress: &mut Progress,
        Reader { definition, subtracts, is_followed }: Reader,
        tuple: Edge,
        Tuple { object, .. }: Tuple<'q>,
    ) -> Result<Option<Checked<'q>>, Unchecked> {
        let Inquiry { change, scope, model, fate, user, .. } = inquiry;
        if subtracts && fate == Fate::Tombstone {
            return Ok(None);
        }
        if subtracts && (user.relation.is_some() || user.is_wildcard()) {
            progress.blocks_many = true;
            return Ok(None);
        }
        let is_gain = (fate == Fate::Written) != subtracts;
        let question = Tuple { user, relation: relation_of(model, definition), object };
        let checked = check(self.state, scope, question)?;
        let moved = Moved { object: from_user(tuple).action, definition, subtracts };
        // A tuple that denies another spelling is not allowed to it.
        let has_moved = checked.allowed == is_gain || (inquiry.is_respelled && is_gain);
        if is_followed && has_moved && progress.seen.insert(moved) {
            progress.onward.push_back(moved);
        }
        let may_lift = inquiry.is_lifted && inquiry.goes_on && fate == Fate::Written;
        match (is_gain, checked.allowed) {
            (true, true) if may_lift && !check(self.before, scope, question)?.allowed => {
                self.report(change, model, checked, |it| &mut it.now_allowed);
            }
            _ if !subtracts && inquiry.is_member => {}
            _ if !subtracts && inquiry.is_only_subtracted => {
                progress.is_doubtful |= !is_gain && checked.allowed;
                if !is_gain && !checked.allowed {
                    self.note_effect(change, scope.store, || Effect::lapse(question));
                }
            }
            (false, false) => {
                self.note_effect(change, scope.store, || Effect::denial(question, inquiry.written))
            }
            (false, true) => self.report(change, model, checked, |it| &mut it.still_allowed),
            (true, true)
                if fate == Fate::Removed && !check(self.before, scope, question)?.allowed =>
            {
                self.report(change, model, checked, |it| &mut it.now_allowed);
            }
            (true, _) => return Ok(Some(checked)),
        }
        Ok(None)
    }
}

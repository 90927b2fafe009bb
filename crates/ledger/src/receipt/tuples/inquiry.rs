//! Follows one tuple to every relation that it bears on, on its own object and beyond.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashSet;
use inforce_api::Finding;
use inforce_index::relate::Scope;
use inforce_index::{Edge, Id, Relation};
use inforce_model::{Reader, Readers, Tuple, User};

use super::members::members;
use super::{Checked, Judge, Unchecked, check, relation_of, unchecked_if};
use crate::reads::from_user;
use crate::receipt::overlay::Overlay;
use crate::stores::Model;
use crate::stores::proof::spelling;

/// What is asked about a tuple that a change wrote, or asked to remove.
#[derive(Clone, Copy)]
struct Inquiry<'a> {
    change: u32,
    scope: Scope<'a>,
    model: &'a Model,
    fate: Fate,
    /// No model says whether a relation that is only ever subtracted is a block, or a permission too.
    is_only_subtracted: bool,
    /// Whether to follow the tuple to other objects.
    goes_on: bool,
    /// The tuple's user, or else somebody in that userset.
    user: User<'a>,
    /// If it is the latter, only the relations that subtract the tuple are of interest.
    is_member: bool,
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
struct Progress {
    /// The relations that have moved, and that count on other objects.
    onward: VecDeque<Moved>,
    seen: HashSet<Moved>,
    /// A relation subtracts the tuple, whose user stands for many people.
    blocks_many: bool,
    is_doubtful: bool,
}

/// A relation on an object, and whether it subtracts the inquiry's tuple.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Moved {
    object: Id,
    definition: usize,
    subtracts: bool,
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
    /// Judges a tuple on its own object, and on others too if it `goes_on`.
    pub(super) fn tuple(
        &mut self,
        change: u32,
        tuple: Edge,
        is_written: bool,
        goes_on: bool,
    ) -> Result<(), Unchecked> {
        let state = self.state;
        unchecked_if(!state.step())?;
        let marks = &state.stores.labels[&tuple.to.0];
        let Some(store) = state.stores.by_id.get(&marks.store) else { return Ok(()) };
        let Some(model) = store.model(None) else { return Ok(()) };
        let spelling = spelling(state, tuple);
        let spelled = spelling.tuple();
        let scope = Scope::new(&marks.store);
        let fate = Fate::of(state, tuple, is_written);
        let Some(readers) = self.readers(model, tuple.to, None)? else {
            if !is_written {
                self.expect_denial(change, scope, model, spelled)?;
            }
            // A check that is pinned to an older model may read the tuple.
            return unchecked_if(fate != Fate::Absent && store.models.len() > 1);
        };
        let inquiry = Inquiry {
            change,
            scope,
            model,
            fate,
            is_only_subtracted: marks.can_deny && !marks.can_grant,
            goes_on,
            user: spelled.user,
            is_member: false,
        };
        let followed = self.follow(inquiry, &readers, tuple, spelled).and_then(|progress| {
            if progress.blocks_many {
                self.follow_members(inquiry, &readers, tuple, spelled)?;
            }
            // A link decides the access of everybody who has any on the object that it names.
            unchecked_if(readers.are_links && (!is_written || marks.is_block()))?;
            Ok(progress)
        });
        if followed.is_err() && fate == Fate::Removed && marks.can_deny {
            self.receipt.now_allowed.push(Finding::bare(change));
        }
        unchecked_if(followed?.is_doubtful)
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
        for member in members(self.state, inquiry.scope.store, from_user(tuple).from)? {
            let user = User::parse(&member).map_err(|_| Unchecked)?;
            // Whoever is in the userset only by a tombstone fails this check, yet was blocked.
            let membership = Tuple { user, relation, object: spelled.user.object };
            if inquiry.fate == Fate::Removed
                || check(self.state, inquiry.scope, membership)?.allowed
            {
                self.follow(Inquiry { user, is_member: true, ..inquiry }, readers, tuple, spelled)?;
            }
        }
        Ok(())
    }

    fn follow(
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
            gains.extend(self.relation(inquiry, &mut progress, reader, tuple, spelled)?);
        }
        if !inquiry.is_member {
            self.report_denial(inquiry, gains, spelled.relation);
        }
        while let Some(moved) = progress.onward.pop_front().filter(|_| inquiry.goes_on) {
            for tuple in self.tuples_that_name(inquiry, moved.object) {
                self.go_through(inquiry, &mut progress, moved, tuple)?;
            }
        }
        Ok(progress)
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
    /// include those that the same request removes.
    fn tuples_that_name(&self, inquiry: Inquiry<'_>, object: Id) -> BTreeSet<Edge> {
        let states =
            [self.state].into_iter().chain((inquiry.fate != Fate::Written).then_some(self.before));
        let tuples = states.flat_map(|state| {
            let shares = state.edges(Relation::Shares, object).filter_map(Edge::reversed);
            state.edges(Relation::Objects, object).chain(shares)
        });
        tuples
            .filter(|it| self.state.stores.labels[&it.to.0].store == inquiry.scope.store)
            .collect()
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
        let spelling = spelling(self.state, tuple);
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
        if is_followed && checked.allowed == is_gain && progress.seen.insert(moved) {
            progress.onward.push_back(moved);
        }
        match (is_gain, checked.allowed) {
            _ if !subtracts && inquiry.is_member => {}
            _ if !subtracts && inquiry.is_only_subtracted => {
                progress.is_doubtful |= !is_gain && checked.allowed
            }
            (false, false) => {}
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

//! A pinned state with a batch's steps laid over it, and a budget for reading the result.

use std::cell::Cell;

use inforce_api::DEACTIVATED;
use inforce_index::people::NewSpelling;
use inforce_index::relate::{Source, Terms, plan};
use inforce_index::{Damaged, Edge, Id, Probe, Relation, Space, View};

use crate::TupleKey;
use crate::batch::{Presence, Preview, Step};
use crate::case::people::new_spelling;
use crate::id_set::IdSet;
use crate::reads::name_of;
use crate::stores::Stores;
use crate::stores::proof::Speller;

/// Looking again at an edge that a search has remembered costs about this fraction of reading it.
const GLANCES_PER_STEP: usize = 16;

pub(super) struct Overlay<'a> {
    pub(super) before: View<'a>,
    /// The reverse of `before`, if the receipt needs it.
    reverse: Option<View<'a>>,
    pub(super) stores: &'a Stores,
    /// The batch, unless this is the state before it.
    batch: Option<&'a Preview<'a>>,
    /// The last step on each edge, sorted. By relation, so that an import's grants slow no walk.
    assigned: [&'a [Step]; Relation::ALL.len()],
    /// The edges that those steps leave present, and their reverses, sorted likewise.
    added: [Vec<Edge>; Relation::ALL.len()],
    /// The sets whose old edges need not be read, since all of them are gone.
    emptied: [IdSet; Relation::ALL.len()],
    /// How many more edges may be read. At 0 every list ends early.
    steps: Cell<usize>,
    /// How many more remembered edges may be looked at. They have a budget of their own, so that
    /// the changes of a burst, which share their groups, keep all their steps for reading.
    glances: Cell<usize>,
    /// The most that any search is allowed.
    max_steps: usize,
    /// What a check reads for the terms of a tuple that has a condition.
    terms: Result<Terms, Damaged>,
}

impl<'a> Overlay<'a> {
    /// The state `before`, as it is.
    pub(super) fn new(before: View<'a>, reverse: Option<View<'a>>, stores: &'a Stores) -> Self {
        Self {
            before,
            reverse,
            stores,
            batch: None,
            assigned: Default::default(),
            added: Default::default(),
            emptied: Default::default(),
            steps: Cell::new(usize::MAX),
            glances: Cell::new(usize::MAX),
            max_steps: usize::MAX,
            terms: Err(Damaged),
        }
    }

    /// Leaves each condition undecided, so that a check allows only what it would in any context.
    pub(super) fn in_any_context(self) -> Self {
        Self { terms: Ok(Terms::UNDECIDED), ..self }
    }

    /// The same state after a batch.
    pub(super) fn after(&self, batch: &'a Preview<'a>) -> Self {
        let mut after = Self::new(self.before, self.reverse, self.stores);
        after.batch = Some(batch);
        let offboarded = batch.offboarded.iter().map(|&(_, it)| (Relation::Grants, it));
        for (relation, owner) in offboarded.chain(batch.ended_sets.keys().copied()) {
            after.emptied[relation as usize].insert(owner);
        }
        for steps in batch.last.chunk_by(|one, other| one.edge.relation == other.edge.relation) {
            after.assigned[steps[0].edge.relation as usize] = steps;
        }
        for step in batch.last.iter().filter(|step| step.outcome.is_some()) {
            // No search reads new grants from their resource.
            let reversed = step.edge.reversed().filter(|it| it.relation != Relation::Holders);
            for edge in [step.edge].into_iter().chain(reversed) {
                after.added[edge.relation as usize].push(edge);
            }
        }
        let subjects = batch.fresh.iter().filter(|it| it.0 == Space::Subject);
        let spellings = subjects.filter_map(|(_, id, name)| new_spelling(self.before, id, name));
        for edge in NewSpelling::edges(spellings.collect()) {
            after.added[edge.relation as usize].push(edge);
        }
        after.added.iter_mut().for_each(|edges| edges.sort_unstable());
        after
    }

    /// The reverse of the state before the request.
    pub(super) fn reverse(&self) -> View<'a> {
        self.reverse.expect("the baseline pins it for every change that needs it")
    }

    /// When an edge that is there expires, if it does.
    pub(super) fn expiry(&self, edge: Edge) -> Option<u64> {
        self.assignment(edge).map_or_else(|| self.before.expiry(edge), |it| it?.expiry())
    }

    pub(super) fn contains(&self, edge: Edge) -> bool {
        self.assignment(edge).map_or_else(|| self.before.contains(edge), |it| it.is_some())
    }

    pub(super) fn is_suspended(&self, subject: Id) -> bool {
        self.first_from(Edge::suspension(subject)).is_some()
    }

    /// The other subjects that are the same person.
    pub(super) fn other_spellings(&self, subject: Id) -> impl Iterator<Item = Id> {
        let first = Edge::spelling_of(subject, Id(0));
        // Nearly every name has none, and that costs no step.
        let stored = self.before.probe(first).and_then(Probe::edge);
        let person = stored.or_else(|| self.added_from(first).next());
        let listed = person
            .into_iter()
            .flat_map(|it| self.edges_while(Edge::spelling(it.to, Id(0)), |_| true));
        let others = listed.map(|it| it.action);
        others.filter(move |&it| it != subject && !self.before.hides(Space::Subject, it))
    }

    /// Whether `subject` has a grant, a tuple, or a group other than the deactivated.
    pub(super) fn holds_anything(&self, subject: Id) -> bool {
        self.has_grant_or_group(subject)
            || (self.may_have(subject, &[Relation::Objects])
                && self.edges(Relation::Objects, subject).any(|it| !self.contains(it.tombstone())))
    }

    fn has_grant_or_group(&self, subject: Id) -> bool {
        let is_lock = |group| self.known(Space::Subject, DEACTIVATED) == Some(group);
        self.may_have(subject, &[Relation::Grants, Relation::Groups])
            && (self.edges(Relation::Grants, subject).next().is_some()
                || self.edges(Relation::Groups, subject).any(|edge| !is_lock(edge.to)))
    }

    /// False only if `subject` has no edge of these `relations`, which are all in one index. Most
    /// subjects lack most kinds of edge, and one read shows that far sooner than a search of each set.
    pub(super) fn may_have(&self, subject: Id, relations: &[Relation]) -> bool {
        let view = if is_in_index(relations[0]) { self.before } else { self.reverse() };
        debug_assert!(relations.iter().all(|&it| is_in_index(it) == is_in_index(relations[0])));
        !view.stores_none(Space::Subject, subject, relations) || self.gives(subject, relations)
    }

    /// Whether the batch leaves `subject` with an edge of these `relations` that it has written.
    pub(super) fn gives(&self, subject: Id, relations: &[Relation]) -> bool {
        let first = |relation| Edge::link(relation, subject, Id(0));
        relations.iter().any(|&it| self.added_from(first(it)).next().is_some())
    }

    /// Whether `subject` holds anything but blocks. One that missed has put its name in use.
    pub(super) fn holds_more_than_blocks(&self, subject: Id) -> bool {
        let is_confined = self.stores.is_confined;
        let can_grant = |label: &Id| {
            self.stores.labels[&label.0].can_grant
                && (!is_confined || self.stores.readers(*label).next().is_some())
        };
        let mut tuples = self.tuples_if(Relation::Objects, subject, can_grant);
        (!is_confined && self.has_grant_or_group(subject))
            || tuples.any(|it| !self.contains(it.tombstone()))
    }

    pub(super) fn is_block(&self, key: TupleKey<'_>) -> bool {
        let home = self.stores.home(self.before, key);
        home.is_some_and(|home| self.stores.labels[&home.label.0].is_block())
    }

    pub(super) fn edges(&self, relation: Relation, from: Id) -> impl Iterator<Item = Edge> {
        self.edges_while(Edge::link(relation, from, Id(0)), |_| true)
    }

    /// A receipt goes without the reverse index only if no resource that it asks about has children.
    pub(super) fn children(&self, of: Id) -> impl Iterator<Item = Id> {
        let links = self.reverse.map(|_| self.edges(Relation::Children, of));
        links.into_iter().flatten().map(|edge| edge.to)
    }

    /// The labels of the tuples in one set, without reading those tuples.
    pub(super) fn labels(&self, relation: Relation, from: Id) -> impl Iterator<Item = Id> {
        let first = move |label| Some(self.first_from(Edge::link(relation, from, Id(label)))?.to);
        std::iter::successors(first(0), move |label| first(label.0 + 1))
    }

    /// The labels of the tuples whose object is `object`.
    pub(super) fn labels_on(&self, object: Id) -> impl Iterator<Item = Id> {
        [Relation::Users, Relation::Usersets]
            .into_iter()
            .flat_map(move |it| self.labels(it, object))
    }

    /// At least the labels that one set had before the request. Unlike [`Self::labels`], it walks
    /// no tuples that await a sweep.
    pub(super) fn possible_labels(&self, relation: Relation, from: Id) -> impl Iterator<Item = Id> {
        let first = move |label: u32| {
            let first = Edge::link(relation, from, Id(label));
            let probe = self.region_of(first)?.probe(first).filter(|_| self.step())?;
            let (Probe::Counts(edge) | Probe::AbsentUpTo(edge)) = probe;
            Some(edge.to)
        };
        std::iter::successors(first(0), move |label| first(label.0.checked_add(1)?))
    }

    /// The tuples of one label in one set.
    pub(super) fn tuples(
        &self,
        relation: Relation,
        from: Id,
        label: Id,
    ) -> impl Iterator<Item = Edge> {
        self.edges_while(Edge::link(relation, from, label), move |it| it.to == label)
    }

    /// Those of every label that `is_wanted`.
    pub(super) fn tuples_if(
        &self,
        relation: Relation,
        from: Id,
        is_wanted: impl Fn(&Id) -> bool,
    ) -> impl Iterator<Item = Edge> {
        let labels = self.labels(relation, from).filter(is_wanted);
        labels.flat_map(move |label| self.tuples(relation, from, label))
    }

    /// Whether the baseline has pinned the index that holds `relation`.
    pub(super) fn can_read(&self, relation: Relation) -> bool {
        is_in_index(relation) || self.reverse.is_some()
    }

    /// The edges of one set from `first` on, for as long as they are `wanted`: the old, then the new.
    pub(super) fn edges_while(
        &self,
        first: Edge,
        wanted: impl Fn(&Edge) -> bool + Copy,
    ) -> impl Iterator<Item = Edge> {
        let old = self.step().then(|| self.old_while(first, wanted)).into_iter().flatten();
        old.chain(self.added_from(first).take_while(move |edge| wanted(edge) && self.step()))
    }

    /// `first`, or else the next edge of its set.
    pub(super) fn first_from(&self, first: Edge) -> Option<Edge> {
        let probe = self.region_of(first).and_then(|view| view.probe(first));
        // The first read nearly always settles it, and costs far less than an iterator.
        let old = probe.filter(|_| self.step()).and_then(|probe| {
            let edge = probe.edge().filter(|&it| self.is_untouched(it));
            edge.or_else(|| self.old_while(first, |_| true).next())
        });
        old.into_iter().chain(self.added_from(first).next()).min()
    }

    pub(super) fn within(self, max_steps: usize) -> Self {
        Self { max_steps, ..self }
    }

    pub(super) fn allow_steps(&self, steps: usize) {
        self.steps.set(steps.min(self.max_steps));
        self.glances.set(self.steps.get().saturating_mul(GLANCES_PER_STEP));
    }

    /// Pays for going through `count` remembered items. The search ends once it cannot.
    pub(super) fn glance(&self, count: usize) {
        match self.glances.get().checked_sub(count) {
            Some(left) => self.glances.set(left),
            None => self.steps.set(0),
        }
    }

    /// Takes one step, if any is left.
    pub(super) fn step(&self) -> bool {
        self.steps.set(self.steps.get().saturating_sub(1));
        !self.is_exhausted()
    }

    /// Whether a list may have ended early, so that what was concluded from it does not count.
    pub(super) fn is_exhausted(&self) -> bool {
        self.steps.get() == 0
    }

    /// Whether a quick receipt has run out of steps that a full one would have had.
    pub(super) fn was_hurried(&self) -> bool {
        self.is_exhausted() && self.max_steps < usize::MAX
    }

    /// The id that has this name, if anything does.
    pub(super) fn known(&self, space: Space, name: &str) -> Option<Id> {
        self.before.id(space, name).or_else(|| self.batch?.fresh.id(space, name))
    }

    pub(super) fn name(&self, space: Space, id: Id) -> String {
        let fresh = self.batch.and_then(|it| it.fresh.name(space, id));
        fresh.map_or_else(|| name_of(self.before, space, id), str::to_owned)
    }

    fn old_while(&self, first: Edge, wanted: impl Fn(&Edge) -> bool) -> impl Iterator<Item = Edge> {
        let probes = self.region_of(first).into_iter().flat_map(move |it| it.probes_from(first));
        let edges = probes.map(Probe::edge);
        let edges = edges.take_while(move |edge| edge.as_ref().is_none_or(&wanted) && self.step());
        edges.flatten().filter(|&edge| self.is_untouched(edge))
    }

    /// Where the old edges of a set are, unless all of them are gone.
    fn region_of(&self, edge: Edge) -> Option<View<'a>> {
        let view = if is_in_index(edge.relation) { self.before } else { self.reverse() };
        (!self.is_emptied(edge)).then_some(view)
    }

    fn is_emptied(&self, edge: Edge) -> bool {
        self.emptied[edge.relation as usize].contains(edge.from)
    }

    fn added_from(&self, first: Edge) -> impl Iterator<Item = Edge> {
        let added = &self.added[first.relation as usize];
        let onward = &added[added.partition_point(|&edge| edge < first)..];
        onward.iter().copied().take_while(move |edge| edge.from == first.from)
    }

    /// What the batch says of a forward edge, if anything.
    fn assignment(&self, edge: Edge) -> Option<Presence> {
        let steps = self.assigned[edge.relation as usize];
        match steps.binary_search_by_key(&edge, |step| step.edge) {
            Ok(place) => Some(steps[place].outcome),
            Err(_) => self.is_emptied(edge).then_some(None),
        }
    }

    /// Whether the batch says nothing of an edge, in either direction.
    fn is_untouched(&self, edge: Edge) -> bool {
        let forward = if edge.relation.is_forward() { Some(edge) } else { edge.reversed() };
        forward.is_none_or(|edge| self.assignment(edge).is_none())
    }
}

/// Checks walk roles both ways, so the index itself has that one reverse relation.
fn is_in_index(relation: Relation) -> bool {
    relation.is_forward() || relation == Relation::Actions
}

/// It reads as damaged once the steps are used up, which ends the check. So it does at a tuple with
/// a condition, since a receipt has no context.
impl Source for Overlay<'_> {
    type Record = (Space, Id);

    fn find(&self, space: Space, name: &str) -> Result<Option<(Id, (Space, Id))>, Damaged> {
        Ok(self.known(space, name).map(|id| (id, (space, id))))
    }

    fn record(&self, space: Space, id: Id) -> Result<(Space, Id), Damaged> {
        Ok((space, id))
    }

    fn seek(&self, _: (Space, Id), first: Edge) -> Result<Option<Edge>, Damaged> {
        let found = self.first_from(first);
        if self.step() { Ok(found) } else { Err(Damaged) }
    }

    fn copy_name(&self, (space, id): (Space, Id), to: &mut Vec<u8>) {
        *to = self.name(space, id).into_bytes();
    }

    fn terms(&self, tuple: Edge) -> Result<Option<Terms>, Damaged> {
        let record = || self.known(Space::Action, &plan::terms_name(tuple));
        let Some(record) = self.stores.may_have_terms(tuple).then(record).flatten() else {
            return Ok(None);
        };
        let has_text = self.edges(Relation::Text, record).next().is_some();
        if self.is_exhausted() {
            return Err(Damaged);
        }
        has_text.then(|| self.terms.clone()).transpose()
    }
}

impl Speller for Overlay<'_> {
    fn name(&self, space: Space, id: Id) -> String {
        Overlay::name(self, space, id)
    }

    fn has(&self, edge: Edge) -> bool {
        self.contains(edge)
    }

    fn expiry(&self, tuple: Edge) -> Option<u64> {
        Overlay::expiry(self, tuple)
    }
}

//! A pinned state as it would be with another model as a store's newest, for the evaluator to read.

use std::cell::Cell;
use std::collections::BTreeSet;

use foldhash::HashMap;
use inforce_index::relate::plan::{self, Entry, ModelNumber};
use inforce_index::relate::{self, Scope, Source, Unanswerable, text};
use inforce_index::{Damaged, Edge, Id, Relation, Space};
use inforce_model::{Plan, Tuple};

use crate::Pin;
use crate::reads::name_of;
use crate::stores::queries::unanswerable;
use crate::stores::supply::relation_of;
use crate::stores::{Store, home_of, walk};

/// The records that writing the model would add, over those of the pin.
pub(super) struct Proposal<'a> {
    pub(super) pin: &'a Pin,
    pub(super) plan: &'a Plan,
    /// The id of each of the plan's labels.
    pub(super) labels: Vec<u32>,
    pub(super) store: &'a Store,
    /// The store's relations whose tuples come with each question.
    supplied: BTreeSet<String>,
    /// The added records take the ids from this one on.
    first_added: u32,
    names: Vec<String>,
    ids: HashMap<String, Id>,
    edges: BTreeSet<Edge>,
    /// Counts the reads that checks make.
    pub(super) reads: Cell<usize>,
}

impl<'a> Proposal<'a> {
    pub(super) fn new(pin: &'a Pin, store: &'a Store, plan: &'a Plan) -> Self {
        let view = pin.index.view();
        let mut this = Self {
            pin,
            plan,
            labels: Vec::new(),
            store,
            supplied: pin.stores.supplied(store),
            first_added: view.id_limit(Space::Action),
            names: Vec::new(),
            ids: HashMap::default(),
            edges: BTreeSet::new(),
            reads: Cell::new(0),
        };
        let number = ModelNumber::of(pin.stores.models_written);
        for label in &plan.labels {
            let known = store.label(view, &label.name);
            let id = known.unwrap_or_else(|| this.add(&plan::label_name(&store.id, &label.name)));
            this.labels.push(id.0);
            if known.is_none() && this.supplied.contains(relation_of(&label.name)) {
                this.edges.insert(Edge::supplied(id));
            }
            for name in &label.conditions {
                this.add_text(&plan::condition_name(number, id, name), &plan.conditions[name]);
            }
            if !label.is_unconditional {
                this.add(&plan::demand_name(number, id));
            }
        }
        let names = plan.definitions.iter().map(|it| plan::definition_name(number, &it.name));
        let definitions = Vec::from_iter(names.map(|name| this.add(&name).0));
        for (definition, &id) in plan.definitions.iter().zip(&definitions) {
            let steps = definition.steps.iter().map(|it| it.renumbered(&this.labels, &definitions));
            this.fill(Id(id), Vec::from_iter(steps.map(|it| it.encode())));
        }
        let record = this.add(&plan::store_name(&store.id));
        let uses = plan::Uses {
            conditions: true,
            supplied_links: !this.supplied.is_empty(),
            hidden_groups: store.narrow_prefix().is_some(),
        };
        this.fill(record, [plan::store_entry(record, Some(number), uses, false)]);
        this
    }

    /// What a check would answer.
    pub(super) fn relates(&self, question: Tuple<'_>) -> Result<bool, Unanswerable> {
        relate::check(self, Scope::new(&self.store.id), question, &mut ()).map_err(unanswerable)
    }

    /// The objects of the tuples that have this user, and the label at this place in the plan.
    pub(super) fn objects(&self, label: u32, user: Id) -> impl Iterator<Item = Id> + use<'a> {
        let relation = match home_of(&self.plan.labels[label as usize].name) {
            Relation::Objects => Relation::Objects,
            _ => Relation::Shares,
        };
        let first = Edge::link(relation, user, Id(self.labels[label as usize]));
        let pin = self.pin;
        let first = (user.0 < Id::LIMIT).then_some(first).into_iter();
        first.flat_map(move |first| pin.label_from(first)).map(|edge| edge.action)
    }

    /// The supplied relations that the definition at this place depends on.
    pub(super) fn supplied_below(&self, root: u32) -> impl Iterator<Item = &'a str> + use<'a, '_> {
        let labels = walk::labels_below(self.plan, root).map(|it| &self.plan.labels[it as usize]);
        labels.map(|it| relation_of(&it.name)).filter(|it| self.supplied.contains(*it))
    }

    fn add(&mut self, name: &str) -> Id {
        *self.ids.entry(name.to_owned()).or_insert_with(|| {
            self.names.push(name.to_owned());
            Id(self.first_added + self.names.len() as u32 - 1)
        })
    }

    fn add_text(&mut self, name: &str, text: &str) {
        let owner = self.add(name);
        for (nth, piece) in (0..).zip(text::pieces(text)) {
            let piece = self.add(&piece);
            self.edges.insert(text::edge(owner, nth, piece));
        }
    }

    fn fill(&mut self, record: Id, entries: impl IntoIterator<Item = Entry>) {
        self.edges.extend(plan::edges(record, entries));
    }

    fn added_name(&self, space: Space, id: Id) -> Option<&str> {
        let place = id.0.checked_sub(self.first_added).filter(|_| space == Space::Action)?;
        Some(&self.names[place as usize])
    }
}

impl Source for Proposal<'_> {
    type Record = (Space, Id);

    fn find(&self, space: Space, name: &str) -> Result<Option<(Id, (Space, Id))>, Damaged> {
        let added = if space == Space::Action { self.ids.get(name).copied() } else { None };
        let id = added.or_else(|| self.pin.index.view().id(space, name));
        Ok(id.map(|id| (id, (space, id))))
    }

    fn record(&self, space: Space, id: Id) -> Result<(Space, Id), Damaged> {
        Ok((space, id))
    }

    fn seek(&self, (space, id): (Space, Id), first: Edge) -> Result<Option<Edge>, Damaged> {
        self.reads.set(self.reads.get() + 1);
        // Any label may be one that this model is the first to subtract.
        if first == Edge::denial(id) {
            return Ok(Some(first));
        }
        if self.added_name(space, id).is_some() {
            let next = self.edges.range(first..).next().copied();
            return Ok(next.filter(|it| it.relation == first.relation && it.from == first.from));
        }
        // Only the labels that a written model follows have mirrors. The reverse index has them all.
        let relation = match first.relation {
            Relation::Links => Relation::Users,
            Relation::Nestings => Relation::Shares,
            other => other,
        };
        let found = self.pin.region(relation).edges_from(Edge { relation, ..first }).next();
        Ok(found.map(|edge| Edge { relation: first.relation, ..edge }))
    }

    fn copy_name(&self, (space, id): (Space, Id), to: &mut Vec<u8>) {
        let added = self.added_name(space, id).map(str::to_owned);
        *to = added.unwrap_or_else(|| name_of(self.pin.index.view(), space, id)).into_bytes();
    }
}

//! A source with the contextual tuples of one check laid over it.

use std::collections::{BTreeMap, BTreeSet};

use inforce_model::{ContextualTuple, MAX_CONTEXTUAL_TUPLES, Step, Tuple};

use super::conditions::{Terms, admits};
use super::plan::{self, Chosen};
use super::{Scope, Source, Stop, Unanswerable};
use crate::{Damaged, Edge, Id, Relation, Space};

/// It has each contextual tuple at its home, in its mirror and in reverse.
pub struct Overlay<'a, S> {
    below: &'a S,
    /// The subjects that only contextual tuples mention. Their ids start at [`Id::LIMIT`].
    strangers: Vec<String>,
    added: BTreeMap<Edge, Option<Terms>>,
    edges: BTreeSet<Edge>,
}

impl<'a, S: Source> Overlay<'a, S> {
    /// Fails unless the model would admit every contextual tuple of `scope` in a write.
    pub fn new(below: &'a S, scope: Scope<'_>) -> Result<Self, Stop> {
        let mut overlay = Self {
            below,
            strangers: Default::default(),
            added: Default::default(),
            edges: Default::default(),
        };
        let model = plan::choose(below, scope)?;
        let tuples = scope.contextual_tuples();
        if tuples.len() > MAX_CONTEXTUAL_TUPLES {
            return Err(Unanswerable::InvalidTuple.into());
        }
        let store = plan::store_id(below, model)?;
        for tuple in tuples {
            overlay.add(&store, model, tuple)?.ok_or(Unanswerable::InvalidTuple)?;
        }
        Ok(overlay)
    }

    fn add(
        &mut self,
        store: &str,
        model: Chosen,
        ContextualTuple { user, relation, object, condition }: &ContextualTuple,
    ) -> Result<Option<()>, Damaged> {
        let Ok(tuple) = Tuple::parse(user, relation, object) else { return Ok(None) };
        let Some(label) = self.label(store, model, tuple)? else { return Ok(None) };
        // A space in the name would pass the rest of it off as the context.
        let is_misnamed = condition.as_ref().is_some_and(|it| it.name.contains(' '));
        let terms = condition.as_ref().map(|it| Terms::new(&it.name, &it.context));
        if is_misnamed || !admits(self.below, model, label, terms.as_ref())? {
            return Ok(None);
        }
        let (relation, [from, to]) = Relation::home_of(tuple);
        let edge = Edge::tuple(relation, self.id(&from.subject())?, label, self.id(&to.subject())?);
        self.edges.extend([Some(edge), edge.mirrored(), edge.reversed()].into_iter().flatten());
        // Of two with the same three names, neither could be said to be the one that counts.
        Ok(self.added.insert(edge, terms.clone()).is_none_or(|other| other == terms).then_some(()))
    }

    /// The tuple's label, if a step of its relation reads it.
    fn label(&self, store: &str, model: Chosen, tuple: Tuple<'_>) -> Result<Option<Id>, Damaged> {
        let label = self.below.find(Space::Action, &plan::label_name(store, &tuple.label()))?;
        let relation = Some(tuple.relation);
        let definition = plan::definition(self.below, model.number, tuple.object.kind, relation)?;
        let (Some((wanted, _)), Some(definition)) = (label, definition) else { return Ok(None) };
        for nth in 1..plan::step(self.below, definition, 0)?.end().ok_or(Damaged)? {
            if let Step::Direct { label, .. }
            | Step::Wildcard { label, .. }
            | Step::Userset { label, .. }
            | Step::Groups { label, .. } = plan::step(self.below, definition, nth)?
                && Id(label) == wanted
            {
                return Ok(Some(wanted));
            }
        }
        Ok(None)
    }

    fn id(&mut self, name: &str) -> Result<Id, Damaged> {
        Ok(self.find(Space::Subject, name)?.map(|it| it.0).unwrap_or_else(|| {
            self.strangers.push(name.to_owned());
            Id(Id::LIMIT + self.strangers.len() as u32 - 1)
        }))
    }
}

impl<S: Source> Source for Overlay<'_, S> {
    /// A stranger has no record below.
    type Record = Option<S::Record>;

    fn find(&self, space: Space, name: &str) -> Result<Option<(Id, Self::Record)>, Damaged> {
        let stranger = || {
            let place = self.strangers.iter().position(|it| space == Space::Subject && it == name);
            place.map(|place| (Id(Id::LIMIT + place as u32), None))
        };
        Ok(self.below.find(space, name)?.map(|(id, record)| (id, Some(record))).or_else(stranger))
    }

    fn record(&self, space: Space, id: Id) -> Result<Self::Record, Damaged> {
        (id.0 < Id::LIMIT).then(|| self.below.record(space, id)).transpose()
    }

    fn seek(&self, record: Self::Record, first: Edge) -> Result<Option<Edge>, Damaged> {
        let stored = record.map(|record| self.below.seek(record, first)).transpose()?.flatten();
        let in_set = |it: &&Edge| (it.relation, it.from) == (first.relation, first.from);
        let added = self.edges.range(first..).next().filter(in_set);
        Ok(stored.into_iter().chain(added.copied()).min())
    }

    fn copy_name(&self, record: Self::Record, to: &mut Vec<u8>) {
        to.clear();
        record.inspect(|&record| self.below.copy_name(record, to));
    }

    fn terms(&self, tuple: Edge) -> Result<Option<Terms>, Damaged> {
        self.added.get(&tuple).cloned().map_or_else(|| self.below.terms(tuple), Ok)
    }

    fn is_tombstone(&self, home: Self::Record, tuple: Edge) -> Result<bool, Damaged> {
        let stored = home.filter(|_| !self.added.contains_key(&tuple));
        stored.map_or(Ok(false), |home| self.below.is_tombstone(home, tuple))
    }

    fn displaced(&self, tuple: Edge) -> Result<Option<Option<Terms>>, Damaged> {
        let record = self.added.get(&tuple).map(|_| self.record(Space::Subject, tuple.from));
        match record.transpose()?.flatten() {
            Some(record) if self.below.seek(record, tuple)? == Some(tuple) => {
                self.below.terms(tuple).map(Some)
            }
            _ => Ok(None),
        }
    }
}

//! A source with the contextual tuples and the links of one question laid over it.

use std::collections::{BTreeMap, BTreeSet};

use inforce_model::{
    ContextualTuple, MAX_CONTEXTUAL_TUPLES, MAX_LINKS, Object, Parameter, Tuple, WILDCARD,
};

use super::conditions::{Terms, admits};
use super::hidden::HiddenGroups;
use super::plan::{self, Chosen};
use super::{Scope, Source, Stop, Unanswerable};
use crate::people::NewSpelling;
use crate::{Damaged, Edge, Id, Relation, Space};

/// It has each tuple that is given at its home, in its mirror and in reverse.
pub struct Overlay<'a, S> {
    below: &'a S,
    /// The subjects that only those tuples mention. Their ids start at [`Id::LIMIT`].
    strangers: Vec<String>,
    added: BTreeMap<Edge, Option<Terms>>,
    edges: BTreeSet<Edge>,
    /// The labels and objects whose stored tuples give way to links.
    linked: BTreeSet<(Id, Id)>,
    hidden: HiddenGroups,
}

impl<S> Overlay<'_, S> {
    /// The same tuples over `below`. To be read, that must be the source that they were laid on.
    pub(super) fn over<T>(self, below: &T) -> Overlay<'_, T> {
        let Self { strangers, added, edges, linked, hidden, .. } = self;
        Overlay { below, strangers, added, edges, linked, hidden }
    }

    /// The name of a subject that only the given tuples mention.
    pub fn stranger(&self, id: Id) -> Option<&str> {
        self.strangers.get(id.0.checked_sub(Id::LIMIT)? as usize).map(String::as_str)
    }

    /// Whether a tuple is one of those that are given.
    pub fn is_given(&self, tuple: Edge) -> bool {
        self.edges.contains(&tuple)
    }
}

impl<'a, S: Source> Overlay<'a, S> {
    /// Fails unless the model would admit every contextual tuple and link of `scope` in a write.
    pub fn new(below: &'a S, scope: Scope<'_>) -> Result<Self, Stop> {
        let model = plan::choose(below, scope)?;
        let mut overlay = Self {
            below,
            strangers: Default::default(),
            added: Default::default(),
            edges: Default::default(),
            linked: Default::default(),
            hidden: HiddenGroups::of(below, model)?,
        };
        let Some(given) = scope.given else { return Ok(overlay) };
        if given.contextual_tuples.len() > MAX_CONTEXTUAL_TUPLES {
            return Err(Unanswerable::InvalidTuple.into());
        }
        let store = plan::store_id(below, model)?;
        for tuple in &given.contextual_tuples {
            overlay.add_contextual(&store, model, tuple)?.ok_or(Unanswerable::InvalidTuple)?;
        }
        let are_few = given.links.len() <= MAX_LINKS;
        for (relation, users) in given.links.iter() {
            let linked = if are_few { overlay.link(&store, model, relation, users)? } else { None };
            linked.ok_or_else(|| Unanswerable::InvalidLink(Parameter::new(relation)))?;
        }
        overlay.list_strangers()?;
        Ok(overlay)
    }

    /// A block that is given reaches the other spellings of its user too.
    fn list_strangers(&mut self) -> Result<(), Damaged> {
        let mut spellings = Vec::new();
        for (id, name) in (Id::LIMIT..).map(Id).zip(&self.strangers) {
            spellings.extend(NewSpelling::of(self.below, id, name)?);
        }
        self.edges.extend(NewSpelling::edges(spellings));
        Ok(())
    }

    fn add_contextual(
        &mut self,
        store: &str,
        model: Chosen,
        ContextualTuple { user, relation, object, condition }: &ContextualTuple,
    ) -> Result<Option<()>, Stop> {
        let Ok(tuple) = Tuple::parse(user, relation, object) else { return Ok(None) };
        let labels = self.labels(model, tuple.object, relation)?;
        let Some(label) = self.label(store, tuple, &labels)? else { return Ok(None) };
        // A space in the name would pass the rest of it off as the context.
        let is_misnamed = condition.as_ref().is_some_and(|it| it.name.contains(' '));
        if is_misnamed || (model.uses.supplied_links && plan::is_supplied(self.below, label)?) {
            return Ok(None);
        }
        self.add(
            model,
            tuple,
            label,
            condition.as_ref().map(|it| Terms::new(&it.name, &it.context)),
        )
    }

    /// Makes `users` all that there are in `spelled`, which is `type:id#relation`.
    fn link(
        &mut self,
        store: &str,
        model: Chosen,
        spelled: &str,
        users: &[String],
    ) -> Result<Option<()>, Stop> {
        let Some((name, relation)) = spelled.rsplit_once('#') else { return Ok(None) };
        let Some(object) = Object::parse(name).filter(|it| it.id != WILDCARD) else {
            return Ok(None);
        };
        let labels = self.labels(model, object, relation)?;
        self.hidden.are_not_among(&[object])?;
        let id = self.id(&object.subject())?;
        self.linked.extend(labels.iter().map(|&label| (label, id)));
        for user in users {
            let is_known =
                |name: &str| matches!(self.below.find(Space::Subject, name), Ok(Some(_)));
            let tuple = Tuple::parse_known([user, relation, name], &is_known).ok();
            let Some(tuple) = tuple.filter(|it| !it.user.is_wildcard()) else { return Ok(None) };
            let Some(label) = self.label(store, tuple, &labels)? else { return Ok(None) };
            let Some(()) = self.add(model, tuple, label, None)? else { return Ok(None) };
        }
        Ok((!labels.is_empty()).then_some(()))
    }

    fn add(
        &mut self,
        model: Chosen,
        tuple: Tuple<'_>,
        label: Id,
        terms: Option<Terms>,
    ) -> Result<Option<()>, Stop> {
        if !admits(self.below, model, label, terms.as_ref())? {
            return Ok(None);
        }
        self.hidden.are_not_among(&[tuple.user.object, tuple.object])?;
        let (relation, [from, to]) = Relation::home_of(tuple);
        let edge = Edge::tuple(relation, self.id(&from.subject())?, label, self.id(&to.subject())?);
        self.edges.extend([Some(edge), edge.mirrored(), edge.reversed()].into_iter().flatten());
        // Of two with the same three names, neither could be said to be the one that counts.
        Ok(self.added.insert(edge, terms.clone()).is_none_or(|other| other == terms).then_some(()))
    }

    /// The labels that `model` admits in one relation of `object`.
    fn labels(
        &self,
        model: Chosen,
        object: Object<'_>,
        relation: &str,
    ) -> Result<Vec<Id>, Damaged> {
        let definition = plan::definition(self.below, model.number, object.kind, Some(relation))?;
        let steps = definition.map(|it| plan::assignments(self.below, it)).transpose()?;
        Ok(steps.into_iter().flatten().map(|(label, _)| label).collect())
    }

    /// The tuple's label, if it is one of those that are `admitted`.
    fn label(&self, store: &str, tuple: Tuple<'_>, admitted: &[Id]) -> Result<Option<Id>, Damaged> {
        let label = self.below.find(Space::Action, &plan::label_name(store, &tuple.label()))?;
        let label = label.map(|it| plan::stored_label(self.below, it.0)).transpose()?;
        Ok(label.filter(|label| admitted.contains(label)))
    }

    fn id(&mut self, name: &str) -> Result<Id, Damaged> {
        Ok(self.find(Space::Subject, name)?.map(|it| it.0).unwrap_or_else(|| {
            self.strangers.push(name.to_owned());
            Id(Id::LIMIT + self.strangers.len() as u32 - 1)
        }))
    }

    /// The next stored edge that does not give way to links.
    fn seek_below(&self, record: S::Record, mut first: Edge) -> Result<Option<Edge>, Damaged> {
        while let Some(edge) = self.below.seek(record, first)? {
            let is_at_object = matches!(edge.relation, Relation::Usersets | Relation::Links);
            let object = if is_at_object { edge.from } else { edge.action };
            if !edge.relation.holds_tuples() || !self.has_links(edge.to, object) {
                return Ok(Some(edge));
            }
            first = if is_at_object {
                Edge::link(edge.relation, object, Id(edge.to.0 + 1))
            } else {
                Edge { action: Id(object.0 + 1), ..edge }
            };
        }
        Ok(None)
    }
}

/// A record below, or else a stranger's place.
type Record<S> = Result<<S as Source>::Record, usize>;

impl<S: Source> Source for Overlay<'_, S> {
    type Record = Record<S>;

    fn find(&self, space: Space, name: &str) -> Result<Option<(Id, Self::Record)>, Damaged> {
        let stranger = || {
            let place = self.strangers.iter().position(|it| space == Space::Subject && it == name);
            place.map(|place| (Id(Id::LIMIT + place as u32), Err(place)))
        };
        Ok(self.below.find(space, name)?.map(|(id, record)| (id, Ok(record))).or_else(stranger))
    }

    fn record(&self, space: Space, id: Id) -> Result<Self::Record, Damaged> {
        match id.0.checked_sub(Id::LIMIT) {
            Some(place) => Ok(Err(place as usize)),
            None => self.below.record(space, id).map(Ok),
        }
    }

    fn seek(&self, record: Self::Record, first: Edge) -> Result<Option<Edge>, Damaged> {
        let stored = record.map_or(Ok(None), |record| self.seek_below(record, first))?;
        let in_set = |it: &&Edge| (it.relation, it.from) == (first.relation, first.from);
        let added = self.edges.range(first..).next().filter(in_set);
        Ok(stored.into_iter().chain(added.copied()).min())
    }

    fn copy_name(&self, record: Self::Record, to: &mut Vec<u8>) {
        to.clear();
        match record {
            Ok(record) => self.below.copy_name(record, to),
            Err(place) => {
                to.extend(self.strangers.get(place).into_iter().flat_map(|it| it.bytes()))
            }
        }
    }

    fn terms(&self, tuple: Edge) -> Result<Option<Terms>, Damaged> {
        self.added.get(&tuple).cloned().map_or_else(|| self.below.terms(tuple), Ok)
    }

    fn is_tombstone(&self, home: Self::Record, tuple: Edge) -> Result<bool, Damaged> {
        let stored = home.ok().filter(|_| !self.added.contains_key(&tuple));
        stored.map_or(Ok(false), |home| self.below.is_tombstone(home, tuple))
    }

    fn displaced(&self, tuple: Edge) -> Result<Option<Option<Terms>>, Damaged> {
        let record = self.added.get(&tuple).map(|_| self.record(Space::Subject, tuple.from));
        match record.transpose()? {
            Some(Ok(record)) if self.below.seek(record, tuple)? == Some(tuple) => {
                self.below.terms(tuple).map(Some)
            }
            _ => Ok(None),
        }
    }

    fn has_links(&self, label: Id, object: Id) -> bool {
        self.linked.contains(&(label, object))
    }
}

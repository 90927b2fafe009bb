//! The stored and the contextual tuples of one scope, which can be followed in both directions.

use std::collections::BTreeSet;

use inforce_index::relate::{Overlay, Scope, Unanswerable};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Object, Parameter, Plan, Tuple};

use super::walk::labels_below;
use crate::Pin;
use crate::reads::name_of;
use crate::stores::queries::unanswerable;
use crate::stores::supply::relation_of;
use crate::stores::{Model, Store, home_of};

/// A label, one end of a tuple and the other.
type Half = (u32, Id, Id);

/// Labels are given by their places in `plan`.
pub(super) struct Graph<'a> {
    pin: &'a Pin,
    pub(super) store: &'a Store,
    pub(super) model: &'a Model,
    pub(super) plan: &'a Plan,
    /// Where each label's tuples are at home, and its id.
    labels: Vec<(Relation, Id)>,
    has_supplied: bool,
    /// The names that the index lacks. Their ids count up from [`Id::LIMIT`].
    strangers: Vec<String>,
    contextual_by_user: BTreeSet<Half>,
    contextual_by_object: BTreeSet<Half>,
}

impl<'a> Graph<'a> {
    pub(super) fn new(pin: &'a Pin, scope: Scope<'_>) -> Result<Self, Unanswerable> {
        let store = pin.store(scope.store)?;
        let model =
            store.model(scope.model).filter(|_| !store.is_closed).ok_or(Unanswerable::NoModel)?;
        Overlay::new(&pin.index.view(), scope).map_err(unanswerable)?;
        let plan = model.plan();
        let labels = plan.labels.iter().zip(model.label_ids());
        let labels = labels.map(|(label, &id)| (home_of(&label.name), Id(id))).collect();
        let mut graph = Self {
            pin,
            store,
            model,
            plan,
            labels,
            has_supplied: model.label_ids().iter().any(|id| pin.stores.labels[id].is_supplied),
            strangers: Default::default(),
            contextual_by_user: Default::default(),
            contextual_by_object: Default::default(),
        };
        for key in scope.given.iter().flat_map(|given| &given.contextual_tuples) {
            let tuple = Tuple::parse(&key.user, &key.relation, &key.object)?;
            let label = plan.label(&tuple.label()).ok_or(Unanswerable::InvalidTuple)? as u32;
            let user = graph.id(tuple.user.object);
            let object = graph.id(tuple.object);
            graph.contextual_by_user.insert((label, user, object));
            graph.contextual_by_object.insert((label, object, user));
        }
        Ok(graph)
    }

    /// Fails if the definition `root` depends on a supplied relation, whose tuples no node has.
    pub(super) fn is_whole_below(&self, root: u32) -> Result<(), Unanswerable> {
        if !self.has_supplied {
            return Ok(());
        }
        let labels = BTreeSet::from_iter(labels_below(self.plan, root));
        labels.into_iter().try_for_each(|label| self.is_stored(label))
    }

    /// Fails if `label` is supplied.
    pub(super) fn is_stored(&self, label: u32) -> Result<(), Unanswerable> {
        let label = &self.pin.stores.labels[&self.labels[label as usize].1.0];
        let missing = || Unanswerable::MissingLink(Parameter::new(relation_of(&label.name)));
        if label.is_supplied { Err(missing()) } else { Ok(()) }
    }

    pub(super) fn id(&mut self, object: Object<'_>) -> Id {
        let name = object.subject();
        self.pin.index.view().id(Space::Subject, &name).unwrap_or_else(|| {
            let known = self.strangers.iter().position(|it| **it == *name);
            let place = known.unwrap_or_else(|| {
                self.strangers.push(name.to_owned());
                self.strangers.len() - 1
            });
            Id(Id::LIMIT + place as u32)
        })
    }

    /// The subject that has this id, unless it is a group that no check of the store may name.
    pub(super) fn name(&self, id: Id) -> Option<String> {
        let name = match id.0.checked_sub(Id::LIMIT) {
            Some(place) => self.strangers[place as usize].clone(),
            None => name_of(self.pin.index.view(), Space::Subject, id),
        };
        (!self.store.hides(&name)).then_some(name)
    }

    /// The objects of the tuples of `label` that have this user.
    pub(super) fn objects(&self, label: u32, user: Id) -> impl Iterator<Item = Id> {
        let relations = [Relation::Objects, Relation::Shares];
        self.other_ends(label, user, relations, &self.contextual_by_user)
    }

    /// The users of the tuples of `label` that have this object.
    pub(super) fn users(&self, label: u32, object: Id) -> impl Iterator<Item = Id> {
        let relations = [Relation::Users, Relation::Usersets];
        self.other_ends(label, object, relations, &self.contextual_by_object)
    }

    /// Whether the tuple of `label` that has these ends is a tombstone, and not also contextual.
    pub(super) fn is_tombstone(&self, label: u32, user: Id, object: Id) -> bool {
        let (home, id) = self.labels[label as usize];
        let [from, to] = if home == Relation::Objects { [user, object] } else { [object, user] };
        !self.contextual_by_user.contains(&(label, user, object))
            && self.pin.index.view().contains(Edge::tuple(home, from, id, to).tombstone())
    }

    fn other_ends<'b>(
        &'b self,
        label: u32,
        end: Id,
        [of_plain_users, of_others]: [Relation; 2],
        contextual: &'b BTreeSet<Half>,
    ) -> impl Iterator<Item = Id> + 'b {
        let (home, id) = self.labels[label as usize];
        let relation = if home == Relation::Objects { of_plain_users } else { of_others };
        let first = (end.0 < Id::LIMIT).then_some(Edge::link(relation, end, id));
        let stored = first.into_iter().flat_map(|first| self.pin.label_from(first));
        let given = contextual.range((label, end, Id(0))..=(label, end, Id(u32::MAX)));
        stored.map(|edge| edge.action).chain(given.map(|&(.., other_end)| other_end))
    }
}

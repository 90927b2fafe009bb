//! What a [`Pin`] tells of stores, models and tuples.

use std::ops::Bound::{Excluded, Unbounded};

use inforce_api::{HeldTuple, ListedTuple, StoreInfo, StoreName, StoresPage, StoresQuery, time};
use inforce_index::relate::{
    self, Conditions, Overlay, Recorder, Scope, Source, Stop, Terms, Truth, Unanswerable, plan,
};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Tuple, TupleCondition};

use super::{Binding, Store, StoredTuple};
use crate::Pin;
use crate::pin::name_of;

impl Pin {
    /// The store that answers to this id or name.
    pub fn store(&self, store: &str) -> Result<&Store, Unanswerable> {
        self.stores.resolve(store)
    }

    /// The name of a store if that finds it, and otherwise its id.
    pub(crate) fn key_of(&self, store: &Store) -> StoreName {
        let key = if self.stores.answers_to_name(store) { &store.name } else { &store.id };
        key.parse().expect("names are validated before the log")
    }

    /// Whether any store has ever had a model, so that checks of grants may not be all there is.
    pub fn has_had_models(&self) -> bool {
        self.stores.models_written > 0
    }

    /// The stores whose ids come after this one, in that order.
    pub fn stores_after(&self, id: Option<&str>) -> impl Iterator<Item = &Store> + use<'_> {
        let after = id.map_or(Unbounded, |id| Excluded(id.to_owned()));
        self.stores.by_id.range((after, Unbounded)).map(|(_, store)| store)
    }

    /// One page of the stores.
    pub fn stores(&self, StoresQuery { store, after, limit }: &StoresQuery) -> StoresPage {
        let groups = |store: &Store| self.stores.bindings.get(&store.id).map(Binding::info);
        let info = |store: &Store| StoreInfo {
            answers_to_name: self.stores.answers_to_name(store),
            groups: groups(store),
            ..store.info()
        };
        let mut stores: Vec<_> = match store {
            Some(store) => {
                let is_next = |it: &&Store| after.as_ref().is_none_or(|after| *it.id > **after);
                self.stores.called(store).filter(is_next).take(limit.get() + 1).map(info).collect()
            }
            None => self.stores_after(after.as_deref()).take(limit.get() + 1).map(info).collect(),
        };
        let next = (stores.len() > limit.get()).then(|| stores[limit.get() - 1].id.clone());
        stores.truncate(limit.get());
        StoresPage { position: self.position, stores, next }
    }

    /// What a check under a model would answer. It runs the very code that workers run.
    pub fn relates(
        &self,
        scope: Scope<'_>,
        question: Tuple<'_>,
        recorder: &mut impl Recorder,
    ) -> Result<bool, Unanswerable> {
        relate::check(&self.index.view(), scope, question, recorder).map_err(unanswerable)
    }

    /// Whether exactly this tuple is stored or contextual, and has no condition or one that holds.
    /// For a tuple of a kind that the model does not have, that is all it asks.
    pub fn counts(&self, scope: Scope<'_>, tuple: Tuple<'_>) -> Result<bool, Unanswerable> {
        self.try_counts(scope, tuple).map_err(unanswerable)
    }

    fn try_counts(&self, scope: Scope<'_>, tuple: Tuple<'_>) -> Result<bool, Stop> {
        let view = self.index.view();
        let source = Overlay::new(&view, scope)?;
        let label =
            self.stores.find(scope.store).and_then(|store| store.label(view, &tuple.label()));
        let (relation, ends) = Relation::home_of(tuple);
        let [from, to] = ends.map(|end| source.find(Space::Subject, &end.subject()));
        let (Some(label), Some(from), Some(to)) = (label, from?, to?) else { return Ok(false) };
        let edge = Edge::tuple(relation, from.0, label, to.0);
        if source.seek(from.1, edge)? != Some(edge) {
            return Ok(false);
        }
        let mut conditions = Conditions::new(&source, scope)?;
        match conditions.holds(&source, from.1, edge)? {
            Truth::Failed => Err(conditions.failure().into()),
            truth => Ok(truth == Truth::Yes),
        }
    }

    /// The condition of a tuple that is given at its home.
    pub(crate) fn condition_of(&self, tuple: Edge) -> Option<TupleCondition> {
        let read = || Terms::read(&self.index.view(), tuple).expect("the index is intact");
        let terms = self.stores.may_have_terms(tuple).then(read)??;
        let (name, context) = terms.parts();
        let context = context.parse().expect("contexts are validated before the log");
        Some(TupleCondition { name: name.to_owned(), context })
    }

    /// The tuples of every store whose user is `subject`, or one of its usersets.
    pub fn tuples_of(&self, subject: &str) -> impl Iterator<Item = StoredTuple> {
        self.edges_at(subject, [Relation::Objects, Relation::Shares])
            .filter_map(|it| self.tuple(it))
    }

    /// The tuples of every store whose object is `subject`.
    pub fn tuples_on(&self, subject: &str) -> impl Iterator<Item = StoredTuple> {
        self.edges_at(subject, [Relation::Usersets, Relation::Users])
            .filter_map(|it| self.tuple(it))
    }

    /// The tombstones of every store whose user is `subject`, or one of its usersets.
    pub fn tombstones_of(&self, subject: &str) -> impl Iterator<Item = StoredTuple> {
        self.edges_at(subject, [Relation::Objects, Relation::Shares])
            .filter_map(|it| self.tombstone(it))
    }

    /// The tombstones of every store whose object is `subject`.
    pub fn tombstones_on(&self, subject: &str) -> impl Iterator<Item = StoredTuple> {
        self.edges_at(subject, [Relation::Usersets, Relation::Users])
            .filter_map(|it| self.tombstone(it))
    }

    fn tombstone(&self, edge: Edge) -> Option<StoredTuple> {
        self.is_tombstone(edge).then(|| self.stored(edge))?
    }

    /// Spells out the tuple that an edge holds, mirrors or reverses, unless it is a tombstone or its
    /// store is deleted.
    pub fn tuple(&self, edge: Edge) -> Option<StoredTuple> {
        self.stored(edge).filter(|it| !it.is_tombstone)
    }

    /// Whether the tuple that an edge holds, mirrors or reverses is a tombstone.
    pub(crate) fn is_tombstone(&self, edge: Edge) -> bool {
        let home = at_home(edge);
        self.stores.can_deny(home) && self.index.view().contains(home.tombstone())
    }

    /// Spells out a tuple or a tombstone, unless its store is deleted.
    pub(super) fn stored(&self, edge: Edge) -> Option<StoredTuple> {
        let home = at_home(edge);
        let marks = self.stores.labels.get(&home.to.0).filter(|label| !label.is_dead)?;
        let Edge { from: user, to: label, action: object, .. } = from_user(home);
        let is_bound = self.stores.is_bound(label)
            && self.index.view().contains(Edge::link(Relation::Groups, user, object));
        let name = |space, id| name_of(self.index.view(), space, id);
        let [user, object] = [user, object].map(|id| name(Space::Subject, id));
        let label = name(Space::Action, label);
        let (store, label) = label.strip_prefix(plan::RESERVED)?.split_once(':')?;
        let Tuple { user, relation, object } = Tuple::of_label(label, &user, &object)?;
        Some(StoredTuple {
            store: store.to_owned(),
            user: user.to_string(),
            relation: relation.to_owned(),
            object: object.to_string(),
            expires_unix_ms: self.expiries.get(&home).copied(),
            condition: self.condition_of(home),
            can_deny: marks.can_deny,
            can_grant: marks.can_grant,
            is_bound,
            is_tombstone: self.is_tombstone(home),
        })
    }

    /// A tuple of this state, as the API lists it.
    pub fn listed(&self, stored: StoredTuple) -> ListedTuple {
        let StoredTuple {
            user, relation, object, condition, can_deny, can_grant, is_bound, ..
        } = stored;
        let store = self.stores.find(&stored.store);
        let store = store.map_or(stored.store, |store| self.key_of(store).to_string());
        let expires_at = stored.expires_unix_ms.map(time);
        let tuple = HeldTuple { user, relation, object, expires_at, condition };
        ListedTuple { store, tuple, can_deny, can_grant, is_bound }
    }

    /// The tuple or tombstone that has the same store, user, relation and object as this one.
    pub fn find_tuple(&self, like: &StoredTuple) -> Option<StoredTuple> {
        let view = self.index.view();
        let home = self.stores.home(view, like.key())?;
        self.stored(home.edge(|end| view.id(Space::Subject, end)).filter(|&it| view.contains(it))?)
    }

    /// The edges of a forward and a reverse relation that leave `subject`.
    pub(crate) fn edges_at(
        &self,
        subject: &str,
        [forward, reverse]: [Relation; 2],
    ) -> impl Iterator<Item = Edge> + use<'_> {
        let (index, others) = (self.index.view(), self.reverse.view());
        let id = index.id(Space::Subject, subject).into_iter();
        id.flat_map(move |id| index.edges(forward, id).chain(others.edges(reverse, id)))
    }

    /// Whether only tuples mention this name, and it is not that of a `user`.
    pub(crate) fn is_mere_object(&self, id: Id, name: &[u8]) -> bool {
        let has = |relation: Relation| {
            let region = if relation.is_forward() { &self.index } else { &self.reverse };
            region.view().edges(relation, id).next().is_some()
        };
        let of_subjects =
            [Relation::Grants, Relation::Groups, Relation::Suspended, Relation::Members];
        !self.stores.is_empty()
            && (name.contains(&b'/') || name == b"*")
            && !of_subjects.into_iter().any(has)
    }
}

pub(super) fn unanswerable(stop: Stop) -> Unanswerable {
    match stop {
        Stop::Unanswerable(why) => why,
        Stop::Damaged => panic!("the index in this process's memory is damaged"),
    }
}

/// The tuple that an edge holds, mirrors or reverses.
fn at_home(edge: Edge) -> Edge {
    edge.reversed().filter(|_| !edge.relation.is_forward()).unwrap_or(edge.at_home())
}

/// A tuple's edge as it leaves the user.
pub(crate) fn from_user(edge: Edge) -> Edge {
    edge.reversed().filter(|_| edge.relation == Relation::Usersets).unwrap_or(edge)
}

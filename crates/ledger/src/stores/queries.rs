//! What a [`Pin`] tells of stores, models and tuples.

use std::ops::Bound::{Excluded, Unbounded};

use inforce_api::{HeldTuple, ListedTuple, StoreInfo, StoreName, StoresPage, StoresQuery, time};
use inforce_index::relate::{self, Recorder, Scope, Stop, Terms, Unanswerable};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Object, Tuple, TupleCondition};

use super::proof::spelling;
use super::{Model, Store, StoredTuple};
use crate::Pin;
use crate::reads::{from_user, prefetched};

impl Model {
    /// Whether a check can name `object`, which the state has, even if no tuple could. A typed name
    /// such as `user:ana` stands for its own object, and is not also the id of a user.
    pub(crate) fn can_name(&self, object: Object<'_>) -> bool {
        let is_type = |(kind, _)| self.plan().definition(kind).is_some();
        !(object.kind == "user" && object.id.split_once(':').is_some_and(is_type))
            && Object::parse_known(&object.to_string(), &|_| true) == Some(object)
    }
}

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

    /// What the API says of one of its stores.
    pub fn info(&self, store: &Store) -> StoreInfo {
        StoreInfo {
            answers_to_name: self.stores.answers_to_name(store),
            groups: self.stores.bound_groups(store),
            supplied: self.stores.supplied(store).into_iter().collect(),
            ..store.info()
        }
    }

    /// One page of the stores.
    pub fn stores(&self, StoresQuery { store, after, limit }: &StoresQuery) -> StoresPage {
        let info = |store| self.info(store);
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

    /// Whether some fact mentions this subject. To an owner, only their own stores have facts.
    pub fn knows_subject(&self, name: &str) -> bool {
        let view = self.index.view();
        view.id(Space::Subject, name).is_some_and(|id| {
            self.stores.shows_subject(name, |relation| {
                let first = move |label| {
                    Some(view.edges_from(Edge::link(relation, id, Id(label))).next()?.to)
                };
                std::iter::successors(first(0), move |label| first(label.0 + 1))
            })
        })
    }

    /// Reads the user, the relation and the object of a check.
    pub fn question<'a>(&self, names: [&'a str; 3]) -> Result<Tuple<'a>, Unanswerable> {
        Ok(Tuple::parse_known(names, &|it| self.knows_subject(it))?)
    }

    /// What a check under a model would answer. It runs the very code that workers run.
    pub fn relates(
        &self,
        scope: Scope<'_>,
        question: Tuple<'_>,
        recorder: &mut impl Recorder,
    ) -> Result<bool, Unanswerable> {
        // The evaluator finds its store in the index, which has them all.
        if self.is_confined() {
            self.store(scope.store)?;
        }
        relate::check(&self.index.view(), scope, question, recorder).map_err(unanswerable)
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
        let edges = self.edges_at(subject, [Relation::Usersets, Relation::Users]);
        let home = |edge: &Edge| (Space::Subject, edge.at_home().from);
        prefetched(self.index.view(), edges, home).filter_map(|it| self.tuple(it))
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
        (!self.is_tombstone(edge)).then(|| self.stored(edge))?
    }

    /// Whether the tuple that an edge holds, mirrors or reverses is a tombstone.
    pub(crate) fn is_tombstone(&self, edge: Edge) -> bool {
        let home = edge.at_home();
        self.stores.can_deny(home) && self.index.view().contains(home.tombstone())
    }

    /// Spells out a tuple or a tombstone, unless its store is deleted. One that stores share is given
    /// as the first of them has it, since a change in that store is one in all.
    fn stored(&self, edge: Edge) -> Option<StoredTuple> {
        Some(self.stored_in(self.stores.readers(edge.to).next()?, edge))
    }

    /// Spells out a tuple or a tombstone of `store`.
    pub(crate) fn stored_in(&self, store: &Store, edge: Edge) -> StoredTuple {
        let home = edge.at_home();
        let marks = self.stores.label_in(store, home.to);
        let Edge { from: user, to: label, action: object, .. } = from_user(home);
        let is_bound = self.stores.is_bound(label)
            && self.index.view().contains(Edge::link(Relation::Groups, user, object));
        let spelling = spelling(self, store.as_own(home));
        let Tuple { user, relation, object } = spelling.tuple();
        StoredTuple {
            store: store.id.clone(),
            user: user.to_string(),
            relation: relation.to_owned(),
            object: object.to_string(),
            expires_unix_ms: self.index.view().expiry(home),
            condition: self.condition_of(home),
            can_deny: marks.can_deny,
            can_grant: marks.can_grant,
            is_bound,
            is_tombstone: self.is_tombstone(home),
        }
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

    /// Whether a tuple like this one can deny in its store, whether or not that has it.
    pub fn can_deny(&self, like: &StoredTuple) -> bool {
        let home = self.stores.home(self.index.view(), like.key());
        let found = self.stores.find(&like.store).zip(home);
        found.is_some_and(|(store, home)| self.stores.label_in(store, home.label).can_deny)
    }

    /// The edges of these relations that leave `subject`.
    fn edges_at(&self, subject: &str, relations: [Relation; 2]) -> impl Iterator<Item = Edge> {
        let id = self.index.view().id(Space::Subject, subject).into_iter();
        id.flat_map(move |id| relations.into_iter().flat_map(move |it| self.edges(it, id)))
    }

    /// Whether only tuples mention this name, and it is not that of a `user`.
    pub(crate) fn is_mere_object(&self, id: Id, name: &[u8]) -> bool {
        let has = |relation| self.edges(relation, id).next().is_some();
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

//! A store's tuples as they were written, a page at a time.
//!
//! Pages follow the ids of names, which are the same on every node and last as long as their tuples.
//! So a tuple that exists from the first page to the last is listed exactly once.

use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Object, Tuple, User};

use super::{Store, StoredTuple, TupleCursor, home_of};
use crate::Pin;
use crate::reads::name_of;

/// The records and tuples that one page of all a store's tuples may read.
const READS: usize = 2_000_000;

/// Which of a store's tuples to list.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Selection<'a> {
    /// Every one.
    All,
    /// Those on an object, perhaps of one relation or one user.
    On { object: Object<'a>, relation: Option<&'a str>, user: Option<User<'a>> },
    /// Those of a user on objects of one type, perhaps of one relation.
    Of { user: User<'a>, relation: Option<&'a str>, kind: &'a str },
}

impl Pin {
    /// At most `limit` tuples from `start` on, and where the next page begins, if there is one.
    pub fn tuples(
        &self,
        store: &Store,
        selection: Selection<'_>,
        start: TupleCursor,
        limit: usize,
    ) -> (Vec<StoredTuple>, Option<TupleCursor>) {
        self.page_where(|edge| !self.is_tombstone(edge), store, selection, start, limit)
    }

    /// The same for tombstones, which no other list shows.
    pub fn tombstones(
        &self,
        store: &Store,
        selection: Selection<'_>,
        start: TupleCursor,
        limit: usize,
    ) -> (Vec<StoredTuple>, Option<TupleCursor>) {
        self.page_where(|edge| self.is_tombstone(edge), store, selection, start, limit)
    }

    fn page_where(
        &self,
        is_wanted: impl Fn(Edge) -> bool,
        store: &Store,
        selection: Selection<'_>,
        start: TupleCursor,
        limit: usize,
    ) -> (Vec<StoredTuple>, Option<TupleCursor>) {
        let is_wanted = |edge| is_wanted(edge) && !store.hides_tuple(self.index.view(), edge);
        let (mut edges, stopped) = if let Selection::All = selection {
            let is_listed =
                |edge: Edge| store.labels.contains(&store.own_label(edge.to.0)) && is_wanted(edge);
            start.scan(self.index.view(), is_listed, limit + 1, READS)
        } else {
            let selected = self.select(store, selection, start).filter(|&edge| is_wanted(edge));
            (selected.take(limit + 1).collect(), None)
        };
        // A selection goes through the store's own labels, and a scan through the stored ones.
        let place = |edge| if let Selection::All = selection { edge } else { store.as_own(edge) };
        let next = edges.get(limit).map(|&edge| TupleCursor::at(place(edge))).or(stopped);
        edges.truncate(limit);
        (edges.into_iter().map(|edge| self.stored_in(store, edge)).collect(), next)
    }

    /// `first`, and the later tuples of its label in the same record.
    pub(crate) fn label_from(&self, first: Edge) -> impl Iterator<Item = Edge> + use<'_> {
        self.region(first.relation).edges_from(first).take_while(move |edge| edge.to == first.to)
    }

    /// The tuples at one end, label by label.
    fn select<'a>(
        &'a self,
        store: &'a Store,
        selection: Selection<'a>,
        TupleCursor([.., first_label, first_end]): TupleCursor,
    ) -> impl Iterator<Item = Edge> + 'a {
        store.labels.range(first_label..).flat_map(move |&label| {
            let range = self.range(store, Id(label), selection).into_iter();
            range.flat_map(move |(first, last_end)| {
                let action = first.action.max(Id(if label == first_label { first_end } else { 0 }));
                self.label_from(Edge { action, ..first })
                    .take_while(move |it| it.action <= last_end)
            })
        })
    }

    /// The first tuple of `label` that may be selected, and the highest other end that is.
    fn range(&self, store: &Store, label: Id, selection: Selection<'_>) -> Option<(Edge, Id)> {
        let view = self.index.view();
        let id = |object: Object<'_>| view.id(Space::Subject, &object.subject());
        let name = name_of(view, Space::Action, label);
        let label = Id(store.stored_label(label.0));
        let name = name.split_once(':')?.1;
        let (definition, _) = name.split_once('@')?;
        let (its_kind, its_relation) = definition.split_once('#')?;
        let (user, relation, object) = match selection {
            Selection::All => return None,
            Selection::On { object, relation, user } => (user, relation, object),
            Selection::Of { user, relation, kind } => {
                (Some(user), relation, Object { kind, id: "" })
            }
        };
        let admits = |user| Tuple { user, relation: its_relation, object }.label() == name;
        let is_selected = object.kind == its_kind && relation.is_none_or(|it| it == its_relation);
        (is_selected && user.is_none_or(admits)).then_some(())?;
        let [by_user, by_object] = match home_of(name) {
            Relation::Objects => [Relation::Objects, Relation::Users],
            _ => [Relation::Shares, Relation::Usersets],
        };
        Some(match (user, selection) {
            (None, _) => (Edge::link(by_object, id(object)?, label), Id(Id::LIMIT)),
            (Some(user), Selection::On { .. }) => {
                (Edge::tuple(by_user, id(user.object)?, label, id(object)?), id(object)?)
            }
            (Some(user), _) => (Edge::link(by_user, id(user.object)?, label), Id(Id::LIMIT)),
        })
    }
}

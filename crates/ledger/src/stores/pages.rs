//! A store's tuples as they were written, a page at a time.
//!
//! Pages follow the ids of names, which are the same on every node and last as long as their tuples.
//! So a tuple that exists from the first page to the last is listed exactly once.

use std::fmt;
use std::str::FromStr;

use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Object, Tuple, User};

use super::{HOMES, Store, StoredTuple, home_of};
use crate::Pin;
use crate::pin::name_of;

/// No index lists a store's tuples, so that reads all records. A page reads this many, or tuples.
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

/// Where a page begins: a record, the place of a relation in [`HOMES`], a label and the other end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TupleCursor([u32; 4]);

impl fmt::Display for TupleCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|part| write!(f, "{part:08x}"))
    }
}

impl FromStr for TupleCursor {
    type Err = inforce_api::BadCursor;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        let parts = number.map(|number| [96, 64, 32, 0].map(|shift| (number >> shift) as u32));
        let is_valid = |parts: &[u32; 4]| parts[1] < 2 && parts.iter().all(|&it| it < Id::LIMIT);
        parts.filter(is_valid).map(Self).ok_or(inforce_api::BadCursor)
    }
}

impl TupleCursor {
    fn at(edge: Edge) -> Self {
        Self([edge.from.0, (edge.relation == HOMES[1]).into(), edge.to.0, edge.action.0])
    }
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
        let (mut edges, stopped) = if let Selection::All = selection {
            self.scan(|edge| store.labels.contains(&edge.to.0) && is_wanted(edge), start, limit + 1)
        } else {
            let selected = self.select(store, selection, start).filter(|&edge| is_wanted(edge));
            (selected.take(limit + 1).collect(), None)
        };
        let next = edges.get(limit).map(|&edge| TupleCursor::at(edge)).or(stopped);
        edges.truncate(limit);
        (edges.into_iter().filter_map(|edge| self.stored(edge)).collect(), next)
    }

    /// `first`, and the later tuples of its label in the same record.
    pub(crate) fn label_from(&self, first: Edge) -> impl Iterator<Item = Edge> + use<'_> {
        let region = if first.relation.is_forward() { &self.index } else { &self.reverse };
        region.view().edges_from(first).take_while(move |edge| edge.to == first.to)
    }

    /// At most `count` tuples, and where the scan stopped if it ran out of reads.
    fn scan(
        &self,
        is_wanted: impl Fn(Edge) -> bool,
        TupleCursor([mut subject, mut home, mut label, mut end]): TupleCursor,
        count: usize,
    ) -> (Vec<Edge>, Option<TupleCursor>) {
        let (view, mut found, mut reads) = (self.index.view(), Vec::new(), 0);
        while subject < view.id_limit(Space::Subject) && reads < READS {
            let first = Edge::tuple(HOMES[home as usize], Id(subject), Id(label), Id(end));
            for edge in view.edges_from(first) {
                if found.len() == count || reads == READS {
                    return (found, Some(TupleCursor::at(edge)));
                }
                found.extend(is_wanted(edge).then_some(edge));
                reads += 1;
            }
            (subject, home, label, end, reads) = (subject + home, 1 - home, 0, 0, reads + 1);
        }
        (found, (reads >= READS).then_some(TupleCursor([subject, home, label, end])))
    }

    /// The tuples at one end, label by label.
    fn select<'a>(
        &'a self,
        store: &'a Store,
        selection: Selection<'a>,
        TupleCursor([.., first_label, first_end]): TupleCursor,
    ) -> impl Iterator<Item = Edge> + 'a {
        store.labels.range(first_label..).flat_map(move |&label| {
            let range = self.range(Id(label), selection).into_iter();
            range.flat_map(move |(first, last_end)| {
                let action = first.action.max(Id(if label == first_label { first_end } else { 0 }));
                self.label_from(Edge { action, ..first })
                    .take_while(move |it| it.action <= last_end)
            })
        })
    }

    /// The first tuple of `label` that may be selected, and the highest other end that is.
    fn range(&self, label: Id, selection: Selection<'_>) -> Option<(Edge, Id)> {
        let view = self.index.view();
        let id = |object: Object<'_>| view.id(Space::Subject, &object.subject());
        let name = name_of(view, Space::Action, label);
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

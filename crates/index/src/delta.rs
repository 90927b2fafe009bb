//! What a range of positions changed, and its form on the wire.
//!
//! An encoded delta is a list of sections, each a tag, a count and that many entries. Names come
//! first, by space, then the sets that end or are emptied, then edges, by relation, and then those that are staged.
//! Entries are sorted, and their numbers are varints of the gap from the entry before, so a revocation takes two to six bytes. Encodings put end to end
//! mean the same as the deltas merged.

mod compact;

use std::collections::{BTreeMap, BTreeSet};

pub use self::compact::compact;
use crate::changes::Assignment;
use crate::{Edge, Expiry, Id, Lifetime, Relation, Space, View};

/// Section tags below this are spaces; from here on they are relations.
pub(crate) const FIRST_RELATION_TAG: u64 = Space::ALL.len() as u64;

/// From here on they are relations again, of edges that have two deadlines and so two kinds.
pub(crate) const FIRST_STAGED_TAG: u64 = 64;

/// And again, of sets that are emptied. An entry is only the set's owner.
pub(crate) const FIRST_EMPTIED_TAG: u64 = 96;
const _: () = assert!(Relation::ALL.len() as u64 <= FIRST_EMPTIED_TAG - FIRST_STAGED_TAG);

/// The low bits of an entry's last number give its kind. An expiry follows one of kind [`UNTIL`].
pub(crate) const KIND_BITS: u32 = 2;
pub(crate) const ABSENT: u32 = 0;
pub(crate) const LASTING: u32 = 1;
pub(crate) const UNTIL: u32 = 2;
pub(crate) const END_SET: u32 = 3;

/// Assignments over ids, of which the last one wins.
///
/// A delta says how things are, not how they changed, and merging never cancels an addition
/// against a removal. So the delta of positions `(a, c]` leads to the state at `c` from the state
/// at *any* position between `a` and `c`, and one encoding serves caches that stand at different
/// positions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delta {
    names: BTreeMap<(Space, Id), Option<Box<str>>>,
    /// Their edges end before those of `edges` are assigned.
    ended_sets: BTreeSet<(Relation, Id)>,
    edges: BTreeMap<Edge, Lifetime>,
    /// These store nothing but what `edges` gives them, so the encoding leaves out their removals.
    emptied_sets: BTreeSet<(Relation, Id)>,
}

/// Quicker than setting the edges one by one. Here too the last assignment to an edge wins.
impl<L: Into<Lifetime>> FromIterator<(Edge, L)> for Delta {
    fn from_iter<I: IntoIterator<Item = (Edge, L)>>(edges: I) -> Self {
        Self {
            edges: edges.into_iter().map(|(edge, it)| (edge, it.into())).collect(),
            ..Self::default()
        }
    }
}

impl Delta {
    /// Gives `id` a name, or frees it.
    pub fn set_name(&mut self, space: Space, id: Id, name: Option<&str>) {
        self.names.insert((space, id), name.map(Box::from));
    }

    /// The same for many ids. Merging sorted runs is quicker than a search for each.
    pub fn set_names(&mut self, names: impl Iterator<Item = (Space, Id, Option<Box<str>>)>) {
        let names = names.map(|(space, id, name)| ((space, id), name));
        self.names.append(&mut names.collect());
    }

    /// Says whether `edge` exists.
    pub fn set_edge(&mut self, edge: Edge, present: bool) {
        self.assign(edge, present.then_some(Expiry::NEVER));
    }

    /// Says until when `edge` exists, if it does.
    pub fn assign(&mut self, edge: Edge, expiry: Option<Expiry>) {
        self.set_lifetime(edge, Lifetime::plain(expiry));
    }

    /// The same, for each side of a commit.
    pub fn set_lifetime(&mut self, edge: Edge, lifetime: Lifetime) {
        self.edges.insert(edge, lifetime);
    }

    /// Ends every edge whose expiry is `time` or earlier. Those must all have been removed before
    /// the clock goes back, or they count again.
    pub fn set_clock(&mut self, time: Expiry) {
        self.assign(Edge::CLOCK, Some(time).filter(|&time| time != Expiry::ENDED));
    }

    /// Ends every edge that the set has so far. Applying this costs the same however many those are.
    pub fn end_set(&mut self, relation: Relation, from: Id) {
        self.ended_sets.insert((relation, from));
        let onward = self.edges.range_mut(Edge::link(relation, from, Id(0))..);
        let of_set = onward.take_while(|(edge, _)| (edge.relation, edge.from) == (relation, from));
        of_set.for_each(|(_, lifetime)| *lifetime = lifetime.until(Expiry::ENDED));
    }

    /// Finds the sets of the state `before` from which the delta removes every edge. Each then costs a
    /// cache a byte or two and one step, however many edges it had. The delta means what it did.
    pub fn find_emptied_sets(&mut self, before: View<'_>) {
        let mut removed = self
            .edges
            .iter()
            .filter(|(_, it)| **it == Lifetime::ABSENT)
            .map(|(&edge, _)| edge)
            .peekable();
        let mut of_set = Vec::new();
        while let Some(first @ Edge { relation, from, .. }) = removed.next() {
            let is_of_set = |it: &Edge| (it.relation, it.from) == (relation, from);
            of_set.clear();
            of_set.extend(std::iter::from_fn(|| removed.next_if(is_of_set)));
            // A lone removal is too short to repay reading its set.
            if of_set.is_empty() {
                continue;
            }
            let stored = before.lifetimes_from(Edge::link(relation, from, Id(0)));
            if stored.map(|(edge, _)| edge).eq([first].iter().chain(&of_set).copied()) {
                self.emptied_sets.insert((relation, from));
            }
        }
    }

    /// Every edge that the delta speaks of, in order, and whether it is stored.
    pub fn edges(&self) -> impl Iterator<Item = (Edge, bool)> {
        self.assignments().map(|(edge, lifetime)| (edge, lifetime != Lifetime::ABSENT))
    }

    /// The same, with the lifetime of each.
    pub fn assignments(&self) -> impl Iterator<Item = (Edge, Lifetime)> {
        self.edges.iter().map(|(&edge, &lifetime)| (edge, lifetime))
    }

    /// Every set that the delta ends, in order.
    pub(crate) fn ended_sets(&self) -> impl Iterator<Item = (Relation, Id)> {
        self.ended_sets.iter().copied()
    }

    /// Every id that the delta names or frees, in order.
    pub fn names(&self) -> impl Iterator<Item = (Space, Id, Option<&str>)> {
        self.names.iter().map(|(&(space, id), name)| (space, id, name.as_deref()))
    }

    /// Extends the delta over the positions that follow it.
    pub fn merge(&mut self, later: Self) {
        overwrite(&mut self.names, later.names);
        later.ended_sets.into_iter().for_each(|(relation, from)| self.end_set(relation, from));
        overwrite(&mut self.edges, later.edges);
        self.emptied_sets.extend(later.emptied_sets);
    }

    /// The number of assignments.
    pub fn len(&self) -> usize {
        self.names.len() + self.ended_sets.len() + self.edges.len()
    }

    /// Whether it changes nothing but the position.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The bytes that [`Writer::apply`](crate::Writer::apply) takes. An empty delta has none.
    pub fn encode(&self) -> Vec<u8> {
        let names: Vec<_> = self.names().collect();
        let name_bytes: usize = names.iter().map(|(.., name)| name.map_or(0, str::len)).sum();
        let mut out = Vec::with_capacity(8 * self.len() + name_bytes);
        for section in names.chunk_by(|a, b| a.0 == b.0) {
            encode_names(&mut out, section);
        }
        let ends =
            self.ended_sets.iter().map(|&(relation, from)| Edge::link(relation, from, Id(0)));
        encode_sections(&mut out, ends.map(|first| (first, Assignment::EndSet)));
        for section in Vec::from_iter(self.emptied_sets.iter().copied()).chunk_by(|a, b| a.0 == b.0)
        {
            encode_emptied(&mut out, section);
        }
        let reverses = self.reverses();
        let edges =
            self.spelled_edges().chain(&reverses).map(|(&edge, &it)| (edge, Assignment::Set(it)));
        encode_sections(&mut out, edges.clone().filter(|it| !is_staged(it.1)));
        encode_sections(&mut out, edges.filter(|it| is_staged(it.1)));
        out
    }

    /// All edges but those that go with an emptied set.
    fn spelled_edges(&self) -> impl Iterator<Item = (&Edge, &Lifetime)> + Clone {
        let mut emptied = self.emptied_sets.iter().copied().peekable();
        self.edges.iter().filter(move |&(edge, &lifetime)| {
            let set = (edge.relation, edge.from);
            while emptied.next_if(|&it| it < set).is_some() {}
            emptied.peek() != Some(&set) || lifetime != Lifetime::ABSENT
        })
    }

    /// An encoding says of the reverse of a [two-way](Relation::TWO_WAY) edge whatever it says of
    /// that edge.
    fn reverses(&self) -> BTreeMap<Edge, Lifetime> {
        let edges = Relation::TWO_WAY.into_iter().flat_map(|relation| {
            let onward = self.edges.range(Edge::link(relation, Id(0), Id(0))..);
            onward.take_while(move |(edge, _)| edge.relation == relation)
        });
        edges.filter_map(|(edge, &lifetime)| Some((edge.reversed()?, lifetime))).collect()
    }
}

fn overwrite<K: Ord, V>(map: &mut BTreeMap<K, V>, later: BTreeMap<K, V>) {
    if map.is_empty() { *map = later } else { map.extend(later) }
}

fn encode_names(out: &mut Vec<u8>, section: &[(Space, Id, Option<&str>)]) {
    put(out, section[0].0 as u64);
    put(out, section.len() as u64);
    let mut previous = Id(0);
    for &(_, id, name) in section {
        let name = name.unwrap_or_default();
        put(out, u64::from(id.0 - previous.0));
        put(out, name.len() as u64);
        out.extend_from_slice(name.as_bytes());
        previous = id;
    }
}

fn encode_emptied(out: &mut Vec<u8>, section: &[(Relation, Id)]) {
    put(out, FIRST_EMPTIED_TAG + section[0].0 as u64);
    put(out, section.len() as u64);
    let mut previous = Id(0);
    for &(_, owner) in section {
        put(out, u64::from(owner.0 - previous.0));
        previous = owner;
    }
}

fn encode_sections(out: &mut Vec<u8>, mut edges: impl Iterator<Item = (Edge, Assignment)> + Clone) {
    while let Some((Edge { relation, .. }, first)) = edges.clone().next() {
        let count = edges.clone().take_while(|it| it.0.relation == relation).count();
        let first_tag = if is_staged(first) { FIRST_STAGED_TAG } else { FIRST_RELATION_TAG };
        put(out, first_tag + relation as u64);
        put(out, count as u64);
        encode_edges(out, relation, edges.by_ref().take(count));
    }
}

fn encode_edges(
    out: &mut Vec<u8>,
    relation: Relation,
    section: impl Iterator<Item = (Edge, Assignment)>,
) {
    let mut previous = Edge::link(relation, Id(0), Id(0));
    for (edge, assignment) in section {
        let base = if edge.from == previous.from { previous.to.0 } else { 0 };
        put(out, u64::from(edge.from.0 - previous.from.0));
        put(out, u64::from(edge.to.0 - base));
        let action = |bits: u32, kinds: u32| u64::from(edge.action.0) << bits | u64::from(kinds);
        match assignment {
            Assignment::Set(Lifetime { before, after }) if before == after => {
                put(out, action(KIND_BITS, kind(before)));
                put_time(out, before);
            }
            Assignment::Set(Lifetime { before, after }) => {
                put(out, action(2 * KIND_BITS, kind(after) << KIND_BITS | kind(before)));
                put_time(out, before);
                put_time(out, after);
            }
            Assignment::EndSet => put(out, action(KIND_BITS, END_SET)),
            Assignment::EmptySet => unreachable!("those have sections of their own"),
        }
        previous = edge;
    }
}

fn is_staged(assignment: Assignment) -> bool {
    matches!(assignment, Assignment::Set(lifetime) if lifetime.is_staged())
}

fn kind(deadline: Option<Expiry>) -> u32 {
    deadline.map_or(ABSENT, |it| if it == Expiry::NEVER { LASTING } else { UNTIL })
}

fn put_time(out: &mut Vec<u8>, deadline: Option<Expiry>) {
    if let Some(unix_ms) = deadline.and_then(Expiry::expiry) {
        put(out, unix_ms >> u32::BITS);
        put(out, u64::from(unix_ms as u32));
    }
}

fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

//! The state as the writer's own process sees it: by ids, at a position that holds still.

use std::collections::HashMap;
use std::fmt::Debug;
use std::io::Write;
use std::iter::successors;
use std::sync::{Arc, Mutex, PoisonError};

use arrayvec::ArrayVec;
use inforce_protocol::{Position, ServerScope};

use crate::edge::{IdLimits, Key};
use crate::layout::names::Hash;
use crate::layout::record::Record;
use crate::layout::set::Keys;
use crate::layout::state::{ExpiryTracker, State};
use crate::region::word::after_reading;
use crate::region::{Address, Region};
use crate::walk::{Reached, Walk};
use crate::{
    Concern, Damaged, Edge, Expiry, Footprint, Id, Lens, Lifetime, Probe, Read, Relation, Space,
    Verdict, WriteError, decide, snapshot,
};

/// More than this would push the first out of the CPU's nearest cache again.
const MAX_PREFETCH: usize = 96;

/// Where a pin found the records that have been replaced since. A busy id gains a version with
/// every batch, and an export that searched them all for each of its grants would never finish.
type Shortcuts = Mutex<HashMap<(Space, Id), Address>>;

/// The state at one position, kept intact while the writer goes on.
///
/// The writer reuses no memory that the position needs, so a region grows while it is pinned.
#[derive(Clone)]
pub struct Pinned {
    pub(crate) region: Arc<Region>,
    /// The writer holds a clone, and so can tell when the last pin is gone.
    pub(crate) position: Arc<Position>,
    pub(crate) id_limits: IdLimits,
    pub(crate) shortcuts: Arc<Shortcuts>,
    pub(crate) has_departures: bool,
    pub(crate) forward: Option<Arc<Pinned>>,
    pub(crate) footprint: Footprint,
    pub(crate) tracker: Option<Arc<ExpiryTracker>>,
    pub(crate) lens: Option<Arc<Lens>>,
}

impl Pinned {
    /// The position that is pinned.
    pub fn position(&self) -> Position {
        *self.position
    }

    /// What the pin costs, now and later.
    pub fn footprint(&self) -> Footprint {
        self.footprint.clone()
    }

    /// Reads the pinned state.
    pub fn view(&self) -> View<'_> {
        let state = intact(State::at(&self.region, *self.position));
        View {
            state: self.tracker.as_deref().map_or(state, |it| state.with(it)),
            id_limits: self.id_limits,
            shortcuts: Some(&self.shortcuts),
            has_departures: self.has_departures,
            forward: self.forward.as_deref(),
            lens: self.lens.as_deref(),
            concern: Concern::All,
        }
    }

    /// The same state, through `lens` or through none.
    #[must_use]
    pub fn through(self, lens: Option<Arc<Lens>>) -> Self {
        Self { lens, ..self }
    }

    /// The same state, but read as if every edge that expires by `time` had ended (C8).
    #[must_use]
    pub fn expired_by(&self, time: Expiry) -> Self {
        let forward = self.forward.as_ref().map(|it| Arc::new(it.expired_by(time)));
        Self { tracker: Some(Arc::new(ExpiryTracker::at(time))), forward, ..self.clone() }
    }

    /// Has a reverse index show only what `forward` has, since it is not told of sets that end, or
    /// of departures.
    #[must_use]
    pub fn confirmed_by(self, forward: Option<Self>) -> Self {
        Self { forward: forward.map(Arc::new), ..self }
    }

    /// Writes the state, for [`Writer::load`](crate::Writer::load).
    ///
    /// Fails if the region is [freed](crate::Gate::close) meanwhile. What was written is then wrong.
    pub fn write_snapshot(&self, out: impl Write) -> Result<(), WriteError> {
        self.write_snapshot_on(crate::crew::threads() / 2, out)
    }

    /// The same bytes, from so many `threads` at most, and not from half of the cores.
    pub fn write_snapshot_on(&self, threads: usize, out: impl Write) -> Result<(), WriteError> {
        let written = State::at(&self.region, *self.position)
            .map_err(WriteError::from)
            .and_then(|state| snapshot::write(state, self.id_limits, threads, out));
        after_reading();
        let is_freed = self.region.header()?.horizon().get() > self.position.0;
        if is_freed { Err(WriteError::Freed) } else { written }
    }

    /// The same for as much of it as is in `scope`, if there is one. The region must not be freed.
    pub fn write_snapshot_for(
        &self,
        scope: Option<&ServerScope>,
        out: impl Write,
    ) -> Result<(), WriteError> {
        match scope {
            Some(scope) => snapshot::write_scoped(self.view().through(None), scope, out),
            None => self.trimmed()?.write_snapshot(out),
        }
    }

    /// The same state, without the free ids at the end of each space. Each of those costs a region
    /// 10 bytes, so a state that was once too large for a cache might otherwise never fit again.
    pub fn trimmed(&self) -> Result<Self, WriteError> {
        let state = State::at(&self.region, *self.position)?;
        let mut trimmed = self.clone();
        for space in Space::ALL {
            let limit = &mut trimmed.id_limits[space as usize];
            *limit = snapshot::limit_in_use(state, space, *limit)?;
        }
        Ok(trimmed)
    }
}

/// Reads a state that no writer can change or reuse meanwhile.
///
/// # Panics
/// Its own methods panic on a damaged region. They serve nodes, whose regions are private memory,
/// and a node whose memory is corrupt must stop. As a check's source it only reports the damage.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub(crate) state: State<'a>,
    pub(crate) id_limits: IdLimits,
    pub(crate) shortcuts: Option<&'a Shortcuts>,
    pub(crate) has_departures: bool,
    pub(crate) forward: Option<&'a Pinned>,
    pub(crate) lens: Option<&'a Lens>,
    pub(crate) concern: Concern,
}

impl<'a> View<'a> {
    pub(crate) fn new(state: State<'a>, id_limits: IdLimits, has_departures: bool) -> Self {
        let concern = Concern::All;
        Self {
            state,
            id_limits,
            shortcuts: None,
            has_departures,
            forward: None,
            lens: None,
            concern,
        }
    }

    /// The position of the state.
    pub fn position(self) -> Position {
        self.state.position
    }

    /// A number above every id that the space has used.
    pub fn id_limit(self, space: Space) -> u32 {
        self.id_limits[space as usize]
    }

    /// The id that has this name.
    pub fn id(self, space: Space, name: &str) -> Option<Id> {
        self.shown(space, name, intact(self.state.find(space, name.as_bytes()))).map(|(id, _)| id)
    }

    /// The name that this id has.
    pub fn name(self, space: Space, id: Id) -> Option<String> {
        let name = self.stored(space, id)?.name;
        (name.length > 0 && !self.hides(space, id))
            .then(|| intact(String::from_utf8(name.to_vec())))
    }

    /// The same as bytes in `buffer`, so that reading millions of names allocates nothing.
    pub fn name_in(self, space: Space, id: Id, buffer: &mut Vec<u8>) -> Option<&[u8]> {
        self.stored(space, id)?.name.copy_to(buffer);
        (!buffer.is_empty() && !self.hides(space, id)).then_some(buffer)
    }

    /// Asks for the memory that looking up these names will read. A few dozen at a time then wait
    /// for their cache misses together.
    pub fn prefetch_names<'n>(self, names: impl Iterator<Item = (Space, &'n str)>) {
        self.prefetch_into(names.take(MAX_PREFETCH), &mut ArrayVec::new());
    }

    /// The [id](Self::id) of each of these names, which wait for their cache misses together.
    ///
    /// # Panics
    /// If there are over 96.
    pub fn ids<'n>(
        self,
        names: impl Iterator<Item = (Space, &'n str)>,
    ) -> ArrayVec<Option<Id>, MAX_PREFETCH> {
        let id = |&(space, name, hash)| {
            let (id, _) = intact(self.state.find_hashed(space, name, hash))?;
            (!self.hides(space, id)).then_some(id)
        };
        let mut hashed = ArrayVec::new();
        self.prefetch_into(names, &mut hashed);
        hashed.iter().map(id).collect()
    }

    /// Returning the list would copy all of its room, which costs more than looking up a few names.
    fn prefetch_into<'n>(
        self,
        names: impl Iterator<Item = (Space, &'n str)>,
        hashed: &mut ArrayVec<(Space, &'n [u8], Hash), MAX_PREFETCH>,
    ) {
        let region = self.state.region;
        let table = |space| intact(self.state.names(space));
        let names = names.map(|(space, name)| (space, name.as_bytes()));
        hashed.extend(names.map(|(space, it)| (space, it, Hash::of(region, it))));
        if hashed.len() <= 1 {
            return;
        }
        hashed.iter().for_each(|&(space, _, hash)| table(space).prefetch(region, hash));
        let hinted = |&(space, _, hash)| Some((space, table(space).first_hinted(hash)?));
        self.prefetch_ids(hashed.iter().filter_map(hinted));
    }

    /// The same, for reading the names or the edges of these ids.
    pub fn prefetch_ids(self, ids: impl Iterator<Item = (Space, Id)>) {
        let region = self.state.region;
        let heads = Space::ALL.map(|space| intact(self.state.heads(space)));
        let ids = ids.inspect(|&(space, id)| heads[space as usize].prefetch(region, id));
        for (space, id) in ids.take(MAX_PREFETCH).collect::<ArrayVec<_, MAX_PREFETCH>>() {
            heads[space as usize].prefetch_record(region, id);
        }
    }

    /// Whether the edge exists.
    pub fn contains(self, edge: Edge) -> bool {
        self.note(Read::Edge(edge));
        self.probe_unobserved(edge) == Some(Probe::Counts(edge))
    }

    /// Whether `from` has no edge of these `relations`, not even one that has ended. It takes one read.
    pub fn stores_none(self, space: Space, from: Id, relations: &[Relation]) -> bool {
        relations.iter().for_each(|&it| self.note(Read::Set(it, from, self.concern)));
        let lacks_all = |record: Record<'_>| {
            relations.iter().all(|&relation| intact(record.set(relation)).is_none())
        };
        self.stored(space, from).is_none_or(lacks_all)
    }

    /// One read at `first`, unless its set has nothing from there on.
    pub fn probe(self, first: Edge) -> Option<Probe> {
        self.note(Read::Set(first.relation, first.from, self.concern));
        self.probe_unobserved(first)
    }

    fn probe_unobserved(self, first: Edge) -> Option<Probe> {
        intact(self.try_probe(self.stored(first.relation.space(), first.from)?, first))
    }

    /// The Unix time, in milliseconds, at which an edge that exists will expire, if it will.
    pub fn expiry(self, edge: Edge) -> Option<u64> {
        self.expiries()(edge)?.expiry()
    }

    /// The time up to which edges have ended.
    pub fn clock(self) -> Expiry {
        intact(self.state.now()).clock
    }

    /// Whether the second deadlines count.
    pub fn is_committed(self) -> bool {
        intact(self.state.now()).is_committed
    }

    /// Looks up the expiry of each edge that is stored, whether it has ended or not.
    pub fn expiries(self) -> impl FnMut(Edge) -> Option<Expiry> + use<'a> {
        let mut lifetime_of = self.lifetimes();
        move |edge| {
            self.note(Read::Edge(edge));
            let lifetime = lifetime_of(edge);
            lifetime.side(lifetime.is_staged() && self.is_committed())
        }
    }

    /// Looks up each edge's lifetime. One that follows the last in its set takes a step, and not a
    /// search.
    pub fn lifetimes(self) -> impl FnMut(Edge) -> Lifetime + use<'a> {
        let mut after_last = None;
        move |edge| {
            let own = |(found, lifetime)| (found == edge).then_some(lifetime);
            let found = after_last.as_mut().and_then(Iterator::next).and_then(own).or_else(|| {
                let mut onward = self.lifetimes_from(edge);
                let found = onward.next().and_then(own);
                after_last = found.map(|_| onward);
                found
            });
            found.unwrap_or(Lifetime::ABSENT)
        }
    }

    /// Like [`edges_from`](Self::edges_from), with lifetimes, and with the edges that do not count.
    pub fn lifetimes_from(self, first: Edge) -> impl Iterator<Item = (Edge, Lifetime)> + use<'a> {
        let mut keys = self.keys_from(first);
        std::iter::from_fn(move || intact(keys.as_mut()?.next_stored()))
            .map(move |it| (Edge::with_key(first.relation, first.from, it.key), it.lifetime))
    }

    /// The edges of one relation that leave `from`, in order.
    pub fn edges(self, relation: Relation, from: Id) -> impl Iterator<Item = Edge> + use<'a> {
        self.edges_from(Edge::with_key(relation, from, Key::FIRST))
    }

    /// The same, starting at `first` or, if that does not exist, the next edge of its set.
    pub fn edges_from(self, first: Edge) -> impl Iterator<Item = Edge> + use<'a> {
        self.probes_from(first).filter_map(Probe::edge)
    }

    /// The same, as far as they have the target of `first`.
    pub fn run_from(self, first: Edge) -> impl Iterator<Item = Edge> + use<'a> {
        self.note(Read::Run(first, self.concern));
        self.scan(first).filter_map(Probe::edge).take_while(move |it| it.to == first.to)
    }

    /// The reads that [`edges_from`](Self::edges_from) takes.
    pub fn probes_from(self, first: Edge) -> impl Iterator<Item = Probe> + use<'a> {
        self.note(Read::Set(first.relation, first.from, self.concern));
        self.scan(first)
    }

    fn scan(self, first: Edge) -> impl Iterator<Item = Probe> + use<'a> {
        let observer = self.observer();
        let edge = move |key| Edge::with_key(first.relation, first.from, key);
        let is_overridden = self.overrides(first.relation);
        let mut keys = self.keys_from(first);
        let mut next = first.key();
        std::iter::from_fn(move || {
            if observer.is_some_and(|it| !it.allows_step()) {
                return None;
            }
            if is_overridden {
                return self.probe_unobserved(edge(next)).inspect(|probe| next = probe.next());
            }
            intact(keys.as_mut()?.next()).map(|key| Probe::Counts(edge(key)))
        })
    }

    /// Every edge of one relation, in order.
    pub fn all_edges(self, relation: Relation) -> impl Iterator<Item = Edge> + use<'a> {
        (0..self.id_limit(relation.space())).flat_map(move |id| self.edges(relation, Id(id)))
    }

    /// What a check would answer, and why. It runs the very code that workers run.
    pub fn decide(self, subject: Id, action: Id, resource: Id) -> Verdict {
        let with_record = |space, id| Some((id, self.stored(space, id)?));
        match (
            with_record(Space::Subject, subject),
            with_record(Space::Action, action),
            with_record(Space::Resource, resource),
        ) {
            (Some(s), Some(a), Some(r)) => intact(decide::decide(self.state, [s, a, r])),
            _ => Verdict::NotGranted,
        }
    }

    /// `from` and all that a check reaches from it along `Groups`, `Roles` or `Parents`, nearest
    /// first.
    pub fn reach(self, relation: Relation, from: Id) -> Vec<Id> {
        self.reach_nearest(relation, from, usize::MAX)
    }

    /// The first `most` of those.
    pub fn reach_nearest(self, relation: Relation, from: Id, most: usize) -> Vec<Id> {
        let Some(record) = self.stored(relation.space(), from) else { return vec![from] };
        let mut reached = Reached::new();
        let mut walk = intact(Walk::new(self.state, relation, (from, record), &mut reached));
        successors(Some(from), |_| intact(walk.next())).take(most).collect()
    }

    /// A shortest way from `from` to `to` along the same relations, with both ends.
    pub fn path(self, relation: Relation, from: Id, to: Id) -> Option<Vec<Id>> {
        let mut came_from = HashMap::from([(from, None)]);
        for id in self.reach(relation, from) {
            for edge in self.edges(relation, id) {
                came_from.entry(edge.to).or_insert(Some(id));
            }
        }
        came_from.contains_key(&to).then(|| {
            let mut path: Vec<_> = successors(Some(to), |id| came_from[id]).collect();
            path.reverse();
            path
        })
    }

    fn keys_from(self, first: Edge) -> Option<Keys<'a>> {
        let record = self.stored(first.relation.space(), first.from)?;
        intact(self.state.keys(record, first.relation, first.key()))
    }

    fn stored(self, space: Space, id: Id) -> Option<Record<'a>> {
        intact(self.try_stored(space, id))
    }

    pub(crate) fn try_stored(self, space: Space, id: Id) -> Result<Option<Record<'a>>, Damaged> {
        if let Some(Lens { halt: Some(halt), .. }) = self.lens {
            halt.obey();
        }
        let Some(shortcuts) = self.shortcuts else { return self.state.record(space, id) };
        let head @ 1.. = self.state.heads(space)?.get(id)? else { return Ok(None) };
        let newest = Record::read(self.state.region, head, space, id)?;
        if newest.position <= self.position() {
            return Ok(Some(newest));
        }
        let mut shortcuts = shortcuts.lock().unwrap_or_else(PoisonError::into_inner);
        let at = shortcuts.entry((space, id)).or_insert(newest.previous);
        let record = self.state.record_from(*at, space, id)?;
        *at = record.map_or(0, |record| record.at);
        Ok(record)
    }
}

pub(crate) fn intact<T>(read: Result<T, impl Debug>) -> T {
    read.expect("the index in this process's memory is damaged")
}

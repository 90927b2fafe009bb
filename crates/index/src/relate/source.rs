//! Where the evaluator reads records: a region, or anything else that can stand for one.

use super::{Terms, plan};
use crate::layout::names::Hash;
use crate::layout::record::Record;
use crate::layout::state::State;
use crate::{Damaged, Edge, Id, Probe, Read, Relation, Space};

/// Names, and the sorted edges that leave them, at one position.
pub trait Source {
    /// A handle on the edges of one id.
    type Record: Copy;

    /// The id that has `name`, and its record.
    fn find(&self, space: Space, name: &str) -> Result<Option<(Id, Self::Record)>, Damaged>;

    /// The record of an id that an edge or a step mentions.
    fn record(&self, space: Space, id: Id) -> Result<Self::Record, Damaged>;

    /// `first`, or else the next edge of its set. `record` is that of `first.from`.
    fn seek(&self, record: Self::Record, first: Edge) -> Result<Option<Edge>, Damaged>;

    /// Puts the name of a record into `to`, in place of what was there.
    fn copy_name(&self, record: Self::Record, to: &mut Vec<u8>);

    /// Whether it is a scoped copy, which lacks some stores.
    fn is_scoped(&self) -> Result<bool, Damaged> {
        Ok(false)
    }

    /// The condition of a tuple that is given at its home, and its context.
    fn terms(&self, tuple: Edge) -> Result<Option<Terms>, Damaged>
    where
        Self: Sized,
    {
        Terms::read(self, tuple)
    }

    /// Whether a tuple is a [tombstone](Edge::tombstone). It is given at its `home`.
    #[inline]
    fn is_tombstone(&self, home: Self::Record, tuple: Edge) -> Result<bool, Damaged> {
        let tombstone = tuple.tombstone();
        Ok(self.seek(home, tombstone)? == Some(tombstone))
    }

    /// The terms of the stored tuple that a contextual one takes the place of, if there is one.
    fn displaced(&self, _tuple: Edge) -> Result<Option<Option<Terms>>, Damaged> {
        Ok(None)
    }

    /// Whether the check has brought all the tuples of `label` on `object` as links.
    fn has_links(&self, _label: Id, _object: Id) -> bool {
        false
    }

    /// The two edges of entry `nth` of a record of the [`plan`].
    fn plan_keys(&self, record: (Id, Self::Record), nth: u32) -> Result<[Edge; 2], Damaged>
    where
        Self: Sized,
    {
        plan::search(self, record, nth)
    }

    /// Asks for the memory of records that are about to be read. Only speed depends on this.
    fn prefetch_subjects(&self, _: &[Id]) {}

    /// Begins to find two subjects.
    fn look_up<'n>(&self, names: [&'n str; 2]) -> Result<Lookup<'n>, Damaged> {
        Ok(Lookup { names, hashes: Default::default(), likely: None })
    }

    /// Asks for the memory that a lookup needs next. Only its speed depends on this.
    fn advance(&self, _: &mut Lookup) -> Result<(), Damaged> {
        Ok(())
    }

    /// The first or the second of those subjects.
    fn finish(&self, lookup: &Lookup, nth: usize) -> Result<Found<Self>, Damaged> {
        self.find(Space::Subject, lookup.names[nth])
    }
}

/// Two subjects that are being found. In a region that takes 3 cache misses in a row, which the
/// two share, and during which their caller can do other work.
pub struct Lookup<'n> {
    names: [&'n str; 2],
    hashes: [Hash; 2],
    likely: Option<[Id; 2]>,
}

type Found<S> = Option<(Id, <S as Source>::Record)>;

/// A record in a region.
#[derive(Clone, Copy)]
pub struct Stored<'a>(pub(crate) Record<'a>);

impl<'a> Source for State<'a> {
    type Record = Stored<'a>;

    #[inline]
    fn find(&self, space: Space, name: &str) -> Result<Found<Self>, Damaged> {
        Ok(State::find(*self, space, name.as_bytes())?.map(|(id, record)| (id, Stored(record))))
    }

    #[inline]
    fn record(&self, space: Space, id: Id) -> Result<Stored<'a>, Damaged> {
        self.linked(space, id).map(Stored)
    }

    #[inline]
    fn seek(&self, Stored(record): Stored<'a>, first: Edge) -> Result<Option<Edge>, Damaged> {
        match State::seek(*self, record, first.relation, first.key())? {
            // Keys rise, so no scan can loop.
            Some(key) if key < first.key() => Err(Damaged),
            key => Ok(key.map(|key| Edge::with_key(first.relation, first.from, key))),
        }
    }

    fn copy_name(&self, Stored(record): Stored<'a>, to: &mut Vec<u8>) {
        record.name.copy_to(to);
    }

    fn is_scoped(&self) -> Result<bool, Damaged> {
        self.withholds(Edge::STORES_WITHHELD)
    }

    /// A plan's keys are numbered from zero, so those of a short one need no search.
    #[inline(always)]
    fn plan_keys(&self, (id, record): (Id, Stored<'a>), nth: u32) -> Result<[Edge; 2], Damaged> {
        let root = record.0.set(Relation::Plan)?.ok_or(Damaged)?;
        let place = (nth * plan::EDGES_PER_ENTRY) as usize;
        if root.shape.height() > 0 || place + 1 >= root.len() {
            return plan::search(self, (id, record), nth);
        }
        let edge = |key| Edge::with_key(Relation::Plan, id, key);
        Ok([edge(root.key(place)), edge(root.key(place + 1))])
    }

    #[inline]
    fn prefetch_subjects(&self, ids: &[Id]) {
        let Ok(heads) = self.heads(Space::Subject) else { return };
        ids.iter().for_each(|&id| heads.prefetch(self.region, id));
        ids.iter().for_each(|&id| heads.prefetch_record(self.region, id));
    }

    #[inline]
    fn look_up<'n>(&self, names: [&'n str; 2]) -> Result<Lookup<'n>, Damaged> {
        let table = self.names(Space::Subject)?;
        let hashes = names.map(|name| Hash::of(self.region, name.as_bytes()));
        hashes.iter().for_each(|&hash| table.prefetch(self.region, hash));
        Ok(Lookup { names, hashes, likely: None })
    }

    #[inline]
    fn advance(&self, lookup: &mut Lookup) -> Result<(), Damaged> {
        let table = self.names(Space::Subject)?;
        let heads = self.heads(Space::Subject)?;
        if let Some(likely) = lookup.likely {
            likely.iter().for_each(|&id| heads.prefetch_record(self.region, id));
            return Ok(());
        }
        let likely = lookup.hashes.map(|hash| table.guess(hash));
        likely.iter().for_each(|&id| heads.prefetch(self.region, id));
        lookup.likely = Some(likely);
        Ok(())
    }

    #[inline]
    fn finish(&self, lookup: &Lookup, nth: usize) -> Result<Found<Self>, Damaged> {
        let name = lookup.names[nth].as_bytes();
        let hash = lookup.hashes[nth];
        Ok(self.find_hashed(Space::Subject, name, hash)?.map(|(id, record)| (id, Stored(record))))
    }
}

impl<'a> Source for crate::View<'a> {
    type Record = Stored<'a>;

    fn find(&self, space: Space, name: &str) -> Result<Found<Self>, Damaged> {
        Source::find(&self.state, space, name).map(|found| self.shown(space, name, found))
    }

    fn record(&self, space: Space, id: Id) -> Result<Stored<'a>, Damaged> {
        self.try_stored(space, id)?.map_or_else(|| self.state.unrecorded(space), Ok).map(Stored)
    }

    fn seek(&self, Stored(record): Stored<'a>, mut first: Edge) -> Result<Option<Edge>, Damaged> {
        self.note(Read::Set(first.relation, first.from, self.concern));
        loop {
            match self.try_probe(record, first)? {
                Some(Probe::AbsentUpTo(next)) => first = next,
                probe => return Ok(probe.and_then(Probe::edge)),
            }
        }
    }

    fn copy_name(&self, record: Stored<'a>, to: &mut Vec<u8>) {
        self.state.copy_name(record, to);
    }

    fn is_scoped(&self) -> Result<bool, Damaged> {
        self.state.is_scoped()
    }
}

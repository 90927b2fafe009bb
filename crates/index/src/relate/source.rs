//! Where the evaluator reads records: a region, or anything else that can stand for one.

use super::Terms;
use crate::layout::names::Hash;
use crate::layout::record::Record;
use crate::layout::state::State;
use crate::{Damaged, Edge, Id, Space};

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

    /// The condition of a tuple that is given at its home, and its context.
    fn terms(&self, tuple: Edge) -> Result<Option<Terms>, Damaged>
    where
        Self: Sized,
    {
        Terms::read(self, tuple)
    }

    /// Finds two subjects, which a source may do faster together.
    fn find_subjects(&self, names: [&str; 2]) -> Result<[Found<Self>; 2], Damaged> {
        Ok([self.find(Space::Subject, names[0])?, self.find(Space::Subject, names[1])?])
    }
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

    /// The two lookups take each of their cache misses together.
    #[inline]
    fn find_subjects(&self, names: [&str; 2]) -> Result<[Found<Self>; 2], Damaged> {
        let (table, heads) = (self.names(Space::Subject)?, self.heads(Space::Subject)?);
        let hashes = names.map(|name| Hash::of(self.region, name.as_bytes()));
        hashes.iter().for_each(|&hash| table.prefetch(self.region, hash));
        let first = |hash| table.find(hash, |id| Ok(Some(id)));
        let likely = [first(hashes[0])?, first(hashes[1])?];
        likely.iter().flatten().for_each(|&id| heads.prefetch(self.region, id));
        likely.iter().flatten().for_each(|&id| heads.prefetch_record(self.region, id));
        let found = |nth: usize| {
            let found = self.find_hashed(Space::Subject, names[nth].as_bytes(), hashes[nth])?;
            Ok::<_, Damaged>(found.map(|(id, record)| (id, Stored(record))))
        };
        Ok([found(0)?, found(1)?])
    }
}

impl<'a> Source for crate::View<'a> {
    type Record = Stored<'a>;

    fn find(&self, space: Space, name: &str) -> Result<Found<Self>, Damaged> {
        Source::find(&self.state, space, name)
    }

    fn record(&self, space: Space, id: Id) -> Result<Stored<'a>, Damaged> {
        self.stored(space, id).map(Stored).ok_or(Damaged)
    }

    fn seek(&self, record: Stored<'a>, first: Edge) -> Result<Option<Edge>, Damaged> {
        Source::seek(&self.state, record, first)
    }

    fn copy_name(&self, record: Stored<'a>, to: &mut Vec<u8>) {
        self.state.copy_name(record, to);
    }
}

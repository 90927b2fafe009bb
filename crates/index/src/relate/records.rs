//! Reads tuples and steps for one check, and keeps the records that it is likely to need again.

use inforce_model::Step;

use super::{Asker, Source, plan};
use crate::{Damaged, Edge, Id, Space};

/// Enough for the objects and the relations that an ordinary check goes back and forth between.
const SLOTS: usize = 8;

/// Each id has one slot, which holds whichever record was put there last.
struct Slots<Record>([Option<(Id, Record)>; SLOTS]);

impl<Record: Copy> Slots<Record> {
    fn slot(&mut self, id: Id) -> &mut Option<(Id, Record)> {
        &mut self.0[id.0 as usize % SLOTS]
    }

    #[inline]
    fn get(
        &mut self,
        id: Id,
        read: impl FnOnce() -> Result<Record, Damaged>,
    ) -> Result<Record, Damaged> {
        match self.slot(id) {
            Some((kept, record)) if *kept == id => Ok(*record),
            slot => Ok(slot.insert((id, read()?)).1),
        }
    }
}

pub(super) struct Records<'a, S: Source> {
    source: &'a S,
    subjects: Slots<S::Record>,
    definitions: Slots<S::Record>,
}

impl<'a, S: Source> Records<'a, S> {
    #[inline]
    pub(super) fn new(source: &'a S) -> Self {
        Self { source, subjects: Slots([None; SLOTS]), definitions: Slots([None; SLOTS]) }
    }

    /// Keeps the records that were found by the question's names.
    #[inline]
    pub(super) fn start(
        &mut self,
        user: Asker<S::Record>,
        object: (Id, Option<S::Record>),
        definition: (Id, S::Record),
    ) {
        *self.subjects.slot(user.id) = user.record.map(|record| (user.id, record));
        *self.subjects.slot(object.0) = object.1.map(|record| (object.0, record));
        *self.definitions.slot(definition.0) = Some(definition);
    }

    /// The record that holds a tuple which is given at its home.
    #[inline]
    pub(super) fn home_of(&mut self, tuple: Edge) -> Result<S::Record, Damaged> {
        self.subjects.get(tuple.from, || self.source.record(Space::Subject, tuple.from))
    }

    /// `first`, or else the next tuple of its label in the same record.
    #[inline]
    pub(super) fn tuple_from(&mut self, first: Edge) -> Result<Option<Edge>, Damaged> {
        if first.from == super::UNKNOWN_OBJECT {
            return Ok(None);
        }
        Ok(self.source.seek(self.home_of(first)?, first)?.filter(|it| it.to == first.to))
    }

    #[inline]
    pub(super) fn step(&mut self, definition: Id, nth: u32) -> Result<Step, Damaged> {
        let record =
            self.definitions.get(definition, || self.source.record(Space::Action, definition))?;
        plan::step(self.source, (definition, record), nth)
    }
}

//! The plain groups that the user is in, collected upwards from the user.
//!
//! A person is in few groups, while a group has many below it and a document may name thousands.

use std::ops::Range;

use arrayvec::ArrayVec;
use inforce_model::Step;

use super::machine::Asker;
use super::{Recorder, Source, plan};
use crate::{Damaged, Edge, Id, Relation, Space};

/// Past either limit, groups are walked downwards like any other relation.
const MAX_GROUPS: usize = 1_024;
const MAX_DEFINITIONS: usize = 16;

/// Bounds the work where many groups are nested in the same few.
const MAX_READS: usize = 16 * MAX_GROUPS;

/// Reading a group takes 2 cache misses in a row. This many groups take them together.
const PREFETCH: usize = 16;

pub(super) struct Groups {
    ids: ArrayVec<Id, MAX_GROUPS>,
    /// Where each definition's groups are in `ids`, unless they did not fit.
    collected: ArrayVec<(Id, Option<Range<usize>>), MAX_DEFINITIONS>,
    pub(super) reads: usize,
    /// Whether another model may have put conditions on memberships, which then do not count.
    skips_conditional: bool,
}

impl Groups {
    #[inline]
    pub(super) fn new(skips_conditional: bool) -> Self {
        Self { ids: ArrayVec::new(), collected: ArrayVec::new(), reads: 0, skips_conditional }
    }

    /// The objects on which `user` has `definition`, sorted, unless there are too many.
    pub(super) fn of<S: Source>(
        &mut self,
        (source, recorder): (&S, &mut impl Recorder),
        user: Asker<S::Record>,
        definition: Id,
    ) -> Result<Option<&[Id]>, Damaged> {
        let known = self.collected.iter().find(|it| it.0 == definition);
        let range = match known {
            Some((_, range)) => range.clone(),
            None if self.collected.is_full() => None,
            None => {
                let start = self.ids.len();
                let fits =
                    Collector { source, recorder, groups: self, start }.run(user, definition)?;
                self.ids.truncate(if fits { self.ids.len() } else { start });
                self.ids[start..].sort_unstable();
                let range = fits.then_some(start..self.ids.len());
                self.collected.push((definition, range.clone()));
                range
            }
        };
        Ok(range.map(|range| &self.ids[range]))
    }
}

/// Appends one definition's groups, from `start` on. Its methods say whether they all fit.
struct Collector<'a, S, R> {
    source: &'a S,
    recorder: &'a mut R,
    groups: &'a mut Groups,
    start: usize,
}

impl<S: Source, R: Recorder> Collector<'_, S, R> {
    fn run(mut self, user: Asker<S::Record>, definition: Id) -> Result<bool, Damaged> {
        let Some(record) = user.record else { return Ok(true) };
        let steps = (definition, self.source.record(Space::Action, definition)?);
        let (mut fits, mut nesting) = (user.kind != definition || self.add(user.id), None);
        for nth in 1..plan::step(self.source, steps, 0)?.end().ok_or(Damaged)? {
            self.groups.reads += 1;
            fits &= self.groups.reads <= MAX_READS;
            if !fits {
                break;
            }
            match plan::step(self.source, steps, nth)? {
                Step::Direct { label, kind } if Id(kind) == user.kind => {
                    fits &=
                        self.add_all(record, Edge::link(Relation::Objects, user.id, Id(label)))?;
                }
                Step::Userset { label, .. } => nesting = Some(Id(label)),
                _ => {}
            }
        }
        let (Some(label), mut next) = (nesting, self.start) else { return Ok(fits) };
        let mut prefetched = next;
        while fits && let Some(&group) = self.groups.ids.get(next) {
            if next == prefetched {
                prefetched = self.groups.ids.len().min(next + PREFETCH);
                self.source.prefetch_subjects(&self.groups.ids[next..prefetched]);
            }
            let record = self.source.record(Space::Subject, group)?;
            fits = self.add_all(record, Edge::link(Relation::Nestings, group, label))?;
            next += 1;
        }
        Ok(fits)
    }

    fn add_all(&mut self, record: S::Record, mut from: Edge) -> Result<bool, Damaged> {
        while let Some(edge) = self.source.seek(record, from)?.filter(|it| it.to == from.to) {
            from.action = Id(edge.action.0 + 1);
            if self.source.is_tombstone(edge.at_home())? {
                return Ok(false);
            }
            let fits =
                if self.groups.skips_conditional && self.source.terms(edge.at_home())?.is_some() {
                    self.groups.reads += 1;
                    self.groups.reads <= MAX_READS
                } else {
                    self.recorder.membership(edge.at_home());
                    self.add(edge.action)
                };
            if !fits {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn add(&mut self, group: Id) -> bool {
        let Groups { ids, reads, .. } = self.groups;
        *reads += 1;
        *reads <= MAX_READS && (ids[self.start..].contains(&group) || ids.try_push(group).is_ok())
    }
}

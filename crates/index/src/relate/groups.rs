//! The plain groups that the user may be in, collected upwards from the user.
//!
//! A person is in few groups, while a group has many below it and a document may name thousands.
//! Collecting takes every membership at face value, and remembers the way to each group. So a
//! condition or a tombstone costs nothing, until a check needs a group that lies beyond it.

use std::ops::Range;

use arrayvec::ArrayVec;
use inforce_model::Step;

use super::{Asker, Goal, Source, plan};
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
    /// The edge that first led to each group, in the order of finding. A userset is in itself by none.
    ways_in: ArrayVec<Option<Edge>, MAX_GROUPS>,
    collections: ArrayVec<Collection, MAX_DEFINITIONS>,
    pub(super) reads: usize,
    /// Whether the store has a supplied label. Only a walk down can notice that its links are missing.
    may_lack_links: bool,
}

/// The groups of one definition.
struct Collection {
    definition: Id,
    /// Where they are in both lists, unless they did not fit.
    range: Option<Range<usize>>,
    is_doubted: bool,
}

impl Groups {
    #[inline]
    pub(super) fn new(may_lack_links: bool) -> Self {
        Self {
            ids: ArrayVec::new(),
            ways_in: ArrayVec::new(),
            collections: ArrayVec::new(),
            reads: 0,
            may_lack_links,
        }
    }

    /// The objects on which `user` may have `definition`, sorted, unless there are too many.
    pub(super) fn of<S: Source>(
        &mut self,
        source: &S,
        user: Asker<S::Record>,
        definition: Id,
    ) -> Result<Option<&[Id]>, Damaged> {
        let range = match self.collection(definition) {
            Some(known) => known.range.clone(),
            None if self.collections.is_full() => None,
            None => {
                let start = self.ids.len();
                let fits = Collector { source, groups: self, start }.run(user, definition)?;
                let end = if fits { self.ids.len() } else { start };
                self.ids.truncate(end);
                self.ways_in.truncate(end);
                self.ids[start..].sort_unstable();
                let range = fits.then_some(start..end);
                self.collections.push(Collection {
                    definition,
                    range: range.clone(),
                    is_doubted: false,
                });
                range
            }
        };
        Ok(range.map(|range| &self.ids[range]))
    }

    /// The tuples of a shortest way to one of the groups that [`of`](Self::of) gave, at their homes,
    /// from the group down to the user. There is none if they did not fit, or are in doubt.
    pub(super) fn way_to(&self, group: Goal) -> Option<impl Iterator<Item = Edge> + Clone> {
        let range = self.collection(group.definition).filter(|it| !it.is_doubted)?.range.clone()?;
        let mut wanted = Some(group.object);
        // Each group was found before those that it leads to, so one pass finds them all.
        Some(self.ways_in[range].iter().rev().flatten().filter_map(move |edge| {
            wanted.take_if(|group| *group == edge.action)?;
            wanted = (edge.relation == Relation::Nestings).then_some(edge.from);
            Some(edge.at_home())
        }))
    }

    /// Stops offering ways, once one has not counted in full. A walk down would otherwise judge the
    /// same tuples again from every group that it passes.
    pub(super) fn doubt(&mut self, definition: Id) {
        let collections = self.collections.iter_mut();
        collections.filter(|it| it.definition == definition).for_each(|it| it.is_doubted = true);
    }

    fn collection(&self, definition: Id) -> Option<&Collection> {
        self.collections.iter().find(|it| it.definition == definition)
    }
}

/// Appends one definition's groups, from `start` on. Its methods say whether they all fit.
struct Collector<'a, S> {
    source: &'a S,
    groups: &'a mut Groups,
    start: usize,
}

impl<S: Source> Collector<'_, S> {
    fn run(mut self, user: Asker<S::Record>, definition: Id) -> Result<bool, Damaged> {
        if self.groups.may_lack_links && self.is_supplied(definition)? {
            return Ok(false);
        }
        if user.record.is_none() && user.spellings.is_empty() {
            return Ok(true);
        }
        let steps = (definition, self.source.record(Space::Action, definition)?);
        let mut fits = user.kind != definition || self.add(user.id, None);
        let mut nesting = None;
        for nth in 1..plan::step(self.source, steps, 0)?.end().ok_or(Damaged)? {
            self.groups.reads += 1;
            fits &= self.groups.reads <= MAX_READS;
            if !fits {
                break;
            }
            match plan::step(self.source, steps, nth)? {
                Step::Direct { label, kind } if Id(kind) == user.kind => {
                    let first = |of| Edge::link(Relation::Objects, of, Id(label));
                    if let Some(record) = user.record {
                        fits &= self.add_all(record, first(user.id))?;
                    }
                    for other in user.spellings.with(Id(label)) {
                        let record = self.source.record(Space::Subject, other)?;
                        fits = fits && self.add_all(record, first(other))?;
                    }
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

    /// A relation's labels are all supplied, or none is. A plain group's first leaf reads one.
    #[inline(never)]
    fn is_supplied(&self, definition: Id) -> Result<bool, Damaged> {
        let steps = (definition, self.source.record(Space::Action, definition)?);
        match plan::step(self.source, steps, 1)? {
            Step::Direct { label, .. } | Step::Userset { label, .. } => {
                plan::is_supplied(self.source, Id(label))
            }
            _ => Err(Damaged),
        }
    }

    fn add_all(&mut self, record: S::Record, mut from: Edge) -> Result<bool, Damaged> {
        while let Some(edge) = self.source.seek(record, from)?.filter(|it| it.to == from.to) {
            from.action = Id(edge.action.0 + 1);
            if !self.add(edge.action, Some(edge)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn add(&mut self, group: Id, way_in: Option<Edge>) -> bool {
        let Groups { ids, ways_in, reads, .. } = self.groups;
        *reads += 1;
        *reads <= MAX_READS
            && (ids[self.start..].contains(&group)
                || (ids.try_push(group).is_ok() && ways_in.try_push(way_in).is_ok()))
    }
}

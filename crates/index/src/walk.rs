//! A breadth-first search along one relation: groups, roles or parents.

use std::collections::HashSet;

use arrayvec::ArrayVec;

use crate::edge::Key;
use crate::error::Damaged;
use crate::layout::record::Record;
use crate::layout::set::Keys;
use crate::layout::state::State;
use crate::{Id, Relation};

/// A walk that reaches no more ids than this stays on the stack. A longer one allocates.
const INLINE: usize = 1024;

/// The ids that a walk has reached, nearest first.
pub(crate) struct Reached {
    few: ArrayVec<Id, INLINE>,
    /// Takes over once `few` is full: the order, and a set so that the walk stays linear.
    many: Option<(Vec<Id>, HashSet<Id>)>,
}

impl Reached {
    #[inline]
    pub(crate) fn new() -> Self {
        Self { few: ArrayVec::new(), many: None }
    }

    #[inline]
    pub(crate) fn ids(&mut self) -> &mut [Id] {
        self.many.as_mut().map_or(&mut self.few[..], |(ids, _)| ids)
    }

    #[inline]
    pub(crate) fn contains(&self, id: Id) -> bool {
        match &self.many {
            // With no early exit, this compiles to vector instructions.
            None => self.few.iter().fold(false, |found, &it| found | (it == id)),
            Some((_, set)) => set.contains(&id),
        }
    }

    /// Adds the next id of `edges` that is new.
    #[inline]
    fn add_from(&mut self, edges: &mut Keys) -> Result<Option<Id>, Damaged> {
        while let Some(id) = edges.next()?.map(Key::to) {
            if !self.contains(id) {
                self.push(id);
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    #[inline]
    pub(crate) fn push(&mut self, id: Id) {
        if self.few.try_push(id).is_err() {
            self.spill(id);
        }
    }

    #[cold]
    fn spill(&mut self, id: Id) {
        let moved = || (self.few.to_vec(), self.few.iter().copied().collect());
        let (ids, set) = self.many.get_or_insert_with(moved);
        ids.push(id);
        set.insert(id);
    }
}

/// Visits `start` and all that it leads to along `relation`, nearest first and once each.
///
/// Ordinary checks spend their time here. A [`Walk`] would read each record twice.
#[inline]
pub(crate) fn visit_all<'a>(
    state: State<'a>,
    relation: Relation,
    (mut id, mut record): (Id, Record<'a>),
    reached: &mut Reached,
    mut visit: impl FnMut(Id, Record<'a>) -> Result<(), Damaged>,
) -> Result<(), Damaged> {
    reached.push(id);
    for visited in 1.. {
        visit(id, record)?;
        if let Some(mut edges) = state.keys(record, relation, Key::FIRST)? {
            while reached.add_from(&mut edges)?.is_some() {}
        }
        let Some(&next) = reached.ids().get(visited) else { break };
        id = next;
        record = state.linked(relation.space(), next)?;
    }
    Ok(())
}

/// The same walk, a step at a time. Whoever stops early pays only for the steps taken.
///
/// It borrows its [`Reached`], which is too large to move.
pub(crate) struct Walk<'a, 'r> {
    state: State<'a>,
    relation: Relation,
    pub(crate) reached: &'r mut Reached,
    /// How many of the ids reached have had their edges opened.
    opened: usize,
    /// What is left of the edges that were opened last.
    edges: Option<Keys<'a>>,
}

impl<'a, 'r> Walk<'a, 'r> {
    #[inline]
    pub(crate) fn new(
        state: State<'a>,
        relation: Relation,
        (start, record): (Id, Record<'a>),
        reached: &'r mut Reached,
    ) -> Result<Self, Damaged> {
        reached.push(start);
        let edges = state.keys(record, relation, Key::FIRST)?;
        Ok(Self { state, relation, reached, opened: 1, edges })
    }

    /// The nearest id that has not been reached yet.
    #[inline]
    pub(crate) fn next(&mut self) -> Result<Option<Id>, Damaged> {
        loop {
            if let Some(edges) = &mut self.edges
                && let Some(id) = self.reached.add_from(edges)?
            {
                return Ok(Some(id));
            }
            let Some(&id) = self.reached.ids().get(self.opened) else { return Ok(None) };
            let record = self.state.linked(self.relation.space(), id)?;
            self.edges = self.state.keys(record, self.relation, Key::FIRST)?;
            self.opened += 1;
        }
    }
}

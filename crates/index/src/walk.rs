//! A breadth-first walk along one relation, taken a step at a time.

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

    #[inline]
    fn push(&mut self, id: Id) {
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

/// Finds all that one id leads to, each once. Whoever stops early pays only for the steps taken.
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
            if let Some(edges) = &mut self.edges {
                while let Some(id) = edges.next()?.map(Key::to) {
                    if !self.reached.contains(id) {
                        self.reached.push(id);
                        return Ok(Some(id));
                    }
                }
            }
            let Some(&id) = self.reached.ids().get(self.opened) else { return Ok(None) };
            let record = self.state.linked(self.relation.space(), id)?;
            self.edges = self.state.keys(record, self.relation, Key::FIRST)?;
            self.opened += 1;
        }
    }
}

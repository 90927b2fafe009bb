//! A breadth-first walk, mostly upward, which remembers the way back and reuses its memory.

use std::iter::successors;

use foldhash::HashSet;
use inforce_index::Id;

/// Up to this many ids are searched one by one, which is quicker than hashing.
const FEW: usize = 16;

/// An id and all that is above it.
#[derive(Default)]
pub(super) struct Above {
    /// Nearest first, each with the place of the id that it was reached from.
    reached: Vec<(Id, usize)>,
    /// Those after the first [`FEW`].
    later: HashSet<Id>,
}

impl Above {
    /// Forgets the last walk. `expand` must [`add`](Self::add) what is directly above an id.
    pub(super) fn walk(&mut self, start: Id, mut expand: impl FnMut(&mut Self, Id, usize)) {
        self.reached.clear();
        if !self.later.is_empty() {
            self.later = HashSet::default();
        }
        self.add(start, 0);
        for place in 0.. {
            let Some(&(id, _)) = self.reached.get(place) else { break };
            expand(self, id, place);
        }
    }

    pub(super) fn add(&mut self, id: Id, from: usize) {
        if !self.contains(id) {
            self.later.extend((self.reached.len() >= FEW).then_some(id));
            self.reached.push((id, from));
        }
    }

    pub(super) fn contains(&self, id: Id) -> bool {
        self.ids().take(FEW).any(|it| it == id) || self.later.contains(&id)
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = Id> {
        self.reached.iter().map(|&(id, _)| id)
    }

    pub(super) fn len(&self) -> usize {
        self.reached.len()
    }

    /// The steps from the start up to `id`.
    pub(super) fn chain_to(&self, id: Id) -> Vec<Id> {
        let down = successors(self.ids().position(|it| it == id), |&at| Some(self.reached[at].1));
        let mut ids: Vec<_> = down.take_while(|&at| at > 0).map(|at| self.reached[at].0).collect();
        ids.reverse();
        ids
    }
}

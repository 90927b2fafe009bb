//! The names in lower case, packed together, so that a substring search reads memory in order.
//!
//! A write only drops the blocks in which it named or freed an id. The next search builds them.

use std::sync::{Arc, OnceLock};

use inforce_index::{Delta, Id, Space, View};
use memchr::memmem::Finder;

use crate::reads::prefetched;

/// A new name costs the next search one block of this many ids.
const BLOCK_IDS: u32 = 1_024;

/// Ends each name. No UTF-8 text holds this byte, so no match spans two names.
const SEPARATOR: u8 = 0xFF;

/// Clones share a block for as long as they agree on its names, whichever of them builds it.
#[derive(Clone, Default)]
pub(crate) struct SearchCache([imbl::Vector<Arc<OnceLock<Block>>>; Space::ALL.len()]);

/// The names of consecutive ids, sorted as they are spelled.
pub(crate) struct Block {
    pub(crate) ids: Vec<Id>,
    /// Where each name starts in `text`.
    starts: Vec<u32>,
    text: Vec<u8>,
}

impl SearchCache {
    /// Makes room for every id of `view`, and drops the blocks that `delta` has made stale.
    pub(crate) fn follow(&mut self, view: View<'_>, delta: &Delta) {
        for space in Space::ALL {
            let blocks = &mut self.0[space as usize];
            while blocks.len() < view.id_limit(space).div_ceil(BLOCK_IDS) as usize {
                blocks.push_back(Arc::default());
            }
        }
        let mut last = None;
        for (space, id, _) in delta.names() {
            let block = (id.0 / BLOCK_IDS) as usize;
            if last.replace((space, block)) != Some((space, block))
                && let Some(stale) = self.0[space as usize].get_mut(block)
            {
                *stale = Arc::default();
            }
        }
    }

    /// Every block of a space. `view` must be the state that this cache last followed.
    pub(crate) fn blocks(&self, view: View<'_>, space: Space) -> impl Iterator<Item = &Block> {
        let firsts = (0..).step_by(BLOCK_IDS as usize);
        let blocks = self.0[space as usize].iter().zip(firsts);
        blocks.map(move |(block, first)| block.get_or_init(|| Block::build(view, space, first)))
    }
}

impl Block {
    fn build(view: View<'_>, space: Space, first: u32) -> Self {
        let ids = (first..view.id_limit(space)).take(BLOCK_IDS as usize).map(Id);
        let ids = prefetched(view, ids, |&id| (space, id));
        let mut names: Vec<_> = ids.filter_map(|id| Some((view.name(space, id)?, id))).collect();
        names.sort_unstable();
        let mut starts = Vec::with_capacity(names.len());
        let mut text = Vec::new();
        for (name, _) in &names {
            starts.push(text.len() as u32);
            text.extend_from_slice(fold(name).as_bytes());
            text.push(SEPARATOR);
        }
        text.shrink_to_fit();
        Self { ids: names.iter().map(|&(_, id)| id).collect(), starts, text }
    }

    /// The ids, from index `next` on, whose names hold the [folded](fold) text of `finder`.
    pub(crate) fn matches(&self, mut next: usize, finder: &Finder<'_>) -> impl Iterator<Item = Id> {
        std::iter::from_fn(move || {
            let start = *self.starts.get(next)? as usize;
            let found = start + finder.find(&self.text[start..])?;
            next = self.starts.partition_point(|&start| start as usize <= found);
            Some(self.ids[next - 1])
        })
    }
}

/// `text` in lower case. Each letter is mapped alone, so that a part folds as it does in the whole.
pub(crate) fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    text.chars().flat_map(char::to_lowercase).collect()
}

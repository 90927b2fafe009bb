//! A long list of counts. It lies in chunks, so neither growing it nor cloning it copies them all.

use std::sync::Arc;

/// After a clone, the first change to a chunk copies it.
const CHUNK: usize = 1_024;

#[derive(Clone, Default)]
pub(crate) struct Counts {
    chunks: Vec<Arc<[u32; CHUNK]>>,
    len: usize,
}

impl Counts {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn get(&self, nth: usize) -> u32 {
        self.chunks[nth / CHUNK][nth % CHUNK]
    }

    pub(crate) fn get_mut(&mut self, nth: usize) -> &mut u32 {
        &mut Arc::make_mut(&mut self.chunks[nth / CHUNK])[nth % CHUNK]
    }

    pub(crate) fn push(&mut self, count: u32) {
        if self.len.is_multiple_of(CHUNK) {
            self.chunks.push(Arc::new([0; CHUNK]));
        }
        self.len += 1;
        *self.get_mut(self.len - 1) = count;
    }

    /// Up to the last that is not zero, so that they are the same on every node.
    pub(crate) fn in_use(&self) -> impl Iterator<Item = u32> {
        let last = (0..self.len).rfind(|&nth| self.get(nth) > 0);
        (0..last.map_or(0, |last| last + 1)).map(|nth| self.get(nth))
    }
}

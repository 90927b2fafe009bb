//! One thread's share of the heap, while several fill a region that nobody reads yet.
//!
//! An arena takes slabs from the heap's end, under its lock, and asks the kernel for their pages
//! outside it, since that is most of the work. What it is given back it keeps in lists by size. Those
//! would strand memory in the long run, but they last only for one load, during which the sizes of
//! records hardly shift. Whatever is left goes back to the heap.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::heap::{Allocator, Heap};
use crate::WriteError;
use crate::layout::tables::Extent;
use crate::region::{Address, Region};

pub(crate) struct SharedHeap<'a>(Mutex<&'a mut Heap>);

impl<'a> SharedHeap<'a> {
    pub(crate) fn new(heap: &'a mut Heap) -> Self {
        Self(Mutex::new(heap))
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, &'a mut Heap> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn arena(&self) -> Arena<'_, 'a> {
        Arena { heap: self, slab: 0..0, holes: Vec::new() }
    }

    /// Takes back what the `arenas` have not used. The heap then looks for room from the first of
    /// their slabs on, and not through all that they have filled.
    pub(crate) fn take_back<'b>(&self, arenas: impl IntoIterator<Item = Arena<'b, 'a>>)
    where
        'a: 'b,
    {
        let mut heap = self.lock();
        let mut first = None::<usize>;
        for mut arena in arenas.into_iter().filter(|it| it.slab.end > 0) {
            first = Some(first.map_or(arena.slab.start, |it| it.min(arena.slab.start)));
            arena.give_up_slab(&mut heap);
            for (words, holes) in (0..).zip(arena.holes) {
                holes.into_iter().for_each(|at| heap.free(Extent { at, words }));
            }
        }
        first.inspect(|&first| heap.sweep_from(first));
    }
}

pub(crate) struct Arena<'a, 'h> {
    heap: &'a SharedHeap<'h>,
    /// The words of its last slab that are unused.
    slab: Range<usize>,
    /// By their number of words.
    holes: Vec<Vec<Address>>,
}

impl Arena<'_, '_> {
    /// Takes back a block, which the next of its size replaces at once.
    pub(crate) fn free(&mut self, Extent { at, words }: Extent) {
        if self.holes.len() <= words as usize {
            self.holes.resize_with(words as usize + 1, Vec::new);
        }
        self.holes[words as usize].push(at);
    }

    fn give_up_slab(&mut self, heap: &mut Heap) {
        let rest = std::mem::take(&mut self.slab);
        heap.free(Extent { at: rest.start as Address, words: rest.len() as u32 });
    }

    #[cold]
    fn take_slab(&mut self, region: &Region, words: usize) -> Result<(), WriteError> {
        let shared = self.heap;
        let mut heap = shared.lock();
        self.give_up_slab(&mut heap);
        let slab = heap.reserve_slab(region, words)?;
        drop(heap);
        region.back(slab.clone()).map(|()| self.slab = slab)
    }
}

impl Allocator for Arena<'_, '_> {
    #[inline]
    fn allocate(&mut self, region: &Region, words: usize) -> Result<Extent, WriteError> {
        if let Some(at) = self.holes.get_mut(words).and_then(Vec::pop) {
            return Ok(Extent { at, words: words as u32 });
        }
        if self.slab.len() < words {
            self.take_slab(region, words)?;
        }
        self.slab.start += words;
        Ok(Extent { at: (self.slab.start - words) as Address, words: words as u32 })
    }
}

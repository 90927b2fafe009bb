//! A long list of counts. It lies in chunks, so neither growing it nor cloning it copies them all.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicU32, fence};

/// After a clone, the first change to a chunk copies it.
const CHUNK: usize = 1_024;

#[derive(Clone, Default)]
pub(crate) struct Counts {
    /// Only a chunk's sole owner changes it. The counts are atomic so that this takes no `Arc::make_mut`,
    /// whose locked instruction made each cache miss wait for the last.
    chunks: Vec<Arc<[AtomicU32; CHUNK]>>,
    len: usize,
}

impl Counts {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn get(&self, nth: usize) -> u32 {
        self.chunks[nth / CHUNK][nth % CHUNK].load(Relaxed)
    }

    /// Returns the new count.
    #[inline]
    pub(crate) fn update(&mut self, nth: usize, change: impl FnOnce(u32) -> u32) -> u32 {
        let chunk = &mut self.chunks[nth / CHUNK];
        if Arc::strong_count(chunk) > 1 {
            unshare(chunk);
        }
        // A clone that has just been dropped has finished reading.
        fence(Acquire);
        let count = change(chunk[nth % CHUNK].load(Relaxed));
        chunk[nth % CHUNK].store(count, Relaxed);
        count
    }

    pub(crate) fn push(&mut self, count: u32) {
        if self.len.is_multiple_of(CHUNK) {
            self.chunks.push(Arc::new([const { AtomicU32::new(0) }; CHUNK]));
        }
        self.len += 1;
        self.update(self.len - 1, |_| count);
    }

    /// Lengthens the list with zeros, if need be.
    pub(crate) fn set(&mut self, nth: usize, count: u32) {
        (self.len..=nth).for_each(|_| self.push(0));
        self.update(nth, |_| count);
    }

    /// The counts that differ from the `earlier` ones, in order. Beyond its end a list has zeros.
    pub(crate) fn changes_since<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (usize, u32)> {
        static ZEROS: [AtomicU32; CHUNK] = [const { AtomicU32::new(0) }; CHUNK];
        let chunks = (0..self.chunks.len().max(earlier.chunks.len())).map(move |nth| {
            (nth * CHUNK, [self, earlier].map(|it| it.chunks.get(nth).map_or(&ZEROS, |it| &**it)))
        });
        let unshared = chunks.filter(|(_, [now, then])| !std::ptr::eq(*now, *then));
        unshared.flat_map(|(first, [now, then])| {
            let counts = (first..).zip(now.iter().map(|it| it.load(Relaxed))).zip(then);
            counts.filter(|((_, now), then)| *now != then.load(Relaxed)).map(|(it, _)| it)
        })
    }

    /// Up to the last that is not zero, so that they are the same on every node.
    pub(crate) fn in_use(&self) -> impl Iterator<Item = u32> {
        let last = (0..self.len).rfind(|&nth| self.get(nth) > 0);
        (0..last.map_or(0, |last| last + 1)).map(|nth| self.get(nth))
    }
}

#[cold]
fn unshare(chunk: &mut Arc<[AtomicU32; CHUNK]>) {
    *chunk = Arc::new(chunk.each_ref().map(|count| AtomicU32::new(count.load(Relaxed))));
}

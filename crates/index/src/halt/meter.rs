//! Counts the heap that each thread takes, so that no walk has to count its own.

#![expect(unsafe_code, reason = "an allocator")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

thread_local! {
    /// It has no destructor and needs no setting up, so using it neither allocates nor fails.
    static TAKEN: Cell<usize> = const { Cell::new(0) };
}

/// The global allocator of a program in which a [`Halt`](super::Halt) limits memory.
pub struct Metered<A>(pub A);

/// Starts this thread's count anew.
pub(super) fn reset() {
    TAKEN.set(0);
}

/// How many more bytes this thread has allocated since then than it has freed.
#[inline]
pub(super) fn taken() -> u64 {
    TAKEN.get().cast_signed().max(0) as u64
}

#[inline]
fn count(allocated: usize, freed: usize) {
    TAKEN.with(|it| it.set(it.get().wrapping_add(allocated).wrapping_sub(freed)));
}

// SAFETY: each call goes unchanged to an allocator, and counting neither allocates nor unwinds.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 0);
        // SAFETY: the caller has made the same promises.
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 0);
        // SAFETY: the caller has made the same promises.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(0, layout.size());
        // SAFETY: the caller has made the same promises, and the block is the inner allocator's.
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size, layout.size());
        // SAFETY: the caller has made the same promises, and the block is the inner allocator's.
        unsafe { self.0.realloc(block, layout, size) }
    }
}

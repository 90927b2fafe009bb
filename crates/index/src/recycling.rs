//! Gives a busy thread the block that it has freed last. It is here because it needs `unsafe`.
//!
//! mimalloc hands out all of a page's free blocks before any that has been freed since. So blocks that live
//! for a microsecond walk through a page for each size, which together outgrow the CPU's cache, and most
//! allocations miss it. A thread that [asks](recycle_on_this_thread) keeps a short stack of freed blocks
//! for each small size. Every thread rounds those sizes up alike, so it does not matter which allocated a block.

#![expect(unsafe_code, reason = "an allocator")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

/// Small sizes are rounded up to a multiple of this, and small blocks are aligned to it.
const GRAIN: usize = 16;
const SIZES: usize = 128;

/// So a thread keeps about 1 MB at most.
const KEPT_OF_A_SIZE: usize = 8;

/// The global allocator of a program whose threads may recycle. It has no other use, since the stacks
/// are the thread's, and would mix the blocks of two.
pub struct Recycling<A>(pub A);

/// Freed blocks of one size. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    room: Cell<usize>,
}

thread_local! {
    /// It has no destructor and needs no setting up, so using it neither allocates nor fails.
    static STACKS: [Stack; SIZES] =
        const { [const { Stack { top: Cell::new(null_mut()), room: Cell::new(0) } }; SIZES] };
    static RECYCLES: Cell<bool> = const { Cell::new(false) };
}

/// For a thread that lasts as long as the process: what it keeps is never freed.
pub fn recycle_on_this_thread() {
    if !RECYCLES.replace(true) {
        STACKS.with(|stacks| stacks.iter().for_each(|it| it.room.set(KEPT_OF_A_SIZE)));
    }
}

/// Which stack holds blocks of this layout, if any does.
#[inline]
fn stack_for(layout: Layout) -> Option<usize> {
    let index = layout.size().wrapping_sub(1) / GRAIN;
    (index < SIZES && layout.align() <= GRAIN).then_some(index)
}

/// What the inner allocator is told of such a block.
#[inline]
fn rounded(layout: Layout) -> Layout {
    let of_stack = |index| Layout::from_size_align((index + 1) * GRAIN, GRAIN).ok();
    stack_for(layout).and_then(of_stack).unwrap_or(layout)
}

// SAFETY: every block comes from the inner allocator and returns to it with its rounded layout, which covers
// any layout of the same stack. A stack holds only blocks that have been freed, each once.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycling<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let pop = |Stack { top, room }: &Stack| {
            let block = Some(top.get()).filter(|it| !it.is_null())?;
            // SAFETY: `dealloc` has written this address, and nobody has had the block since.
            top.set(unsafe { block.cast::<*mut u8>().read() });
            room.set(room.get() + 1);
            Some(block)
        };
        let kept = stack_for(layout).and_then(|index| STACKS.with(|it| pop(&it[index])));
        // SAFETY: rounding leaves no size at zero.
        kept.unwrap_or_else(|| unsafe { self.0.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { self.0.alloc_zeroed(rounded(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let push = |Stack { top, room }: &Stack| {
            room.set(room.get().checked_sub(1)?);
            // SAFETY: the caller has given the block up, and it has a grain's size and alignment.
            unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
            Some(())
        };
        if stack_for(layout).and_then(|index| STACKS.with(|it| push(&it[index]))).is_none() {
            // SAFETY: the inner allocator has made the block with this layout.
            unsafe { self.0.dealloc(block, rounded(layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new layout is valid, and that the block has the old one.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (stack_for(layout), stack_for(wanted)) {
                (None, None) => self.0.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

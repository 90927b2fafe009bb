//! The unit of shared memory, and every ordering that the index relies on.
//!
//! There is one writer. Readers only ever load, and four orderings make what they load an answer:
//!
//! 1. **Contents before pointers.** The writer fills a block with [`Word::set`] and then stores
//!    what leads to it with [`Word::publish`]; a reader follows it with [`Word::acquire`]. The same
//!    pair orders a batch before its position, and a position before the deadline that rests on
//!    it (C3, K1).
//! 2. **Horizon before reuse.** The writer raises the horizon, calls [`before_reuse`], and only
//!    then overwrites what lies behind it. A reader reads, calls [`after_reading`], and only then
//!    loads the horizon. If any of its loads saw an overwritten word, the two fences synchronize,
//!    so it also sees the raised horizon and throws its answer away. This is a sequence lock whose
//!    sequence moves only when memory is reused.
//! 3. **Publication before reports.** [`before_reporting`] is a full fence, so that a position or a
//!    zeroed deadline is visible to every core before a node can hear of it (C4, C5).
//! 4. **Nothing is read non-atomically.** A reader that races with reuse gets meaningless numbers,
//!    never undefined behaviour, and uses them only through bounds checks and bounded loops.
//!
//! The crate's unit tests replace these atomics with loom's, and keep the orderings as they are.

use std::num::NonZeroU32;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
#[cfg(not(test))]
use std::sync::atomic::{AtomicU64, fence};
use std::time::Duration;

#[cfg(test)]
use loom::sync::atomic::{AtomicU64, fence};

use super::os;

/// Eight bytes that another process may be reading or writing.
#[repr(transparent)]
#[cfg_attr(test, derive(Default))]
pub(crate) struct Word(AtomicU64);

impl Word {
    #[inline]
    pub(crate) fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    #[inline]
    pub(crate) fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    /// A load and a fence, because only relaxed loads are defined on read-only memory.
    #[inline]
    pub(crate) fn acquire(&self) -> u64 {
        let value = self.0.load(Relaxed);
        fence(Acquire);
        value
    }

    #[inline]
    pub(crate) fn publish(&self, value: u64) {
        self.0.store(value, Release);
    }

    /// Sleeps until some process calls [`wake`](Self::wake), unless the word is no longer `seen`.
    /// It may return early. Waiting needs no write access, and the waker never waits.
    pub(crate) fn wait(&self, seen: u64, timeout: Duration) {
        self.wait_as(NonZeroU32::MAX, seen, timeout);
    }

    /// The same, but it sleeps through a [`wake_only`](Self::wake_only) that has none of these bits.
    pub(crate) fn wait_as(&self, kind: NonZeroU32, seen: u64, timeout: Duration) {
        let [a, b, c, d, ..] = seen.to_ne_bytes();
        os::wait(self.futex(), kind, u32::from_ne_bytes([a, b, c, d]), timeout);
    }

    pub(crate) fn wake(&self) {
        self.wake_only(NonZeroU32::MAX);
    }

    pub(crate) fn wake_only(&self, kinds: NonZeroU32) {
        os::wake(self.futex(), kinds);
    }

    #[expect(unsafe_code, reason = "a futex has 32 bits")]
    fn futex(&self) -> &AtomicU32 {
        // SAFETY: a word is large enough and aligned. Only the kernel reads through the result, so
        // this program makes no accesses of mixed sizes.
        unsafe { &*std::ptr::from_ref(self).cast() }
    }
}

pub(crate) fn before_reuse() {
    fence(Release);
}

#[inline]
pub(crate) fn after_reading() {
    fence(Acquire);
}

pub(crate) fn before_reporting() {
    fence(SeqCst);
}

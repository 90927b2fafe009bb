//! Ends a reader's work wherever it has come to, from another thread or once it takes too much memory.
//!
//! The reader unwinds from its next read of a record. So no loop has to look out for itself, and
//! nothing is concluded, or kept for others, from a search that was cut short.

mod meter;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

pub use self::meter::Metered;
use crate::{Lens, Pinned};

/// Clones share it.
#[derive(Clone, Default)]
pub struct Halt(Arc<Limits>);

#[derive(Default)]
struct Limits {
    is_called: AtomicBool,
    /// It is 0 until the work begins.
    heap_bytes: AtomicU64,
}

/// Why work has ended early. The reader unwinds with it. That is no panic, so no hook reports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halted {
    /// The halt was called.
    Called,
    /// It took more of the heap than it may.
    TooLarge,
}

impl Halt {
    /// Ends the work, now and for good.
    pub fn call(&self) {
        self.0.is_called.store(true, Relaxed);
    }

    /// The result of `work`, unless the halt is called before that ends. If the allocator is [`Metered`],
    /// the work also ends at the first read at which its thread holds over `heap_bytes` more than now.
    pub fn run<T>(&self, heap_bytes: u64, work: impl FnOnce() -> T) -> Result<T, Halted> {
        meter::reset();
        self.0.heap_bytes.store(heap_bytes, Relaxed);
        match catch_unwind(AssertUnwindSafe(work)) {
            Ok(_) if self.0.is_called.load(Relaxed) => Err(Halted::Called),
            Ok(result) => Ok(result),
            Err(cause) => Err(*cause.downcast().unwrap_or_else(|panic| resume_unwind(panic))),
        }
    }

    #[inline]
    pub(crate) fn obey(&self) {
        if self.0.is_called.load(Relaxed) {
            unwind(Halted::Called);
        }
        if (1..meter::taken()).contains(&self.0.heap_bytes.load(Relaxed)) {
            unwind(Halted::TooLarge);
        }
    }
}

#[cold]
fn unwind(why: Halted) -> ! {
    resume_unwind(Box::new(why))
}

impl Pinned {
    /// The same state, to be read only within [`Halt::run`].
    #[must_use]
    pub fn halted_by(self, halt: &Halt) -> Self {
        let lens = self.lens.as_deref().cloned().unwrap_or_default();
        self.through(Some(Arc::new(Lens { halt: Some(halt.clone()), ..lens })))
    }
}

//! Ends a reader's work from another thread, wherever that work has come to.
//!
//! The reader unwinds from its next read of a record. So no loop has to look out for itself, and
//! nothing is concluded, or kept for others, from a search that was cut short.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::{Lens, Pinned};

/// Clones share it.
#[derive(Clone, Default)]
pub struct Halt(Arc<AtomicBool>);

/// What the reader unwinds with. That is no panic, so no hook reports it.
struct Halted;

impl Halt {
    /// Ends the work, now and for good.
    pub fn call(&self) {
        self.0.store(true, Relaxed);
    }

    /// The result of `work`, unless the halt is called before that ends.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        match catch_unwind(AssertUnwindSafe(work)) {
            Ok(result) => (!self.0.load(Relaxed)).then_some(result),
            Err(cause) if cause.is::<Halted>() => None,
            Err(panic) => resume_unwind(panic),
        }
    }

    #[inline]
    pub(crate) fn obey(&self) {
        if self.0.load(Relaxed) {
            resume_unwind(Box::new(Halted));
        }
    }
}

impl Pinned {
    /// The same state, to be read only within [`Halt::run`].
    #[must_use]
    pub fn halted_by(self, halt: &Halt) -> Self {
        let lens = self.lens.as_deref().cloned().unwrap_or_default();
        self.through(Some(Arc::new(Lens { halt: Some(halt.clone()), ..lens })))
    }
}

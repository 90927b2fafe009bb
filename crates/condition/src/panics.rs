//! Turns a panic in a library that reads untrusted CEL into an error.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, which must leave nothing half done that outlives it. There is no result if it panics.
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let outer = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(outer);
    outcome.ok()
}

/// Whether a panic on this thread would be [contained](contain). A panic hook runs before anything
/// is caught, so one that ends the process must ask this first.
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}

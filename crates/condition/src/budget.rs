//! Counts the work of an evaluation. It depends on no clock, so every server gives the same answer.
//!
//! The library counts only iterations, and 30 of those can double a string to a gigabyte. So a
//! [program](crate::program) pays for the size of each value that it reads or concatenates.

use std::cell::Cell;

use cel::ExecutionError;
use cel::common::types::{CelList, CelMap, CelString};
use cel::common::value::Val;

/// The units of one check. A unit is about one node of an expression, or one item of a list.
pub(crate) const PER_CHECK: usize = 100_000;

/// The bytes of text that cost one unit.
pub(crate) const BYTES_PER_UNIT: usize = 8;

thread_local! {
    /// The library passes its functions nothing but their arguments.
    static LEFT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// The budget is spent.
pub(crate) struct Spent;

impl From<Spent> for ExecutionError {
    fn from(_: Spent) -> Self {
        // No `||` or `&&` absorbs this one.
        Self::Interrupted
    }
}

/// Runs `work`, which draws on `left`. That becomes `None` if it did not suffice.
pub(crate) fn draw_on<T>(left: &mut Option<usize>, work: impl FnOnce() -> T) -> T {
    LEFT.set(*left);
    let outcome = work();
    *left = LEFT.take();
    outcome
}

pub(crate) fn spend(units: usize) -> Result<(), Spent> {
    let left = LEFT.get().and_then(|left| left.checked_sub(units));
    LEFT.set(left);
    left.map(drop).ok_or(Spent)
}

/// Pays for a value and for all that it holds.
pub(crate) fn weigh(value: &dyn Val) -> Result<(), Spent> {
    if let Some(list) = value.downcast_ref::<CelList>() {
        list.iter().try_for_each(|item| weigh(&**item))?;
    } else if let Some(map) = value.downcast_ref::<CelMap>() {
        map.iter().try_for_each(|(key, item)| weigh(key.inner()).and_then(|()| weigh(&**item)))?;
    }
    let bytes = value.downcast_ref::<CelString>().map_or(0, |it| it.inner().len());
    spend(1 + bytes / BYTES_PER_UNIT)
}

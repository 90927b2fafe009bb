//! Witnesses: relays that tell a server the time, so that its checks need not ask the nodes (Q1 to Q5).
//!
//! A lease is true in real time whatever happens to its holder or to the relay that granted it (T9, T10).
//! All that a paused server lacks is a clock to count it on. So the cache notes what each witness's clock
//! showed before it asked for a lease, which gives a *bound* on that clock, and publishes those as a
//! [`Warrant`]. A check reads two of the clocks anew, and its [`Testimony`] holds if both are below their
//! bounds and its own clock is below the deadline. One of those three clocks has run throughout, so the
//! check began within the lease.
//!
//! A server that is put back to a snapshot is within its lease too, but the relays credit it with what it
//! reported in the run that was undone. To such a server the witnesses' clocks seem to jump. The cache
//! therefore reads them all the time, and trusts only those that move in small steps.

mod panel;
mod warrant;

use std::time::Duration;

pub(crate) use panel::Panel;
pub use warrant::{Finding, Testimony, Warrant};

use crate::Moment;

/// How many of its site's relays a server takes for witnesses. A check needs two.
pub const WITNESSES: usize = 3;

/// How often a cache reads its witnesses' clocks.
pub const READ_EVERY: Duration = Duration::from_millis(20);

/// How much of a lease is lost because its stamps were read before it was asked for.
const STAMP_AGE: Duration = Duration::from_millis(25);

/// It is assumed that a reverted server resumes no sooner than this after its snapshot was taken.
pub const YOUNGEST_REVERT: Duration = Duration::from_millis(200);

/// Q4: a witness's clock moves by less than this from one reading to the next.
pub const STEP: Duration = Duration::from_millis(88);

// A reply that was under way at the snapshot takes one step, and the next must fail even on a slow clock.
const _: () = assert!(2 * STEP.as_millis() <= YOUNGEST_REVERT.as_millis() * 88 / 100);

/// Q1: what a witness's clock showed after a request had arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reading {
    /// Stands for its kernel's boot id. Witnesses that share one are paused together, and count as one.
    pub boot: u64,
    /// Drawn at each start of its process.
    pub start: u64,
    /// Its `CLOCK_BOOTTIME`.
    pub at: Moment,
}

impl Reading {
    /// Q4: whether this is in step with a reading that was `noted` before this one was asked for.
    fn follows(self, noted: Self) -> bool {
        let step = self.at.0.checked_sub(noted.at.0).map(Duration::from_nanos);
        (self.boot, self.start) == (noted.boot, noted.start) && step.is_some_and(|step| step < STEP)
    }
}

/// Q3: whether some two of these `readings` are of different machines.
fn are_two_machines(readings: impl IntoIterator<Item = Reading>) -> bool {
    let mut machines = readings.into_iter().map(|it| it.boot);
    machines.next().is_some_and(|first| machines.any(|other| other != first))
}

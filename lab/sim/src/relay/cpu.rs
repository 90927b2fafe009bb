//! The CPU time of one of a relay's threads.
//!
//! Like the real thread, it works in passes. A pass reads every link on which something has come, and
//! then takes a limited number of steps. Each link that is read, and each step, takes the run's
//! [cost](crate::env::Env::cost). What a step sends leaves once all before it is done, and the thread
//! hears nothing more until the pass is over. With a cost of zero, a pass takes no time and has no limit.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::party::ServerId;

/// A pass may take so many steps, and so many more for each link that it has read.
const STEPS: u32 = 32;
const STEPS_A_READ: u32 = 2;

/// The pass that a thread is in.
#[derive(Clone, Default)]
pub(super) struct Pass {
    read: BTreeSet<ServerId>,
    steps: u32,
}

impl Pass {
    pub(super) fn read(&mut self, from: ServerId, cost: Duration) {
        if !cost.is_zero() {
            self.read.insert(from);
        }
    }

    pub(super) fn step(&mut self, cost: Duration) {
        self.steps += u32::from(!cost.is_zero());
    }

    pub(super) fn is_full(&self) -> bool {
        self.steps >= STEPS + STEPS_A_READ * self.read.len() as u32
    }

    /// The time that it has taken so far.
    pub(super) fn spent(&self, cost: Duration) -> Duration {
        cost * (self.read.len() as u32 + self.steps)
    }
}

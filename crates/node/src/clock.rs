//! The clock that a node times its leases on, and the one that it tells the date by.

use inforce_protocol::Moment;
use rustix::time::{ClockId, clock_gettime};

use crate::Node;

impl Node {
    /// The wall clock, unless most nodes disagree with it.
    pub(crate) fn unix_ms(&self) -> u64 {
        self.leases.wall_clock.unix_ms()
    }
}

/// N1: no time daemon speeds this clock up. It stops while the machine is suspended, which only
/// makes the node wait longer than it had to.
pub(crate) fn now() -> Moment {
    let time = clock_gettime(ClockId::MonotonicRaw);
    Moment(time.tv_sec.unsigned_abs() * 1_000_000_000 + time.tv_nsec.unsigned_abs())
}

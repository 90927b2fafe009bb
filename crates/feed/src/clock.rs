//! The monotonic clock that a grantor times its leases on.

use inforce_protocol::Moment;
use rustix::time::{ClockId, clock_gettime};

/// N1: no time daemon speeds this clock up. It stops while the machine is suspended, which only
/// makes the grantor wait longer than it had to.
pub fn now() -> Moment {
    let time = clock_gettime(ClockId::MonotonicRaw);
    Moment(time.tv_sec.unsigned_abs() * 1_000_000_000 + time.tv_nsec.unsigned_abs())
}

//! P2: which of a relay's requests have been under way for so long that a lease would be wasted on them.
//!
//! A line that was cut delivers what it held once it is mended. The relay counts a lease from its request,
//! and has probably given that link up, so writes would wait for a lease that nobody has. A request's number
//! is the time of its sending by the relay's clock, so its delay shows beside that of the requests before.

use std::time::Duration;

use crate::{GRACE_PERIOD, Moment, RequestId};

/// A request is outdated if it took this much longer than the last that was not.
const OUTDATED_AFTER: Duration = GRACE_PERIOD;

/// A line delivers what it has held within this. If requests stay late, the relay's clock has stood still.
const BACKLOG_LASTS: Duration = Duration::from_millis(500);

/// How long one relay's requests take to arrive.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Transit {
    /// The time of arrival less that of sending, in nanoseconds of two clocks.
    usual: Option<i128>,
    late_since: Option<Moment>,
}

impl Transit {
    /// Notes that request `id` has arrived, and says whether it is outdated.
    pub(crate) fn is_outdated(&mut self, now: Moment, id: RequestId) -> bool {
        let transit = i128::from(now.0) - i128::from(id.number);
        let is_late = self.usual.is_some_and(|it| transit - it > OUTDATED_AFTER.as_nanos() as i128);
        let is_outdated = is_late && now < *self.late_since.get_or_insert(now) + BACKLOG_LASTS;
        if !is_outdated {
            *self = Self { usual: Some(transit), late_since: None };
        }
        is_outdated
    }
}

//! The clock that all recorders on one machine share.

use std::time::Duration;

use inforce_api::Timestamp;
use inforce_checker::history::{Moment, Span};
use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    /// When the run began, in microseconds of the machine's monotonic clock.
    pub(crate) epoch: u64,
    /// The same moment on the wall clock.
    began: Timestamp,
}

impl Clock {
    pub(crate) fn start() -> Self {
        Self::since(monotonic())
    }

    pub(crate) fn since(epoch: u64) -> Self {
        // Being preempted between the two clocks would shift every expiry.
        const CLOSE_ENOUGH_MICROS: u64 = 100;
        loop {
            let before = monotonic();
            let wall = Timestamp::now();
            if monotonic() - before < CLOSE_ENOUGH_MICROS {
                return Self { epoch, began: wall - Duration::from_micros(before - epoch) };
            }
        }
    }

    pub(crate) fn now(self) -> Moment {
        Moment(monotonic() - self.epoch)
    }

    pub(crate) fn until_now(self, from: Moment) -> Span {
        Span { from, to: self.now() }
    }

    pub(crate) fn on_the_wall(self, moment: Moment) -> Timestamp {
        self.began + Duration::from_micros(moment.0)
    }
}

fn monotonic() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1_000
}

//! When a cache's thread asks to run ahead of the application's.
//!
//! A thread with short time slices takes its core from a worker in the middle of its checks. One with
//! the usual slices waits for a core on an overloaded server, and writes wait with it. So the thread has
//! short slices only for a while after a lease has come late. journal/the-beat.md has the figures.

use std::time::Duration;

use inforce_index::{prefer_short_slices, prefer_usual_slices};
use inforce_protocol::Moment;

const LASTS: Duration = Duration::from_secs(2);

/// It follows the deadline. A cache is in haste at first, since it has no lease.
#[derive(Default)]
pub(crate) struct Haste {
    /// A lease that comes after this is late. On time, it finds half of the last one left.
    late_at: Moment,
    until: Moment,
    /// What the kernel was last told.
    is_on: Option<bool>,
}

impl Haste {
    /// Call this on the cache's thread.
    pub(crate) fn note_deadline(&mut self, now: Moment, deadline: Moment) {
        let Some(is_on) = self.change(now, deadline) else { return };
        if let Err(error) = if is_on { prefer_short_slices() } else { prefer_usual_slices() } {
            tracing::debug!(%error, "the cache cannot choose its time slices");
        }
    }

    fn change(&mut self, now: Moment, deadline: Moment) -> Option<bool> {
        if now >= self.late_at {
            self.until = now + LASTS;
        }
        self.late_at = now + deadline.since(now) * 2 / 3;
        let is_on = now < self.until;
        (self.is_on.replace(is_on) != Some(is_on)).then_some(is_on)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cache_is_in_haste_for_2_s_after_its_first_lease_and_after_a_late_one() {
        let at = |ms| Moment::ZERO + Duration::from_millis(ms);
        let mut haste = Haste::default();
        let turns = (1_000..9_000).step_by(10).filter(|&ms| ms != 5_000);
        let changes = turns.filter_map(|ms| Some((ms, haste.change(at(ms), at(ms + 22))?)));
        let expected = [(1_000, true), (3_000, false), (5_010, true), (7_010, false)];
        assert_eq!(Vec::from_iter(changes), expected);
    }
}

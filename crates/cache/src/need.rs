//! When a cache needs another relay so badly that it dials without regard to its backoff.
//!
//! A relay that was out of reach may be back by the time that the cache's home fails. So from that
//! failure until the grace period ends, the cache keeps trying every relay to which it has no link.

use std::time::Duration;

use inforce_protocol::{GRACE_PERIOD, Moment};

/// The least silence that counts as need, and the time from one try to the next.
const EVERY: Duration = Duration::from_millis(100);

/// It follows the deadline. A cache that has never had a lease is in no such need.
#[derive(Default)]
pub(crate) struct Need {
    next: Moment,
    /// After that, checks are refused anyway.
    until: Moment,
}

impl Need {
    /// Need begins once half of the lease has passed without another.
    pub(crate) fn note_deadline(&mut self, now: Moment, deadline: Moment) {
        if deadline != Moment::ZERO {
            self.next = now + EVERY.max(deadline.since(now) / 2);
            self.until = deadline + GRACE_PERIOD;
        }
    }

    /// The link that the leases came by has closed.
    pub(crate) fn lose_home(&mut self, now: Moment) {
        self.next = self.next.min(now);
    }

    /// When to try next, if at all.
    pub(crate) fn due(&self) -> Option<Moment> {
        (self.next < self.until).then_some(self.next)
    }

    /// Whether to try now.
    pub(crate) fn take_due(&mut self, now: Moment) -> bool {
        let is_due = self.due().is_some_and(|due| due <= now);
        if is_due {
            self.next = now + EVERY;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cache_is_in_need_from_the_loss_of_its_leases_until_its_grace_period_ends() {
        let at = |ms| Moment::ZERO + Duration::from_millis(ms);
        let mut need = Need::default();
        assert!(!need.take_due(at(500)));
        need.note_deadline(at(1_000), at(1_025));
        let tries = Vec::from_iter((1_000..5_000).filter(|&ms| need.take_due(at(ms))));
        assert_eq!(tries, Vec::from_iter((1_100..=2_000).step_by(100)));
        need.note_deadline(at(6_000), at(6_025));
        need.lose_home(at(6_001));
        assert!(need.take_due(at(6_001)));
    }
}

//! Keeps a refusal as cheap as an answer.
//!
//! To look for a region's successor, or for its dead agent, takes several calls of the kernel. If each
//! refusal did that, refusing workers would take the cores from the caches that they wait for. So what
//! one look has found stands for a moment. A successor closes the old region first, which changes the
//! refusal and so ends that moment.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use inforce_index::Reason;
use inforce_protocol::Moment;

use crate::error::Refusal;

const STANDS_FOR: Duration = Duration::from_millis(20);

/// The low bits of a time give way to these.
const IS_DEAD: u64 = 1;
const KIND: u64 = 0b1110;

/// The last look that found no successor of a region: until when it stands, the kind of refusal that
/// caused it, and whether the agent was dead.
#[derive(Default)]
pub(super) struct LastLook(AtomicU64);

impl LastLook {
    /// Whether the agent was dead, if a look after such a `refusal` still stands.
    pub(super) fn recall(&self, refusal: Refusal, now: Moment) -> Option<bool> {
        let word = self.0.load(Relaxed);
        (now.0 < word && Some(word & KIND) == kind(refusal)).then_some(word & IS_DEAD != 0)
    }

    pub(super) fn note(&self, refusal: Refusal, is_dead: bool, now: Moment) {
        let until = (now + STANDS_FOR).0 & !(KIND | IS_DEAD);
        self.0.store(kind(refusal).map_or(0, |kind| until | kind | u64::from(is_dead)), Relaxed);
    }
}

/// Nothing changes in a closed region when its successor comes, so no look at one stands.
fn kind(refusal: Refusal) -> Option<u64> {
    const { assert!((Reason::ALL.len() as u64) < KIND >> 1) };
    match refusal {
        Refusal::Lapsed(Reason::Closed) => None,
        Refusal::Lapsed(reason) => Some((reason as u64) << 1),
        _ => Some(KIND),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_stands_for_a_moment_and_for_one_kind_of_refusal() {
        let now = Moment(1 << 40);
        let lapsed = Refusal::Lapsed(Reason::NoMajority);
        let closed = Refusal::Lapsed(Reason::Closed);
        let last = LastLook::default();
        assert_eq!(last.recall(Refusal::Lapsed(Reason::Starting), now), None);
        for is_dead in [false, true] {
            last.note(lapsed, is_dead, now);
            assert_eq!(last.recall(lapsed, now + STANDS_FOR / 2), Some(is_dead));
            assert_eq!(last.recall(lapsed, now + STANDS_FOR * 2), None);
            assert_eq!(last.recall(Refusal::Lapsed(Reason::Starting), now), None);
            assert_eq!(last.recall(Refusal::ExpiryOverdue, now), None);
        }
        last.note(closed, false, now);
        assert_eq!([closed, lapsed].map(|it| last.recall(it, now)), [None; 2]);
    }
}

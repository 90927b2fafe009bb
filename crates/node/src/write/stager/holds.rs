//! G6: which entries wait for the running jobs, and for how long.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use inforce_state::command::Command;
use inforce_state::stage::{Hold, Job};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::write::HELD_BACK_PAUSE;

/// How long one write is held back, by however many jobs and plans. The rest of promise 5's 2 s is for
/// the entry that a job may come to (G7), and for the write itself.
const LONGEST_HOLD: Duration = Duration::from_millis(500);

/// A write comes again well within this time, and then no longer needs remembering.
const REMEMBERED: Duration = Duration::from_secs(10);

/// The same as [`LONGEST_HOLD`] for one piece of the sweep, for which no small write waits.
const LONGEST_REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::write) struct Holds {
    /// That of each running job.
    of_jobs: Mutex<Vec<Weak<Mutex<Option<Hold>>>>>,
    waits: Mutex<Waits>,
}

/// Where one job shows what waits for it, until this is dropped.
pub(super) struct Notice(Arc<Mutex<Option<Hold>>>);

/// Since when each write has been held back, by the hash of its command.
#[derive(Default)]
struct Waits {
    since: HashMap<u64, Instant>,
    tidy_at: Option<Instant>,
}

impl Holds {
    pub(super) fn notice(&self) -> Notice {
        let notice = Arc::default();
        self.of_jobs.lock().push(Arc::downgrade(&notice));
        Notice(notice)
    }

    /// For each of `entries`, whether it must come again later.
    pub(in crate::write) fn hold_back(&self, entries: &[Bytes]) -> Vec<bool> {
        let mut held_back = vec![false; entries.len()];
        self.for_each(|hold| {
            held_back.iter_mut().zip(entries).for_each(|(is, it)| *is |= hold.holds_back(it));
        });
        for (is_held_back, entry) in held_back.iter_mut().zip(entries).filter(|it| *it.0) {
            *is_held_back = self.waits.lock().may_go_on(entry, Instant::now());
        }
        held_back
    }

    /// Waits while any job holds entries back. Each piece that fills or empties a binding spoils
    /// every plan with tuples, memberships or an offboarding.
    pub(in crate::write) async fn let_sweep_rest(&self) {
        let until = Instant::now() + LONGEST_REST;
        while self.are_any() && Instant::now() < until {
            sleep(HELD_BACK_PAUSE).await;
        }
    }

    fn are_any(&self) -> bool {
        let mut are_any = false;
        self.for_each(|_| are_any = true);
        are_any
    }

    fn for_each(&self, mut visit: impl FnMut(&Hold)) {
        self.of_jobs.lock().retain(|notice| {
            let Some(notice) = notice.upgrade() else { return false };
            notice.lock().iter().for_each(&mut visit);
            true
        });
    }
}

impl Notice {
    pub(super) fn show(&self, job: &Job) {
        let earlier = std::mem::replace(&mut *self.0.lock(), job.hold().cloned());
        // Not under the lock, since it may free a whole fork.
        drop(earlier);
    }
}

impl Waits {
    /// Whether `entry` may be held back once more. Its attempts with more fuel count as the same write.
    fn may_go_on(&mut self, entry: &[u8], now: Instant) -> bool {
        if self.tidy_at.is_none_or(|it| it <= now) {
            self.since.retain(|_, since| now - *since < REMEMBERED);
            self.tidy_at = Some(now + REMEMBERED);
        }
        let command = match Command::decode(entry) {
            Ok((Command::Fueled(_), command)) => command,
            _ => entry,
        };
        let hash = self.since.hasher().hash_one(command);
        now - *self.since.entry(hash).or_insert(now) < LONGEST_HOLD
    }
}

#[cfg(test)]
mod tests {
    use inforce_api::WriteRequest;
    use inforce_audit::InForceStamp;
    use inforce_log::{Body, Committed, Stamp};
    use inforce_rights::Actor;
    use inforce_state::command::{self, fueled};
    use inforce_state::stage::Next;
    use inforce_state::{Consequences, State};
    use serde_json::{Value, json};

    use super::*;

    fn write(change: Value) -> Bytes {
        let request = WriteRequest::new(vec![serde_json::from_value(change).unwrap()]);
        command::write(&Actor::root(), &request, InForceStamp::default())
    }

    fn join(group: &str) -> Bytes {
        write(json!({"op": "join", "subject": "ana", "group": group}))
    }

    /// Offboards `ana`, and has had one plan spoilt.
    fn spoilt_job() -> Job {
        let mut state = State::empty().unwrap();
        let mut job = Job::new(write(json!({"op": "revoke_all", "subject": "ana"})), 0);
        while job.hold().is_none() {
            let command = match job.next(|| &state) {
                Next::Plan(planner) => {
                    job.planned(planner.run());
                    join(&state.ledger.position().to_string())
                }
                Next::Propose(entry) => entry,
                _ => continue,
            };
            let stamp = Stamp { run_id: 1, unix_ms: 1, lead_ms: 0, steady_ms: 1 };
            let body = Body::Proposed { stamp, command: Some(command) };
            let entry = Committed { position: state.ledger.position().next(), term: 1, body };
            state.apply(&entry, &mut Consequences::default()).unwrap();
        }
        job
    }

    #[tokio::test(start_paused = true)]
    async fn each_write_is_held_back_for_its_own_time_however_many_jobs_follow_each_other() {
        let holds = Holds::default();
        let [early, late] = ["early", "late"].map(join);
        let ask = |fuel, entry: &Bytes| holds.hold_back(&[fueled(fuel, entry)])[0];
        for _ in 0..2 {
            let notice = holds.notice();
            notice.show(&spoilt_job());
            assert!(ask(1, &early));
            sleep(LONGEST_HOLD / 2).await;
        }
        assert!(!ask(1, &late));
        let notice = holds.notice();
        notice.show(&spoilt_job());
        assert_eq!([ask(1, &early), ask(9, &early), ask(1, &late)], [false, false, true]);

        sleep(2 * REMEMBERED).await;
        assert!(ask(1, &join("last")) && holds.waits.lock().since.len() == 1);
    }

    #[tokio::test(start_paused = true)]
    async fn the_sweep_rests_while_a_spoilt_request_is_planned_again_but_not_for_ever() {
        let holds = Holds::default();
        let rest = async || {
            let began = Instant::now();
            holds.let_sweep_rest().await;
            began.elapsed()
        };
        let notice = holds.notice();
        assert_eq!(rest().await, Duration::ZERO);
        notice.show(&spoilt_job());
        assert_eq!(rest().await, LONGEST_REST);
    }
}

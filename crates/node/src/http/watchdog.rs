//! Ends the work on a question when its time or its memory is used up, or its client has left.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use inforce_api::{Problem, ProblemKind};
use inforce_http::FairQueue;
use inforce_index::{Footprint, Halt, Halted};
use inforce_ledger::Pin;
use tokio::time::timeout;

/// The heap that a job may take, besides the size of the state that it reads.
const HEAP_BYTES: u64 = 512 << 20;

/// Once it is dropped, the job ends at its next read of a watched pin.
#[derive(Default)]
pub(super) struct Watchdog {
    halt: Halt,
    state_bytes: AtomicU64,
}

impl Watchdog {
    /// Only the job may read the result.
    pub(super) fn watch(&self, pin: Pin) -> Pin {
        let bytes = pin.footprints().iter().map(Footprint::state_bytes).sum();
        self.state_bytes.fetch_max(bytes, Relaxed);
        pin.halted_by(&self.halt)
    }

    /// The `time` includes the wait in the `queue`.
    pub(super) async fn run<T: Send + 'static>(
        self,
        queue: &FairQueue,
        time: Duration,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let halt = self.halt.clone();
        let bytes = HEAP_BYTES + self.state_bytes.load(Relaxed);
        let answer = timeout(time, queue.run(move || halt.run(bytes, job))).await;
        answer.unwrap_or(Ok(Err(Halted::Called)))?.map_err(|why| {
            let limit = match why {
                Halted::Called => format!("{time:?}"),
                Halted::TooLarge => format!("{} MiB", bytes >> 20),
            };
            let detail = format!("this question takes over {limit}; ask a narrower one");
            Problem::new(ProblemKind::TooComplex, detail)
        })
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.halt.call();
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::hint::black_box;
    use std::time::Instant;

    use inforce_index::Metered;
    use inforce_ledger::{Ledger, Request};
    use inforce_protocol::Position;
    use serde_json::{from_value, json};
    use tokio::sync::oneshot;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Metered<System> = Metered(System);

    const LONG: Duration = Duration::from_secs(30);

    fn with_one_member() -> Ledger {
        let mut ledger = Ledger::new().unwrap();
        let changes = json!([{"op": "join", "subject": "ana", "group": "night"}]);
        let write = from_value(json!({"id": "1", "changes": changes})).unwrap();
        ledger.apply(Position(1), 0, &Request::new(&write, "root")).unwrap();
        ledger
    }

    /// A job that reads for a long time. It tells when it has begun, and if it was left to finish.
    fn long_job(watchdog: &Watchdog) -> (impl FnOnce() + use<>, [oneshot::Receiver<()>; 2]) {
        let ledger = with_one_member();
        let pin = watchdog.watch(ledger.pin());
        let (begin, begun) = oneshot::channel();
        let (finish, finished) = oneshot::channel();
        let job = move || {
            let _ledger = ledger;
            let began = Instant::now();
            _ = begin.send(());
            while began.elapsed() < LONG {
                assert_eq!(pin.groups("ana").len(), 1);
            }
            _ = finish.send(());
        };
        (job, [begun, finished])
    }

    #[tokio::test]
    async fn a_question_whose_time_is_up_is_refused_and_its_work_ends() {
        let watchdog = Watchdog::default();
        let (job, [_, finished]) = long_job(&watchdog);
        let answer = watchdog.run(&FairQueue::new(LONG), Duration::from_millis(20), job).await;
        assert_eq!(answer.unwrap_err().kind, ProblemKind::TooComplex);
        finished.await.expect_err("the work went on");
    }

    #[tokio::test]
    async fn a_question_is_refused_for_the_memory_that_it_holds_and_not_for_what_it_has_freed() {
        let ledger = with_one_member();
        for (most_held, refusal) in [(3, None), (6, Some(ProblemKind::TooComplex))] {
            let watchdog = Watchdog::default();
            let pin = watchdog.watch(ledger.pin());
            let job = move || {
                let mut quarters = Vec::new();
                for _ in 0..8 {
                    // No page of it is touched.
                    quarters.push(black_box(Vec::<u8>::with_capacity(HEAP_BYTES as usize / 4)));
                    quarters.truncate(most_held);
                    assert_eq!(pin.groups("ana").len(), 1);
                }
            };
            let answer = watchdog.run(&FairQueue::new(LONG), LONG, job).await;
            assert_eq!(answer.err().map(|it| it.kind), refusal);
        }
    }

    #[tokio::test]
    async fn the_work_on_a_question_ends_when_its_client_leaves() {
        let watchdog = Watchdog::default();
        let queue = FairQueue::new(LONG);
        let (job, [begun, finished]) = long_job(&watchdog);
        tokio::select! {
            _ = watchdog.run(&queue, 2 * LONG, job) => panic!("it ended by itself"),
            _ = begun => {}
        }
        finished.await.expect_err("the work went on");
    }
}

//! Ends the work on a question when its time is up, or its client has left.

use std::time::Duration;

use inforce_api::{Problem, ProblemKind};
use inforce_http::FairQueue;
use inforce_index::Halt;
use inforce_ledger::Pin;
use tokio::time::timeout;

/// Once it is dropped, the job ends at its next read of a watched pin.
#[derive(Default)]
pub(super) struct Watchdog(Halt);

impl Watchdog {
    /// Only the job may read the result.
    pub(super) fn watch(&self, pin: Pin) -> Pin {
        pin.halted_by(&self.0)
    }

    /// The `time` includes the wait in the `queue`.
    pub(super) async fn run<T: Send + 'static>(
        self,
        queue: &FairQueue,
        time: Duration,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let halt = self.0.clone();
        let answer = timeout(time, queue.run(move || halt.run(job))).await.unwrap_or(Ok(None))?;
        answer.ok_or_else(|| {
            let detail = format!("this question takes over {time:?}; ask a narrower one");
            Problem::new(ProblemKind::TooComplex, detail)
        })
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.0.call();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use inforce_ledger::{Ledger, Request};
    use inforce_protocol::Position;
    use serde_json::{from_value, json};
    use tokio::sync::oneshot;

    use super::*;

    const LONG: Duration = Duration::from_secs(30);

    /// A job that reads for a long time. It tells when it has begun, and if it was left to finish.
    fn long_job(watchdog: &Watchdog) -> (impl FnOnce() + use<>, [oneshot::Receiver<()>; 2]) {
        let mut ledger = Ledger::new().unwrap();
        let changes = json!([{"op": "join", "subject": "ana", "group": "night"}]);
        let write = from_value(json!({"id": "1", "changes": changes})).unwrap();
        ledger.apply(Position(1), 0, &Request::new(&write, "root")).unwrap();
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

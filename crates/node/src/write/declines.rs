//! Logs that attempts were turned down, many at a time.
//!
//! A sender hears of a refusal only once an entry has recorded it, or a skip could let the attempt apply
//! (S1). That includes a retry whose first attempt had applied, and clients that lose patience in a burst
//! send those by the thousand. With a message and a sync for each, they would slow the nodes until
//! the rest lost patience too. So one batch of these entries is on its way, and the next waits for it.

use bytes::Bytes;
use inforce_log::{Log, ProposeError};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

/// The nodes apply this many in a few milliseconds.
const MOST_AT_ONCE: usize = 4_096;

type Decline = (Bytes, oneshot::Sender<()>);

/// The way to the task that proposes them. Its queue has at most one for each request in progress.
pub(super) struct Declines(mpsc::UnboundedSender<Decline>);

impl Declines {
    pub(super) fn start(on: &Handle, log: Log) -> Self {
        let (declines, queue) = mpsc::unbounded_channel();
        on.spawn(run(queue, move |entries| {
            let log = log.clone();
            async move { log.propose_all(entries).await.iter().map(Result::is_ok).collect() }
        }));
        Self(declines)
    }

    /// Returns once `entry` has committed. After an error, its attempt's outcome is unknown.
    pub(super) async fn log(&self, entry: Bytes) -> Result<(), ProposeError> {
        let (done, has_committed) = oneshot::channel();
        _ = self.0.send((entry, done));
        has_committed.await.map_err(|_| ProposeError::Unknown)
    }
}

/// `commit` says of each entry whether it has committed.
async fn run<F: Future<Output = Vec<bool>>>(
    mut queue: mpsc::UnboundedReceiver<Decline>,
    commit: impl Fn(Vec<Bytes>) -> F,
) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MOST_AT_ONCE).await > 0 {
        let (entries, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        for (done, _) in senders.into_iter().zip(commit(entries).await).filter(|it| it.1) {
            _ = done.send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn retries_share_their_commits_and_each_learns_the_fate_of_its_own_entry() {
        let (sender, queue) = mpsc::unbounded_channel();
        let commits = Cell::new(0);
        let commit = async |entries: Vec<Bytes>| {
            commits.set(commits.get() + 1);
            sleep(Duration::from_millis(10)).await;
            entries.iter().map(|it| it[0] % 2 == 0).collect()
        };
        let retries = async {
            let declines = &Declines(sender);
            let retry = async |nth: u8| {
                sleep(Duration::from_millis(nth.into())).await;
                assert_eq!(declines.log(vec![nth].into()).await.is_ok(), nth.is_multiple_of(2));
            };
            join_all((0..100).map(retry)).await;
        };
        tokio::join!(run(queue, commit), retries);
        assert!(commits.get() <= 12, "{commits:?}");
    }
}

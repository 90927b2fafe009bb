//! How the node's threads share the replicated state: whole behind a lock, and in small copies for
//! those who cannot wait for that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use inforce_protocol::Position;
use inforce_state::{AppliedRights, State};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

/// Locked for as long as a batch takes to apply, so never lock it on an async thread.
pub(crate) type SharedState = Arc<Mutex<State>>;

/// Looks at the state as this node has applied it so far. The log waits meanwhile.
pub(crate) async fn with_state<T: Send + 'static>(
    state: SharedState,
    look: impl FnOnce(&State) -> T + Send + 'static,
) -> T {
    tokio::task::spawn_blocking(move || look(&state.lock())).await.expect("a panic stops the node")
}

const NEVER: u64 = u64::MAX;

/// The ledger's first expiry, in Unix milliseconds, and whether it needs a sweep, for those who
/// cannot wait for its lock.
#[derive(Clone)]
pub(crate) struct NextExpiry {
    unix_ms: Arc<AtomicU64>,
    needs_sweep: Arc<AtomicBool>,
    sooner: Arc<Notify>,
}

impl NextExpiry {
    pub(crate) fn none() -> Self {
        Self {
            unix_ms: Arc::new(NEVER.into()),
            needs_sweep: Arc::default(),
            sooner: Arc::default(),
        }
    }

    pub(crate) fn follow(&self, state: &State) {
        let next = state.ledger.next_expiry().unwrap_or(NEVER);
        if self.unix_ms.swap(next, Relaxed) > next {
            self.sooner.notify_one();
        }
        self.needs_sweep.store(state.needs_sweep(), Relaxed);
    }

    /// Returns once the first expiry has moved to an earlier time. Only one task may wait for that.
    pub(crate) async fn comes_sooner(&self) {
        self.sooner.notified().await;
    }

    pub(crate) fn needs_sweep(&self) -> bool {
        self.needs_sweep.load(Relaxed)
    }

    /// How long it is from `now_ms` until a grant is due to expire, unless one already is.
    pub(crate) fn due_in(&self, now_ms: u64) -> Option<Duration> {
        self.unix_ms
            .load(Relaxed)
            .checked_sub(now_ms)
            .filter(|&ms| ms > 0)
            .map(Duration::from_millis)
    }

    /// For how long a grant has been due to expire at `now_ms`, if any is.
    pub(crate) fn overdue(&self, now_ms: u64) -> Option<Duration> {
        now_ms.checked_sub(self.unix_ms.load(Relaxed)).map(Duration::from_millis)
    }
}

/// Hands out references to copies, and never a guard. A reader that held one while it read again would deadlock
/// the node if the state machine asked to write in between.
#[derive(Clone)]
pub(crate) struct SharedRights(watch::Sender<Arc<AppliedRights>>);

impl SharedRights {
    pub(crate) fn new(rights: AppliedRights) -> Self {
        Self(watch::Sender::new(rights.into()))
    }

    pub(crate) fn get(&self) -> Arc<AppliedRights> {
        self.0.borrow().clone()
    }

    /// How far this node has applied the log, and the log's clock there.
    pub(crate) fn progress(&self) -> (Position, u32) {
        let rights = self.0.borrow();
        (rights.applied, rights.log_seconds)
    }

    pub(crate) fn update(&self, change: impl FnOnce(&mut AppliedRights)) {
        self.0.send_modify(|rights| change(Arc::make_mut(rights)));
    }

    /// Returns once this node has applied `position`.
    pub(crate) async fn wait_for(&self, position: Position) {
        let mut rights = self.0.subscribe();
        rights.wait_for(|it| it.applied >= position).await.expect("this holds the sender");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;

    /// `status` reads the rights twice, and the state machine may write in between.
    #[test]
    fn a_reader_that_still_has_the_rights_holds_up_no_writer() {
        let rights = SharedRights::new(State::empty().unwrap().applied_rights());
        let before = rights.get();
        let (done, updated) = mpsc::channel();
        let machine = rights.clone();
        thread::spawn(move || {
            machine.update(|rights| rights.applied = Position(1));
            done.send(())
        });
        updated.recv_timeout(Duration::from_secs(30)).expect("the writer is blocked");
        assert_eq!([before.applied, rights.get().applied], [Position::ZERO, Position(1)]);
    }
}

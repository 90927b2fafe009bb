//! An expiry is a revocation that the leader appends, so no check ever reads a wall clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use inforce_ledger::Ledger;
use tokio::time::sleep;

use crate::Node;
use crate::command::Command;

/// Looking again and again, unlike sleeping until the time, also follows a clock that is stepped.
/// It gathers the expiries of a busy moment into one entry as well.
const LOOK_EVERY: Duration = Duration::from_millis(50);

const NEVER: u64 = u64::MAX;

/// The ledger's first expiry, in Unix milliseconds, for those who cannot wait for its lock.
#[derive(Clone)]
pub(crate) struct NextExpiry(Arc<AtomicU64>);

impl NextExpiry {
    pub(crate) fn none() -> Self {
        Self(Arc::new(NEVER.into()))
    }

    pub(crate) fn follow(&self, ledger: &Ledger) {
        self.0.store(ledger.next_expiry().unwrap_or(NEVER), Relaxed);
    }

    /// For how long a grant has been due to expire at `now_ms`, if any is.
    pub(crate) fn overdue(&self, now_ms: u64) -> Option<Duration> {
        now_ms.checked_sub(self.0.load(Relaxed)).map(Duration::from_millis)
    }
}

impl Node {
    /// The entry names no grant. What it revokes is decided at its own position, so a renewal that
    /// gets into the log first is safe from it, and a second such entry does no harm.
    pub(crate) async fn expire_grants(self) {
        loop {
            if self.next_expiry.overdue(self.unix_ms()).is_some()
                && self.log.status().leader == Some(self.name)
                && let Err(error) = self.log.propose(self.expiry()).await
            {
                tracing::warn!(%error, "cannot revoke the grants that have expired");
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn expiry(&self) -> Bytes {
        Command::Expire.encode_with(&self.sighting())
    }
}

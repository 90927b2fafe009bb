//! H4: a new cluster takes no request until the servers that old nodes feed have had the time to hear it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use inforce_protocol::FOUNDING_WAIT;
use inforce_state::FoundingKind;
use tokio::time::sleep;

use super::Writer;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Writer {
    /// Whether requests are to be kept out of the log.
    pub(super) fn awaits_servers(&self) -> bool {
        !self.has_waited.load(Ordering::Relaxed) && self.is_new()
    }

    /// Only a request that some node has let in ends this, and no restart does.
    fn is_new(&self) -> bool {
        let applied = self.rights.get();
        applied.founding_kind == FoundingKind::Ordinary
            && (applied.mode.held || !applied.has_records)
    }

    /// Until the node grants, its state may be of another history than the one that it will serve.
    fn is_wait_needless(&self) -> bool {
        self.has_waited.load(Ordering::Relaxed) || self.leases.is_granting() && !self.is_new()
    }
}

/// Begins the wait, and finds out whether servers are to hear of the history on the node's disk.
pub(crate) fn begin(writer: &Arc<Writer>) {
    writer.log.note_founding_wait(true);
    tokio::spawn(writer.leases.records.clone().settle_doubt(writer.log.clone()));
    tokio::spawn(run(writer.clone()));
}

/// Lets requests in once the wait is over, or has turned out to be needless.
async fn run(writer: Arc<Writer>) {
    let mut served = Duration::ZERO;
    while served < FOUNDING_WAIT && !writer.is_wait_needless() {
        let were_granting = writer.leases.are_all_granting();
        sleep(POLL_INTERVAL).await;
        // Polls are counted and no clock is read, since a node that is paused answers no server.
        served = if were_granting { served + POLL_INTERVAL } else { Duration::ZERO };
    }
    writer.has_waited.store(true, Ordering::Relaxed);
    writer.log.note_founding_wait(false);
}

//! Ends a guard without losing a request.
//!
//! It accepts no more, and each reply says that its connection will close. After a moment, in which a
//! request that is on its way can arrive, it closes the idle connections. It also cuts WebSockets and streams
//! of events, which would never end by themselves. All else has until the deadline, and is checked and held
//! as ever until then.

use std::time::Duration;

use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

const LINGER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Drain {
    pub(crate) connections: TaskTracker,
    pub(crate) has_lingered: CancellationToken,
    pub(crate) cut_all: CancellationToken,
}

impl Drain {
    pub(crate) fn has_begun(&self) -> bool {
        self.connections.is_closed()
    }

    pub(crate) async fn run(&self, within: Duration) {
        self.connections.close();
        _ = timeout(LINGER.min(within), self.connections.wait()).await;
        self.has_lingered.cancel();
        if timeout(within.saturating_sub(LINGER), self.connections.wait()).await.is_err() {
            tracing::warn!(connections = self.connections.len(), "cutting what --drain has left");
        }
        self.cut_all.cancel();
        self.connections.wait().await;
    }
}

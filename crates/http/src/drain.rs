//! Ends a server without losing a request.

use std::time::Duration;

use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// A request that comes within this time is answered with `Connection: close`. To close a busy
/// connection between two requests would lose any that is on its way.
const LINGER: Duration = Duration::from_millis(250);

/// A check waits for no longer, unless its caller has asked for that.
const FINISH: Duration = Duration::from_secs(1);

/// A handle on one [`Listener`](crate::Listener) and its connections.
#[derive(Clone, Default)]
pub struct Drain {
    pub(crate) begun: CancellationToken,
    pub(crate) has_lingered: CancellationToken,
    pub(crate) connections: TaskTracker,
}

impl Drain {
    /// Accepts no more, and returns once the connections have ended or have had their time. Keep
    /// the listener serving meanwhile.
    pub async fn run(self) {
        self.begun.cancel();
        self.connections.close();
        _ = timeout(LINGER, self.connections.wait()).await;
        self.has_lingered.cancel();
        _ = timeout(FINISH, self.connections.wait()).await;
    }
}

//! H1: a node that starts on a trial's disk does not stop the servers of the real cluster.
//!
//! A record that replaces nothing can only make servers refuse, and they never forget it. So a node
//! first asks its voters whether that history is still theirs. Until it knows, servers learn as little
//! from it as while it was down.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use inforce_log::{Log, Phase, Standing, Status};
use inforce_protocol::node::OwnHistory;
use tokio::time::{Instant, sleep};

use super::Records;

/// How long the voters have to answer. Old nodes that start at the same time grant only after 2 s (N4).
const PATIENCE: Duration = Duration::from_millis(1_500);

const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Records {
    /// Whether the node keeps its own record to itself for now.
    pub(super) fn withholds(&self, history: &OwnHistory) -> bool {
        self.is_in_doubt.load(Relaxed)
            && history.shown_to(None).iter().all(|it| it.record.replaces.is_empty())
    }

    /// Ends the doubt with which the node has started, by what the repair of its `log` finds.
    pub(crate) async fn settle_doubt(self: Arc<Self>, log: Log) {
        while log.status().phase == Phase::Opening {
            sleep(POLL_INTERVAL).await;
        }
        let began: Instant = Instant::now();
        let has_left: bool = loop {
            let Status { phase, standing, .. } = log.status();
            let is_repaired: bool = matches!(phase, Phase::Loading | Phase::Running);
            match standing {
                Standing::Outvoted if is_repaired => break true,
                Standing::Outvoted => {}
                Standing::Unknown if !is_repaired && began.elapsed() < PATIENCE => {}
                Standing::Unknown | Standing::Upheld => break false,
            }
            sleep(POLL_INTERVAL).await;
        };
        self.update(|history| {
            if has_left && self.withholds(history) {
                history.adopt(None);
            }
            self.is_in_doubt.store(false, Relaxed);
        });
    }
}

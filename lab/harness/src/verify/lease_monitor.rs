//! Reads a node's status again and again, and records when each server's leases from it end.

use std::{sync::Arc, time::Duration};

use inforce_api::{Status, client::Client};
use inforce_checker::history::{Event, Leases, Span};
use inforce_local::Node;
use tokio::time::sleep;

use crate::verify::{clock::Clock, event_log::EventLog};

/// A lease may be judged longer than it was by the time between two looks.
const PAUSE: Duration = Duration::from_millis(10);
/// A large fleet's status takes long to build, and must not become the load.
const PAUSE_PER_CACHE: Duration = Duration::from_micros(100);

pub(crate) struct LeaseMonitor {
    pub(crate) node: Arc<Node>,
    /// Of that node alone.
    pub(crate) client: Client,
    pub(crate) servers: usize,
    pub(crate) clock: Clock,
    pub(crate) event_log: EventLog,
}

impl LeaseMonitor {
    /// Runs until it is dropped.
    pub(crate) async fn run(self) {
        // When the last look that told something began, and the process that it looked at.
        let mut since = self.clock.now();
        let mut known = None;
        let mut pause = PAUSE;
        loop {
            let began = self.clock.now();
            let pid = self.node.pid();
            let node = self.node.name.clone();
            if known.is_some() && pid != known {
                let span = self.clock.until_now(since);
                self.event_log.record(&Event::Leases(Leases { node, span, left_ms: None }));
                since = began;
                known = None;
            } else if pid.is_none() {
                self.event_log.record(&Event::Isolated(node, Span { from: since, to: began }));
                since = began;
            } else {
                known = pid;
                if let Ok(status) = self.client.status().await
                    && self.node.pid() == pid
                {
                    let span = self.clock.until_now(since);
                    let left_ms = Some(self.left_ms(&status));
                    self.event_log.record(&Event::Leases(Leases { node, span, left_ms }));
                    since = began;
                    pause = PAUSE.max(PAUSE_PER_CACHE * status.caches.len() as u32);
                }
            }
            sleep(pause).await;
        }
    }

    fn left_ms(&self, status: &Status) -> Vec<u16> {
        let mut left_ms = vec![0; self.servers];
        for cache in &status.caches {
            let number = cache.name.as_str().strip_prefix("server-").and_then(|it| it.parse().ok());
            let left = &mut left_ms[number.map(|it: usize| it - 1).expect("a server is numbered")];
            // The status rounds down.
            *left = u16::try_from(cache.lease_left_ms + 1).unwrap_or(u16::MAX).max(*left);
        }
        left_ms
    }
}

//! Reads a node's status again and again, and records when the leases of servers and relays end.

use std::{sync::Arc, time::Duration};

use inforce_api::{Status, client::Client};
use inforce_checker::history::{Event, Leases, Moment, Span};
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
    /// By the numbers that the checker knows them by.
    pub(crate) relays: Vec<String>,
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
        // While this node is frozen, the others see the servers' leases.
        let mut last_try = since;
        loop {
            let began = self.clock.now();
            let pid = self.node.pid();
            let node = self.node.name.clone();
            if known.is_some() && pid != known {
                self.event_log.record(&Event::RelayLeases(self.leases(since, None)));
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
                    let relays = self.leases(since, Some(self.of_relays(&status)));
                    let servers = self.leases(last_try, Some(self.of_servers(&status)));
                    self.event_log.record(&Event::RelayLeases(relays));
                    self.event_log.record(&Event::Leases(servers));
                    since = began;
                    pause = PAUSE.max(PAUSE_PER_CACHE * status.caches.len() as u32);
                }
            }
            last_try = began;
            sleep(pause).await;
        }
    }

    fn leases(&self, since: Moment, left_ms: Option<Vec<u16>>) -> Leases {
        Leases { node: self.node.name.clone(), span: self.clock.until_now(since), left_ms }
    }

    fn of_servers(&self, status: &Status) -> Vec<u16> {
        let leases = status.caches.iter().map(|cache| {
            let number = cache.name.as_str().strip_prefix("server-").and_then(|it| it.parse().ok());
            (number.map(|it: usize| it - 1).expect("a server is numbered"), cache.lease_left_ms)
        });
        most_left(self.servers, leases)
    }

    fn of_relays(&self, status: &Status) -> Vec<u16> {
        let leases = status.relays.iter().map(|relay| {
            let number = self.relays.iter().position(|name| *name == relay.name);
            (number.expect("a relay is of this fleet"), relay.lease_left_ms)
        });
        most_left(self.relays.len(), leases)
    }
}

fn most_left(holders: usize, leases: impl Iterator<Item = (usize, u64)>) -> Vec<u16> {
    let mut most = vec![0; holders];
    for (holder, left_ms) in leases {
        // The status rounds down.
        most[holder] = u16::try_from(left_ms + 1).unwrap_or(u16::MAX).max(most[holder]);
    }
    most
}

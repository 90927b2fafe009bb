//! V1: the cluster version rises once every node and relay speaks a newer one, and the operator has
//! had a chance to go back.
//!
//! Only the first condition is needed for safety, since servers of the older version are admitted
//! for as long as this release runs. But the rise is the point of no return for nodes and relays,
//! which are upgraded first. If it came with the last of them, nobody could try the new release on
//! all the nodes. So it is put off while a server is older, which shows that the upgrade is still
//! under way. That lasts for the *trial* at most, because the newer rules mend wrong answers, and an
//! application with a private cache may keep its SDK for months. Each node keeps these times for
//! itself, and begins again when it restarts, which can only put the rise off.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_link::{Credentials, Identity};
use inforce_protocol::{CacheName, NodeAddress, RelayId, Version};
use inforce_state::command::Command;
use tokio::time::sleep;

use crate::leases::Leases;
use crate::write::Writer;

const POLL: Duration = Duration::from_millis(100);

/// So that a new cluster's first request is judged by the newest rules.
const QUICK_POLL: Duration = Duration::from_millis(5);

/// How long no older server must have been seen. Servers and relays find a restarted node well within it.
const SETTLING: Duration = Duration::from_secs(10);

/// The members that this node does not know to speak a version.
pub(crate) struct Laggards {
    /// Each node, relay or operator that has an older link to it, and each node that has none.
    pub(crate) awaited: BTreeSet<String>,
    /// Each server that has an older link to it.
    pub(crate) servers: BTreeSet<CacheName>,
    /// Each server that has any link to it, and whose version it therefore knows.
    pub(crate) known: BTreeSet<CacheName>,
    /// Each other relay that has a link from an older server.
    pub(crate) relays: BTreeSet<RelayId>,
}

impl Laggards {
    pub(crate) fn of(
        version: Version,
        credentials: &Credentials,
        leases: &Leases,
        nodes: &[NodeAddress],
    ) -> Self {
        let mut links = credentials.open_links();
        links.push((credentials.identity().clone(), credentials.newest_version()));
        let nodes = nodes.iter().map(|node| Identity::Node(node.name));
        let absent = nodes.filter(|node| links.iter().all(|(peer, _)| peer != node));
        let older = links.iter().filter(|(_, spoken)| *spoken < version).map(|it| it.0.clone());
        let (servers, older): (Vec<_>, Vec<_>) = older.partition(|it| it.server().is_some());
        let relays = leases.oldest_versions().into_iter().filter(|(_, spoken)| *spoken < version);
        let relays = relays.map(|it| it.0).filter(|relay| *relay != RelayId::Node(leases.name));
        Self {
            awaited: absent.chain(older).map(|member| member.to_string()).collect(),
            servers: servers.iter().filter_map(Identity::server).collect(),
            known: links.iter().filter_map(|(peer, _)| peer.server()).collect(),
            relays: relays.collect(),
        }
    }
}

/// Times the operator's chance to go back.
struct Trial {
    length: Duration,
    /// When a node or a relay last spoke an older version. A node that is down may.
    awaited_at: Instant,
    /// The same for any member.
    older_at: Instant,
}

impl Trial {
    fn new(length: Duration, now: Instant) -> Self {
        Self { length, awaited_at: now, older_at: now }
    }

    /// Notes who lags `now`, and says whether the trial is over.
    fn is_over(&mut self, laggards: &Laggards, now: Instant) -> bool {
        if !laggards.awaited.is_empty() {
            *self = Self::new(self.length, now);
            return false;
        }
        if !laggards.servers.is_empty() || !laggards.relays.is_empty() {
            self.older_at = now;
        }
        now >= self.awaited_at + self.length || now >= self.older_at + SETTLING
    }
}

/// The leader logs the newest version that it speaks, and this ends once that has been done.
pub(crate) async fn raise_version(writer: Arc<Writer>, trial: Duration) {
    let credentials = &writer.credentials;
    let newest = credentials.newest_version();
    let mut trial = Trial::new(trial, Instant::now());
    let mut was_restored = false;
    while credentials.cluster_version() < newest {
        // A node that grants has applied every earlier change to the list of nodes (N4).
        let is_current = writer.leases.is_granting();
        let membership = writer.leases.membership();
        was_restored |= is_current && membership.held;
        let laggards = Laggards::of(newest, credentials, &writer.leases, &membership.nodes);
        // It is new, or has just been restored, or comes from a release that it cannot go back to.
        let needs_no_trial = credentials.cluster_version() < Version::OLDEST || was_restored;
        let is_due = trial.is_over(&laggards, Instant::now())
            || (needs_no_trial && laggards.awaited.is_empty());
        if is_current
            && writer.leads()
            && is_due
            && let Err(error) = writer.log.propose(Command::Upgrade(newest).encode()).await
        {
            tracing::debug!(%error, "cannot raise the cluster version");
        }
        sleep(if needs_no_trial && writer.leads() { QUICK_POLL } else { POLL }).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds up to 5,000 at which an hour's trial is over, if a node and a server lag at these.
    fn over(node: impl Fn(u64) -> bool, server: impl Fn(u64) -> bool) -> Vec<u64> {
        let start = Instant::now();
        let mut trial = Trial::new(Duration::from_secs(3_600), start);
        let is_over = |&second: &u64| {
            let laggards = Laggards {
                awaited: node(second).then(|| "node-1".to_owned()).into_iter().collect(),
                servers: server(second).then(|| "web".parse().unwrap()).into_iter().collect(),
                known: BTreeSet::new(),
                relays: BTreeSet::new(),
            };
            trial.is_over(&laggards, start + Duration::from_secs(second))
        };
        (0..=5_000).filter(is_over).collect()
    }

    #[test]
    fn a_node_holds_the_version_back_for_ever_and_a_server_for_the_trial() {
        assert_eq!(over(|_| true, |_| false), [0; 0]);
        assert_eq!(over(|it| it <= 100, |_| true)[0], 3_700);
        assert_eq!(over(|it| it <= 100, |it| it <= 200)[0], 210);
        assert_eq!(over(|it| it <= 100 || it == 1_000, |_| true)[0], 4_600);
    }

    #[test]
    fn a_server_that_is_slow_to_find_a_restarted_node_counts() {
        assert_eq!(over(|_| false, |it| it % 9 == 8)[0], 3_600);
    }
}

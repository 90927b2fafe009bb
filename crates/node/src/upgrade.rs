//! V1: the cluster version rises once every member speaks a newer one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use inforce_link::{Credentials, Identity};
use inforce_protocol::{NodeAddress, Version};
use inforce_state::command::Command;
use tokio::time::sleep;

use crate::leases::Leases;
use crate::write::Writer;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The members that this node does not know to speak `version`: each that has an older link to it,
/// or to a separate relay, and each of `nodes` that has none.
/// A server that is down holds up nothing.
pub(crate) fn not_speaking(
    version: Version,
    credentials: &Credentials,
    leases: &Leases,
    nodes: &[NodeAddress],
) -> BTreeSet<String> {
    let mut links = credentials.open_links();
    links.push((credentials.identity().clone(), credentials.newest_version()));
    let nodes = nodes.iter().map(|node| Identity::Node(node.name));
    let absent = nodes.filter(|node| links.iter().all(|(peer, _)| peer != node));
    let older = links.iter().filter(|(_, spoken)| *spoken < version).map(|(peer, _)| peer.clone());
    let relays = leases.oldest_versions().into_iter().filter(|(_, spoken)| *spoken < version);
    let servers = relays.map(|(relay, _)| format!("a server of {relay}"));
    absent.chain(older).map(|member| member.to_string()).chain(servers).collect()
}

/// The leader logs the newest version that all speak, and this ends once there is none newer.
pub(crate) async fn raise_version(writer: Arc<Writer>) {
    let credentials = &writer.credentials;
    while credentials.cluster_version() < credentials.newest_version() {
        let nodes = &writer.leases.membership().nodes;
        let newer = credentials.newest_version().and_older();
        let mut newer = newer.take_while(|&it| it > credentials.cluster_version());
        // A node that grants has applied every earlier change to the list of nodes (N4).
        if writer.leads()
            && writer.leases.is_granting()
            && let Some(version) =
                newer.find(|&it| not_speaking(it, credentials, &writer.leases, nodes).is_empty())
            && let Err(error) = writer.log.propose(Command::Upgrade(version).encode()).await
        {
            tracing::debug!(%error, "cannot raise the cluster version");
        }
        sleep(POLL_INTERVAL).await;
    }
}

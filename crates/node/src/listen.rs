//! Accepts links from other nodes, relays, caches and operators, and routes each by its purpose.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use inforce_feed::{RelayServer, hand_over};
use inforce_link::{Arrival, Credentials, Identity, Limits, Link, LinkError, Listener, Purpose};
use inforce_log::Log;
use inforce_relay::Relay;
use tokio::net::TcpListener;

use crate::audit::{self, Audit};
use crate::leases::{self, Leases};
use crate::registrar::Registrar;
use crate::runtimes::Runtimes;

/// A server that enrols says so as soon as its link is open.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);

/// What serves the links that come in.
pub(crate) struct Services {
    pub(crate) credentials: Credentials,
    pub(crate) runtimes: Runtimes,
    pub(crate) log: Log,
    pub(crate) audit: Arc<Audit>,
    pub(crate) leases: Arc<Leases>,
    pub(crate) relays: Arc<RelayServer>,
    pub(crate) relay: Arc<Relay>,
    pub(crate) registrar: Registrar,
}

/// Accepts links for ever, and hands each to the runtime for its purpose.
pub(crate) async fn listen(node: Arc<Services>, socket: TcpListener, limits: Limits) -> Infallible {
    let Runtimes { reception, arrivals, .. } = &node.runtimes;
    let mut listener = Listener::start(socket, node.credentials.clone(), limits, arrivals.clone());
    loop {
        let Arrival { peer: identity, purpose, link } = listener.next().await;
        let greeting = greet(node.clone(), identity.clone(), purpose, link);
        let runtime = if purpose.is_urgent() { reception } else { arrivals };
        runtime.spawn(async move {
            greeting
                .await
                .unwrap_or_else(|error| tracing::debug!(%identity, %error, "a link failed"));
        });
    }
}

async fn greet(
    node: Arc<Services>,
    identity: Identity,
    purpose: Purpose,
    mut link: Link,
) -> Result<(), LinkError> {
    let runtimes = node.runtimes.clone();
    match (purpose, identity) {
        (Purpose::Raft | Purpose::Operate, identity) => node.log.serve(identity, purpose, link),
        (Purpose::Audit, _) => audit::serve_segments(&mut link, node.audit.trail.store()).await?,
        (Purpose::AuditUpload, _) => node.audit.receive_upload(link).await?,
        (Purpose::Records, peer) => node.leases.records.serve(&node.log, peer, link).await?,
        (Purpose::Enrol, _) => {
            let request = link.receive_within(HELLO_TIMEOUT).await?;
            let reply = node.registrar.answer(link.peer_certificate(), &request).await;
            // This node has applied the entry by now, so a revocation before it has ended the link.
            link.send(&reply).await?;
        }
        (Purpose::Vouch, Identity::Node(peer)) => {
            hand_over(&runtimes.vouches, link, async move |link| {
                leases::serve_peer(&node.leases, peer, link).await
            });
        }
        (Purpose::Uplink, _) => node.relays.clone().serve_uplink(link),
        (Purpose::Follow, _) => node.relays.clone().serve_follower(link),
        (Purpose::Feed | Purpose::Share, _) => node.relays.lend_snapshot(purpose, link).await?,
        (Purpose::Lease, Identity::Cache(server)) => node.relay.serve_cache(server, link)?,
        (Purpose::Lease | Purpose::Vouch, identity) => {
            return Err(LinkError::Forbidden { identity: identity.into(), purpose });
        }
    }
    Ok(())
}

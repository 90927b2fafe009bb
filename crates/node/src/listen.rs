//! Accepts links from other nodes, relays, caches and operators, and routes each by its purpose.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use inforce_feed::hand_over;
use inforce_link::{Arrival, Identity, Limits, Link, LinkError, Listener, Purpose};
use tokio::net::TcpListener;

use crate::read::StateReader;
use crate::registrar::Registrar;
use crate::runtimes::Runtimes;
use crate::serving::Served;
use crate::{Node, audit, leases};

/// A server that enrols says so as soon as its link is open.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);

/// What serves the links that come in.
pub(crate) struct Services {
    pub(crate) node: Node,
    pub(crate) registrar: Registrar,
    pub(crate) served: Served,
    pub(crate) runtimes: Runtimes,
}

/// Accepts links for ever, and hands each to the runtime for its purpose.
pub(crate) async fn listen(
    services: Arc<Services>,
    socket: TcpListener,
    limits: Limits,
) -> Infallible {
    let Runtimes { reception, arrivals, .. } = &services.runtimes;
    let credentials = services.node.credentials.clone();
    let mut listener = Listener::start(socket, credentials, limits, arrivals.clone());
    let records = services.node.reader.leases.records.clone();
    listener.show_records(move || records.shown_to_anybody());
    loop {
        let Arrival { peer: identity, purpose, link } = listener.next().await;
        let greeting = greet(services.clone(), identity.clone(), purpose, link);
        let runtime = if purpose.is_urgent() { reception } else { arrivals };
        runtime.spawn(async move {
            greeting
                .await
                .unwrap_or_else(|error| tracing::debug!(%identity, %error, "a link failed"));
        });
    }
}

async fn greet(
    services: Arc<Services>,
    identity: Identity,
    purpose: Purpose,
    mut link: Link,
) -> Result<(), LinkError> {
    let Services { node, registrar, served, runtimes } = &*services;
    let StateReader { log, leases, .. } = &node.reader;
    match (purpose, identity) {
        (Purpose::Raft | Purpose::Operate, identity) => log.serve(identity, purpose, link),
        (Purpose::Audit, _) => audit::serve_segments(&mut link, node.audit.trail.store()).await?,
        (Purpose::AuditUpload, _) => node.audit.receive_upload(link).await?,
        (Purpose::Records, peer) => leases.records.serve(&node.writer, peer, link).await?,
        (Purpose::Enrol, _) => {
            let request = link.receive_within(HELLO_TIMEOUT).await?;
            let reply = registrar.answer(link.peer_certificate(), &request).await;
            // This node has applied the entry by now, so a revocation before it has ended the link.
            link.send(&reply).await?;
        }
        (Purpose::Vouch, Identity::Node(peer)) => {
            let leases = Arc::clone(leases);
            hand_over(&runtimes.vouches, link, async move |link| {
                leases::serve_peer(&leases, peer, link).await
            });
        }
        (Purpose::Uplink, _) => served.relays.clone().serve_uplink(link),
        (Purpose::Follow, _) => served.relays.clone().serve_follower(link),
        (Purpose::Feed | Purpose::Share, _) => served.relays.lend_snapshot(purpose, link).await?,
        (Purpose::Lease, Identity::Cache(server)) => served.relay.serve_cache(server, link)?,
        (Purpose::Pass, _) => served.relay.issue_pass(link).await?,
        (Purpose::Lease | Purpose::Vouch, identity) => {
            return Err(LinkError::Forbidden { identity: identity.into(), purpose });
        }
    }
    Ok(())
}

//! The node's one port for other nodes, caches and operators.

use std::convert::Infallible;
use std::time::Duration;

use inforce_link::{Acceptor, Identity, Link, LinkError, Purpose};
use inforce_protocol::{CacheName, ToFeeder};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::{Node, audit, feed, leases};

/// Accepting fails when the process is out of files. Links that end meanwhile free some.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A cache says what it wants as soon as its link is open.
const FIRST_MESSAGE: Duration = Duration::from_secs(5);

/// Accepts links for ever, and hands each to the lane for its purpose.
pub(crate) async fn listen(node: Node, listener: TcpListener, acceptor: Acceptor) -> Infallible {
    loop {
        match listener.accept().await {
            Ok((socket, from)) => {
                let greeting = greet(node.clone(), acceptor.clone(), socket);
                tokio::spawn(async move {
                    greeting
                        .await
                        .unwrap_or_else(|error| tracing::debug!(%from, %error, "a link failed"));
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a link");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn greet(node: Node, acceptor: Acceptor, socket: TcpStream) -> Result<(), LinkError> {
    let (identity, purpose, mut link) = acceptor.accept(socket).await?;
    let lanes = node.lanes.clone();
    match (purpose, identity) {
        (Purpose::Raft | Purpose::Operate, identity) => node.log.serve(identity, purpose, link),
        (Purpose::Audit, _) => audit::lend(&mut link, node.audit.archive.shelf()).await?,
        (Purpose::Restock, _) => node.be_restocked(link).await?,
        (Purpose::Vouch, _) => {
            hand_over(&lanes.vouches, link, move |link| {
                leases::tell_peer(node.leases.clone(), link)
            });
        }
        (Purpose::Lease, Identity::Cache(name)) => {
            hand_over(&lanes.leases, link, move |link| {
                leases::serve_cache(node.leases.clone(), name, link)
            });
        }
        (Purpose::Feed, Identity::Cache(name)) => feed_cache(node, name, link).await?,
        (Purpose::Share, Identity::Cache(name)) => share_snapshot(node, name, link).await?,
        (Purpose::Lease | Purpose::Feed | Purpose::Share, identity) => {
            return Err(LinkError::Forbidden { identity, purpose });
        }
    }
    Ok(())
}

async fn feed_cache(node: Node, name: CacheName, mut link: Link) -> Result<(), LinkError> {
    let first = link.receive_within(FIRST_MESSAGE).await?;
    match first {
        // Until then the node may be far behind, and the cache is better off with another.
        _ if !node.leases.is_granting() => {}
        ToFeeder::Load => node.snapshots.recent().send(link).await?,
        ToFeeder::Follow { incarnation, applied } => {
            hand_over(&node.lanes.feeds.clone(), link, move |link| {
                feed::serve_follower(node, leases::qualify(name, incarnation), applied, link)
            })
        }
        ToFeeder::Applied(_) => {}
    }
    Ok(())
}

async fn share_snapshot(node: Node, name: CacheName, mut link: Link) -> Result<(), LinkError> {
    let offer = link.receive_within(FIRST_MESSAGE).await?;
    if node.leases.is_granting() {
        node.snapshots.recent().share(name, offer, link).await?;
    }
    Ok(())
}

fn hand_over<F>(lane: &Handle, mut link: Link, serve: impl FnOnce(Link) -> F + Send + 'static)
where
    F: Future<Output = Result<(), LinkError>> + Send,
{
    lane.spawn(async move {
        let ended = async { link.rehome().map(|()| serve(link))?.await }.await;
        ended.unwrap_or_else(|error| tracing::debug!(%error, "a link ended"));
    });
}

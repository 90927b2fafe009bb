//! Accepts links from other nodes, caches and operators, and routes each by its purpose.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_link::{Arrival, Credentials, Identity, Limits, Link, LinkError, Listener, Purpose};
use inforce_log::Log;
use inforce_protocol::{CacheName, ToFeeder};
use tokio::net::TcpListener;
use tokio::runtime::Handle;

use crate::audit::{self, Audit};
use crate::feed::{Feed, Snapshot, Snapshots, Subscriber};
use crate::incarnations::Incarnations;
use crate::leases::{self, Leases, RelayHandle};
use crate::registrar::Registrar;
use crate::runtimes::Runtimes;

/// A cache says what it wants as soon as its link is open.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);

/// What serves the links that come in.
pub(crate) struct Services {
    pub(crate) credentials: Credentials,
    pub(crate) runtimes: Runtimes,
    pub(crate) log: Log,
    pub(crate) audit: Arc<Audit>,
    pub(crate) leases: Arc<Leases>,
    pub(crate) incarnations: Incarnations,
    pub(crate) registrar: Registrar,
    pub(crate) feed: Arc<Feed>,
    pub(crate) snapshots: Snapshots,
}

impl Services {
    /// Whether the node knows which servers are revoked. It may be far behind until it grants
    /// leases, and a restore may have lost a revocation until the release (H2).
    fn may_feed(&self) -> bool {
        self.leases.is_granting() && !self.leases.membership().held
    }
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
        (Purpose::Lease, Identity::Cache(name)) => {
            hand_over(&runtimes.leases, link, async move |link| {
                leases::serve_cache(&node.leases, &node.feed, &node.incarnations, name, link).await
            });
        }
        (Purpose::Feed, Identity::Cache(name)) => feed_cache(node, name, link).await?,
        (Purpose::Share, Identity::Cache(name)) => share_snapshot(&node, name, link).await?,
        (Purpose::Lease | Purpose::Feed | Purpose::Share | Purpose::Vouch, identity) => {
            return Err(LinkError::Forbidden { identity, purpose });
        }
    }
    Ok(())
}

async fn feed_cache(node: Arc<Services>, name: CacheName, mut link: Link) -> Result<(), LinkError> {
    match stand_by(&mut link).await? {
        _ if !node.may_feed() => {}
        ToFeeder::Load => lend_snapshot(&node, name, async |it| it.send(link).await).await?,
        ToFeeder::Follow { incarnation, applied, relayed } => {
            let allowance = node.incarnations.admit(Instant::now(), name, incarnation)?.allowance;
            hand_over(&node.runtimes.feeds.clone(), link, async move |link| {
                let relay = relayed
                    .then(|| RelayHandle::open(&node.leases, name, incarnation, allowance.clone()));
                let incarnation = leases::qualify(name, incarnation);
                let subscriber =
                    Subscriber::new(&node.feed, &node.leases, &allowance, incarnation, relay);
                subscriber.serve(applied, link).await
            })
        }
        ToFeeder::Applied(_) | ToFeeder::Renew(_) | ToFeeder::StandBy => {}
    }
    Ok(())
}

/// The message that says what a feed link is for. A spare link is kept open until then, unless its
/// cache sends over twice as many messages as that takes.
async fn stand_by(link: &mut Link) -> Result<ToFeeder, LinkError> {
    let mut due = Instant::now();
    loop {
        match link.receive_within(HELLO_TIMEOUT).await? {
            ToFeeder::StandBy if due > Instant::now() + HELLO_TIMEOUT => {
                return Err(LinkError::OverLimit);
            }
            ToFeeder::StandBy => due = due.max(Instant::now()) + ToFeeder::STAND_BY_EVERY / 2,
            first => return Ok(first),
        }
    }
}

async fn share_snapshot(node: &Services, name: CacheName, mut link: Link) -> Result<(), LinkError> {
    let offer = link.receive_within(HELLO_TIMEOUT).await?;
    if node.may_feed() {
        lend_snapshot(node, name, async |it| it.share(name, offer, link).await).await?;
    }
    Ok(())
}

/// Charges the server for as much of the snapshot as was written, whether it has read that or not.
async fn lend_snapshot(
    node: &Services,
    name: CacheName,
    send: impl AsyncFnOnce(&Snapshot) -> Result<(), LinkError>,
) -> Result<(), LinkError> {
    let allowance = node.incarnations.allowance(Instant::now(), name);
    allowance.admit_snapshot(Instant::now())?;
    let snapshot = node.snapshots.recent();
    let sent = send(&snapshot).await;
    allowance.charge_snapshot(Instant::now(), snapshot.bytes());
    sent
}

fn hand_over<F>(runtime: &Handle, mut link: Link, serve: impl FnOnce(Link) -> F + Send + 'static)
where
    F: Future<Output = Result<(), LinkError>> + Send,
{
    runtime.spawn(async move {
        let ended = async { link.move_to_current_runtime().map(|()| serve(link))?.await }.await;
        ended.unwrap_or_else(|error| tracing::debug!(%error, "a link ended"));
    });
}

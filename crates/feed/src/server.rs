//! Takes each link that a cache has opened, and serves it on the runtime for its purpose.

use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_link::{Link, LinkError};
use inforce_protocol::{CacheName, FromFeeder, Origin, ToFeeder};
use tokio::runtime::Handle;

use crate::feed::{Feed, Snapshot, Snapshots, Subscriber};
use crate::granting::Granting;
use crate::incarnations::Incarnations;
use crate::lease_link::{qualify, serve_cache};
use crate::relayed::RelayHandle;

/// A cache says what it wants as soon as its link is open.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);

/// All that serves caches.
pub struct CacheServer {
    /// Their leases.
    pub granting: Arc<Granting>,
    /// The recent log.
    pub feed: Arc<Feed>,
    /// The whole state.
    pub snapshots: Snapshots,
    /// What each server may ask for.
    pub incarnations: Incarnations,
    /// Runs the lease links, so that they never queue behind data.
    pub lease_runtime: Handle,
    /// Runs the links that follow the log.
    pub feed_runtime: Handle,
}

impl CacheServer {
    /// Serves a lease link of the server `name`, in the background.
    pub fn serve_leases(self: Arc<Self>, name: CacheName, link: Link) {
        hand_over(&self.lease_runtime.clone(), link, async move |link| {
            serve_cache(&self.granting, &self.feed, &self.incarnations, name, link).await
        });
    }

    /// Serves a feed link of the server `name`: with a snapshot, or with the log.
    pub async fn serve_feed(
        self: Arc<Self>,
        name: CacheName,
        mut link: Link,
    ) -> Result<(), LinkError> {
        match stand_by(&mut link).await? {
            ToFeeder::Load => {
                self.lend_snapshot(name, link, async |it, link| it.send(link).await).await?
            }
            ToFeeder::Follow { origin, .. } if self.fed_history() != Some(origin) => {}
            ToFeeder::Follow { incarnation, applied, relayed, .. } => {
                let allowance =
                    self.incarnations.admit(Instant::now(), name, incarnation)?.allowance;
                hand_over(&self.feed_runtime.clone(), link, async move |link| {
                    let relay = relayed.then(|| {
                        RelayHandle::open(&self.granting, name, incarnation, allowance.clone())
                    });
                    let incarnation = qualify(name, incarnation);
                    let subscriber =
                        Subscriber::new(&self.feed, &self.granting, &allowance, incarnation, relay);
                    subscriber.serve(applied, link).await
                })
            }
            ToFeeder::Applied(_) | ToFeeder::Renew(_) | ToFeeder::StandBy => {}
        }
        Ok(())
    }

    /// Serves a link on which the server `name` asks for a snapshot, and offers to pass it on.
    pub async fn share_snapshot(&self, name: CacheName, mut link: Link) -> Result<(), LinkError> {
        let offer = link.receive_within(HELLO_TIMEOUT).await?;
        self.lend_snapshot(name, link, async |it, link| it.share(name, offer, link).await).await
    }

    /// Shows the founding records, and then sends a snapshot if it may. It charges the server for as
    /// much of that as was written, whether the server has read it or not.
    async fn lend_snapshot(
        &self,
        name: CacheName,
        mut link: Link,
        send: impl AsyncFnOnce(&Snapshot, Link) -> Result<(), LinkError>,
    ) -> Result<(), LinkError> {
        let records = self.granting.records.borrow().clone();
        link.send(&FromFeeder::Records(records)).await?;
        if self.fed_history().is_none() {
            return Ok(());
        }
        let allowance = self.incarnations.allowance(Instant::now(), name);
        allowance.admit_snapshot(Instant::now())?;
        let snapshot = self.snapshots.recent();
        let sent = send(&snapshot, link).await;
        allowance.charge_snapshot(Instant::now(), snapshot.bytes());
        sent
    }

    /// The history that caches may be fed, once it is known which servers are revoked. The state may be
    /// far behind until leases are granted, and a restore may have lost a revocation until the release (H2).
    fn fed_history(&self) -> Option<Origin> {
        self.granting
            .read(|grantor, _| grantor.served())
            .filter(|_| !self.granting.upstream.is_held())
    }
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

/// Moves `link` to `runtime`, and serves it there in the background.
pub fn hand_over<F>(
    runtime: &Handle,
    mut link: Link,
    serve: impl FnOnce(Link) -> F + Send + 'static,
) where
    F: Future<Output = Result<(), LinkError>> + Send,
{
    runtime.spawn(async move {
        let ended = async { link.move_to_current_runtime().map(|()| serve(link))?.await }.await;
        ended.unwrap_or_else(|error| tracing::debug!(%error, "a link ended"));
    });
}

//! A relay in a process of its own, near a site's servers.
//!
//! It adds what a node does for the relay inside it: a port, a copy of the state for snapshots, and
//! an HTTP port for those who watch it. It has no disk, since every start is a new incarnation (T5).

mod health;
mod region;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;

use inforce_feed::{Lender, Snapshots};
use inforce_http::{Endpoint, ListenError, TlsFiles};
use inforce_index::machine::MachineClock;
use inforce_link::{
    Arrival, Dialer, Identity, Limits, Link, LinkError, Listener, Placement, Purpose,
};
use inforce_protocol::{ClockSetting, FromFeeder, NodeAddress, RecordRequest, SignedRecord};
use tokio::runtime::{Builder, Handle};
use tokio::time::timeout;

use self::region::Region;
use crate::{Relay, Runtimes, past};

/// A cache says what it carries as soon as its link is open.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);

/// The settings of a relay that runs apart from the nodes.
pub struct Config {
    /// Holds the certificate that names the relay and its site.
    pub dialer: Dialer,
    /// Seed nodes. The log names the rest.
    pub nodes: Vec<NodeAddress>,
    /// Where the site's servers reach it.
    pub listen: SocketAddr,
    /// Whether to trust the machine's clock.
    pub clock: ClockSetting,
    /// The longest lease that one server may have, if the others need less.
    pub longest_lease: Duration,
    /// The most caches that may run under one certificate's name.
    pub caches_per_server: NonZeroU32,
    /// The most threads that give turns.
    pub threads: NonZeroUsize,
    /// Where to answer probes and scrapes, if at all.
    pub http: Option<(Endpoint, Option<TlsFiles>)>,
}

/// Why a relay could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The certificate is for another role.
    #[error(
        "the certificate is {0}'s, and a relay needs one from `inforce cert issue relay NAME --site \
         SITE`"
    )]
    NotARelay(Box<Identity>),
    /// The port is taken, or the address is not this machine's.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The HTTP port could not be opened.
    #[error(transparent)]
    Http(#[from] ListenError),
    /// No threads.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs a relay until `stop` resolves, and then leaves, so that no check is refused and no write waits.
/// Handshakes and snapshots run on the current runtime. The process should end afterwards.
pub async fn run(config: Config, stop: impl Future<Output = ()>) -> Result<(), Error> {
    let Config { dialer, nodes, listen, longest_lease, caches_per_server, threads, .. } = config;
    let credentials = dialer.credentials().clone();
    let identity = credentials.identity().clone();
    if identity.site().is_none() {
        return Err(Error::NotARelay(identity.into()));
    }
    let socket = Listener::bind(listen).map_err(|error| Error::Listen(listen, error))?;
    let http = config.http.map(|(at, tls)| inforce_http::Listener::bind(&at, tls)).transpose()?;
    let region = Arc::<Region>::default();
    let pinned = Arc::clone(&region);
    let clock = MachineClock::of(config.clock).trust();
    // Q3: only a fleet that keeps to one machine may pretend, since its nodes are paused with it.
    let is_local =
        |it: &NodeAddress| it.address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
    let is_pretending = credentials.placement() == Placement::Pretended
        && listen.ip().is_loopback()
        && nodes.iter().all(is_local);
    let relay = Relay::start(crate::Config {
        dialer,
        nodes,
        own_node: None,
        clock,
        longest_lease,
        threads,
        lender: Arc::new(Lender::new(Snapshots::new(move || pinned.pin()), caches_per_server)),
        runtimes: Runtimes { leases: runtime("leases")?, feeds: runtime("feeds")? },
    })?;
    if is_pretending {
        relay.responder.pretend_to_be_apart();
    }
    relay.answer_workers(listen)?;
    tokio::spawn(past::keep_fetching(relay.clone()));
    tokio::spawn(region.clone().keep_up(relay.clone()));
    http.map(|listener| tokio::spawn(health::serve(listener, relay.clone(), region.clone())));
    let limits = Limits::of_this_process(caches_per_server);
    let listener = Listener::start(socket, credentials, limits, Handle::current());
    let shower = relay.clone();
    listener.show_records(move || shower.hub.lock().upstream.shown_to(None));
    tokio::spawn(accept(listener, relay.clone(), region));
    tracing::info!(relay = %identity, %listen, clock = clock.as_str(), "the relay has started");
    stop.await;
    relay.leave().await;
    Ok(())
}

/// One thread, which lasts as long as the process.
fn runtime(name: &str) -> io::Result<Handle> {
    let hurry = || _ = inforce_index::prefer_short_slices();
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name(name).on_thread_start(hurry).enable_all();
    Ok(Box::leak(Box::new(builder.build()?)).handle().clone())
}

async fn accept(mut listener: Listener, relay: Arc<Relay>, region: Arc<Region>) -> Infallible {
    loop {
        let arrival = listener.next().await;
        let relay = relay.clone();
        let region = region.clone();
        tokio::spawn(async move {
            let peer = arrival.peer.clone();
            if let Err(error) = greet(&relay, &region, arrival).await {
                tracing::debug!(%peer, %error, "a link failed");
            }
        });
    }
}

async fn greet(relay: &Arc<Relay>, region: &Region, arrival: Arrival) -> Result<(), LinkError> {
    let Arrival { peer, purpose, link } = arrival;
    match (purpose, peer) {
        (Purpose::Lease, Identity::Cache(server)) => relay.serve_cache(server, link),
        (Purpose::Feed | Purpose::Share, Identity::Cache(_)) => {
            let records = relay.hub.lock().upstream.shown_to(None);
            if region.position().is_none() && !relay.hub.lock().upstream.reaches_a_node() {
                return send_elsewhere(link, records).await;
            }
            relay.lender.serve(purpose, link, records, || region.scopes_to_lend_by(relay)).await
        }
        (Purpose::Pass, _) => relay.issue_pass(link).await,
        (Purpose::Records, Identity::Cache(_)) => take_records(relay, link).await,
        (_, identity) => Err(LinkError::Forbidden { identity: identity.into(), purpose }),
    }
}

/// The request is read first, since a socket that is closed with data unread may lose the answer.
async fn send_elsewhere(mut link: Link, records: Vec<SignedRecord>) -> Result<(), LinkError> {
    timeout(HELLO_TIMEOUT, link.receive_frame()).await.unwrap_or(Err(LinkError::TimedOut))?;
    link.send(&FromFeeder::Stranded(records)).await
}

/// H5: a cache gets one request to a link, which bounds the checks of signatures that it can cause.
async fn take_records(relay: &Relay, mut link: Link) -> Result<(), LinkError> {
    let RecordRequest::Carry(records) = link.receive_within(HELLO_TIMEOUT).await? else {
        return Err(LinkError::Closed);
    };
    for record in records.into_iter().take(RecordRequest::MAX_CARRIED) {
        let is_believed = relay.dialer.credentials().believes(&record);
        relay.with_upstream(|upstream, _| upstream.carried(record, is_believed));
    }
    link.send(&true).await
}

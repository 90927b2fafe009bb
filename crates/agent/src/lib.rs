//! A server's agent: it keeps the cache that the workers share, and answers checks over HTTP.
//!
//! The cache has a thread to itself, so no HTTP client can hold up a lease. The HTTP side reads the
//! region just as a worker does, and so refuses exactly when a worker would.

mod api;
mod authzen;
mod batches;
mod checks;
mod door;
mod forward_auth;
mod health;
mod holds;
mod openfga;
mod plans;
mod probe_report;
mod routes;
mod threads;

use std::future::pending;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use inforce_cache::{CacheError, Layout, MachineClock, RunningCache};
pub use inforce_cache::{Progress, Site};
use inforce_http::{Endpoint, ListenError, Listener, Secret, TlsFiles};
use inforce_link::Dialer;
use inforce_protocol::{ClockSetting, LeaseLength, NodeAddress};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::api::Api;
pub use crate::probe_report::ProbeReport;
pub use crate::routes::routing_table;

/// An agent's settings.
pub struct Config {
    /// Holds the certificate that names the server.
    pub dialer: Dialer,
    /// Seed nodes. The log names the rest.
    pub nodes: Vec<NodeAddress>,
    /// The server's site, with the relays there.
    pub site: Option<Site>,
    /// The longest that this server can delay a write by falling silent.
    pub lease: Option<LeaseLength>,
    /// Whether to trust the machine's clock.
    pub clock: ClockSetting,
    /// Where workers find the region.
    pub cache: PathBuf,
    /// The directory for the checkpoint.
    pub data: PathBuf,
    /// Where to pass a snapshot on to other servers, if at all.
    pub share: Option<SocketAddr>,
    /// Where to answer over HTTP, if at all.
    pub http: Option<Http>,
}

/// An agent's HTTP port. Any address but loopback needs both TLS and a token.
pub struct Http {
    /// The address to listen on.
    pub endpoint: Endpoint,
    /// The port's TLS certificate.
    pub tls: Option<TlsFiles>,
    /// What a check must carry as its bearer token. With none, its user must be able to read the region.
    pub token: Option<Secret>,
    /// The URL of the nodes, which AuthZEN's discovery gives for the searches.
    pub search_url: Option<String>,
    /// The directory in which to record the checks that this port answers, if any.
    pub decision_log: Option<PathBuf>,
    /// The file in which a probe on this server keeps its [`ProbeReport`], if any.
    pub probe_report: Option<PathBuf>,
}

/// Why an agent stopped, or never started.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Anyone on the network could find out who may do what.
    #[error("checks are served beyond loopback only with a token: give --http-token-file for {0}")]
    Unguarded(Endpoint),
    /// The HTTP port could not be opened.
    #[error(transparent)]
    Listen(#[from] ListenError),
    /// The cache failed.
    #[error(transparent)]
    Cache(#[from] CacheError),
}

/// Runs an agent until `stop` resolves, and then gives up its leases so that it delays no write.
/// The process should end after that, since the decision log stays open. `started` is given the
/// cache's progress.
pub async fn run(
    config: Config,
    started: impl FnOnce(watch::Receiver<Progress>),
    stop: impl Future<Output = ()>,
) -> Result<(), Error> {
    let Config { dialer, nodes, site, lease, clock, cache: place, data, share, http } = config;
    let port = http.map(Http::open).transpose()?;
    if port.is_none() {
        inforce_http::give_up_kept_socket();
    }
    let drain = port.as_ref().map(|(listener, _)| listener.drain()).unwrap_or_default();
    let credentials = dialer.credentials().clone();
    let layout = Layout::Shared(place.clone());
    let data = Some(data);
    let clock = MachineClock::of(clock);
    let trust = clock.trust();
    let config = inforce_cache::Config { dialer, nodes, site, lease, clock, layout, data, share };
    let cache = RunningCache::start(config)?;
    let stop = async {
        stop.await;
        cache.holds().wind_down().await;
        drain.run().await;
    };
    started(cache.progress());
    tracing::info!(cache = %place.display(), clock = trust.as_str(), "the agent has started");
    let serve = async {
        let may_hold = credentials.may_hold();
        if port.is_none() && !may_hold {
            return pending().await;
        }
        let (listener, http) = port.unzip();
        let api = Arc::new(Api::new(place.clone(), &cache, credentials, http));
        // Dropping the decision log would wait for its disk without limit.
        std::mem::forget(api.clone());
        let checks = async { Some(routes::serve(listener?, api.clone()).await) };
        tokio::select! {
            Some(never) = threads::hosting(checks) => never,
            never = threads::hosting(holds::socket::serve(&place, api.clone())), if may_hold => never,
        }
    };
    tokio::select! {
        () = stop => {}
        () = cache.stopped() => {}
        never = serve => match never {},
    }
    let left = cache.leave();
    _ = spawn_blocking(inforce_worker::flush_decision_logs).await;
    Ok(left?)
}

impl Http {
    fn open(mut self) -> Result<(Listener, Self), Error> {
        if self.token.is_none() && !self.endpoint.is_local() {
            return Err(Error::Unguarded(self.endpoint));
        }
        let _threads = threads::enter();
        Ok((Listener::bind_lasting(&self.endpoint, self.tls.take())?, self))
    }
}

//! `inforce guard`: a reverse proxy between a front proxy and an application that knows nothing of permissions.
//!
//! Two mechanisms end access. First, every piece of a request or a reply is checked after it has been read
//! and before it is passed on. A check that starts after a receipt reflects its write, so whatever passes
//! was sent before the receipt, even if this process or its agent was frozen meanwhile. Second, an exchange
//! that is long or large takes a hold, so that the write closes it although nothing flows, waits for that,
//! and counts it. A short exchange costs two local checks and no hold.

mod body;
mod connection;
mod door;
mod drain;
mod exchange;
mod headers;
mod health;
mod path;
mod permit;
mod proofs;
mod records;
mod rejection;
mod routes;
mod side;
mod smuggling;
mod upstream;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use inforce_http::{Endpoint, ListenError, Listener, TlsFiles};
use rustix::process::{Resource, getrlimit};
pub use rustls::pki_types::ServerName;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

pub use crate::door::{ClientCertificate, Door};
use crate::drain::Drain;
use crate::permit::Judge;
pub use crate::routes::{BadRoutes, Routes};
use crate::side::{Side, Socket};
pub use crate::upstream::{BadUpstream, Upstream};

/// So many connections beyond the limit are told so at a time. The rest wait to be accepted.
const MAX_TURNED_AWAY: usize = 128;

/// For those, for the cache, for the metrics, and for requests to the agent.
const RESERVED_FILES: u64 = 256;

const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

const SHADOW_WARNING_EVERY: Duration = Duration::from_secs(60);

/// How long a guard that stops waits for its agent to hear that its sessions have ended.
const SIGNS_OFF_WITHIN: Duration = Duration::from_secs(2);

/// A guard's settings.
pub struct Config {
    /// Where the front proxy connects.
    pub door: Door,
    /// The application.
    pub upstream: Upstream,
    /// What to check for each request.
    pub routes: Routes,
    /// The region that this server's agent keeps.
    pub cache: PathBuf,
    /// The directory in which to record what becomes of each request, if any.
    pub decision_log: Option<PathBuf>,
    /// Where to serve probes and metrics, if at all, and with which certificate.
    pub metrics: Option<(Endpoint, Option<TlsFiles>)>,
    /// The most connections that it serves at once, if the limit on open files allows as many.
    pub max_connections: u32,
    /// How long requests have to end, once it has been told to stop.
    pub drain: Duration,
    /// Passes every request, and only records what it would have denied.
    pub is_shadow: bool,
}

/// Why a guard never started.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Anyone on the network could claim to be anyone.
    #[error(
        "a guard believes whoever connects, so by default it listens only on loopback or unix:PATH. \
         For {0}, give --listen-cert and --listen-key, and either --secret-file or --client-ca"
    )]
    Exposed(Endpoint),
    /// Plain HTTP never leaves the machine.
    #[error("for metrics on {0}, give --metrics-cert and --metrics-key")]
    PlainMetrics(Endpoint),
    /// A socket could not be opened.
    #[error(transparent)]
    Listen(#[from] ListenError),
}

/// What all connections share.
struct Guard {
    door: Door,
    upstream: Upstream,
    routes: Routes,
    judge: Arc<Judge>,
    drain: Drain,
    holds_socket: PathBuf,
    max_connections: usize,
}

/// Serves until `stop` resolves, and then drains.
pub async fn run(config: Config, stop: impl Future<Output = ()>) -> Result<(), Error> {
    let Config { door, upstream, routes, cache, decision_log, metrics, is_shadow, .. } = config;
    let metrics = metrics.map(|(endpoint, tls)| match Listener::bind(&endpoint, tls) {
        Err(ListenError::Unencrypted(endpoint)) => Err(Error::PlainMetrics(endpoint)),
        bound => Ok(bound?),
    });
    let metrics = metrics.transpose()?;
    let listener = door.listen()?;
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let room = files.saturating_sub(RESERVED_FILES) / 2;
    let max_connections = room.min(config.max_connections.into()) as usize;
    let judge = Arc::new(Judge::open(&cache, decision_log, is_shadow));
    let holds_socket = inforce_api::holds_socket(&cache);
    let drain = Drain::default();
    let guard =
        Arc::new(Guard { door, upstream, routes, judge, drain, holds_socket, max_connections });
    let _health = metrics
        .map(|it| AbortOnDropHandle::new(tokio::spawn(health::serve(it, Arc::clone(&guard)))));
    let _warning = is_shadow.then(|| AbortOnDropHandle::new(tokio::spawn(warn_of_the_shadow())));
    tracing::info!(listen = %listener.endpoint(), max_connections, "the guard has started");
    tokio::select! {
        () = stop => {}
        () = accept(listener, &guard) => {}
    }
    tracing::info!(connections = guard.drain.connections.len(), "the guard is stopping");
    guard.drain.run(config.drain).await;
    let judge = Arc::clone(&guard.judge);
    judge.shadows.close();
    _ = timeout(SIGNS_OFF_WITHIN, judge.shadows.wait()).await;
    _ = timeout(SIGNS_OFF_WITHIN, spawn_blocking(move || judge.holds.flush())).await;
    _ = spawn_blocking(inforce_decisions::flush_all).await;
    Ok(())
}

async fn accept(listener: Listener, guard: &Arc<Guard>) {
    let places = Arc::new(Semaphore::new(guard.max_connections));
    let accepted = Arc::new(Semaphore::new(guard.max_connections + MAX_TURNED_AWAY));
    while let Ok(file) = Arc::clone(&accepted).acquire_owned().await {
        let socket = match listener.accept().await {
            Ok(socket) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_BACKOFF).await;
                continue;
            }
        };
        let place = Arc::clone(&places).try_acquire_owned().ok();
        let tls = listener.acceptor();
        let own = Arc::clone(guard);
        guard.drain.connections.spawn(async move {
            receive(own, socket, tls, place.is_some()).await;
            drop((place, file));
        });
    }
}

async fn receive(guard: Arc<Guard>, socket: Socket, tls: Option<TlsAcceptor>, has_place: bool) {
    let cut = guard.drain.cut_all.child_token();
    let records = &guard.judge.records;
    let client = match cut.run_until_cancelled(guard.door.shake_hands(socket, tls)).await {
        Some(Ok(stream)) => Side::client(stream, cut),
        Some(Err(error)) => {
            records.failed_handshakes.inc();
            return tracing::warn!(%error, "a connection has failed its TLS handshake");
        }
        None => return,
    };
    if has_place {
        return connection::serve(guard, client).await;
    }
    records.turned_away.inc();
    tracing::warn!("a connection was turned away, since --max-connections are open");
    connection::turn_away(client).await;
}

async fn warn_of_the_shadow() {
    loop {
        tracing::warn!("THIS GUARD PROTECTS NOTHING: --shadow lets every request through");
        sleep(SHADOW_WARNING_EVERY).await;
    }
}

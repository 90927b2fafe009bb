//! `inforce guard`: a reverse proxy between a front proxy and an application that knows nothing of permissions.
//!
//! Two mechanisms end access. First, every piece of a request or a reply is checked after it has been read
//! and before it is passed on. A check that starts after a receipt reflects its write, so whatever passes
//! was sent before the receipt, even if this process or its agent was frozen meanwhile. Second, an exchange
//! that is long or large takes a hold, so that the write closes it although nothing flows, waits for that,
//! and counts it. A short exchange costs two local checks and no hold.

mod connection;
mod exchange;
mod headers;
mod path;
mod permit;
mod rejection;
mod routes;
mod side;
mod upstream;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use inforce_http::{Endpoint, ListenError, Listener};
use rustix::process::{Resource, getrlimit};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::permit::Judge;
pub use crate::routes::{BadRoutes, Routes};
use crate::side::Side;
pub use crate::upstream::{BadUpstream, Upstream};

/// So many connections beyond the limit are told so at a time. The rest wait to be accepted.
const MAX_TURNED_AWAY: usize = 128;

/// For those, for the cache, and for requests to the agent.
const RESERVED_FILES: u64 = 256;

const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

/// A guard's settings.
pub struct Config {
    /// Where the front proxy connects.
    pub listen: Endpoint,
    /// The application.
    pub upstream: Upstream,
    /// What to check for each request.
    pub routes: Routes,
    /// The region that this server's agent keeps.
    pub cache: PathBuf,
    /// The directory in which to record each request's first check, if any.
    pub decision_log: Option<PathBuf>,
    /// The most connections that it serves at once, if the limit on open files allows as many.
    pub max_connections: u32,
}

/// Why a guard never started.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Anyone on the network could claim to be anyone.
    #[error(
        "a guard believes whoever connects, so it listens only on loopback or unix:PATH, not on {0}"
    )]
    Exposed(Endpoint),
    /// The socket could not be opened.
    #[error(transparent)]
    Listen(#[from] ListenError),
}

/// What all connections share.
struct Guard {
    upstream: Upstream,
    routes: Routes,
    judge: Arc<Judge>,
}

/// Serves until `stop` resolves, and then cuts every connection.
pub async fn run(config: Config, stop: impl Future<Output = ()>) -> Result<(), Error> {
    let Config { listen, upstream, routes, cache, decision_log, max_connections } = config;
    if !listen.is_local() {
        return Err(Error::Exposed(listen));
    }
    let listener = Listener::bind(&listen, None)?;
    let judge = Arc::new(Judge::open(&cache, decision_log));
    let guard = Arc::new(Guard { upstream, routes, judge });
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_connections = (files.saturating_sub(RESERVED_FILES) / 2).min(max_connections.into());
    tracing::info!(listen = %listener.endpoint(), max_connections, "the guard has started");

    let places = Arc::new(Semaphore::new(max_connections as usize));
    let accepted = Arc::new(Semaphore::new(max_connections as usize + MAX_TURNED_AWAY));
    let cut_all = CancellationToken::new();
    let connections = TaskTracker::new();
    let serve = async {
        while let Ok(file) = Arc::clone(&accepted).acquire_owned().await {
            let client = match listener.accept().await {
                Ok(stream) => Side::client(stream, cut_all.child_token()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_BACKOFF).await;
                    continue;
                }
            };
            let place = Arc::clone(&places).try_acquire_owned().ok();
            let guard = place.is_some().then(|| Arc::clone(&guard));
            connections.spawn(async move {
                match guard {
                    Some(guard) => connection::serve(guard, client).await,
                    None => connection::turn_away(client).await,
                }
                drop((place, file));
            });
        }
    };
    tokio::select! {
        () = stop => {}
        () = serve => {}
    }
    cut_all.cancel();
    connections.close();
    connections.wait().await;
    _ = tokio::task::spawn_blocking(inforce_worker::flush_decision_logs).await;
    Ok(())
}

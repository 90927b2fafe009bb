//! Clients that spread their writes over all nodes, and turn to the next when one fails or is slow.
//!
//! They stand for programs that speak HTTP by themselves. Unlike our SDKs, they have no window and no
//! budget for retries, and cannot tell a busy node from a dead one. A request keeps its id throughout.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::request::Builder;
use http::{HeaderValue, StatusCode};
use inforce_local::Fleet;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

use super::sender::{Connection, bearer, trusting};

/// A write that takes longer than this ends the run.
const TIMEOUT: Duration = Duration::from_secs(120);

/// The pause after every node has failed a request once more.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(20);

pub(super) struct Roamer {
    /// Neighbours in this list lead to different nodes.
    lines: Vec<Line>,
    nodes: usize,
    bearer: HeaderValue,
    tls: Option<TlsConnector>,
    /// It doubles once every node has been tried. Without it, only a failure ends an attempt.
    patience: Option<Duration>,
    retries: AtomicU64,
}

/// A connection that is opened again after it has failed.
struct Line {
    url: String,
    connection: Mutex<Option<Arc<Connection>>>,
}

impl Roamer {
    /// Opens so many `connections` in all, rounded up to the same number for each node.
    pub(super) async fn connect(
        fleet: &Fleet,
        connections: NonZeroUsize,
        patience: Option<Duration>,
    ) -> Result<Arc<Self>> {
        let nodes = fleet.nodes().len();
        let ends = fleet.nodes().iter().cycle().take(connections.get().next_multiple_of(nodes));
        let roamer = Self {
            lines: ends.map(|it| Line { url: it.url.clone(), connection: None.into() }).collect(),
            nodes,
            bearer: bearer(fleet)?,
            tls: trusting(fleet)?,
            patience,
            retries: AtomicU64::new(0),
        };
        for line in &roamer.lines {
            roamer.open(line).await?;
        }
        Ok(Arc::new(roamer))
    }

    /// Returns once the request is in force. Clients that are numbered in turn begin at different nodes.
    pub(super) async fn send(&self, client: usize, body: Bytes) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        let mut patience = self.patience.unwrap_or(TIMEOUT);
        let mut attempts = 0;
        loop {
            let line = &self.lines[(client + attempts) % self.lines.len()];
            let reply = timeout(patience, self.post(line, body.clone())).await;
            let failure = match reply.unwrap_or_else(|late| Err(late.into())) {
                Ok((status, _)) if status.is_success() => return Ok(()),
                Ok((status, reply)) => {
                    let reply = String::from_utf8_lossy(&reply);
                    if status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS {
                        bail!("a write failed: {reply}");
                    }
                    anyhow!("{reply}")
                }
                Err(error) => error,
            };
            if Instant::now() > deadline {
                return Err(failure.context(format!("a write has failed for {TIMEOUT:?}")));
            }
            self.retries.fetch_add(1, Relaxed);
            attempts += 1;
            if attempts.is_multiple_of(self.nodes) {
                patience = TIMEOUT.min(2 * patience);
                sleep(BETWEEN_ROUNDS).await;
            }
        }
    }

    /// How often a request has been sent again.
    pub(super) fn retries(&self) -> u64 {
        self.retries.load(Relaxed)
    }

    async fn post(&self, line: &Line, body: Bytes) -> Result<(StatusCode, Vec<u8>)> {
        let connection = self.open(line).await?;
        let reply = connection.post(Builder::new().header(AUTHORIZATION, &self.bearer), body).await;
        if reply.is_err() {
            line.connection.lock().await.take_if(|it| Arc::ptr_eq(it, &connection));
        }
        reply
    }

    async fn open(&self, line: &Line) -> Result<Arc<Connection>> {
        let mut slot = line.connection.lock().await;
        if let Some(connection) = &*slot {
            return Ok(connection.clone());
        }
        let connection = Connection::open(&line.url, "/v1/changes", self.tls.as_ref()).await?;
        Ok(slot.insert(Arc::new(connection)).clone())
    }
}

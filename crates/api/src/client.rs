//! An administrator's HTTP client: failover, and retries with backoff under one idempotency key.
//!
//! All requests to a node share one HTTP/2 connection, so tens of thousands can be in flight. A
//! write may rightly wait for a whole lease, so a late reply says nothing about its node. An
//! unanswered HTTP/2 ping does: that is how the client leaves a frozen node within 1 s. A small
//! write leaves sooner, by [`hedging`].

mod archive;
mod audit;
mod break_glass;
mod error;
mod hedging;
mod queries;
mod reads;
mod rights;
mod roster;
mod transport;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use inforce_protocol::Backoff;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Response, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

pub use self::audit::Watch;
pub use self::error::{BadConfig, Error};
use self::hedging::{Hedging, MAX_HEDGED_BYTES};
pub use self::reads::Export;
use self::transport::to_nodes;
pub use self::transport::{secure_url, trusting};
use crate::{ChangesReply, Outcome, WriteReply, WriteRequest};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(250));

/// A client of one cluster. Clones share its connections.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    nodes: Arc<[Url]>,
    /// The node to try first. Requests that saw it fail agree on the next one.
    preferred: Arc<AtomicUsize>,
    /// The last value of `preferred` whose node timed out. Requests queued for that node watch
    /// this, or each would find out on a connection of its own, 100 at a time.
    silent: watch::Sender<Option<usize>>,
    hedging: Arc<Hedging>,
    timeout: Duration,
}

impl Client {
    /// A client of the nodes at `urls`, which trusts the system's certificate authorities.
    pub fn new(urls: impl IntoIterator<Item: AsRef<str>>, token: &str) -> Result<Self, BadConfig> {
        Self::with_authority(urls, token, None)
    }

    /// The same, trusting only the certificate authorities in `pem`, if given.
    pub fn with_authority(
        urls: impl IntoIterator<Item: AsRef<str>>,
        token: &str,
        pem: Option<&[u8]>,
    ) -> Result<Self, BadConfig> {
        let nodes: Arc<[Url]> =
            urls.into_iter().map(|url| secure_url(url.as_ref())).collect::<Result<_, _>>()?;
        if nodes.is_empty() {
            return Err(BadConfig::NoNodes);
        }
        let http = to_nodes(trusting(&nodes, pem)?, token)?.build()?;
        let hedging = Arc::new(Hedging::new(trusting(&nodes, pem)?.no_proxy().build()?));
        let (preferred, silent) = Default::default();
        Ok(Self { http, nodes, preferred, silent, hedging, timeout: DEFAULT_TIMEOUT })
    }

    /// Gives up on a call after `timeout`, retries included, instead of after 30 s.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The nodes, in the order that they were given.
    pub fn urls(&self) -> &[Url] {
        &self.nodes
    }

    /// A client that talks only to the node at this index in `urls`, modulo their number.
    #[must_use]
    pub fn only(&self, node: usize) -> Self {
        let (preferred, silent) = Default::default();
        Self { nodes: Arc::new([self.node(node).clone()]), preferred, silent, ..self.clone() }
    }

    /// Makes the changes, and returns once they are in force.
    pub async fn write(&self, request: &WriteRequest) -> Result<WriteReply, Error> {
        self.post_changes(request).await
    }

    /// The same, with the receipt that says what the changes did.
    pub async fn write_with_receipt(&self, request: &WriteRequest) -> Result<ChangesReply, Error> {
        self.post_changes(request).await
    }

    /// Sends the request exactly once, to [`only(node)`](Self::only), for callers that record
    /// every attempt.
    pub async fn write_once(
        &self,
        node: usize,
        request: &WriteRequest,
    ) -> Result<WriteReply, Error> {
        let deadline = Instant::now() + self.timeout;
        within(deadline, self.post_to(node, "/v1/changes", json(request))).await
    }

    async fn post_changes<T: DeserializeOwned>(&self, request: &WriteRequest) -> Result<T, Error> {
        let body = json(request);
        let hedges = body.len() <= MAX_HEDGED_BYTES && self.nodes.len() > 1;
        self.retry(|node| {
            let attempt = self.post_to(node, "/v1/changes", body.clone());
            async move {
                if !hedges {
                    return attempt.await;
                }
                tokio::select! {
                    biased;
                    reply = attempt => reply.inspect(|_| self.hedging.note_reply()),
                    () = self.hedging.until_silent(&self.nodes, node) => Err(Error::TimedOut),
                }
            }
        })
        .await
    }

    async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T, Error> {
        let body = json(request);
        self.retry(|node| self.post_to(node, path, body.clone())).await
    }

    async fn post_to<T: DeserializeOwned>(
        &self,
        node: usize,
        path: &str,
        body: Bytes,
    ) -> Result<T, Error> {
        let request = self.request(node, Method::POST, path);
        Ok(send(request.header(CONTENT_TYPE, "application/json").body(body)).await?.json().await?)
    }

    /// Tries node after node until one gives a final answer, or the timeout expires.
    async fn retry<T, F>(&self, attempt: impl Fn(usize) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let deadline = Instant::now() + self.timeout;
        let (mut backoffs, mut in_doubt, mut failures) = (0, false, 0);
        loop {
            let node = self.preferred();
            let error = match within(deadline, self.unless_silent(node, attempt(node))).await {
                Ok(reply) => return Ok(reply),
                Err(error) => error,
            };
            in_doubt |= error.outcome() == Outcome::Unknown;
            let delay = BACKOFF.delay(backoffs);
            if !error.is_retryable() || Instant::now() + delay >= deadline {
                return Err(if in_doubt { error.after_doubt() } else { error });
            }
            self.pass_over(node);
            failures += 1;
            if failures >= self.nodes.len() {
                sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
                backoffs += 1;
            }
        }
    }

    /// Gives up `attempt` as soon as any request finds that `node` does not answer.
    async fn unless_silent<T>(
        &self,
        node: usize,
        attempt: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut silent = self.silent.subscribe();
        let outcome = tokio::select! {
            biased;
            outcome = attempt => outcome,
            _ = silent.wait_for(|&silent| silent >= Some(node)) => return Err(Error::TimedOut),
        };
        if matches!(outcome, Err(Error::NoReply(_))) && *silent.borrow() < Some(node) {
            self.pass_over(node);
            self.silent.send_modify(|silent| *silent = Some(node).max(*silent));
        }
        outcome
    }

    fn preferred(&self) -> usize {
        self.preferred.load(Ordering::Relaxed)
    }

    fn pass_over(&self, node: usize) {
        self.preferred.fetch_max(node + 1, Ordering::Relaxed);
    }

    fn request(&self, node: usize, method: Method, path: &str) -> RequestBuilder {
        let mut url = self.node(node).clone();
        url.set_path(path);
        self.http.request(method, url)
    }

    fn node(&self, node: usize) -> &Url {
        &self.nodes[node % self.nodes.len()]
    }
}

fn json(request: &impl Serialize) -> Bytes {
    serde_json::to_vec(request).expect("requests hold only what JSON can say").into()
}

async fn send(request: RequestBuilder) -> Result<Response, Error> {
    let response = request.send().await?;
    let Err(not_a_success) = response.error_for_status_ref() else { return Ok(response) };
    // A reply that is no problem document comes from a proxy, which cannot know the outcome.
    Err(response.json().await.map_or_else(|_| not_a_success.into(), Error::Problem))
}

async fn within<T>(
    deadline: Instant,
    attempt: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    timeout_at(deadline, attempt).await.unwrap_or(Err(Error::TimedOut))
}

//! An administrator's HTTP client: failover, and retries with backoff under one idempotency key.
//!
//! A write may rightly wait for a whole lease, so a late reply says nothing about its node. Small
//! writes share one HTTP/2 connection to it, and leave it by its [`liveness`]. Large writes share a
//! second, and leave a node that answers no probe for 3 s. All other requests share a third, and
//! leave a frozen node within 1 s because it answers no HTTP/2 ping.
//! The [`budget`] bounds what the client sends. Every SDK follows the same rules.

mod age;
mod audit;
mod budget;
mod calls;
mod error;
mod liveness;
mod reads;
mod transport;

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use inforce_protocol::{Backoff, Origin};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Response, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout_at};

use self::age::FirstSent;
pub use self::audit::Watch;
use self::budget::{RetryBudget, WINDOW};
pub use self::error::{BadConfig, Error};
use self::liveness::{Liveness, until_unanswered};
pub use self::reads::Export;
use self::transport::{
    SILENCE, SILENCE_BEHIND_UPLOADS, SILENCE_BEHIND_WRITES, node_url, to_nodes, trusting_nodes,
};
pub use self::transport::{secure_url, trusting};
use crate::{
    AGE_HEADER, AT_HEADER, ChangesReply, ORIGIN_HEADER, Outcome, Problem, ProblemKind, SLOW_HEADER,
    WriteReply, WriteRequest,
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), MAX_BACKOFF);

/// What another attempt needs, beyond the time that the last refusal took to come.
const MIN_ATTEMPT: Duration = Duration::from_millis(250);

/// A larger request costs too much to send again on a suspicion.
const MAX_HEDGED_BYTES: usize = 64 << 10;

/// A client of one cluster. Clones share its connections, its window and its budget.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    /// For the writes that are small enough to be hedged.
    hedged_http: reqwest::Client,
    /// For the other writes.
    upload_http: reqwest::Client,
    /// With connections on which no probe queues behind writes.
    probes: reqwest::Client,
    nodes: Arc<[Url]>,
    /// The node to try first. Requests that saw it fail agree on the next one.
    preferred: Arc<AtomicUsize>,
    /// The last value of `preferred` whose node timed out. Requests queued for that node watch
    /// this, or each would find out on a connection of its own, 100 at a time.
    silent: watch::Sender<Option<usize>>,
    /// One for each node, unless this is a client of [`only`](Self::only) one.
    liveness: Arc<[Liveness]>,
    window: Arc<Semaphore>,
    budget: Arc<RetryBudget>,
    timeout: Duration,
    /// See [`first_sent_at`](Self::first_sent_at).
    first_sent_at: Option<SystemTime>,
    /// See [`in_history`](Self::in_history).
    origin: Option<Origin>,
    /// See [`at`](Self::at).
    at: Option<&'static str>,
}

/// One call, through all its attempts.
struct Call {
    deadline: Instant,
    /// Whether an attempt may leave a silent node before the connection has failed.
    hedges: bool,
    /// Whether it is a large write, which leaves a node that answers no probe.
    is_upload: bool,
}

/// An attempt that did not succeed.
struct Failure {
    error: Error,
    /// Whether a token has been taken for the next attempt already.
    is_paid_for: bool,
}

impl Client {
    /// A client of the nodes at `urls`, which trusts the system's certificate authorities.
    pub fn new(urls: impl IntoIterator<Item: AsRef<str>>, token: &str) -> Result<Self, BadConfig> {
        Self::with_authority(urls, token, None)
    }

    /// The same, trusting only the certificate authorities in `pem`, if given. It may also hold
    /// their revocation lists.
    pub fn with_authority(
        urls: impl IntoIterator<Item: AsRef<str>>,
        token: &str,
        pem: Option<&[u8]>,
    ) -> Result<Self, BadConfig> {
        let nodes: Arc<[Url]> =
            urls.into_iter().map(|url| node_url(url.as_ref())).collect::<Result<_, _>>()?;
        if nodes.is_empty() {
            return Err(BadConfig::NoNodes);
        }
        let speaking = |protocol| trusting_nodes(&nodes, pem, protocol);
        let probes = speaking("http/1.1")?.no_proxy().http1_only().build()?;
        Ok(Self {
            http: to_nodes(speaking("h2")?, token, SILENCE)?.build()?,
            hedged_http: to_nodes(speaking("h2")?, token, SILENCE_BEHIND_WRITES)?.build()?,
            upload_http: to_nodes(speaking("h2")?, token, SILENCE_BEHIND_UPLOADS)?.build()?,
            preferred: Arc::default(),
            silent: watch::Sender::default(),
            liveness: Liveness::of(&nodes, &probes).collect(),
            probes,
            nodes,
            window: Arc::new(Semaphore::new(WINDOW)),
            budget: Arc::new(RetryBudget::full()),
            timeout: DEFAULT_TIMEOUT,
            first_sent_at: None,
            origin: None,
            at: None,
        })
    }

    /// Gives up on a call after `timeout`, retries included, instead of after 30 s.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// A client for repeating requests that were first sent at `time`, as by an earlier run of the
    /// program. Once they are [`MAX_AGE`](crate::MAX_AGE) old they fail, and their outcome is unknown.
    #[must_use]
    pub fn first_sent_at(&self, time: SystemTime) -> Self {
        Self { first_sent_at: Some(time), ..self.clone() }
    }

    /// A client whose changes apply only in the history of `origin`, for those that rely on earlier
    /// ones. After a restore, a skip or a forced excuse they fail as [`ProblemKind::Gone`].
    #[must_use]
    pub fn in_history(&self, origin: Origin) -> Self {
        Self { origin: Some(origin), ..self.clone() }
    }

    /// A client that is meant for nodes which no server follows, of this `kind`:
    /// [`AT_REHEARSAL`](crate::AT_REHEARSAL) or [`AT_RETIRED`](crate::AT_RETIRED).
    #[must_use]
    pub fn at(self, kind: &'static str) -> Self {
        Self { at: Some(kind), ..self }
    }

    /// The nodes, in the order that they were given.
    pub fn urls(&self) -> &[Url] {
        &self.nodes
    }

    /// A client that talks only to the node at this index in `urls`, modulo their number.
    #[must_use]
    pub fn only(&self, node: usize) -> Self {
        Self {
            nodes: Arc::new([self.node(node).clone()]),
            preferred: Arc::default(),
            silent: watch::Sender::default(),
            liveness: Arc::default(),
            window: Arc::new(Semaphore::new(WINDOW)),
            budget: Arc::new(RetryBudget::full()),
            ..self.clone()
        }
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
        self.post_once(node, request).await
    }

    /// The same, with the receipt.
    pub async fn write_once_with_receipt(
        &self,
        node: usize,
        request: &WriteRequest,
    ) -> Result<ChangesReply, Error> {
        self.post_once(node, request).await
    }

    async fn post_once<T: DeserializeOwned>(
        &self,
        node: usize,
        request: &WriteRequest,
    ) -> Result<T, Error> {
        let deadline = Instant::now() + self.timeout;
        let sent = FirstSent::new(self.first_sent_at);
        within(deadline, self.post_to(&self.http, node, "/v1/changes", json(request), sent)).await
    }

    async fn post_changes<T: DeserializeOwned>(&self, request: &WriteRequest) -> Result<T, Error> {
        let body = json(request);
        let deadline = Instant::now() + self.timeout;
        let Ok(_place) = timeout_at(deadline, self.window.acquire()).await else {
            let detail = "this client's earlier writes took all the time";
            return Err(Error::Problem(Problem::new(ProblemKind::Overloaded, detail)));
        };
        let is_small = body.len() <= MAX_HEDGED_BYTES;
        let http = if is_small { &self.hedged_http } else { &self.upload_http };
        let call =
            Call { deadline, hedges: is_small && self.nodes.len() > 1, is_upload: !is_small };
        let sent = FirstSent::new(self.first_sent_at);
        self.carry_out(call, |node| self.post_to(http, node, "/v1/changes", body.clone(), sent))
            .await
    }

    async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T, Error> {
        let body = json(request);
        let sent = FirstSent::new(self.first_sent_at);
        self.retry(|node| self.post_to(&self.http, node, path, body.clone(), sent)).await
    }

    async fn post_to<T: DeserializeOwned>(
        &self,
        http: &reqwest::Client,
        node: usize,
        path: &str,
        body: Bytes,
        sent: FirstSent,
    ) -> Result<T, Error> {
        let request =
            self.marked(http.post(self.url(node, path))).header(AGE_HEADER, sent.age().as_secs());
        let mut request = request.header(CONTENT_TYPE, "application/json").body(body);
        if let Some(origin) = self.origin {
            request = request.header(ORIGIN_HEADER, origin.to_string());
        }
        let response = sent.while_young(send(request)).await?;
        if response.headers().contains_key(SLOW_HEADER) && node == self.preferred() {
            self.pass_over(node);
        }
        Ok(response.json().await?)
    }

    async fn retry<T, F>(&self, attempt: impl Fn(usize) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let call =
            Call { deadline: Instant::now() + self.timeout, hedges: false, is_upload: false };
        self.carry_out(call, attempt).await
    }

    /// Tries node after node until one gives a final answer, or the deadline has passed.
    async fn carry_out<T, F>(&self, call: Call, attempt: impl Fn(usize) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut in_doubt = false;
        let mut waited_for_token = false;
        let mut failures = 0;
        let mut last_said = None;
        let mut said_after = Duration::ZERO;
        let error = 'attempts: loop {
            let node = self.preferred();
            let rounds = failures / self.nodes.len();
            let began = Instant::now();
            let Failure { error, is_paid_for } =
                match self.hedge(&call, node, rounds, attempt(node)).await {
                    Ok(reply) => {
                        self.budget.deposit(waited_for_token);
                        return Ok(reply);
                    }
                    Err(failure) => failure,
                };
            in_doubt |= error.outcome() == Outcome::Unknown;
            if let Error::Problem(problem) = &error {
                last_said = Some(problem.clone());
                said_after = began.elapsed();
            }
            // An attempt that is cut short ends in doubt, so none starts without time to finish.
            let needed = (MIN_ATTEMPT + said_after).min(self.timeout / 4);
            failures += 1;
            let backoffs = usize::checked_sub(failures, self.nodes.len());
            let delay = backoffs.map_or(Duration::ZERO, |it| BACKOFF.delay(it as u32));
            // A node that has been removed answers pings, and would take all of the next call's time too.
            if matches!(error, Error::TimedOut) && !call.hedges && !call.is_upload {
                self.pass_over(node);
            }
            if !error.is_retryable() || !call.has_time_for(Duration::ZERO) {
                break error;
            }
            self.pass_over(node);
            if !call.has_time_for(delay + needed) {
                break error;
            }
            back_off(delay).await;
            while !is_paid_for && !self.budget.withdraw() {
                waited_for_token = true;
                if !call.has_time_for(MAX_BACKOFF + needed) {
                    break 'attempts error;
                }
                back_off(MAX_BACKOFF).await;
            }
            // On a busy machine, a pause takes longer than it was meant to.
            if !call.has_time_for(needed) {
                break error;
            }
        };
        let error = error.or_last_said(last_said);
        Err(if in_doubt { error.after_doubt() } else { error })
    }

    /// Runs `attempt`, unless `node` falls silent and the budget pays for another.
    async fn hedge<T>(
        &self,
        call: &Call,
        node: usize,
        rounds: usize,
        attempt: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Failure> {
        let liveness = self.liveness.get(node % self.nodes.len());
        let leave = async {
            if call.is_upload {
                until_unanswered(&self.probes, self.node(node), rounds).await;
                return Failure { error: Error::TimedOut, is_paid_for: false };
            }
            let Some(liveness) = liveness.filter(|_| call.hedges) else { return pending().await };
            loop {
                liveness.until_silent().await;
                self.pass_over(node);
                if self.budget.withdraw() {
                    return Failure { error: Error::TimedOut, is_paid_for: true };
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = within(call.deadline, self.unless_silent(node, attempt)) => outcome,
            failure = leave => return Err(failure),
        };
        if let (Some(liveness), Ok(_) | Err(Error::Problem(_))) = (liveness, &outcome) {
            liveness.heard();
        }
        outcome.map_err(|error| Failure { error, is_paid_for: false })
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
        self.marked(self.http.request(method, self.url(node, path)))
    }

    fn marked(&self, request: RequestBuilder) -> RequestBuilder {
        match self.at {
            Some(kind) => request.header(AT_HEADER, kind),
            None => request,
        }
    }

    fn url(&self, node: usize, path: &str) -> Url {
        let mut url = self.node(node).clone();
        let (path, query) = path.split_once('?').map_or((path, None), |(a, b)| (a, Some(b)));
        url.set_path(path);
        url.set_query(query);
        url
    }

    fn node(&self, node: usize) -> &Url {
        &self.nodes[node % self.nodes.len()]
    }
}

impl Call {
    fn has_time_for(&self, delay: Duration) -> bool {
        Instant::now() + delay < self.deadline
    }
}

async fn back_off(delay: Duration) {
    if !delay.is_zero() {
        sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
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

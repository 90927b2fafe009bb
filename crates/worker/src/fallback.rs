//! Neighbours that are agents, asked through `POST /v1/checks` and `POST /v1/plan`.

use std::error::Error;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, io, process};

use arc_swap::ArcSwapOption;
use inforce_index::{FilterQuestion, Question};
use inforce_model::filter::Filter;
use inforce_protocol::{FoundingRecord, Origin, Token};
use serde::Deserialize;
use serde_json::{Value, json};
use ureq::config::Config;
use ureq::http::{HeaderValue, Uri, header};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout, time};

use crate::spelling::{spelled, spelled_checks};
use crate::{
    Cache, FALLBACK_HEADER, Neighbour, NoReply, OVERDUE_HEADER, Refusal, Reply, Unanswerable,
};

/// Enough to connect and shake hands within a continent.
const DEFAULT_TIMEOUT: Duration = Duration::from_millis(250);

/// An agent reads no more, and may close the connection before it has said so.
const MAX_REQUEST_BYTES: usize = 4 << 20;
const MAX_REPLY_BYTES: u64 = 64 << 10;
/// The most ids that a filter can have fit, at 160 bytes each.
const MAX_FILTER_BYTES: u64 = 16 << 20;
const MAX_IDLE_CONNECTIONS: usize = 16;
/// For each direction of each connection. A longer message passes through in pieces.
const BUFFER_BYTES: usize = 16 << 10;

/// The agents to ask when the local cache refuses.
#[derive(Clone, Default)]
pub struct Fallback {
    /// Their HTTP APIs, in the order to try them: https, except on loopback.
    pub urls: Vec<String>,
    /// The bearer token that they require, if any.
    pub token: Option<String>,
    /// The certificate authorities to trust, in PEM, instead of the system's.
    pub ca_file: Option<PathBuf>,
    /// The longest that one neighbour may take. By default 250 ms.
    pub timeout: Option<Duration>,
}

/// A [`Fallback`] that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum BadFallback {
    /// Anyone on the network could read the questions, and forge the answers.
    #[error("{0} is no URL for a neighbour: it must be https, or http on loopback")]
    Url(String),
    /// The token cannot be sent in a header.
    #[error("the neighbours' token must be printable ASCII")]
    Token,
    /// The authorities cannot be read.
    #[error("cannot read certificates from {}: {}", .0.display(), .1)]
    Authorities(PathBuf, io::Error),
}

impl Cache {
    /// Asks those agents at once whenever the local cache refuses. It connects to none before then.
    pub fn with_fallback(self, fallback: &Fallback) -> Result<Self, BadFallback> {
        let config = config(fallback)?;
        let bearer = fallback.token.as_deref().map(bearer).transpose()?;
        let agents = fallback.urls.iter().map(|url| {
            let checks = Route { uri: endpoint(url, "checks")?, max_reply_bytes: MAX_REPLY_BYTES };
            let plans = Route { uri: endpoint(url, "plan")?, max_reply_bytes: MAX_FILTER_BYTES };
            let config = config.clone();
            let bearer = bearer.clone();
            let pool = ArcSwapOption::empty();
            let record = ArcSwapOption::empty();
            let overdue_ms = AtomicU64::default();
            Ok(Box::new(Agent { checks, plans, config, bearer, pool, record, overdue_ms }) as _)
        });
        Ok(self.with_neighbours(agents.collect::<Result<_, _>>()?))
    }
}

fn config(Fallback { ca_file, timeout, .. }: &Fallback) -> Result<Config, BadFallback> {
    let read =
        |file: &PathBuf| authorities(file).map_err(|it| BadFallback::Authorities(file.into(), it));
    let roots = ca_file.as_ref().map_or(Ok(RootCerts::PlatformVerifier), read)?;
    #[expect(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = TlsConfig::builder().root_certs(roots).unversioned_rustls_crypto_provider(provider);
    Ok(Config::builder()
        .tls_config(tls.build())
        .timeout_global(Some(timeout.unwrap_or(DEFAULT_TIMEOUT)))
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .max_idle_connections(MAX_IDLE_CONNECTIONS)
        .max_idle_connections_per_host(MAX_IDLE_CONNECTIONS)
        .input_buffer_size(BUFFER_BYTES)
        .output_buffer_size(BUFFER_BYTES)
        .build())
}

fn authorities(file: &Path) -> io::Result<RootCerts> {
    let pem = fs::read(file)?;
    let mut certificates = Vec::new();
    for item in parse_pem(&pem) {
        if let PemItem::Certificate(certificate) = item.map_err(ureq::Error::into_io)? {
            certificates.push(certificate);
        }
    }
    if certificates.is_empty() {
        return Err(io::Error::other("there are none"));
    }
    Ok(RootCerts::from(certificates))
}

fn bearer(token: &str) -> Result<HeaderValue, BadFallback> {
    let value = HeaderValue::try_from(format!("Bearer {}", token.trim()));
    let mut value = value.or(Err(BadFallback::Token))?;
    value.set_sensitive(true);
    Ok(value)
}

fn endpoint(url: &str, route: &str) -> Result<Uri, BadFallback> {
    let is_secure = |uri: &Uri| {
        let loopback =
            uri.host() == Some("localhost") || ip(uri).is_some_and(|ip| ip.is_loopback());
        uri.scheme_str() == Some("https") || uri.scheme_str() == Some("http") && loopback
    };
    let uri = format!("{}/v1/{route}", url.trim_end_matches('/')).parse().ok();
    uri.filter(is_secure).ok_or_else(|| BadFallback::Url(url.to_owned()))
}

fn ip(uri: &Uri) -> Option<IpAddr> {
    uri.host()?.trim_matches(['[', ']']).parse().ok()
}

struct Agent {
    checks: Route,
    plans: Route,
    config: Config,
    bearer: Option<HeaderValue>,
    pool: ArcSwapOption<Pool>,
    /// That of the history from which it answered last.
    record: ArcSwapOption<FoundingRecord>,
    overdue_ms: AtomicU64,
}

struct Route {
    uri: Uri,
    max_reply_bytes: u64,
}

/// The open connections to one agent.
struct Pool {
    /// A forked child that shared its parent's connection could read the parent's answer.
    owner: u32,
    client: ureq::Agent,
}

#[derive(Deserialize)]
struct Answers {
    #[serde(default)]
    decisions: Vec<Verdict>,
    filter: Option<Filter>,
    token: Token,
    unanswerable: Option<String>,
    #[serde(default)]
    replaces: Vec<String>,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Allow,
    Deny,
}

impl Neighbour for Agent {
    fn ask(&self, questions: &[Question], allowed: &mut [bool]) -> Result<Reply, NoReply> {
        let body = spelled_checks(questions);
        let is_whole = |it: &Answers| it.decisions.len() == questions.len();
        let (reply, answers) = self.exchange(&self.checks, &body, is_whole)?;
        allowed
            .iter_mut()
            .zip(answers.decisions)
            .for_each(|(slot, it)| *slot = it == Verdict::Allow);
        Ok(reply)
    }

    fn plan(&self, question: &FilterQuestion, filter: &mut Filter) -> Result<Reply, NoReply> {
        let &FilterQuestion { subject, action, kind, columns, scope } = question;
        let mut body = spelled(scope, [("subject", subject), ("action", action), ("type", kind)]);
        body["columns"] = json!(columns);
        body["wait_ms"] = 0.into();
        let (reply, answers) = self.exchange(&self.plans, &body, |it| it.filter.is_some())?;
        *filter = answers.filter.unwrap_or_default();
        Ok(reply)
    }

    fn says_replaces(&self, history: Origin, earlier: Origin) -> bool {
        let record = self.record.load();
        record.as_ref().is_some_and(|it| it.history == history && it.replaces.contains(&earlier))
    }

    fn says_overdue_ms(&self) -> u64 {
        self.overdue_ms.load(Relaxed)
    }
}

impl Agent {
    /// Sends `body`, and gives a reply that either `is_whole`, or says why there is no answer.
    fn exchange(
        &self,
        route: &Route,
        body: &Value,
        is_whole: impl Fn(&Answers) -> bool,
    ) -> Result<(Reply, Answers), NoReply> {
        let body = &body.to_string();
        if body.len() > MAX_REQUEST_BYTES {
            return Err(NoReply::TooLarge);
        }
        let began = Instant::now();
        let posted = self.post(route, body, &is_whole).or_else(|error| {
            // Only a pause of this thread's own outlasts the timeout so, and that is no fault of the agent's.
            let timeout = self.config.timeouts().global.unwrap_or(DEFAULT_TIMEOUT);
            let was_paused = error.is::<ureq::Error>() && began.elapsed() > 2 * timeout;
            if was_paused { self.post(route, body, &is_whole) } else { Err(error) }
        });
        let mut answers = posted.map_err(|error| {
            match error.downcast_ref() {
                Some(Refusal::ExpiryOverdue) => return NoReply::ExpiryOverdue,
                Some(Refusal::TooManyQuestions) => return NoReply::TooLarge,
                _ => {}
            }
            if error.is::<ureq::Error>() {
                // The other connections are as suspect, and so is the address.
                self.pool.store(None);
            }
            NoReply::Failed(format!("{}: {error}", route.uri))
        })?;
        let known = |code: String| Unanswerable::of_code(&code).ok_or(NoReply::Failed(code));
        let unanswerable = answers.unanswerable.take().map(known).transpose()?;
        Ok((Reply { token: answers.token, unanswerable }, answers))
    }

    fn post(
        &self,
        route: &Route,
        body: &str,
        is_whole: impl Fn(&Answers) -> bool,
    ) -> Result<Answers, Box<dyn Error>> {
        let request = self.pool().client.post(&route.uri).content_type("application/json");
        let mut request = request.header(FALLBACK_HEADER, "true");
        if let Some(bearer) = &self.bearer {
            request = request.header(header::AUTHORIZATION, bearer);
        }
        let mut response = request.send(body)?;
        let body = response.body_mut().with_config().limit(route.max_reply_bytes).read_to_vec()?;
        if response.status() != 200 {
            let problem: Value = serde_json::from_slice(&body).unwrap_or_default();
            let detail = problem["detail"].as_str().unwrap_or("this is no agent");
            if detail == Refusal::ExpiryOverdue.to_string() {
                let said = response.headers().get(OVERDUE_HEADER);
                let overdue_ms = said.and_then(|it| it.to_str().ok()?.parse().ok());
                self.overdue_ms.store(overdue_ms.unwrap_or(0), Relaxed);
                return Err(Refusal::ExpiryOverdue.into());
            }
            if problem["type"] == "too_large" {
                return Err(Refusal::TooManyQuestions.into());
            }
            return Err(format!("{}: {detail}", response.status()).into());
        }
        let reply: Answers = serde_json::from_slice(&body)?;
        if !is_whole(&reply) && reply.unanswerable.is_none() {
            return Err("the reply does not match the questions".into());
        }
        let replaces = reply.replaces.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
        self.record.store(Some(Arc::new(FoundingRecord { history: reply.token.origin, replaces })));
        Ok(reply)
    }

    fn pool(&self) -> Arc<Pool> {
        let owner = process::id();
        self.pool.load_full().filter(|pool| pool.owner == owner).unwrap_or_else(|| {
            let connector = DefaultConnector::new();
            let resolver = ResolveOnce::default();
            let client = ureq::Agent::with_parts(self.config.clone(), connector, resolver);
            let pool = Arc::new(Pool { owner, client });
            self.pool.store(Some(Arc::clone(&pool)));
            pool
        })
    }
}

/// The default resolver starts a thread for every request, even on an open connection.
#[derive(Debug, Default)]
struct ResolveOnce(OnceLock<ResolvedSocketAddrs>);

impl Resolver for ResolveOnce {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        mut timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        if let Some(addresses) = self.0.get() {
            return Ok(addresses.clone());
        }
        // The thread only enforces the timeout, which an address that needs no lookup cannot reach.
        if ip(uri).is_some() {
            timeout.after = time::Duration::NotHappening;
        }
        let addresses = DefaultResolver::default().resolve(uri, config, timeout)?;
        Ok(self.0.get_or_init(|| addresses).clone())
    }
}

//! The OpenID Connect client: verifies bearer tokens (JWTs) against the provider's published keys.

mod claims;
mod keys;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use inforce_api::client::{BadConfig, secure_url, trusting};
use inforce_api::{Problem, ProblemKind};
use inforce_rights::{Actor, Refusal};
use jsonwebtoken::{Algorithm, DecodingKey};
use parking_lot::Mutex;
use reqwest::header::LOCATION;
use reqwest::redirect::{Action, Attempt, Policy};
use reqwest::{RequestBuilder, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::Instant;

use self::claims::verify;
use self::keys::usable_key;

/// Only signatures that a published key can verify but not make.
const ALGORITHMS: [Algorithm; 9] = {
    use Algorithm::{ES256, ES384, EdDSA, PS256, PS384, PS512, RS256, RS384, RS512};
    [RS256, RS384, RS512, PS256, PS384, PS512, ES256, ES384, EdDSA]
};

/// A key that the provider has withdrawn is believed for this long.
const KEYS_FRESH: Duration = Duration::from_secs(300);

/// Or for this long, while the provider cannot be reached.
const KEYS_KEPT: Duration = Duration::from_secs(3_600);

/// Anyone can send a token with an unknown key, and that must not flood the provider.
const BETWEEN_FETCHES: Duration = Duration::from_secs(5);
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_DOCUMENT_BYTES: usize = 1 << 20;
const MAX_REDIRECTS: usize = 5;

/// Web firewalls turn away a request that has none.
const USER_AGENT: &str = concat!("inforce/", env!("CARGO_PKG_VERSION"));

/// A burst of writes under one token pays for one signature.
const TOKENS_REMEMBERED: usize = 1_024;
const WITHDRAWN_KEYS_REMEMBERED: usize = 64;

/// Which tokens to accept.
#[derive(Clone, Debug)]
pub struct ProviderConfig {
    /// Their `iss`, which is also where the provider describes itself.
    pub issuer: String,
    /// What their `aud` must include.
    pub audience: String,
    /// The claim that holds the administrator's name.
    pub name_claim: String,
}

/// An issuer that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the identity provider")]
pub struct BadProvider(#[from] BadConfig);

/// One identity provider. It is first asked for its keys when a token needs them.
pub struct Provider {
    config: ProviderConfig,
    source: Source,
    http: reqwest::Client,
    keys: Mutex<Option<Arc<Keys>>>,
    last_fetch: Arc<tokio::sync::Mutex<Option<Instant>>>,
    /// Whether the last fetch failed.
    is_down: AtomicBool,
}

/// Where a provider's keys are.
enum Source {
    /// Its description of itself says where.
    Discovery(Url),
    /// They are here, for the bearer of the token in that file.
    Keys(Url, Option<PathBuf>),
}

struct Keys {
    /// When the fetch began.
    fetched: Instant,
    /// Keys of different kinds may share an id (RFC 7517, section 4.5).
    published: Vec<(Option<String>, DecodingKey)>,
    /// The ids that earlier fetches found, and this one did not. The latest come first.
    withdrawn: Vec<String>,
    verified: Mutex<HashMap<blake3::Hash, Actor>>,
}

impl Keys {
    /// Those that a token with this `id` can mean. It need name none if there is only one.
    fn named(&self, id: &Option<String>) -> impl Iterator<Item = &DecodingKey> {
        let is_plain = id.is_none() && self.published.len() == 1;
        self.published.iter().filter(move |it| is_plain || it.0 == *id).map(|it| &it.1)
    }

    fn never_had(&self, id: &Option<String>) -> bool {
        id.as_ref().is_some_and(|id| self.ids().all(|it| it != id))
    }

    /// Those published, and then those withdrawn.
    fn ids(&self) -> impl Iterator<Item = &String> {
        self.published.iter().flat_map(|it| &it.0).chain(&self.withdrawn)
    }
}

type FetchError = Box<dyn std::error::Error + Send + Sync>;

impl Provider {
    /// Checks the settings, without asking the provider anything.
    pub fn new(config: ProviderConfig) -> Result<Arc<Self>, BadProvider> {
        let issuer = config.issuer.trim_end_matches('/');
        let discovery = secure_url(&format!("{issuer}/.well-known/openid-configuration"))?;
        Ok(Self::of(config, Source::Discovery(discovery), None)?)
    }

    /// The same for a provider whose keys are at `url`, under a certificate from `authority`.
    pub(super) fn with_keys_at(
        config: ProviderConfig,
        url: &str,
        authority: Option<&str>,
        token_file: Option<PathBuf>,
    ) -> Result<Arc<Self>, BadConfig> {
        Self::of(config, Source::Keys(secure_url(url)?, token_file), authority)
    }

    fn of(
        config: ProviderConfig,
        source: Source,
        authority: Option<&str>,
    ) -> Result<Arc<Self>, BadConfig> {
        let (Source::Discovery(url) | Source::Keys(url, _)) = &source;
        let http = trusting(std::slice::from_ref(url), authority.map(str::as_bytes))?;
        let http = http.user_agent(USER_AGENT).redirect(Policy::custom(follow_if_as_safe));
        Ok(Arc::new(Self {
            config,
            source,
            http: http.timeout(FETCH_TIMEOUT).build()?,
            keys: Mutex::default(),
            last_fetch: Arc::default(),
            is_down: AtomicBool::new(false),
        }))
    }

    /// Who `token` says that its bearer is, if the provider signed it for this service.
    pub async fn identify(self: &Arc<Self>, token: &str) -> Result<Actor, Problem> {
        let header = jsonwebtoken::decode_header(token).ok();
        let header = header.filter(|it| ALGORITHMS.contains(&it.alg));
        let header = header.ok_or_else(|| unreadable(token))?;
        let arrived = Instant::now();
        let keys = self.keys_with(&header.kid).await?;
        if keys.fetched < arrived && keys.never_had(&header.kid) && self.is_named_by(token) {
            let detail = "the token's key is not among those last fetched from its issuer";
            return Err(Problem::new(ProblemKind::Unavailable, detail));
        }
        let hash = blake3::hash(token.as_bytes());
        if let Some(actor) = keys.verified.lock().get(&hash) {
            return Ok(actor.clone());
        }
        let verdict =
            keys.named(&header.kid).find_map(|key| verify(&self.config, token, key, header.alg));
        // Only whoever has the provider's signature learns what else is wrong.
        let actor = verdict.ok_or(Refusal::BadToken)?.map_err(|flaw| {
            Problem::new(ProblemKind::Unauthenticated, format!("the token is signed, but {flaw}"))
        })?;
        let mut verified = keys.verified.lock();
        if verified.len() == TOKENS_REMEMBERED {
            verified.clear();
        }
        verified.insert(hash, actor.clone());
        Ok(actor)
    }

    /// The bearer of a token that has been verified before, perhaps with keys that are now old.
    pub(super) fn remembers(&self, token: &str) -> Option<Actor> {
        let keys = self.keys.lock().clone()?;
        let hash = blake3::hash(token.as_bytes());
        keys.verified.lock().get(&hash).cloned()
    }

    /// Whether `token` claims to be this provider's, truly or not.
    fn is_named_by(&self, token: &str) -> bool {
        let unverified = jsonwebtoken::dangerous::insecure_decode::<Value>(token);
        unverified.is_ok_and(|it| it.claims["iss"] == self.config.issuer)
    }

    /// The provider's keys, fetched again first if they are old or lack `id`.
    async fn keys_with(self: &Arc<Self>, id: &Option<String>) -> Result<Arc<Keys>, Problem> {
        let younger = |age| self.keys.lock().clone().filter(|keys| keys.fetched.elapsed() < age);
        // One request at a time waits to see whether a provider that is down has come back.
        let is_being_retried = self.is_down.load(Relaxed) && self.last_fetch.try_lock().is_err();
        let age = if is_being_retried { KEYS_KEPT } else { KEYS_FRESH };
        if let Some(keys) = younger(age).filter(|keys| keys.named(id).next().is_some()) {
            return Ok(keys);
        }
        let mut last_fetch = self.last_fetch.clone().lock_owned().await;
        if last_fetch.is_none_or(|last| last.elapsed() >= BETWEEN_FETCHES) {
            // In a task, or a stranger who hangs up could cancel every fetch.
            let this = self.clone();
            let fetching = tokio::spawn(async move {
                this.refresh_keys().await;
                *last_fetch = Some(Instant::now());
            });
            fetching.await.ok();
        }
        let unreachable = "the identity provider's keys cannot be fetched";
        younger(KEYS_KEPT).ok_or_else(|| Problem::new(ProblemKind::Unavailable, unreachable))
    }

    async fn refresh_keys(&self) {
        let fetched = self.fetch_keys().await;
        self.is_down.store(fetched.is_err(), Relaxed);
        match fetched {
            Ok(keys) => *self.keys.lock() = Some(Arc::new(keys)),
            Err(error) => tracing::warn!(%error, "cannot fetch the identity provider's keys"),
        }
    }

    async fn fetch_keys(&self) -> Result<Keys, FetchError> {
        #[derive(Deserialize)]
        struct Discovery {
            issuer: Option<String>,
            jwks_uri: String,
        }
        #[derive(Deserialize)]
        struct KeySet {
            keys: Vec<Value>,
        }
        let fetched = Instant::now();
        let request = match &self.source {
            Source::Discovery(url) => {
                let discovery: Discovery = Self::fetch(self.http.get(url.clone())).await?;
                // OpenID Connect Discovery, section 4.3.
                if let Some(other) = discovery.issuer.filter(|it| *it != self.config.issuer) {
                    let why = format!("it calls itself {other:?}, which is not --oidc-issuer");
                    return Err(why.into());
                }
                self.http.get(secure_url(&discovery.jwks_uri)?)
            }
            Source::Keys(url, None) => self.http.get(url.clone()),
            Source::Keys(url, Some(token_file)) => {
                self.http.get(url.clone()).bearer_auth(inforce_files::read_text(token_file)?.trim())
            }
        };
        let set: KeySet = Self::fetch(request).await?;
        // A key of a kind that is unknown here must not take the others with it.
        let published: Vec<_> = set.keys.into_iter().filter_map(usable_key).collect();
        if published.is_empty() {
            tracing::warn!("the identity provider publishes no key that can verify a token");
        }
        let earlier = self.keys.lock().clone();
        let is_gone = |id: &&String| published.iter().all(|it| it.0.as_ref() != Some(id));
        let withdrawn = earlier.iter().flat_map(|it| it.ids()).filter(is_gone);
        let withdrawn = withdrawn.take(WITHDRAWN_KEYS_REMEMBERED).cloned().collect();
        Ok(Keys { fetched, published, withdrawn, verified: Mutex::default() })
    }

    async fn fetch<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, FetchError> {
        let mut reply = request.send().await?.error_for_status()?;
        if !reply.status().is_success() {
            let next = reply.headers().get(LOCATION).and_then(|it| it.to_str().ok());
            let next = next.map(|it| format!(", and a redirect to {it:?} is not followed"));
            let status = reply.status();
            let url = reply.url();
            return Err(format!("{url} answers {status}{}", next.unwrap_or_default()).into());
        }
        let mut document = Vec::new();
        while let Some(chunk) = reply.chunk().await? {
            document.extend_from_slice(&chunk);
            if document.len() > MAX_DOCUMENT_BYTES {
                return Err("its reply is too large".into());
            }
        }
        Ok(serde_json::from_slice(&document)?)
    }
}

/// Keys that came unencrypted could be anybody's. A bearer token is not sent on to another host.
fn follow_if_as_safe(attempt: Attempt<'_>) -> Action {
    let earlier = attempt.previous();
    let next = attempt.url();
    let is_as_safe = secure_url(next.as_str()).is_ok()
        && earlier.iter().all(|it| it.scheme() == "http" || next.scheme() == "https");
    if is_as_safe && earlier.len() <= MAX_REDIRECTS { attempt.follow() } else { attempt.stop() }
}

/// The problem with a token whose header names none of the [`ALGORITHMS`].
fn unreadable(token: &str) -> Problem {
    // That is how base64 begins a JSON object.
    if !token.starts_with("eyJ") {
        return Refusal::BadToken.into();
    }
    let detail = format!("the token's header must name one of the algorithms {ALGORITHMS:?}");
    Problem::new(ProblemKind::Unauthenticated, detail)
}

#[cfg(test)]
mod tests {
    use axum::response::Redirect;
    use futures_util::FutureExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_provider_that_hangs_holds_up_one_request_and_not_everybodys() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let issuer = format!("http://{}", silent.local_addr().unwrap());
        let config = ProviderConfig { issuer, audience: "a".into(), name_claim: "sub".into() };
        let provider = Provider::new(config).unwrap();
        let stranger = Some("unknown".to_owned());
        let published = [(None, DecodingKey::from_secret(&[7; 64]).unwrap())].into();
        let keys = Keys {
            fetched: Instant::now(),
            published,
            withdrawn: Vec::new(),
            verified: Mutex::default(),
        };
        *provider.keys.lock() = Some(Arc::new(keys));
        sleep(KEYS_FRESH).await;
        provider.keys_with(&None).await.unwrap();

        sleep(BETWEEN_FETCHES).await;
        let asked = Instant::now();
        let administrator = async { provider.keys_with(&None).await.map(|_| asked.elapsed()) };
        let (_, waited) = tokio::join!(biased; provider.keys_with(&stranger), administrator);
        assert_eq!(waited.unwrap(), Duration::ZERO);
    }

    #[tokio::test]
    async fn a_key_is_called_false_only_by_a_fetch_that_began_after_its_token_came() {
        use ProblemKind::{Unauthenticated, Unavailable};
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let issuer = format!("http://{}", listener.local_addr().unwrap());
        let routes = axum::Router::new().fallback(axum::Json(serde_json::json!({"keys": []})));
        tokio::spawn(axum::serve(listener, routes).into_future());
        let config =
            ProviderConfig { issuer: "i".into(), audience: "a".into(), name_claim: "sub".into() };
        let provider = Provider::with_keys_at(config, &issuer, None, None).unwrap();
        // The header is {"alg":"ES256","kid":"new"}.
        let verdict = async |claims: &str| {
            let token = format!("eyJhbGciOiJFUzI1NiIsImtpZCI6Im5ldyJ9.{claims}.AAAA");
            provider.identify(&token).await.unwrap_err().kind
        };
        // That is {"iss":"i"}.
        let its_own = "eyJpc3MiOiJpIn0";
        assert_eq!(verdict(its_own).await, Unauthenticated);

        *provider.last_fetch.lock().await = Some(Instant::now() + KEYS_KEPT);
        assert_eq!(verdict(its_own).await, Unavailable);
        assert_eq!(verdict("e30").await, Unauthenticated);
    }

    #[tokio::test]
    async fn keys_are_not_taken_from_a_provider_that_names_another_issuer() {
        for (suffix, is_taken) in [("", true), ("/other", false)] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let issuer = format!("http://{}", listener.local_addr().unwrap());
            let named = format!("{issuer}{suffix}");
            let document = serde_json::json!({"issuer": named, "jwks_uri": issuer, "keys": []});
            let routes = axum::Router::new().fallback(axum::Json(document));
            tokio::spawn(axum::serve(listener, routes).into_future());
            let config = ProviderConfig { issuer, audience: "a".into(), name_claim: "sub".into() };
            assert_eq!(Provider::new(config).unwrap().fetch_keys().await.is_ok(), is_taken);
        }
    }

    #[tokio::test]
    async fn a_redirect_that_is_not_followed_is_named() {
        // Neither leads to a connection: one never ends, and the other is of no scheme that is spoken.
        for next in ["/again", "ftp://127.0.0.1/keys"] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let issuer = format!("http://{}", listener.local_addr().unwrap());
            let routes = axum::Router::new().fallback(async move || Redirect::temporary(next));
            tokio::spawn(axum::serve(listener, routes).into_future());
            let config = ProviderConfig { issuer, audience: "a".into(), name_claim: "sub".into() };
            let fetched = Provider::new(config).unwrap().fetch_keys().await;
            let error = fetched.err().unwrap().to_string();
            assert!(error.contains("307") && error.contains(next), "{error}");
        }
    }

    #[tokio::test]
    async fn a_stranger_who_hangs_up_cancels_no_fetch() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let issuer = format!("http://{}", listener.local_addr().unwrap());
        let document = serde_json::json!({"jwks_uri": issuer, "keys": []}).to_string();
        let routes = axum::Router::new().fallback(async move || document);
        tokio::spawn(axum::serve(listener, routes).into_future());
        let config = ProviderConfig { issuer, audience: "a".into(), name_claim: "sub".into() };
        let provider = Provider::new(config).unwrap();
        assert!(provider.keys_with(&None).now_or_never().is_none());
        provider.keys_with(&None).await.unwrap();
    }
}

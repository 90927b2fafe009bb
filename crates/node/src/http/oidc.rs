//! The OpenID Connect client: verifies bearer tokens (JWTs) against the provider's published keys.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use inforce_api::client::{BadConfig, secure_url, trusting};
use inforce_api::{Name, Problem, ProblemKind};
use inforce_rights::{Actor, Credential, Refusal};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Header, TokenData, Validation};
use parking_lot::Mutex;
use reqwest::{RequestBuilder, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::Instant;

const ED25519_KEY_BYTES: usize = 32;

/// Only signatures that a published key can verify but not make.
const ALGORITHMS: [Algorithm; 9] = {
    use Algorithm::{ES256, ES384, EdDSA, PS256, PS384, PS512, RS256, RS384, RS512};
    [RS256, RS384, RS512, PS256, PS384, PS512, ES256, ES384, EdDSA]
};

/// The claims in which providers say what a token is for, [`folded`]. No standard names one.
const KIND_CLAIMS: [&str; 5] = ["typ", "type", "tokenname", "tokentype", "tokenuse"];

/// A key that the provider has withdrawn is believed for this long.
const KEYS_FRESH: Duration = Duration::from_secs(300);

/// Or for this long, while the provider cannot be reached.
const KEYS_KEPT: Duration = Duration::from_secs(3_600);

/// Anyone can send a token with an unknown key, and that must not flood the provider.
const BETWEEN_FETCHES: Duration = Duration::from_secs(5);
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_DOCUMENT_BYTES: usize = 1 << 20;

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
        let actor = keys.named(&header.kid).find_map(|key| self.verify(token, key, header.alg));
        let actor = actor.ok_or(Refusal::BadToken)?;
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

    /// The expiry goes into the credential, to be judged again at each use.
    fn verify(&self, token: &str, key: &DecodingKey, algorithm: Algorithm) -> Option<Actor> {
        let mut rules = Validation::new(algorithm);
        rules.set_issuer(&[&self.config.issuer]);
        rules.set_audience(&[&self.config.audience]);
        rules.set_required_spec_claims(&["iss", "aud", "exp"]);
        rules.validate_nbf = true;
        let TokenData { header, claims } =
            jsonwebtoken::decode::<Value>(token, key, &rules).ok()?;
        // Some providers spell it as a string.
        let verified = claims["email_verified"] == true || claims["email_verified"] == "true";
        let unverified = self.config.name_claim == "email" && !verified;
        let is_id = is_id_token(&header, &claims, &self.config.audience);
        if unverified || is_id || names_another_kind(&header, &claims) {
            return None;
        }
        let name = Name::new(claims[&self.config.name_claim].as_str()?).ok()?;
        let expires_unix_ms = (claims["exp"].as_f64()? * 1_000.0) as u64;
        Some(Actor { name, credential: Credential::Provider { expires_unix_ms } })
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
        let earlier = self.keys.lock().clone();
        let is_gone = |id: &&String| published.iter().all(|it| it.0.as_ref() != Some(id));
        let withdrawn = earlier.iter().flat_map(|it| it.ids()).filter(is_gone);
        let withdrawn = withdrawn.take(WITHDRAWN_KEYS_REMEMBERED).cloned().collect();
        Ok(Keys { fetched, published, withdrawn, verified: Mutex::default() })
    }

    async fn fetch<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, FetchError> {
        let mut reply = request.send().await?.error_for_status()?;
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

/// The problem with a token whose header names none of the [`ALGORITHMS`].
fn unreadable(token: &str) -> Problem {
    // That is how base64 begins a JSON object.
    if !token.starts_with("eyJ") {
        return Refusal::BadToken.into();
    }
    let detail = format!("the token's header must name one of the algorithms {ALGORITHMS:?}");
    Problem::new(ProblemKind::Unauthenticated, detail)
}

/// A published key with its id, if tokens can be verified with it.
fn usable_key(published: Value) -> Option<(Option<String>, DecodingKey)> {
    let is_for_signing = published["use"] != "enc";
    let jwk: Jwk = serde_json::from_value(published).ok().filter(|_| is_for_signing)?;
    let key = DecodingKey::from_jwk(&jwk).ok()?;
    // The library panics on a shorter one, when a token names it.
    let is_whole = key.family() != AlgorithmFamily::Ed
        || key.try_get_as_bytes().is_ok_and(|it| it.len() == ED25519_KEY_BYTES);
    is_whole.then_some((jwk.common.key_id, key))
}

/// Whether a token says that it is for something else than calling an API.
fn names_another_kind(header: &Header, claims: &Value) -> bool {
    let all = claims.as_object().into_iter().flatten();
    let named = all.filter(|(name, _)| KIND_CLAIMS.contains(&folded(name).as_str()));
    let mut kinds = named.filter_map(|(_, kind)| kind.as_str()).chain(header.typ.as_deref());
    let is_other = |kind: String| match kind.strip_suffix("+jwt") {
        // RFC 8725, section 3.11.
        Some(kind) => !kind.ends_with("at") && !kind.contains("access"),
        None => ["id", "logout", "offline", "refresh"].contains(&kind.trim_end_matches("token")),
    };
    // A logout token need have no type, but always has its events.
    claims["events"].is_object() || kinds.any(|kind| is_other(folded(kind)))
}

/// The same for `refresh_token`, `refresh-token` and `RefreshToken`.
fn folded(word: &str) -> String {
    word.to_lowercase().replace(['_', '-'], "")
}

/// An ID token tells an application who signed in. It is passed around as no secret, and is no
/// leave to call an API. Few providers mark access tokens as RFC 9068 asks, so this goes by the signs.
fn is_id_token(header: &Header, claims: &Value, audience: &str) -> bool {
    let has_any = |names: &[&str]| names.iter().any(|name| !claims[name].is_null());
    let says_access = has_any(&["scope", "scp"])
        || header.typ.as_deref().is_some_and(|kind| kind.to_ascii_lowercase().ends_with("at+jwt"));
    // An ID token's audience is the client that it was issued to.
    let looks_like_id = has_any(&["nonce"]) || claims["azp"] == audience;
    has_any(&["at_hash", "c_hash"]) || (looks_like_id && !says_access)
}

#[cfg(test)]
mod tests {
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

    #[test]
    fn an_ed25519_key_that_is_too_short_is_left_out() {
        let key = |x: String| serde_json::json!({"kty": "OKP", "crv": "Ed25519", "x": x});
        assert!(usable_key(key("A".repeat(43))).is_some());
        assert!(usable_key(key("A".repeat(42))).is_none());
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

//! The web console: the files of `web/`, built into the binary and served as they are.
//!
//! They are the same for everybody and hold no data. The page calls the HTTP API with a bearer
//! token, as any client does, so it has no rights of its own and there is no cookie to abuse.

use axum::http::header::{self, HeaderName};
use axum::http::{HeaderValue, Uri};
use axum::response::Redirect;
use axum::routing::get;
use axum::{Json, Router};
use serde::Serialize;

#[derive(rust_embed::Embed)]
#[folder = "web"]
struct Files;

/// Where a node serves the console.
const PATH: &str = "/console/";

/// Nothing runs or loads but from this node, and no string can become markup. The page connects
/// to this node, and to whichever origin is appended.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self'";

/// What the page must know before anybody has signed in. It is public.
#[derive(Clone, Serialize)]
pub struct Settings {
    /// Whoever does nothing for this long is signed out.
    pub idle_timeout_ms: u64,
    /// Without one, the page asks for a token.
    pub provider: Option<OidcClient>,
}

/// The console as a public client of an OpenID Connect provider.
#[derive(Clone, Serialize)]
pub struct OidcClient {
    /// The provider's URL. Its token endpoint must have the same origin.
    pub issuer: String,
    /// What the provider knows the console as.
    pub client_id: String,
    /// More parameters of the authorization request, such as `scope`.
    pub parameters: Vec<(String, String)>,
}

/// An issuer that the content security policy cannot name.
#[derive(Debug, thiserror::Error)]
#[error("the identity provider's issuer is not a plain URL")]
pub struct BadIssuer;

/// The console's routes, to be merged with those of the API.
pub fn router(settings: Settings) -> Result<Router, BadIssuer> {
    let policy = policy(settings.provider.as_ref()).ok_or(BadIssuer)?;
    let to_console = || get(Redirect::temporary(PATH));
    let router = Router::new().route("/", to_console()).route("/console", to_console());
    let router = router.route(&format!("{PATH}settings.json"), get(Json(settings)));
    Ok(Files::iter().fold(router, |router, name| {
        let file = Files::get(&name).expect("the name is from the list of embedded files");
        let path = format!("{PATH}{}", name.trim_end_matches("index.html"));
        let policy = [(header::CONTENT_SECURITY_POLICY, policy.clone())];
        router.route(&path, get((headers(&name), policy, file.data)))
    }))
}

fn policy(provider: Option<&OidcClient>) -> Option<HeaderValue> {
    let Some(provider) = provider else { return Some(HeaderValue::from_static(POLICY)) };
    let issuer: Uri = provider.issuer.parse().ok()?;
    format!("{POLICY} {}://{}", issuer.scheme()?, issuer.authority()?).try_into().ok()
}

/// A link to the console of the node at `url` that signs in with `token`. The token is in the
/// fragment, which browsers send to nobody.
pub fn sign_in_link(url: &str, token: &str) -> String {
    format!("{url}{PATH}#token={token}")
}

fn headers(name: &str) -> [(HeaderName, &'static str); 5] {
    [
        (header::CONTENT_TYPE, media_type(name)),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (HeaderName::from_static("cross-origin-opener-policy"), "same-origin"),
        // A page must not mix the files of two releases.
        (header::CACHE_CONTROL, "no-cache"),
    ]
}

fn media_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "application/octet-stream",
    }
}

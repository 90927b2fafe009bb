//! The web console: the files of `web/`, built into the binary and served as they are.
//!
//! They are the same for everybody and hold no data. The page calls the HTTP API with a bearer
//! token, as any client does, so it has no rights of its own and there is no cookie to abuse.

use axum::Router;
use axum::http::header::{self, HeaderName};
use axum::response::Redirect;
use axum::routing::get;

#[derive(rust_embed::Embed)]
#[folder = "web"]
struct Files;

/// Where a node serves the console.
const PATH: &str = "/console/";

/// Nothing runs, loads or connects but from this node, and no string can become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// The console's routes, to be merged with those of the API.
pub fn router() -> Router {
    let to_console = || get(Redirect::temporary(PATH));
    let router = Router::new().route("/", to_console()).route("/console", to_console());
    Files::iter().fold(router, |router, name| {
        let file = Files::get(&name).expect("the name is from the list of embedded files");
        let path = format!("{PATH}{}", name.trim_end_matches("index.html"));
        router.route(&path, get((headers(&name), file.data)))
    })
}

/// A link to the console of the node at `url` that signs in with `token`. The token is in the
/// fragment, which browsers send to nobody.
pub fn sign_in_link(url: &str, token: &str) -> String {
    format!("{url}{PATH}#token={token}")
}

fn headers(name: &str) -> [(HeaderName, &'static str); 6] {
    [
        (header::CONTENT_TYPE, media_type(name)),
        (header::CONTENT_SECURITY_POLICY, POLICY),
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

//! The URL by which a client reached this server, for standards whose replies hold whole URLs.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::HOST;
use axum::http::request::Parts;
use axum::http::uri::Authority;

use crate::Peer;

/// The longest name in the DNS, and a port. A reply may repeat its host thousands of times.
const MAX_HOST_BYTES: usize = 253 + ":65535".len();

/// A scheme and a host, such as `https://node-1:7443`. It is the client's own word, and so is fit
/// only to be sent back to that client.
pub struct BaseUrl(pub String);

impl<S: Sync> FromRequestParts<S> for BaseUrl {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let is_secure = request.extensions.get::<Arc<Peer>>().is_some_and(|it| it.is_over_tls)
            || request.headers.get("x-forwarded-proto").is_some_and(|scheme| scheme == "https");
        let header = || request.headers.get(HOST)?.as_bytes().try_into().ok();
        let host = request.uri.authority().cloned().or_else(header);
        let host = host.as_ref().map(Authority::as_str).filter(|it| it.len() <= MAX_HOST_BYTES);
        let host = host.unwrap_or("localhost");
        Ok(Self(format!("{}://{host}", if is_secure { "https" } else { "http" })))
    }
}

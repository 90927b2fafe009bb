//! Forward authentication: a proxy sends a check in headers, and reads the answer from the status.

use axum::extract::State;
use axum::http::header::CACHE_CONTROL;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use inforce_api::{Grant, Name, POSITION_HEADER, Problem, Verdict};
use inforce_http::Failures;

use crate::api::{Caller, Shared};

pub(crate) const PATH: &str = "/v1/forward-auth";

/// Check a request that a proxy is about to pass on
///
/// Any method will do, since some proxies repeat the client's. A refusal is a 503.
#[utoipa::path(
    get,
    path = PATH,
    params(
        ("Inforce-Subject" = Name, Header, description = "Who acts."),
        ("Inforce-Action" = Name, Header, description = "What they do."),
        ("Inforce-Resource" = Name, Header, description = "What they do it to."),
    ),
    responses(
        (status = OK, description = "Allowed."),
        (status = FORBIDDEN, description = "Denied."),
        Failures
    )
)]
pub(crate) async fn forward_auth(
    State(api): Shared,
    _: Caller,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let check = Grant {
        subject: name(&headers, "Inforce-Subject")?,
        action: name(&headers, "Inforce-Action")?,
        resource: name(&headers, "Inforce-Resource")?,
    };
    let reply = api.decide_plain(vec![check.into()]).await?;
    let status = match reply.decisions[0] {
        Verdict::Allow => StatusCode::OK,
        Verdict::Deny => StatusCode::FORBIDDEN,
    };
    Ok((status, [(CACHE_CONTROL, "no-store")], [(POSITION_HEADER, reply.position.to_string())]))
}

/// If a header comes twice, one may be the client's own, and there is no telling which.
fn name(headers: &HeaderMap, header: &str) -> Result<Name, Problem> {
    let mut values = headers.get_all(header).into_iter();
    let only = values.next().filter(|_| values.next().is_none());
    only.and_then(|value| str::from_utf8(value.as_bytes()).ok()?.parse().ok())
        .ok_or_else(|| Problem::bad_request(format!("send one `{header}`, with a name in UTF-8")))
}

//! Forward authentication: a proxy sends a check in headers, and reads the answer from the status.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::header::CACHE_CONTROL;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::any;
use inforce_api::{Check, Grant, Name, POSITION_HEADER, Problem, Verdict};
use inforce_http::Failures;
use serde::Deserialize;
use utoipa_axum::router::OpenApiRouter;

use crate::api::{Api, Caller, Shared};

pub(crate) const PATH: &str = "/v1/forward-auth";

/// The store is in the path, which only the proxy chooses. A header would let a client choose it,
/// through any proxy that does not know to overwrite that header.
pub(crate) const STORE_PATH: &str = "/stores/{store}/v1/forward-auth";

/// Envoy's `path_prefix` appends the client's path, which decides nothing.
pub(crate) fn below_its_paths() -> OpenApiRouter<Arc<Api>> {
    ["/", "/{*rest}"].into_iter().fold(OpenApiRouter::new(), |routes, rest| {
        routes
            .route(&format!("{PATH}{rest}"), any(forward_auth))
            .route(&format!("{STORE_PATH}{rest}"), any(forward_auth_in_store))
    })
}

/// Whether `path` is one of the two, or below one.
pub(crate) fn serves(path: &str) -> bool {
    let in_store = path.strip_prefix("/stores/").and_then(|it| it.get(it.find('/')?..));
    let rest = in_store.unwrap_or(path).strip_prefix(PATH);
    rest.is_some_and(|it| it.is_empty() || it.starts_with('/'))
}

#[derive(Deserialize)]
pub(crate) struct InStore {
    store: Name,
}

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
    decide(&api, None, &headers).await
}

/// Check a request that a proxy is about to pass on, under a store's newest model
///
/// Any method will do. A check that has no answer is an error, and never a 200.
#[utoipa::path(
    get,
    path = STORE_PATH,
    params(
        ("store" = Name, Path, description = "The store's id or name."),
        ("Inforce-Subject" = Name, Header, description = "The user, such as `user:ana`."),
        ("Inforce-Action" = Name, Header, description = "The relation."),
        ("Inforce-Resource" = Name, Header, description = "The object, such as `chart:17`."),
    ),
    responses(
        (status = OK, description = "Allowed."),
        (status = FORBIDDEN, description = "Denied."),
        Failures
    )
)]
pub(crate) async fn forward_auth_in_store(
    State(api): Shared,
    _: Caller,
    path: Result<Path<InStore>, PathRejection>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let Path(InStore { store }) = path.map_err(Problem::bad_request)?;
    decide(&api, Some(store), &headers).await
}

async fn decide(
    api: &Api,
    store: Option<Name>,
    headers: &HeaderMap,
) -> Result<impl IntoResponse + use<>, Problem> {
    // Ignoring it would answer from the grants, where the store's blocks do not count.
    if headers.contains_key("Inforce-Store") {
        return Err(Problem::bad_request(format!("name a store in the path: {STORE_PATH}")));
    }
    let names = Grant {
        subject: name(headers, "Inforce-Subject")?,
        action: name(headers, "Inforce-Action")?,
        resource: name(headers, "Inforce-Resource")?,
    };
    let reply = api.decide_plain(vec![Check { store, ..names.into() }]).await?;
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

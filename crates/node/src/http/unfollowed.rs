//! H5, H6: a node that no server follows does not pass for the real cluster, even to root.
//!
//! Root's token works at a rehearsal and at a retired node. So a revocation or a nightly backup that
//! reached one by mistake would look like a success. Such a request is refused as unavailable, which
//! sends a client on to its next node, unless a header says that it is meant for this kind of node.

use axum::extract::Request;
use axum::http::Method;
use axum::response::Response;
use inforce_api::{AT_HEADER, AT_REHEARSAL, AT_RETIRED, Problem, ProblemKind};

use super::Api;
use super::problems::unavailable;

const REHEARSAL: &str = "this node holds a rehearsal, so a change here reaches no server. To restore \
    for real, empty the nodes and restore with --old-nodes-are-stopped. To practise, add --at-rehearsal";

/// How the paths end that take a POST and change no answer. A release is part of every rehearsal.
const HARMLESS: [&str; 9] = [
    "/batch-check",
    "/check",
    "/expand",
    "/impact",
    "/list-objects",
    "/list-users",
    "/read",
    "/release",
    "/streamed-list-objects",
];

/// How the paths start that read or change the state. A dry run is a change that only reads.
const APIS: [&str; 4] = ["/access/", "/scim/", "/stores", "/v1/"];

/// Whether this is a node of the real cluster, which needs no [`guard`].
pub(super) fn is_followed(api: &Api) -> bool {
    api.leases.is_granting() && !api.node.reader.is_rehearsal() && !api.leases.is_replaced()
}

/// Refuses root's request if it seems meant for the real cluster. Nobody else is admitted at all.
pub(super) async fn guard<F: Future<Output = Response>>(
    api: &Api,
    request: Request,
    next: impl FnOnce(Request) -> F,
) -> Result<Response, Problem> {
    let headers = request.headers();
    if !inforce_http::bearer(headers).is_ok_and(|it| api.access.root.matches(it)) {
        return Ok(next(request).await);
    }
    let [at_rehearsal, at_retired] =
        [AT_REHEARSAL, AT_RETIRED].map(|kind| headers.get(AT_HEADER).is_some_and(|it| it == kind));
    let path = request.uri().path();
    let is_change = is_change(request.method(), path);
    let shuns_rehearsal = is_change && !at_rehearsal;
    let shuns_retired = !at_retired
        && !["/v1/openapi.json", "/v1/status", "/v1/whoami"].contains(&path)
        && APIS.iter().any(|it| path.starts_with(it));
    let objection = || match api.leases.retired_by() {
        Some(replacer) if shuns_retired => Some(format!(
            "this node has retired, because the history {replacer} has replaced its own. Use the \
             new nodes, or add --at-retired to read what was replaced"
        )),
        _ => (shuns_rehearsal && api.node.reader.is_rehearsal()).then(|| REHEARSAL.to_owned()),
    };
    if let Some(why) = objection() {
        return Err(unavailable(why));
    }
    // It does not count as retired until it grants, but may hold the replaced history already.
    let is_copy = ["/v1/backup", "/v1/export", "/v1/log"].contains(&path);
    if is_copy && shuns_retired && api.leases.is_replaced() {
        return Err(unavailable("this node is starting, and its history has been replaced"));
    }
    let response = next(request).await;
    // A node that was starting has loaded its state by now.
    match objection().filter(|_| response.status().is_success()) {
        Some(why) if is_change => Err(Problem::unknown(ProblemKind::Unavailable, why)),
        Some(why) => Err(unavailable(why)),
        None => Ok(response),
    }
}

fn is_change(method: &Method, path: &str) -> bool {
    let is_harmless = path.starts_with("/access/") || HARMLESS.iter().any(|it| path.ends_with(it));
    !(method.is_safe() || method == Method::POST && is_harmless)
}

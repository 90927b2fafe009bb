//! The administrators' HTTP API. Its OpenAPI document is made from the routes listed here.

mod archive;
mod audit;
mod auth;
mod authzen;
mod backup;
mod break_glass;
mod ceiling;
mod certificates;
mod changes;
mod concurrency;
mod download;
mod export;
mod follow;
mod health;
mod metrics;
mod oidc;
mod openfga;
mod problems;
mod questions;
mod request_log;
mod rights;
mod roster;
mod scim;
mod status;
mod stores;
mod token_expiry;
mod watch;

use std::sync::Arc;

use axum::{Router, middleware};
use inforce_api::MAX_REQUEST_BYTES;
use inforce_http::Bodies;
use tokio::sync::Semaphore;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::auth::Access;
use self::auth::RateLimiter;
use self::concurrency::ConcurrencyLimit;
use self::download::Downloads;
use self::metrics::Metrics;
pub use self::oidc::{BadProvider, Provider, ProviderConfig};
use self::request_log::RequestLog;
use self::scim::StallDetector;
use self::token_expiry::TokenExpiry;
use crate::leases::Leases;
use crate::node::Node;

/// Requests whose bodies are in memory take no more than this together.
const BODY_BYTES: usize = 4 * MAX_REQUEST_BYTES;

/// An AuthZEN, OpenFGA or SCIM body is parsed into many times its size. This is enough for 100,000 members.
const MAX_DOCUMENT_BYTES: usize = 16 << 20;

/// Each watcher can hold a page of the trail in memory.
const WATCHERS: usize = 64;

/// What the handlers share.
struct Api {
    node: Node,
    leases: Arc<Leases>,
    access: Access,
    bodies: Bodies,
    /// The bodies of AuthZEN, OpenFGA and SCIM.
    documents: Bodies,
    rate_limiter: RateLimiter,
    exports: Downloads,
    /// Apart from the exports, or a backup would take a busy node for one that has lost a segment.
    segments: Downloads,
    progress_streams: Arc<Semaphore>,
    questions: ConcurrencyLimit,
    /// A provider looks a user up before it deactivates them, so it must not queue behind questions.
    lookups: ConcurrencyLimit,
    searches: ConcurrencyLimit,
    /// OpenFGA's checks, which must not queue behind its lists.
    checks: ConcurrencyLimit,
    watchers: Arc<Semaphore>,
    metrics: Metrics,
    token_expiry: TokenExpiry,
    request_log: Option<RequestLog>,
    stalls: Arc<StallDetector>,
}

type Shared = axum::extract::State<Arc<Api>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "inforce node",
        description = "A change is in force on every server before its reply says so."
    ),
    security(("bearer" = []))
)]
struct Document;

/// The API of `node`, for an [`inforce_http::Listener`] to serve. Call this on the runtime that
/// will serve it.
pub fn router(node: Node, access: Access) -> Router {
    let api = Arc::new(Api {
        leases: node.reader.leases.clone(),
        node,
        request_log: access.decision_log.as_deref().map(RequestLog::new),
        access,
        bodies: Bodies::new(MAX_REQUEST_BYTES, BODY_BYTES),
        documents: Bodies::new(MAX_DOCUMENT_BYTES, 2 * MAX_DOCUMENT_BYTES).free_form(),
        rate_limiter: RateLimiter::default(),
        exports: Downloads::new(),
        segments: Downloads::new(),
        progress_streams: Arc::new(Semaphore::new(follow::AT_ONCE)),
        questions: ConcurrencyLimit::new(),
        lookups: ConcurrencyLimit::new(),
        checks: ConcurrencyLimit::new(),
        searches: ConcurrencyLimit::new(),
        watchers: Arc::new(Semaphore::new(WATCHERS)),
        metrics: Metrics::new(),
        token_expiry: TokenExpiry::default(),
        stalls: Arc::default(),
    });
    tokio::spawn(api.stalls.clone().run(api.node.reader.rights.clone()));
    let count = middleware::map_response_with_state(api.clone(), metrics::count);
    let mut router = inforce_http::finish(routes());
    if api.request_log.is_some() {
        router = router.layer(middleware::from_fn_with_state(api.clone(), request_log::record));
    }
    router.layer(count).with_state(api)
}

fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(changes::write))
        .routes(routes!(follow::follow))
        .routes(routes!(export::export))
        .routes(routes!(backup::backup))
        .routes(routes!(archive::log))
        .routes(routes!(archive::seal))
        .routes(routes!(archive::release))
        .routes(routes!(roster::members, roster::change))
        .routes(routes!(roster::drain))
        .routes(routes!(questions::permissions))
        .routes(routes!(questions::holders))
        .routes(routes!(questions::explain))
        .routes(routes!(questions::names))
        .routes(routes!(questions::profile))
        .routes(routes!(questions::impact))
        .routes(routes!(stores::stores))
        .routes(routes!(stores::model))
        .routes(routes!(stores::tuples))
        .routes(routes!(watch::watch))
        .routes(routes!(audit::search))
        .routes(routes!(audit::paths))
        .routes(routes!(audit::explain_past))
        .routes(routes!(audit::verify))
        .routes(routes!(audit::volumes))
        .routes(routes!(audit::volume))
        .routes(routes!(audit::trim))
        .routes(routes!(rights::whoami))
        .routes(routes!(rights::list, rights::change_rights))
        .routes(routes!(rights::issue_token))
        .routes(routes!(break_glass::review_list, break_glass::break_glass))
        .routes(routes!(break_glass::review))
        .routes(routes!(certificates::revoke_certificate))
        .routes(routes!(certificates::issue_tokens))
        .routes(routes!(certificates::revoke_server))
        .routes(routes!(ceiling::set_ceiling))
        .merge(authzen::routes())
        .merge(openfga::routes())
        .merge(scim::routes())
        .routes(routes!(health::status))
        .routes(routes!(health::waits))
        .routes(routes!(health::alive))
        .routes(routes!(health::ready))
        .routes(routes!(metrics::scrape))
}

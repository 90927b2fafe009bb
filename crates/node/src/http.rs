//! The administrators' HTTP API. Its OpenAPI document is made from the routes listed here.

mod age;
mod archive;
mod arrivals;
mod audit;
mod auth;
mod authzen;
mod backup;
mod break_glass;
mod ceiling;
mod certificates;
mod changes;
mod download;
mod export;
mod follow;
mod health;
mod lag;
mod metrics;
mod missing_servers;
mod model_diff;
mod oidc;
mod openfga;
mod origin;
mod overdue;
mod owners;
mod problems;
mod questions;
mod request_log;
mod rights;
mod roster;
mod scim;
mod server_scopes;
mod service_accounts;
mod slow_writes;
mod sources;
mod spans;
mod status;
mod stores;
mod survey;
mod token_expiry;
mod unfollowed;
mod watch;
mod watchdog;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Router, middleware};
use inforce_api::{MAX_REQUEST_BYTES, SLOW_HEADER};
use inforce_http::{Bodies, Budget, Dispatch, FairQueue, Listener};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::arrivals::Arrivals;
pub use self::auth::Access;
use self::auth::RateLimiter;
use self::lag::Lag;
use self::metrics::Metrics;
pub use self::oidc::{BadProvider, Provider, ProviderConfig};
use self::request_log::RequestLog;
pub use self::service_accounts::{BadAccounts, ServiceAccounts};
use self::slow_writes::SharedSlowWrites;
use self::spans::Parent;
pub use self::spans::Spans;
use self::survey::LastSurvey;
use self::token_expiry::TokenExpiry;
use crate::leases::Leases;
use crate::node::Node;
use crate::pauses::requests::with_ticket;
use crate::peers::Peers;

/// The memory that administrators share. One has room for 5 of the largest requests at once.
const POOL_BYTES: usize = 16 * MAX_REQUEST_BYTES;

/// An AuthZEN, OpenFGA or SCIM body is parsed into many times its size. This is enough for 100,000 members.
const MAX_DOCUMENT_BYTES: usize = 16 << 20;

/// A question that has waited this long for its turn is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// What the handlers share.
struct Api {
    node: Node,
    leases: Arc<Leases>,
    peers: Arc<Peers>,
    access: Access,
    bodies: Bodies,
    /// The bodies of AuthZEN, OpenFGA and SCIM.
    documents: Bodies,
    rate_limiter: RateLimiter,
    /// The same for tokens that are not good now, by the name that they bear.
    strangers_limiter: RateLimiter,
    /// Checks of the types in a model, which can take seconds however short it is.
    models: FairQueue,
    questions: FairQueue,
    /// A provider looks a user up before it deactivates them, so it must not queue behind questions.
    lookups: FairQueue,
    searches: FairQueue,
    /// The pages of watchers, which must not queue behind slow searches.
    watches: FairQueue,
    /// OpenFGA's checks, which must not queue behind its lists.
    checks: FairQueue,
    /// The log's batches for archivers. One entry can take too long to hash on an async thread.
    batches: FairQueue,
    last_survey: LastSurvey,
    lag: Arc<Lag>,
    feeds: sources::Feeds,
    read_ahead: openfga::ReadAhead,
    metrics: Metrics,
    slow_writes: SharedSlowWrites,
    spans: Option<Spans>,
    token_expiry: TokenExpiry,
    request_log: Option<RequestLog>,
    arrivals: Arc<Arrivals>,
}

type Shared = State<Arc<Api>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "inforce node",
        description = "A change is in force on every server before its reply says so."
    ),
    security(("bearer" = []))
)]
struct Document;

/// Serves the API of `node`, and the `console`, until the future is dropped.
pub async fn serve(
    listener: Listener,
    node: Node,
    access: Access,
    spans: Option<Spans>,
    console: Router,
) -> Infallible {
    let api = Arc::new(Api {
        leases: node.reader.leases.clone(),
        peers: node.reader.peers.clone(),
        arrivals: Arrivals::new(node.reader.rights.clone(), node.reader.peers.pauses.clone())
            .into(),
        node,
        request_log: access.decision_log.as_deref().map(RequestLog::new),
        access,
        bodies: Bodies::new(MAX_REQUEST_BYTES),
        documents: Bodies::new(MAX_DOCUMENT_BYTES).free_form(),
        rate_limiter: RateLimiter::default(),
        strangers_limiter: RateLimiter::default(),
        models: FairQueue::new(QUEUE_TIMEOUT),
        questions: FairQueue::with_slow_lane(QUEUE_TIMEOUT),
        lookups: FairQueue::new(QUEUE_TIMEOUT),
        checks: FairQueue::with_slow_lane(QUEUE_TIMEOUT),
        searches: FairQueue::with_slow_lane(QUEUE_TIMEOUT),
        watches: FairQueue::new(QUEUE_TIMEOUT),
        batches: FairQueue::new(QUEUE_TIMEOUT),
        last_survey: LastSurvey::default(),
        lag: Arc::default(),
        feeds: sources::Feeds::default(),
        read_ahead: openfga::ReadAhead::default(),
        metrics: Metrics::new(),
        slow_writes: SharedSlowWrites::default(),
        spans,
        token_expiry: TokenExpiry::default(),
    });
    tokio::spawn(api.arrivals.clone().run());
    tokio::spawn(api.leases.clone().keep_caches_listed());
    tokio::spawn(api.lag.clone().follow(api.leases.clone()));
    let layer = async |State(api): Shared, request: Request, next: Next| {
        front(&api, request, |request| next.run(request)).await
    };
    let layer = middleware::from_fn_with_state(api.clone(), layer);
    let router = inforce_http::finish(routes()).layer(layer).with_state(api.clone()).merge(console);
    let shared = api.clone();
    let routes = Dispatch::from(router)
        .with_shortcut("/v1/changes", move |request| write(shared.clone(), request));
    listener.serve(routes, Budget::new(POOL_BYTES, move |headers, _| api.payer(headers))).await
}

/// Does for `POST /v1/changes` just what the router would.
async fn write(api: Arc<Api>, request: Request) -> Response {
    front(&api, request, |request| Handler::call(changes::write, request, api.clone())).await
}

/// What goes around every route. It is one layer, since each layer copies all those within it for
/// every request. It counts the reply, and tells its client if another node would be quicker.
async fn front<F: Future<Output = Response>>(
    api: &Api,
    request: Request,
    next: impl FnOnce(Request) -> F,
) -> Response {
    let ticket = arrivals::issue_ticket(&request);
    let parent = Parent::of(request.headers());
    let route = async |request| {
        if unfollowed::is_followed(api) {
            return next(request).await;
        }
        Box::pin(unfollowed::guard(api, request, next)).await.into_response()
    };
    let handle = async {
        match &api.request_log {
            Some(log) => Box::pin(log.record(request, route)).await,
            None => route(request).await,
        }
    };
    let mut reply = with_ticket(ticket, parent.around(handle)).await;
    api.metrics.replied(reply.status());
    if api.leases.is_slow() {
        reply.headers_mut().insert(SLOW_HEADER, HeaderValue::from_static("1"));
    }
    reply
}

/// The router as it describes itself. Unlike the OpenAPI document, this cannot leave a route out.
pub fn routing_table() -> String {
    format!("{:?}", inforce_http::finish(routes()))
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
        .routes(routes!(archive::amend))
        .routes(routes!(roster::members, roster::change))
        .routes(routes!(roster::drain))
        .routes(routes!(questions::permissions))
        .routes(routes!(questions::holders))
        .routes(routes!(questions::explain))
        .routes(routes!(questions::names))
        .routes(routes!(questions::people))
        .routes(routes!(questions::profile))
        .routes(routes!(questions::impact))
        .routes(routes!(stores::stores))
        .routes(routes!(stores::model))
        .routes(routes!(model_diff::diff))
        .routes(routes!(stores::tuples))
        .routes(routes!(sources::list))
        .routes(routes!(sources::tuples))
        .routes(routes!(sources::relations))
        .routes(routes!(sources::wait))
        .routes(routes!(sources::report))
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
        .routes(routes!(certificates::enrolled_servers))
        .routes(routes!(certificates::issue_tokens))
        .routes(routes!(service_accounts::issue_account_token))
        .routes(routes!(certificates::revoke_server))
        .routes(routes!(server_scopes::set_scope))
        .routes(routes!(missing_servers::strike_off))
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

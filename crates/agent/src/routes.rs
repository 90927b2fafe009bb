//! The agent's HTTP router.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::any;
use axum::{Extension, Router};
use inforce_http::{Budget, Listener};
use inforce_worker::{FALLBACK_HEADER, OVERDUE_HEADER};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::api::{Api, BesideRegion};
use crate::{authzen, checks, forward_auth, health, holds, openfga, plans};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "inforce agent",
        description = "A check reflects every acknowledged change, or is refused."
    ),
    security((), ("bearer" = []))
)]
struct Document;

/// One connection may hold half of this: about 30,000 checks at once.
const POOL_BYTES: usize = 512 << 20;

pub(crate) async fn serve(listener: Listener, api: Arc<Api>) -> Infallible {
    let router =
        router().layer(from_fn_with_state(api.clone(), date_refusal)).with_state(api.clone());
    let budget = Budget::new(POOL_BYTES, move |headers, peer| api.door.payer(headers, peer));
    listener.serve(router, budget).await
}

/// Tells a worker that falls back on this agent how much of its grace period an expiry has used up.
async fn date_refusal(State(api): State<Arc<Api>>, request: Request, next: Next) -> Response {
    let is_fallback = request.headers().contains_key(FALLBACK_HEADER);
    let mut response = next.run(request).await;
    if is_fallback
        && response.status().is_server_error()
        && let Some(overdue) = api.cache.overdue_for()
    {
        response.headers_mut().insert(OVERDUE_HEADER, (overdue.as_millis() as u64).into());
    }
    response
}

pub(crate) async fn serve_holds(listener: Listener, api: Arc<Api>) -> Infallible {
    let routes = OpenApiRouter::with_openapi(Document::openapi()).merge(hold_routes());
    let router = inforce_http::finish(routes).layer(Extension(BesideRegion)).with_state(api);
    listener.serve(router, Budget::new(POOL_BYTES, |_, peer| peer.as_payer())).await
}

fn hold_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(holds::take))
        .routes(routes!(holds::open))
        .routes(routes!(holds::end))
}

/// The router as it describes itself. Unlike the OpenAPI document, this cannot leave a route out.
pub fn routing_table() -> String {
    format!("{:?}", router())
}

fn router() -> Router<Arc<Api>> {
    let routes = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(checks::one))
        .routes(routes!(checks::many))
        .routes(routes!(plans::plan))
        .routes(routes!(forward_auth::forward_auth))
        .route(forward_auth::PATH, any(forward_auth::forward_auth))
        .routes(routes!(forward_auth::forward_auth_in_store))
        .route(forward_auth::STORE_PATH, any(forward_auth::forward_auth_in_store))
        .merge(forward_auth::below_its_paths())
        .merge(hold_routes())
        .merge(authzen::routes())
        .merge(openfga::routes())
        .routes(routes!(health::alive))
        .routes(routes!(health::ready))
        .routes(routes!(health::scrape));
    inforce_http::finish(routes)
}

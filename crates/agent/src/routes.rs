//! The agent's HTTP router.

use std::convert::Infallible;
use std::sync::Arc;

use axum::routing::any;
use axum::{Extension, Router};
use inforce_http::{Budget, Listener};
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
    let router = router().with_state(api.clone());
    let budget = Budget::new(POOL_BYTES, move |headers, peer| api.door.payer(headers, peer));
    listener.serve(router, budget).await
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
        .merge(hold_routes())
        .merge(authzen::routes())
        .merge(openfga::routes())
        .routes(routes!(health::alive))
        .routes(routes!(health::ready))
        .routes(routes!(health::scrape));
    inforce_http::finish(routes)
}

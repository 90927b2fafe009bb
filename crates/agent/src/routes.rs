//! The agent's HTTP router.

use std::sync::Arc;

use axum::Router;
use axum::routing::any;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::api::Api;
use crate::{authzen, checks, forward_auth, health, openfga};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "inforce agent",
        description = "A check reflects every acknowledged change, or is refused."
    ),
    security((), ("bearer" = []))
)]
struct Document;

pub(crate) fn router(api: Api) -> Router {
    let routes = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(checks::one))
        .routes(routes!(checks::many))
        .routes(routes!(forward_auth::forward_auth))
        .route(forward_auth::PATH, any(forward_auth::forward_auth))
        .merge(authzen::routes())
        .merge(openfga::routes())
        .routes(routes!(health::alive))
        .routes(routes!(health::ready))
        .routes(routes!(health::scrape));
    inforce_http::finish(routes).with_state(Arc::new(api))
}

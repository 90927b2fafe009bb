//! The administrators' HTTP API. Its OpenAPI document is made from the routes listed here.

mod admission;
mod changes;
mod export;
mod health;
mod metrics;
mod questions;
mod roster;

use std::sync::Arc;

use axum::{Router, middleware};
use inforce_api::MAX_REQUEST_BYTES;
use inforce_http::{Bodies, Secret};
use tokio::sync::Semaphore;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::metrics::Metrics;
use crate::Node;

/// Requests whose bodies are in memory take no more than this together.
const BODY_BYTES: usize = 4 * MAX_REQUEST_BYTES;

/// Each export holds a thread, and keeps the index from reusing memory.
const EXPORTS: usize = 4;

/// Who may use the API.
pub struct Access {
    /// The token that has every right.
    pub root: Secret,
}

/// What the handlers share.
struct Api {
    node: Node,
    access: Access,
    bodies: Bodies,
    exports: Arc<Semaphore>,
    questions: Arc<Semaphore>,
    metrics: Metrics,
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

/// The API of `node`, for an [`inforce_http::Listener`] to serve.
pub fn router(node: Node, access: Access) -> Router {
    let api = Arc::new(Api {
        node,
        access,
        bodies: Bodies::new(MAX_REQUEST_BYTES, BODY_BYTES),
        exports: Arc::new(Semaphore::new(EXPORTS)),
        questions: Arc::new(Semaphore::new(questions::AT_ONCE)),
        metrics: Metrics::new(),
    });
    let routes = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(changes::write))
        .routes(routes!(export::export))
        .routes(routes!(roster::change))
        .routes(routes!(roster::drain))
        .routes(routes!(questions::permissions))
        .routes(routes!(questions::holders))
        .routes(routes!(questions::explain))
        .routes(routes!(questions::names))
        .routes(routes!(health::status))
        .routes(routes!(health::alive))
        .routes(routes!(health::ready))
        .routes(routes!(metrics::scrape));
    let count = middleware::map_response_with_state(api.clone(), metrics::count);
    inforce_http::finish(routes).layer(count).with_state(api)
}

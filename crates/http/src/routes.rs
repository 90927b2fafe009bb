//! Router helpers that make every failure a problem document, and describe it so in OpenAPI.

use std::collections::BTreeMap;

use axum::body::Bytes;
use axum::extract::{self, FromRequestParts};
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::routing::{Router, get};
use inforce_api::{Outcome, Problem, ProblemKind};
use serde::de::DeserializeOwned;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoResponses, OpenApi};
use utoipa_axum::router::OpenApiRouter;

/// Stands for every failure in a route's OpenAPI `responses`.
pub struct Failures;

impl IntoResponses for Failures {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let problem = ResponseBuilder::new()
            .description("A failure. Its `outcome` says whether anything may have changed.")
            .content(Problem::CONTENT_TYPE, Content::new(Some(Ref::from_schema_name("Problem"))));
        BTreeMap::from([("default".to_owned(), problem.into())])
    }
}

#[derive(OpenApi)]
#[openapi(components(schemas(Problem, ProblemKind, Outcome)))]
struct Shared;

/// Adds `/v1/openapi.json`, which describes `routes`, and the problems for all other requests.
pub fn finish<S: Clone + Send + Sync + 'static>(routes: OpenApiRouter<S>) -> Router<S> {
    let (router, mut document) = routes.split_for_parts();
    document.merge(Shared::openapi());
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("bearer", scheme);
    let document = Bytes::from(document.to_json().expect("an OpenAPI document is JSON"));
    let listed = "/v1/openapi.json lists the endpoints and their methods";
    router
        .route("/v1/openapi.json", get(([(CONTENT_TYPE, "application/json")], document)))
        .fallback(async move || Problem::new(ProblemKind::NotFound, listed))
        .method_not_allowed_fallback(async move || {
            Problem::new(ProblemKind::MethodNotAllowed, listed)
        })
}

macro_rules! extractor {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        pub struct $name<T>(pub T);

        impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for $name<T> {
            type Rejection = Problem;

            async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
                match extract::$name::from_request_parts(parts, state).await {
                    Ok(extract::$name(value)) => Ok(Self(value)),
                    Err(bad) => Err(Problem::bad_request(bad.body_text())),
                }
            }
        }
    };
}

extractor! {
    /// A request's query string. Unlike axum's own, it is rejected with a problem.
    Query
}

extractor! {
    /// The variable parts of a request's path. Unlike axum's own, it is rejected with a problem.
    Path
}

//! SCIM 2.0 over HTTP. A change returns once it is in force, like any other write.

mod reads;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use inforce_api::{Problem, ProblemKind};
use inforce_http::{BaseUrl, Charge, Path, Query};
use inforce_scim::{Error, Id, Kind, View};
use serde::Deserialize;
use serde_json::Value;
use utoipa::openapi::{self, Content, ObjectBuilder, RefOr, ResponseBuilder};
use utoipa::{IntoParams, IntoResponses};
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouter};
use utoipa_axum::routes;

use super::Api;
use super::arrivals::Tick;
use super::auth::Caller;

pub(super) const BASE: &str = "/scim/v2";

pub(super) fn routes() -> OpenApiRouter<Arc<Api>> {
    let endpoints = [
        routes!(reads::list_resources, writes::create_resource),
        routes!(
            reads::get_resource,
            writes::replace_resource,
            writes::patch_resource,
            writes::delete_resource
        ),
        routes!(reads::search_resources),
        routes!(reads::search_all_resources),
        routes!(reads::service_provider_config),
        routes!(reads::resource_types),
        routes!(reads::resource_type),
        routes!(reads::schemas),
        routes!(reads::schema),
    ];
    let not_found = async || Failure(Error::NotFound);
    let routes = endpoints.into_iter().fold(OpenApiRouter::new(), add_endpoint).fallback(not_found);
    OpenApiRouter::new().nest(BASE, routes).route(&format!("{BASE}/"), any(not_found))
}

/// Some clients end each path with a slash. To them, a 404 for a deletion says that it is done.
fn add_endpoint(
    routes: OpenApiRouter<Arc<Api>>,
    (schemas, paths, handler): UtoipaMethodRouter<Arc<Api>>,
) -> OpenApiRouter<Arc<Api>> {
    let handler = handler.fallback(async || {
        Failure::from(Problem::new(ProblemKind::MethodNotAllowed, "this path takes other methods"))
    });
    let with_slash =
        |routes: OpenApiRouter<_>, path| routes.route(&format!("{path}/"), handler.clone());
    paths.paths.keys().fold(routes, with_slash).routes((schemas, paths, handler))
}

/// A request by someone who seems to have the right `provision`. That is judged again at the
/// position of a change, and after the read index of a read.
struct Scim {
    arrival: Tick,
    caller: Caller,
    target: Target,
    view: View,
}

/// What a URL names.
#[derive(Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Path)]
struct Target {
    /// `Users` or `Groups`.
    #[param(pattern = "^(Users|Groups)$")]
    endpoint: String,
    /// The `id` in the resource's document.
    id: String,
}

impl FromRequestParts<Arc<Api>> for Scim {
    type Rejection = Failure;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Failure> {
        let arrival = api.arrivals.earliest();
        let caller = Caller::provider(request, api).await?;
        let Path(target) = Path::from_request_parts(request, api).await?;
        let Query(projection) = Query::from_request_parts(request, api).await?;
        let Ok(BaseUrl(here)) = BaseUrl::from_request_parts(request, api).await;
        let view = View { base: format!("{here}{BASE}"), projection, reserve };
        Ok(Self { arrival, caller, target, view })
    }
}

fn reserve(bytes: usize) -> Result<(), Problem> {
    let detail = "this reply would take more memory than you have left: finish other requests, \
                  or ask with a lower `count` or with `excludedAttributes=members`";
    Charge::hold(bytes).map_err(|_| Problem::new(ProblemKind::Overloaded, detail))
}

impl Target {
    fn kind(&self) -> Result<Kind, Error> {
        Kind::at(&self.endpoint).ok_or(Error::NotFound)
    }

    fn id(&self) -> Result<Id, Error> {
        Id::parse(&self.id).filter(|id| self.kind() == Ok(id.kind())).ok_or(Error::NotFound)
    }
}

type Reply = Result<Response, Failure>;

fn document(status: StatusCode, document: Value) -> Response {
    (status, [(CONTENT_TYPE, inforce_scim::CONTENT_TYPE)], Json(document)).into_response()
}

/// Stands for every reply in a route's OpenAPI `responses`. `/Schemas` describes the documents.
struct Documents;

impl IntoResponses for Documents {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let document = ResponseBuilder::new()
            .description("A document or an error, as in RFC 7644.")
            .content(inforce_scim::CONTENT_TYPE, Content::new(Some(ObjectBuilder::new())));
        let nothing = ResponseBuilder::new().description("In force everywhere.");
        BTreeMap::from([("default".into(), document.into()), ("204".into(), nothing.into())])
    }
}

/// A provider understands only SCIM's own form of error.
struct Failure(Error);

impl Failure {
    /// Keeps a 503, for a request whose retry could undo a later removal.
    fn not_to_repeat(error: Error) -> Self {
        Self(error)
    }
}

/// Okta sends a request again by itself only after a 429, so that is the status of a passing failure.
impl<E: Into<Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(match error.into() {
            Error::Problem(problem) if problem.kind.is_retryable() => {
                Problem { status: StatusCode::TOO_MANY_REQUESTS.as_u16(), ..problem }.into()
            }
            lasting => lasting,
        })
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status()).unwrap_or(StatusCode::BAD_REQUEST);
        let mut response = document(status, self.0.document());
        if let Error::Problem(problem) = self.0 {
            // Keeps `Retry-After` and `WWW-Authenticate`.
            let mut headers = problem.into_response().into_parts().0.headers;
            headers.remove(CONTENT_TYPE);
            response.headers_mut().extend(headers);
        }
        response
    }
}

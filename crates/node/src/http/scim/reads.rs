//! SCIM reads: users and groups as of a position that is in force, and discovery.

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use inforce_api::Problem;
use inforce_rights::Need;
use inforce_scim::{Directory, Error, Kind, Projection, Query, View, discovery};
use serde_json::Value;

use super::{Documents, Reply, Scim, Target, document};
use crate::http::problems::unavailable;
use crate::http::{Api, Shared};

/// SCIM: get a user or a group
#[utoipa::path(get, path = "/{endpoint}/{id}", params(Target, Projection), responses(Documents))]
pub(super) async fn get_resource(State(api): Shared, scim: Scim) -> Reply {
    let id = scim.target.id()?;
    read(&api, scim, true, move |directory, view| {
        let text = view.get_text(directory, id)?;
        Ok(([(CONTENT_TYPE, inforce_scim::CONTENT_TYPE)], text).into_response())
    })
    .await
}

/// SCIM: list users or groups
#[utoipa::path(
    get,
    path = "/{endpoint}",
    params(("endpoint" = String, Path, pattern = "^(Users|Groups)$"), Query, Projection),
    responses(Documents)
)]
pub(super) async fn list_resources(
    State(api): Shared,
    scim: Scim,
    query: Result<inforce_http::Query<Query>, Problem>,
) -> Reply {
    let kind = scim.target.kind()?;
    let inforce_http::Query(query) = query?;
    read(&api, scim, query.is_lookup(kind), move |directory, view| {
        found(query.run(directory, &[kind], view))
    })
    .await
}

/// SCIM: search users or groups
#[utoipa::path(
    post,
    path = "/{endpoint}/.search",
    params(("endpoint" = String, Path, pattern = "^(Users|Groups)$")),
    request_body(content = Object, content_type = "application/scim+json"),
    responses(Documents)
)]
pub(super) async fn search_resources(State(api): Shared, scim: Scim, body: Body) -> Reply {
    search(&api, vec![scim.target.kind()?], scim, body).await
}

/// SCIM: search users and groups
#[utoipa::path(
    post,
    path = "/.search",
    request_body(content = Object, content_type = "application/scim+json"),
    responses(Documents)
)]
pub(super) async fn search_all_resources(State(api): Shared, scim: Scim, body: Body) -> Reply {
    search(&api, Kind::ALL.into(), scim, body).await
}

/// SCIM: see what is supported
#[utoipa::path(get, path = "/ServiceProviderConfig", responses(Documents))]
pub(super) async fn service_provider_config(scim: Scim) -> Reply {
    found(Ok(discovery::configuration(&scim.view.base)))
}

/// SCIM: list the kinds of resource
#[utoipa::path(get, path = "/ResourceTypes", responses(Documents))]
pub(super) async fn resource_types(scim: Scim) -> Reply {
    found(discovery::resource_types(&scim.view.base, None))
}

/// SCIM: get one kind of resource
#[utoipa::path(get, path = "/ResourceTypes/{id}", params(("id" = String, Path)), responses(Documents))]
pub(super) async fn resource_type(scim: Scim) -> Reply {
    found(discovery::resource_types(&scim.view.base, Some(&scim.target.id)))
}

/// SCIM: list the schemas
#[utoipa::path(get, path = "/Schemas", responses(Documents))]
pub(super) async fn schemas(scim: Scim) -> Reply {
    found(discovery::schemas(&scim.view.base, None))
}

/// SCIM: get one schema
#[utoipa::path(get, path = "/Schemas/{id}", params(("id" = String, Path)), responses(Documents))]
pub(super) async fn schema(scim: Scim) -> Reply {
    found(discovery::schemas(&scim.view.base, Some(&scim.target.id)))
}

async fn search(api: &Api, kinds: Vec<Kind>, mut scim: Scim, body: Body) -> Reply {
    let search = api.documents.json_into(body, |it| Ok(Query::of_search(it))).await?;
    let query;
    (query, scim.view.projection) = search?;
    let is_lookup = kinds.iter().all(|&kind| query.is_lookup(kind));
    read(api, scim, is_lookup, move |directory, view| found(query.run(directory, &kinds, view)))
        .await
}

/// A provider looks a user up before it deactivates her, so one that may only remove may do that too.
async fn read(
    api: &Api,
    Scim { caller, view, .. }: Scim,
    is_lookup: bool,
    look: impl FnOnce(&Directory, &View) -> Reply + Send + 'static,
) -> Reply {
    let directory =
        api.node.reader.read(|state| state.directory.clone()).await.map_err(unavailable)?;
    if !(is_lookup && api.may_only_remove(&caller)) {
        api.judge(&caller, Need::Provision).map_err(Problem::from)?;
    }
    let mode = api.node.reader.rights.get().mode;
    mode.admit_root(caller.0.credential).map_err(Problem::from)?;
    api.lookups.run(move || look(&directory, &view)).await?
}

fn found(found: Result<Value, Error>) -> Reply {
    Ok(document(StatusCode::OK, found?))
}

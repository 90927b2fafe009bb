//! SCIM writes: create, replace, patch and delete users and groups.

use std::time::Instant;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::LOCATION;
use axum::response::IntoResponse;
use inforce_api::Problem;
use inforce_scim::{Error, Id, Object, Operation, Revision};
use inforce_state::provision::{Answer, Progress};

use super::{Documents, Reply, Scim, Target, document};
use crate::http::{Api, Shared};
use crate::write::Proposal;

/// SCIM: create a user or a group
#[utoipa::path(
    post,
    path = "/{endpoint}",
    params(("endpoint" = String, Path, pattern = "^(Users|Groups)$")),
    request_body(
        content = Object,
        content_type = "application/scim+json",
        example = json!({"userName": "ana", "displayName": "Ana", "active": true})
    ),
    responses(Documents)
)]
pub(super) async fn create_resource(State(api): Shared, scim: Scim, body: Body) -> Reply {
    let id = Id::random(scim.target.kind()?);
    let create = move |it| Ok(Operation::Create(id, Revision::of_document(id.kind(), &it)?));
    let created = submit(&api, &scim, body, create).await?;
    Ok((StatusCode::CREATED, [(LOCATION, scim.view.location(id))], created).into_response())
}

/// SCIM: replace a user or a group
#[utoipa::path(
    put,
    path = "/{endpoint}/{id}",
    params(Target),
    request_body(content = Object, content_type = "application/scim+json"),
    responses(Documents)
)]
pub(super) async fn replace_resource(State(api): Shared, scim: Scim, body: Body) -> Reply {
    let id = scim.target.id()?;
    let replace = move |it| Ok(Operation::Revise(id, Revision::of_replacement(id.kind(), &it)?));
    submit(&api, &scim, body, replace).await
}

/// SCIM: patch a user or a group
///
/// Once a deactivation has returned, the user is locked out on every server.
#[utoipa::path(
    patch,
    path = "/{endpoint}/{id}",
    params(Target),
    request_body(
        content = Object,
        content_type = "application/scim+json",
        example = json!({"Operations": [{"op": "replace", "path": "active", "value": false}]})
    ),
    responses(Documents)
)]
pub(super) async fn patch_resource(State(api): Shared, scim: Scim, body: Body) -> Reply {
    let id = scim.target.id()?;
    let patch = move |it| Ok(Operation::Revise(id, Revision::of_patch(id.kind(), &it)?));
    submit(&api, &scim, body, patch).await
}

/// SCIM: delete a user or a group, and all that it holds
#[utoipa::path(delete, path = "/{endpoint}/{id}", params(Target), responses(Documents))]
pub(super) async fn delete_resource(State(api): Shared, scim: Scim) -> Reply {
    let delete = Operation::Delete(scim.target.id()?);
    let proposal =
        Proposal::provision(&api.node.writer, &scim.caller.0, &delete, scim.arrival.applied);
    commit(&api, &scim, proposal).await
}

async fn submit(
    api: &Api,
    scim: &Scim,
    body: Body,
    read: impl FnOnce(Object) -> Result<Operation, Error> + Send + 'static,
) -> Reply {
    let arrived = scim.arrival.position(scim.before_pause, api.node.log().barrier()).await;
    let writer = api.node.writer.clone();
    let actor = scim.caller.0.clone();
    let encode = move |operation: Operation| {
        let user_name = operation.user_name().map(|(id, name)| (id, name.to_owned()));
        (Proposal::provision(&writer, &actor, &operation, arrived), user_name)
    };
    let encoded = api.documents.json_into(body, move |body| Ok(read(body).map(encode)));
    let (mut proposal, user_name) = encoded.await??;
    // Every PUT has a `userName`, and a plain deactivation must wait at none of the leader's gates.
    let rights = &api.node.reader.rights;
    if user_name.is_some_and(|(id, name)| rights.get().directory.is_named(id, &name)) {
        proposal.renames_nobody();
    }
    commit(api, scim, proposal).await
}

/// An error waits to be in force too: a provider takes a 404 to mean that the user is gone.
async fn commit(api: &Api, scim: &Scim, proposal: Proposal) -> Reply {
    let proposed = Instant::now();
    let resource = loop {
        let committing = api.node.writer.commit::<Answer>(proposal.clone(), |_, _| true);
        let (answer, _, census) = committing.await.map_err(Problem::from)?;
        if let Progress::Done(resource) = answer.map_err(Problem::from)?? {
            api.metrics.written(proposed.elapsed(), census);
            break resource;
        }
    };
    Ok(match resource {
        Some(resource) => document(StatusCode::OK, scim.view.show(&resource)),
        None => StatusCode::NO_CONTENT.into_response(),
    })
}

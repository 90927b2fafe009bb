//! `GET /v1/backup`: streams a backup of the replicated state.

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use inforce_api::{Administration, POSITION_HEADER, Problem};
use inforce_http::Failures;
use inforce_rights::Need;

use super::Shared;
use super::auth::Caller;
use super::download::Download;
use super::problems::unavailable;

/// Download a backup, for `inforce restore`
///
/// It holds every change acknowledged before the call, and the newest part of the audit trail.
/// Fetch the rest afterwards, by `/v1/audit/volumes`. Needs the rights `operate` and `read`.
#[utoipa::path(
    get,
    path = "/v1/backup",
    responses(
        (
            status = OK,
            description = "A file with a version and a checksum of its own, signed by the node.",
            content_type = "application/octet-stream",
            body = String,
            headers(("Inforce-Position" = u64, description = "The position."))
        ),
        Failures
    )
)]
pub(super) async fn backup(
    State(api): Shared,
    caller: Caller,
) -> Result<impl IntoResponse, Problem> {
    api.read(&caller).await?;
    let download = Download::new(&api, caller.clone(), &[Need::Operate, Need::Read])?;
    api.node.writer.announce(caller.0, Administration::Backup {}).await.map_err(unavailable)??;
    let backup = api.node.log().backup().await.map_err(unavailable)?;
    let position = [(POSITION_HEADER, backup.position().0)];
    let node = api.node.credentials.clone();
    let file = download.start(move |pipe| backup.write_to(pipe, &node));
    Ok(([(CONTENT_TYPE, "application/octet-stream")], position, file))
}

//! `GET /v1/export`: streams the grants at one position.

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use inforce_api::{GrantsWriter, POSITION_HEADER, Problem};
use inforce_http::Failures;

use super::Shared;
use super::auth::Caller;

/// Download every grant at one position
///
/// Needs the right `read`.
#[utoipa::path(
    get,
    path = "/v1/export",
    responses(
        (
            status = OK,
            description = "CSV under the header `subject,action,resource`.",
            content_type = "text/csv",
            body = String,
            headers(("Inforce-Position" = u64, description = "The position."))
        ),
        Failures
    )
)]
pub(super) async fn export(
    State(api): Shared,
    caller: Caller,
) -> Result<impl IntoResponse, Problem> {
    let pin = api.read(&caller).await?;
    let position = [(POSITION_HEADER, pin.position().0)];
    let file = api.exports.start(move |pipe| {
        let mut file = GrantsWriter::new(pipe)?;
        pin.each_grant(|subject, action, resource| file.write(subject, action, resource))?;
        file.finish().map(drop)
    })?;
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], position, file))
}

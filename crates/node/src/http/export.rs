//! `GET /v1/export`: streams the grants, or one store, at one position.

use std::io::{BufWriter, Write};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use inforce_api::{ExportQuery, GrantsWriter, ORIGIN_HEADER, POSITION_HEADER, Problem};
use inforce_http::{Failures, Query};
use inforce_rights::Need;

use super::Shared;
use super::auth::Caller;
use super::download::Download;

const BUFFER_BYTES: usize = 64 << 10;

/// Download every grant, or one store, at one position
///
/// Needs the right `read`. A store comes as `application/x-ndjson`: the changes that would make it
/// again, one to a line.
#[utoipa::path(
    get,
    path = "/v1/export",
    params(ExportQuery),
    responses(
        (
            status = OK,
            description = "CSV under the header `subject,action,resource`.",
            content_type = "text/csv",
            body = String,
            headers(
                ("Inforce-Position" = u64, description = "The position."),
                ("Inforce-Origin" = String, description = "The history that it is in.")
            )
        ),
        Failures
    )
)]
pub(super) async fn export(
    State(api): Shared,
    caller: Caller,
    Query(ExportQuery { store }): Query<ExportQuery>,
) -> Result<impl IntoResponse, Problem> {
    let pin = api.read(&caller).await?;
    let download = Download::new(&api, caller, &[Need::Read])?.reading(&pin);
    let origin = api.leases.origin().to_string();
    let position = [(POSITION_HEADER, pin.position().to_string()), (ORIGIN_HEADER, origin)];
    if let Some(store) = store {
        let store = pin.store(&store)?.clone();
        let file = download.start(move |pipe| {
            let mut file = BufWriter::with_capacity(BUFFER_BYTES, pipe);
            for change in pin.export(&store) {
                serde_json::to_writer(&mut file, &change)?;
                file.write_all(b"\n")?;
            }
            file.flush()
        });
        return Ok(([(CONTENT_TYPE, "application/x-ndjson")], position, file));
    }
    let file = download.start(move |pipe| {
        let mut file = GrantsWriter::new(pipe)?;
        pin.each_grant(|subject, action, resource| file.write(subject, action, resource))?;
        file.finish().map(drop)
    });
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], position, file))
}

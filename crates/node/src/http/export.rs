//! `GET /v1/export`: streams the grants, or one store, at one position.

use std::io::{self, BufWriter, Write};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use inforce_api::{
    Change, ExportQuery, GrantsWriter, ORIGIN_HEADER, POSITION_HEADER, Problem, ProblemKind,
    as_text, is_formula,
};
use inforce_http::{Charge, Failures, Query};
use inforce_ledger::{Pin, Store};
use inforce_rights::Need;

use super::Shared;
use super::auth::Caller;
use super::download::{Download, Pipe};
use super::problems::unavailable;

const BUFFER_BYTES: usize = 64 << 10;

const JSON_LINES: &str = "application/x-ndjson";

/// Download every grant, or one store, at one position
///
/// Needs the right `read`, unless it is a report of your own store. A store comes as `application/x-ndjson`: the changes that would make it
/// again, one to a line. By default the reply is a report, which no import takes: it lacks the
/// lock-outs, and the CSV has no expiries. A store's report begins with the line `{"op":"report"}`.
/// Ask `for_import` to fill another cluster. The grants then come as `text/plain`, in either form.
#[utoipa::path(
    get,
    path = "/v1/export",
    params(ExportQuery),
    responses(
        (
            status = OK,
            description = "By default, CSV under the header `reported_subject,action,resource`.",
            content((String = "text/csv"), (String = "text/plain"), (String = "application/x-ndjson")),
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
    Query(ExportQuery { store, for_import, for_spreadsheet }): Query<ExportQuery>,
) -> Result<impl IntoResponse, Problem> {
    let (pin, rights) = api.read_with_rights(&caller).await?;
    // A copy for an import has the whole cluster's lock-outs.
    if store.is_none() || for_import {
        Need::Read.check(&rights)?;
    }
    let download = Download::new(&api, caller, &[Need::Read])?.reading(&pin, rights);
    let origin = api.leases.origin().to_string();
    let position = [(POSITION_HEADER, pin.position().to_string()), (ORIGIN_HEADER, origin)];
    let store = store.map(|store| pin.store(&store).cloned()).transpose()?;
    let (content_type, file) = match (store, for_import) {
        (None, false) => {
            let write =
                move |it: &mut Pipe| write_csv(&pin, GrantsWriter::report(it), for_spreadsheet);
            ("text/csv; charset=utf-8", download.start(write))
        }
        (None, true) => {
            ("text/plain; charset=utf-8", download.start(move |it| write_grants(&pin, it)))
        }
        (Some(store), false) => {
            (JSON_LINES, download.start(move |it| write_report(pin.report(&store), it)))
        }
        (Some(store), true) => {
            ensure_copy_is_safe(pin.clone(), store.clone()).await?;
            (JSON_LINES, download.start(move |it| write_copy(pin.copy_of_store(&store), it)))
        }
    };
    Ok(([(CONTENT_TYPE, content_type)], position, file))
}

async fn ensure_copy_is_safe(pin: Pin, store: Store) -> Result<(), Problem> {
    let charge = Charge::current();
    let can_copy = tokio::task::spawn_blocking(move || (pin.can_copy(&store), charge).0).await;
    if can_copy.map_err(|_| unavailable("the download was given up"))? {
        return Ok(());
    }
    let detail = "this store's bound relation can be blocked, and has tombstones that can block it, \
                  which an import would lift for a while; delete them, or restore a backup instead";
    Err(Problem::new(ProblemKind::Conflict, detail))
}

/// People open CSV in spreadsheets, and an import needs exact names. So a formula calls for JSON.
fn write_grants(pin: &Pin, pipe: &mut Pipe) -> io::Result<()> {
    if pin.has_only_plain_grants() && !pin.has_name(is_formula) {
        write_csv(pin, GrantsWriter::export(pipe), false)
    } else {
        write_copy(pin.copy_of_grants(), pipe)
    }
}

fn write_csv(
    pin: &Pin,
    mut file: GrantsWriter<&mut Pipe>,
    for_spreadsheet: bool,
) -> io::Result<()> {
    pin.each_grant(|subject, action, resource| {
        if for_spreadsheet {
            file.write(&as_text(subject), &as_text(action), &as_text(resource))
        } else {
            file.write(subject, action, resource)
        }
    })?;
    file.finish().map(drop)
}

fn write_report(changes: impl Iterator<Item = Change>, pipe: &mut Pipe) -> io::Result<()> {
    writeln!(pipe, "{}", ExportQuery::REPORT)?;
    write_changes(changes, pipe)
}

fn write_copy(changes: impl Iterator<Item = Change>, pipe: &mut Pipe) -> io::Result<()> {
    writeln!(pipe, "{}", ExportQuery::BEGIN)?;
    write_changes(changes, pipe)?;
    writeln!(pipe, "{}", ExportQuery::END)
}

fn write_changes(changes: impl Iterator<Item = Change>, pipe: &mut Pipe) -> io::Result<()> {
    let mut file = BufWriter::with_capacity(BUFFER_BYTES, pipe);
    for change in changes {
        serde_json::to_writer(&mut file, &change)?;
        file.write_all(b"\n")?;
    }
    file.flush()
}

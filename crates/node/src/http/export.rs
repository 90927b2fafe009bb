//! `GET /v1/export`: written by a thread from a pin, at the pace that the client reads.

use std::io::{self, Write};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use inforce_api::{GrantsWriter, POSITION_HEADER, Problem, ProblemKind};
use inforce_http::Failures;
use inforce_ledger::Pin;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::Shared;
use super::admission::Caller;

const CHUNKS_AHEAD: usize = 4;

/// A client that takes no chunk for this long is cut off.
const PATIENCE: Duration = Duration::from_secs(30);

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
    let busy = |_| Problem::new(ProblemKind::Overloaded, "too many exports are in progress");
    let place = api.exports.clone().try_acquire_owned().map_err(busy)?;
    let position = [(POSITION_HEADER, pin.position().0)];
    let (chunks, receiver) = mpsc::channel(CHUNKS_AHEAD);
    tokio::task::spawn_blocking(move || (write_grants(&pin, Pipe(chunks)), place).0);
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], position, body(receiver)))
}

fn write_grants(pin: &Pin, pipe: Pipe) -> io::Result<()> {
    let mut file = GrantsWriter::new(pipe)?;
    pin.each_grant(|subject, action, resource| file.write(subject, action, resource))?;
    file.finish()?.send(Chunk::End)
}

/// The end is said aloud, so that an export that was given up never looks like a whole file.
enum Chunk {
    Rows(Bytes),
    End,
}

fn body(chunks: mpsc::Receiver<Chunk>) -> Body {
    Body::from_stream(futures_util::stream::try_unfold(chunks, async |mut chunks| {
        match chunks.recv().await {
            Some(Chunk::Rows(rows)) => Ok(Some((rows, chunks))),
            Some(Chunk::End) => Ok(None),
            None => Err(io::Error::from(io::ErrorKind::TimedOut)),
        }
    }))
}

struct Pipe(mpsc::Sender<Chunk>);

impl Pipe {
    fn send(&self, chunk: Chunk) -> io::Result<()> {
        let sent = Handle::current().block_on(self.0.send_timeout(chunk, PATIENCE));
        sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

impl Write for Pipe {
    fn write(&mut self, rows: &[u8]) -> io::Result<usize> {
        self.send(Chunk::Rows(Bytes::copy_from_slice(rows))).map(|()| rows.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

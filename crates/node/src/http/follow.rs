//! `POST /v1/changes/follow`: a write that streams its progress until it is in force.
//!
//! The write runs as a task of its own and is only polled, so a slow reader holds up nothing.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures_util::stream;
use inforce_api::{ChangesReply, Problem, ProblemKind, Stage, WriteRequest};
use inforce_http::{Charge, Failures};
use inforce_protocol::Position;
use inforce_rights::Need;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::age::Sent;
use super::auth::Caller;
use super::origin::SameHistory;
use super::spans::Parent;
use super::{Api, Shared};
use crate::pauses::requests::{Ticket, with_ticket};

const POLL_INTERVAL: Duration = Duration::from_millis(30);

/// Make changes, and follow them from committed to in force
///
/// It takes what `/v1/changes` takes, and shares its ids. Only a last line of `in_force` means
/// success: if the stream ends without that or `failed`, the outcome is unknown.
#[utoipa::path(
    post,
    path = "/v1/changes/follow",
    request_body = WriteRequest,
    responses(
        (
            status = OK,
            description = "A line at least every 50 ms, until the outcome.",
            content_type = "application/x-ndjson",
            body = Stage
        ),
        Failures
    )
)]
pub(super) async fn follow(
    State(api): Shared,
    caller: Caller,
    Sent(first_sent): Sent,
    _: SameHistory,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let arrived = Instant::now();
    let (proposal, is_dry_run) = api.receive(&caller, first_sent, body).await?;
    if is_dry_run {
        let detail = "a dry run has no progress to follow; send it to /v1/changes";
        return Err(Problem::bad_request(detail));
    }
    let (committed, position) = watch::channel(None);
    let write = tokio::spawn({
        let api = api.clone();
        let caller = caller.clone();
        let charge = Charge::current();
        let write = async move {
            let _charge = charge;
            let committed = |at| _ = committed.send_replace(Some(at));
            api.commit_with_receipt(&caller, proposal, arrived, committed).await
        };
        with_ticket(Ticket::current(), Parent::current().around(write))
    });
    let progress = ProgressStream { api, caller, write, position };
    let lines = stream::unfold(Some(progress), async |progress: Option<ProgressStream>| {
        let (stage, progress) = progress?.next().await;
        let mut line = serde_json::to_vec(&stage).expect("a stage holds only what JSON can say");
        line.push(b'\n');
        Some((Ok::<_, Infallible>(line), progress))
    });
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)))
}

struct ProgressStream {
    api: Arc<Api>,
    caller: Caller,
    write: JoinHandle<Result<ChangesReply, Problem>>,
    position: watch::Receiver<Option<Position>>,
}

impl ProgressStream {
    /// The next stage, and the stream again unless that was the last.
    async fn next(mut self) -> (Stage, Option<Self>) {
        tokio::select! {
            biased;
            ended = &mut self.write => return (outcome(ended), None),
            Ok(()) = self.position.changed() => {}
            () = sleep(POLL_INTERVAL) => {}
        }
        // Whoever has lost the right learns no more than `/v1/changes` would tell them.
        let Ok(rights) = self.api.judge(&self.caller, Need::Change) else {
            return (outcome(self.write.await), None);
        };
        let position = *self.position.borrow();
        let Some(position) = position else { return (Stage::Committing, Some(self)) };
        let mut spread = self.api.spread(position).await;
        spread.waiting_for.retain(|_| rights.confinement().is_none());
        (Stage::Committed(spread), Some(self))
    }
}

fn outcome(ended: Result<Result<ChangesReply, Problem>, tokio::task::JoinError>) -> Stage {
    let ended = ended.unwrap_or_else(|error| Err(Problem::unknown(ProblemKind::Internal, error)));
    ended.map(Box::new).map_or_else(Stage::Failed, Stage::InForce)
}

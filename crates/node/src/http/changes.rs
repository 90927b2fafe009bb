//! `POST /v1/changes`: makes changes, and replies once they are in force.

use std::time::Instant;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{Problem, ProblemKind, WriteReply, WriteRequest};
use inforce_http::{Failures, Held};
use inforce_ledger::Outcome;
use inforce_protocol::{Census, Position};
use inforce_rights::Need;
use tokio::task::spawn_blocking;

use super::auth::Caller;
use super::problems::unavailable;
use super::{Api, Shared};
use crate::write::Proposal;

/// Make changes, all at one position or not at all
///
/// The reply comes once they are in force: from then on, every check on every server reflects them
/// or is refused. After a failure whose `outcome` is `unknown`, send the same request again.
#[utoipa::path(
    post,
    path = "/v1/changes",
    request_body = WriteRequest,
    responses((status = OK, description = "In force everywhere.", body = WriteReply), Failures)
)]
pub(super) async fn write(
    State(api): Shared,
    caller: Caller,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    let arrived = Instant::now();
    let (proposal, _memory) = api.receive(caller, body).await?;
    api.commit(proposal, arrived, |_| ()).await.map(Json)
}

impl Api {
    /// Reads a request for changes, if the caller may make any.
    pub(super) async fn receive(
        &self,
        caller: Caller,
        body: Body,
    ) -> Result<(Proposal, Held), Problem> {
        let rights = self.admit(&caller, Need::Change).await?;
        let writer = self.node.writer.clone();
        let encode = move |request: WriteRequest| {
            Ok(Proposal::write(&writer, (&caller.0, &rights), &request))
        };
        self.bodies.json_into(body, encode).await
    }

    /// Returns once the proposal is in force. `committed` is told its position before that.
    pub(super) async fn commit(
        &self,
        proposal: Proposal,
        arrived: Instant,
        committed: impl FnOnce(Position),
    ) -> Result<WriteReply, Problem> {
        let (outcome, token, census) = self.node.writer.write(proposal.clone(), committed).await?;
        match outcome? {
            Outcome::Applied | Outcome::Repeated { .. } => {}
            Outcome::IdConflict => {
                let detail = "this id was used before, for other changes or preconditions";
                return Err(Problem::new(ProblemKind::IdReused, detail));
            }
            Outcome::PreconditionFailed { index } => {
                let detail = format!("precondition {index} does not hold");
                return Err(Problem::new(ProblemKind::PreconditionFailed, detail));
            }
            Outcome::Refused(objection) => {
                let explained = spawn_blocking(move || proposal.explain(objection)).await;
                return Err(explained.unwrap_or_else(unavailable));
            }
        }
        let waited = arrived.elapsed();
        self.metrics.written(waited, census);
        let (Census { caches, fenced }, waited_ms) = (census, waited.as_millis() as u64);
        Ok(WriteReply { position: token.position, token, waited_ms, caches, fenced })
    }
}

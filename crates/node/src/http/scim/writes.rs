//! SCIM writes: create, replace, patch and delete users and groups.
//!
//! A provider may never send a failed request again. So if a request fails, the node proposes the
//! part of it that removes somebody by itself, and goes on doing so through an election. What gives
//! access is proposed only once.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::LOCATION;
use axum::response::IntoResponse;
use inforce_api::{Outcome, Problem, ProblemKind};
use inforce_protocol::Position;
use inforce_scim::{Error, Id, Kind, Object, Operation, Resource, Revision, Unreadable};
use inforce_state::provision::{Answer, Progress};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Documents, Failure, Reply, Scim, Target, document};
use crate::http::{Api, Shared};
use crate::write::Proposal;

/// How long a node goes on proposing a removal: enough for several elections.
const PERSISTENCE: Duration = Duration::from_secs(10);

const PAUSE: Duration = Duration::from_millis(250);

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
    let created = submit(&api, &scim, body, id, Revision::of_document, Operation::Create).await?;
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
    submit(&api, &scim, body, scim.target.id()?, Revision::of_replacement, Operation::Revise).await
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
    submit(&api, &scim, body, scim.target.id()?, Revision::of_patch, Operation::Revise).await
}

/// SCIM: delete a user or a group, and all that it holds
#[utoipa::path(delete, path = "/{endpoint}/{id}", params(Target), responses(Documents))]
pub(super) async fn delete_resource(State(api): Shared, scim: Scim) -> Reply {
    let delete = Operation::Delete(scim.target.id()?);
    let arrived = scim.arrival.applied;
    let proposal = Proposal::provision(&api.node.writer, &scim.caller.0, &delete, arrived);
    Submission { api: &api, scim: &scim, arrived }.carry_out(delete, proposal).await
}

async fn submit(
    api: &Api,
    scim: &Scim,
    body: Body,
    id: Id,
    read: fn(Kind, &Object) -> Result<Revision, Unreadable>,
    operation: fn(Id, Revision) -> Operation,
) -> Reply {
    let arrived = api.arrivals.position(scim.arrival, api.node.reader.read_index()).await;
    let submission = Submission { api, scim, arrived };
    let writer = api.node.writer.clone();
    let actor = scim.caller.0.clone();
    let encode = move |revision| {
        let operation = operation(id, revision);
        (Proposal::provision(&writer, &actor, &operation, arrived), operation)
    };
    let encoded = api.documents.json_into(body, move |it| Ok(read(id.kind(), &it).map(encode)));
    let (proposal, operation) = match encoded.await? {
        Ok(encoded) => encoded,
        Err(Unreadable { error, removals: None }) => return Err(error.into()),
        Err(Unreadable { error, removals: Some(removals) }) => {
            submission.insist(Operation::Revise(id, *removals)).await?;
            return Err(error.into());
        }
    };
    submission.carry_out(operation, proposal).await
}

/// A request on its way to the log.
struct Submission<'a> {
    api: &'a Api,
    scim: &'a Scim,
    /// See [`inforce_scim::LogEntry::arrived`].
    arrived: Position,
}

impl Submission<'_> {
    async fn carry_out(&self, operation: Operation, proposal: Proposal) -> Reply {
        let error = match self.commit(proposal).await.unwrap_or_else(|it| Err(it.into())) {
            Ok(resource) => return self.show(resource),
            Err(Error::NotFound) => return Err(Error::NotFound.into()),
            Err(error) => error,
        };
        let only_removes = operation.only_removes();
        let may_add = !operation.is_protective();
        let Some(removals) = off_thread(move || operation.removals()).await else {
            return Err(Failure::not_to_repeat(error));
        };
        let may_have_applied = match &error {
            Error::Problem(problem)
                if is_denial(problem) && !self.api.may_only_remove(&self.scim.caller) =>
            {
                return Err(error.into());
            }
            Error::Problem(problem) => problem.outcome == Outcome::Unknown,
            _ => false,
        };
        let is_deletion = matches!(removals, Operation::Delete(_));
        match self.insist(removals).await {
            Ok(resource) if only_removes => self.show(resource),
            Err(Error::NotFound) if is_deletion && may_have_applied => self.show(None),
            Ok(_) if may_add => Err(Failure::not_to_repeat(error)),
            Err(Error::Problem(passing)) if passing.kind.is_retryable() => Err(passing.into()),
            _ => Err(error.into()),
        }
    }

    /// Proposes `removals` until the log has decided on them, or the time is up.
    async fn insist(&self, removals: Operation) -> Result<Option<Resource>, Error> {
        let began = Instant::now();
        let writer = self.api.node.writer.clone();
        let actor = self.scim.caller.0.clone();
        let arrived = self.arrived;
        // Each attempt needs an idempotency key of its own, since the log keeps no reply to repeat.
        let encode = Arc::new(move || Proposal::provision(&writer, &actor, &removals, arrived));
        loop {
            let encode = encode.clone();
            match self.commit(off_thread(move || encode()).await).await {
                Ok(decided) => return decided,
                Err(problem) if self.is_hopeless(&problem) || began.elapsed() > PERSISTENCE => {
                    return Err(problem.into());
                }
                Err(_) => sleep(PAUSE).await,
            }
        }
    }

    fn is_hopeless(&self, problem: &Problem) -> bool {
        problem.kind == ProblemKind::Overloaded || self.api.node.writer.is_off_the_roster()
    }

    /// What the log has decided, if it has. An error waits to be in force too: a provider takes a 404
    /// to mean that the user is gone.
    async fn commit(&self, proposal: Proposal) -> Result<Result<Option<Resource>, Error>, Problem> {
        let proposed = Instant::now();
        loop {
            let mut committed_at = proposed;
            let note = |_: &Answer, _| {
                committed_at = Instant::now();
                true
            };
            let (answer, position, census) =
                self.api.node.writer.commit(proposal.clone(), note).await?;
            if let Some(resource) = proposal.follows_up
                && !matches!(answer, Ok(Ok(Progress::Partial)))
            {
                let entries = self.api.leases.provisions_upto(resource, position);
                self.api.close_sessions_unseen(&entries, committed_at).await;
            }
            match answer.unwrap_or_else(|refusal| Err(Problem::from(refusal).into())) {
                Ok(Progress::Partial) => {}
                Ok(Progress::Done(resource)) => {
                    self.api.metrics.written(proposed.elapsed(), census);
                    proposal.stopwatch.sessions_closed();
                    self.api.time(&proposal, proposed, position);
                    return Ok(Ok(resource));
                }
                Err(error) => return Ok(Err(error)),
            }
        }
    }

    fn show(&self, resource: Option<Resource>) -> Reply {
        Ok(match resource {
            Some(resource) => document(StatusCode::OK, self.scim.view.show(&resource)),
            None => StatusCode::NO_CONTENT.into_response(),
        })
    }
}

fn is_denial(problem: &Problem) -> bool {
    matches!(problem.kind, ProblemKind::Unauthenticated | ProblemKind::Forbidden)
}

/// A request may list 250,000 members.
async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.expect("a panic stops the node")
}

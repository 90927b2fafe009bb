//! `POST /v1/changes`: makes changes, and replies once they are in force.

mod closing;
mod sessions;
mod verdicts;

use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{Change, ChangesReply, HoldsReceipt, Problem, Rights, WriteReply, WriteRequest};
use inforce_http::Failures;
use inforce_index::UsualPriority;
use inforce_ledger::{Op, Outcome};
use inforce_protocol::{Census, Position, Token, Version};
use inforce_rights::{Need, Refusal};
use inforce_state::command::FirstSent;
use serde::{Deserialize, Deserializer};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use self::sessions::Sessions;
use super::age::Sent;
use super::auth::Caller;
use super::origin::SameHistory;
use super::owners::may_see_fleet;
use super::problems::unavailable;
use super::{Api, Shared};
use crate::leases::HOLDS_TIMEOUT;
use crate::write::Proposal;
use crate::write::dry_run::Trial;

/// Other nodes can put a write in force while this one lags. Its client then waits this long for a receipt.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(250);

/// How long a model waits, each time, for the tuples that it follows to be copied. After the last,
/// its client is told to send it again.
const COPY_PAUSES_MS: [u64; 6] = [75, 150, 300, 600, 1_000, 1_000];

/// About 30,000 changes. A burst of revocations is shorter.
const LARGE_BODY_BYTES: usize = 2 << 20;

/// Make changes, all at one position or not at all
///
/// The reply comes once they are in force: from then on, every check on every server reflects them
/// or is refused. After a failure whose `outcome` is `unknown`, send the same request again,
/// within 1 hour and with the seconds since its first attempt in the header `Inforce-Age`.
/// The reply is a receipt that says what the changes did, and its `verdict` says whether they took
/// away all that they were meant to. `dry_run` gives the receipt alone. Both need the right `read`.
/// With the header `Inforce-Origin`, the changes apply only in that history of the cluster.
#[utoipa::path(
    post,
    path = "/v1/changes",
    request_body = WriteRequest,
    responses((status = OK, description = "In force everywhere.", body = ChangesReply), Failures)
)]
pub(super) async fn write(
    State(api): Shared,
    caller: Caller,
    Sent(first_sent): Sent,
    _: SameHistory,
    body: Body,
) -> Result<Json<ChangesReply>, Problem> {
    let arrived = Instant::now();
    let (proposal, is_dry_run) = api.receive(&caller, first_sent, body).await?;
    if is_dry_run {
        return Box::pin(api.dry_run(&caller, proposal, arrived)).await.map(Json);
    }
    api.commit_with_receipt(&caller, proposal.unwatched(), arrived, |_| ()).await.map(Json)
}

/// A proposal that may not go to the log before it has been [vetted](Api::vet).
pub(super) struct Draft {
    proposal: Proposal,
    model: Option<Box<Change>>,
}

/// A large request, which is parsed and encoded without the node's raised priority. That would take
/// the CPU from the one that is in the log, which every expiry and write waits for.
struct LowPriorityRequest {
    request: WriteRequest,
    _priority: UsualPriority,
}

impl<'de> Deserialize<'de> for LowPriorityRequest {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let _priority = UsualPriority::take();
        Ok(Self { request: WriteRequest::deserialize(from)?, _priority })
    }
}

impl Api {
    /// Reads a request for changes, if the caller may make any, and says whether it is a dry run.
    pub(super) async fn receive(
        &self,
        caller: &Caller,
        first_sent: FirstSent,
        body: Body,
    ) -> Result<(Proposal, bool), Problem> {
        let encode = self.encoder(caller, first_sent).await?;
        let encode = move |request: WriteRequest| {
            Ok((encode(&request)?, request.dry_run.then_some(request.changes)))
        };
        let bytes = self.bodies.bytes(body).await?;
        let (draft, tried) = if bytes.len() > LARGE_BODY_BYTES {
            let parse = async {
                self.node.writer.await_recovery().await?;
                self.bodies.parse_into(bytes, |it: LowPriorityRequest| encode(it.request)).await
            };
            Box::pin(parse).await?
        } else {
            self.bodies.parse_into(bytes, encode).await?
        };
        let is_dry_run = tried.inspect(super::request_log::note_question).is_some();
        Ok((self.vet(caller, draft).await?, is_dry_run))
    }

    /// Checks the types of a draft's model, if it has one, for a caller who may write it.
    ///
    /// Anybody else is refused here. Left to the log, an unchecked model would apply if its sender
    /// had gained the right by then.
    pub(super) async fn vet(&self, caller: &Caller, draft: Draft) -> Result<Proposal, Problem> {
        if let Some(model) = draft.model {
            Box::pin(self.vet_model(caller, *model)).await?;
        }
        Ok(draft.proposal)
    }

    async fn vet_model(&self, caller: &Caller, model: Change) -> Result<(), Problem> {
        let may_model = |it: Rights| it.change || !it.own_stores.is_empty();
        let may_write = may_model(self.admit(caller, Need::Change).await?)
            || may_model(self.admit_afresh(caller, Need::Change).await?);
        if !may_write {
            return Err(Refusal::OutOfScope("change 0".to_owned()).into());
        }
        self.models.run(move || inforce_ledger::type_check(&[model])).await?
    }

    /// What makes a draft of the caller's request, if the caller may make any changes.
    pub(super) async fn encoder(
        &self,
        caller: &Caller,
        first_sent: FirstSent,
    ) -> Result<impl FnOnce(&WriteRequest) -> Result<Draft, Problem> + use<>, Problem> {
        self.admit(caller, Need::Change).await?;
        let writer = self.node.writer.clone();
        let actor = caller.0.clone();
        let has_sources = self.node.credentials.cluster_version() >= Version::FOURTH;
        let keeps_marks = self.keeps_marks();
        Ok(move |request: &WriteRequest| {
            // V1: a node of release 0.3 could not read the entry.
            let is_of_source = |it| matches!(Op::from(it), Op::Source { .. });
            if !has_sources && request.changes.iter().any(is_of_source) {
                return Err(unavailable("sources need every node and relay to run release 0.4"));
            }
            let has_mark = |it: &Change| matches!(it, Change::AdvanceSource { mark: Some(_), .. });
            if !keeps_marks && request.changes.iter().any(has_mark) {
                return Err(unavailable("a mark needs every node and relay to run release 0.5"));
            }
            // The log refuses a model that does not come alone.
            let model = match &request.changes[..] {
                [model @ Change::WriteModel { .. }] => Some(model.clone().into()),
                _ => None,
            };
            let proposal = Proposal::write(&writer, &actor, request, first_sent);
            Ok(Draft { proposal, model })
        })
    }

    /// Returns once the proposal is in force. `committed` is told its position before that.
    pub(super) async fn commit(
        &self,
        proposal: Proposal,
        arrived: Instant,
        committed: impl FnOnce(Position),
    ) -> Result<WriteReply, Problem> {
        let reply = self.put_in_force(proposal.clone(), arrived, committed).await?;
        self.time(&proposal, arrived, reply.position);
        Ok(reply)
    }

    /// The same, with the stopwatch still running.
    async fn put_in_force(
        &self,
        proposal: Proposal,
        arrived: Instant,
        committed: impl FnOnce(Position),
    ) -> Result<WriteReply, Problem> {
        let mut committed = Some(committed);
        let mut committed_at = arrived;
        let mut pauses = COPY_PAUSES_MS.into_iter();
        let (outcome, token, census) = loop {
            let tell = |position| {
                committed_at = Instant::now();
                committed.take().into_iter().for_each(|tell| tell(position));
            };
            let written = self.node.writer.write(proposal.clone(), tell).await?;
            match (&written.0, pauses.next()) {
                (Ok(outcome), Some(pause)) if outcome.must_wait() => {
                    Box::pin(sleep(Duration::from_millis(pause))).await;
                }
                _ => break written,
            }
        };
        // L6: a retry has yet to wait for the holds of the first attempt's position.
        if let Ok(Outcome::Repeated { first }) = outcome {
            self.leases.await_holds(first, (committed_at + HOLDS_TIMEOUT).into()).await;
        }
        proposal.stopwatch.sessions_closed();
        accept(outcome?, proposal).await?;
        self.metrics.written(arrived.elapsed(), census);
        Ok(in_force(token, census, arrived))
    }

    /// The same, with the receipt of the attempt that applied.
    pub(super) async fn commit_with_receipt(
        &self,
        caller: &Caller,
        proposal: Proposal,
        arrived: Instant,
        committed: impl FnOnce(Position),
    ) -> Result<ChangesReply, Problem> {
        let mut latest = Position::ZERO;
        let mut committed_at = arrived;
        let note = |position| {
            latest = position;
            committed_at = Instant::now();
            committed(position);
        };
        let write = self.put_in_force(proposal.clone(), arrived, note).await?;
        let holds_until = (committed_at + HOLDS_TIMEOUT).into();
        let closed = self.leases.await_holds(write.position, holds_until).await;
        // Through a retry's own position, so that the caller's rights are no older than that.
        let has_caught_up = self.node.reader.rights.progress().0 >= latest || {
            let applied = timeout(RECEIPT_TIMEOUT, self.node.reader.apply_through(latest));
            matches!(Box::pin(applied).await, Ok(Ok(())))
        };
        let rights = self.judge(caller, Need::Read);
        let receipt = if has_caught_up && rights.is_ok() {
            self.node.receipts.get(write.position).await
        } else {
            None
        };
        // An owner gets none for a request that goes beyond their stores.
        let redacted = rights.map_or(true, |it| it.confinement().is_some() && receipt.is_none());
        let waited_ms = arrived.elapsed().as_millis() as u64;
        let write = WriteReply { waited_ms, ..write };
        let reply = self.reply(write, receipt, &proposal, has_caught_up).await;
        // A node that has forgotten a receipt may have forgotten its holds.
        let is_sure = reply.receipt.is_some() && closed.is_some_and(|it| !it.is_unsure);
        let is_known = |it: &HoldsReceipt| is_sure || *it != HoldsReceipt::default();
        let reply = match closed {
            Some(closed) => {
                let Sessions { holds, are_at_stake } =
                    self.sessions(closed, &proposal, write.position).await;
                if is_known(&holds) { reply.with_holds(holds, are_at_stake) } else { reply }
            }
            None => reply.with_unknown_holds(),
        };
        let holds = reply.holds.filter(|_| !redacted);
        let created = proposal.created(write.position);
        let mut timing = self.time(&proposal, arrived, write.position);
        timing.waited_for.retain(|_| {
            has_caught_up && self.judge(caller, Need::Nothing).is_ok_and(|it| may_see_fleet(&it))
        });
        Ok(ChangesReply { created, redacted, holds, timing: Some(timing), ..reply })
    }

    /// A dry run is a question, and even its refusal is an answer. So it needs the right `read`.
    async fn dry_run(
        &self,
        caller: &Caller,
        proposal: Proposal,
        arrived: Instant,
    ) -> Result<ChangesReply, Problem> {
        self.admit(caller, Need::Read).await?;
        let tried = self.node.writer.dry_run(proposal.clone(), &self.node.reader).await;
        let Trial { outcome, baseline, unix_ms, token, census } = tried.map_err(unavailable)?;
        // The trial has brought this node's rights up to date.
        self.judge(caller, Need::Read)?;
        let baseline = baseline.ok_or(Refusal::Lacks("read".into()))?;
        let outcome = outcome?;
        accept(outcome, proposal.clone()).await?;
        let receipt = if let Outcome::Repeated { first } = outcome {
            self.node.receipts.get(first).await
        } else {
            let tried = proposal.clone();
            let work = move || baseline.receipt(&tried.request().changes, unix_ms);
            Some(self.questions.run(work).await?)
        };
        let reply = self.reply(in_force(token, census, arrived), receipt, &proposal, true).await;
        Ok(ChangesReply { dry_run: true, ..reply })
    }
}

/// Turns an outcome that applies nothing, now or before, into its problem.
async fn accept(outcome: Outcome, proposal: Proposal) -> Result<(), Problem> {
    match outcome {
        Outcome::Applied | Outcome::Repeated { .. } => Ok(()),
        _ => {
            let explain = move || outcome.accept(&proposal.request().changes);
            spawn_blocking(explain).await.map_err(unavailable)?
        }
    }
}

fn in_force(token: Token, Census { caches, fenced }: Census, arrived: Instant) -> WriteReply {
    let waited_ms = arrived.elapsed().as_millis() as u64;
    WriteReply { position: token.position, token, waited_ms, caches, fenced }
}

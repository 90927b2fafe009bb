//! Applies a SCIM operation from the identity provider, judged at its own position. The ledger, the
//! caches and the audit trail see the result as an ordinary write.

use std::io;

use bytes::Bytes;
use inforce_api::AuditOutcome;
use inforce_audit::{Event, EventKind};
use inforce_ledger::{Op, Outcome, Request};
use inforce_rights::{Context, Need, Refusal};
use inforce_scim::{Error, LogEntry, Operation, Provisioned, Resource, Staff};
use serde::{Deserialize, Serialize};

use super::command::{Edition, Provision};
use super::{At, Consequences, State};

/// What became of an operation, if its actor had the right.
pub type Answer = Result<Result<Progress, Error>, Refusal>;

/// How far an operation has come.
#[derive(Serialize, Deserialize)]
pub enum Progress {
    /// What to reply with.
    Done(Option<Resource>),
    /// It has taken some members out of a huge group, or the directory has had to catch up with a
    /// large request first. The same command must be logged again.
    Partial,
}

impl State {
    /// What an operation comes to, and whether its actor may only remove. Nothing changes yet.
    fn judge_provision(
        &self,
        at @ At { position, unix_ms, .. }: At,
        Provision { actor, arrived, .. }: &Provision,
        operation: &Operation,
    ) -> (Result<Result<Provisioned, Error>, Refusal>, bool) {
        let locked_out = &|it: &str| self.directory.locks_out(it, |it| self.ledger.locks_out(it));
        let context = Context { now_ms: unix_ms, locked_out };
        let admitted = self.administrators.admit(actor, Need::Provision, context);
        let only_removes = admitted.is_err()
            && self.applied_rights().may_only_remove(actor, unix_ms)
            && at.edition != Edition::First;
        let apply = |operation: &Operation, sender_may_change| {
            let part = self.mode.admit_operation(actor.credential, operation)?;
            let ignores_case = at.edition != Edition::First;
            let entry =
                LogEntry { arrived: *arrived, position, unix_ms, sender_may_change, ignores_case };
            let apply = |it: &_| {
                self.with_staff(|staff| self.directory.apply(it, &self.ledger, staff, entry))
            };
            self.within_ceiling(at.edition, part.as_ref().unwrap_or(operation), apply)
        };
        let judged = match admitted {
            Ok(rights) => {
                self.admit_provisioner(actor).and_then(|()| apply(operation, rights.change))
            }
            Err(_) if only_removes && operation.only_removes() => apply(operation, false),
            Err(_) if only_removes => (operation.deactivation())
                .ok_or_else(|| Refusal::Unidentified(actor.name.to_string()))
                .and_then(|it| apply(&it, false)),
            Err(refusal) => Err(refusal),
        };
        (judged, only_removes)
    }

    /// Carries out an operation, and returns its [`Answer`]. There is none if the fuel runs out.
    pub(crate) fn provision(
        &mut self,
        at @ At { position, unix_ms, .. }: At,
        provision @ Provision { actor, id, in_force, .. }: &Provision,
        operation: &Operation,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        if self.is_directory_behind() {
            consequences.work += self.ledger.take_fuel();
            self.sweep_stage(at, consequences)?;
            return encode(&Ok(Ok(Progress::Partial)));
        }
        let Consequences { delta, news, .. } = consequences;
        let (judged, only_removes) = self.judge_provision(at, provision, operation);
        if self.ledger.is_out_of_fuel() {
            return Ok(Bytes::new());
        }
        let reason = operation.reason();
        // Only the last part takes the command's own idempotency key.
        let is_partial = matches!(judged, Ok(Ok(Provisioned { is_partial: true, .. })));
        let id = if is_partial { format!("{id}-{position}") } else { id.to_string() };
        let mut request = Request {
            id: &id,
            actor: &actor.name,
            reason: Some(&reason),
            preconditions: Vec::new(),
            changes: Vec::new(),
        };
        let outcome = match &judged {
            Ok(Ok(Provisioned { directory, changes, .. })) => {
                request.changes = changes.iter().map(Op::from).collect();
                if !self.ledger.pay_for(changes.len()) {
                    return Ok(Bytes::new());
                }
                // A rename writes grants and blocks again, with their expiries.
                let applied =
                    self.ledger.apply_with(position, at.witnessed_ms(), &request, None, |_| ());
                let Some((outcome, effect)) = applied.map_err(io::Error::other)? else {
                    return Ok(Bytes::new());
                };
                if outcome != Outcome::Applied {
                    return encode(&Err(Refusal::IdReused));
                }
                let (Operation::Create(id, _) | Operation::Revise(id, _) | Operation::Delete(id)) =
                    *operation;
                let names = [&self.directory, directory].map(|it| it.subject(id));
                if names[0] != names[1] {
                    names.into_iter().flatten().for_each(|it| self.ledger.touch_in_directory(it));
                }
                self.replace_directory(directory.clone(), (!only_removes).then_some(&actor.name));
                delta.merge(effect);
                AuditOutcome::Applied
            }
            Ok(Err(_)) => AuditOutcome::Rejected,
            Err(refusal) => refusal.outcome(),
        };
        if outcome != AuditOutcome::Applied {
            self.ledger.pass(position);
        }
        let kind = EventKind::Write(request.encode().into(), self.ledger.take_effects());
        let in_force = *in_force;
        let api_token = self.administrators.token(actor.credential);
        news.push(Event { position, unix_ms, in_force, outcome, kind, api_token }.into());
        let progress = |it: Provisioned| {
            if is_partial { Progress::Partial } else { Progress::Done(it.resource) }
        };
        encode(&judged.map(|applied| applied.map(progress)))
    }

    pub(super) fn with_staff<T>(&self, work: impl FnOnce(Staff<'_>) -> T) -> T {
        work(Staff {
            is_administrator: &|it| self.administrators.contains(it),
            may_provision: &|it| self.administrators.rights(it).is_some_and(|it| it.provision),
        })
    }

    /// In a full state or directory a deletion still applies, and so does a deactivation, if need be without the
    /// rest of its request.
    fn within_ceiling(
        &self,
        edition: Edition,
        operation: &Operation,
        apply: impl Fn(&Operation) -> Result<Provisioned, Error>,
    ) -> Result<Result<Provisioned, Error>, Refusal> {
        let whole = apply(operation);
        let is_deletion = matches!(operation, Operation::Delete(_));
        if let Ok(provisioned) = &whole
            && !is_deletion
            && let Err(refusal) = self.admit_provisioned(edition, operation, provisioned)
        {
            return operation.deactivation().map(|alone| apply(&alone)).ok_or(refusal);
        }
        Ok(whole)
    }
}

fn encode(answer: &Answer) -> io::Result<Bytes> {
    postcard::to_stdvec(answer).map(Bytes::from).map_err(io::Error::other)
}

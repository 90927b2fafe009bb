//! Applies a SCIM operation from the identity provider, judged at its own position. The ledger, the
//! caches and the audit trail see the result as an ordinary write.

use std::io;

use bytes::Bytes;
use inforce_api::{AuditOutcome, Rights};
use inforce_audit::{Event, EventKind};
use inforce_ledger::{Op, Outcome, Request};
use inforce_rights::{Actor, Context, Need, Refusal};
use inforce_scim::{Directory, Error, LogEntry, Operation, Provisioned, Resource, Staff};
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
    /// It has taken some members out of a huge group. The same command must be logged again.
    Partial,
}

/// What an operation comes to. Nothing has changed yet.
pub(crate) struct Judged<'a> {
    actor: &'a str,
    /// Those of the write that it stands for.
    id: String,
    reason: String,
    result: Result<Result<Provisioned, Error>, Refusal>,
}

impl Judged<'_> {
    fn provisioned(&self) -> Option<&Provisioned> {
        self.result.as_ref().ok()?.as_ref().ok()
    }

    /// The write that it stands for, which has no changes unless it applies.
    pub(crate) fn request(&self) -> Request<'_> {
        let Self { actor, id, reason, .. } = self;
        let changes = self.provisioned().map_or(&[][..], |it| &it.changes);
        let changes = changes.iter().map(Op::from).collect();
        Request { id, actor, reason: Some(reason), preconditions: Vec::new(), changes }
    }

    /// The directory that it leaves, if it applies.
    pub(crate) fn directory(&self) -> Option<&Directory> {
        self.provisioned().map(|it| &it.directory)
    }

    pub(crate) fn outcome(&self) -> AuditOutcome {
        match &self.result {
            Ok(Ok(_)) => AuditOutcome::Applied,
            Ok(Err(_)) => AuditOutcome::Rejected,
            Err(refusal) => refusal.outcome(),
        }
    }

    pub(crate) fn answer(&self, with_resource: bool) -> Answer {
        Ok(match self.result.as_ref().map_err(Refusal::clone)? {
            Ok(Provisioned { is_partial: true, .. }) => Ok(Progress::Partial),
            Ok(it) => Ok(Progress::Done(it.resource.as_ref().filter(|_| with_resource).cloned())),
            Err(error) => Err(error.clone()),
        })
    }
}

impl State {
    /// The rights of `actor`, and whether it may remove people although it is refused.
    pub(crate) fn admit_sender_of_provision(
        &self,
        at @ At { unix_ms, .. }: At,
        actor: &Actor,
    ) -> (Result<&Rights, Refusal>, bool) {
        let locked_out = &|it: &str| self.directory.locks_out(it, |it| self.ledger.locks_out(it));
        let context = Context { now_ms: unix_ms, locked_out };
        let admitted = self.administrators.admit(actor, Need::Provision, context);
        let only_removes = admitted.is_err()
            && self.applied_rights().may_only_remove(actor, unix_ms)
            && at.edition != Edition::First;
        (admitted, only_removes)
    }

    pub(crate) fn judge_provision<'a>(
        &self,
        at @ At { position, unix_ms, .. }: At,
        Provision { actor, id, arrived, .. }: &'a Provision,
        operation: &Operation,
    ) -> Judged<'a> {
        let (admitted, only_removes) = self.admit_sender_of_provision(at, actor);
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
        let mut result = match admitted {
            Ok(rights) => {
                self.admit_provisioner(actor).and_then(|()| apply(operation, rights.change))
            }
            Err(_) if only_removes && operation.only_removes() => apply(operation, false),
            Err(_) if only_removes => (operation.deactivation())
                .ok_or_else(|| Refusal::Unidentified(actor.name.to_string()))
                .and_then(|it| apply(&it, false)),
            Err(refusal) => Err(refusal),
        };
        match self.declined::<Answer>(at) {
            Some(Err(refusal)) => result = Err(refusal),
            Some(Ok(Err(error))) => result = Ok(Err(error)),
            Some(Ok(Ok(_))) | None => {}
        }
        let mut id = id.to_string();
        if let Ok(Ok(Provisioned { directory, is_partial, .. })) = &mut result {
            // One who may only remove people is to stay so.
            if !only_removes && self.administrators.contains(&actor.name) {
                directory.note_sender(&actor.name, &self.directory);
            }
            self.match_administrators(directory);
            // Only the last part takes the command's own idempotency key.
            if *is_partial {
                id = format!("{id}-{position}");
            }
        }
        Judged { actor: &actor.name, id, reason: operation.reason(), result }
    }

    /// Carries out an operation, and returns its [`Answer`]. There is none if the fuel runs out.
    pub(crate) fn provision(
        &mut self,
        at @ At { position, unix_ms, .. }: At,
        provision @ Provision { actor, in_force, .. }: &Provision,
        operation: &Operation,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        if self.is_directory_behind() {
            consequences.work += self.ledger.take_fuel();
            self.sweep_stage(at, consequences)?;
            return Ok(encode_answer(&Ok(Ok(Progress::Partial))));
        }
        let judged = self.judge_provision(at, provision, operation);
        if self.ledger.is_out_of_fuel() {
            return Ok(Bytes::new());
        }
        let request = judged.request();
        if let Some(directory) = judged.directory() {
            if at.edition < Edition::Third && !self.ledger.pay_for(request.changes.len()) {
                return Ok(Bytes::new());
            }
            // A rename writes grants and blocks again, with their expiries.
            let applied = self.ledger.with_new_people(self.new_people(directory), |ledger| {
                ledger.apply_with(position, at.witnessed_ms(), &request, None, |_| ())
            });
            match applied.map_err(io::Error::other)? {
                Some((Outcome::Applied, delta)) => consequences.delta.merge(delta),
                Some(_) => return Ok(encode_answer(&Err(Refusal::IdReused))),
                None => return Ok(Bytes::new()),
            }
            self.ledger.succeed(directory.successions_since(&self.directory));
            self.directory = directory.clone();
        } else {
            self.ledger.pass(position);
        }
        let kind = EventKind::Write(request.encode().into(), self.ledger.take_effects());
        let in_force = *in_force;
        let outcome = judged.outcome();
        let api_token = self.administrators.token(actor.credential);
        consequences.news.push(
            Event {
                position,
                unix_ms,
                doubt_ms: at.doubt_ms(),
                in_force,
                outcome,
                kind,
                api_token,
            }
            .into(),
        );
        Ok(encode_answer(&judged.answer(true)))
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

pub(crate) fn encode_answer(answer: &Answer) -> Bytes {
    postcard::to_stdvec(answer).expect("answers suit postcard").into()
}

//! The last entry of a stage, which decides its request and makes all that was staged count.

use std::io;

use bytes::Bytes;
use inforce_api::{AuditOutcome, Name};
use inforce_audit::{Event, EventKind};
use inforce_ledger::{Ending, Ledger, Outcome, Request};
use inforce_rights::{Actor, Context, Credential, Need, Refusal};
use serde::{Deserialize, Serialize};

use super::Verdict;
use super::follow::Late;
use crate::command::{Command, FirstSent};
use crate::execute::{audited, unreadable};
use crate::provision::encode_answer;
use crate::{At, Consequences, State};

/// What a commit needs to know of its plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conclusion {
    pub(crate) fingerprint: u64,
    /// The time by which the plan took grants to have ended.
    pub(crate) planned_ms: u64,
    pub(crate) ending: Ending,
    pub(crate) judgement: Judgement,
}

/// The order of the variants is part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Judgement {
    Write {
        /// There is none if the request's key had been used, and so nothing was planned.
        verdict: Option<Verdict>,
        has_tuples: bool,
    },
    Provision {
        outcome: AuditOutcome,
        /// Without its resource, which may list any number of members. The job has that.
        answer: Bytes,
    },
}

/// The request that a commit decides.
struct Commit<'a> {
    at: At,
    conclusion: &'a Conclusion,
    hears_late: bool,
    encoded: &'a Bytes,
    /// Without its changes.
    request: Request<'a>,
}

/// What has become of it.
struct Decision {
    reply: Bytes,
    /// What the audit trail records: the outcome, and the request.
    record: Option<(AuditOutcome, Bytes)>,
}

impl State {
    /// The reply is empty if the job must start again. The directory `hears_late` of the memberships in
    /// a request that release 0.2 staged.
    pub(crate) fn commit(
        &mut self,
        at @ At { position, unix_ms, .. }: At,
        conclusion: &Conclusion,
        hears_late: bool,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let entry = std::mem::take(&mut self.staged_entry).freeze();
        let (command, rest) = Command::decode(&entry).map_err(|it| unreadable(position, it))?;
        let (request, ..) =
            Request::without_changes(rest).map_err(|it| unreadable(position, it))?;
        let commit =
            Commit { at, conclusion, hears_late, encoded: &entry.slice_ref(rest), request };
        let before = self.usage();
        let api_token = command.credential().and_then(|it| self.administrators.token(it));
        let (decision, in_force) = match (command, &conclusion.judgement) {
            (
                Command::Write { credential, in_force, first_sent },
                Judgement::Write { verdict, .. },
            ) => {
                let sent = (credential, first_sent);
                (self.commit_write(&commit, sent, verdict.clone(), consequences)?, in_force)
            }
            (Command::Provision(it), Judgement::Provision { outcome, answer }) => {
                let planned = (*outcome, answer.clone());
                (self.commit_provision(&commit, &it.actor, planned, consequences)?, it.in_force)
            }
            _ => return Err(unreadable(position, "a commit does not fit what was staged")),
        };
        self.ledger.abort_stage();
        self.drop_staged_entry();
        if decision.reply.is_empty() {
            return Ok(decision.reply);
        }
        // A provider's short request can be a long write.
        let charged = self.staging.as_ref().map_or(0, |it| it.bytes as usize);
        self.charge_for_stage(rest.len().saturating_sub(charged), before, unix_ms);
        if let Some((outcome, request)) = decision.record {
            let effects = (outcome == AuditOutcome::Applied).then(|| self.ledger.take_effects());
            let kind = EventKind::Write(request, effects.unwrap_or_default());
            let event = Event {
                position,
                unix_ms,
                doubt_ms: at.doubt_ms(),
                in_force,
                outcome,
                kind,
                api_token,
            };
            consequences.news.push(event.into());
        }
        Ok(decision.reply)
    }

    fn commit_write(
        &mut self,
        commit @ Commit { at, conclusion, hears_late, encoded, request }: &Commit<'_>,
        (credential, first_sent): (Credential, Option<FirstSent>),
        verdict: Option<Verdict>,
        consequences: &mut Consequences,
    ) -> io::Result<Decision> {
        let heading = request.heading_with(conclusion.fingerprint);
        let first_outcome = self.ledger.recall(&heading);
        if verdict.is_none() && first_outcome.is_none() {
            // Its key has been forgotten meanwhile.
            return Ok(Decision { reply: Bytes::new(), record: None });
        }
        let first = Request::first_change_of(encoded);
        let verdict = (self.admit_age(first_sent))
            .and_then(|()| self.admit_again(credential, request.actor, at.unix_ms))
            .and(verdict.unwrap_or(Ok(None)))
            .map(|it| self.ledger.objection_to_advance(first.as_ref()).or(it))
            .map(|it| it.or_else(|| self.objection_to_repeat(encoded, conclusion.fingerprint)));
        let outcome = match (verdict, first_outcome) {
            (Err(refusal), _) => self.unless_applied(&heading, refusal),
            (Ok(_), Some(outcome)) => Ok(outcome),
            (Ok(Some(objection)), _) => {
                Ok(self.ledger.refuse_heading(at.position, &heading, objection))
            }
            (Ok(None), _) => Ok(self.apply_staged(commit, consequences)?),
        };
        if let Ok(outcome) = outcome {
            self.note_for_repeats(encoded, conclusion.fingerprint, outcome, at.position);
        }
        if outcome == Ok(Outcome::Applied) {
            self.ledger.follow_sources(first.as_ref());
            let has_tuples =
                matches!(conclusion.judgement, Judgement::Write { has_tuples: true, .. });
            let late =
                Late { is_root: credential == Credential::Root, has_memberships: *hears_late };
            self.begin_following(encoded, late, has_tuples, at.position)?;
        }
        let reply = postcard::to_stdvec(&outcome).map_err(io::Error::other)?.into();
        Ok(Decision { reply, record: audited(&outcome).map(|it| (it, Bytes::clone(encoded))) })
    }

    fn commit_provision(
        &mut self,
        commit: &Commit<'_>,
        actor: &Actor,
        (outcome, reply): (AuditOutcome, Bytes),
        consequences: &mut Consequences,
    ) -> io::Result<Decision> {
        let (admitted, only_removes) = self.admit_sender_of_provision(commit.at, actor);
        let refusal = match admitted.err().filter(|_| !only_removes) {
            Some(refusal) => refusal,
            _ if outcome != AuditOutcome::Applied
                || self.apply_staged(commit, consequences)? == Outcome::Applied =>
            {
                return Ok(Decision { reply, record: Some((outcome, commit.encoded.clone())) });
            }
            _ => Refusal::IdReused,
        };
        let record = (refusal != Refusal::IdReused)
            .then(|| (refusal.outcome(), commit.request.encode().into()));
        Ok(Decision { reply: encode_answer(&Err(refusal)), record })
    }

    /// Makes the staged edges and the staged directory count, unless the request's key or its
    /// preconditions forbid that.
    fn apply_staged(
        &mut self,
        Commit { at, conclusion, encoded, request, .. }: &Commit<'_>,
        consequences: &mut Consequences,
    ) -> io::Result<Outcome> {
        let Conclusion { fingerprint, planned_ms, ending, judgement } = conclusion;
        let heading = request.heading_with(*fingerprint);
        let unix_ms = at.witnessed_ms().max(*planned_ms);
        let receipts =
            consequences.receipts.as_ref().filter(|_| matches!(judgement, Judgement::Write { .. }));
        let mut fork = None;
        let keep = |it: &Ledger| fork = receipts.map(|_| it.fork(request.actor, request.id));
        let staged = self.staging.as_ref().and_then(|it| it.directory.as_ref());
        let provisioned = staged.filter(|_| matches!(judgement, Judgement::Provision { .. }));
        let people = provisioned.map(|it| self.new_people(it)).unwrap_or_default();
        let taking = self.ledger.taking(Request::changes_of(encoded), at.position);
        let committed = self.ledger.with_new_people(people, |ledger| {
            ledger.commit_stage(at.position, unix_ms, &heading, ending, keep)
        });
        let (outcome, delta) = committed.map_err(io::Error::other)?;
        consequences.delta.merge(delta);
        if outcome == Outcome::Applied {
            self.ledger.note_taken(taking);
        }
        if let Some((receipts, ledger)) = receipts.zip(fork) {
            receipts.begin_staged(at.position, unix_ms, encoded, self.fork_with(ledger));
        }
        let staged = self.staging.as_mut().and_then(|it| it.directory.as_mut());
        if let Some(staged) = staged.filter(|_| outcome == Outcome::Applied) {
            if matches!(judgement, Judgement::Provision { .. }) {
                self.ledger.give_up(staged.names_given_up(&self.directory));
                self.ledger.succeed(staged.successions_since(&self.directory));
            }
            std::mem::swap(&mut self.directory, staged);
        }
        Ok(outcome)
    }

    /// G4: a token can expire without any entry, so no plan can vouch for it.
    pub(crate) fn admit_again(
        &self,
        credential: Credential,
        actor: &str,
        now_ms: u64,
    ) -> Result<(), Refusal> {
        let name = Name::new(actor).map_err(|_| Refusal::Stranger(actor.to_owned()))?;
        let locked_out = &|it: &str| self.directory.locks_out(it, |it| self.ledger.locks_out(it));
        let context = Context { now_ms, locked_out };
        self.administrators.admit(&Actor { name, credential }, Need::Change, context).map(drop)
    }
}

//! No entry does more than a bounded amount of work. This is how a larger request gets done.
//!
//! A small request is logged with [fuel](crate::command::fueled), and applies nothing if that runs
//! out. The leader then gives it to a [`Job`], as it does with a long one at once. The job judges and
//! plans the request on a [`Fork`], on another thread, and logs what it has found:
//!
//! - If only its search was long, one entry has the request and the search's result.
//! - Otherwise it opens a *stage*. Pieces bring the request's bytes and its edges, and a small entry
//!   commits them. Sweeps then tidy up, and tell the directory of the request's memberships.
//!
//! Either last entry names the position up to which the job has seen that nothing spoilt its plan. It
//! applies only if nothing has changed since (G2), and judges the sender's rights again (G4).

mod follow;
mod fork;
mod hold;
mod job;
mod planner;
#[cfg(test)]
mod tests;

use std::io;

use bytes::{Bytes, BytesMut};
use inforce_api::Name;
use inforce_audit::{Event, EventKind};
use inforce_ledger::{Ending, Findings, Ledger, Objection, Outcome, Piece, Request};
use inforce_protocol::Position;
use inforce_rights::{Actor, Context, Credential, Need, Refusal};
use serde::{Deserialize, Serialize};

use self::follow::Following;
pub use self::fork::Fork;
pub use self::job::{Job, Next};
pub use self::planner::{Plan, Planner};
use crate::command::Command;
use crate::execute::{audited, unreadable};
use crate::{At, Consequences, State};

/// What judging a write has come to, apart from its key and its preconditions.
pub(crate) type Verdict = Result<Option<Objection>, Refusal>;

/// The result of the search for the write that follows it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Search {
    pub(crate) as_of: Position,
    pub(crate) verdict: Verdict,
    pub(crate) findings: Findings,
}

/// The entries of a stage. The order of the variants is part of the disk format.
#[derive(Debug, Serialize, Deserialize)]
pub enum StageCommand {
    /// Opens a stage, unless there is one or the last has not been swept (G5).
    Open {
        /// Chosen at random.
        id: u64,
        /// The length of the entry that is staged.
        bytes: u32,
        /// Who is charged for it.
        sender: Option<Name>,
    },
    /// The next step of the stage with this id. If one is missing before it, it aborts the stage.
    Step {
        /// That of the stage.
        id: u64,
        /// Counted from 0.
        nth: u32,
        /// What it does.
        step: Step,
    },
    /// Gives up the open stage.
    Abort,
}

/// What one entry adds to a stage.
#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    /// The next bytes of the staged entry, which follow this.
    Bytes,
    /// A piece of its plan.
    Piece(Piece),
    /// Has it applied or refused, unless something has changed after this position.
    Commit(Position, Box<Conclusion>),
}

/// What a commit needs to know of its plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conclusion {
    fingerprint: u64,
    /// There is none if the request's key had been used, and so nothing was planned.
    verdict: Option<Verdict>,
    ending: Ending,
    has_memberships: bool,
    has_tuples: bool,
}

/// The entry that gives up a stage which no job drives.
pub fn abort() -> Bytes {
    Command::Stage(StageCommand::Abort).encode()
}

/// What the state knows of a stage besides its edges, until its last sweep. A clone shares its memory.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Staging {
    id: u64,
    next_step: u32,
    sender: Option<Name>,
    /// The time by which grants had ended when it was opened.
    witnessed_ms: u64,
    bytes: u32,
    /// The staged entry so far.
    parts: imbl::Vector<Bytes>,
    following: Option<Following>,
}

impl Staging {
    /// Its parts, with room for the rest.
    pub(crate) fn joined(&self) -> BytesMut {
        let mut whole =
            BytesMut::with_capacity(if self.parts.is_empty() { 0 } else { self.bytes as usize });
        self.parts.iter().for_each(|part| whole.extend_from_slice(part));
        whole
    }
}

impl State {
    /// Whether a stage awaits its pieces or its commit.
    pub fn has_open_stage(&self) -> bool {
        self.ledger.has_open_stage()
    }

    fn open_staging(&mut self, id: u64) -> Option<&mut Staging> {
        self.staging.as_mut().filter(|it| it.id == id && self.ledger.has_open_stage())
    }

    pub(crate) fn abort_stage(&mut self) {
        if self.has_open_stage() {
            self.ledger.abort_stage();
            self.drop_staged_entry();
        }
    }

    fn drop_staged_entry(&mut self) {
        self.staged_entry = BytesMut::new();
        self.staging.iter_mut().for_each(|it| it.parts.clear());
    }

    /// The reply is empty, unless a commit has decided its request.
    pub(crate) fn execute_stage(
        &mut self,
        at: At,
        command: StageCommand,
        rest: Bytes,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        match command {
            StageCommand::Open { id, bytes, sender } if self.staging.is_none() => {
                sender
                    .iter()
                    .for_each(|it| self.charge(it, bytes as usize, self.usage(), at.unix_ms));
                self.ledger.open_stage();
                // Pages are taken only as they are filled.
                self.staged_entry = BytesMut::with_capacity(bytes as usize);
                let witnessed_ms = at.witnessed_ms();
                let parts = Default::default();
                self.staging = Some(Staging {
                    id,
                    next_step: 0,
                    sender,
                    witnessed_ms,
                    bytes,
                    parts,
                    following: None,
                });
            }
            StageCommand::Open { .. } => {}
            StageCommand::Abort => self.abort_stage(),
            StageCommand::Step { id, nth, step } => {
                let Some(staging) = self.open_staging(id) else { return Ok(Bytes::new()) };
                if nth != staging.next_step {
                    // A repeat does no harm.
                    if nth > staging.next_step {
                        self.abort_stage();
                    }
                    return Ok(Bytes::new());
                }
                staging.next_step += 1;
                match step {
                    Step::Bytes => {
                        staging.parts.push_back(rest.clone());
                        self.staged_entry.extend_from_slice(&rest);
                    }
                    Step::Piece(piece) => {
                        let delta = self.ledger.stage(at.position, &piece);
                        consequences.delta.merge(delta.map_err(io::Error::other)?);
                    }
                    Step::Commit(as_of, it) if self.is_unchanged_since(as_of) => {
                        return self.commit(at, &it, consequences);
                    }
                    Step::Commit(..) => {}
                }
            }
        }
        Ok(Bytes::new())
    }

    /// G2: whether what was true at `position` is still so, for all that a plan can have read.
    pub(crate) fn is_unchanged_since(&self, position: Position) -> bool {
        self.last_change <= position
    }

    fn commit(
        &mut self,
        At { position, unix_ms, .. }: At,
        conclusion: &Conclusion,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let entry = std::mem::take(&mut self.staged_entry).freeze();
        let (command, rest) = Command::decode(&entry).map_err(|it| unreadable(position, it))?;
        let Command::Write { credential, in_force, first_sent } = command else {
            return Err(unreadable(position, "only a write can be staged"));
        };
        let encoded = entry.slice_ref(rest);
        let (request, ..) =
            Request::without_changes(rest).map_err(|it| unreadable(position, it))?;
        let heading = request.heading_with(conclusion.fingerprint);
        let first_outcome = self.ledger.recall(&heading);
        if conclusion.verdict.is_none() && first_outcome.is_none() {
            // Its key has been forgotten meanwhile. The job starts again.
            self.abort_stage();
            return Ok(Bytes::new());
        }
        self.last_change = position;
        let before = self.usage();
        let api_token = self.administrators.token(credential);
        let verdict = (self.admit_age(first_sent))
            .and_then(|()| self.admit_again(credential, request.actor, unix_ms))
            .and(conclusion.verdict.clone().unwrap_or(Ok(None)))
            .map(|objection| objection.or_else(|| self.objection_to_repeat(&encoded)));
        let outcome = match (verdict, first_outcome) {
            (Err(refusal), _) => self.unless_applied(&heading, refusal),
            (Ok(_), Some(outcome)) => Ok(outcome),
            (Ok(Some(objection)), _) => {
                Ok(self.ledger.refuse_heading(position, &heading, objection))
            }
            (Ok(None), _) => {
                let witnessed_ms = self.staging.as_ref().map_or(0, |it| it.witnessed_ms);
                let mut fork = None;
                let wants_fork = consequences.receipts.is_some();
                let keep =
                    |it: &Ledger| fork = wants_fork.then(|| it.fork(request.actor, request.id));
                let committed =
                    self.ledger.commit_stage(position, &heading, &conclusion.ending, keep);
                let (outcome, delta) = committed.map_err(io::Error::other)?;
                consequences.delta.merge(delta);
                if let Some((receipts, ledger)) = consequences.receipts.as_ref().zip(fork) {
                    receipts.begin_staged(position, witnessed_ms, &encoded, self.fork_with(ledger));
                }
                if outcome == Outcome::Applied {
                    self.begin_following(credential, &encoded, conclusion, position)?;
                }
                Ok(outcome)
            }
        };
        self.ledger.abort_stage();
        self.drop_staged_entry();
        self.charge_for_stage(before, unix_ms);
        if let Some(outcome) = audited(&outcome) {
            let effects =
                (outcome == inforce_api::AuditOutcome::Applied).then(|| self.ledger.take_effects());
            let kind = EventKind::Write(encoded, effects.unwrap_or_default());
            let event = Event { position, unix_ms, in_force, outcome, kind, api_token };
            consequences.news.push(event.into());
        }
        postcard::to_stdvec(&outcome).map(Bytes::from).map_err(io::Error::other)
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

    fn charge_for_stage(&mut self, before: crate::capacity::Usage, now_ms: u64) {
        if let Some(sender) = self.staging.as_ref().and_then(|it| it.sender.clone()) {
            self.charge(&sender, 0, before, now_ms);
        }
    }

    /// About how many sweeps a stage that is over still needs. It is 0 only if there is no such stage.
    pub fn sweeps_for_stage(&self) -> usize {
        let following = self.staging.as_ref().and_then(|it| it.following.as_ref());
        self.ledger.sweeps_for_stage().max(following.map_or(0, Following::sweeps))
    }

    /// Does one of them. The names that it frees are credited to the stage's sender.
    pub(crate) fn sweep_stage(
        &mut self,
        at: At,
        consequences: &mut Consequences,
    ) -> io::Result<()> {
        let before = self.usage();
        self.follow_some(at.position)?;
        if self.ledger.sweeps_for_stage() > 0 {
            consequences.delta.merge(self.ledger.sweep(at.position).map_err(io::Error::other)?);
        }
        self.charge_for_stage(before, at.unix_ms);
        if self.sweeps_for_stage() == 0 {
            self.staging = None;
        }
        Ok(())
    }
}

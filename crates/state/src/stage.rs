//! No entry does more than a bounded amount of work. This is how a larger request gets done.
//!
//! A small request is logged with [fuel](crate::command::fueled), and applies nothing if that runs
//! out. The leader then gives it to a [`Job`], as it does with a long one at once. The job judges and
//! plans the request on a [`Fork`], on another thread, and logs what it has found:
//!
//! - If only its search was long, one entry has the request and the search's result.
//! - Otherwise it opens a *stage*. Pieces bring the request's bytes, its edges and its amendments to
//!   the directory, and a small entry [commits](commit) them. Sweeps then tidy up. A provider's request
//!   is staged as the write that it comes to.
//!
//! Either last entry applies only if a [guard] shows that its plan is current (G2), and judges the
//! sender's rights again (G4).

mod commit;
mod follow;
mod fork;
mod guard;
mod hold;
mod job;
mod planner;
mod replan;
#[cfg(test)]
mod tests;

use std::io;

use bytes::{Bytes, BytesMut};
use inforce_api::Name;
use inforce_ledger::{Findings, Objection, Piece, ReadSetPart};
use inforce_protocol::Position;
use inforce_rights::Refusal;
use inforce_scim::{Amendment, Directory};
use serde::{Deserialize, Serialize};

pub use self::commit::Conclusion;
pub(crate) use self::commit::Judgement;
use self::follow::Following;
pub use self::fork::Fork;
pub(crate) use self::guard::Guards;
pub use self::guard::Premise;
pub use self::hold::Hold;
pub use self::job::{Job, Next};
pub use self::planner::{Plan, Planner};
pub(crate) use self::replan::Hindsight;
use crate::command::Command;
use crate::second_edition::SecondConclusion;
use crate::{At, Consequences, State};

/// What judging a write has come to, apart from its key and its preconditions.
pub(crate) type Verdict = Result<Option<Objection>, Refusal>;

/// The result of the search for the write that follows it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Search {
    pub(crate) premise: Premise,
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
    /// A part of the guard of a job, which need not have a stage.
    Guard {
        /// That of the job.
        id: u64,
        /// Whether it begins a new plan's.
        is_first: bool,
        /// Some of what the plan has read.
        part: ReadSetPart,
    },
    /// A job waits for this to know that earlier entries have been applied.
    Nothing,
}

/// What one entry adds to a stage.
#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    /// The next bytes of the staged entry, which follow this.
    Bytes,
    /// A piece of its plan.
    Piece(Piece),
    /// [`Commit`](Self::Commit), as release 0.2 wrote it: unless something has changed after this position.
    CommitInSecond(Position, Box<SecondConclusion>),
    /// A piece of what it does to the directory.
    Amend(Vec<Amendment>),
    /// Drops the bytes so far. So many others will come, since a provider's request has a new plan.
    Rewind(u32),
    /// Has it applied or refused, unless its plan is out of date.
    Commit(Box<(Premise, Conclusion)>),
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
    /// Release 0.2 had a time here. Only the job that opened the stage reads it.
    pub(crate) opened: Position,
    /// What the sender has been charged for.
    bytes: u32,
    /// The staged entry so far.
    parts: imbl::Vector<Bytes>,
    following: Option<Following>,
    /// From its first amendment on, the directory as the commit would leave it. After the commit, the
    /// one that was replaced.
    #[serde(skip)]
    directory: Option<Directory>,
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
    /// The second directory of the open stage, if it has one.
    fn staged_directory(&mut self) -> Option<&mut Directory> {
        self.staging.as_mut().filter(|_| self.ledger.has_open_stage())?.directory.as_mut()
    }

    /// What a snapshot holds of that. Working it out is left to another thread.
    pub(crate) fn staged_amendments(&self) -> impl FnOnce() -> Vec<Amendment> + use<> {
        let open = self.staging.as_ref().filter(|_| self.has_open_stage());
        let both = open.and_then(|it| Some((self.directory.clone(), it.directory.clone()?)));
        move || both.iter().flat_map(|(live, staged)| live.amendments_to(staged)).collect()
    }

    pub(crate) fn stage_amendments(&mut self, amendments: &[Amendment]) {
        if let Some(staging) = self.staging.as_mut().filter(|_| !amendments.is_empty()) {
            let staged = staging.directory.get_or_insert_with(|| self.directory.clone());
            amendments.iter().for_each(|it| staged.amend(it));
        }
    }

    /// Gives up all that the jobs of an earlier leader have logged.
    pub(crate) fn forget_jobs(&mut self) {
        self.abort_stage();
        self.guards.clear();
    }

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
        if self.after_skip.is_some()
            && let StageCommand::Open { id, .. } = command
        {
            self.clear_last_stage(at, id, consequences)?;
        }
        match command {
            StageCommand::Open { id, bytes, sender } if self.staging.is_none() => {
                sender
                    .iter()
                    .for_each(|it| self.charge(it, bytes as usize, self.usage(), at.unix_ms));
                self.ledger.open_stage();
                // Pages are taken only as they are filled.
                self.staged_entry = BytesMut::with_capacity(bytes as usize);
                let parts = Default::default();
                self.staging = Some(Staging {
                    id,
                    next_step: 0,
                    sender,
                    opened: at.position,
                    bytes,
                    parts,
                    following: None,
                    directory: None,
                });
            }
            StageCommand::Open { .. } | StageCommand::Nothing => {}
            StageCommand::Abort => self.abort_stage(),
            StageCommand::Guard { id, is_first, part } => {
                self.extend_guard(at.position, id, is_first, part)
            }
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
                return self.take_step(at, step, &rest, consequences);
            }
        }
        Ok(Bytes::new())
    }

    fn take_step(
        &mut self,
        at: At,
        step: Step,
        rest: &Bytes,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let is_after_skip = self.after_skip.is_some();
        match step {
            Step::Bytes => {
                self.staging.iter_mut().for_each(|it| it.parts.push_back(rest.clone()));
                self.staged_entry.extend_from_slice(rest);
            }
            Step::Amend(amendments) => self.stage_amendments(&amendments),
            Step::Rewind(bytes) => {
                self.drop_staged_entry();
                self.staged_entry.reserve(bytes as usize);
            }
            Step::Commit(commit) if self.decides_anew(at) => {
                return self.commit_anew(at, Some(&commit.1.judgement), consequences);
            }
            Step::CommitInSecond(..) if self.decides_anew(at) => {
                return self.commit_anew(at, None, consequences);
            }
            Step::Piece(_) | Step::Commit(_) | Step::CommitInSecond(..) if is_after_skip => {}
            Step::Piece(piece) => {
                let delta = self.ledger.stage(at.position, &piece);
                consequences.delta.merge(delta.map_err(io::Error::other)?);
            }
            Step::Commit(commit) => {
                let (premise, conclusion) = *commit;
                if self.confirm(&premise) && !conclusion.ending.is_outdated(at.witnessed_ms()) {
                    return self.commit(at, &conclusion, false, consequences);
                }
            }
            Step::CommitInSecond(as_of, it) if self.is_unchanged_since(as_of) => {
                return self.commit_in_second(at, *it, consequences);
            }
            Step::CommitInSecond(..) => {}
        }
        Ok(Bytes::new())
    }

    fn charge_for_stage(&mut self, bytes: usize, before: crate::capacity::Usage, now_ms: u64) {
        if let Some(sender) = self.staging.as_ref().and_then(|it| it.sender.clone()) {
            self.charge(&sender, bytes, before, now_ms);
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
        self.charge_for_stage(0, before, at.unix_ms);
        if self.sweeps_for_stage() == 0
            && let Some(unused) = self.staging.take().and_then(|it| it.directory)
        {
            // Freeing what only it has takes as long as many pieces.
            _ = std::thread::Builder::new().name("directory".into()).spawn(move || drop(unused));
        }
        Ok(())
    }
}

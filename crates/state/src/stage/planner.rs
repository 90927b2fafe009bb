//! The slow part of a job: judging and planning its request on a fork.

use bytes::Bytes;
use inforce_api::{Name, Rights};
use inforce_ledger::{Findings, Op, Piece, Request, Watch};

use inforce_rights::Credential;

use super::hold::Hold;
use super::{Conclusion, Fork, Verdict};
use crate::State;
use crate::command::{Command, Edition, Write};

/// Work for another thread.
pub struct Planner {
    credential: Credential,
    write: Bytes,
    fork: Fork,
    watch: Watch,
    /// If the job has a stage, the time by which grants had ended when that was opened.
    staged_ms: Option<u64>,
}

/// What a [`Planner`] has found, for its [job](super::Job::planned).
pub struct Plan {
    pub(super) course: Course,
    pub(super) hold: Hold,
    watch: Watch,
    sender: Sender,
    standing: Standing,
}

/// How a job goes on.
pub(super) enum Course {
    /// One entry can apply it, given this.
    Searched(Verdict, Findings),
    /// It needs a stage.
    Stage,
    /// It must be planned again after these pieces.
    Names(Vec<Piece>),
    /// It can be committed after these.
    Commit(Vec<Piece>, Conclusion),
}

struct Sender {
    name: String,
    /// The most that their request can add to the state.
    most_growth: u64,
}

/// All that a verdict depends on, besides the index, the stores and the names in the directory.
#[derive(PartialEq)]
struct Standing {
    rights: Option<Rights>,
    providers: Vec<(Name, bool)>,
    mode: [bool; 2],
    has_directory: [bool; 2],
    room: [bool; 7],
}

impl Planner {
    /// There is none unless `entry` is a write.
    pub(super) fn new(state: &State, entry: &Bytes, staged_ms: Option<u64>) -> Option<Self> {
        let (Command::Write { credential, .. }, write) = Command::decode(entry).ok()? else {
            return None;
        };
        let (id, actor) = postcard::from_bytes(write).ok()?;
        let mut fork = state.fork(actor, id);
        let watch = state.ledger.watch(&mut fork.0.ledger);
        Some(Self { credential, write: entry.slice_ref(write), fork, watch, staged_ms })
    }

    /// Takes as long as applying the request in one entry would.
    pub fn run(self) -> Plan {
        let write: Write<'_> = postcard::from_bytes(&self.write).expect("this node has encoded it");
        let Request { actor, changes, .. } = &write.request;
        let state = &self.fork.0;
        let verdict = state.screen(Edition::CURRENT, state.latest.unix_ms, self.credential, &write);
        let course = self.plan_write(&write.request, verdict);
        // Nothing is ever asked of a plan that only brings names.
        let changes = if matches!(course, Course::Names(_)) { &[][..] } else { changes };
        self.watch.note_changes(changes);
        let most_growth = changes.iter().map(Op::most_growth).sum();
        let sender = Sender { name: (*actor).to_owned(), most_growth };
        let standing = state.standing(&sender);
        let hold = Hold::new(self.fork, changes);
        Plan { course, hold, watch: self.watch, sender, standing }
    }

    fn plan_write(&self, request: &Request<'_>, verdict: Verdict) -> Course {
        let State { ledger, latest, .. } = &*self.fork.0;
        let changes = &request.changes;
        let is_repeat = || ledger.has_key_of(request);
        let Some(staged_ms) = self.staged_ms else {
            let (findings, is_short) = match verdict {
                Ok(None) => ledger.search(changes, latest.witnessed_ms()),
                _ => (Findings::default(), true),
            };
            return if is_short { Course::Searched(verdict, findings) } else { Course::Stage };
        };
        let verdict = (verdict.is_err() || !is_repeat()).then_some(verdict);
        let (pieces, ending) = match verdict {
            Some(Ok(None)) => match ledger.plan(changes, staged_ms, &self.watch) {
                inforce_ledger::Plan::Names(pieces) => return Course::Names(pieces),
                inforce_ledger::Plan::Steps(pieces, ending) => (pieces, ending),
            },
            _ => Default::default(),
        };
        let conclusion = Conclusion {
            fingerprint: request.fingerprint(),
            verdict,
            ending,
            has_memberships: changes
                .iter()
                .any(|it| matches!(it, Op::Join { .. } | Op::Leave { .. })),
            has_tuples: changes.iter().any(|it| it.tuple().is_some()),
        };
        Course::Commit(pieces, conclusion)
    }
}

impl Plan {
    /// G2: whether anything that it rests on has changed. Do not ask again after a yes.
    pub(super) fn is_spoilt(&self, state: &State) -> bool {
        self.watch.is_spoilt(&state.ledger) || state.standing(&self.sender) != self.standing
    }
}

impl State {
    fn standing(&self, Sender { name, most_growth }: &Sender) -> Standing {
        Standing {
            rights: self.administrators.rights(name).cloned(),
            providers: self.providers(),
            mode: [self.mode.held, self.mode.sealed],
            has_directory: [self.directory.is_in_use(), self.directory.size() > 0],
            room: self.room_for(name, *most_growth),
        }
    }
}

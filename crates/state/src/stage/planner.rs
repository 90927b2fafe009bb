//! The slow part of a job: judging and planning its request on a fork.

use bytes::Bytes;
use inforce_api::{Name, Rights};
use inforce_ledger::{Findings, Op, Piece, Request, Watch};
use inforce_scim::Operation;

use super::hold::Hold;
use super::{Conclusion, Fork, Verdict};
use crate::command::{Command, Edition, Provision, Write};
use crate::{At, State};

/// Work for another thread.
pub struct Planner {
    entry: Bytes,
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
    /// For a write, its sender and what was taken for granted about them.
    sender: Option<(Sender, Standing)>,
}

/// How a job goes on.
pub(super) enum Course {
    /// The entry needs no search, and is logged as it is.
    Whole,
    /// One entry can apply it, given this.
    Searched { fingerprint: u64, verdict: Verdict, findings: Findings },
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
    /// There is none for an entry that is neither a write nor a provider's.
    pub(super) fn new(state: &State, entry: &Bytes, staged_ms: Option<u64>) -> Option<Self> {
        let mut fork = match Command::decode(entry).ok()? {
            (Command::Write { .. }, rest) => {
                let (id, actor) = postcard::from_bytes(rest).ok()?;
                state.fork(actor, id)
            }
            (Command::Provision(it), _) => state.fork(&it.actor.name, &it.id),
            _ => return None,
        };
        let watch = state.ledger.watch(&mut fork.0.ledger);
        Some(Self { entry: entry.clone(), fork, watch, staged_ms })
    }

    /// Takes as long as applying the request in one entry would.
    pub fn run(self) -> Plan {
        let mut subjects = Default::default();
        let mut sender = None;
        let course = match Command::decode(&self.entry) {
            Ok((Command::Write { credential, .. }, rest)) => {
                postcard::from_bytes::<Write<'_>>(rest).ok().map(|write| {
                    let Request { actor, changes, .. } = &write.request;
                    let state = &self.fork.0;
                    let verdict =
                        state.screen(Edition::CURRENT, state.latest.unix_ms, credential, &write);
                    let course = self.plan_write(&write.request, verdict);
                    if !matches!(course, Course::Names(_)) {
                        self.watch.note_changes(changes);
                        subjects = Hold::subjects_of(changes);
                    }
                    let most_growth = changes.iter().map(Op::most_growth).sum();
                    let it = Sender { name: (*actor).to_owned(), most_growth };
                    let standing = state.standing(&it);
                    sender = Some((it, standing));
                    course
                })
            }
            Ok((Command::Provision(provision), rest)) => self.search_for(&provision, rest),
            _ => None,
        };
        let hold = Hold { fork: self.fork, subjects };
        Plan { course: course.unwrap_or(Course::Whole), hold, watch: self.watch, sender }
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
            let searched =
                Course::Searched { fingerprint: request.fingerprint(), verdict, findings };
            return if is_short { searched } else { Course::Stage };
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

    /// What a provider's request does to the directory cannot be staged, so only its search is done
    /// here.
    fn search_for(&self, provision: &Provision, operation: &[u8]) -> Option<Course> {
        let state = &self.fork.0;
        let at = At { position: state.ledger.position().next(), ..state.latest };
        let (judged, _) = state.judge_provision(at, provision, &Operation::decode(operation).ok()?);
        let changes = judged.ok()?.ok()?.changes;
        let changes = Vec::from_iter(changes.iter().map(Op::from));
        changes.iter().find(|it| matches!(it, Op::RevokeAll { .. }))?;
        let findings = state.ledger.findings(&changes);
        let request =
            Request { id: "", actor: "", reason: None, preconditions: Vec::new(), changes };
        Some(Course::Searched { fingerprint: request.fingerprint(), verdict: Ok(None), findings })
    }
}

impl Plan {
    /// G2: whether anything that it rests on has changed. Do not ask again after a yes.
    pub(super) fn is_spoilt(&self, state: &State) -> bool {
        self.watch.is_spoilt(&state.ledger)
            || self.sender.as_ref().is_some_and(|(sender, then)| state.standing(sender) != *then)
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

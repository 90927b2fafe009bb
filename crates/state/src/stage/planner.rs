//! The slow part of a job: judging and planning its request on a fork.

use std::sync::Arc;

use bytes::Bytes;
use inforce_ledger::{Findings, Op, Piece, ReadSet, Reading, Request, Watch};
use inforce_protocol::Position;
use inforce_rights::Credential;
use inforce_scim::{Directory, Operation};

use super::commit::{Conclusion, Judgement};
use super::guard::{RightsOf, Standing};
use super::{Fork, Hold, Step, Verdict};
use crate::command::{Command, Provision, Write};
use crate::provision::{Judged, encode_answer};
use crate::{At, State};

/// Work for another thread.
pub struct Planner {
    entry: Bytes,
    fork: Fork,
    watch: Watch,
    reading: Arc<Reading>,
    stage: Option<OwnStage>,
}

/// The stage that the job has.
struct OwnStage {
    opened: Position,
    /// As its pieces have left it so far.
    directory: Directory,
}

/// What a [`Planner`] has found, for its [job](super::Job::planned).
pub struct Plan {
    pub(super) course: Course,
    pub(super) hold: Hold,
    pub(super) reads: ReadSet,
    pub(super) standing: Standing,
    watch: Watch,
    is_spoilt: bool,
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
    Commit(Vec<Step>, Box<Conclusion>, Option<Translation>),
}

/// What a provider's request has come to.
pub(super) struct Translation {
    /// Its command, followed by the write that it stands for.
    pub(super) entry: Bytes,
    /// With its resource.
    pub(super) answer: Bytes,
}

impl Planner {
    /// For a write, or for a provider's request that `has_stage`.
    pub(super) fn new(state: &State, entry: &Bytes, has_stage: bool) -> Self {
        let (id, actor) = match Command::decode(entry) {
            Ok((Command::Write { .. }, write)) => postcard::from_bytes(write).unwrap_or_default(),
            _ => ("", ""),
        };
        let mut fork = state.fork(actor, id);
        let reading = fork.0.ledger.note_reads();
        fork.0.directory.note_reads(reading.clone());
        let stage = state.staging.as_ref().filter(|_| has_stage).map(|it| OwnStage {
            opened: it.opened,
            directory: it.directory.as_ref().unwrap_or(&state.directory).clone(),
        });
        Self { entry: entry.clone(), fork, watch: state.ledger.watch(), reading, stage }
    }

    /// Takes as long as applying the request in one entry would.
    pub fn run(self) -> Plan {
        const ENCODED: &str = "a node has encoded it";
        let entry = self.entry.clone();
        match Command::decode(&entry).expect(ENCODED) {
            (Command::Write { credential, .. }, rest) => {
                let write: Write<'_> = postcard::from_bytes(rest).expect(ENCODED);
                let course = self.plan_write(credential, &write);
                self.conclude(course, &write.request)
            }
            (Command::Provision(provision), rest) => {
                let command = &entry[..entry.len() - rest.len()];
                self.plan_provision(command, &provision, &Operation::decode(rest).expect(ENCODED))
            }
            (other, _) => unreachable!("{other:?} is never planned"),
        }
    }

    fn conclude(self, course: Course, Request { actor, changes, .. }: &Request<'_>) -> Plan {
        // Nothing is ever asked of a plan that must be made again.
        let is_last = matches!(course, Course::Searched(..) | Course::Commit(..));
        let changes = if is_last { &changes[..] } else { &[] };
        self.reading.note_changes(changes);
        self.reading.note_topic(RightsOf::Administrator(actor).into());
        self.reading.note_topic(RightsOf::AnyProvisioner.into());
        let standing = self.fork.0.standing(actor, changes.iter().map(Op::most_growth).sum());
        let minds_stores = self.reading.has_noted_stores();
        let reads = if is_last { self.reading.finish() } else { ReadSet::default() };
        let hold = Hold::new(self.fork, changes, minds_stores);
        Plan { course, hold, reads, standing, watch: self.watch, is_spoilt: false }
    }

    fn plan_write(
        &self,
        credential: Credential,
        write @ Write { request, .. }: &Write<'_>,
    ) -> Course {
        let state @ State { ledger, latest, .. } = &*self.fork.0;
        let changes = &request.changes;
        let verdict = state.screen(state.edition(), latest.unix_ms, credential, write);
        if self.stage.is_none() {
            let (findings, is_short) = match verdict {
                Ok(None) => ledger.search(changes, latest.witnessed_ms()),
                _ => (Findings::default(), true),
            };
            return if is_short { Course::Searched(verdict, findings) } else { Course::Stage };
        }
        let verdict = (verdict.is_err() || !ledger.has_key_of(request)).then_some(verdict);
        let directory = matches!(verdict, Some(Ok(None))).then(|| {
            let mut directory = state.directory.clone();
            directory.follow(changes, credential == Credential::Root, ledger);
            if state.mode.held {
                directory.list_repeated_members(changes, ledger);
            }
            directory
        });
        let has_tuples = changes.iter().any(|it| it.tuple().is_some());
        self.plan_stage(request, directory.as_ref(), Judgement::Write { verdict, has_tuples })
    }

    /// `command` is the encoded `provision`.
    fn plan_provision(self, command: &[u8], provision: &Provision, operation: &Operation) -> Plan {
        let state = &*self.fork.0;
        let position = self.stage.as_ref().expect("a provider's request has a stage").opened;
        self.reading.note_stores();
        self.reading.note_topic(RightsOf::Anybody.into());
        let judged: Judged<'_> =
            state.judge_provision(At { position, ..state.latest }, provision, operation);
        let request = judged.request();
        let judgement = Judgement::Provision {
            outcome: judged.outcome(),
            answer: encode_answer(&judged.answer(false)),
        };
        let mut course = self.plan_stage(&request, judged.directory(), judgement);
        if let Course::Commit(.., translation) = &mut course {
            let entry = [command, &request.encode()].concat().into();
            *translation = Some(Translation { entry, answer: encode_answer(&judged.answer(true)) });
        }
        self.conclude(course, &request)
    }

    /// `directory` is what `request` leaves, if it applies.
    fn plan_stage(
        &self,
        request: &Request<'_>,
        directory: Option<&Directory>,
        judgement: Judgement,
    ) -> Course {
        let State { ledger, latest, .. } = &*self.fork.0;
        let planned_ms = latest.witnessed_ms();
        let (steps, ending) = match directory.zip(self.stage.as_ref()) {
            Some((directory, stage)) => {
                match ledger.plan(&request.changes, planned_ms, &self.reading) {
                    inforce_ledger::Plan::Names(pieces) => return Course::Names(pieces),
                    inforce_ledger::Plan::Steps(pieces, ending) => {
                        let amendments =
                            directory.pieces_from(&stage.directory).into_iter().map(Step::Amend);
                        (amendments.chain(pieces.into_iter().map(Step::Piece)).collect(), ending)
                    }
                }
            }
            None => Default::default(),
        };
        let fingerprint = request.fingerprint();
        Course::Commit(
            steps,
            Conclusion { fingerprint, planned_ms, ending, judgement }.into(),
            None,
        )
    }
}

impl Plan {
    /// G2: whether any entry that this node has applied since the fork meets what it has read.
    pub(super) fn is_spoilt(&mut self) -> bool {
        self.is_spoilt = self.is_spoilt || self.reads.meets(&self.watch.take());
        self.is_spoilt
    }
}

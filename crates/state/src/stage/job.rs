//! The leader's side of a large or costly request: says what to log next. It does no I/O.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use inforce_audit::InForceStamp;
use inforce_ledger::{Op, Piece, Request};

use super::hold::{Hold, NARROW_SETBACKS};
use super::planner::Course;
use super::{Plan, Planner, Search, StageCommand, Step, abort};
use crate::State;
use crate::command::{Command, MAX_FUEL, MAX_UNSTAGED_BYTES};

/// The bytes of the staged entry that one piece brings.
const PART_BYTES: usize = 32 << 10;

/// A *burst* is a request of so many plain revocations, in at most so many bytes. It is one entry,
/// which holds the log for about 20 ms, since a stage would have every cache write each edge twice.
const BURST_CHANGES: RangeInclusive<usize> = 2_001..=25_000;
const BURST_BYTES: usize = 2 << 20;

/// A revocation takes 15. The rest is for judging a scope.
const BURST_FUEL_PER_CHANGE: u32 = 25;

/// After so many spoilt plans, a job that needs no stage takes it all the same. Other jobs' commits
/// then wait too.
const UNSTAGED_SETBACKS: u32 = 2 * NARROW_SETBACKS;

/// Gets one entry applied, in entries that each do a bounded amount of work.
///
/// Call [`next`](Self::next) in a loop, and do what it says. A mistake there costs only time. If a
/// proposal fails, drop the job: the request's outcome is then as unknown as any other's.
pub struct Job {
    entry: Bytes,
    id: u64,
    phase: Phase,
    has_stage: bool,
    /// What to propose before the next phase, which then waits for it.
    outbox: VecDeque<Outgoing>,
    must_wait: bool,
    next_step: u32,
    plan: Option<Plan>,
    /// How many of its plans have been spoilt, and what waits because of that.
    setbacks: u32,
    hold: Option<Hold>,
}

/// What a [`Job`] asks of its caller.
pub enum Next {
    /// It needs the one stage, and keeps it until it is done. Go on once no other job has it.
    Stage,
    /// Propose this after the job's earlier entries. Its reply does not matter.
    Propose(Bytes),
    /// Have another thread run this, and give the result to [`Job::planned`]. Go on meanwhile.
    Plan(Box<Planner>),
    /// Go on once this node has applied all the job's entries, and the job has its plan.
    Wait,
    /// Go on once this node has applied all that anybody has proposed. Until the next answer has been
    /// dealt with, propose nothing else.
    Drain,
    /// Propose this. If its reply is empty, go on. Otherwise its reply and position are those of the
    /// job's entry: call [`Job::finished`], and go on.
    Finish(Bytes),
    /// Nothing is left to do.
    Done,
}

enum Outgoing {
    Entry(Bytes),
    Part(Bytes),
    Piece(Piece),
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The entry is logged as it is, since only a write of facts can be planned apart.
    Whole,
    /// It is logged with this fuel, and staged only if that runs out.
    Burst(u32),
    AskingForStage,
    /// Opens a stage, once what is left of the last has been cleared away.
    Opening,
    Opened,
    Unplanned,
    Planning,
    /// All but the last entry has been proposed.
    Prepared,
    Drained,
    /// The last entry has been proposed, and did not apply if the job goes on.
    Finishing,
    Finished,
}

impl Job {
    /// A job for `entry`, under a random `id`. If the entry is no longer than [`MAX_UNSTAGED_BYTES`],
    /// it must just have run out of fuel on this node, which so knows the log's time.
    pub fn new(entry: Bytes, id: u64) -> Self {
        let phase = match Command::decode(&entry) {
            Ok((Command::Write { .. }, rest)) if stands_alone(rest) => Phase::Whole,
            Ok((Command::Write { .. }, rest)) if let Some(fuel) = fuel_of_burst(rest) => {
                Phase::Burst(fuel)
            }
            Ok((Command::Write { .. }, _)) if entry.len() > MAX_UNSTAGED_BYTES => {
                Phase::AskingForStage
            }
            Ok((Command::Write { .. }, _)) => Phase::Unplanned,
            _ => Phase::Whole,
        };
        Self {
            entry,
            id,
            phase,
            has_stage: false,
            outbox: VecDeque::new(),
            must_wait: false,
            next_step: 0,
            plan: None,
            setbacks: 0,
            hold: None,
        }
    }

    /// A job that stages a write however short it is, so that a test's go the way of long ones.
    pub fn with_stage(entry: Bytes, id: u64) -> Self {
        let job = Self::new(entry, id);
        let is_staged = job.phase != Phase::Whole;
        Self { phase: if is_staged { Phase::AskingForStage } else { job.phase }, ..job }
    }

    /// Takes what the last [`Next::Plan`] has come to.
    pub fn planned(&mut self, plan: Plan) {
        self.plan = Some(plan);
    }

    /// Is told that the last [`Next::Finish`] has had a reply.
    pub fn finished(&mut self) {
        self.phase = Phase::Finished;
        self.plan = None;
        self.hold = None;
    }

    /// G6: whether a small `entry` must wait until this job has [finished](Self::finished).
    pub fn holds_back(&self, entry: &[u8]) -> bool {
        self.hold.as_ref().is_some_and(|hold| hold.holds_back(entry, self.setbacks))
    }

    /// What to do next, given the leader's `state`. It takes microseconds.
    pub fn next(&mut self, state: &State) -> Next {
        loop {
            if let Some(outgoing) = self.outbox.pop_front() {
                self.must_wait = true;
                return Next::Propose(match outgoing {
                    Outgoing::Entry(entry) => entry,
                    Outgoing::Part(part) => [self.step(Step::Bytes), part].concat().into(),
                    Outgoing::Piece(piece) => self.step(Step::Piece(piece)),
                });
            }
            if std::mem::take(&mut self.must_wait) {
                return Next::Wait;
            }
            if let Some(next) = self.advance(state) {
                return next;
            }
        }
    }

    fn advance(&mut self, state: &State) -> Option<Next> {
        let staging =
            state.staging.as_ref().filter(|it| it.id == self.id && state.has_open_stage());
        let needs_stage = !matches!(self.phase, Phase::Opening | Phase::Finished);
        if self.has_stage && needs_stage && staging.is_none() {
            self.phase = Phase::Opening;
            self.plan = None;
        }
        match self.phase {
            Phase::Whole => return Some(Next::Finish(self.entry.clone())),
            Phase::Burst(fuel) => {
                self.phase = Phase::AskingForStage;
                let entry = [Command::Fueled(fuel).encode(), self.entry.clone()].concat();
                return Some(Next::Finish(entry.into()));
            }
            Phase::AskingForStage => {
                self.phase = Phase::Opening;
                self.has_stage = true;
                return Some(Next::Stage);
            }
            Phase::Opening => self.open(state),
            Phase::Opened => {
                let parts = self.entry.chunks(PART_BYTES).map(|it| self.entry.slice_ref(it));
                self.outbox.extend(parts.map(Outgoing::Part));
                return self.plan(state, staging.map(|it| it.witnessed_ms));
            }
            Phase::Unplanned => return self.plan(state, staging.map(|it| it.witnessed_ms)),
            Phase::Planning if self.plan.is_none() => return Some(Next::Wait),
            Phase::Planning => self.take_course(),
            Phase::Prepared | Phase::Drained | Phase::Finishing
                if self.plan.as_ref().is_none_or(|plan| plan.is_spoilt(state)) =>
            {
                self.start_over();
            }
            Phase::Prepared | Phase::Finishing => {
                self.phase = Phase::Drained;
                return Some(Next::Drain);
            }
            Phase::Drained => {
                self.phase = Phase::Finishing;
                return Some(Next::Finish(self.last_entry(state)));
            }
            Phase::Finished if self.has_stage && state.sweeps_for_stage() > 0 => self.sweep(state),
            Phase::Finished => return Some(Next::Done),
        }
        None
    }

    fn open(&mut self, state: &State) {
        if state.has_open_stage() {
            self.outbox.push_back(Outgoing::Entry(abort()));
        } else if state.sweeps_for_stage() > 0 {
            self.sweep(state);
        } else {
            let sender = Command::decode(&self.entry).ok().and_then(|(it, rest)| it.sender(rest));
            // Pieces of an earlier attempt must not pass for this one's.
            self.id = self.id.wrapping_add(1);
            self.next_step = 0;
            self.phase = Phase::Opened;
            let open = StageCommand::Open { id: self.id, bytes: self.entry.len() as u32, sender };
            self.outbox.push_back(Outgoing::Entry(Command::Stage(open).encode()));
        }
    }

    fn sweep(&mut self, state: &State) {
        let sweep = Command::Sweep(InForceStamp::default()).encode();
        self.outbox.extend((0..state.sweeps_for_stage()).map(|_| Outgoing::Entry(sweep.clone())));
    }

    fn plan(&mut self, state: &State, staged_ms: Option<u64>) -> Option<Next> {
        let planner = Planner::new(state, &self.entry, staged_ms);
        self.phase = if planner.is_some() { Phase::Planning } else { Phase::Whole };
        self.must_wait = planner.is_some();
        planner.map(Box::new).map(Next::Plan)
    }

    fn take_course(&mut self) {
        let Some(plan) = &mut self.plan else { return };
        self.phase = match &mut plan.course {
            Course::Stage => Phase::AskingForStage,
            Course::Searched(..) => Phase::Prepared,
            Course::Names(pieces) => {
                self.outbox.extend(pieces.drain(..).map(Outgoing::Piece));
                Phase::Unplanned
            }
            Course::Commit(pieces, _) => {
                self.outbox.extend(pieces.drain(..).map(Outgoing::Piece));
                Phase::Prepared
            }
        };
        self.plan.take_if(|_| self.phase != Phase::Prepared);
    }

    /// Plans again. What has been staged stays, and only what then differs is staged again.
    fn start_over(&mut self) {
        self.hold = self.plan.take().map(|plan| plan.hold);
        self.setbacks += 1;
        self.phase = Phase::Unplanned;
        if !self.has_stage && self.setbacks > UNSTAGED_SETBACKS {
            // Nobody waits for it while it waits for the stage.
            self.phase = Phase::AskingForStage;
            self.setbacks = 0;
            self.hold = None;
        }
    }

    fn last_entry(&mut self, state: &State) -> Bytes {
        let as_of = state.ledger.position();
        match self.plan.as_ref().map(|it| &it.course) {
            Some(Course::Commit(_, it)) => self.step(Step::Commit(as_of, Box::new(it.clone()))),
            Some(Course::Searched(verdict, findings)) => {
                let verdict = verdict.clone();
                let findings = findings.clone();
                let search = Box::new(Search { as_of, verdict, findings });
                [Command::Searched(search).encode(), self.entry.clone()].concat().into()
            }
            _ => unreachable!("only these courses are prepared"),
        }
    }

    fn step(&mut self, step: Step) -> Bytes {
        self.next_step += 1;
        Command::Stage(StageCommand::Step { id: self.id, nth: self.next_step - 1, step }).encode()
    }
}

/// Whether an encoded write is one change to a store or a model, whose limits bound its work.
fn stands_alone(write: &[u8]) -> bool {
    let Ok((_, 1, change)) = Request::without_changes(write) else { return false };
    postcard::from_bytes::<Op<'_>>(change).is_ok_and(|it| it.stands_alone())
}

/// The fuel for an encoded write, if it is a burst.
fn fuel_of_burst(write: &[u8]) -> Option<u32> {
    let (_, count, _) = Request::without_changes(write).ok()?;
    let is_of_size = write.len() <= BURST_BYTES && BURST_CHANGES.contains(&count);
    let changes = is_of_size.then(|| Request::decode(write))?.ok()?.changes;
    let is_plain = changes.iter().all(|it| matches!(it, Op::Revoke { .. }));
    is_plain.then_some(MAX_FUEL + count as u32 * BURST_FUEL_PER_CHANGE)
}

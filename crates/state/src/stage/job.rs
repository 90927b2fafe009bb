//! The leader's side of a large or costly request: says what to log next. It does no I/O.

use std::collections::VecDeque;
use std::ops::{Deref, RangeInclusive};

use bytes::Bytes;
use inforce_audit::InForceStamp;
use inforce_ledger::{Op, Request};
use inforce_protocol::Position;

use super::commit::Judgement;
use super::planner::Course;
use super::{Hold, Plan, Planner, Premise, Search, StageCommand, Step, abort};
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

/// If the plan of a request of this size is spoilt, the request is tried as one entry with this fuel,
/// before anybody waits for it.
const MODEST_CHANGES: RangeInclusive<usize> = 100..=4_000;
const MODEST_BYTES: usize = 1 << 20;
const MODEST_FUEL: u32 = 3 * MAX_FUEL;

/// Until so many plans have been spoilt, only what names one of the job's subjects waits.
const NARROW_SETBACKS: u32 = 1;

/// After so many, a job that needs no stage takes it all the same. Other jobs' commits then wait too.
const UNSTAGED_SETBACKS: u32 = 4;

/// G7: after so many plans, whatever became of them, the request is one entry, which nothing can spoil.
pub(super) const MOST_PLANS: u32 = 10;

/// Gets one entry applied in a bounded number of entries, which each do a bounded amount of work.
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
    /// The bytes that its stage has been given.
    staged: Bytes,
    plan: Option<Plan>,
    plans_made: u32,
    /// How many of those have been spoilt, and what waits because of that.
    setbacks: u32,
    hold: Option<Hold>,
    is_modest: bool,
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
    /// Go on once what the job has held back has had time to come again.
    Yield,
    /// Propose this. If its reply is empty, go on. Otherwise its position is that of the job's entry:
    /// call [`Job::finished`], and go on.
    Finish(Bytes),
    /// The same for an entry that may take longer than a piece does.
    FinishWhole(Bytes),
    /// Nothing is left to do.
    Done,
}

enum Outgoing {
    Entry(Bytes),
    Part(Bytes),
    Step(Step),
    Guard(StageCommand),
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The entry is logged as it is, since its limits bound its work.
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
    /// The last entry has been proposed, and did not apply if the job goes on.
    Finishing,
    /// It holds nothing back for a moment.
    Yielding,
    Finished,
}

impl Job {
    /// A job for `entry`, under a random `id`. If the entry is no longer than [`MAX_UNSTAGED_BYTES`],
    /// it must just have run out of fuel.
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
            Ok((Command::Provision(_), _)) => Phase::AskingForStage,
            _ => Phase::Whole,
        };
        let is_modest = entry.len() <= MODEST_BYTES
            && matches!(
                Command::decode(&entry),
                Ok((Command::Write { .. }, rest)) if Request::without_changes(rest).is_ok_and(|it| MODEST_CHANGES.contains(&it.1))
            );
        Self {
            entry,
            id,
            phase,
            has_stage: false,
            outbox: VecDeque::new(),
            must_wait: false,
            next_step: 0,
            staged: Bytes::new(),
            plan: None,
            plans_made: 0,
            setbacks: 0,
            hold: None,
            is_modest,
        }
    }

    /// A job that stages a write however short it is, so that a test's go the way of long ones.
    pub fn with_stage(entry: Bytes, id: u64) -> Self {
        let job = Self::new(entry, id);
        let is_staged = job.phase != Phase::Whole;
        let phase = if is_staged { Phase::AskingForStage } else { job.phase };
        Self { phase, is_modest: false, ..job }
    }

    /// The same job with only so many `plans` left, so that a test's go the way of starved ones (G7).
    #[must_use]
    pub fn with_plans_left(self, plans: u32) -> Self {
        Self { plans_made: MOST_PLANS.saturating_sub(plans), ..self }
    }

    /// Takes what the last [`Next::Plan`] has come to.
    pub fn planned(&mut self, plan: Plan) {
        self.plan = Some(plan);
    }

    /// Takes the `reply` to its last entry, and gives that to its request.
    pub fn finished(&mut self, reply: Bytes) -> Bytes {
        self.phase = Phase::Finished;
        self.hold = None;
        if let Some(Plan { course: Course::Commit(_, conclusion, Some(translation)), .. }) =
            &self.plan
            && matches!(&conclusion.judgement, Judgement::Provision { answer, .. } if *answer == reply)
        {
            return translation.answer.clone();
        }
        reply
    }

    /// G6: which small entries must wait for now.
    pub fn hold(&self) -> Option<&Hold> {
        self.hold.as_ref().filter(|_| self.phase != Phase::Yielding)
    }

    /// What to do next. It holds the leader's `state` for only microseconds at a time.
    pub fn next<S: Deref<Target = State>>(&mut self, state: impl Fn() -> S) -> Next {
        loop {
            if let Some(outgoing) = self.outbox.pop_front() {
                self.must_wait = true;
                return Next::Propose(match outgoing {
                    Outgoing::Entry(entry) => entry,
                    Outgoing::Part(part) => [self.step(Step::Bytes), part].concat().into(),
                    Outgoing::Step(step) => self.step(step),
                    Outgoing::Guard(part) => Command::Stage(part).encode(),
                });
            }
            if std::mem::take(&mut self.must_wait) {
                return Next::Wait;
            }
            if let Some(next) = self.advance(&state) {
                return next;
            }
        }
    }

    fn advance<S: Deref<Target = State>>(&mut self, state: impl Fn() -> S) -> Option<Next> {
        let is_open = |it: S| it.has_open_stage() && it.staging.iter().any(|it| it.id == self.id);
        let needs_stage = !matches!(self.phase, Phase::Opening | Phase::Finished);
        if self.has_stage && needs_stage && !is_open(state()) {
            self.phase = Phase::Opening;
            self.plan = None;
        }
        match self.phase {
            Phase::Whole => return Some(Next::FinishWhole(self.entry.clone())),
            Phase::Burst(fuel) => {
                self.phase = Phase::AskingForStage;
                return Some(self.try_whole(fuel));
            }
            Phase::AskingForStage => {
                self.phase = Phase::Opening;
                self.has_stage = true;
                return Some(Next::Stage);
            }
            Phase::Opening => self.open(&state()),
            Phase::Opened | Phase::Unplanned if self.plans_made == MOST_PLANS => {
                self.hold = None;
                self.phase = Phase::Whole;
            }
            Phase::Opened | Phase::Unplanned => {
                self.plans_made += 1;
                let is_write =
                    matches!(Command::decode(&self.entry), Ok((Command::Write { .. }, _)));
                if self.phase == Phase::Opened && is_write {
                    self.stage_bytes(self.entry.clone());
                }
                let state = state();
                // The stage may have been aborted since that look.
                let has_lost_stage = self.has_stage && !state.has_open_stage();
                let planner =
                    (!has_lost_stage).then(|| Planner::new(&state, &self.entry, self.has_stage));
                self.phase = Phase::Planning;
                self.must_wait = true;
                return planner.map(Box::new).map(Next::Plan);
            }
            Phase::Planning => match self.plan.take() {
                Some(plan) => self.take_course(plan),
                None => return Some(Next::Wait),
            },
            Phase::Prepared => {
                // First, so that the watch has been told of all up to there.
                let as_of = state().ledger.position();
                self.phase = Phase::Finishing;
                return self.last_entry(as_of).map(Next::Finish);
            }
            Phase::Finishing if std::mem::take(&mut self.is_modest) => {
                return Some(self.try_whole(MODEST_FUEL));
            }
            Phase::Finishing => return self.start_over(),
            Phase::Yielding => {
                // Whatever got into the log before the hold is ahead of this, and so of the fork.
                self.outbox
                    .push_back(Outgoing::Entry(Command::Stage(StageCommand::Nothing).encode()));
                self.phase = Phase::Unplanned;
            }
            Phase::Finished => {
                self.plan = None;
                let state = state();
                if !self.has_stage || !self.clear_stage(&state) {
                    return Some(Next::Done);
                }
            }
        }
        None
    }

    fn try_whole(&self, fuel: u32) -> Next {
        Next::FinishWhole([Command::Fueled(fuel).encode(), self.entry.clone()].concat().into())
    }

    fn open(&mut self, state: &State) {
        if !self.clear_stage(state) {
            let sender = Command::decode(&self.entry).ok().and_then(|(it, rest)| it.sender(rest));
            // Pieces of an earlier attempt must not pass for this one's.
            self.id = self.id.wrapping_add(1);
            self.next_step = 0;
            self.staged.clear();
            self.phase = Phase::Opened;
            let open = StageCommand::Open { id: self.id, bytes: self.entry.len() as u32, sender };
            self.outbox.push_back(Outgoing::Entry(Command::Stage(open).encode()));
        }
    }

    /// Queues the entries that clear away a stage, and says whether there is one.
    fn clear_stage(&mut self, state: &State) -> bool {
        self.outbox.extend(state.has_open_stage().then(abort).map(Outgoing::Entry));
        let sweep = Command::Sweep(InForceStamp::default()).encode();
        self.outbox.extend((0..state.sweeps_for_stage()).map(|_| Outgoing::Entry(sweep.clone())));
        !self.outbox.is_empty()
    }

    fn stage_bytes(&mut self, entry: Bytes) {
        self.outbox.extend(entry.chunks(PART_BYTES).map(|it| Outgoing::Part(entry.slice_ref(it))));
        self.staged = entry;
    }

    fn take_course(&mut self, mut plan: Plan) {
        self.phase = match &mut plan.course {
            Course::Stage => Phase::AskingForStage,
            Course::Searched(..) => Phase::Prepared,
            Course::Names(pieces) => {
                self.outbox.extend(pieces.drain(..).map(Step::Piece).map(Outgoing::Step));
                Phase::Unplanned
            }
            Course::Commit(steps, _, translation) => {
                if let Some(new) = translation.as_ref().filter(|it| it.entry != self.staged) {
                    self.outbox.push_back(Outgoing::Step(Step::Rewind(new.entry.len() as u32)));
                    self.stage_bytes(new.entry.clone());
                }
                self.outbox.extend(steps.drain(..).map(Outgoing::Step));
                Phase::Prepared
            }
        };
        if self.phase == Phase::Prepared {
            let parts = if plan.is_spoilt() { &[] } else { plan.reads.parts() };
            let guard = |(nth, part)| StageCommand::Guard { id: self.id, is_first: nth == 0, part };
            self.outbox.extend(parts.iter().cloned().enumerate().map(guard).map(Outgoing::Guard));
            self.plan = Some(plan);
        }
    }

    /// Plans again. What has been staged stays, and only what then differs is staged again.
    fn start_over(&mut self) -> Option<Next> {
        self.phase = Phase::Unplanned;
        // If time alone has overtaken the plan, holding others back would not help.
        let mut hold = self.plan.take().and_then(|mut it| it.is_spoilt().then_some(it.hold))?;
        self.setbacks += 1;
        if !self.has_stage && self.setbacks > UNSTAGED_SETBACKS {
            // Nobody waits for it while it waits for the stage.
            self.phase = Phase::AskingForStage;
            self.hold = None;
            return None;
        }
        hold.is_wide = self.setbacks > NARROW_SETBACKS;
        self.phase = Phase::Yielding;
        self.hold.replace(hold).map(|_| Next::Yield)
    }

    /// There is none if an entry up to `as_of` has spoilt the plan.
    fn last_entry(&mut self, as_of: Position) -> Option<Bytes> {
        let plan = self.plan.as_mut()?;
        let standing = (!plan.is_spoilt()).then(|| plan.standing.clone())?;
        let premise = Premise { job: self.id, digest: plan.reads.digest(), as_of, standing };
        Some(match &plan.course {
            Course::Commit(_, conclusion, _) => {
                let commit = Box::new((premise, (**conclusion).clone()));
                self.step(Step::Commit(commit))
            }
            Course::Searched(verdict, findings) => {
                let search =
                    Search { premise, verdict: verdict.clone(), findings: findings.clone() };
                [Command::Searched(search.into()).encode(), self.entry.clone()].concat().into()
            }
            _ => unreachable!("only these courses are prepared"),
        })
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

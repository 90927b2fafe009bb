//! Explores the tuples below an object, and builds the [`Circuit`] that they make with the plan.
//!
//! All that a relation needs of its own object is evaluated at once, on a stack of the machine's own.
//! Usersets and links wait in a queue, so the search is breadth-first. What is near is therefore
//! found whatever lies farther off, and an object's depth is that of the shortest way to it.

use arrayvec::ArrayVec;
use inforce_model::{MAX_DEPTH, Step};
use smallvec::SmallVec;

use super::circuit::{Circuit, GateId, Reading};
use super::conditions::liveness;
use super::groups::Groups;
use super::records::Records;
use super::sieve::Sieve;
use super::visited::Visited;
use super::{Asker, Conditions, Goal, Recorder, Source, Stop, Truth, Unanswerable};
use crate::{Damaged, Edge, Id, Relation};

/// The steps and seeks that any check may take. A visit alone can take 20,000 steps.
const BASE_WORK: usize = 50_000;
/// What each userset or link that it follows adds to those. So a wide check has an answer if its
/// model is an ordinary one, while a costly model gains nothing.
const WORK_PER_TUPLE: usize = 32;
/// The most that they come to: some tens of milliseconds, and of megabytes.
const MAX_WORK: usize = 1_000_000;
/// Work that tuples have paid for counts this many times less towards the limit on a call.
const WIDTH_DISCOUNT: usize = 8;
/// The relations on objects that a [narrow](super::Narrow) check may visit.
const NARROW_VISITS: usize = 1_024;
/// The usersets and links after which a check looks for sieves, and how many it looks for.
const FOLLOWED_BEFORE_SIEVES: usize = 16;
const MAX_SIEVES: usize = 16;
/// The most operators that may be open at once, on one object.
const MAX_FRAMES: usize = 256;
/// The work after which a check first drops what it no longer needs. Ordinary ones end sooner.
const FIRST_SURVEY: usize = 128;

/// An operator whose operands are being read.
#[derive(Clone, Copy)]
struct Frame {
    goal: Goal,
    operator: Step,
    gate: GateId,
    /// The numbers of the steps of its first operand, of its current one, and of its next.
    first: u32,
    current: u32,
    next: u32,
}

impl Frame {
    fn new(goal: Goal, operator: Step, gate: GateId, first: u32) -> Self {
        Self { goal, operator, gate, first, current: first, next: first }
    }

    /// How it reads its current operand.
    fn reading(&self) -> Reading {
        let subtracts = matches!(self.operator, Step::But { .. }) && self.current > self.first;
        if subtracts { Reading::Negated } else { Reading::Through(Truth::Yes) }
    }
}

/// The usersets or the links of one label on one object, which have yet to be followed.
#[derive(Clone, Copy)]
struct Lead {
    /// The union that they are inputs of. The lead has a hold on it, until it runs out.
    gate: GateId,
    next: Option<Edge>,
    /// The definition that they lead to, and whether that is a plain group.
    target: Id,
    is_to_groups: bool,
    /// That of the objects that they lead to.
    depth: u8,
}

pub(super) struct Machine<'a, 'c, S: Source, R> {
    source: &'a S,
    conditions: &'a mut Conditions<'c>,
    user: Asker<'a, S::Record>,
    circuit: Circuit<'a, R>,
    visited: Visited,
    frames: ArrayVec<Frame, MAX_FRAMES>,
    leads: SmallVec<[Lead; 128]>,
    work: usize,
    /// The usersets and links so far.
    followed: usize,
    groups: Groups,
    /// By definition.
    sieves: ArrayVec<(Id, Option<Sieve>), MAX_SIEVES>,
    /// The last definition that turned out to have none.
    sieveless: Option<Id>,
    records: Records<'a, S>,
}

impl<'a, 'c, S: Source, R: Recorder> Machine<'a, 'c, S, R> {
    #[inline]
    pub(super) fn new(
        source: &'a S,
        recorder: &'a mut R,
        conditions: &'a mut Conditions<'c>,
        user: Asker<'a, S::Record>,
    ) -> Self {
        Self {
            source,
            groups: Groups::new(conditions.may_lack_links()),
            conditions,
            user,
            circuit: Circuit::new(recorder),
            visited: Visited::new(),
            frames: ArrayVec::new(),
            leads: SmallVec::new(),
            work: 0,
            followed: 0,
            sieves: ArrayVec::new(),
            sieveless: None,
            records: Records::new(source),
        }
    }

    /// An object that has no record has no tuples either, so the walk never leaves it.
    pub(super) fn run(
        &mut self,
        object: (Id, Option<S::Record>),
        definition: (Id, S::Record),
    ) -> Result<Truth, Stop> {
        self.records.start(self.user, object, definition);
        let root = self.visit(Goal { object: object.0, definition: definition.0 }, 0)?;
        let mut turn = 0;
        let mut next_survey = FIRST_SURVEY;
        loop {
            if let Some(truth) = self.circuit.truth(root) {
                return Ok(truth);
            }
            match self.leads.get(turn).filter(|_| self.work < next_survey) {
                Some(&lead) if self.is_worth_following(lead) => self.follow(turn)?,
                Some(_) => turn += 1,
                None => {
                    self.survey()?;
                    turn = 0;
                    // Doubling keeps the cost of all surveys in proportion to the rest.
                    next_survey = 2 * self.work;
                }
            }
        }
    }

    /// What it counts towards the limit on a call. Reading a membership costs far less than a step.
    pub(super) fn work(&self) -> usize {
        let paid_for = self.work.min(WORK_PER_TUPLE * self.followed);
        self.work - paid_for + paid_for / WIDTH_DISCOUNT + self.groups.reads / 8
    }

    #[inline(always)]
    fn spend(&mut self, work: usize) -> Result<(), Stop> {
        self.work += work;
        let is_over = self.work > BASE_WORK && !self.has_paid();
        if is_over { Err(Unanswerable::TooComplex.into()) } else { Ok(()) }
    }

    /// Whether the usersets and links so far pay for the work so far.
    #[cold]
    fn has_paid(&self) -> bool {
        !R::IS_NARROW && self.work <= MAX_WORK.min(BASE_WORK + WORK_PER_TUPLE * self.followed)
    }

    fn is_worth_following(&self, lead: Lead) -> bool {
        lead.next.is_some() && self.circuit.is_needed(lead.gate)
    }

    /// Sets aside the leads that cannot change the answer. If no other is left, only cycles are.
    #[inline(never)]
    fn survey(&mut self) -> Result<(), Stop> {
        self.circuit.survey();
        if !self.leads.iter().any(|&lead| self.is_worth_following(lead)) {
            self.circuit.break_cycles();
        }
        self.spend(1 + (self.circuit.size() + self.leads.len()) / 8)
    }

    /// Follows the next tuple of the `nth` lead.
    fn follow(&mut self, nth: usize) -> Result<(), Stop> {
        self.followed += 1;
        self.spend(1)?;
        let lead @ Lead { gate, next, target, depth, .. } = self.leads[nth];
        let found = next.expect("it is worth following");
        let tuple = found.at_home();
        let met = self.conditions.are_met(self.source, tuple)?;
        if met != Truth::No {
            let operand = self.visit(Goal { object: found.action, definition: target }, depth)?;
            // A link's tombstone is in a record that a check may have no other reason to read.
            let mut truth = met;
            if R::JUDGES_DEAD_ENDS || self.circuit.truth(operand) != Some(Truth::No) {
                truth = met.and(liveness(self.source, self.records.home_of(tuple)?, tuple)?);
            }
            self.circuit.recorder.judge(tuple, truth);
            self.circuit.recorder.follow(gate, tuple, truth, operand);
            self.circuit.connect(operand, gate, Reading::Through(truth));
        }
        if self.circuit.truth(gate).is_none() {
            let next = self.next_of(lead, Edge { action: Id(found.action.0 + 1), ..found })?;
            self.leads[nth].next = next;
            if next.is_none() {
                self.circuit.release(gate);
            }
        }
        Ok(())
    }

    /// The gate of `goal`, with all that its own object gives it.
    fn visit(&mut self, goal: Goal, depth: u8) -> Result<GateId, Stop> {
        let gate = self.enter(goal, depth)?;
        while let Some(&frame) = self.frames.last() {
            self.spend(1)?;
            let has_more = frame.operator.end().is_some_and(|end| frame.next < end);
            if has_more && self.circuit.truth(frame.gate).is_none() {
                self.begin_operand(frame, depth)?;
            } else {
                self.frames.pop();
                self.circuit.release(frame.gate);
                self.hand_up(frame.gate);
            }
        }
        Ok(gate)
    }

    /// The gate of `goal`. If that has operands to read, then this pushes a frame for it.
    #[inline(always)]
    fn enter(&mut self, goal: Goal, depth: u8) -> Result<GateId, Stop> {
        let place = match self.visited.find(goal) {
            Ok(gate) => return Ok(gate),
            Err(place) => place,
        };
        let is_user = goal == Goal { object: self.user.id, definition: self.user.kind };
        // A union of nothing, for a goal whose own steps are not read.
        let is_cut_short = is_user || depth >= MAX_DEPTH;
        let operator = if is_cut_short {
            Step::Any { end: 1 }
        } else {
            self.records.step(goal.definition, 0)?
        };
        let gate = self.circuit.open(goal, operator);
        if R::IS_NARROW && self.visited.len() == NARROW_VISITS {
            return Err(Unanswerable::TooComplex.into());
        }
        self.visited.insert(place, goal, gate);
        if is_cut_short {
            self.found(gate, None, if is_user { Truth::Yes } else { Truth::TooDeep });
        } else if !(matches!(operator, Step::Group { .. }) && self.decide_group(goal, gate)?) {
            return self.push(Frame::new(goal, operator, gate, 1)).map(|()| gate);
        }
        self.circuit.release(gate);
        Ok(gate)
    }

    /// Makes `operand` an input of the top frame, if there is one.
    fn hand_up(&mut self, operand: GateId) {
        if let Some(frame) = self.frames.last() {
            self.circuit.recorder.operand(frame.gate, operand);
            self.circuit.connect(operand, frame.gate, frame.reading());
        }
    }

    /// Begins the next operand of the top frame. Only a union has operands that read tuples.
    fn begin_operand(&mut self, frame: Frame, depth: u8) -> Result<(), Stop> {
        let Frame { goal, gate, next: current, .. } = frame;
        let step = self.records.step(goal.definition, current)?;
        let height = self.frames.len();
        self.frames[height - 1] =
            Frame { current, next: step.end().unwrap_or(current + 1), ..frame };
        if self.conditions.may_lack_links() && self.lacks_link(step, goal.object)? {
            self.found(gate, None, Truth::Failed);
            return Ok(());
        }
        let first = |relation, label| Edge::link(relation, goal.object, Id(label));
        let lead = |target| Lead {
            gate,
            next: None,
            target: Id(target),
            is_to_groups: false,
            depth: depth + 1,
        };
        // Its work bounds a walk among plain groups, so that they may nest to any depth.
        let to_groups = |target| Lead { is_to_groups: true, depth: 0, ..lead(target) };
        match step {
            Step::Any { .. } | Step::All { .. } | Step::But { .. } | Step::Group { .. } => {
                let operand = self.circuit.open(goal, step);
                self.push(Frame::new(goal, step, operand, current + 1))?;
            }
            Step::Computed { target } => {
                let operand = self.enter(Goal { definition: Id(target), ..goal }, depth)?;
                if self.frames.len() == height {
                    self.hand_up(operand);
                }
            }
            Step::Direct { label, kind } => {
                let is_of_kind = Id(kind) == self.user.kind;
                let tuple = if is_of_kind { self.direct(Id(label), goal.object)? } else { None };
                self.circuit.recorder.seek_user(gate);
                self.judge(gate, tuple)?;
                if is_of_kind && !self.user.spellings.is_empty() {
                    self.judge_other_spellings(gate, Id(label), goal.object)?;
                }
            }
            Step::Wildcard { label, kind } if Id(kind) == self.user.kind => {
                let tuple = self.records.tuple_from(first(Relation::Usersets, label))?;
                self.judge(gate, tuple)?;
            }
            Step::Wildcard { .. } => {}
            Step::From { label, target } => {
                self.queue(lead(target), first(Relation::Links, label))?
            }
            Step::Userset { label, target } if !matches!(frame.operator, Step::Group { .. }) => {
                self.queue(lead(target), first(Relation::Usersets, label))?;
            }
            Step::Userset { label, target } | Step::Groups { label, target } => {
                self.queue(to_groups(target), first(Relation::Usersets, label))?;
            }
        }
        Ok(())
    }

    /// Whether `step` would read tuples of `object` that only the check could have brought.
    #[inline(never)]
    fn lacks_link(&mut self, step: Step, object: Id) -> Result<bool, Damaged> {
        let label = step.label_for(self.user.kind.0);
        label.map_or(Ok(false), |label| self.conditions.lacks(self.source, Id(label), object))
    }

    /// Queues the tuples from `first` on, unless there are none, or the first already decides.
    fn queue(&mut self, lead: Lead, first: Edge) -> Result<(), Damaged> {
        let Some(tuple) = self.next_of(lead, first)? else { return Ok(()) };
        let group = Goal { object: tuple.action, definition: lead.target };
        if !(lead.is_to_groups && self.prove_membership(group, lead.gate, Some(tuple))?) {
            self.circuit.hold(lead.gate);
            self.leads.push(Lead { next: Some(tuple), ..lead });
        }
        Ok(())
    }

    /// Gives a plain group's gate its only input, if the user's groups tell that without a walk.
    fn decide_group(&mut self, group: Goal, gate: GateId) -> Result<bool, Damaged> {
        match self.groups.of(self.source, self.user, group.definition)? {
            Some(groups) if groups.binary_search(&group.object).is_err() => Ok(true),
            _ => self.prove_membership(group, gate, None),
        }
    }

    /// Feeds `gate` the shortest way up to one of the user's groups, and `onward` from there.
    /// Unless that counts in full, a longer way may count for more.
    fn prove_membership(
        &mut self,
        group: Goal,
        gate: GateId,
        onward: Option<Edge>,
    ) -> Result<bool, Damaged> {
        let Some(way) = self.groups.way_to(group) else { return Ok(false) };
        let tuples = onward.into_iter().chain(way);
        let mut truth = Truth::Yes;
        for tuple in tuples.clone() {
            self.work += 1;
            let holds = self.conditions.holds(self.source, self.records.home_of(tuple)?, tuple)?;
            let holds = holds.and(self.user.share_in(tuple));
            self.circuit.recorder.judge(tuple, holds);
            truth = truth.and(holds);
        }
        self.circuit.recorder.found(gate, tuples, truth);
        self.circuit.feed(gate, truth);
        if truth != Truth::Yes {
            self.groups.doubt(group.definition);
        }
        Ok(truth == Truth::Yes)
    }

    /// Feeds `gate` what a tuple that names the user counts as.
    fn judge(&mut self, gate: GateId, tuple: Option<Edge>) -> Result<(), Damaged> {
        if let Some(tuple) = tuple {
            let truth = self.conditions.holds(self.source, self.records.home_of(tuple)?, tuple)?;
            let truth = truth.and(self.user.share_in(tuple));
            self.circuit.recorder.judge(tuple, truth);
            self.found(gate, Some(tuple), truth);
        }
        Ok(())
    }

    /// The same for the tuples of `label` on `object` that name her in another spelling.
    #[inline(never)]
    fn judge_other_spellings(&mut self, gate: GateId, label: Id, object: Id) -> Result<(), Stop> {
        for other in self.user.spellings.with(label) {
            if self.circuit.truth(gate).is_some() {
                break;
            }
            self.spend(1)?;
            let tuple = Edge::tuple(Relation::Objects, other, label, object);
            let found = self.records.tuple_from(tuple)?;
            self.judge(gate, found.filter(|&it| it == tuple))?;
        }
        Ok(())
    }

    fn found(&mut self, gate: GateId, tuple: Option<Edge>, truth: Truth) {
        self.circuit.recorder.found(gate, tuple.into_iter(), truth);
        self.circuit.feed(gate, truth);
    }

    fn direct(&self, label: Id, object: Id) -> Result<Option<Edge>, Damaged> {
        let Some(record) = self.user.record else { return Ok(None) };
        let tuple = Edge::tuple(Relation::Objects, self.user.id, label, object);
        Ok(self.source.seek(record, tuple)?.filter(|&found| found == tuple))
    }

    /// A lead's next tuple from `first` on. Among plain groups, that is one which names a group of
    /// the user's, unless those are too many to tell. Each list skips ahead in the other, so the
    /// shorter sets the cost.
    fn next_of(&mut self, lead: Lead, first: Edge) -> Result<Option<Edge>, Damaged> {
        let mut next = self.records.tuple_from(first)?;
        let may_sift = self.followed >= FOLLOWED_BEFORE_SIEVES
            && !R::IS_NARROW
            && self.sieveless != Some(lead.target);
        if next.is_none() || !(lead.is_to_groups || may_sift) {
            return Ok(next);
        }
        let groups = lead.is_to_groups.then(|| self.groups.of(self.source, self.user, lead.target));
        let Some(mut groups) = groups.transpose()?.flatten() else {
            return if may_sift { self.sift(lead.target, first) } else { Ok(next) };
        };
        while let Some(tuple) = next {
            self.work += 1;
            groups = &groups[groups.partition_point(|&it| it < tuple.action)..];
            let Some(&action) = groups.first() else { return Ok(None) };
            if action == tuple.action {
                break;
            }
            next = self.records.tuple_from(Edge { action, ..first })?;
        }
        Ok(next)
    }

    /// The first tuple from `first` on that the sieve of `target`, if it has one, lets through.
    #[cold]
    fn sift(&mut self, target: Id, first: Edge) -> Result<Option<Edge>, Damaged> {
        let mut next = self.records.tuple_from(first)?;
        let Self { source, conditions, sieves, records, user, work, .. } = self;
        if !sieves.is_full() && sieves.iter().all(|it| it.0 != target) {
            let mut sieve = Sieve::of(records, target, user.kind)?;
            if conditions.may_lack_links()
                && sieve.as_ref().map_or(Ok(false), |it| it.may_miss(*source))?
            {
                sieve = None;
            }
            sieves.push((target, sieve));
        }
        let Some((_, Some(sieve))) = sieves.iter().find(|it| it.0 == target) else {
            self.sieveless = Some(target);
            return Ok(next);
        };
        // Past the limit, following the next tuple ends the check.
        while let Some(tuple) = next.filter(|_| *work <= MAX_WORK) {
            *work += sieve.cost(user);
            let Some(action) = sieve.first_from(records, *user, tuple.action)? else {
                return Ok(None);
            };
            if action == tuple.action {
                break;
            }
            self.followed += 1;
            next = records.tuple_from(Edge { action, ..tuple })?;
        }
        Ok(next)
    }

    fn push(&mut self, frame: Frame) -> Result<(), Stop> {
        self.frames.try_push(frame).map_err(|_| Unanswerable::TooComplex.into())
    }
}

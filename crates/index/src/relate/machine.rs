//! Runs a plan's steps on a stack of its own, so that no model or graph can overflow the thread's.

use arrayvec::ArrayVec;
use inforce_model::{MAX_DEPTH, MAX_VISITS, Step};

use super::groups::Groups;
use super::{Conditions, Recorder, Source, Stop, Truth, Unanswerable, plan};
use crate::{Damaged, Edge, Id, Relation, Space};

/// The most steps and seeks of one check. A visit alone can take 20,000 steps.
pub const MAX_WORK: usize = 50_000;
/// The most steps that may be open at once.
const MAX_FRAMES: usize = 256;

/// The user of a check.
#[derive(Clone, Copy)]
pub(super) struct Asker<Record> {
    pub(super) id: Id,
    /// Absent for a wildcard, and for a name that nothing mentions.
    pub(super) record: Option<Record>,
    /// The definition of its type or, for a userset, of its relation.
    pub(super) kind: Id,
}

/// A relation on an object.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Goal {
    object: Id,
    definition: Id,
}

/// A step that is waiting for its operands.
#[derive(Clone, Copy)]
struct Frame {
    goal: Goal,
    step: Step,
    /// The number of the next operand or, for a step that follows tuples, the least id of the next.
    next: u32,
    so_far: Truth,
    /// What the tuple that leads to the current operand counts as.
    via: Truth,
    operands: u16,
    depth: u8,
    /// Whether this is the goal's first step, and so settles it.
    is_root: bool,
}

impl Frame {
    fn new(goal: Goal, step: Step, next: u32, depth: u8) -> Self {
        let so_far = Truth::of(matches!(step, Step::All { .. } | Step::But { .. }));
        Self { goal, step, next, so_far, via: Truth::Yes, operands: 0, depth, is_root: false }
    }

    /// Takes an operand's value, and says whether the others no longer matter.
    fn absorb(&mut self, truth: Truth) -> bool {
        let truth = truth.and(self.via);
        self.operands = self.operands.saturating_add(1);
        let (so_far, decisive) = match self.step {
            Step::But { .. } if self.operands > 1 => (self.so_far.and(truth.not()), Truth::No),
            Step::But { .. } | Step::All { .. } => (self.so_far.and(truth), Truth::No),
            _ => (self.so_far.or(truth), Truth::Yes),
        };
        self.so_far = so_far;
        so_far == decisive
    }
}

/// A method that returns no [`Truth`] has pushed a frame, which will yield one.
pub(super) struct Machine<'a, 'c, S: Source, R> {
    source: &'a S,
    recorder: &'a mut R,
    conditions: &'a mut Conditions<'c>,
    user: Asker<S::Record>,
    frames: ArrayVec<Frame, MAX_FRAMES>,
    /// Goals that are `Yes` or `No`. The other values depend on the way by which a goal is reached.
    settled: ArrayVec<(Goal, Truth), MAX_VISITS>,
    visits: usize,
    work: usize,
    groups: Groups,
    /// The records that were read last. Keeping them in every frame would take 5 times the stack.
    object: (Id, Option<S::Record>),
    definition: Option<(Id, S::Record)>,
}

impl<'a, 'c, S: Source, R: Recorder> Machine<'a, 'c, S, R> {
    #[inline]
    pub(super) fn new(
        source: &'a S,
        recorder: &'a mut R,
        conditions: &'a mut Conditions<'c>,
        user: Asker<S::Record>,
    ) -> Self {
        Self {
            source,
            recorder,
            groups: Groups::new(conditions.are_possible()),
            conditions,
            user,
            frames: ArrayVec::new(),
            settled: ArrayVec::new(),
            visits: 0,
            work: 0,
            object: (Id(u32::MAX), None),
            definition: None,
        }
    }

    /// An object that has no record has no tuples either, so the walk never leaves it.
    pub(super) fn run(
        &mut self,
        object: (Id, Option<S::Record>),
        definition: (Id, S::Record),
    ) -> Result<Truth, Stop> {
        (self.object, self.definition) = (object, Some(definition));
        let mut yielded = self.visit(Goal { object: object.0, definition: definition.0 }, 0)?;
        while let Some(frame) = self.frames.last_mut() {
            let is_settled = yielded.is_some_and(|truth| frame.absorb(truth));
            yielded = if is_settled { Some(self.close()) } else { self.advance()? };
            self.work += 1;
            if self.work > MAX_WORK {
                return Err(Unanswerable::TooComplex.into());
            }
        }
        Ok(yielded.expect("the last frame has closed"))
    }

    /// The steps and seeks that it has made. Reading a membership costs far less than those.
    pub(super) fn work(&self) -> usize {
        self.work + self.groups.reads / 8
    }

    fn visit(&mut self, goal: Goal, depth: u8) -> Result<Option<Truth>, Stop> {
        self.count_visit()?;
        if let Some(truth) = self.recall(goal, depth) {
            self.recorder.recall(goal.object, goal.definition, truth);
            return Ok(Some(truth));
        }
        let step = self.step(goal.definition, 0)?;
        self.recorder.enter(goal.object, goal.definition, step);
        if let Step::Group { .. } = step
            && let Some(groups) =
                self.groups.of((self.source, self.recorder), self.user, goal.definition)?
        {
            let truth = Truth::of(groups.binary_search(&goal.object).is_ok());
            self.recorder.leave(truth);
            return Ok(Some(truth));
        }
        self.push(Frame { is_root: true, ..Frame::new(goal, step, 1, depth) })
    }

    fn count_visit(&mut self) -> Result<(), Stop> {
        self.visits += 1;
        if self.visits > MAX_VISITS { Err(Unanswerable::TooComplex.into()) } else { Ok(()) }
    }

    /// Whether a tuple that has been found counts.
    fn judge(&mut self, tuple: Edge) -> Result<Truth, Damaged> {
        let truth = self.conditions.holds(self.source, tuple)?;
        match truth {
            Truth::Yes => self.recorder.tuple(tuple),
            _ => self.recorder.unmet(tuple, truth),
        }
        Ok(truth)
    }

    fn recall(&self, goal: Goal, depth: u8) -> Option<Truth> {
        if goal == (Goal { object: self.user.id, definition: self.user.kind }) {
            Some(Truth::Yes)
        } else if let Some(&(_, truth)) = self.settled.iter().find(|it| it.0 == goal) {
            Some(truth)
        } else if self.frames.iter().any(|frame| frame.goal == goal) {
            Some(Truth::Undecided)
        } else {
            (depth >= MAX_DEPTH).then_some(Truth::TooDeep)
        }
    }

    /// Begins the next operand of the top frame, or closes the frame if it has no more.
    fn advance(&mut self) -> Result<Option<Truth>, Stop> {
        let top = self.frames.len() - 1;
        let Frame { goal, step, next, depth, .. } = self.frames[top];
        let (relation, label, target) = match step {
            Step::From { label, target } => (Relation::Links, label, target),
            Step::Userset { label, target } | Step::Groups { label, target } => {
                (Relation::Usersets, label, target)
            }
            _ if step.end().is_some_and(|end| next < end) => {
                let operand = self.step(goal.definition, next)?;
                self.frames[top].next = operand.end().unwrap_or(next + 1);
                return self.begin(Frame::new(goal, operand, next + 1, depth));
            }
            _ => return Ok(Some(self.close())),
        };
        let first = Edge { relation, from: goal.object, to: Id(label), action: Id(next) };
        let Some(tuple) = self.tuple_from(first)? else { return Ok(Some(self.close())) };
        self.frames[top].next = tuple.action.0 + 1;
        match self.judge(tuple.at_home())? {
            via @ (Truth::Yes | Truth::Undecided) => {
                self.frames[top].via = via;
                self.visit(Goal { object: tuple.action, definition: Id(target) }, depth + 1)
            }
            unmet => {
                self.frames[top].via = Truth::Yes;
                self.count_visit().map(|()| Some(unmet))
            }
        }
    }

    /// Settles an operand at once, if it needs no frame.
    fn begin(
        &mut self,
        frame @ Frame { goal, step, depth, .. }: Frame,
    ) -> Result<Option<Truth>, Stop> {
        if let Step::Computed { target } = step {
            return self.visit(Goal { definition: Id(target), ..goal }, depth);
        }
        self.recorder.enter(goal.object, goal.definition, step);
        let usersets = |label| Edge::link(Relation::Usersets, goal.object, Id(label));
        let found = match step {
            Step::Direct { kind, .. } | Step::Wildcard { kind, .. }
                if Id(kind) != self.user.kind =>
            {
                None
            }
            Step::Direct { label, .. } => self.direct(Id(label), goal.object)?,
            Step::Wildcard { label, .. } => self.tuple_from(usersets(label))?,
            Step::Groups { label, target } => {
                match self.shared_group(usersets(label), Id(target))? {
                    Some(None) => None,
                    Some(Some(tuple))
                        if self.conditions.holds(self.source, tuple)? == Truth::Yes =>
                    {
                        Some(tuple)
                    }
                    _ => return self.push(Frame { next: 0, ..frame }),
                }
            }
            Step::Userset { .. } | Step::From { .. } => {
                return self.push(Frame { next: 0, ..frame });
            }
            _ => return self.push(frame),
        };
        let truth = found.map_or(Ok(Truth::No), |tuple| self.judge(tuple))?;
        self.recorder.leave(truth);
        Ok(Some(truth))
    }

    fn direct(&self, label: Id, object: Id) -> Result<Option<Edge>, Damaged> {
        let Some(record) = self.user.record else { return Ok(None) };
        let tuple = Edge::tuple(Relation::Objects, self.user.id, label, object);
        Ok(self.source.seek(record, tuple)?.filter(|&found| found == tuple))
    }

    /// A tuple from `first` on that names one of the user's groups, unless there are too many of
    /// those to tell. Each list skips ahead in the other, so the shorter sets the cost.
    fn shared_group(&mut self, first: Edge, group: Id) -> Result<Option<Option<Edge>>, Damaged> {
        let (Some(mut tuple), Some(record)) = (self.tuple_from(first)?, self.object.1) else {
            return Ok(Some(None));
        };
        let Some(mut groups) = self.groups.of((self.source, self.recorder), self.user, group)?
        else {
            return Ok(None);
        };
        loop {
            self.work += 1;
            groups = &groups[groups.partition_point(|&it| it < tuple.action)..];
            let Some(&action) = groups.first() else { return Ok(Some(None)) };
            if action == tuple.action {
                return Ok(Some(Some(tuple)));
            }
            let next = self.source.seek(record, Edge { action, ..first })?;
            let Some(next) = next.filter(|it| it.to == first.to) else { return Ok(Some(None)) };
            tuple = next;
        }
    }

    /// `first`, or else the next tuple of its label in the same object's record.
    fn tuple_from(&mut self, first: Edge) -> Result<Option<Edge>, Damaged> {
        if self.object.0 != first.from {
            self.object = (first.from, Some(self.source.record(Space::Subject, first.from)?));
        }
        let Some(record) = self.object.1 else { return Ok(None) };
        Ok(self.source.seek(record, first)?.filter(|it| it.to == first.to))
    }

    fn step(&mut self, definition: Id, nth: u32) -> Result<Step, Damaged> {
        let record = match self.definition {
            Some(last) if last.0 == definition => last,
            _ => (definition, self.source.record(Space::Action, definition)?),
        };
        self.definition = Some(record);
        plan::step(self.source, record, nth)
    }

    fn push(&mut self, frame: Frame) -> Result<Option<Truth>, Stop> {
        self.frames.try_push(frame).map_err(|_| Unanswerable::TooComplex)?;
        Ok(None)
    }

    fn close(&mut self) -> Truth {
        let Frame { goal, so_far, is_root, .. } = self.frames.pop().expect("a frame is open");
        if is_root && matches!(so_far, Truth::Yes | Truth::No) {
            self.settled.push((goal, so_far));
        }
        self.recorder.leave(so_far);
        so_far
    }
}

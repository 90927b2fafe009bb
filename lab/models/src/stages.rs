//! A large request that is staged in pieces, with small writes between them: `journal/staging-rules.md`.
//!
//! A fact has its present value and perhaps a staged one, which counts once the stage has committed.
//! Each piece is one change here. At every step, what a check sees must equal a twin that applies the
//! whole request at its commit. Small writes are unbounded, and the commit must come all the same.

#[cfg(test)]
mod tests;

use crate::Model;

const FACTS: usize = 2;
const PIECES: usize = 3;

/// One pass, another for what was written meanwhile, and one more for each fact that is removed.
const MAX_ENTRIES: usize = PIECES * (2 + FACTS);

/// One large request, which is sent again and again, and the rules that stage it.
#[derive(Clone, Copy, Debug)]
pub struct Stages {
    /// Its changes, in order.
    pub request: [Change; PIECES],
    /// A fact that must hold when it applies. This stands for preconditions and rights.
    pub requires: Option<usize>,
    /// The rule that is broken.
    pub mutant: Option<Mutant>,
}

/// A change to one fact.
#[derive(Clone, Copy, Debug)]
pub struct Change {
    /// The fact that it writes.
    pub fact: usize,
    /// Where the new value comes from.
    pub source: Source,
}

/// The new value of a fact.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// A grant or a revocation.
    Given(bool),
    /// That of another fact. This stands for every change that reads the state, such as a rename.
    Read(usize),
}

/// A plausible mistake, which must break a promise.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutant {
    /// G1: a piece that changes nothing yet is left out.
    DropsIdlePieces,
    /// G2: a small write does not make the pieces that read its fact stale.
    IgnoresConflicts,
    /// G2: nor does an earlier piece that is staged again.
    IgnoresEarlierPieces,
    /// G2: a snapshot lacks the list of stale pieces.
    SnapshotForgetsConflicts,
    /// G3: a piece that is staged again reads the fact's one staged value.
    ReadsLaterPieces,
    /// G3: it overwrites that value, although a later piece wrote it.
    OverwritesLaterPieces,
    /// G4: what the request requires is judged only at its beginning.
    JudgesOnce,
    /// G5: between the commit and the sweep, a small write still goes to the value that lost.
    WritesTheLoser,
    /// G5: the next stage begins before the sweep has ended.
    BeginsBeforeSweep,
    /// G6: no small write ever waits for the stage.
    HoldsNothingBack,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Stage {
    /// What each piece wrote when it was last staged.
    results: [Option<bool>; PIECES],
    is_current: [bool; PIECES],
    entries: usize,
}

/// The replicated state, and its twin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    present: [bool; FACTS],
    staged: [Option<bool>; FACTS],
    has_committed: bool,
    stage: Option<Stage>,
    twin: [bool; FACTS],
}

/// One entry of the log, or a restart between two.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "each name says what happens")]
pub enum Step {
    Write(usize, bool),
    Begin,
    Piece(usize),
    Commit,
    Abort,
    Sweep(usize),
    RestartFromSnapshot,
}

impl State {
    fn visible(&self, fact: usize) -> bool {
        self.staged[fact].filter(|_| self.has_committed).unwrap_or(self.present[fact])
    }
}

impl Stages {
    fn is(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn readers(&self, fact: usize) -> impl Iterator<Item = usize> {
        (0..PIECES).filter(move |&it| self.request[it].source == Source::Read(fact))
    }

    fn is_allowed(&self, facts: [bool; FACTS]) -> bool {
        self.requires.is_none_or(|it| facts[it])
    }

    fn possible_steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::new();
        let is_closing = state.stage.is_some_and(|it| it.entries >= PIECES);
        for fact in 0..FACTS {
            // G6: a removal never waits. An addition does if it would undo a closing stage's work.
            steps.push(Step::Write(fact, false));
            if !is_closing || self.readers(fact).count() == 0 || self.is(Mutant::HoldsNothingBack) {
                steps.push(Step::Write(fact, true));
            }
        }
        if let Some(stage) = state.stage {
            let next = stage.is_current.iter().position(|it| !it);
            let next = if stage.entries < PIECES { Some(stage.entries) } else { next };
            steps.extend([next.map_or(Step::Commit, Step::Piece), Step::Abort]);
            steps.push(Step::RestartFromSnapshot);
        } else {
            steps.extend((0..FACTS).map(Step::Sweep));
            let is_swept = state.staged == [None; FACTS] || self.is(Mutant::BeginsBeforeSweep);
            steps.extend((is_swept && self.is_allowed(state.present)).then_some(Step::Begin));
        }
        steps
    }

    fn apply(&self, state: &mut State, step: Step) {
        match step {
            Step::Write(fact, value) => self.write(state, fact, value),
            Step::Begin => {
                state.stage = Some(Stage::default());
                state.has_committed = false;
            }
            Step::Piece(piece) => self.stage(state, piece),
            Step::Commit => self.commit(state),
            Step::Abort => state.stage = None,
            Step::Sweep(fact) => {
                state.present[fact] = state.visible(fact);
                state.staged[fact] = None;
            }
            Step::RestartFromSnapshot => {
                if let Some(stage) = &mut state.stage
                    && self.is(Mutant::SnapshotForgetsConflicts)
                {
                    stage.is_current = stage.results.map(|it| it.is_some());
                }
            }
        }
    }

    fn write(&self, state: &mut State, fact: usize, value: bool) {
        if let Some(stage) = &mut state.stage
            && state.present[fact] != value
            && !self.is(Mutant::IgnoresConflicts)
        {
            self.readers(fact).for_each(|it| stage.is_current[it] = false);
        }
        if state.has_committed && !self.is(Mutant::WritesTheLoser) {
            state.staged[fact] = None;
        }
        state.present[fact] = value;
        state.twin[fact] = value;
    }

    fn stage(&self, state: &mut State, piece: usize) {
        let stage = state.stage.as_mut().expect("only an open stage has pieces");
        let last_before = |end: usize, fact, stage: &Stage| {
            (0..end)
                .rev()
                .filter(|&it| self.request[it].fact == fact)
                .find_map(|it| stage.results[it])
        };
        let Change { fact, source } = self.request[piece];
        let value = match source {
            Source::Given(value) => value,
            Source::Read(from) if self.is(Mutant::ReadsLaterPieces) => {
                state.staged[from].unwrap_or(state.present[from])
            }
            Source::Read(from) => last_before(piece, from, stage).unwrap_or(state.present[from]),
        };
        stage.entries += 1;
        stage.is_current[piece] = true;
        let is_idle = value == state.staged[fact].unwrap_or(state.present[fact]);
        if is_idle && self.is(Mutant::DropsIdlePieces) {
            return;
        }
        let has_changed = stage.results[piece].replace(value) != Some(value);
        if has_changed && !self.is(Mutant::IgnoresEarlierPieces) {
            self.readers(fact).filter(|&it| it > piece).for_each(|it| stage.is_current[it] = false);
        }
        let end = if self.is(Mutant::OverwritesLaterPieces) { piece + 1 } else { PIECES };
        state.staged[fact] = last_before(end, fact, stage);
    }

    fn commit(&self, state: &mut State) {
        state.stage = None;
        state.has_committed = self.is_allowed(state.present) || self.is(Mutant::JudgesOnce);
        if self.is_allowed(state.twin) {
            for Change { fact, source } in self.request {
                state.twin[fact] = match source {
                    Source::Given(value) => value,
                    Source::Read(from) => state.twin[from],
                };
            }
        }
    }
}

impl Model for Stages {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, take: &mut impl FnMut(Step, State)) {
        for step in self.possible_steps(state) {
            let mut next = *state;
            self.apply(&mut next, step);
            take(step, next);
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        if (0..FACTS).any(|it| state.visible(it) != state.twin[it]) {
            return Some("wrong answer");
        }
        state.stage.is_some_and(|it| it.entries > MAX_ENTRIES).then_some("starvation")
    }
}

//! Runs the history of one seed, and shrinks it if it fails.

use std::fmt::{self, Display};
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Error, Result, anyhow};

use crate::Coverage;
use crate::foundings::REFOUNDED;
use crate::generate::Generator;
use crate::staging::Stager;
use crate::step::Step;
use crate::trial::{Removals, Trial};

/// The first 8 only furnish the world.
const STEPS: usize = 28;

/// From this seed on, requests are staged and run out of fuel, as only large ones do on a node.
pub const FIRST_STAGED_SEED: u64 = 1_000_000_000;

/// From this seed on, there are also servers and a relay whose scopes change.
pub const FIRST_SCOPED_SEED: u64 = 2_000_000_000;

/// A stage takes two steps of its own.
const STEPS_WITH_STAGES: usize = 44;

/// A step, and the seed of the questions that are asked after it.
#[derive(Clone, Debug)]
struct Turn {
    step: Step,
    salt: u64,
}

/// A history whose last step made a tool say something untrue.
#[derive(Debug)]
pub struct Failure {
    seed: u64,
    turns: Vec<Turn>,
    error: Error,
}

pub(crate) fn run(seed: u64) -> Result<Coverage, Failure> {
    let mut generator = Generator::new(seed);
    let mut stager = (seed >= FIRST_STAGED_SEED).then(|| Stager::new(seed));
    let mut trial = trial(seed);
    let mut turns = Vec::new();
    let steps = if stager.is_some() { STEPS_WITH_STAGES } else { STEPS };
    for nth in 0..steps + generator.extra_steps() {
        let step = match &mut stager {
            Some(stager) => stager.step(&mut generator, trial.world()),
            None => generator.step(nth, trial.world()),
        };
        turns.push(Turn { step, salt: generator.salt() });
        if let Err(error) = turns[nth].take(&mut trial) {
            // A failure that does not repeat can shrink to another, of a history that no seed gives.
            eprintln!("seed {seed} first failed at step {}: {error:#}", nth + 1);
            return Err(Failure { seed, turns, error }.shrink());
        }
    }
    Ok(trial.coverage)
}

fn trial(seed: u64) -> Trial {
    let mut trial = Trial::new(removals(seed), seed >= FIRST_STAGED_SEED);
    if REFOUNDED.iter().any(|it| it.contains(&seed)) {
        trial = trial.with_foundings();
    }
    if seed >= FIRST_SCOPED_SEED { trial.with_scopes() } else { trial }
}

fn removals(seed: u64) -> Removals {
    if seed.is_multiple_of(2) { Removals::Small } else { Removals::Large }
}

impl Turn {
    fn take(&self, trial: &mut Trial) -> Result<()> {
        let taken = catch_unwind(AssertUnwindSafe(|| trial.take(&self.step, self.salt)));
        taken.unwrap_or_else(|_| Err(anyhow!("a panic, which is printed above")))
    }
}

impl Failure {
    /// Leaves out steps and changes, one at a time, for as long as the history still fails.
    fn shrink(mut self) -> Self {
        loop {
            let smaller = simplifications(&self.turns).find_map(|turns| self.replay(turns));
            match smaller {
                Some(smaller) => self = smaller,
                None => return self,
            }
        }
    }

    fn replay(&self, mut turns: Vec<Turn>) -> Option<Self> {
        let mut trial = trial(self.seed);
        let fails = |(nth, turn): (usize, &Turn)| Some((nth, turn.take(&mut trial).err()?));
        let (last, error) = turns.iter().enumerate().find_map(fails)?;
        turns.truncate(last + 1);
        Some(Self { seed: self.seed, turns, error })
    }
}

/// Each history that has one step less, and then each that has one change less.
fn simplifications(turns: &[Turn]) -> impl Iterator<Item = Vec<Turn>> {
    let without_step =
        (0..turns.len()).rev().map(|nth| [&turns[..nth], &turns[nth + 1..]].concat());
    let without_change = turns.iter().enumerate().flat_map(move |(nth, turn)| {
        let count = match &turn.step {
            Step::Write(request) | Step::Stage { request, .. } => request.changes.len(),
            _ => 0,
        };
        (0..count).map(move |change| {
            let mut turns = turns.to_vec();
            if let Step::Write(request) | Step::Stage { request, .. } = &mut turns[nth].step {
                request.changes.remove(change);
            }
            turns
        })
    });
    without_step.chain(without_change)
}

impl Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "SEEDS={}..{}: {:#}", self.seed, self.seed + 1, self.error)?;
        writeln!(f, "after this much of that history, with {:?} removals:", removals(self.seed))?;
        for (turn, nth) in self.turns.iter().zip(1..) {
            writeln!(f, "{nth:>3}. {}", turn.step)?;
        }
        Ok(())
    }
}

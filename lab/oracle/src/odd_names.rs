//! Random histories over names that parsers trip on, in which lists and verdicts must agree with checks.
//!
//! The reference model knows a few tidy names. Providers and administrators also use guests' names
//! with a `#`, spaces, capitals, typed names, and names that somebody has since given up. No tuple
//! can spell some of those, so a tool that reads a stored name again may take its holder for nobody.
//! These histories need no model of what a change does. After each step a worker answers every
//! check that can be spelled from the names, and each list and verdict is held to those answers.

mod answers;
mod lists;
mod steps;
mod verdicts;

use std::ops::Range;

use anyhow::{Context as _, Result};
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::answers::Answers;
use self::steps::Clinic;

const STEPS: usize = 25;

/// How much some histories have put to the test.
#[derive(Debug, Default)]
pub struct Tally {
    /// Listed checks whose user no tuple can spell.
    pub odd_rows: usize,
    /// Spellings that a list has taken from its wildcard.
    pub excluded_spellings: usize,
    /// Removals and blocks that were `verified`.
    pub verified: usize,
    /// Those that checks proved untrue, and that were not `verified`.
    pub alarms: usize,
}

/// Runs the history of each seed, and stops at a failure.
pub fn run_with_odd_names(seeds: Range<u64>) -> Result<Tally> {
    let mut tally = Tally::default();
    for seed in seeds {
        let mut clinic = Clinic::new(StdRng::seed_from_u64(seed))?;
        let judged = judge(&mut clinic, &mut tally);
        judged.with_context(|| format!("seed {seed}, after:\n{}", clinic.log.join("\n")))?;
    }
    Ok(tally)
}

fn judge(clinic: &mut Clinic, tally: &mut Tally) -> Result<()> {
    let mut before = Answers::of(&clinic.product);
    for _ in 0..STEPS {
        let written = clinic.step()?;
        let after = Answers::of(&clinic.product);
        if let Some((change, receipt)) = written {
            verdicts::judge(&change, &receipt, [&before, &after], tally)?;
        }
        lists::judge(&clinic.product, &after, tally)?;
        before = after;
    }
    Ok(())
}

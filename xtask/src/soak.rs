//! `cargo xtask soak`: the random tests, on seeds that they have never had.

use std::hash::{BuildHasher, RandomState};
use std::sync::Mutex;

use anyhow::{Context, Result};

use crate::builds::{self, TESTS, tests};
use crate::needs::OPENSSL;
use crate::rust_tests::Selection;
use crate::shell::sh;
use crate::stage::Stage;
use crate::stages::STAGES;
use crate::test;

/// As many as the oracle's test has by default.
const HISTORIES: u64 = 1_000;

const HOW_TO_KEEP: &str = "That is a bug. With the fix, commit a test that fails without it:
  verify            a line in xtask/src/stages.rs, with the --seed and the flags in its log
  a property test   the line that proptest has added to a proptest-regressions file
  any other         the case that it printed, written out as a test";

static SEED: Mutex<Option<u64>> = Mutex::new(None);

#[derive(clap::Args)]
#[command(after_help = format!("Stages: {}", test::names(&stages()).join(", ")))]
pub(crate) struct Args {
    /// How many seeds to draw. The first failure ends the run
    #[arg(long, default_value_t = 1)]
    rounds: u32,
    /// Replay the round that had this seed
    #[arg(long, conflicts_with = "rounds")]
    seed: Option<u32>,
    /// Run only these stages. `verify` stands for every `verify-…`
    stages: Vec<String>,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let chosen = test::choose(&stages(), &args.stages)?;
    test::announce(&chosen);
    for round in 1..=args.rounds {
        let seed = args.seed.unwrap_or_else(|| RandomState::new().hash_one(round) as u32);
        eprintln!("\n== round {round} of {}, with the seed {seed}", args.rounds);
        *SEED.lock().expect("no holder panics") = Some(seed.into());
        test::run_stages(&chosen)
            .inspect_err(|_| eprintln!("\nThe seed {seed} fails. {HOW_TO_KEEP}\n"))
            .with_context(|| format!("replay it with `cargo xtask soak --seed {seed} STAGE`"))?;
    }
    Ok(())
}

/// This round's seed. Outside a soak there is none, and each test uses its committed one.
pub(crate) fn seed() -> Option<u64> {
    *SEED.lock().expect("no holder panics")
}

/// A shell statement that gives this round's seed to the tests.
pub(crate) fn exports() -> String {
    let Some(seed) = seed() else { return String::new() };
    format!(
        "export INFORCE_SEED={seed} PROPTEST_RNG_SEED={seed} SEEDS={seed}..{};",
        seed + HISTORIES
    )
}

fn stages() -> Vec<Stage> {
    let is_random =
        |it: &&Stage| it.name.starts_with("verify-") || ["openapi", "openfga"].contains(&it.name);
    STAGES.iter().filter(is_random).copied().chain([SIMULATION, PROPERTIES]).collect()
}

const SIMULATION: Stage = Stage::timed("simulation", || {
    let first = seed().unwrap_or(0);
    sh(&format!("target/debug/inforce-sim --first {first} --seeds 30000 --threads 8"))
})
.after(&[TESTS])
.places(16);

/// The oracle and the property tests. No name tells those from others, so this is every test that
/// starts no servers.
const PROPERTIES: Stage =
    tests("properties", Selection { programs: |it| !it.has_leases(), ..builds::INTEGRATION })
        .needs(&[OPENSSL]);

//! The project's build and test tasks. `cargo xtask test` is all that CI runs.

mod areas;
mod builds;
mod cores;
mod dependencies;
mod deploy;
mod dist;
mod jobs;
mod lints;
mod mutants;
mod needs;
mod pack;
mod releases;
mod report;
mod rust_tests;
mod schedule;
mod sdks;
mod share;
mod shell;
mod soak;
mod stage;
mod stages;
mod standards;
mod test;
mod tidy;
mod weights;

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

/// The project's own chores.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Chore {
    /// Check formatting, lints and house rules, and run the tests
    Test(test::Args),
    /// Run the random tests on new seeds
    Soak(soak::Args),
    /// Build every package into target/dist
    Dist,
    /// Check only the house rules
    Tidy,
    /// Look up known vulnerabilities in the dependencies, over the network
    Advisories,
    /// Measure what each SDK adds to a check in Rust
    Overhead,
    /// Measure 20,000 single revocations through the Go, Node and Rust clients
    Bursts,
    /// Measure a filtered page of a million charts in PostgreSQL, beside OpenFGA
    Lists,
    /// Mutation testing: break the product in each listed way, and demand that a test fails
    #[command(alias = "weaken")]
    Mutants(mutants::Args),
}

fn main() -> ExitCode {
    let Err(error) = run(Chore::parse()) else { return ExitCode::SUCCESS };
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}

fn run(chore: Chore) -> Result<()> {
    std::env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."))?;
    match chore {
        Chore::Test(args) => test::run(&args),
        Chore::Soak(args) => soak::run(&args),
        Chore::Dist => dist::run(),
        Chore::Tidy => tidy::run(),
        Chore::Advisories => dependencies::advisories(),
        Chore::Bursts => sdks::bursts(),
        Chore::Lists => sdks::lists(),
        Chore::Overhead => sdks::overhead(),
        Chore::Mutants(args) => mutants::run(&args),
    }
}

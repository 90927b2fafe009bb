//! The project's own chores. `cargo xtask test` is all that CI runs.

mod shell;
mod test;
mod tidy;

use std::path::Path;

use anyhow::Result;
use clap::Parser;

/// The project's own chores.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Chore {
    /// Check formatting, lints and house rules, and run every test
    Test(test::Args),
    /// Check only the house rules
    Tidy,
}

fn main() -> Result<()> {
    std::env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."))?;
    match Chore::parse() {
        Chore::Test(args) => test::run(&args),
        Chore::Tidy => tidy::run(),
    }
}

//! The simulation as a command of its own, so that it builds without the rest of the product.

use std::process::ExitCode;

use clap::Parser;

/// Runs the lease protocol through simulated faults, and checks its promises at every step.
#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: inforce_sim::Args,
}

fn main() -> anyhow::Result<ExitCode> {
    inforce_sim::run(Command::parse().args)
}

//! `inforce-lab`: the benchmarks and fault tests, which run real `inforce` processes.
//!
//! Thousands of workers run this binary too, so nothing here starts a thread or a runtime.

mod bench;
mod binaries;
mod chance;
mod hold_lines;
mod models;
mod verify;

use std::process::ExitCode;

use clap::Parser;

use crate::bench::Format;

/// The same allocator as `inforce`, so that a worker's private cache behaves as an agent's does.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Benchmarks and fault tests for inforce. Not for production machines: faults corrupt data files.
#[derive(Parser)]
#[command(name = "inforce-lab", version, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print JSON, for scripts.
    #[arg(long, global = true, env = "INFORCE_JSON", help_heading = "Global options")]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(after_help = "Examples:
  inforce-lab bench steady storm --servers 20
  inforce-lab bench burst --shape deep --out results")]
    Bench(bench::Args),
    #[command(after_help = "Examples:
  inforce-lab verify
  inforce-lab verify --nodes 5 --layout private --duration 30m")]
    Verify(verify::Args),
}

fn main() -> ExitCode {
    let Cli { command, json } = Cli::parse();
    let outcome = match command {
        Command::Bench(args) => bench::run(&args, if json { Format::Json } else { Format::Text }),
        Command::Verify(args) => verify::run(args),
    };
    outcome.unwrap_or_else(|error| {
        match json {
            true => eprintln!("{}", serde_json::json!({ "error": format!("{error:#}") })),
            false => eprintln!("error: {error:#}"),
        }
        ExitCode::FAILURE
    })
}

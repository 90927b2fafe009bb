//! The `inforce` binary: every process of a cluster, and every command that talks to one.
//!
//! Thousands of these run on a test machine at once, so nothing here starts a thread or a runtime.
//! Each command starts what it needs.

// `output` prints, so that no name reaches a terminal unescaped.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod commands;
mod connection;
mod download;
mod failure;
mod https;
mod json_file;
mod key;
mod member;
mod operator;
mod output;
mod repeats;
mod runtime;
mod service_account;
mod settings;
mod site;
mod startup;
mod stderr;
mod times;
mod watermarks;
mod wording;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use inforce_index::{Metered, Recycling};

use crate::commands::Command;
use crate::output::Output;

/// The C library's allocator takes a lock to free what another thread allocated. A spare thread that
/// lost the CPU while holding it kept an agent from renewing its leases.
#[global_allocator]
static ALLOCATOR: Metered<Recycling<mimalloc::MiMalloc>> = Metered(Recycling(mimalloc::MiMalloc));

const AFTER_HELP: &str = "\
Start here:
  inforce up

Every flag can also be given as a variable (--token-file as INFORCE_TOKEN_FILE) or as a key in the
file named by --config. A flag beats a variable, and a variable beats the file.

Exit codes: 0 done or allowed, 1 failed or denied, 2 bad usage or input, 3 in force, but access
remains another way or could not be verified, 75 refused or unavailable (try again).";

/// Permissions that are in force on every server before the administrator is told so.
#[derive(Parser)]
#[command(name = "inforce", version, after_help = AFTER_HELP, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print JSON, for scripts.
    #[arg(long, global = true, env = "INFORCE_JSON", help_heading = "Global options")]
    json: bool,
    /// A TOML file of flags: `tls = "/etc/inforce/tls"`, for every command or under `[agent]` for one.
    #[arg(long, global = true, value_name = "FILE")]
    #[arg(env = settings::CONFIG_VARIABLE, help_heading = "Global options")]
    config: Option<PathBuf>,
}

fn main() -> ExitCode {
    if let Some(outcome) = commands::hold::play_part() {
        return outcome.unwrap_or_else(|error| failure::report(&error, Output::Text));
    }
    let matches = match settings::parse(Cli::command()) {
        Ok(matches) => matches,
        Err(error) => return failure::report(&error.context(failure::BadInput), Output::Text),
    };
    let cli = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let output = if cli.json { Output::Json } else { Output::Text };
    let code = cli.command.run(output).unwrap_or_else(|error| failure::report(&error, output));
    stderr::flush();
    code
}

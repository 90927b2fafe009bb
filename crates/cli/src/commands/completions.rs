//! `inforce completions`: a script that teaches a shell the commands and flags.

use std::io::Write;

use anyhow::Result;
use clap::CommandFactory;
use clap_complete::Shell;

/// Print completions for a shell
#[derive(clap::Args)]
#[command(after_help = "Examples:
  source <(inforce completions bash)
  inforce completions fish > ~/.config/fish/completions/inforce.fish")]
pub(crate) struct Args {
    /// The shell.
    shell: Shell,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    // The generator panics if it cannot write, as into a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "inforce", &mut script);
    Ok(crate::output::data().write_all(&script)?)
}

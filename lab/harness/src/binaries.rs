//! Finds the programs of the build under test.

use std::path::{self, Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use inforce_protocol::LeaseLength;

/// The programs of one build of inforce.
#[derive(Clone, Debug)]
pub(crate) struct Build {
    /// Runs the nodes and agents.
    pub(crate) inforce: PathBuf,
    /// Runs the workers. They read an agent's shared memory, so they come from the same build.
    pub(crate) worker: PathBuf,
}

impl Build {
    /// The build that `--binary` names, or else the one that this program belongs to.
    pub(crate) fn find(binary: Option<&Path>) -> Result<Self> {
        let this = std::env::current_exe()?;
        let Some(binary) = binary else {
            let inforce = this.with_file_name("inforce");
            let advice = "build it with `cargo build -p inforce`, or name another with --binary";
            ensure!(inforce.is_file(), "{} does not exist: {advice}", inforce.display());
            return Ok(Self { inforce, worker: this });
        };
        let inforce = path::absolute(binary)?;
        let sibling = inforce.with_file_name("inforce-lab");
        let worker = if sibling.is_file() {
            sibling
        } else {
            eprintln!("{} does not exist, so this build runs the workers", sibling.display());
            this
        };
        Ok(Self { inforce, worker })
    }

    /// What its relays must allow for caches to get a `fixed` lease. A build may have no relays.
    pub(crate) fn longest_lease(&self, fixed: Option<LeaseLength>) -> Result<Option<LeaseLength>> {
        let Some(fixed) = fixed else { return Ok(None) };
        let help = Command::new(&self.inforce).args(["relay", "--help"]).output()?;
        Ok(help.status.success().then_some(fixed))
    }
}

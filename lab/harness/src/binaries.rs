//! Finds the programs of the build under test.

use std::path::{self, Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use inforce_protocol::LeaseLength;
use inforce_worker::{OpenError, Refusal};

/// The programs of one build of inforce.
#[derive(Clone, Debug)]
pub(crate) struct Build {
    /// Runs the nodes and agents.
    pub(crate) inforce: PathBuf,
    /// Runs the workers. They read an agent's shared memory, so they come from the same build.
    pub(crate) worker: PathBuf,
}

impl Build {
    /// Has a worker make many checks in each call.
    pub(crate) const REQUESTS_FLAG: &str = "--checks-per-request";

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

    /// The same, with this build's workers if its own cannot make so many `checks` in one call.
    pub(crate) fn for_requests_of(mut self, checks: u16) -> Result<Self> {
        if checks > 1 {
            let help = Command::new(&self.worker).args(["bench", "worker", "--help"]).output()?;
            if !String::from_utf8_lossy(&help.stdout).contains(Self::REQUESTS_FLAG) {
                let lacks = format!("{} lacks {}", self.worker.display(), Self::REQUESTS_FLAG);
                eprintln!("{lacks}, so this build runs the workers");
                self.worker = std::env::current_exe()?;
            }
        }
        Ok(self)
    }

    /// What its relays must allow for caches to get a `fixed` lease. A build may have no relays.
    pub(crate) fn longest_lease(&self, fixed: Option<LeaseLength>) -> Result<Option<LeaseLength>> {
        let Some(fixed) = fixed else { return Ok(None) };
        let help = Command::new(&self.inforce).args(["relay", "--help"]).output()?;
        Ok(help.status.success().then_some(fixed))
    }
}

/// Fails if `refusal` is of a region in another build's format, which no wait will mend.
pub(crate) fn ensure_readable(refusal: Refusal) -> Result<()> {
    ensure!(
        !matches!(refusal, Refusal::Unreadable(OpenError::Format { .. })),
        "this inforce-lab cannot read the regions of the build that it measures ({refusal}). Put \
         that build's own inforce-lab beside its inforce"
    );
    Ok(())
}

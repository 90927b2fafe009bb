//! Finds the programs of the build under test.

use std::path::{self, Path, PathBuf};

use anyhow::{Result, ensure};
use inforce_local::Config;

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
}

/// A cluster in `dir`. Its authority is its own, so it skips the founding wait, unless `inforce` is
/// of another build, which may not know the flag.
pub(crate) fn cluster_config(inforce: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Config {
    let inforce = inforce.into();
    let is_own = std::env::current_exe().is_ok_and(|it| it.with_file_name("inforce") == inforce);
    Config { skips_founding_wait: is_own, ..Config::new(inforce, dir) }
}

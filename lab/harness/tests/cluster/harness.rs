//! Runs `inforce-lab` as a script would, and starts clusters for it.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::LazyLock;
use std::time::Duration;

use inforce_local::{Config, Fleet};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) const LAB: &str = env!("CARGO_BIN_EXE_inforce-lab");

/// How long to wait for what is bound to happen. No test measures speed by it.
const TIMEOUT: Duration = Duration::from_secs(60);
const CORES_PER_CLUSTER: usize = 4;

/// Leases are adaptive, as users get them, unless the environment has `INFORCE_TEST_LEASES=fixed`.
pub(crate) fn fixed_lease() -> Option<Duration> {
    let is_fixed = std::env::var("INFORCE_TEST_LEASES").is_ok_and(|it| it == "fixed");
    is_fixed.then_some(Duration::from_secs(1))
}

pub(crate) fn inforce_binary() -> PathBuf {
    Path::new(LAB).with_file_name("inforce")
}

/// One test's directory, and its permit to run a cluster: one starved of CPU loses its leases.
pub(crate) struct Lab {
    pub(crate) dir: TempDir,
    _permit: SemaphorePermit<'static>,
}

/// A command that has ended.
#[derive(Debug)]
pub(crate) struct Ran {
    pub(crate) code: Option<i32>,
    pub(crate) stdout: String,
    pub(crate) stderr: String,
}

impl Lab {
    pub(crate) async fn new() -> Self {
        static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
            let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
            Semaphore::new(cores.div_ceil(CORES_PER_CLUSTER))
        });
        Self { _permit: PERMITS.acquire().await.unwrap(), dir: TempDir::new().unwrap() }
    }

    /// Starts 3 nodes and this many servers.
    pub(crate) async fn cluster(&self, servers: usize) -> Fleet {
        let mut config = Config::new(inforce_binary(), self.dir.path());
        config.servers = servers;
        config.timeout = TIMEOUT;
        config.server.lease = fixed_lease().map(|it| it.try_into().unwrap());
        Fleet::start(config).await.unwrap()
    }

    /// Runs a command line, split at spaces, in the test's directory.
    pub(crate) async fn run(&self, line: &str) -> Ran {
        let mut command = Command::new(LAB);
        command.args(line.split_whitespace()).env_clear().env("PATH", "/usr/bin:/bin");
        command.current_dir(&self.dir).stdin(Stdio::null()).kill_on_drop(true);
        inforce_local::tether(command.as_std_mut()).unwrap();
        let output = tokio::time::timeout(TIMEOUT, command.output()).await;
        let output = output.expect("the command ends").unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|it| it.try_into().unwrap());
        Ran { code: output.status.code(), stdout, stderr }
    }
}

impl Ran {
    /// The output of a command that exited with 0.
    #[track_caller]
    pub(crate) fn succeeded(self) -> String {
        assert_eq!(self.code, Some(0), "{self:#?}");
        self.stdout
    }

    #[track_caller]
    pub(crate) fn json(self) -> Value {
        serde_json::from_str(&self.succeeded()).unwrap()
    }
}

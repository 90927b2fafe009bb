//! Running other programs, from the project's root.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU32};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

use crate::cores;

/// Finds what [`crate::needs`] has fetched, and keeps the package managers out of the home directory.
/// `target/tools` may be a link to a cache, which outlasts this checkout.
const ENVIRONMENT: &str = r#"tools=$(realpath -m target/tools)
export PATH="$tools/bin:$PATH:/usr/sbin:/sbin" PIP_CACHE_DIR="$tools/pip" npm_config_cache="$tools/npm"
export GOBIN="$tools/bin" GOMODCACHE="$tools/go" GOFLAGS="${GOFLAGS-} -modcacherw" GOTOOLCHAIN=local
export MAVEN_OPTS="${MAVEN_OPTS-} -Dmaven.repo.local=$tools/maven"
"#;

/// In a stage, a release build has no LTO, which would take most of CI's time and test none of our code.
const CHEAP_RELEASE: [(&str, &str); 3] = [
    ("CARGO_PROFILE_RELEASE_LTO", "off"),
    ("CARGO_PROFILE_RELEASE_OPT_LEVEL", "2"),
    ("CARGO_PROFILE_RELEASE_CODEGEN_UNITS", "16"),
];

/// The unit of the times in `/proc`.
const TICK: Duration = Duration::from_millis(10);

thread_local! {
    /// Where this thread's commands print, if not to the terminal, and what watches them.
    static LOG: RefCell<Option<(File, Arc<Meter>)>> = const { RefCell::new(None) };
}

/// What another thread can see of a job's commands.
#[derive(Default)]
pub(crate) struct Meter {
    shell: AtomicI32,
    ticks: AtomicU32,
}

impl Meter {
    /// The process that is running a line now.
    pub(crate) fn shell(&self) -> Option<i32> {
        Some(self.shell.load(Relaxed)).filter(|&id| id != 0)
    }

    /// The CPU time of the lines that have ended, with every process that they waited for.
    pub(crate) fn cpu(&self) -> Duration {
        TICK * self.ticks.load(Relaxed)
    }

    fn watch(&self, mut shell: Child) -> Result<ExitStatus> {
        let id = Pid::from_child(&shell);
        self.shell.store(id.as_raw_pid(), Relaxed);
        // Until it is reaped, /proc has its user and system times, and those of its children.
        retry_on_intr(|| waitid(WaitId::Pid(id), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT))?;
        let ticks: u64 = cores::stat(id.as_raw_pid()).map_or(0, |stat| stat[14..=17].iter().sum());
        self.ticks.fetch_add(ticks.try_into()?, Relaxed);
        self.shell.store(0, Relaxed);
        Ok(shell.wait()?)
    }
}

/// Shows a line of shell and runs it, so that whoever sees it fail can paste it.
pub(crate) fn sh(line: &str) -> Result<()> {
    let mut shell = shell(line);
    let status = LOG.with_borrow_mut(|log| match log {
        Some((log, meter)) => {
            writeln!(log, "$ {line}")?;
            shell.envs(CHEAP_RELEASE).stdout(log.try_clone()?).stderr(log.try_clone()?);
            meter.watch(shell.spawn().context("cannot start a shell")?)
        }
        None => {
            eprintln!("$ {line}");
            shell.status().context("cannot start a shell")
        }
    })?;
    ensure!(status.success(), "`{line}` ended with {status}");
    Ok(())
}

/// Goes before a line of tests, and gives their clusters fixed leases in place of the default.
pub(crate) const FIXED_LEASES: &str = "export INFORCE_TEST_LEASES=fixed;";

/// Goes before a line, which then runs only on cores that nothing else wants.
pub(crate) const IDLY: &str = "chrt --idle --pid 0 $$;";

/// What a line of shell prints.
pub(crate) fn read(line: &str) -> Result<String> {
    let output = shell(line).output().context("cannot start a shell")?;
    ensure!(output.status.success(), "`{line}`: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Does `work`, whose commands print to the file `log`.
pub(crate) fn logged<T>(
    log: &Path,
    meter: Arc<Meter>,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    log.parent().map_or(Ok(()), fs::create_dir_all)?;
    LOG.set(Some((File::create(log)?, meter)));
    let result = work();
    LOG.set(None);
    result
}

/// What to put before a command that needs root. Its stage must need [`crate::needs::ROOT`].
pub(crate) fn sudo() -> Result<&'static str> {
    Ok(if read("id -u")?.trim() == "0" { "" } else { r#"sudo -n env "PATH=$PATH" "# })
}

fn shell(line: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-ec", &format!("{ENVIRONMENT}{line}")]).stdin(Stdio::null());
    // `cargo run` describes this package in variables. Build scripts that watch them would be run
    // again each time that a developer goes from `cargo xtask` to plain `cargo`, or back.
    for (name, _) in std::env::vars_os() {
        let describes =
            |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        if name.to_str().is_some_and(describes) {
            shell.env_remove(name);
        }
    }
    shell
}

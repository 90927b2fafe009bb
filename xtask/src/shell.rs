//! Running other programs, from the project's root.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Finds what [`crate::needs`] has fetched, and keeps the package managers out of the home directory.
const ENVIRONMENT: &str = r#"tools=$PWD/target/tools
export PATH="$tools/bin:$PATH:/usr/sbin:/sbin" PIP_CACHE_DIR="$tools/pip" npm_config_cache="$tools/npm"
export GOBIN="$tools/bin" GOMODCACHE="$tools/go" GOFLAGS="${GOFLAGS-} -modcacherw" GOTOOLCHAIN=local
export MAVEN_OPTS="${MAVEN_OPTS-} -Dmaven.repo.local=$tools/maven"
"#;

thread_local! {
    /// Where this thread's commands print, if not to the terminal.
    static LOG: RefCell<Option<File>> = const { RefCell::new(None) };
}

/// Shows a line of shell and runs it, so that whoever sees it fail can paste it.
pub(crate) fn sh(line: &str) -> Result<()> {
    let mut shell = shell(line);
    LOG.with_borrow_mut(|log| -> Result<()> {
        match log {
            Some(log) => {
                writeln!(log, "$ {line}")?;
                shell.stdout(log.try_clone()?).stderr(log.try_clone()?);
            }
            None => eprintln!("$ {line}"),
        }
        Ok(())
    })?;
    let status = shell.status().context("cannot start a shell")?;
    ensure!(status.success(), "`{line}` ended with {status}");
    Ok(())
}

/// Goes before a line of tests, and gives their clusters fixed leases in place of the default.
pub(crate) const FIXED_LEASES: &str = "export INFORCE_TEST_LEASES=fixed;";

/// Runs a line of fault tests twice: with adaptive leases, and then with fixed ones.
pub(crate) fn sh_with_both_leases(line: &str) -> Result<()> {
    sh(line)?;
    sh(&format!("{FIXED_LEASES} {line}"))
}

/// What a line of shell prints.
pub(crate) fn read(line: &str) -> Result<String> {
    let output = shell(line).output().context("cannot start a shell")?;
    ensure!(output.status.success(), "`{line}`: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Does `work`, whose commands print to the file `log`.
pub(crate) fn logged(log: &Path, work: impl FnOnce() -> Result<()>) -> Result<()> {
    log.parent().map_or(Ok(()), fs::create_dir_all)?;
    LOG.set(Some(File::create(log)?));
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

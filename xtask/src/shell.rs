//! Running other programs, from the project's root.

use std::fmt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Shows a line of shell and runs it, so that whoever sees it fail can paste it.
pub(crate) fn sh(line: &str) -> Result<()> {
    eprintln!("$ {line}");
    let status = shell(line).status().context("cannot start a shell")?;
    ensure!(status.success(), "`{line}` ended with {status}");
    Ok(())
}

/// What a line of shell prints.
pub(crate) fn read(line: &str) -> Result<String> {
    let output = shell(line).output().context("cannot start a shell")?;
    ensure!(output.status.success(), "`{line}`: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Runs `install` unless `probe` succeeds.
pub(crate) fn need(probe: &str, install: &str) -> Result<()> {
    if read(probe).is_ok() { Ok(()) } else { sh(install) }
}

/// Installs a Debian package unless `probe` succeeds.
pub(crate) fn need_package(probe: &str, package: &str) -> Result<()> {
    let apt = format!("apt-get update -qq && apt-get install -y -qq {package}");
    need(probe, &format!("{}sh -c '{apt}'", sudo()?))
        .with_context(|| format!("install {package}, so that `{probe}` works"))
}

/// What to put before a command that needs root.
pub(crate) fn sudo() -> Result<&'static str> {
    Ok(if read("id -u")?.trim() == "0" { "" } else { "sudo " })
}

/// A toolchain that only some stages need is missing, and could not be installed.
#[derive(Debug)]
pub(crate) struct NoToolchain(String);

impl fmt::Display for NoToolchain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "this stage runs only where `{}` works", self.0)
    }
}

/// Installs Debian packages unless `probe` succeeds. Fails with [`NoToolchain`] if it still does not.
pub(crate) fn need_toolchain(probe: &str, packages: &str) -> Result<()> {
    let ready = need_package(probe, packages).and_then(|()| read(probe));
    ready.map(drop).context(NoToolchain(probe.to_owned()))
}

/// Makes a Python environment in `directory`, unless there is one.
pub(crate) fn need_venv(directory: &str) -> Result<()> {
    let python = "python3 -c 'import ensurepip, sys; assert sys.version_info >= (3, 10)'";
    need_toolchain(python, "python3-venv")?;
    need(&format!("{directory}/bin/pip --version"), &format!("python3 -m venv --clear {directory}"))
}

/// Runs `install` unless `probe` succeeds. Fails with [`NoToolchain`] if it still does not.
pub(crate) fn need_tool(probe: &str, install: &str) -> Result<()> {
    need(probe, install).and_then(|()| read(probe)).map(drop).context(NoToolchain(probe.to_owned()))
}

fn shell(line: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-ec", line]).stdin(Stdio::null());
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

//! Kills child processes and removes scratch directories when this process ends, even by SIGKILL.
//!
//! A watchdog is a shell that waits for the end of a pipe that only this process can write to. The
//! kernel's own signal on a parent's death would not do: it follows the thread, not the process.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::{Child, Command, Stdio};

use parking_lot::Mutex;

/// Leads the process group of every tethered child.
static GROUP_LEADER: Mutex<Option<Watchdog>> = Mutex::new(None);

/// Has the command's process killed when this one ends, however that happens. It is also out of
/// reach of the terminal's Ctrl-C, so that its owner can stop things in the right order.
pub fn tether(command: &mut Command) -> io::Result<&mut Command> {
    let mut leader = GROUP_LEADER.lock();
    let leader = match &mut *leader {
        Some(leader) => leader,
        none => none.insert(Watchdog(shell("kill -KILL 0").stdout(Stdio::null()).spawn()?)),
    };
    Ok(command.process_group(leader.0.id().cast_signed()))
}

/// A new directory that is removed when this is dropped, or when this process ends in any way.
#[derive(Debug)]
pub struct Scratch {
    path: PathBuf,
    _watchdog: Watchdog,
}

impl Scratch {
    /// Makes the directory in `parent`.
    pub fn new(parent: &Path) -> io::Result<Self> {
        // It may hold regions, so the umask must not let others write to it.
        let mode = std::os::unix::fs::PermissionsExt::from_mode(0o755);
        let made = tempfile::Builder::new().prefix("inforce-").permissions(mode).tempdir_in(parent);
        let path = path::absolute(made?.keep())?;
        // Tethered children that are being killed may write there for a moment yet.
        let mut remove = shell(r#"rm -rf -- "$0" || { sleep 2; rm -rf -- "$0"; }"#);
        let _watchdog = Watchdog(remove.arg(&path).stdout(Stdio::null()).spawn()?);
        Ok(Self { path, _watchdog })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

/// Does its script when it is dropped, or when this process ends.
#[derive(Debug)]
pub(crate) struct Watchdog(Child);

impl Watchdog {
    /// Will remove `directory`, and keeps `lock` until then, so that it removes no successor's.
    pub(crate) fn remove(directory: &Path, lock: File) -> io::Result<Self> {
        shell(r#"rm -rf -- "$0""#).arg(directory).stdout(lock).spawn().map(Self)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // Waiting closes the pipe first. If it fails, the watchdog is gone already.
        let _ = self.0.wait();
    }
}

fn shell(script: &str) -> Command {
    let mut shell = Command::new("/bin/sh");
    // A group that is orphaned while one of its members is frozen gets SIGHUP.
    shell.arg("-c").arg(format!("trap '' HUP INT TERM; read _; {script}"));
    shell.stdin(Stdio::piped()).stderr(Stdio::null()).process_group(0);
    shell
}

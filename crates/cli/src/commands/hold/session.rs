//! A command and every process that it starts.
//!
//! A process group would not do: it takes the terminal from the command, and a shell's jobs leave it.
//! Instead this process adopts the orphans, so the session has ended once it has no child left.

use std::ffi::OsString;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, wait};
use tokio::signal::unix::{self, SignalKind};
use tokio::time::timeout;

/// No signal tells of an adoption.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A shell's exit code for a process that a signal has killed is this plus the signal.
const KILLED: i32 = 128;

pub(super) struct Session {
    command: Pid,
    code: Option<u8>,
    /// Children from before an `exec`, which are no part of the session.
    inherited: Vec<Pid>,
    exits: unix::Signal,
}

impl Session {
    pub(super) fn start(words: &[OsString]) -> Result<Self> {
        let (program, arguments) = words.split_first().context("give a command")?;
        set_child_subreaper(Some(getpid()))?;
        let exits = unix::signal(SignalKind::child())?;
        let inherited = children()?;
        let child = Command::new(program).args(arguments).spawn();
        let child = child.with_context(|| format!("cannot run {}", program.display()))?;
        Ok(Self { command: Pid::from_child(&child), code: None, inherited, exits })
    }

    pub(super) async fn command_exits(&mut self) {
        while self.code.is_none() {
            self.exits.recv().await;
            self.reap();
        }
    }

    /// Returns the command's exit code once no process is left. Those that outlast `patience` are killed.
    pub(super) async fn end(mut self, patience: Duration) -> Result<u8> {
        let began = Instant::now();
        let mut asked = Vec::new();
        loop {
            self.reap();
            let mut left = children()?;
            left.retain(|it| !self.inherited.contains(it));
            if let Some(code) = self.code.filter(|_| left.is_empty()) {
                return Ok(code);
            }
            for &child in &left {
                if began.elapsed() >= patience {
                    _ = kill_process(child, Signal::KILL);
                } else if !asked.contains(&child) {
                    _ = kill_process(child, Signal::TERM);
                }
            }
            asked = left;
            _ = timeout(LOOK_EVERY, self.exits.recv()).await;
        }
    }

    fn reap(&mut self) {
        while let Ok(Some((child, status))) = wait(WaitOptions::NOHANG) {
            self.inherited.retain(|it| *it != child);
            if child == self.command && self.code.is_none() {
                let killed = status.terminating_signal().map(|signal| KILLED + signal);
                self.code = status.exit_status().or(killed).map(|code| code as u8);
            }
        }
    }
}

/// Their ids cannot pass to other processes until they are reaped.
fn children() -> io::Result<Vec<Pid>> {
    let child = |entry: fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let stat = fs::read(entry.path().join("stat")).ok()?;
        let stat = String::from_utf8_lossy(&stat);
        let parent = stat.rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()?;
        (Pid::from_raw(parent) == Some(getpid())).then_some(pid)
    };
    Ok(fs::read_dir("/proc")?.flatten().filter_map(child).collect())
}

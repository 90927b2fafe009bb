//! A command and every process that it starts.
//!
//! A process group would not do: it takes the terminal from the command, and a shell's jobs leave it.
//! Instead this process adopts the orphans, so the session has ended once it has no child left.

use std::collections::HashSet;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitOptions, getpid, kill_process, pidfd_open, pidfd_send_signal,
    set_child_subreaper, wait,
};
use tokio::signal::unix::{self, SignalKind};
use tokio::time::timeout;

use super::signals::Signals;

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
    pub(super) fn start(command: &mut Command) -> Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        let exits = unix::signal(SignalKind::child())?;
        let children = processes()?.into_iter().filter(|it| it.parent == getpid());
        let inherited = children.map(|it| it.id).collect();
        let child = command.spawn().context("cannot start a process")?;
        Ok(Self { command: Pid::from_child(&child), code: None, inherited, exits })
    }

    /// Passes signals on, until the command exits or a signal ends the session.
    pub(super) async fn lasts(&mut self, signals: &mut Signals) {
        loop {
            tokio::select! {
                () = self.command_exits() => return,
                for_command = signals.next() => match for_command {
                    Some(signal) => self.pass_on(signal),
                    None => return,
                },
            }
        }
    }

    /// Tells the command alone to end, and waits for that. It must be one that ends all below it.
    pub(super) async fn dismiss(&mut self) {
        self.pass_on(Signal::TERM);
        self.pass_on(Signal::CONT);
        self.command_exits().await;
    }

    async fn command_exits(&mut self) {
        while self.code.is_none() {
            self.exits.recv().await;
            self.reap();
        }
    }

    /// Until the command has been reaped, its id is still its own.
    fn pass_on(&self, signal: Signal) {
        if self.code.is_none() {
            _ = kill_process(self.command, signal);
        }
    }

    /// Returns the command's exit code once no process is left. Those that outlast `patience` are killed.
    pub(super) async fn end(mut self, patience: Duration) -> Result<u8> {
        let began = Instant::now();
        let mut asked = HashSet::new();
        let mut is_first = true;
        loop {
            // The search reads every process of the machine, while a write waits.
            let left = if self.reap() { descendants(&self.inherited)? } else { vec![] };
            if let Some(code) = self.code.filter(|_| left.is_empty()) {
                return Ok(code);
            }
            for &process in &left {
                if began.elapsed() >= patience {
                    process.signal(Signal::KILL);
                } else if (is_first || process.parent == getpid()) && asked.insert(process.id) {
                    // What a living process starts from here on may be its way of tidying up.
                    process.signal(Signal::TERM);
                }
            }
            is_first = false;
            _ = timeout(LOOK_EVERY, self.exits.recv()).await;
        }
    }

    /// Returns whether a child may be left. Without one there is no descendant either.
    fn reap(&mut self) -> bool {
        loop {
            let (child, status) = match wait(WaitOptions::NOHANG) {
                Ok(Some(exit)) => exit,
                other => return other.err() != Some(Errno::CHILD),
            };
            self.inherited.retain(|it| *it != child);
            if child == self.command && self.code.is_none() {
                let killed = status.terminating_signal().map(|signal| KILLED + signal);
                self.code = status.exit_status().or(killed).map(|code| code as u8);
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Process {
    id: Pid,
    parent: Pid,
}

impl Process {
    fn of(id: Pid) -> Option<Self> {
        let stat = fs::read(format!("/proc/{id}/stat")).ok()?;
        let stat = String::from_utf8_lossy(&stat);
        let parent = stat.rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()?;
        Some(Self { id, parent: Pid::from_raw(parent)? })
    }

    /// Only a child keeps its id until it is reaped here. Another's may have passed to a stranger.
    fn signal(self, signal: Signal) {
        if self.parent == getpid() {
            _ = kill_process(self.id, signal);
        } else if let Ok(handle) = pidfd_open(self.id, PidfdFlags::empty())
            && Self::of(self.id).is_some_and(|it| [self.parent, getpid()].contains(&it.parent))
        {
            _ = pidfd_send_signal(handle, signal);
        }
    }
}

fn processes() -> io::Result<Vec<Process>> {
    let read =
        |it: fs::DirEntry| Process::of(Pid::from_raw(it.file_name().to_str()?.parse().ok()?)?);
    Ok(fs::read_dir("/proc")?.flatten().filter_map(read).collect())
}

/// All that are below this process, but for the `spared` children and what is below those.
fn descendants(spared: &[Pid]) -> io::Result<Vec<Process>> {
    let mut others = processes()?;
    others.retain(|it| !spared.contains(&it.id));
    let mut found = Vec::from_iter(others.extract_if(.., |it| it.parent == getpid()));
    let mut visited = 0;
    while let Some(&Process { id, .. }) = found.get(visited) {
        found.extend(others.extract_if(.., |it| it.parent == id));
        visited += 1;
    }
    Ok(found)
}

//! One program that can be started, frozen, killed and started again.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use inforce_protocol::ClockSetting;
use parking_lot::Mutex;
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};

use crate::tether;

/// How long a program may take to stop before it is killed.
const GRACE: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(5);
const LOG_TAIL_LINES: usize = 12;

/// A command line and, at most, one running instance of it, which dies when this is dropped.
///
/// It keeps no file open, so there can be tens of thousands. Signalling one that is not running
/// does nothing.
#[derive(Debug)]
pub struct Process {
    argv: Mutex<Vec<String>>,
    log: PathBuf,
    child: Mutex<Option<Child>>,
}

impl Process {
    /// A program that is not started yet. Its output will be appended to `log`.
    pub fn new(argv: Vec<String>, log: impl Into<PathBuf>) -> Self {
        Self { argv: Mutex::new(argv), log: log.into(), child: Mutex::new(None) }
    }

    /// The command line.
    pub fn argv(&self) -> Vec<String> {
        self.argv.lock().clone()
    }

    /// Changes the command line, from the next start on.
    pub fn edit_argv(&self, edit: impl FnOnce(&mut Vec<String>)) {
        edit(&mut self.argv.lock());
    }

    /// The file that holds the output of all its runs.
    pub fn log(&self) -> &Path {
        &self.log
    }

    /// The end of the log, for an error message.
    pub fn log_tail(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }

    /// Starts the program, which must not be running.
    pub fn start(&self) -> Result<()> {
        let argv = self.argv();
        let (program, args) = argv.split_first().context("an empty command line")?;
        let mut child = self.child.lock();
        ensure!(living(&mut child).is_none(), "{} is running already", argv.join(" "));
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| format!("cannot write {}", self.log.display()))?;
        let mut command = Command::new(program);
        command.args(args).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // Processes on one machine are paused together, so they can all trust its clock.
        if std::env::var_os(ClockSetting::VARIABLE).is_none() {
            command.env(ClockSetting::VARIABLE, ClockSetting::Steady.to_string());
        }
        let started = tether(&mut command)?.spawn();
        *child = Some(started.with_context(|| format!("cannot start {program}"))?);
        Ok(())
    }

    /// Its process id, while it runs or is frozen.
    pub fn pid(&self) -> Option<u32> {
        living(&mut self.child.lock()).map(|child| child.id())
    }

    /// Whether it runs or is frozen.
    pub fn is_running(&self) -> bool {
        self.pid().is_some()
    }

    /// How its latest run ended, if it has.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.child.lock().as_mut()?.try_wait().ok()?
    }

    /// Sends a signal, and does not wait for its effect.
    pub fn signal(&self, signal: Signal) {
        if let Some(child) = living(&mut self.child.lock()) {
            send(child, signal);
        }
    }

    /// Freezes it, and returns once every one of its threads stands still.
    pub fn freeze(&self) {
        if let Some(child) = living(&mut self.child.lock()) {
            send(child, Signal::STOP);
            let either = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let _ = rustix::io::retry_on_intr(|| {
                process::waitid(WaitId::Pid(Pid::from_child(child)), either)
            });
        }
    }

    /// Lets it run again.
    pub fn thaw(&self) {
        self.signal(Signal::CONT);
    }

    /// Kills it, and returns once it is gone.
    pub fn kill(&self) {
        if let Some(child) = living(&mut self.child.lock()) {
            send(child, Signal::KILL);
            let _ = child.wait();
        }
    }

    /// Asks it to stop, and does not wait.
    pub fn terminate(&self) {
        self.signal(Signal::TERM);
        self.thaw();
    }

    /// Asks it to stop, and returns once it is gone.
    pub async fn stop(&self) -> Option<ExitStatus> {
        Self::stop_all([self]).await;
        self.exit_status()
    }

    /// Stops many at once. Those that linger are killed.
    pub async fn stop_all<'a>(processes: impl IntoIterator<Item = &'a Self>) {
        let processes: Vec<&Self> = processes.into_iter().collect();
        processes.iter().for_each(|process| process.terminate());
        let deadline = Instant::now() + GRACE;
        for process in processes {
            process.ended_by(deadline).await;
            process.kill();
        }
    }

    /// Kills it if it runs, and starts it again.
    pub fn restart(&self) -> Result<()> {
        self.kill();
        self.start()
    }

    /// Waits until it has ended, or `deadline` has passed.
    pub async fn ended_by(&self, deadline: Instant) -> Option<ExitStatus> {
        while self.is_running() && Instant::now() < deadline {
            tokio::time::sleep(POLL).await;
        }
        self.exit_status()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

fn living(child: &mut Option<Child>) -> Option<&mut Child> {
    child.as_mut().and_then(|child| matches!(child.try_wait(), Ok(None)).then_some(child))
}

fn send(child: &Child, signal: Signal) {
    // A child keeps its id until it is waited for, so this can neither fail nor hit a stranger.
    let _ = process::kill_process(Pid::from_child(child), signal);
}

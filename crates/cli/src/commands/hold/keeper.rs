//! The process between `inforce hold` and its command, so that no one death leaves the command running.
//!
//! A process that gets SIGKILL can end nothing, so there are two, and each adopts the orphans below it.
//! `inforce hold` has the hold. Its child, the keeper, runs the command, and ends the session when it gets
//! SIGTERM. If `inforce hold` dies, the agent may take the session for ended, so the keeper, which the
//! kernel tells of that, kills it at once. If the keeper dies instead, `inforce hold` inherits the session
//! and ends it. The keeper has a name and a process group of its own, so that a signal to a whole job, or
//! to every `inforce`, spares it. Should both die at once, the kernel kills the command itself, which asks
//! for that in a last step before it is executed.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::{self, Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::unistd::getpgrp;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal, setpgid};
use tokio::signal::unix::{self, SignalKind};
use tokio::time::timeout;

use super::session::Session;
use super::signals::Signals;
use crate::failure::BadInput;
use crate::runtime::block_on;

/// The names under which this program is started again. They take no flags and no settings.
const KEEPER: &str = "hold-keeper";
const LAST_STEP: &str = "hold-command";

/// Tells the keeper that `inforce hold` has died. It is among the [`Signals`] that end a session.
const ORPHANED: Signal = Signal::POWER;

/// What starts a keeper. It kills the processes that outlast SIGTERM by `patience`.
pub(super) fn of(command: &[OsString], patience: Duration) -> Command {
    let mut keeper = this_program_as(KEEPER);
    keeper.arg(patience.as_micros().to_string()).args(command);
    keeper
}

fn this_program_as(name: &str) -> Command {
    // Unlike the program's path, this survives an upgrade of the package.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(name).arg(process::id().to_string());
    command
}

/// Plays the part that this process was started for, if it is one of a hold's.
pub(crate) fn play_part() -> Option<Result<ExitCode>> {
    match &Vec::from_iter(env::args_os())[..] {
        [name, parent, patience, command @ ..] if name == KEEPER => {
            Some(block_on(keep(parent, patience, command)))
        }
        [name, parent, program, arguments @ ..] if name == LAST_STEP => {
            Some(execute(parent, program, arguments))
        }
        _ => None,
    }
}

async fn keep(parent: &OsString, patience: &OsString, command: &[OsString]) -> Result<ExitCode> {
    let patience = Duration::from_micros(patience.to_string_lossy().parse()?);
    let mut signals = Signals::catch()?;
    let mut orphaned = unix::signal(SignalKind::from_raw(ORPHANED.as_raw()))?;
    tie_to(parent, ORPHANED)?;
    let mut last_step = this_program_as(LAST_STEP);
    // The command stays in the group that has the terminal. One from outside a container has no id here.
    let group = getpgrp().as_raw();
    if group > 0 && setpgid(None, None).is_ok() {
        last_step.process_group(group);
    }
    let mut session = Session::start(last_step.args(command))?;
    session.lasts(&mut signals).await;
    let is_orphaned = timeout(Duration::ZERO, orphaned.recv()).await.is_ok();
    Ok(session.end(if is_orphaned { Duration::ZERO } else { patience }).await?.into())
}

fn execute(parent: &OsString, program: &OsString, arguments: &[OsString]) -> Result<ExitCode> {
    tie_to(parent, Signal::KILL)?;
    let error = Command::new(program).args(arguments).exec();
    Err(error).with_context(|| format!("cannot run {}", program.display())).context(BadInput)
}

/// Has the kernel send `signal` when the process with the id `parent` dies.
fn tie_to(parent: &OsString, signal: Signal) -> Result<()> {
    set_parent_process_death_signal(Some(signal))?;
    let parent = Pid::from_raw(parent.to_string_lossy().parse()?);
    ensure!(getppid() == parent, "the hold has ended before its command began");
    Ok(())
}

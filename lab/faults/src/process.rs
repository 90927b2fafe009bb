//! Faults on processes: freezing, killing and stopping them, and bringing them back.

use std::fs;

use anyhow::Result;
use inforce_local::Process;
use rustix::process::Signal;

/// A way to put a process out of action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessFault {
    /// SIGSTOP.
    Freeze,
    /// SIGKILL.
    Kill,
    /// SIGTERM, which allows a clean shutdown.
    Stop,
}

impl ProcessFault {
    /// Sends the signal and does not wait, so that the faults of a wave strike together.
    pub fn signal(self, victim: &Process) {
        victim.signal(match self {
            Self::Freeze => Signal::STOP,
            Self::Kill => Signal::KILL,
            Self::Stop => Signal::TERM,
        });
    }

    /// Waits for the effect. Returns whether all victims were alive, and are out of action now.
    pub async fn inject(self, victims: &[&Process]) -> bool {
        let were_alive = victims.iter().all(|victim| victim.is_running());
        match self {
            Self::Freeze => victims.iter().for_each(|victim| victim.freeze()),
            Self::Kill => victims.iter().for_each(|victim| victim.kill()),
            Self::Stop => Process::stop_all(victims.to_vec()).await,
        }
        let is_out = |victim: &&Process| match victim.pid() {
            Some(pid) => self == Self::Freeze && is_stopped(pid),
            None => self != Self::Freeze,
        };
        were_alive && victims.iter().all(is_out)
    }

    /// Thaws the victim, or starts it again. A killed or stopped victim must have exited by now.
    pub fn heal(self, victim: &Process) -> Result<()> {
        match self {
            Self::Freeze => victim.thaw(),
            Self::Kill | Self::Stop => victim.start()?,
        }
        Ok(())
    }

    /// Heals each victim in turn.
    pub async fn heal_all(self, victims: &[&Process]) -> Result<()> {
        for victim in victims {
            self.heal(victim)?;
            // Starting hundreds takes a while, and the caller's load may run on this task too.
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}

fn is_stopped(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|it| it.contains("T (stopped)"))
}

//! The timer for the slots of a cache's rota.
//!
//! Being woken is most of what a cache costs, and the runtime's own timers wake it twice for each
//! slot: once to move the timer down their wheel, and once when it is due.

use std::io;
use std::time::Duration;

use inforce_protocol::Moment;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe::Receiver;

/// Rings once each time that it is set, by the clock that leases are counted on.
pub(crate) struct Timer {
    descriptor: Receiver,
    set_for: Option<Moment>,
}

impl Timer {
    pub(crate) fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        // It is no pipe, but this is the runtime's one safe way to wait on a descriptor.
        Receiver::from_owned_fd_unchecked(timer)
            .map(|descriptor| Self { descriptor, set_for: None })
    }

    /// A moment that has passed rings at once.
    pub(crate) fn set(&mut self, at: Moment) -> io::Result<()> {
        if self.set_for.replace(at) == Some(at) {
            return Ok(());
        }
        // Zero would turn the timer off.
        let it_value = Duration::from_nanos(at.0.max(1)).try_into().map_err(io::Error::other)?;
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::ABSTIME, &once)?;
        Ok(())
    }

    /// Waits for it to ring. Setting it again clears the kernel's count, so it is only marked as read.
    pub(crate) async fn rung(&mut self) -> io::Result<()> {
        self.descriptor.readable().await?;
        self.descriptor.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into())).ok();
        self.set_for = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use inforce_index::boottime;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn it_rings_once_for_each_setting_and_never_early() {
        let mut timer = Timer::new().unwrap();
        for at in [Moment::ZERO, boottime() + Duration::from_millis(100), Moment::ZERO] {
            timer.set(at).unwrap();
            timer.rung().await.unwrap();
            assert!(boottime() >= at);
            assert!(timeout(Duration::from_millis(20), timer.rung()).await.is_err());
        }
    }
}

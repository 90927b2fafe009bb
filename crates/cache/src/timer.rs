//! The timer for a cache's turns.
//!
//! Being woken is most of what a cache costs, and the runtime's own timers wake it twice for each
//! turn: once to move the timer down their wheel, and once when it is due.

use std::io;
use std::time::Duration;

use inforce_protocol::Moment;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe::Receiver;

/// Rings once each time that it is set, by the clock that leases are counted on.
pub(crate) struct Timer(Receiver);

impl Timer {
    pub(crate) fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        // It is no pipe, but this is the runtime's one safe way to wait on a descriptor.
        Receiver::from_owned_fd_unchecked(timer).map(Self)
    }

    /// A moment that has passed rings at once.
    pub(crate) fn set(&self, at: Moment) -> io::Result<()> {
        // Zero would turn the timer off.
        let it_value = Duration::from_nanos(at.0.max(1)).try_into().map_err(io::Error::other)?;
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.0, TimerfdTimerFlags::ABSTIME, &once)?;
        Ok(())
    }

    /// Waits for it to ring. Setting it again clears the kernel's count, so it is only marked as read.
    pub(crate) async fn rung(&self) -> io::Result<()> {
        self.0.readable().await?;
        self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into())).ok();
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
        let alarm = Timer::new().unwrap();
        for at in [Moment::ZERO, boottime() + Duration::from_millis(100), Moment::ZERO] {
            alarm.set(at).unwrap();
            alarm.rung().await.unwrap();
            assert!(boottime() >= at);
            assert!(timeout(Duration::from_millis(20), alarm.rung()).await.is_err());
        }
    }
}

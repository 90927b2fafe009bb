//! What a machine can know about being paused. It is in this crate because it needs `unsafe`.
//!
//! A hypervisor stops all of a guest's own clocks when it pauses, saves or moves the guest. So a
//! member trusts its own clock only if it finds no hypervisor, or if the operator vouches for the
//! machine. Some hosts offer their own clock, which runs on. Otherwise no clock is trusted.

mod host_clock;
mod host_watch;
mod hypervisor;
mod nonce;
mod vmclock;

use std::io;
use std::sync::Arc;

use inforce_protocol::{ClockSetting, ClockTrust};

pub use self::host_clock::{HostClock, HostReading, host_clock};
pub use self::host_watch::{HostAnchor, HostWatch};
pub use self::hypervisor::hypervisor;
pub use self::nonce::fresh_nonce;
pub use self::vmclock::VmClock;
use crate::region::clock::Clock;

/// A digest of the id that the kernel has drawn for this boot. Containers on one machine share it.
pub fn boot_id() -> io::Result<u64> {
    Ok(Clock::of_this_process()?.boot)
}

/// The clock that a member of the cluster goes by.
#[derive(Clone, Debug)]
pub enum MachineClock {
    /// The machine's own clock runs on whatever happens.
    Steady,
    /// The machine's own clock may stop, and its host's shows when it has.
    Host(Arc<dyn HostClock>),
    /// The machine's own clock may stop unnoticed.
    Untrusted,
}

impl MachineClock {
    /// What `setting` comes to on this machine, with the devices that this process can open.
    pub fn of(setting: ClockSetting) -> Self {
        match setting {
            ClockSetting::Steady => Self::Steady,
            ClockSetting::None => Self::Untrusted,
            ClockSetting::Auto => match host_clock() {
                Some(clock) => Self::Host(clock),
                None if hypervisor().is_some() => Self::Untrusted,
                None => Self::Steady,
            },
        }
    }

    /// The host's clock, if it goes by that.
    pub fn host(&self) -> Option<Arc<dyn HostClock>> {
        match self {
            Self::Host(clock) => Some(Arc::clone(clock)),
            Self::Steady | Self::Untrusted => None,
        }
    }

    /// Its kind.
    pub fn trust(&self) -> ClockTrust {
        match self {
            Self::Steady => ClockTrust::Steady,
            Self::Host(_) => ClockTrust::Host,
            Self::Untrusted => ClockTrust::None,
        }
    }
}

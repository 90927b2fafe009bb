//! The host's wall clock, as KVM and VMware offer it to a guest through a PTP device.

use std::fmt::Debug;
use std::panic::RefUnwindSafe;
use std::sync::Arc;

/// A clock that runs on while the guest is paused.
pub trait HostClock: Debug + Send + Sync + RefUnwindSafe {
    /// Asks the host, which may fail: the guest may have moved to one that offers no clock.
    fn read(&self) -> Option<HostReading>;
}

/// What a host has answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostReading {
    /// The host's wall clock.
    pub unix_ns: u64,
    /// A digest of [vmclock's markers](super::VmClock), or zero if this process cannot read them.
    /// Two readings with different markers may be of different hosts' clocks.
    pub marker: u64,
}

/// The host's clock, if the host offers it and this process may read it.
pub fn host_clock() -> Option<Arc<dyn HostClock>> {
    #[cfg(target_os = "linux")]
    return Some(Arc::new(ptp::Device::find()?));
    #[cfg(not(target_os = "linux"))]
    return None;
}

#[cfg(target_os = "linux")]
mod ptp {
    use std::fs::{self, File};
    use std::os::fd::AsFd;
    use std::os::unix::fs::MetadataExt;
    use std::path::Path;

    use rustix::fs::{major, minor};
    use rustix::time::{DynamicClockId, clock_gettime_dynamic};
    use xxhash_rust::xxh3::xxh3_64;

    use super::{HostClock, HostReading};
    use crate::machine::VmClock;

    /// The names of `ptp_kvm` and `ptp_vmw`, which ask the host at every read. Hyper-V's clock is
    /// not among them: it adds the guest's own counter, which stops, to the host's last message.
    const NAMES: [&str; 2] = ["KVM virtual PTP", "ptp_vmw"];

    #[derive(Debug)]
    pub(super) struct Device {
        file: File,
        vmclock: Option<VmClock>,
    }

    impl Device {
        pub(super) fn find() -> Option<Self> {
            let entries = fs::read_dir("/dev").ok()?.flatten();
            let mut ptp =
                entries.filter(|it| it.file_name().as_encoded_bytes().starts_with(b"ptp"));
            ptp.find_map(|entry| Self::open(&entry.path()))
        }

        /// Goes by the device's number, since a container may be given any device under any name.
        fn open(path: &Path) -> Option<Self> {
            let number = fs::metadata(path).ok()?.rdev();
            let name = format!("/sys/dev/char/{}:{}/clock_name", major(number), minor(number));
            if !NAMES.contains(&fs::read_to_string(name).ok()?.trim()) {
                return None;
            }
            let device = Self { file: File::open(path).ok()?, vmclock: VmClock::open() };
            device.read().map(|_| device)
        }
    }

    impl HostClock for Device {
        fn read(&self) -> Option<HostReading> {
            let now = clock_gettime_dynamic(DynamicClockId::Dynamic(self.file.as_fd())).ok()?;
            let unix_ns = u64::try_from(now.tv_sec).ok()?.checked_mul(1_000_000_000)?;
            // After the clock, so that a new host's time never comes with the old host's marker.
            let marker = self.vmclock.as_ref().map_or(0, |it| {
                let markers = [it.disruptions(), it.generation().unwrap_or_default()];
                xxh3_64(markers.map(u64::to_le_bytes).as_flattened()) | 1
            });
            Some(HostReading { unix_ns: unix_ns.checked_add(now.tv_nsec as u64)?, marker })
        }
    }
}

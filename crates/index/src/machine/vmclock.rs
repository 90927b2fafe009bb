//! The vmclock device: a page in which the hypervisor marks that the guest was moved or restored.
//!
//! The layout is that of Linux's `include/uapi/linux/vmclock-abi.h`.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use memmap2::{MmapOptions, MmapRaw};

const DEVICE: &str = "/dev/vmclock0";

const MAGIC: u32 = u32::from_le_bytes(*b"VCLK");

/// Where the fields are, counted in words of 8 bytes.
const DISRUPTION_MARKER: usize = 2;
const FLAGS: usize = 3;
const GENERATION: usize = 13;
const WORDS: usize = GENERATION + 1;

const HAS_GENERATION: u64 = 1 << 8;

/// The device's page, mapped read-only. A plain pause changes nothing in it.
#[derive(Debug)]
pub struct VmClock(MmapRaw);

impl VmClock {
    /// Maps the device, if the machine has one and this process may read it.
    pub fn open() -> Option<Self> {
        Self::at(Path::new(DEVICE))
    }

    fn at(path: &Path) -> Option<Self> {
        let page = MmapOptions::new().len(WORDS * 8).map_raw_read_only(&File::open(path).ok()?);
        Some(Self(page.ok()?)).filter(|it| it.word(0) as u32 == MAGIC)
    }

    /// A number that changes when the guest is moved or loaded from a snapshot, and never repeats.
    pub fn disruptions(&self) -> u64 {
        self.word(DISRUPTION_MARKER)
    }

    /// A number that changes only when the guest is loaded from a snapshot, if the host keeps one.
    pub fn generation(&self) -> Option<u64> {
        (self.word(FLAGS) & HAS_GENERATION != 0).then(|| self.word(GENERATION))
    }

    #[expect(unsafe_code, reason = "the hypervisor writes the page while it is read")]
    fn word(&self, nth: usize) -> u64 {
        // SAFETY: the mapping is page-aligned, has `WORDS` words and lives as long as `self`. A
        // relaxed load is defined on read-only memory.
        let words = unsafe { &*self.0.as_ptr().cast::<[AtomicU64; WORDS]>() };
        u64::from_le(words[nth].load(Relaxed))
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    /// The offsets are in bytes, as a C compiler lays out `struct vmclock_abi`.
    #[test]
    fn the_markers_are_read_afresh_from_their_places() {
        let device = tempfile::NamedTempFile::new().unwrap();
        let write = |bytes: &[u8], offset| device.as_file().write_all_at(bytes, offset).unwrap();
        write(&[0; 4096], 0);
        assert!(VmClock::at(device.path()).is_none());

        write(b"VCLK", 0);
        let clock = VmClock::at(device.path()).unwrap();
        write(&7u64.to_le_bytes(), 16);
        write(&9u64.to_le_bytes(), 104);
        assert_eq!((clock.disruptions(), clock.generation()), (7, None));
        write(&256u64.to_le_bytes(), 24);
        assert_eq!(clock.generation(), Some(9));
    }
}

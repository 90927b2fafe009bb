//! What a pin costs, so that whoever holds one for a slow reader can tell when to give up.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The cost of one pin, which grows as the writer goes on. It pins nothing itself.
#[derive(Clone, Debug)]
pub struct Footprint {
    /// All the bytes that the writer has ever made garbage.
    retired: Arc<AtomicU64>,
    retired_before: u64,
    state_bytes: u64,
}

impl Footprint {
    pub(crate) fn begin(retired: &Arc<AtomicU64>, state_bytes: u64) -> Self {
        Self { retired: Arc::clone(retired), retired_before: retired.load(Relaxed), state_bytes }
    }

    /// The size of the state that is pinned.
    pub fn state_bytes(&self) -> u64 {
        self.state_bytes
    }

    /// How much has been replaced since, and cannot be reused while the pin lasts.
    pub fn held_bytes(&self) -> u64 {
        self.retired.load(Relaxed) - self.retired_before
    }
}

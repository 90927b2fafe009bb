//! How to tell whether two processes share the clock that deadlines are readings of.

/// Which `CLOCK_BOOTTIME` a process reads. It restarts with each boot, and each time namespace
/// may shift it (K3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Clock {
    pub(crate) boot: u64,
    pub(crate) namespace: u64,
}

//! Keeps `SIGPIPE` from ending the host when a node closes a connection during a write.
//!
//! The HTTP client sends with `writev`, which cannot be told to raise no signal. On macOS an option
//! of the socket does that, and Windows has no such signal.

use std::mem::zeroed;
use std::ptr::null_mut;

use libc::{SIG_BLOCK, SIG_SETMASK, SIGPIPE, sigset_t};

/// Blocks the signal on this thread until it is dropped, and then discards what was raised.
pub(crate) struct Blocked {
    mask_before: sigset_t,
    /// Such a signal is the host's own, and stays.
    was_pending: bool,
}

impl Blocked {
    pub(crate) fn new() -> Self {
        // SAFETY: a set is plain data, and each call is given room for one.
        unsafe {
            let mut mask_before = zeroed();
            libc::pthread_sigmask(SIG_BLOCK, &only_sigpipe(), &raw mut mask_before);
            let mut pending = zeroed();
            libc::sigpending(&raw mut pending);
            Self { mask_before, was_pending: libc::sigismember(&raw const pending, SIGPIPE) == 1 }
        }
    }
}

impl Drop for Blocked {
    fn drop(&mut self) {
        // SAFETY: the sets are initialised, a timeout of zero is valid, and the rest may be null.
        unsafe {
            if !self.was_pending {
                libc::sigtimedwait(&only_sigpipe(), null_mut(), &zeroed());
            }
            libc::pthread_sigmask(SIG_SETMASK, &raw const self.mask_before, null_mut());
        }
    }
}

fn only_sigpipe() -> sigset_t {
    // SAFETY: a set is plain data, and `sigemptyset` initialises it.
    unsafe {
        let mut set = zeroed();
        libc::sigemptyset(&raw mut set);
        libc::sigaddset(&raw mut set, SIGPIPE);
        set
    }
}

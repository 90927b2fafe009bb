//! Lets a check survive its region being freed while the file system is full.
//!
//! On a tmpfs even reading a hole takes a page, and raises SIGBUS if there is none. A worker that was
//! paused in the middle of a check would die of that. So a handler maps the zeroes that the check
//! would have read, and the check refuses as after any reuse. Every other SIGBUS is passed on.

#![expect(unsafe_code, reason = "a signal handler")]

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicU64};
use std::{iter, mem, ptr};

use memmap2::MmapRaw;

use super::MAX_BYTES;
use crate::region::header::HORIZON;

/// A list of the regions' mappings, which the handler walks without a lock. Places are used again.
static FIRST: Place = Place::vacant();

/// What was done with SIGBUS before.
static PREVIOUS: OnceLock<libc::sigaction> = OnceLock::new();

struct Place {
    start: AtomicPtr<u8>,
    next: OnceLock<Box<Place>>,
}

impl Place {
    const fn vacant() -> Self {
        Self { start: AtomicPtr::new(ptr::null_mut()), next: OnceLock::new() }
    }
}

/// Covers one mapping of [`MAX_BYTES`]. It must be dropped before the mapping is.
pub(crate) struct SigbusGuard(&'static Place);

impl SigbusGuard {
    pub(crate) fn new(map: &MmapRaw) -> Self {
        install();
        let mut place = &FIRST;
        let start = map.as_mut_ptr();
        while place.start.compare_exchange(ptr::null_mut(), start, AcqRel, Relaxed).is_err() {
            place = place.next.get_or_init(|| Box::new(Place::vacant()));
        }
        Self(place)
    }
}

impl Drop for SigbusGuard {
    fn drop(&mut self) {
        self.0.start.store(ptr::null_mut(), Release);
    }
}

fn install() {
    // SAFETY: zeroes are a valid `sigaction`, and the handler has the form that SA_SIGINFO calls for.
    unsafe {
        let [mut previous, mut ours]: [libc::sigaction; 2] = mem::zeroed();
        libc::sigaction(libc::SIGBUS, ptr::null(), &raw mut previous);
        if PREVIOUS.set(previous).is_ok() {
            ours.sa_sigaction = handle as Handler as usize;
            // Go's runtime demands SA_ONSTACK of every handler in its process.
            ours.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
            libc::sigaction(libc::SIGBUS, &raw const ours, ptr::null_mut());
        }
    }
}

type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

extern "C" fn handle(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, which has an address if its code is BUS_ADRERR.
    let fault = unsafe { ((*info).si_code == libc::BUS_ADRERR).then(|| (*info).si_addr().addr()) };
    let Some(previous) = PREVIOUS.get().filter(|_| !fault.is_some_and(map_zeroes)) else { return };
    // SAFETY: the previous handler is called in the form that its flags name. Without one, the signal
    // is raised again under the old disposition, and is delivered when this handler returns.
    unsafe {
        match previous.sa_sigaction {
            libc::SIG_DFL | libc::SIG_IGN => {
                libc::sigaction(signal, previous, ptr::null_mut());
                libc::raise(signal);
            }
            handler if previous.sa_flags & libc::SA_SIGINFO == 0 => {
                mem::transmute::<usize, extern "C" fn(c_int)>(handler)(signal);
            }
            handler => mem::transmute::<usize, Handler>(handler)(signal, info, context),
        }
    }
}

/// If `fault` is in a freed region, maps zeroes from there to its end. The header's page stays.
fn map_zeroes(fault: usize) -> bool {
    // SAFETY: this only reads a constant of the process.
    let page = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let places = iter::successors(Some(&FIRST), |place| place.next.get().map(Box::as_ref));
    let starts = places.map(|place| place.start.load(Acquire)).filter(|start| !start.is_null());
    let mut offsets = starts.map(|start| (start, fault.wrapping_sub(start.addr())));
    let Some((start, offset)) = offsets.find(|(_, it)| (page..MAX_BYTES).contains(it)) else {
        return false;
    };
    let offset = offset / page * page;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
    // SAFETY: this thread was reading the mapping, so that stays alive, and starts with a header. Past
    // its header a freed region is all zeroes and is never written, so no reader sees a difference.
    unsafe {
        let is_freed = (*start.cast::<AtomicU64>().add(HORIZON)).load(Relaxed) == u64::MAX;
        let from = start.add(offset).cast();
        let length = MAX_BYTES - offset;
        is_freed && libc::mmap(from, length, libc::PROT_READ, flags, -1, 0) != libc::MAP_FAILED
    }
}

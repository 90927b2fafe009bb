//! Lets a process that dies close its sockets at once. It is here because it needs `unsafe`.
//!
//! Linux frees a dead process's memory before it closes its files, which takes about 0.2 s for each GB.
//! Until then peers and clients see only silence. But memory is freed by the last process that has it. So
//! a second process, the heir, shares the memory and none of the files that are opened later. It sleeps
//! on a pipe, which closes with those files, and then ends and frees the memory in its turn.
//! If the heir is killed too, as it is when the machine runs out of memory, nothing is lost but that time.

use std::ffi::{c_int, c_void};
use std::io;
use std::os::fd::{AsRawFd, IntoRawFd};
use std::ptr::null_mut;

const STACK_BYTES: usize = 64 << 10;

/// Starts the heir to this process's memory. Call it before opening any file that must close when the
/// process dies, and before installing any handler of a signal.
#[expect(unsafe_code, reason = "no library makes a process that shares memory and goes on running")]
pub fn appoint_heir() -> io::Result<()> {
    let (reading, writing) = io::pipe()?;
    let ends = Box::leak(Box::new([reading.as_raw_fd(), writing.as_raw_fd()]));
    let stack = Vec::leak(vec![0u128; STACK_BYTES / size_of::<u128>()]).as_mut_ptr_range();
    let flags = libc::CLONE_VM | libc::SIGCHLD;
    // SAFETY: the stack is aligned, and it and `ends` are leaked and are not used here again. The heir
    // touches no other memory.
    if unsafe { libc::clone(outlive, stack.end.cast(), flags, ends.as_mut_ptr().cast()) } < 0 {
        return Err(io::Error::last_os_error());
    }
    _ = writing.into_raw_fd();
    Ok(())
}

/// The heir has its maker's thread-local storage, and so makes only bare system calls. Each would write
/// `errno` if it failed, and none of these can.
#[expect(unsafe_code, reason = "the usual wrappers use thread-local storage")]
extern "C" fn outlive(ends: *mut c_void) -> c_int {
    let all_signals = u64::MAX;
    let mut byte = 0u8;
    // SAFETY: `ends` points to the pipe's two descriptors, and each other pointer is valid for its length.
    unsafe {
        let [reading, writing] = ends.cast::<[c_int; 2]>().read();
        let unwanted = null_mut::<u64>();
        libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_BLOCK, &all_signals, unwanted, 8usize);
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"memory-heir".as_ptr());
        libc::syscall(libc::SYS_close, writing);
        libc::syscall(libc::SYS_read, reading, &raw mut byte, 1usize);
    }
    0
}

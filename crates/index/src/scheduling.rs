//! How a thread that writes much to the index shares its core. It is here because it needs `unsafe`.

use std::io;

/// The longest time slice that Linux allows, in nanoseconds.
const LONGEST_SLICE: u64 = 100_000_000;

/// Lets any thread that wakes run ahead of the calling one, which still gets its full share of the
/// CPU. A higher nice value would cut that share, while every writer waits for the thread's work.
///
/// Kernels before 6.12 ignore the slice, and only keep the thread from preempting others.
#[expect(unsafe_code, reason = "neither libc nor rustix wraps this call")]
pub fn prefer_long_slices() -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: LONGEST_SLICE,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the pointer is valid for the size that `attributes` states.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This thread's nice value and policy, which are fields 19 and 41 of its `stat`.
    fn nice_and_policy() -> [i32; 2] {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let (_, from_the_third) = stat.rsplit_once(") ").unwrap();
        [19, 41].map(|field| from_the_third.split(' ').nth(field - 3).unwrap().parse().unwrap())
    }

    #[test]
    fn the_thread_keeps_its_nice_value() {
        let on_a_thread = std::thread::spawn(|| {
            let nice = rustix::process::nice(1).unwrap();
            prefer_long_slices().unwrap();
            assert_eq!(nice_and_policy(), [nice, libc::SCHED_BATCH]);
        });
        on_a_thread.join().unwrap();
    }
}

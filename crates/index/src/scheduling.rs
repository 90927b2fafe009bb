//! How threads with much to do share their cores. It is here because it needs `unsafe`.

use std::io;
use std::marker::PhantomData;

use rustix::process::{Pid, getpriority_process, setpriority_process};

/// The longest time slice that Linux allows, in nanoseconds.
const LONGEST_SLICE: u64 = 100_000_000;

/// The shortest one.
const SHORTEST_SLICE: u64 = 100_000;

/// Lets any thread that wakes run ahead of the calling one, which still gets its full share of the
/// CPU. A higher nice value would cut that share, while every writer waits for the thread's work.
///
/// Kernels before 6.12 ignore the slice, and only keep the thread from preempting others.
pub fn prefer_long_slices() -> io::Result<()> {
    ask_for_slices(libc::SCHED_BATCH, LONGEST_SLICE)
}

/// Lets the calling thread run soon after it wakes, ahead of those with longer slices. It needs no
/// privilege, since the thread's share of the CPU stays the same. Kernels before 6.12 ignore it.
pub fn prefer_short_slices() -> io::Result<()> {
    ask_for_slices(libc::SCHED_OTHER, SHORTEST_SLICE)
}

/// Undoes either preference.
pub fn prefer_usual_slices() -> io::Result<()> {
    ask_for_slices(libc::SCHED_OTHER, 0)
}

#[expect(unsafe_code, reason = "neither libc nor rustix wraps this call")]
fn ask_for_slices(policy: libc::c_int, nanoseconds: u64) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: nanoseconds,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the pointer is valid for the size that `attributes` states.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// While this lives, its thread does without a priority that the process has above the usual one.
///
/// It is for work that no write waits for, and which would otherwise take the CPU from applying the
/// next entry. The thread never falls below other programs, so they cannot starve it. But the
/// process's own threads can, so it must hold no lock that a write takes, and start no thread that a
/// write waits for: a new thread inherits the priority.
#[must_use = "dropping it brings the priority back"]
pub struct UsualPriority {
    given_up: Option<i32>,
    /// A nice value belongs to one thread.
    on_this_thread: PhantomData<*const ()>,
}

impl UsualPriority {
    /// Leaves a thread alone that has no higher priority, or may not change it.
    pub fn take() -> Self {
        let raised = getpriority_process(None).ok().filter(|&nice| nice < 0);
        let given_up = raised.filter(|_| setpriority_process(None, 0).is_ok());
        Self { given_up, on_this_thread: PhantomData }
    }

    /// For a thread that may have to wait for this one after all.
    pub fn lowered(&self) -> Lowered {
        Lowered { thread: rustix::thread::gettid(), given_up: self.given_up }
    }
}

/// Names a thread for as long as it has the [`UsualPriority`].
#[derive(Clone, Copy, Debug)]
pub struct Lowered {
    thread: Pid,
    given_up: Option<i32>,
}

impl Lowered {
    /// Gives that thread its priority back while the caller does `wait` for it. Beside busy threads
    /// that have kept theirs, it would get a tenth of their share, and so would the caller.
    pub fn hurry<T>(self, wait: impl FnOnce() -> T) -> T {
        let Some(raised) = self.given_up else { return wait() };
        _ = setpriority_process(Some(self.thread), raised);
        let outcome = wait();
        _ = setpriority_process(Some(self.thread), 0);
        outcome
    }
}

impl Drop for UsualPriority {
    fn drop(&mut self) {
        self.given_up.inspect(|&nice| _ = setpriority_process(None, nice));
    }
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
            prefer_short_slices().unwrap();
            assert_eq!(nice_and_policy(), [nice, libc::SCHED_OTHER]);
        });
        on_a_thread.join().unwrap();
    }

    #[test]
    fn a_thread_gives_up_only_a_raised_priority_and_only_for_a_while() {
        let on_a_thread = std::thread::spawn(|| {
            // Without the privilege, the thread tries the value that it has instead of the first.
            for wanted in [-5, 3] {
                _ = setpriority_process(None, wanted);
                let [before, _] = nice_and_policy();
                let usual = UsualPriority::take();
                assert_eq!(nice_and_policy()[0], before.max(0));
                drop(usual);
                assert_eq!(nice_and_policy()[0], before);
            }
        });
        on_a_thread.join().unwrap();
    }
}

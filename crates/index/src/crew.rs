//! Spreading the work of a start over the machine's cores.
//!
//! The threads end with the work, so a process that forks later has no pool to lose. They do without
//! any raised priority of the process, since an agent shares its cores with the application. A thread
//! that cannot be started is not missed: the caller always works too.

use std::panic::resume_unwind;
use std::sync::{Mutex, PoisonError};
use std::thread::{self, Scope, ScopedJoinHandle};

/// More only wait for the one thread that reads the input, and for the kernel's locks.
const MOST_THREADS: usize = 16;

/// How many threads share a piece of work, with the caller.
pub(crate) fn threads() -> usize {
    thread::available_parallelism().map_or(1, |it| it.get().min(MOST_THREADS))
}

/// Threads that each run the same work.
pub(crate) struct Crew<'scope, T>(Vec<ScopedJoinHandle<'scope, T>>);

impl<'scope, T: Send + 'scope> Crew<'scope, T> {
    pub(crate) fn start(
        scope: &'scope Scope<'scope, '_>,
        size: usize,
        work: &'scope (impl Fn() -> T + Sync),
    ) -> Self {
        let modestly = move || {
            #[cfg(target_os = "linux")]
            let _usual = crate::UsualPriority::take();
            work()
        };
        let start = |_| thread::Builder::new().name("loading".into()).spawn_scoped(scope, modestly);
        Self((0..size).map_while(|nth| start(nth).ok()).collect())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn join(self) -> impl Iterator<Item = T> {
        self.0.into_iter().map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)))
    }
}

/// Does `work` on each of the `items`, on all cores, and gives the results in the same order.
pub fn on_all_cores<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    let items = Vec::from_iter(items);
    if items.len() <= 1 {
        return items.into_iter().map(work).collect();
    }
    let helpers = threads().min(items.len()) - 1;
    let items = Mutex::new(items.into_iter().enumerate());
    let next = || items.lock().unwrap_or_else(PoisonError::into_inner).next();
    let take_turns = || Vec::from_iter(std::iter::from_fn(next).map(|(nth, it)| (nth, work(it))));
    let mut done = thread::scope(|scope| {
        let crew = Crew::start(scope, helpers, &take_turns);
        let mut done = take_turns();
        done.extend(crew.join().flatten());
        done
    });
    done.sort_unstable_by_key(|it| it.0);
    done.into_iter().map(|it| it.1).collect()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::{getpriority_process, setpriority_process};

    use super::*;

    #[test]
    fn results_keep_the_order_of_their_items() {
        assert_eq!(on_all_cores(0..1_000, |it| it * 2), Vec::from_iter((0..2_000).step_by(2)));
    }

    /// Without the privilege to raise it, the priority is the usual one anyway.
    #[test]
    fn a_crew_has_no_raised_priority() {
        let on_a_thread = thread::spawn(|| {
            _ = setpriority_process(None, -5);
            let nice = || getpriority_process(None).unwrap();
            let theirs = thread::scope(|scope| Vec::from_iter(Crew::start(scope, 2, &nice).join()));
            assert_eq!(theirs, [nice().max(0); 2]);
        });
        on_a_thread.join().unwrap();
    }
}

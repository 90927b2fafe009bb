//! Lets a second thread take the parts of a large request that do not depend on each other.
//!
//! The two share nothing that either changes, so the result is the same as on one thread. Nodes may
//! therefore differ in how many they use, and one that cannot start a thread does without.

use std::panic::resume_unwind;
use std::sync::mpsc::sync_channel;
use std::thread::{self, Builder};

use parking_lot::Mutex;

/// How many items a helper may make before the first of them is taken.
const MOST_AHEAD: usize = 16;

/// How many threads work on a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Threads {
    /// The caller's alone.
    #[default]
    One,
    /// A helper too, where there is work for it. Only a large request repays starting one.
    Two,
}

impl Threads {
    /// Does both, at once if it can.
    pub(crate) fn join<A: Send, B>(
        self,
        aside: impl FnOnce() -> A + Send,
        here: impl FnOnce() -> B,
    ) -> (A, B) {
        if self == Self::One {
            return (aside(), here());
        }
        // Shared, so that the work comes back if no thread can be started.
        let aside = Mutex::new(Some(aside));
        let run_aside = || aside.lock().take().expect("only one thread runs it")();
        thread::scope(|scope| match helper().spawn_scoped(scope, run_aside) {
            Ok(thread) => {
                let own = here();
                (thread.join().unwrap_or_else(|panic| resume_unwind(panic)), own)
            }
            Err(_) => (run_aside(), here()),
        })
    }

    /// Calls `take` with each of `items` in order, while the next are made if it can.
    pub(crate) fn pipe<T: Send>(self, items: impl Iterator<Item = T> + Send, take: impl FnMut(T)) {
        if self == Self::One {
            return items.for_each(take);
        }
        let items = &Mutex::new(items);
        thread::scope(|scope| {
            // In the scope, so that a panic in `take` ends the helper too.
            let (made, ready) = sync_channel(MOST_AHEAD);
            let make = move || items.lock().try_for_each(|item| made.send(item)).is_ok();
            match helper().spawn_scoped(scope, make) {
                Ok(_) => ready.into_iter().for_each(take),
                Err(_) => items.lock().by_ref().for_each(take),
            }
        });
    }
}

fn helper() -> Builder {
    Builder::new().name("log-helper".into())
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;
    use std::time::Duration;

    use super::*;

    #[test]
    fn two_threads_do_both_parts_at_once() {
        let (here, aside) = sync_channel(0);
        let wait = move || aside.recv_timeout(Duration::from_secs(30));
        assert_eq!(Threads::Two.join(wait, || here.send(7)), (Ok(7), Ok(())));
    }

    #[test]
    fn a_pipe_keeps_the_order() {
        let mut taken = Vec::new();
        Threads::Two.pipe(0..1_000, |item| taken.push(item));
        assert!(taken.into_iter().eq(0..1_000));
    }

    /// Half a request must never pass for the whole, and the log must not hang.
    #[test]
    fn a_panic_on_either_side_reaches_the_caller() {
        let check = |item: &u32| assert_ne!(*item, 100);
        assert!(catch_unwind(|| Threads::Two.pipe((0..1_000).inspect(check), drop)).is_err());
        assert!(catch_unwind(|| Threads::Two.pipe(0..1_000, |item| check(&item))).is_err());
        assert!(catch_unwind(|| Threads::Two.join(|| check(&100), || ())).is_err());
    }
}

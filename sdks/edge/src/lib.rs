//! What every language's binding needs between its host and the worker's library.
//!
//! A binding only converts values. Which names are valid, what each failure is called and what
//! becomes of a panic are settled here, once, and whether a cache may answer is the worker's.

#[cfg(panic = "abort")]
compile_error!("a panic must unwind to the edge, or it would take the host process with it");

mod failure;
mod name;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

pub use inforce_worker::{Cache, Question};
use inforce_worker::{Demand, Token};

pub use crate::failure::{Failure, Kind};
pub use crate::name::{MAX_UNITS, Name};

/// Answers `questions` at one position, no older than the token `at_least`, and returns it.
///
/// It waits by blocking the thread, where no host can interrupt it. A language that has its own way
/// to sleep and be cancelled passes no `wait`, and asks again itself.
#[inline]
pub fn check(
    cache: &Cache,
    questions: &[Question],
    allowed: &mut [bool],
    at_least: Option<&str>,
    wait: Option<Duration>,
) -> Result<u64, Failure> {
    let at_least =
        at_least.map(str::parse::<Token>).transpose().map_err(|_| Failure::bad_token())?;
    let demand = Demand { at_least, wait_until: wait.map(|wait| Instant::now() + wait) };
    Ok(cache.check_many(questions, allowed, demand)?.0)
}

/// Runs one call from the host, and turns a panic into a failure.
///
/// A check changes nothing but atomics, so a handle is still sound after one was cut short.
#[inline]
pub fn shield<T>(call: impl FnOnce() -> Result<T, Failure>) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(call)).unwrap_or_else(|panic| Err(Failure::panicked(&*panic)))
}

/// Three names as a question.
#[inline]
pub fn question<T: AsRef<str>>([subject, action, resource]: &[T; 3]) -> Question<'_> {
    Question { subject: subject.as_ref(), action: action.as_ref(), resource: resource.as_ref() }
}

/// A decision as one number, for hosts in which native code makes objects slowly.
#[inline]
pub fn pack(position: u64, allowed: bool) -> u64 {
    position << 1 | u64::from(allowed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_is_a_failure_and_the_handle_goes_on() {
        let cache = Cache::detached();
        let questions = [question(&["ana", "read", "ward/4"])];
        let ask = |allowed: &mut [bool]| shield(|| check(&cache, &questions, allowed, None, None));

        let failure = shield::<()>(|| panic!("at {}", ask(&mut []).is_ok())).unwrap_err();
        assert_eq!((failure.kind, failure.message.ends_with("at false")), (Kind::Internal, true));
        assert_eq!(ask(&mut [false]).unwrap_err().reason, "no_cache");
    }
}

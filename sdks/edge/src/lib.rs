//! The FFI layer that every language's binding shares, on top of the worker's library.
//!
//! A binding only converts values. This crate validates names, gives each failure its code and
//! catches panics. The worker's library decides whether a cache may answer.

#[cfg(panic = "abort")]
compile_error!("a panic must unwind to the edge, or it would take the host process with it");

mod failure;
pub mod fake;
mod handle;
mod name;
mod plans;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

pub use inforce_worker::{Began, Question, Readiness};
use inforce_worker::{Cache, Demand, Fallback, GRACE_PERIOD, Token, Wait};

pub use crate::failure::{Failure, Kind};
pub use crate::handle::Handle;
pub use crate::name::{MAX_UNITS, Name};
pub use crate::plans::{plan, render};

/// As `wait_ms`, waits only for a lease that has just lapsed. These numbers are those of inforce.h.
pub const GRACE: u32 = 0;
/// As `wait_ms`, does not wait.
pub const NO_WAIT: u32 = u32::MAX;
/// As `wait_ms`, asks no neighbour either, and so never blocks the thread. A check that needs a
/// round trip is refused as `unconfirmed` until that has ended: see [`await_round_trip`].
pub const NON_BLOCKING: u32 = u32::MAX - 1;
/// As `wait_ms`, does not wait. The caller will ask again after a refusal, as after [`NON_BLOCKING`],
/// so the decision log leaves that refusal out.
pub const POLLING: u32 = u32::MAX - 2;

/// A handle's settings. Zero, or nothing, stands for each one's default.
#[derive(Default)]
pub struct Options {
    /// Where the agent keeps the local cache, if there is one.
    pub path: Option<PathBuf>,
    /// The grace period, or [`NO_WAIT`].
    pub grace_ms: u32,
    /// The agents to ask when the local cache refuses.
    pub fallback: Vec<String>,
    /// Their bearer token.
    pub token: Option<String>,
    /// The authorities that signed their certificates.
    pub ca_file: Option<PathBuf>,
    /// The longest that one of them may take.
    pub timeout_ms: u32,
    /// The directory in which to record every check. By default `INFORCE_DECISION_LOG` names it.
    pub decision_log: Option<PathBuf>,
}

/// A handle. Neither the agent nor the neighbours need be running yet.
pub fn open(options: Options) -> Result<Handle, Failure> {
    let Options { path, grace_ms, fallback: urls, token, ca_file, timeout_ms, decision_log } =
        options;
    if path.is_none() && urls.is_empty() {
        return Err(Failure::bad_setting("give the path of a cache, or agents to fall back to"));
    }
    let grace = match grace_ms {
        0 => GRACE_PERIOD,
        NO_WAIT => Duration::ZERO,
        _ => Duration::from_millis(grace_ms.into()),
    };
    let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms.into()));
    let mut cache = path.map_or_else(Cache::detached, Cache::open).with_grace(grace);
    if decision_log.is_some() {
        cache = cache.with_decision_log(decision_log);
    }
    flush_at_exit();
    let cache = cache.with_fallback(&Fallback { urls, token, ca_file, timeout });
    cache.map(Handle::from).map_err(Failure::bad_setting)
}

/// The path that a host spelt in bytes: any bytes on Unix, and UTF-8 elsewhere.
pub fn path(bytes: &[u8]) -> PathBuf {
    #[cfg(unix)]
    return <std::ffi::OsStr as std::os::unix::ffi::OsStrExt>::from_bytes(bytes).into();
    #[cfg(not(unix))]
    return String::from_utf8_lossy(bytes).into_owned().into();
}

/// Writes out the decision log of every handle in this process.
pub extern "C" fn flush() {
    _ = catch_unwind(inforce_worker::flush_decision_logs);
}

/// A garbage collector frees no handle when its program ends.
#[expect(unsafe_code, reason = "Rust has no hook of its own for a process's exit")]
fn flush_at_exit() {
    static IS_REGISTERED: AtomicBool = AtomicBool::new(false);
    if !IS_REGISTERED.swap(true, Relaxed) {
        // SAFETY: `flush` does not unwind, and the C library calls it before unloading this one.
        unsafe { libc::atexit(flush) };
    }
}

/// Puts `questions` to the handle's store, if it has one, and answers them at one position, no
/// older than the token `at_least`. Returns that position.
///
/// Waiting blocks the thread, and the host language cannot interrupt it. So for a wait of the
/// caller's choice, a binding that has its own cancellable sleep polls with [`POLLING`].
/// All attempts of one check share `began`, and no other check may have it.
#[inline]
pub fn check<'a>(
    handle: &'a Handle,
    questions: &mut [Question<'a>],
    allowed: &mut [bool],
    at_least: Option<&str>,
    wait_ms: u32,
    began: &mut Began,
) -> Result<u64, Failure> {
    let cache = &*handle.cache;
    handle.apply(questions)?;
    handle.begin(began);
    let demand = demand(at_least, wait_ms)?;
    let answered = if will_ask_again(wait_ms) {
        cache.attempt(questions, allowed, demand, began)
    } else {
        cache.conclude(questions, allowed, demand, began)
    };
    Ok(answered.map_err(|error| Failure::of(cache, error))?.token.position.0)
}

#[inline]
fn demand(at_least: Option<&str>, wait_ms: u32) -> Result<Demand, Failure> {
    let at_least =
        at_least.map(str::parse::<Token>).transpose().map_err(|_| Failure::bad_token())?;
    let wait = match wait_ms {
        GRACE => Wait::Grace,
        NO_WAIT | POLLING => Wait::For(Duration::ZERO),
        NON_BLOCKING => Wait::NonBlocking,
        _ => Wait::For(Duration::from_millis(wait_ms.into())),
    };
    Ok(Demand { at_least, wait })
}

#[inline]
const fn will_ask_again(wait_ms: u32) -> bool {
    matches!(wait_ms, NON_BLOCKING | POLLING)
}

/// Blocks until a check that `began` then is no longer `unconfirmed`: until its round trip or the
/// lease has ended. Every check that began earlier is then ready too, so one thread can wait for all.
pub fn await_round_trip(handle: &Handle, mut began: Began) {
    let demand = Demand { at_least: None, wait: Wait::NonBlocking };
    // The check's next attempt finds out how it ended.
    _ = catch_panic(|| Ok(handle.cache.conclude(&[], &mut [], demand, &mut began)));
}

/// What an event loop can watch for a check that is `unconfirmed`, in place of [`await_round_trip`].
/// There is nothing where datagrams do not get through.
pub fn readiness(handle: &Handle, began: &Began) -> Option<Readiness> {
    catch_panic(|| Ok(handle.cache.readiness(began))).ok()?
}

/// Runs one call from the host, and turns a panic into a failure.
///
/// A check changes nothing but atomics, so a handle is still sound after one was cut short.
#[inline]
pub fn catch_panic<T>(call: impl FnOnce() -> Result<T, Failure>) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(call)).unwrap_or_else(|panic| Err(Failure::panicked(&*panic)))
}

/// Three names as a question.
#[inline]
pub fn question<T: AsRef<str>>([subject, action, resource]: &[T; 3]) -> Question<'_> {
    Question::new(subject.as_ref(), action.as_ref(), resource.as_ref())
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
        let cache = Handle::from(Cache::detached());
        let questions = [question(&["ana", "read", "ward/4"])];
        let ask = |allowed: &mut [bool]| {
            catch_panic(|| {
                check(&cache, &mut { questions }, allowed, None, GRACE, &mut Began::default())
            })
        };

        let failure = catch_panic::<()>(|| panic!("at {}", ask(&mut []).is_ok())).unwrap_err();
        assert_eq!((failure.kind, failure.message.ends_with("at false")), (Kind::Internal, true));
        assert_eq!(ask(&mut [false]).unwrap_err().reason, "no_cache");
    }

    #[test]
    fn a_check_in_a_store_allocates_nothing() {
        let fake = fake::new().unwrap();
        let write = |change: &str| {
            let request = format!(r#"{{"id": "{}", "changes": [{change}]}}"#, change.len());
            fake::write(&fake, request.as_bytes()).unwrap().created.map(|id| id.to_string())
        };
        write(r#"{"op": "create_store", "name": "hospital"}"#);
        let definition = include_str!("../../conformance/hospital.json");
        let model = write(&format!(
            r#"{{"op": "write_model", "store": "hospital", "definition": {definition}}}"#
        ));
        write(
            r#"{"op": "write_tuple", "store": "hospital",
                "user": "user:ana", "relation": "treats", "object": "patient:17"}"#,
        );
        let handle = fake::cache(&fake).store("hospital".into(), model, Some(b"{}")).unwrap();
        let ask = || {
            let names = [["user:ana", "reader", "patient:17"], ["user:bo", "reader", "patient:17"]];
            let mut allowed = [false; 2];
            check(
                &handle,
                &mut names.each_ref().map(question),
                &mut allowed,
                None,
                GRACE,
                &mut Began::default(),
            )
            .unwrap();
            assert_eq!(allowed, [true, false]);
        };
        // A thread's first check registers the thread.
        ask();
        assert_eq!(allocation_counter::measure(ask).count_total, 0);
    }
}

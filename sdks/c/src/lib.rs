//! The functions of `include/inforce.h`, which says what each does and what its pointers must be.

#![expect(unsafe_code, reason = "the edge where C calls in")]

#[cfg(feature = "admin")]
mod admin;
mod fake;
mod plans;
mod receipt;
#[cfg(feature = "admin")]
mod shared;
#[cfg(all(feature = "admin", target_os = "linux"))]
mod sigpipe;

use std::ffi::{CStr, c_char, c_int};
use std::{ptr, slice};

use inforce_edge::{Began, Failure, GRACE, Handle, Options, Question, catch_panic};

const OK: c_int = 0;

#[repr(C)]
struct Text {
    bytes: *const u8,
    length: usize,
}

impl Text {
    fn given(&self) -> Option<&Self> {
        (!self.bytes.is_null()).then_some(self)
    }

    /// The text, if it is UTF-8.
    fn get(&self) -> Option<&str> {
        str::from_utf8(self.as_bytes()).ok()
    }

    fn as_bytes(&self) -> &[u8] {
        // SAFETY: only C makes these, and it promises `length` bytes for the length of the call.
        unsafe { items(self.bytes, self.length) }
    }
}

#[repr(C)]
struct Demand {
    at_least: Text,
    wait_ms: u32,
}

#[repr(C)]
struct Scope {
    store: Text,
    model: Text,
    given: Text,
}

#[repr(C)]
struct Settings {
    path: Text,
    grace_ms: u32,
    fallback: *const Text,
    fallback_count: usize,
    token: Text,
    ca_file: Text,
    timeout_ms: u32,
    decision_log: Text,
}

impl Settings {
    fn options(&self) -> Result<Options, Failure> {
        let string = |text: &Text| {
            text.get().map(str::to_owned).ok_or_else(|| Failure::bad_setting("that is not UTF-8"))
        };
        let path = |text: &Text| text.given().map(|it| inforce_edge::path(it.as_bytes()));
        // SAFETY: only C makes these, and it promises that many for the length of the call.
        let urls = unsafe { items(self.fallback, self.fallback_count) };
        Ok(Options {
            path: path(&self.path),
            grace_ms: self.grace_ms,
            fallback: urls.iter().map(string).collect::<Result<_, _>>()?,
            token: self.token.given().map(string).transpose()?,
            ca_file: path(&self.ca_file),
            timeout_ms: self.timeout_ms,
            decision_log: path(&self.decision_log),
        })
    }
}

#[repr(C)]
struct Error {
    reason: [u8; 32],
    message: [u8; 224],
}

impl Error {
    fn new(reason: &str, message: &str) -> Self {
        Self { reason: terminated(reason), message: terminated(message) }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_open(path: *const c_char) -> *mut Handle {
    // SAFETY: the caller gives a C string or null.
    let Some(path) = (unsafe { string(path) }) else { return ptr::null_mut() };
    let path = Some(inforce_edge::path(path.to_bytes()));
    let opened = catch_panic(|| inforce_edge::open(Options { path, ..Options::default() }));
    opened.map_or(ptr::null_mut(), |cache| Box::into_raw(Box::new(cache)))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_open_with(
    settings: Option<&Settings>,
    error: *mut Error,
) -> Option<Box<Handle>> {
    // SAFETY: the caller gives room for an error, or null.
    unsafe { opened(|| inforce_edge::open(settings.expect("not NULL").options()?), error) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_store(
    cache: Option<&Handle>,
    scope: Scope,
    error: *mut Error,
) -> Option<Box<Handle>> {
    let name = |text: &Text| text.get().unwrap_or_default().to_owned();
    let store = name(&scope.store);
    let model = scope.model.given().map(name);
    let given = scope.given.given().map(Text::as_bytes);
    // SAFETY: the caller gives room for an error, or null.
    unsafe { opened(|| cache.expect("a handle, not NULL").store(store, model, given), error) }
}

#[unsafe(no_mangle)]
extern "C" fn inforce_for_request(cache: Option<&Handle>) -> Option<Box<Handle>> {
    // With a proof for each check, the handle is slower and as right.
    cache.map(|it| Box::new(catch_panic(|| Ok(it.for_request())).unwrap_or_else(|_| it.clone())))
}

/// # Safety
/// `error` is null, or has room for one.
unsafe fn opened(
    open: impl FnOnce() -> Result<Handle, Failure>,
    error: *mut Error,
) -> Option<Box<Handle>> {
    // SAFETY: as promised.
    let report = |it: Failure| unsafe { put(error, Error::new(it.reason, &it.message)) };
    catch_panic(open).map(Box::new).map_err(report).ok()
}

#[unsafe(no_mangle)]
extern "C" fn inforce_close(cache: Option<Box<Handle>>) {
    drop(cache);
}

#[unsafe(no_mangle)]
extern "C" fn inforce_flush() {
    inforce_edge::flush();
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_check_many(
    cache: Option<&Handle>,
    questions: *const [Text; 3],
    count: usize,
    demand: Option<&Demand>,
    allowed: *mut bool,
    position: *mut u64,
    error: *mut Error,
) -> c_int {
    let began = &mut Began::default().into();
    // SAFETY: the caller promises the same.
    unsafe { inforce_attempt(cache, questions, count, demand, began, allowed, position, error) }
}

#[unsafe(no_mangle)]
extern "C" fn inforce_await_round_trip(cache: &Handle, began: &[u64; 4]) {
    inforce_edge::await_round_trip(cache, (*began).into());
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_attempt(
    cache: Option<&Handle>,
    questions: *const [Text; 3],
    count: usize,
    demand: Option<&Demand>,
    noted: &mut [u64; 4],
    allowed: *mut bool,
    position: *mut u64,
    error: *mut Error,
) -> c_int {
    let mut began = Began::from(*noted);
    // SAFETY: the caller gives `count` of each. `allowed` may be uninitialised, so we clear it first.
    let (questions, allowed) = unsafe {
        let allowed = if count == 0 { ptr::dangling_mut() } else { allowed };
        allowed.write_bytes(0, count);
        (items(questions, count), slice::from_raw_parts_mut(allowed, count))
    };
    let outcome = catch_panic(|| {
        check(cache.expect("a handle, not NULL"), questions, demand, &mut began, allowed)
    });
    *noted = began.into();
    // SAFETY: the caller gives room for each of these, or null.
    unsafe {
        put(position, *outcome.as_ref().unwrap_or(&0));
        let Err(failure) = outcome else { return OK };
        allowed.fill(false);
        put(error, Error::new(failure.reason, &failure.message));
        failure.kind as c_int
    }
}

fn check(
    cache: &Handle,
    questions: &[[Text; 3]],
    demand: Option<&Demand>,
    began: &mut Began,
    allowed: &mut [bool],
) -> Result<u64, Failure> {
    let (at_least, wait) = demanded(demand)?;
    let questions: &mut [Question] = match questions {
        // The usual case allocates nothing.
        [one] => &mut [question(one)?],
        many => &mut many.iter().map(question).collect::<Result<Vec<_>, _>>()?,
    };
    inforce_edge::check(cache, questions, allowed, at_least, wait, began)
}

/// The token and the way of waiting.
#[inline]
fn demanded(demand: Option<&Demand>) -> Result<(Option<&str>, u32), Failure> {
    let at_least = demand.and_then(|it| it.at_least.given());
    let at_least = at_least.map(|it| it.get().ok_or_else(Failure::bad_token)).transpose()?;
    Ok((at_least, demand.map_or(GRACE, |it| it.wait_ms)))
}

fn question(names: &[Text; 3]) -> Result<Question<'_>, Failure> {
    match names.each_ref().map(Text::get) {
        [Some(subject), Some(action), Some(resource)] => {
            Ok(Question::new(subject, action, resource))
        }
        _ => Err(Failure::bad_name()),
    }
}

/// As much of `text` as fits before a NUL.
fn terminated<const N: usize>(text: &str) -> [u8; N] {
    let mut buffer = [0; N];
    let length = text.floor_char_boundary(N - 1);
    buffer[..length].copy_from_slice(&text.as_bytes()[..length]);
    buffer
}

/// # Safety
/// `first` is null, which stands for none, or the first of `count` items that outlive `'a`.
unsafe fn items<'a, T>(first: *const T, count: usize) -> &'a [T] {
    // SAFETY: as promised.
    if first.is_null() { &[] } else { unsafe { slice::from_raw_parts(first, count) } }
}

/// # Safety
/// `text` is null, or a C string that outlives `'a`.
unsafe fn string<'a>(text: *const c_char) -> Option<&'a CStr> {
    // SAFETY: as promised.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) })
}

/// # Safety
/// `place` is null, or has room for a `T`.
unsafe fn put<T>(place: *mut T, value: T) {
    if !place.is_null() {
        // SAFETY: as promised.
        unsafe { place.write(value) }
    }
}

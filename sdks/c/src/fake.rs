//! The `inforce_fake_` functions.

use std::ffi::{c_char, c_int};
use std::ptr::null_mut;

use inforce_api::Problem;
use inforce_edge::fake::{self, Fake};
use inforce_edge::{Failure, Handle, Question, catch_panic};

use crate::receipt::{Failed, Findings, NOT_APPLIED, Receipt, report};
use crate::{Error, OK, Text, put, question, string};

#[repr(C)]
struct Grant([Text; 3]);

#[unsafe(no_mangle)]
extern "C" fn inforce_fake_new() -> Option<Box<Fake>> {
    catch_panic(fake::new).ok().map(Box::new)
}

#[unsafe(no_mangle)]
extern "C" fn inforce_fake_free(fake: Option<Box<Fake>>) {
    drop(fake);
}

#[unsafe(no_mangle)]
extern "C" fn inforce_fake_cache(fake: &Fake) -> Box<Handle> {
    Box::new(fake::cache(fake))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_fake_write_v2(
    fake: &Fake,
    request: Text,
    receipt: *mut Receipt,
    findings: *mut Findings,
    error: *mut Error,
) -> c_int {
    // SAFETY: the caller gives room for each, or null.
    unsafe { report(|| Ok(fake::write(fake, request.as_bytes())?), receipt, findings, error) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_fake_set(
    fake: &Fake,
    grant: Grant,
    held: bool,
    error: *mut Error,
) -> c_int {
    let write = || {
        let Question { subject, action, resource, .. } =
            question(&grant.0).map_err(|it| Failed::new(NOT_APPLIED, "bad_request", it.message))?;
        let change = if held { Fake::grant } else { Fake::revoke };
        Ok(change(fake, subject, action, resource)?)
    };
    // SAFETY: the caller gives room for an error, or null.
    unsafe { report(write, null_mut(), null_mut(), error) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_fake_refuse(
    fake: &Fake,
    reason: *const c_char,
    error: *mut Error,
) -> c_int {
    // SAFETY: the caller gives a C string, and room for an error or null.
    unsafe {
        status(|| fake::refuse(fake, &string(reason).unwrap_or_default().to_string_lossy()), error)
    }
}

#[unsafe(no_mangle)]
extern "C" fn inforce_fake_recover(fake: &Fake) {
    fake.recover();
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_fake_advance(fake: &Fake, ms: i64, error: *mut Error) -> c_int {
    // SAFETY: the caller gives room for an error, or null.
    unsafe { status(|| fake::advance(fake, ms), error) }
}

/// # Safety
/// `error` is null, or has room for one.
unsafe fn status(call: impl FnOnce() -> Result<(), Failure>, error: *mut Error) -> c_int {
    let Err(failure) = catch_panic(call) else { return OK };
    // SAFETY: as promised.
    unsafe { put(error, Error::new(failure.reason, &failure.message)) };
    failure.kind as c_int
}

impl From<Problem> for Failed {
    fn from(problem: Problem) -> Self {
        Self::of(problem.outcome, Some(problem.kind), problem.detail)
    }
}

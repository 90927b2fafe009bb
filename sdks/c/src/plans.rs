//! The functions of `include/inforce.h` for plans and links.

use std::ffi::{CString, c_char, c_int};
use std::ptr::null_mut;

use inforce_edge::{Began, Failure, Handle, catch_panic};

use crate::{Demand, Error, OK, Text, demanded, opened, put};

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_about(
    cache: Option<&Handle>,
    resource: Text,
    row: Text,
    error: *mut Error,
) -> Option<Box<Handle>> {
    let about = || {
        let resource = resource.get().ok_or_else(Failure::bad_name)?;
        cache.expect("a handle, not NULL").about(resource, row.as_bytes())
    };
    // SAFETY: the caller gives room for an error, or null.
    unsafe { opened(about, error) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_plan(
    cache: Option<&Handle>,
    question: Text,
    demand: Option<&Demand>,
    noted: Option<&mut [u64; 4]>,
    json: *mut *mut c_char,
    error: *mut Error,
) -> c_int {
    let mut began = noted.as_deref().map_or_else(Began::default, |&it| it.into());
    let planned = catch_panic(|| {
        let (at_least, wait) = demanded(demand)?;
        let cache = cache.expect("a handle, not NULL");
        inforce_edge::plan(cache, question.as_bytes(), at_least, wait, &mut began)
    });
    noted.into_iter().for_each(|noted| *noted = began.into());
    // SAFETY: the caller gives room for a pointer, and for an error or null.
    unsafe { hand_over(planned, json, error) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_render(
    plan: Text,
    rendering: Text,
    json: *mut *mut c_char,
    error: *mut Error,
) -> c_int {
    let rendered = catch_panic(|| inforce_edge::render(plan.as_bytes(), rendering.as_bytes()));
    // SAFETY: the caller gives room for a pointer, and for an error or null.
    unsafe { hand_over(rendered, json, error) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_free_json(json: *mut c_char) {
    if !json.is_null() {
        // SAFETY: `hand_over` made it with `into_raw`, and the caller frees it once.
        drop(unsafe { CString::from_raw(json) });
    }
}

/// # Safety
/// `json` has room for a pointer. `error` is null, or has room for one.
unsafe fn hand_over(
    outcome: Result<String, Failure>,
    json: *mut *mut c_char,
    error: *mut Error,
) -> c_int {
    // JSON escapes a NUL.
    let text = outcome.map(|text| CString::new(text).unwrap_or_default().into_raw());
    // SAFETY: as promised.
    unsafe {
        put(json, *text.as_ref().unwrap_or(&null_mut()));
        let Err(failure) = text else { return OK };
        put(error, Error::new(failure.reason, &failure.message));
        failure.kind as c_int
    }
}

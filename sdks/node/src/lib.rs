//! `inforce.node`, the native addon. Failures are return values, which `lib/cache.js` throws.

#![expect(unsafe_code, reason = "the edge where Node calls in")]

use std::mem::MaybeUninit;
use std::slice;

use inforce_edge::{Cache, Failure, GRACE, MAX_UNITS, Name, catch_panic, pack, question};
use napi::bindgen_prelude::{Either, External};
use napi::{JsString, JsValue, sys};
use napi_derive::napi;

/// What `lib/cache.js` makes an error from.
#[napi(object, object_from_js = false)]
pub struct Thrown {
    /// The name of its class.
    pub class: &'static str,
    /// A stable error code.
    pub reason: &'static str,
    /// A human-readable description.
    pub message: String,
}

/// A handle, which the garbage collector frees.
#[napi(catch_unwind)]
pub fn open(path: String) -> External<Cache> {
    External::new(Cache::open(path))
}

/// One packed decision. A double holds it exactly, up to position 2^52.
#[napi]
pub fn check(
    cache: &External<Cache>,
    subject: JsString,
    action: JsString,
    resource: JsString,
    at_least: Option<String>,
) -> Either<f64, Thrown> {
    returning(|| {
        let (mut names, mut allowed) = (<[Name; 3]>::default(), [false]);
        read_all(&[subject, action, resource], &mut names)?;
        let (questions, at_least) = ([question(&names)], at_least.as_deref());
        let position = inforce_edge::check(cache, &questions, &mut allowed, at_least, GRACE)?;
        Ok(pack(position, allowed[0]) as f64)
    })
}

/// A packed decision for each question.
#[napi]
pub fn check_many(
    cache: &External<Cache>,
    questions: Vec<(JsString, JsString, JsString)>,
    at_least: Option<String>,
) -> Either<Vec<f64>, Thrown> {
    returning(|| {
        let mut scratch = <[Name; 3]>::default();
        let names = questions.into_iter().map(|strings| {
            read_all(&strings.into(), &mut scratch)?;
            Ok(scratch.each_ref().map(|name| name.as_ref().to_owned()))
        });
        let names = names.collect::<Result<Vec<_>, Failure>>()?;
        let questions: Vec<_> = names.iter().map(question).collect();
        let (mut allowed, at_least) = (vec![false; questions.len()], at_least.as_deref());
        let position = inforce_edge::check(cache, &questions, &mut allowed, at_least, GRACE)?;
        Ok(allowed.into_iter().map(|allowed| pack(position, allowed) as f64).collect())
    })
}

fn read_all(strings: &[JsString; 3], names: &mut [Name; 3]) -> Result<(), Failure> {
    let all = strings.iter().zip(names).try_for_each(|(string, name)| read(string, name));
    all.ok_or_else(Failure::bad_name)
}

fn read(string: &JsString, name: &mut Name) -> Option<()> {
    // Node cuts a string short to fit, and adds a NUL. With room for one unit more than any name
    // has, what was cut short is still too long.
    const ROOM: usize = MAX_UNITS + 2;
    let mut buffer = MaybeUninit::<[u16; ROOM]>::uninit();
    let (string, units, mut length) = (string.value(), buffer.as_mut_ptr().cast(), 0);
    // SAFETY: the value belongs to this call. Node writes at most `ROOM` units, and says how many.
    let units = unsafe {
        let status =
            sys::napi_get_value_string_utf16(string.env, string.value, units, ROOM, &mut length);
        (status == sys::Status::napi_ok).then(|| slice::from_raw_parts(units, length))?
    };
    name.set(units)
}

fn returning<T>(call: impl FnOnce() -> Result<T, Failure>) -> Either<T, Thrown> {
    let thrown =
        |Failure { kind, reason, message }| Thrown { class: kind.class(), reason, message };
    catch_panic(call).map_or_else(|failure| Either::B(thrown(failure)), Either::A)
}

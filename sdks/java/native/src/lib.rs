//! The native methods of `inforce.Native`, which is their only caller.

#![expect(unsafe_code, reason = "the edge where Java calls in")]

mod env;
mod fake;
mod plans;

use inforce_edge::{Failure, Handle, Name, Options, check, open, pack, question};
use jni_sys::{jbooleanArray, jbyteArray, jclass, jint, jlong, jlongArray, jobjectArray, jstring};

use crate::env::Env;

/// The JVM keeps only 80 KiB of stack for native code, and ends if that is not enough. A check in a
/// store takes up to 96 KiB, and more if it asks a neighbour.
const STACK_BYTES: usize = 256 << 10;

/// Runs `work` on this stack if it has room, or else on a new one. So `work` must not call the JVM.
fn with_stack<T>(work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(STACK_BYTES, 4 * STACK_BYTES, work)
}

/// An empty array stands for a setting that was not given.
#[unsafe(no_mangle)]
extern "system" fn Java_inforce_Native_open(
    env: Env,
    _: jclass,
    path: jbyteArray,
    grace_ms: jint,
    fallback: jobjectArray,
    token: jbyteArray,
    ca_file: jbyteArray,
    timeout_ms: jint,
    decision_log: jbyteArray,
) -> jlong {
    env.throwing(|| {
        let given = |array| Some(env.bytes(array)).filter(|bytes| !bytes.is_empty());
        let file = |array| given(array).map(|bytes| inforce_edge::path(&bytes));
        let options = Options {
            path: file(path),
            grace_ms: grace_ms.cast_unsigned(),
            fallback: env.strings(fallback).ok_or_else(|| Failure::bad_setting("a bad URL"))?,
            token: given(token).map(|bytes| String::from_utf8_lossy(&bytes).into()),
            ca_file: file(ca_file),
            timeout_ms: timeout_ms.cast_unsigned(),
            decision_log: file(decision_log),
        };
        let cache = with_stack(|| open(options))?;
        Ok(Box::into_raw(Box::new(cache)) as jlong)
    })
}

#[unsafe(no_mangle)]
unsafe extern "system" fn Java_inforce_Native_store(
    env: Env,
    _: jclass,
    cache: jlong,
    store: jstring,
    model: jstring,
    given: jbyteArray,
) -> jlong {
    // SAFETY: `open` made it, and the caller keeps it reachable until we return.
    let cache = unsafe { &*(cache as *const Handle) };
    let name = |string| env.string(string).unwrap_or_default();
    env.throwing(|| {
        let model = (!model.is_null()).then(|| name(model));
        let store = name(store);
        let given = env.bytes(given);
        let handle = with_stack(|| cache.store(store, model, Some(&given)))?;
        Ok(Box::into_raw(Box::new(handle)) as jlong)
    })
}

#[unsafe(no_mangle)]
unsafe extern "system" fn Java_inforce_Native_forRequest(
    env: Env,
    _: jclass,
    cache: jlong,
) -> jlong {
    // SAFETY: `open` made it, and the caller keeps it reachable until we return.
    let cache = unsafe { &*(cache as *const Handle) };
    env.throwing(|| Ok(Box::into_raw(Box::new(with_stack(|| cache.for_request()))) as jlong))
}

#[unsafe(no_mangle)]
unsafe extern "system" fn Java_inforce_Native_close(_: Env, _: jclass, cache: jlong) {
    // SAFETY: `open` made it, and the cleaner calls this once, when no check can reach it.
    drop(unsafe { Box::from_raw(cache as *mut Handle) });
}

/// Returns a packed decision.
#[unsafe(no_mangle)]
unsafe extern "system" fn Java_inforce_Native_check(
    env: Env,
    _: jclass,
    cache: jlong,
    subject: jstring,
    action: jstring,
    resource: jstring,
    at_least: jstring,
    wait_ms: jint,
    began: jlongArray,
) -> jlong {
    // SAFETY: `open` made it, and the caller keeps it reachable until we return.
    let cache = unsafe { &*(cache as *const Handle) };
    env.throwing(|| {
        let mut names = <[Name; 3]>::default();
        let mut allowed = [false];
        for (string, name) in [subject, action, resource].into_iter().zip(&mut names) {
            env.read(string, name).ok_or_else(Failure::bad_name)?;
        }
        let at_least = token(env, at_least)?;
        let wait = wait_ms.cast_unsigned();
        let position = env.with_began(began, |began| {
            with_stack(|| {
                check(
                    cache,
                    &mut [question(&names)],
                    &mut allowed,
                    at_least.as_deref(),
                    wait,
                    began,
                )
            })
        })?;
        Ok(pack(position, allowed[0]) as jlong)
    })
}

/// Takes three names for each question, fills in `answers`, and returns the position.
#[unsafe(no_mangle)]
unsafe extern "system" fn Java_inforce_Native_checkMany(
    env: Env,
    _: jclass,
    cache: jlong,
    names: jobjectArray,
    at_least: jstring,
    wait_ms: jint,
    began: jlongArray,
    answers: jbooleanArray,
) -> jlong {
    // SAFETY: `open` made it, and the caller keeps it reachable until we return.
    let cache = unsafe { &*(cache as *const Handle) };
    env.throwing(|| {
        let names = env.strings(names).ok_or_else(Failure::bad_name)?;
        let mut questions: Vec<_> = names.as_chunks().0.iter().map(question).collect();
        let mut allowed = vec![false; questions.len()];
        let at_least = token(env, at_least)?;
        let wait = wait_ms.cast_unsigned();
        let position = env.with_began(began, |began| {
            with_stack(|| {
                check(cache, &mut questions, &mut allowed, at_least.as_deref(), wait, began)
            })
        })?;
        env.fill(answers, &allowed);
        Ok(position as jlong)
    })
}

fn token(env: Env, string: jstring) -> Result<Option<String>, Failure> {
    (!string.is_null()).then(|| env.string(string).ok_or_else(Failure::bad_token)).transpose()
}

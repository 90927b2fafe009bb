//! The native methods for plans and links, which cross as JSON.

use std::ptr::null_mut;

use inforce_edge::{Failure, Handle, plan, render};
use jni_sys::{jbyteArray, jclass, jint, jlong, jlongArray, jstring};

use crate::env::Env;
use crate::{token, with_stack};

#[unsafe(no_mangle)]
unsafe extern "system" fn Java_inforce_Native_about(
    env: Env,
    _: jclass,
    cache: jlong,
    resource: jstring,
    row: jbyteArray,
) -> jlong {
    // SAFETY: `open` made it, and the caller keeps it reachable until we return.
    let cache = unsafe { &*(cache as *const Handle) };
    env.throwing(|| {
        let resource = env.string(resource).ok_or_else(Failure::bad_name)?;
        let row = env.bytes(row);
        Ok(Box::into_raw(Box::new(with_stack(|| cache.about(&resource, &row))?)) as jlong)
    })
}

#[unsafe(no_mangle)]
unsafe extern "system" fn Java_inforce_Native_plan(
    env: Env,
    _: jclass,
    cache: jlong,
    question: jbyteArray,
    at_least: jstring,
    wait_ms: jint,
    began: jlongArray,
) -> jbyteArray {
    // SAFETY: `open` made it, and the caller keeps it reachable until we return.
    let cache = unsafe { &*(cache as *const Handle) };
    giving_json(env, || {
        let question = env.bytes(question);
        let at_least = token(env, at_least)?;
        env.with_began(began, |began| {
            with_stack(|| {
                plan(cache, &question, at_least.as_deref(), wait_ms.cast_unsigned(), began)
            })
        })
    })
}

#[unsafe(no_mangle)]
extern "system" fn Java_inforce_Native_render(
    env: Env,
    _: jclass,
    plan: jbyteArray,
    rendering: jbyteArray,
) -> jbyteArray {
    let [plan, rendering] = [plan, rendering].map(|it| env.bytes(it));
    giving_json(env, || with_stack(|| render(&plan, &rendering)))
}

fn giving_json(env: Env, call: impl FnOnce() -> Result<String, Failure>) -> jbyteArray {
    env.throwing(|| call().map(Some)).map_or(null_mut(), |json| env.array(json.as_bytes()))
}

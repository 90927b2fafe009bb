//! The native methods behind `inforce.Fake`.

use inforce_edge::fake::{self, Fake};
use jni_sys::{jbyteArray, jclass, jlong, jstring};

use crate::env::Env;
use crate::with_stack;

/// A fake's address, as a `long`. Only Java makes one, from what `fakeNew` returned.
#[derive(Clone, Copy)]
#[repr(transparent)]
struct Handle(jlong);

impl Handle {
    fn get(&self) -> &Fake {
        // SAFETY: `fakeNew` made it, and the caller keeps it reachable until we return.
        unsafe { &*(self.0 as *const Fake) }
    }
}

#[unsafe(no_mangle)]
extern "system" fn Java_inforce_Native_fakeNew(env: Env, _: jclass) -> jlong {
    env.throwing(|| Ok(Box::into_raw(Box::new(with_stack(fake::new)?)) as jlong))
}

#[unsafe(no_mangle)]
unsafe extern "system" fn Java_inforce_Native_fakeFree(_: Env, _: jclass, fake: Handle) {
    // SAFETY: `fakeNew` made it, and the cleaner calls this once, when no method can reach it.
    drop(unsafe { Box::from_raw(fake.0 as *mut Fake) });
}

#[unsafe(no_mangle)]
extern "system" fn Java_inforce_Native_fakeCache(_: Env, _: jclass, fake: Handle) -> jlong {
    Box::into_raw(Box::new(fake::cache(fake.get()))) as jlong
}

#[unsafe(no_mangle)]
extern "system" fn Java_inforce_Native_fakePost(
    env: Env,
    _: jclass,
    fake: Handle,
    request: jbyteArray,
) -> jbyteArray {
    env.throwing(|| {
        let request = env.bytes(request);
        Ok(env.array(with_stack(|| fake::post(fake.get(), &request)).as_bytes()))
    })
}

#[unsafe(no_mangle)]
extern "system" fn Java_inforce_Native_fakeRefuse(
    env: Env,
    _: jclass,
    fake: Handle,
    reason: jstring,
) {
    env.throwing(|| fake::refuse(fake.get(), &env.string(reason).unwrap_or_default()));
}

#[unsafe(no_mangle)]
extern "system" fn Java_inforce_Native_fakeRecover(_: Env, _: jclass, fake: Handle) {
    fake.get().recover();
}

#[unsafe(no_mangle)]
extern "system" fn Java_inforce_Native_fakeAdvance(env: Env, _: jclass, fake: Handle, ms: jlong) {
    env.throwing(|| with_stack(|| fake::advance(fake.get(), ms)));
}

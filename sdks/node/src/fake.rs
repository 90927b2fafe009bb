//! The native half of `lib/fake.js`. `inforce_edge::fake` describes each function.

#![expect(missing_docs, reason = "they are described there")]

use std::sync::Arc;

use inforce_edge::Handle;
use inforce_edge::fake::{self, Fake};
use napi::bindgen_prelude::{Either, External};
use napi_derive::napi;

use crate::{Thrown, returning};

#[napi]
pub fn fake_new() -> Either<External<Fake>, Thrown> {
    returning(|| fake::new().map(External::new))
}

#[napi]
pub fn fake_cache(fake: &External<Fake>) -> External<Arc<Handle>> {
    External::new(Arc::new(fake::cache(fake)))
}

#[napi]
pub fn fake_post(fake: &External<Fake>, request: String) -> Either<String, Thrown> {
    returning(|| Ok(fake::post(fake, request.as_bytes())))
}

#[napi]
pub fn fake_refuse(fake: &External<Fake>, reason: String) -> Either<(), Thrown> {
    returning(|| fake::refuse(fake, &reason))
}

#[napi]
pub fn fake_recover(fake: &External<Fake>) {
    fake.recover();
}

#[napi]
pub fn fake_advance(fake: &External<Fake>, ms: i64) -> Either<(), Thrown> {
    returning(|| fake::advance(fake, ms))
}

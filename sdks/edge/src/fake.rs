//! The fake, in the terms that every binding has: JSON, error codes and milliseconds.
//!
//! Each SDK sends it the very bytes that it would send to a node, and reads the reply as a node's.

use std::time::Duration;

pub use inforce_fake::Fake;
use inforce_fake::{ChangesReply, Problem, Reason};
use inforce_worker::Refusal;
use serde_json::json;

use crate::{Failure, Handle, Kind};

/// An empty fake.
pub fn new() -> Result<Fake, Failure> {
    Fake::new().map_err(internal)
}

/// A handle on its cache.
pub fn cache(fake: &Fake) -> Handle {
    fake.cache().into()
}

/// Takes the body of `POST /v1/changes`.
pub fn write(fake: &Fake, request: &[u8]) -> Result<ChangesReply, Problem> {
    fake.write(&serde_json::from_slice(request)?)
}

/// The same, returning the body of the reply. Only a problem has an `outcome`.
pub fn post(fake: &Fake, request: &[u8]) -> String {
    write(fake, request).map_or_else(|problem| json!(problem), |reply| json!(reply)).to_string()
}

/// Makes checks refuse with this error code.
pub fn refuse(fake: &Fake, code: &str) -> Result<(), Failure> {
    let code_of = |reason| Refusal::Lapsed(reason).code();
    let reason = Reason::ALL.into_iter().find(|&reason| code_of(reason) == code);
    reason.map(|reason| fake.refuse(reason)).ok_or_else(|| {
        Failure::bad_setting(format!("the reason must be one of {:?}", Reason::ALL.map(code_of)))
    })
}

/// Puts the fake's clock ahead.
pub fn advance(fake: &Fake, ms: i64) -> Result<(), Failure> {
    let ms = ms.try_into().map_err(|_| Failure::bad_setting("a clock cannot be put back"))?;
    fake.advance(Duration::from_millis(ms)).map_err(internal)
}

fn internal(problem: Problem) -> Failure {
    Failure { kind: Kind::Internal, reason: "internal", message: problem.detail }
}

//! A request's age, by which a retry that comes too late is told from a new request.

use std::time::Duration;

use crate::{Problem, ProblemKind};

/// The header that gives the whole seconds since the first attempt under a request's idempotency key.
pub const AGE_HEADER: &str = "inforce-age";

/// From this age on, a request's idempotency key may have been forgotten.
pub const MAX_AGE: Duration = Duration::from_secs(3_600);

/// Refuses a request that is too old to be told from a new one.
pub fn check_age(age: Duration) -> Result<(), Problem> {
    let detail = "this request was first sent over 1 hour ago, so its id may have been forgotten: \
                  look for the id in the audit trail, and use a new one if the change is still wanted";
    (age < MAX_AGE).then_some(()).ok_or_else(|| Problem::unknown(ProblemKind::Gone, detail))
}

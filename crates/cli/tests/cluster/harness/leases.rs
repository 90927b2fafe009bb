//! The two kinds of run: with adaptive leases, which users get, or with fixed ones.
//!
//! Leases are adaptive unless the environment has `INFORCE_TEST_LEASES=fixed`.

use std::env;
use std::time::Duration;

use inforce_api::WriteReply;
use inforce_protocol::{ClockSetting, LeaseLength};

/// The length of a fixed lease: long enough that a busy machine does not make a healthy server
/// refuse. Adaptive leases are usually far shorter.
pub(crate) const LEASE: Duration = Duration::from_secs(1);

pub(crate) fn leases_are_fixed() -> bool {
    match env::var("INFORCE_TEST_LEASES").as_deref() {
        Ok("fixed") => true,
        Ok("adaptive") | Err(env::VarError::NotPresent) => false,
        other => panic!("INFORCE_TEST_LEASES must be adaptive or fixed, not {other:?}"),
    }
}

/// `length` in a run with fixed leases, and otherwise the default.
pub(crate) fn lease_if_fixed(length: Duration) -> Option<LeaseLength> {
    leases_are_fixed().then(|| length.try_into().unwrap())
}

/// Asserts that a write counted each cache once: so many that are `healthy`, and so many that have
/// `failed`. An adaptive lease is so short that a busy machine may have fenced a healthy one too.
#[track_caller]
pub(crate) fn assert_counted(reply: &WriteReply, healthy: u32, failed: u32) {
    let stalled = if leases_are_fixed() { 0 } else { healthy.saturating_sub(reply.caches) };
    assert_eq!((reply.caches, reply.fenced), (healthy - stalled, failed + stalled));
}

/// The flag that gives a command's caches this run's leases.
pub(crate) fn lease_flag() -> String {
    if leases_are_fixed() { format!("--lease {}ms", LEASE.as_millis()) } else { String::new() }
}

/// This run's `--clock`, which is steady unless the environment has another `INFORCE_CLOCK`.
pub(crate) fn clock() -> ClockSetting {
    env::var(ClockSetting::VARIABLE).map_or(ClockSetting::Steady, |it| it.parse().unwrap())
}

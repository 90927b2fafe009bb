//! The two kinds of run: with adaptive leases, which users get, or with fixed ones.
//!
//! Leases are adaptive unless the environment has `INFORCE_TEST_LEASES=fixed`. `cargo xtask test`
//! runs a test again with fixed leases only if its first run says that they matter: the test has
//! asked which kind it has, or its cluster had a server or a relay.

use std::cell::Cell;
use std::env;
use std::io::{self, Write};
use std::sync::Once;
use std::time::Duration;

use inforce_api::WriteReply;
use inforce_protocol::{ClockSetting, LeaseLength};

/// The length of a fixed lease: long enough that a busy machine does not make a healthy server
/// refuse. Adaptive leases are usually far shorter.
pub(crate) const LEASE: Duration = Duration::from_secs(1);

pub(crate) fn leases_are_fixed() -> bool {
    leases_matter();
    default_lease().is_some()
}

/// Asks `cargo xtask test` for a second run. `println!` would be captured.
#[expect(clippy::disallowed_methods, reason = "this is the test speaking, and it prints no name")]
pub(super) fn leases_matter() {
    static SAID: Once = Once::new();
    if env::var("INFORCE_TEST_LEASES").is_ok_and(|it| it == "adaptive") {
        SAID.call_once(|| _ = writeln!(io::stdout(), "the kind of lease matters"));
    }
}

/// The lease of a cluster's servers in this run. Whoever has servers calls [`leases_matter`].
pub(super) fn default_lease() -> Option<LeaseLength> {
    match env::var("INFORCE_TEST_LEASES").as_deref() {
        Ok("fixed") => Some(LEASE.try_into().unwrap()),
        Ok("adaptive") | Err(env::VarError::NotPresent) => None,
        other => panic!("INFORCE_TEST_LEASES must be adaptive or fixed, not {other:?}"),
    }
}

/// `length` in a run with fixed leases, and otherwise the default.
pub(crate) fn lease_if_fixed(length: Duration) -> Option<LeaseLength> {
    leases_are_fixed().then(|| length.try_into().unwrap())
}

/// The writes of one play of a scene that have fenced a healthy cache.
#[derive(Default)]
pub(crate) struct Counts(Cell<u32>);

impl Counts {
    /// Expects a write to have counted so many caches that are `healthy`, and so many that have `failed`.
    #[track_caller]
    pub(crate) fn expect(&self, reply: &WriteReply, healthy: u32, failed: u32) {
        let stalled = if leases_are_fixed() { 0 } else { healthy.saturating_sub(reply.caches) };
        assert_eq!((reply.caches, reply.fenced), (healthy - stalled, failed + stalled));
        self.0.set(self.0.get() + stalled.min(1));
    }
}

/// Demands exact counts of a scene. An adaptive lease is so short that a busy machine may fence a
/// healthy cache, so it gets up to 3 plays. Whatever else it asserts must hold in each.
pub(crate) async fn with_exact_counts(mut scene: impl AsyncFnMut(&Counts)) {
    for _ in 0..3 {
        let counts = Counts::default();
        scene(&counts).await;
        if counts.0.get() == 0 {
            return;
        }
        println!("a write fenced a healthy cache");
    }
    panic!("a write fenced a healthy cache in each of 3 plays");
}

/// The flag that gives a command's caches this run's leases.
pub(crate) fn lease_flag() -> String {
    if leases_are_fixed() { format!("--lease {}ms", LEASE.as_millis()) } else { String::new() }
}

/// This run's `--clock`, which is steady unless the environment has another `INFORCE_CLOCK`.
pub(crate) fn clock() -> ClockSetting {
    env::var(ClockSetting::VARIABLE).map_or(ClockSetting::Steady, |it| it.parse().unwrap())
}

//! The times that several parts of the policy share. journal/lease-tree.md has the reasons.

use std::time::Duration;

use crate::{ASKS_WITHIN, MAX_LEASE};

/// The shortest lease, and so what a silent server costs a write in a healthy fleet.
pub(crate) const SHORTEST_LEASE: Duration = Duration::from_millis(25);

/// The most that a relay grants a cache, unless its operator, its own round or most servers need more.
pub const DEFAULT_LONGEST_LEASE: Duration = Duration::from_millis(100);

/// T7: the time for which its request was held makes no cache's lease longer than this.
pub(crate) const LONGEST_WITH_TIME_HELD: Duration = DEFAULT_LONGEST_LEASE.saturating_add(HEARTBEAT);

/// A cache on the shortest lease has a turn at least this often.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(10);

/// A relay's thread looks this often at what its caches need.
pub(crate) const REVIEW_EVERY: Duration = Duration::from_millis(50);

/// A relay without caches asks each node for an empty lease this often, and so knows that it could serve.
pub(crate) const RELAY_PROBES_EVERY: Duration = Duration::from_millis(250);

/// A cache asks each relay that it has not heard for this long. It may hold another history by now (H4).
pub(crate) const CACHE_PROBES_EVERY: Duration = Duration::from_secs(1);

/// A holder that has not been heard for this long no longer has a say in what is due or usual.
pub(crate) const LATELY: Duration = Duration::from_secs(2);

/// A link that has brought no reply for this long could not bring a usable one.
pub(crate) const REDIAL_AFTER: Duration = MAX_LEASE;

/// How long a silent holder is still listed, and its caches counted as fenced out.
pub(crate) const REMEMBER_SILENT: Duration = Duration::from_secs(600);

/// For this long after a holder has left, its requests are taken to be older than its leaving.
pub(crate) const LEFT_FOR: Duration = Duration::from_millis(500);

// H4: a link that has died silently is asked, and then replaced.
const _: () = {
    assert!(RELAY_PROBES_EVERY.as_millis() <= CACHE_PROBES_EVERY.as_millis());
    assert!(CACHE_PROBES_EVERY.as_millis() + REDIAL_AFTER.as_millis() < ASKS_WITHIN.as_millis());
};

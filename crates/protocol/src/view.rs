//! Caches and relays as `status` shows them. Nothing is decided by this.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::book::Account;
use crate::timeline::Timeline;
use crate::{CacheName, ClockTrust, Incarnation, Moment, Position, RelayId, SiteName, Summary};

/// A holder is named as delaying writes once one has waited this long for it. That must be well
/// within the shortest lease, or a frozen server would lapse without ever being named.
const NOTICEABLE_DELAY: Duration = Duration::from_millis(12);

/// One cache, as a relay sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheView {
    /// The server that it runs on.
    pub name: CacheName,
    /// Which of that server's caches it is.
    pub incarnation: Incarnation,
    /// What it has reported.
    pub applied: Position,
    /// Whether it answers, and whether writes wait for it.
    pub standing: Standing,
    /// Whether it has had no lease that it could use for longer than a check waits.
    pub refusing: bool,
    /// How long its leases last from its latest renewal.
    pub lease: Duration,
    /// Until the last of them runs out.
    pub lease_left: Duration,
    /// Since anything was heard of it.
    pub silent_for: Duration,
    /// The clock that its checks go by.
    pub clock: ClockTrust,
    /// Whether it last said that this relay is its home. If not, it only has a lease left from it.
    pub is_home: bool,
}

impl CacheView {
    /// One view of each cache among those of several relays, each with a tag: that of its home, and
    /// of the home that has heard it last. A lease from any of them may be what a write waits for.
    pub fn merge<T>(mut views: Vec<(Self, T)>) -> Vec<(Self, T)> {
        views.sort_by_key(|(it, _)| (it.name, it.incarnation, !it.is_home, it.silent_for));
        views.dedup_by(|(other, _), (kept, _)| {
            let is_same = (other.name, other.incarnation) == (kept.name, kept.incarnation);
            if is_same {
                kept.lease_left = kept.lease_left.max(other.lease_left);
                kept.lease = kept.lease.max(other.lease_left);
                if other.standing == Standing::Delaying {
                    kept.standing = Standing::Delaying;
                }
            }
            is_same
        });
        views
    }
}

/// One relay, as a node sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayView {
    /// Who it is.
    pub id: RelayId,
    /// Its site, unless it runs inside a node.
    pub site: Option<SiteName>,
    /// What it has reported.
    pub applied: Position,
    /// Whether writes wait for it. A relay without caches holds no lease, and is current while it is heard.
    pub standing: Standing,
    /// How long this node's leases to it last from the latest renewal.
    pub lease: Duration,
    /// Until the last of this node's leases to it runs out.
    pub lease_left: Duration,
    /// Since anything was heard of it.
    pub silent_for: Duration,
    /// Whether it has a link to this node.
    pub is_linked: bool,
    /// What it last said of its caches.
    pub summary: Option<Summary>,
}

/// Where a holder stands with one grantor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It renews, and no write waits for it.
    Current,
    /// It holds a lease and is late, so writes are waiting for it.
    Delaying,
    /// It holds no lease, and is not renewing.
    Lapsed,
}

impl Standing {
    /// `log` is the grantor's own progress. The fleet's will not do: when a whole rack stalls nobody
    /// is late by it, and that is just when an operator wants to know who writes wait for. A write is
    /// expected to wait for `usual` anyway.
    pub(crate) fn of(
        now: Moment,
        account: &Account,
        log: &Timeline,
        usual: Duration,
        is_renewing: bool,
    ) -> Self {
        let due = Self::due(now, log, usual);
        match account.may_answer_from(now) {
            Some(lowest) if lowest < due => Self::Delaying,
            Some(_) => Self::Current,
            None if is_renewing => Self::Current,
            None => Self::Lapsed,
        }
    }

    /// The position that a holder is late without.
    pub(crate) fn due(now: Moment, log: &Timeline, usual: Duration) -> Position {
        log.ago(now, NOTICEABLE_DELAY + usual)
    }
}

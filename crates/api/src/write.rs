//! `POST /v1/changes`: a batch of changes, and the reply that says it is in force.

use std::collections::BTreeSet;

use inforce_protocol::{Position, Token};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::{
    Change, ChangesReply, Delay, Precondition, Problem, Reason, RequestId, Safeguard, bounded,
};

/// The most changes in one request.
pub const MAX_CHANGES: usize = 250_000;

/// The most actions that all the `define_role` changes of one request may list. Each costs the log
/// nearly as much as a grant does, and 64 MiB would hold 16 million.
pub const MAX_LISTED_ACTIONS: usize = 250_000;

/// The most preconditions in one request.
pub const MAX_PRECONDITIONS: usize = 10_000;

/// The largest body of a request.
pub const MAX_REQUEST_BYTES: usize = 64 << 20;

/// Changes that apply in order, all at one position or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WriteRequest {
    /// The idempotency key. A repeat by the same sender within 1 hour returns the first position and applies nothing.
    pub id: RequestId,
    /// Kept in the audit trail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// If any of these fails, nothing changes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "bounded::list::<MAX_PRECONDITIONS, _, _>")]
    #[schema(max_items = 10_000)]
    pub preconditions: Vec<Precondition>,
    /// Mistakes for which the whole request is refused, with a 409 of that type.
    /// `lifts_lockout` applies without being listed here.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub refuse: BTreeSet<Safeguard>,
    /// Safeguards that are not to apply by default, because the request means what they refuse.
    /// With `lifts_lockout`, lifting a block does not spoil the verdict either.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub waive: BTreeSet<Safeguard>,
    /// Applies nothing and uses up no id, but gives the receipt or the refusal that the request would.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dry_run: bool,
    /// The changes. With none, the reply says that everything before it is in force.
    #[serde(deserialize_with = "changes")]
    #[schema(max_items = 250_000)]
    pub changes: Vec<Change>,
}

fn changes<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Change>, D::Error> {
    let mut listed = 0;
    bounded::checked_list::<MAX_CHANGES, _, _>(from, |change: &Change| {
        listed += change.listed_actions();
        (listed > MAX_LISTED_ACTIONS)
            .then(|| format!("the roles of one request may list {MAX_LISTED_ACTIONS} actions"))
    })
}

impl WriteRequest {
    /// Its changes and the actions that they list, which together measure the work of applying it.
    pub fn weight(&self) -> usize {
        self.changes.iter().map(|change| 1 + change.listed_actions()).sum()
    }

    /// The safeguards that it is held to. The log lists them, so no entry's outcome depends on a default.
    ///
    /// `unknown_subject` is no default, since one stale name would refuse a batch of lock-outs.
    /// The verdict reports such a name.
    pub fn safeguards(&self) -> Vec<Safeguard> {
        let default = Some(Safeguard::LiftsLockout)
            .filter(|it| !self.waive.contains(it) && !self.refuse.contains(it));
        self.refuse.iter().copied().chain(default).collect()
    }

    /// Whether it says that it means to lift blocks and lock-outs.
    pub fn lets_in(&self) -> bool {
        !self.safeguards().contains(&Safeguard::LiftsLockout)
    }

    /// A request with no preconditions, under a fresh idempotency key.
    pub fn new(changes: Vec<Change>) -> Self {
        Self {
            id: RequestId::random(),
            reason: None,
            preconditions: Vec::new(),
            refuse: BTreeSet::new(),
            waive: BTreeSet::new(),
            dry_run: false,
            changes,
        }
    }
}

/// The changes are in force: every check that starts from now on reflects them, or is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WriteReply {
    /// The changes' place in the log.
    pub position: Position,
    /// What a check can demand with `at_least`.
    #[schema(value_type = String)]
    pub token: Token,
    /// The time from the request's arrival until it was in force.
    pub waited_ms: u64,
    /// An estimate of the caches that have applied the changes. While relays fail, it can be too high
    /// or too low. `GET /v1/status` lists the caches by name.
    pub caches: u32,
    /// An estimate, likewise, of those that have not, and refuse every check until they have.
    pub fenced: u32,
}

/// `POST /v1/changes/follow`: how far a write has got. `InForce` or `Failed` comes last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum Stage {
    /// It is on its way into the log.
    Committing,
    /// It is durable, but some servers may still answer from before it.
    Committed(Spread),
    /// It has succeeded.
    InForce(Box<ChangesReply>),
    /// It has not, and the problem says whether it may have been applied.
    Failed(Problem),
}

/// How far a committed position has spread through the caches, as one node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Spread {
    /// The position.
    pub position: Position,
    /// The caches that have applied it.
    pub confirmed: usize,
    /// Those that have not, and hold no lease.
    pub fenced: usize,
    /// Those that have not, and still hold one.
    pub waiting: usize,
    /// The first few of those, by name.
    pub waiting_for: Vec<Delay>,
}

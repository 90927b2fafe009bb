//! The reply of `GET /v1/paths`: every way in which a grant reaches a check, and who made each link.

use inforce_protocol::Position;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Explanation, FactKind, Name, Reason};

/// The most paths in one reply.
pub const MAX_PATHS: usize = 50;

/// `GET /v1/paths`. To end the access, every path must lose a link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Paths {
    /// The decision, as `/v1/explain` gives it.
    #[serde(flatten)]
    pub explanation: Explanation,
    /// Up to 50, those through the fewest groups first. Each lists its memberships from the subject
    /// up, the grant, its roles from the action up, and its parents from the resource up.
    /// A suspension outweighs them all.
    pub paths: Vec<Vec<Link>>,
    /// A bound ended the search, so there may be more paths.
    pub truncated: bool,
}

/// One fact of a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Link {
    /// What kind of fact it is.
    pub fact: FactKind,
    /// The names in it, in the order that [`FactKind`] gives.
    pub names: Vec<Name>,
    /// When a grant will be revoked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
    /// Absent if that entry has been trimmed, or 1 s of searching the trail did not find it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub added: Option<Provenance>,
}

/// The audit entry that last made a fact true. A change of a grant's expiry does not count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Provenance {
    /// Its place in the log.
    pub position: Position,
    /// When, by the leader's clock.
    pub time: Timestamp,
    /// The administrator.
    pub actor: Name,
    /// The administrator's reason.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
}

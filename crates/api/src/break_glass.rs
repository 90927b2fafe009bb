//! `/v1/break-glass`: emergency access that people give themselves, and its review.

use inforce_protocol::Position;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{EmergencyAccess, Name, PageSize, Reason, RequestId, StoreName, WriteReply};

/// Whoever is allowed this prefix and an action, on a resource, may break the glass for that action.
pub const BREAK_GLASS_PREFIX: &str = "break-glass:";

/// How long emergency access lasts, unless the request says.
pub const DEFAULT_BREAK_GLASS_SECONDS: u32 = 3_600;

/// The longest that emergency access can last.
pub const MAX_BREAK_GLASS_SECONDS: u32 = 4 * 3_600;

/// `POST /v1/break-glass`. It has no subject: the access is always the sender's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BreakGlassRequest {
    /// The idempotency key. A repeat applies nothing, so a late retry cannot undo a revocation.
    pub id: RequestId,
    /// What you need to do.
    pub action: Name,
    /// What you need to do it to.
    pub resource: Name,
    /// The store in which the application checks. Without it, the one store whose newest model has
    /// that relation for the object's type. If none has, the access is a grant.
    pub store: Option<StoreName>,
    /// In a store, the relation of the tuple to write, if that is not the `action`.
    pub via: Option<Name>,
    /// Why, for the reviewer. It cannot be blank.
    pub reason: Reason,
    /// For how long, from the request's own position. 1 hour, unless given.
    #[schema(minimum = 1, maximum = 14_400)]
    pub seconds: Option<u32>,
}

/// The emergency access is in force. The reply is the same if you had the access already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BreakGlassReply {
    /// Where it was decided, and how long it took.
    #[serde(flatten)]
    pub write: WriteReply,
    /// The store whose checks allow it. Null if checks of grants do.
    pub store: Option<StoreName>,
    /// When it ends. A longer grant or tuple of your own stays as it is.
    pub expires_at: Timestamp,
}

/// `GET /v1/break-glass`: the review list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReviewQuery {
    /// Lists those that have been reviewed, instead of those that wait.
    pub reviewed: bool,
    /// The `next` of the page before.
    pub after: Option<Position>,
    /// The most accesses on the page: 1 to 10,000.
    #[param(value_type = Option<u32>, default = 100)]
    pub limit: PageSize,
}

/// A page of the review list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReviewPage {
    /// The newest first.
    pub accesses: Vec<EmergencyAccess>,
    /// Pass this as `after` for the next page. The last page has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<Position>,
}

/// `POST /v1/break-glass/reviews`. It is idempotent, and so needs no key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReviewRequest {
    /// The position of the emergency access.
    pub position: Position,
    /// Whether the access should not have been taken.
    #[serde(default)]
    pub unjustified: bool,
    /// What the reviewer found.
    pub note: Option<Reason>,
}

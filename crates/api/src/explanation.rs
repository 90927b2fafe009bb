//! The reply of `GET /v1/explain`: why a check is allowed or denied.

use inforce_protocol::Position;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{HeldGrant, Name, Verdict};

/// `GET /v1/explain`: why is this check allowed or denied?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The position that this is as of.
    #[schema(value_type = u64)]
    pub position: Position,
    /// What a check at that position answers.
    pub decision: Verdict,
    /// Why.
    pub because: Because,
}

/// The reason for a decision. No list here repeats the name that it starts from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Because {
    /// A grant reaches the subject.
    Granted {
        /// The grant.
        grant: HeldGrant,
        /// The chain of groups from the subject up to the grant's.
        groups: Vec<Name>,
        /// The chain of roles from the action up to the grant's.
        roles: Vec<Name>,
        /// The chain of parents from the resource up to the grant's.
        parents: Vec<Name>,
    },
    /// The subject is locked out, whatever it holds.
    Suspended {
        /// The subject itself, or one of its groups.
        suspended: Name,
        /// The chain of groups from the subject up to that one.
        groups: Vec<Name>,
    },
    /// No grant reaches the subject. The lists say where one was looked for.
    NotGranted {
        /// Every group that the subject is in.
        groups: Vec<Name>,
        /// Every role that includes the action.
        roles: Vec<Name>,
        /// Everything that the resource is under.
        parents: Vec<Name>,
    },
}

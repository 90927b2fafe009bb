//! `/v1/servers`: the tokens by which servers enrol, and their revocation.

use std::collections::BTreeMap;

use inforce_protocol::CacheName;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Reason, bounded};

/// The most servers in one request for tokens.
pub const MAX_SERVERS: usize = 2_000;

/// `POST /v1/servers/tokens`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EnrolmentRequest {
    /// Their names: lowercase letters, digits and inner hyphens.
    #[serde(deserialize_with = "bounded::list::<MAX_SERVERS, _, _>")]
    #[schema(max_items = 2000)]
    pub servers: Vec<CacheName>,
    /// When the tokens stop working: within 7 days.
    pub expires_at: Timestamp,
    /// Whether the servers may have holds, and so make revocations wait.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub holds: bool,
    /// Kept in the audit trail.
    pub reason: Option<Reason>,
}

/// New enrolment tokens. It has no `Debug`, so that it cannot end up in a log.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct EnrolmentTokens {
    /// For each server's name. They are shown this once.
    #[schema(value_type = BTreeMap<String, String>)]
    pub tokens: BTreeMap<CacheName, String>,
}

/// `POST /v1/servers/strike-off`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StrikeOffRequest {
    /// The missing server.
    pub server: CacheName,
    /// Kept in the audit trail.
    pub reason: Option<Reason>,
}

/// `POST /v1/servers/revocations`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeServerRequest {
    /// Its name.
    pub server: CacheName,
    /// Kept in the audit trail.
    pub reason: Option<Reason>,
}

//! Named administrators, their rights and their tokens.

use inforce_protocol::Position;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Name, Reason, RequestId, bounded};

/// The most resources that one administrator's right to change may be limited to.
pub const MAX_SCOPES: usize = 100;

/// What an administrator may do. Every administrator may see the cluster's status.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Rights {
    /// Ask questions, export, watch, and read the audit trail.
    pub read: bool,
    /// Make any change.
    pub change: bool,
    /// Grant, revoke and move things on these resources and below them, and nothing else.
    #[serde(deserialize_with = "bounded::list::<MAX_SCOPES, _, _>")]
    #[schema(max_items = 100)]
    pub change_under: Vec<Name>,
    /// Appoint and dismiss administrators, oneself included, and trim the audit trail.
    pub operate: bool,
    /// Keep users and groups through SCIM, as an identity provider does.
    pub provision: bool,
}

/// `GET /v1/whoami`: a named administrator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Administrator {
    /// The actor of their changes in the audit trail.
    pub name: Name,
    /// What they may do.
    pub rights: Rights,
    /// Their API tokens. One who signs in through the identity provider needs none.
    pub tokens: Vec<ApiToken>,
}

/// What is known of an API token. The token itself is not kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApiToken {
    /// The position that it was issued at, which the token spells out.
    #[schema(value_type = u64)]
    pub id: Position,
    /// When it stops working.
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
    /// Who issued it, then who issued the token that they did that with, and so on. Dismissing any
    /// of them ends it. Empty if it was issued before issuers were recorded.
    #[serde(default)]
    pub issued_by: Vec<Name>,
}

/// `GET /v1/administrators`: everyone but root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Administrators {
    /// Sorted by name.
    pub administrators: Vec<Administrator>,
}

/// `POST /v1/administrators`: one change to who may administer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RightsRequest {
    /// The same id again applies nothing, so a late retry cannot undo a dismissal.
    pub id: RequestId,
    /// Kept in the audit trail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// The change.
    pub change: RightsChange,
}

/// A change to who may administer. No write of theirs at a later position escapes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum RightsChange {
    /// Gives `name` exactly these `rights`.
    Appoint { name: Name, rights: Rights },
    /// Takes all rights and tokens from `name`, and ends every token with `name` in its `issued_by`.
    Dismiss { name: Name },
    /// Stops the token of `name` that has this `id` from working.
    RevokeToken {
        name: Name,
        #[schema(value_type = u64)]
        id: Position,
    },
}

/// `POST /v1/tokens`: a new API token. It needs no id: a token whose reply was lost is known to
/// nobody, and expires like any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// The administrator that it stands for.
    pub name: Name,
    /// When it stops working.
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
    /// Kept in the audit trail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
}

/// `POST /v1/certificates/revocations`. It needs no id, since revoking twice changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeCertificateRequest {
    /// The certificate, in PEM.
    pub certificate: String,
    /// Kept in the audit trail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
}

/// A new API token. It has no `Debug`, so that it cannot end up in a log.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct TokenReply {
    /// What to revoke it by.
    #[schema(value_type = u64)]
    pub id: Position,
    /// The bearer token, shown this once.
    pub token: String,
}

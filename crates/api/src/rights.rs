//! Named administrators, their rights and their tokens.

use inforce_protocol::{CacheName, Position};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiToken, Name, Reason, RequestId, Rights, RightsChange, StoreName};

/// The most resources that one administrator's right to change may be limited to.
pub const MAX_SCOPES: usize = 100;

impl Rights {
    /// The stores that are all that their holder may learn of, if they own some and lack `read`.
    pub fn confinement(&self) -> Option<&[StoreName]> {
        (!self.read && !self.own_stores.is_empty()).then_some(&self.own_stores)
    }

    /// Whether they allow some changes even without `change`.
    pub fn has_scope(&self) -> bool {
        !self.change_under.is_empty() || !self.own_stores.is_empty()
    }
}

/// `GET /v1/whoami`: a named administrator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Administrator {
    /// The actor of their changes in the audit trail.
    pub name: Name,
    /// What they may do.
    pub rights: Rights,
    /// Who they are in the directory. If nothing says so, they have no rights once the provider has
    /// deactivated or deleted anybody.
    pub directory: Option<crate::InDirectory>,
    /// Their API tokens. One who signs in through the identity provider needs none.
    pub tokens: Vec<ApiToken>,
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
    /// The idempotency key. A repeat applies nothing, so a late retry cannot undo a dismissal.
    pub id: RequestId,
    /// Kept in the audit trail.
    pub reason: Option<Reason>,
    /// The change.
    pub change: RightsChange,
}

/// `POST /v1/tokens`: a new API token. It needs no idempotency key: a token whose reply was lost is
/// known to nobody, and expires like any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// The administrator that it stands for.
    pub name: Name,
    /// When it stops working.
    pub expires_at: Timestamp,
    /// Kept in the audit trail.
    pub reason: Option<Reason>,
}

/// `POST /v1/certificates/revocations`. It is idempotent, and so needs no key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeCertificateRequest {
    /// The certificate, in PEM.
    pub certificate: String,
    /// Kept in the audit trail.
    pub reason: Option<Reason>,
}

/// `GET /v1/servers`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EnrolledServers {
    /// Those that have enrolled and have not been revoked by name, whether or not they run.
    pub servers: Vec<CacheName>,
}

/// A new API token. It has no `Debug`, so that it cannot end up in a log.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct TokenReply {
    /// What to revoke it by.
    pub id: Position,
    /// The bearer token, shown this once.
    pub token: String,
}

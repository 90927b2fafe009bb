//! `/v1/servers/scopes`: which stores a server or a relay holds.

use inforce_protocol::{CacheName, RelayName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{MAX_SERVERS, Reason, RequestId, StoreName, bounded};

/// The most stores in one scope.
pub const MAX_STORES_IN_SCOPE: usize = 500;

/// What a scoped server holds, besides what lock-outs need. The log stores this type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ScopeSpec {
    /// By id or name. The scope keeps their ids, so a later store of the same name is not in it.
    #[serde(deserialize_with = "bounded::list::<MAX_STORES_IN_SCOPE, _, _>")]
    #[schema(max_items = 500)]
    pub stores: Vec<StoreName>,
    /// Whether it holds the plain grants too.
    pub grants: bool,
}

/// `POST /v1/servers/scopes`. It has either a `scope`, or `everything`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScopeRequest {
    /// The idempotency key. A repeat applies nothing, so a late retry cannot widen a scope again.
    pub id: RequestId,
    /// The names in the servers' certificates. They need not have enrolled yet.
    #[serde(default, deserialize_with = "bounded::list::<MAX_SERVERS, _, _>")]
    #[schema(max_items = 2000)]
    pub servers: Vec<CacheName>,
    /// The same for relays.
    #[serde(default, deserialize_with = "bounded::list::<MAX_SERVERS, _, _>")]
    #[schema(max_items = 2000)]
    pub relays: Vec<RelayName>,
    /// It takes the place of any that they have.
    pub scope: Option<ScopeSpec>,
    /// Ends their scope, so that they hold every store and the plain grants.
    #[serde(default)]
    pub everything: bool,
    /// Kept in the audit trail.
    pub reason: Option<Reason>,
}

impl ScopeRequest {
    /// Gives `servers` this `scope`, or else everything.
    pub fn new(servers: Vec<CacheName>, scope: Option<ScopeSpec>) -> Self {
        let everything = scope.is_none();
        Self {
            id: RequestId::random(),
            servers,
            relays: Vec::new(),
            scope,
            everything,
            reason: None,
        }
    }
}

/// One scope, and all who have it, whether they are running or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScopeStatus {
    /// By name, or by id if no name stands for the store, as after its deletion.
    pub stores: Vec<String>,
    /// Whether it has the plain grants.
    pub grants: bool,
    /// The servers that have it.
    pub servers: Vec<CacheName>,
    /// The relays that have it.
    pub relays: Vec<RelayName>,
}

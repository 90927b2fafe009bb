//! Operating the nodes: `POST /v1/roster` and `POST /v1/drain`.
//!
//! Both may have to wait for minutes, as while a new node loads the state. So each call takes the
//! steps that are safe by now and says what the next one waits for. Repeat it, on any node, until
//! it waits for nothing.

use inforce_protocol::{NodeAddress, NodeName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Adds a node, removes one, or replaces one by another in a single step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RosterChange {
    /// A running node, as `{"name": "node-4", "address": "10.0.0.4:7400"}`. For a member, this
    /// changes its address.
    #[schema(value_type = Option<Object>)]
    pub add: Option<NodeAddress>,
    /// A member, running or not.
    #[schema(value_type = Option<String>)]
    pub remove: Option<NodeName>,
    /// Goes on although some caches lack leases from the nodes that will count. Those may refuse.
    #[serde(default)]
    pub force: bool,
}

/// Prepares a node to be stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    /// The node.
    #[schema(value_type = String)]
    pub node: NodeName,
    /// Settles for a bare majority of other nodes, whether or not every cache holds their leases.
    #[serde(default)]
    pub force: bool,
}

/// How far an operation has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// What the next step waits for, or nothing if the operation is complete.
    pub waiting_for: Option<String>,
    /// The nodes whose leases and vouches count now.
    #[schema(value_type = Vec<String>)]
    pub roster: Vec<NodeName>,
}

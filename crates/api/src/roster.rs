//! Operating the nodes: `POST /v1/roster` and `POST /v1/drain`.
//!
//! Both may have to wait for minutes, as while a new node loads the state. So each call takes the
//! steps that are safe by now and says what the next one waits for. Repeat it, on any node, until
//! it waits for nothing.

use inforce_protocol::NodeName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Prepares a node to be stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    /// The node.
    pub node: NodeName,
    /// Settles for a bare majority of other nodes, whether or not every cache reaches them.
    #[serde(default)]
    pub force: bool,
}

/// How far an operation has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// What the next step waits for, or nothing if the operation is complete.
    pub waiting_for: Option<String>,
    /// The nodes whose leases and vouches count now.
    pub roster: Vec<NodeName>,
}

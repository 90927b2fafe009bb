//! Recovery from a poison entry: one that crashes every process that applies it (S1).
//!
//! A node finds the entry by a [`marker`] that outlives the process, and then is [parked](parking)
//! instead of crashing again. An operator's [`skip`] has one node found the
//! cluster anew from its log without that entry.

mod command;
pub(crate) mod marker;
mod parking;
mod plan;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::PathBuf;

use inforce_protocol::{NodeName, Position};
use serde::{Deserialize, Serialize};

pub use self::command::skip;
pub(crate) use self::marker::{Evidence, Marker};
pub(crate) use self::parking::Parking;

/// An operator's request to go on without some entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Skip {
    /// The entries. A node must have crashed on each.
    pub positions: BTreeSet<Position>,
    /// Members that are stopped, and cannot be started.
    pub without: BTreeSet<NodeName>,
    /// Go on even if a change that was acknowledged or used may be lost.
    pub accept_loss: bool,
}

/// An entry that the cluster has left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    /// The entry's position.
    pub position: Position,
    /// Who asked, by the name in their certificate.
    pub operator: String,
    /// False only if nobody can have been told that it, or any later entry, succeeded, and no check
    /// can have been answered by one.
    pub maybe_acknowledged: bool,
    /// The node that has kept its bytes.
    pub node: NodeName,
    /// Where that node has kept them.
    pub file: PathBuf,
}

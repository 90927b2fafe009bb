//! Orders: what only the leader can do, asked of any node.

mod obey;
mod route;

use std::collections::BTreeSet;

use bytes::Bytes;
use inforce_link::NodeAddress;
use inforce_protocol::NodeName;
use serde::{Deserialize, Serialize};

pub(crate) use self::route::{Leader, Router};
use crate::types::LogId;

/// A job for the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    /// Commit a command, or a barrier.
    Append(Option<Bytes>),
    AddLearner(NodeAddress),
    SetVoters(BTreeSet<NodeName>),
    RemoveLearner(NodeName),
    /// Let another node than this one lead.
    HandOver(NodeName),
}

impl Order {
    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Append(Some(command)) => command.len(),
            _ => 0,
        }
    }
}

/// An order that was carried out.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Done {
    /// The last entry that it committed, if it took any.
    pub(crate) id: Option<LogId>,
    /// What the leader's machine said to that entry.
    pub(crate) reply: Bytes,
}

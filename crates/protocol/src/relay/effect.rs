//! What a relay's state machines ask their surroundings to do.

use std::sync::Arc;

use crate::{
    FromRelay, Grant, Membership, NodeName, Position, Range, SignedRecord, ToFeeder, ToNode,
};

/// One step for the driver of the upstream half. Keep them in order. Messages may be lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Send this on the lease link to a node.
    Tell(NodeName, ToNode),
    /// The links to this node seem dead: replace them.
    Redial(NodeName),
    /// Send this on the feed link to a node.
    Feed(NodeName, ToFeeder),
    /// Carry these founding records to a node, which has not shown them (H5).
    Carry(NodeName, Vec<SignedRecord>),
    /// Keep links to these nodes, and close those of the revoked certificates.
    Members(Arc<Membership>),
    /// Drop every range. The next follows this position, if the relay has one.
    Restart(Option<Position>),
    /// Keep this range for the caches. It begins where the last one ended.
    Keep(Range),
    /// The table of this number has news, and must [sync](super::Table::sync).
    Wake(usize),
    /// The relay has left (T6). Once the nodes have been told, its process may end.
    Left,
}

/// One step for the driver of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// A cache's turn, which is best sent in one write.
    Turn {
        /// The cache's link.
        link: usize,
        /// Send the ranges after the first position, up to the second. They continue the last turn's,
        /// unless the cache has subscribed anew.
        ranges: Option<(Position, Position)>,
        /// It should overtake any ranges that take long.
        grant: Option<Grant>,
    },
    /// Send this on a link.
    Send(usize, FromRelay),
    /// Begin no further range on this link.
    StopFeeding(usize),
}

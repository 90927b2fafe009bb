//! Everything that can happen to a party.

use std::rc::Rc;

use inforce_protocol::policy::Probe;
use inforce_protocol::{
    Gossip, Incarnation, LeaseReply, NodeReply, Position, Range, SignedRecord, ToFeeder, ToGrantor,
};

use crate::log::{Entry, HistoryId, Snapshot};
use crate::node::Shown;
use crate::party::{NodeId, Nodes, Party, ServerId};

/// One step of a run.
#[derive(Clone)]
pub(crate) enum Event {
    Node(NodeId, ToNode),
    Server(ServerId, ToServer),
    /// A server's worker takes the next step of a check.
    Worker(ServerId),
    /// Consensus commits this.
    Commit(HistoryId, Proposal),
    /// The administrator makes a change.
    Write,
    /// The judge notes who has had time to hear from whom.
    Contacts,
}

/// Numbers the starts of one party, so that a timer dies with the process that set it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RunId(pub(crate) u32);

#[derive(Clone)]
pub(crate) enum ToNode {
    Start,
    Timer(RunId, NodeTimer),
    Lease(ServerId, ToGrantor),
    /// With the incarnation that opened the link.
    Feed(ServerId, Incarnation, ToFeeder),
    FeedLinkClosed(ServerId),
    Gossip(NodeId, Gossip),
    /// A node's answers to the requests that this one relayed.
    Answers(NodeId, Vec<LeaseReply>),
    Probe(NodeId, Probe),
    Echo(Probe),
    /// Another node asks for this one's founding records.
    Show(NodeId),
    Records(Party, Rc<[SignedRecord]>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum NodeTimer {
    Learn(Position),
    ReadIndex(Position),
    /// The moment that the grantor asked to be woken at.
    Vouch,
    Gossip,
    Survey,
    Probe,
    /// Some cache is due its grants.
    Deliver,
}

#[derive(Clone)]
pub(crate) enum ToServer {
    Start,
    Timer(RunId, CacheTimer),
    Reply(NodeId, Shown, LeaseReply),
    LeaseLinkClosed(NodeId),
    Grants(NodeId, Vec<NodeReply>),
    Range(NodeId, TrueRange),
    Snapshot(NodeId, Shown, Snapshot),
    Records(NodeId, Shown),
    Compacted(NodeId),
    FeedLinkClosed(NodeId),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum CacheTimer {
    Load,
    Round,
    Dialed(NodeId),
    /// The applying thread publishes the new state. A pause of the other thread does not stop it.
    Publish,
    /// The other thread hears of that.
    Published,
    /// A pause between two effects is over.
    Resume,
    /// A check waits for a round.
    Bell,
    Stop,
    Exit,
}

/// A range, and the entry that it really leads to.
#[derive(Clone)]
pub(crate) struct TrueRange {
    pub(crate) range: Range,
    pub(crate) end: Rc<Entry>,
}

/// An entry that changes no grant.
#[derive(Clone)]
pub(crate) enum Proposal {
    /// N4: a node that has started asks for a read index.
    ReadIndex(NodeId, RunId),
    /// These nodes become the roster, and the old one's stay as learners (R3).
    Roster(Nodes),
    /// R1: this entry is in force.
    Settle(Rc<Entry>),
    /// Those that have left the roster stop being learners.
    Retire,
    /// H2: the operator ends the hold that a restore began.
    Release,
}

//! Everything that can happen to a party.

use std::rc::Rc;

use inforce_protocol::policy::Probe;
use inforce_protocol::proof::{PeerAnswer, Reply};
use inforce_protocol::witness::Reading;
use inforce_protocol::{
    self as protocol, AgentId, Grant, Incarnation, Moment, NodeGrant, Origin, Position, Range,
    SignedRecord, Stint, ToFeeder, Vouch,
};

use crate::links::Link;
use crate::log::{Entry, HistoryId, Snapshot};
use crate::node::Shown;
use crate::party::{NodeId, Nodes, Party, RelayAt, ServerId};

/// One step of a run.
#[derive(Clone)]
pub(crate) enum Event {
    Node(NodeId, ToNode),
    Relay(RelayAt, ToRelay),
    Server(ServerId, ToServer),
    /// A server's worker takes the next step of a check.
    Worker(ServerId),
    /// That worker's datagram arrives, with its nonce (Q6).
    Ask(RelayAt, ServerId, u64),
    /// So does the reply.
    Reply(ServerId, RelayAt, Reply),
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
    Lease(RelayAt, Link, protocol::ToNode),
    Feed(RelayAt, Link, ToFeeder),
    /// A relay asks for what it cannot give this server by itself.
    Fetch(RelayAt, ServerId, Wanted),
    Vouch(NodeId, Vouch),
    /// It serves as a ping too (Q6b), and so says when it was sent.
    Probe(NodeId, Probe, Moment),
    Echo(NodeId, Probe, PeerAnswer),
    /// Another node asks for this one's founding records.
    Show(NodeId, Option<Origin>),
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
}

/// What a relay fetches for a server.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Wanted {
    Snapshot,
    RangesAfter(Origin, Position),
}

#[derive(Clone)]
pub(crate) enum Fetched {
    Snapshot(Snapshot),
    Ranges(Vec<TrueRange>),
    Compacted,
}

#[derive(Clone)]
pub(crate) enum FromFeeder {
    Start(Rc<Entry>),
    Range(TrueRange),
    Compacted,
    HungUp,
}

#[derive(Clone)]
pub(crate) enum ToRelay {
    Start,
    Timer(RunId, RelayTimer),
    Grant(NodeId, Link, Shown, NodeGrant),
    Feed(NodeId, Link, FromFeeder),
    NodeLinkClosed(NodeId, Link),
    Fetched(ServerId, Fetched),
    Cache(ServerId, Link, protocol::ToRelay),
    /// On a link of its own.
    Left(ServerId, Incarnation),
    Load(ServerId),
    /// A datagram to the server's witness of this number, with a nonce.
    Time(ServerId, usize, u64),
    Records(Rc<[SignedRecord]>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum RelayTimer {
    Tick,
    Dialed(NodeId),
    FeedDialed(NodeId),
    /// A table's thread is woken, or goes on after a pause.
    Wake(usize),
    Resume(usize),
    Stop,
}

#[derive(Clone)]
pub(crate) enum ToServer {
    Start,
    Timer(RunId, CacheTimer),
    Grant(RelayAt, Link, Shown, Grant),
    Range(RelayAt, Link, TrueRange),
    Compacted(RelayAt, Link),
    LinkClosed(RelayAt, Link),
    Snapshot(RelayAt, Shown, Snapshot),
    Records(RelayAt, Shown),
    /// From the witness of this number, with the request's nonce.
    Reading(usize, u64, Reading),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum CacheTimer {
    Load,
    Round,
    Dialed(RelayAt),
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
    pub(crate) range: Rc<Range>,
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
    /// L8: an agent goes on record, or off it.
    Holds(AgentId, Stint),
}

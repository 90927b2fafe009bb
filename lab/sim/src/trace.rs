//! Events and effects as lines that a person can follow.

use std::fmt::{self, Display, Formatter};

use inforce_protocol::{self as protocol, Lease, SignedRecord, ToFeeder, cache, relay};

use crate::clock::Clock;
use crate::event::{
    CacheTimer, Event, Fetched, FromFeeder, NodeTimer, Proposal, RelayTimer, ToNode, ToRelay,
    ToServer, TrueRange,
};

impl Event {
    /// Whether it would only pad a trace. Whatever it leads to is shown all the same.
    pub(crate) fn is_routine(&self) -> bool {
        match self {
            Self::Node(_, ToNode::Timer(_, timer)) => {
                matches!(timer, NodeTimer::Probe | NodeTimer::Survey | NodeTimer::Gossip)
            }
            Self::Node(_, ToNode::Lease(_, _, message)) => {
                matches!(message, protocol::ToNode::Summary(_))
            }
            Self::Node(_, event) => matches!(event, ToNode::Probe(..) | ToNode::Echo(..)),
            Self::Relay(_, ToRelay::Timer(_, timer)) => {
                matches!(timer, RelayTimer::Tick | RelayTimer::Wake(_))
            }
            Self::Relay(_, ToRelay::Time(..)) | Self::Server(_, ToServer::Reading(..)) => true,
            Self::Server(_, event) => matches!(event, ToServer::Timer(_, CacheTimer::Round)),
            event => matches!(event, Self::Worker(_) | Self::Contacts),
        }
    }
}

impl Display for Event {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node, event) => write!(f, "{node} {event}"),
            Self::Relay(relay, event) => write!(f, "{relay} {event}"),
            Self::Server(server, event) => write!(f, "{server} {event}"),
            Self::Worker(server) => write!(f, "{server}'s worker runs"),
            Self::Ask(relay, server, nonce) => write!(f, "{relay} <- {server}: proof {nonce:x}?"),
            Self::Reply(server, relay, it) => {
                let floor = it.statement.map(|it| (it.weight, it.floor.position));
                write!(f, "{server} <- {relay}: proof {:x} has {floor:?}", it.nonce)
            }
            Self::Write => write!(f, "log: a write"),
            Self::Contacts => write!(f, "the judge looks at the links"),
            Self::Commit(history, proposal) => write!(f, "{history}: {proposal}"),
        }
    }
}

impl Display for Proposal {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::ReadIndex(node, _) => write!(f, "{node}'s read index"),
            Self::Roster(roster) => write!(f, "the roster is {roster:?}"),
            Self::Settle(it) => write!(f, "{} is in force", it.position()),
            Self::Retire => write!(f, "the learners retire"),
            Self::Release => write!(f, "the hold is released"),
            Self::Holds(agent, stint) => write!(f, "the agent {agent} states {stint:?}"),
        }
    }
}

impl Display for ToNode {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Start => write!(f, "is started"),
            Self::Timer(_, timer) => write!(f, "timer: {timer:?}"),
            Self::Lease(from, _, protocol::ToNode::Request(it)) => {
                let round = it.id.round.number;
                let applied = it.report.applied.position;
                write!(f, "<- {from}: round {round} asks for {:?}, has {applied}", it.length)
            }
            Self::Lease(from, _, protocol::ToNode::Report(it)) => {
                write!(f, "<- {from}: has {}", it.applied.position)
            }
            Self::Lease(from, _, protocol::ToNode::Left(..)) => write!(f, "<- {from}: has left"),
            Self::Lease(from, _, protocol::ToNode::Holds(it)) => write!(f, "<- {from}: {it:?}"),
            Self::Lease(from, ..) => write!(f, "<- {from}: describes its caches"),
            Self::Feed(from, _, ToFeeder::Follow { applied, all, .. }) => {
                let share = if *all { "all" } else { "the small ranges" };
                write!(f, "<- {from}: follows {share} from {}", applied.position)
            }
            Self::Feed(from, _, message) => write!(f, "<- {from}: {message:?}"),
            Self::Fetch(from, server, wanted) => write!(f, "<- {from}: for {server}, {wanted:?}"),
            Self::Vouch(from, vouch) => write!(f, "<- {from}: vouches for {}", vouch.position()),
            Self::Probe(from, ..) => write!(f, "<- {from}: a probe"),
            Self::Show(from, _) => write!(f, "<- {from}: asks for records"),
            Self::Records(from, it) => write!(f, "<- {from:?}: {}", records(it)),
            Self::Echo(..) => write!(f, "<- an echo"),
        }
    }
}

impl Display for ToRelay {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Start => write!(f, "is started"),
            Self::Timer(_, timer) => write!(f, "timer: {timer:?}"),
            Self::Grant(from, _, _, it) => {
                write!(
                    f,
                    "<- {from}: round {}, at {}, {}",
                    it.id.round.number,
                    it.latest.position,
                    lease(it.lease)
                )
            }
            Self::Feed(from, _, FromFeeder::Start(entry)) => {
                write!(f, "<- {from}: start at {entry}")
            }
            Self::Feed(from, _, FromFeeder::Range(range)) => write!(f, "<- {from}: {range}"),
            Self::Feed(from, _, FromFeeder::Compacted) => write!(f, "<- {from}: compacted"),
            Self::Feed(from, _, FromFeeder::HungUp) => write!(f, "loses its feed link to {from}"),
            Self::NodeLinkClosed(to, _) => write!(f, "loses its links to {to}"),
            Self::Fetched(server, Fetched::Compacted) => write!(f, "<- for {server}: compacted"),
            Self::Fetched(server, _) => write!(f, "<- what {server} lacks"),
            Self::Cache(from, _, message) => write!(f, "<- {from}: {}", to_relay(message)),
            Self::Left(from, _) => write!(f, "<- {from}: an earlier incarnation has left"),
            Self::Time(from, ..) => write!(f, "<- {from}: asks the time"),
            Self::Load(from) => write!(f, "<- {from}: asks for a snapshot"),
            Self::Records(it) => write!(f, "<- {}", records(it)),
        }
    }
}

impl Display for ToServer {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Start => write!(f, "is started"),
            Self::Timer(_, timer) => write!(f, "timer: {timer:?}"),
            Self::Grant(from, _, _, it) => {
                let protocol::Grant { readiness, held, latest, .. } = it;
                write!(
                    f,
                    "<- {from}: {readiness:?} at {}, held {held:?}, {}",
                    latest.position,
                    lease(it.lease)
                )
            }
            Self::Reading(nth, _, it) => write!(f, "<- witness {nth}: {:?}", it.at),
            Self::LinkClosed(to, _) => write!(f, "loses its link to {to}"),
            Self::Range(from, _, range) => write!(f, "<- {from}: {range}"),
            Self::Records(from, it) => write!(f, "<- {from}: {}", records(&it.records)),
            Self::Snapshot(from, _, it) => write!(f, "<- {from}: a snapshot at {}", it.entry),
            Self::Compacted(from, _) => write!(f, "<- {from}: compacted"),
        }
    }
}

impl Display for TrueRange {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "range ({}, {}]", self.range.span.after, self.end.position())
    }
}

/// Describes an effect of the cache that reads `clock`. Deadlines are given in true time.
pub(crate) fn effect(effect: &cache::Effect, clock: Clock) -> impl Display {
    fmt::from_fn(move |f| match effect {
        cache::Effect::Apply { position, .. } => write!(f, "begins to apply up to {position}"),
        cache::Effect::SetDeadline(at) => {
            write!(f, "answers until {:.6}", clock.reaches(*at).as_secs_f64())
        }
        cache::Effect::Tell(relay, message) => write!(f, "-> {relay}: {}", to_relay(message)),
        other => write!(f, "{other:?}"),
    })
}

pub(crate) fn relay_effect(effect: &relay::Effect) -> impl Display {
    fmt::from_fn(move |f| match effect {
        relay::Effect::Keep(range) => write!(f, "is at {}", range.span.upto),
        relay::Effect::Members(it) => write!(f, "counts {:?}", it.roster.0),
        relay::Effect::Carry(node, it) => write!(f, "-> {node}: {}", records(it)),
        other => write!(f, "{other:?}"),
    })
}

fn records(records: &[SignedRecord]) -> impl Display {
    fmt::from_fn(move |f| {
        write!(f, "records")?;
        records.iter().try_for_each(|it| {
            write!(f, "; {}", it.record.history)?;
            it.record.replaces.iter().try_for_each(|it| write!(f, " replaces {it}"))
        })
    })
}

fn lease(lease: Option<Lease>) -> impl Display {
    fmt::from_fn(move |f| match lease {
        Some(Lease { floor, length }) => {
            write!(f, "grants {length:?} with floor {}", floor.position)
        }
        None => write!(f, "no lease"),
    })
}

fn to_relay(message: &protocol::ToRelay) -> impl Display {
    fmt::from_fn(move |f| match message {
        protocol::ToRelay::Request(it) => {
            let round = it.id.round.number;
            let applied = it.applied.position;
            write!(f, "round {round}, has {applied}, follows {:?}, wants {:?}", it.follow, it.want)
        }
        protocol::ToRelay::Holds(it) => write!(f, "at {}, {:?}", it.blame.upto, it.count),
        protocol::ToRelay::Leftover(it) => write!(f, "{it:?}"),
        protocol::ToRelay::SessionsEnded => write!(f, "has no session left"),
        protocol::ToRelay::Left(_) => write!(f, "has left"),
    })
}

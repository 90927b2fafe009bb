//! Events and effects as lines that a person can follow.

use std::fmt::{self, Display, Formatter};

use inforce_protocol::cache::Effect;
use inforce_protocol::{LeaseReply, Report, SignedRecord, ToFeeder, ToGrantor};

use crate::clock::Clock;
use crate::event::{CacheTimer, Event, NodeTimer, Proposal, ToNode, ToServer};

impl Event {
    /// Whether it would only pad a trace. Whatever it leads to is shown all the same.
    pub(crate) fn is_routine(&self) -> bool {
        matches!(
            self,
            Self::Worker(_)
                | Self::Contacts
                | Self::Node(
                    _,
                    ToNode::Probe(..) | ToNode::Echo(_) | ToNode::Timer(_, NodeTimer::Probe)
                )
                | Self::Node(
                    _,
                    ToNode::Timer(_, NodeTimer::Survey | NodeTimer::Gossip | NodeTimer::Deliver)
                )
                | Self::Server(_, ToServer::Timer(_, CacheTimer::Round))
        )
    }
}

impl Display for Event {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node, event) => write!(f, "{node} {event}"),
            Self::Server(server, event) => write!(f, "{server} {event}"),
            Self::Worker(server) => write!(f, "{server}'s worker runs"),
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
        }
    }
}

impl Display for ToNode {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Start => write!(f, "is started"),
            Self::Timer(_, timer) => write!(f, "timer: {timer:?}"),
            Self::Lease(from, message) => write!(f, "<- {from}: {}", to_grantor(message)),
            Self::Feed(from, _, message) => write!(f, "<- {from}: {}", to_feeder(message)),
            Self::FeedLinkClosed(to) => write!(f, "loses its feed link to {to}"),
            Self::Probe(from, _) => write!(f, "<- {from}: a probe"),
            Self::Show(from) => write!(f, "<- {from}: asks for records"),
            Self::Records(from, it) => write!(f, "<- {from:?}: {}", records(it)),
            Self::Echo(_) => write!(f, "<- an echo"),
            Self::Answers(from, replies) => {
                write!(f, "<- {from}")?;
                replies
                    .iter()
                    .try_for_each(|it| write!(f, ", s{}'s {}", it.incarnation.0[0], reply(it)))
            }
            Self::Gossip(from, gossip) => {
                write!(f, "<- {from}: vouches for {}", gossip.vouch.position())?;
                gossip.reports.iter().try_for_each(|report| match report {
                    Report::Applied(who, mark) => {
                        write!(f, ", s{} has {}", who.0[0], mark.position)
                    }
                    Report::Left(who) => write!(f, ", s{} has left", who.0[0]),
                })
            }
        }
    }
}

impl Display for ToServer {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Start => write!(f, "is started"),
            Self::Timer(_, timer) => write!(f, "timer: {timer:?}"),
            Self::Reply(from, _, it) => write!(f, "<- {from}: {}", reply(it)),
            Self::Grants(from, grants) => {
                write!(f, "<- {from} relays")?;
                grants.iter().try_for_each(|it| write!(f, "; {}: {}", it.node, reply(&it.reply)))
            }
            Self::LeaseLinkClosed(to) => write!(f, "loses its lease link to {to}"),
            Self::FeedLinkClosed(to) => write!(f, "loses its feed link to {to}"),
            Self::Range(from, it) => {
                write!(f, "<- {from}: range ({}, {}]", it.range.span.after, it.end.position())
            }
            Self::Records(from, it) => write!(f, "<- {from}: {}", records(&it.records)),
            Self::Snapshot(_, _, it) => write!(f, "<- a snapshot at {}", it.entry),
            Self::Compacted(from) => write!(f, "<- {from}: compacted"),
        }
    }
}

/// Describes an effect of the cache that reads `clock`. Deadlines are given in true time.
pub(crate) fn effect(effect: &Effect, clock: Clock) -> impl Display {
    fmt::from_fn(move |f| match effect {
        Effect::Apply { position, .. } => write!(f, "begins to apply up to {position}"),
        Effect::SetDeadline(at) => {
            write!(f, "answers until {:.6}", clock.reaches(*at).as_secs_f64())
        }
        Effect::Tell(node, message) => write!(f, "-> {node}: {}", to_grantor(message)),
        Effect::Follow(node, message) => write!(f, "-> {node}: {}", to_feeder(message)),
        Effect::Report(message) => write!(f, "-> its feeder: {}", to_feeder(message)),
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

fn reply(LeaseReply { id, floor, length, latest, .. }: &LeaseReply) -> impl Display {
    fmt::from_fn(move |f| {
        write!(f, "request {}, at {}, ", id.number, latest.position)?;
        match floor {
            Ok(floor) => write!(f, "is granted {:?} with floor {}", length.get(), floor.position),
            Err(why) => write!(f, "is withheld: {why:?}"),
        }
    })
}

fn to_grantor(message: &ToGrantor) -> impl Display {
    fmt::from_fn(move |f| match message {
        ToGrantor::Request(it) => {
            write!(f, "request {}, has {}", it.id.number, it.applied.position)
        }
        ToGrantor::Confirm(_, id) => write!(f, "confirm round {}", id.round.number),
        ToGrantor::Left(_) => write!(f, "has left"),
    })
}

fn to_feeder(message: &ToFeeder) -> impl Display {
    fmt::from_fn(move |f| match message {
        ToFeeder::StandBy => write!(f, "keeps a spare link"),
        ToFeeder::Load => write!(f, "asks for a snapshot"),
        ToFeeder::Follow { applied, .. } => write!(f, "follows from {}", applied.position),
        ToFeeder::Renew(it) => write!(f, "request {}, has {}", it.id.number, it.applied.position),
        ToFeeder::Applied(mark) => write!(f, "has {}", mark.position),
    })
}

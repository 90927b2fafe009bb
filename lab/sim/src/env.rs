//! What surrounds every party: time, chance, the network, the committed logs and the judge.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use inforce_protocol::Incarnation;

use crate::agenda::Agenda;
use crate::clock::Time;
use crate::dice::Dice;
use crate::event::{Event, ToNode, ToServer};
use crate::judge::{Judge, Knowledge};
use crate::log::{Entry, HistoryId, Log};
use crate::network::{Lane, Network};
use crate::node::Disk;
use crate::party::{NodeId, Party, ServerId};
use crate::plan::{LONGEST_FAULT, Regime, Weather};
use crate::tally::{Count, Tally};

/// Nothing arrives in no time, or a run could go on for ever without its clock moving.
const LEAST_LATENCY: Duration = Duration::from_micros(50);

const FEED_BACKOFF: Duration = Duration::from_millis(100);

/// The world, less the nodes and servers.
pub(crate) struct Env {
    pub(crate) now: Time,
    pub(crate) dice: Dice,
    pub(crate) regime: Regime,
    pub(crate) weather: Weather,
    /// How many ranges a feeder keeps.
    pub(crate) window: usize,
    pub(crate) agenda: Agenda,
    pub(crate) network: Network,
    /// Each server's newest incarnation, which owns that server's end of every wire.
    pub(crate) newest: BTreeMap<ServerId, Incarnation>,
    /// By [`HistoryId`].
    pub(crate) logs: Vec<Log>,
    /// The history that the operator means the servers to follow.
    pub(crate) current: HistoryId,
    /// By [`NodeId`].
    pub(crate) disks: [Disk; NodeId::COUNT],
    pub(crate) judge: Judge,
    pub(crate) tally: Tally,
    pub(crate) traced: bool,
}

impl Env {
    /// The current history's.
    pub(crate) fn log(&self) -> &Log {
        &self.logs[self.current.0]
    }

    pub(crate) fn log_mut(&mut self) -> &mut Log {
        &mut self.logs[self.current.0]
    }

    /// What `entry` says of its own history and of others. A rehearsal's says nothing.
    pub(crate) fn knowledge_in(&self, entry: &Entry) -> Knowledge {
        if self.logs[entry.history.0].is_rehearsal {
            return Knowledge::default();
        }
        let is_replaced = |log: &&Log| entry.head.membership.replaced.contains(&log.origin());
        Knowledge::of(entry.history, self.logs.iter().filter(is_replaced).map(|log| log.id))
    }

    /// Adds a line to the trace.
    pub(crate) fn note(&self, line: fmt::Arguments<'_>) {
        if self.traced {
            println!("{:>11.6}  {line}", self.now.as_secs_f64());
        }
    }

    pub(crate) fn after(&mut self, delay: Duration, event: Event) {
        self.agenda.add(self.now + delay, event);
    }

    pub(crate) fn latency(&mut self) -> Duration {
        LEAST_LATENCY + self.dice.up_to(self.weather.latency)
    }

    pub(crate) fn lag(&mut self) -> Duration {
        LEAST_LATENCY + self.dice.spell(self.weather.lag)
    }

    /// How long a fault that strikes now lasts.
    pub(crate) fn outage(&mut self) -> Duration {
        self.dice.spell(LONGEST_FAULT)
    }

    pub(crate) fn any_member(&mut self) -> NodeId {
        self.dice.pick(&Vec::from_iter(self.log().last().members.iter().copied()))
    }

    pub(crate) fn tell_node(&mut self, from: Party, to: NodeId, message: ToNode) {
        let lane = match message {
            ToNode::Feed(..) | ToNode::FeedLinkClosed(_) => Lane::Feed,
            _ => Lane::Control,
        };
        self.send(from, Party::Node(to), lane, Event::Node(to, message));
    }

    pub(crate) fn tell_server(&mut self, from: NodeId, to: ServerId, message: ToServer) {
        let lane = match message {
            ToServer::Reply(..) | ToServer::Records(..) | ToServer::LeaseLinkClosed(_) => {
                Lane::Control
            }
            _ => Lane::Feed,
        };
        self.send(Party::Node(from), Party::Server(to), lane, Event::Server(to, message));
    }

    /// H1: `from` shows its founding records.
    pub(crate) fn show_records(&mut self, from: NodeId, to: Party) {
        let shown = self.disks[from.0].show();
        match to {
            Party::Server(to) => self.tell_server(from, to, ToServer::Records(from, shown)),
            Party::Node(to) => {
                let from = Party::Node(from);
                self.tell_node(from, to, ToNode::Records(from, shown.records));
            }
        }
    }

    /// Hangs up on a feed link. The delay stands for the pause before a cache dials again.
    pub(crate) fn refuse_feed(&mut self, from: NodeId, to: ServerId) {
        let backoff = self.dice.up_to(FEED_BACKOFF);
        // A link closes once. Where a history has one node, repeated messages would multiply for ever.
        let wire = self.network.wire(Party::Node(from), Party::Server(to), Lane::Feed);
        if self.now < wire.closes_at && self.logs.len() > 1 {
            return;
        }
        wire.closes_at = self.now + backoff;
        self.after(backoff, Event::Server(to, ToServer::FeedLinkClosed(from)));
    }

    fn send(&mut self, from: Party, to: Party, lane: Lane, message: Event) {
        let latency = self.latency();
        let arrival = self.network.wire(from, to, lane).carry(self.now, latency);
        let Some(mut arrival) = arrival.filter(|_| !self.dice.chance(self.weather.loss)) else {
            self.network.wire(from, to, lane).disturb(self.now);
            return self.tally.count(Count::MessagesLost);
        };
        if self.dice.chance(self.weather.duplication) {
            self.tally.count(Count::MessagesRepeated);
            let again = arrival + self.outage();
            self.agenda.add(again, message.clone());
        }
        if self.dice.chance(self.weather.straggling) {
            self.tally.count(Count::MessagesHeldBack);
            arrival += self.outage();
            self.network.wire(from, to, lane).disturb(arrival);
        }
        self.agenda.add(arrival, message);
    }
}

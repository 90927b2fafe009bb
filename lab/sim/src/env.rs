//! What surrounds every party: time, chance, the network, the committed logs and the judge.

use std::fmt;
use std::time::Duration;

use inforce_protocol::Origin;

use crate::agenda::Agenda;
use crate::clock::Time;
use crate::dice::Dice;
use crate::event::{Event, ToNode, ToRelay, ToServer};
use crate::judge::{Judge, Knowledge};
use crate::links::Listeners;
use crate::log::{Entry, HistoryId, Log};
use crate::network::{Lane, Network};
use crate::node::Disk;
use crate::party::{NodeId, Party, RelayAt, ServerId};
use crate::plan::{LONGEST_FAULT, Regime, Weather};
use crate::tally::{Count, Tally};

/// Nothing arrives in no time, or a run could go on for ever without its clock moving.
const LEAST_LATENCY: Duration = Duration::from_micros(50);

/// Even in calm weather, each mishap befalls this share of the datagrams.
const DATAGRAM_MISHAPS: f64 = 0.05;

/// The world, less the nodes and servers.
pub(crate) struct Env {
    pub(crate) now: Time,
    pub(crate) dice: Dice,
    pub(crate) regime: Regime,
    pub(crate) weather: Weather,
    /// How many ranges a node or a relay keeps.
    pub(crate) window: usize,
    pub(crate) servers: usize,
    /// What a relay's thread takes to read one link, or to take one step.
    pub(crate) cost: Duration,
    /// The nodes name this, as if they had many more relays (P5).
    pub(crate) cadence: Duration,
    /// How many messages the caches have sent.
    pub(crate) requests: u64,
    pub(crate) agenda: Agenda,
    pub(crate) network: Network,
    pub(crate) listeners: Listeners,
    /// What the operator allows any one cache.
    pub(crate) longest_lease: Duration,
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

    pub(crate) fn history_of(&self, origin: Option<Origin>) -> Option<HistoryId> {
        self.logs.iter().find(|log| Some(log.origin()) == origin).map(|log| log.id)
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
        let is_data = matches!(message, ToNode::Feed(..) | ToNode::Fetch(..));
        self.send(
            from,
            Party::Node(to),
            Lane::of(is_data),
            Duration::ZERO,
            Event::Node(to, message),
        );
    }

    pub(crate) fn tell_relay(&mut self, from: Party, to: RelayAt, message: ToRelay) {
        let is_data =
            matches!(message, ToRelay::Feed(..) | ToRelay::Load(_) | ToRelay::Fetched(..));
        self.requests += u64::from(matches!(from, Party::Server(_)));
        self.send(from, to.party(), Lane::of(is_data), Duration::ZERO, Event::Relay(to, message));
    }

    pub(crate) fn tell_server(&mut self, from: RelayAt, to: ServerId, message: ToServer) {
        self.tell_server_after(Duration::ZERO, from, to, message);
    }

    /// The same from a relay that takes this `long` to get round to it.
    pub(crate) fn tell_server_after(
        &mut self,
        long: Duration,
        from: RelayAt,
        to: ServerId,
        message: ToServer,
    ) {
        let is_data = matches!(message, ToServer::Range(..) | ToServer::Snapshot(..));
        self.send(
            from.party(),
            Party::Server(to),
            Lane::of(is_data),
            long,
            Event::Server(to, message),
        );
    }

    /// Unlike a link's messages, datagrams keep no order, and their fate says nothing of the link's.
    pub(crate) fn send_datagram(&mut self, from: Party, to: Party, datagram: Event) {
        let latency = self.latency();
        let arrival = self.network.wire(from, to, Lane::Control).fly(self.now, latency);
        let mut strikes = |usual: f64| self.dice.chance(usual.max(DATAGRAM_MISHAPS));
        let Weather { loss, duplication, straggling, .. } = self.weather;
        let [is_lost, is_repeated, is_late] = [loss, duplication, straggling].map(&mut strikes);
        let Some(mut arrival) = arrival.filter(|_| !is_lost) else {
            return self.tally.count(Count::DatagramsLost);
        };
        if is_repeated {
            self.tally.count(Count::DatagramsRepeated);
            let again = arrival + self.outage();
            self.agenda.add(again, datagram.clone());
        }
        if is_late {
            self.tally.count(Count::DatagramsHeldBack);
            arrival += self.outage();
        }
        self.agenda.add(arrival, datagram);
    }

    fn send(&mut self, from: Party, to: Party, lane: Lane, delay: Duration, message: Event) {
        // A node and the relay inside it call each other.
        if from == to {
            return self.after(Duration::ZERO, message);
        }
        let latency = delay + self.latency();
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

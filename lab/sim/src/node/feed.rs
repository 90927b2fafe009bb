//! A node's feed links, served from the production window and relays.

use std::collections::BTreeMap;

use inforce_protocol::node::{Relay, Window};
use inforce_protocol::policy::{FeedLoad, Flow, Pacer, Step};
use inforce_protocol::{Incarnation, LeaseReply, LeaseRequest, Moment, Position};

use crate::clock::Clock;
use crate::env::Env;
use crate::event::{ToServer, TrueRange};
use crate::party::{NodeId, ServerId};
use crate::tally::Count;

/// Each range counts as one byte here, so that a cache which lacks more than these makes a bulk transfer.
const BULK_RANGES: usize = 2;

pub(super) struct Feed {
    node: NodeId,
    pub(super) clock: Clock,
    window: Window<TrueRange>,
    subscribers: BTreeMap<ServerId, Subscriber>,
    pacer: Pacer,
    /// When to call [`Self::serve`], if nothing comes before.
    pub(super) wake_at: Option<Moment>,
    pub(super) burst: bool,
}

struct Subscriber {
    incarnation: Incarnation,
    /// How far it has been served.
    sent: Position,
    relay: Option<Relay>,
    flow: Flow,
}

impl Feed {
    pub(super) fn new(env: &Env, node: NodeId, clock: Clock, start: Position) -> Self {
        Self {
            node,
            clock,
            window: Window::new(start, env.window),
            subscribers: BTreeMap::new(),
            pacer: Pacer::default(),
            wake_at: None,
            burst: false,
        }
    }

    /// The node has jumped to a snapshot, so it has no ranges before `start`.
    pub(super) fn restart(&mut self, env: &mut Env, start: Position) {
        self.window = Window::new(start, env.window);
        self.serve(env);
    }

    pub(super) fn push(&mut self, env: &mut Env, range: TrueRange) {
        self.window.push(range.end.position(), range, 1);
        self.serve(env);
    }

    pub(super) fn follow(
        &mut self,
        env: &mut Env,
        (server, incarnation): (ServerId, Incarnation),
        sent: Position,
        relayed: bool,
    ) {
        // A late message of an earlier incarnation came on a connection of its own, so on a real
        // node it cannot take over its successor's.
        let newest = env.newest[&server];
        let is_taken = self.subscribers.get(&server).is_some_and(|it| it.incarnation == newest);
        if is_taken && incarnation != newest {
            return;
        }
        let relay = relayed.then(Relay::default);
        let mut flow = Flow::default();
        self.unfollow(server);
        flow.join(&mut self.pacer);
        self.subscribers.insert(server, Subscriber { incarnation, sent, relay, flow });
        self.serve(env);
    }

    pub(super) fn unfollow(&mut self, server: ServerId) {
        if let Some(mut subscriber) = self.subscribers.remove(&server) {
            subscriber.flow.leave(&mut self.pacer);
        }
    }

    /// Whether `server` is subscribed as a predecessor of its running `incarnation`, whose own
    /// first message must then have been lost.
    pub(super) fn serves_predecessor(
        &self,
        env: &Env,
        server: ServerId,
        incarnation: Incarnation,
    ) -> bool {
        let subscriber = self.subscribers.get(&server);
        incarnation == env.newest[&server]
            && subscriber.is_some_and(|it| it.incarnation != incarnation)
    }

    /// A cache has reported on its feed link, which may let more go to it.
    pub(super) fn report(&mut self, env: &mut Env, from: ServerId, applied: Position) {
        let now = self.clock.read(env.now);
        let subscriber = self.subscribers.get_mut(&from);
        if subscriber.is_some_and(|it| it.flow.report(now, &mut self.pacer, applied)) {
            env.tally.count(Count::HeldLinksWoken);
            self.serve(env);
        }
    }

    /// What to put to every node for a cache that has asked on its feed link.
    pub(super) fn request(&mut self, now: Moment, request: LeaseRequest) -> Option<LeaseRequest> {
        let load = self.load();
        self.relay_of(request.incarnation)?.request(now, request, load)
    }

    /// The same for all caches, ahead of a burst.
    pub(super) fn repeat(&self, now: Moment) -> Vec<(ServerId, LeaseRequest)> {
        let repeat = |(&server, subscriber): (_, &Subscriber)| {
            Some((server, subscriber.relay.as_ref()?.repeat(now, self.load())?))
        };
        self.subscribers.iter().filter_map(repeat).collect()
    }

    pub(super) fn answer(&mut self, from: NodeId, reply: LeaseReply) {
        if let Some(relay) = self.relay_of(reply.incarnation) {
            relay.answer(from.name(), reply);
        }
    }

    pub(super) fn is_relaying(&self) -> bool {
        self.subscribers.values().any(|it| it.relay.is_some())
    }

    /// Sends each cache whose turn it is the grants that are due, and the ranges that it lacks.
    pub(super) fn serve(&mut self, env: &mut Env) {
        self.wake_at = None;
        for server in Vec::from_iter(self.subscribers.keys().copied()) {
            let wake_at = self.serve_one(env, server);
            self.wake_at = self.wake_at.into_iter().chain(wake_at).min();
        }
    }

    /// Returns when the link is next due.
    fn serve_one(&mut self, env: &mut Env, server: ServerId) -> Option<Moment> {
        let now = self.clock.read(env.now);
        let load = self.load();
        let Subscriber { sent, relay, flow, .. } = self.subscribers.get_mut(&server)?;
        loop {
            let backlog = self.window.backlog(*sent, BULK_RANGES);
            let heartbeat = relay.as_ref().map(Relay::next_heartbeat);
            let with_ranges = match flow.poll(now, &mut self.pacer, backlog, heartbeat) {
                Step::Wait(until) => return until,
                Step::Heartbeat => false,
                Step::Ranges => true,
            };
            let Some(ranges) = self.window.after(*sent) else { break };
            if let Some(grants) = relay.as_mut().and_then(|it| it.deliver(now, load, with_ranges)) {
                env.tell_server(self.node, server, ToServer::Grants(self.node, grants));
            }
            for (upto, range) in ranges.take_while(|_| with_ranges) {
                env.tell_server(self.node, server, ToServer::Range(self.node, range.clone()));
                *sent = upto;
            }
        }
        env.tell_server(self.node, server, ToServer::Compacted(self.node));
        self.unfollow(server);
        None
    }

    pub(super) fn load(&self) -> FeedLoad {
        FeedLoad { round: self.pacer.round(), burst: self.burst }
    }

    fn relay_of(&mut self, incarnation: Incarnation) -> Option<&mut Relay> {
        self.subscribers.values_mut().find(|it| it.incarnation == incarnation)?.relay.as_mut()
    }
}

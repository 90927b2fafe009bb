//! A node's feed links, served from the production window and relays.

use std::collections::BTreeMap;

use inforce_protocol::node::{Relay, Window};
use inforce_protocol::policy::FeedLoad;
use inforce_protocol::{Incarnation, LeaseReply, LeaseRequest, Moment, Position};

use crate::clock::Clock;
use crate::env::Env;
use crate::event::{ToServer, TrueRange};
use crate::party::{NodeId, ServerId};

pub(super) struct Feed {
    node: NodeId,
    clock: Clock,
    window: Window<TrueRange>,
    subscribers: BTreeMap<ServerId, Subscriber>,
    pub(super) load: FeedLoad,
}

struct Subscriber {
    incarnation: Incarnation,
    /// How far it has been served.
    sent: Position,
    relay: Option<Relay>,
}

impl Feed {
    pub(super) fn new(env: &Env, node: NodeId, clock: Clock, start: Position) -> Self {
        let (window, load) = (Window::new(start, env.window), FeedLoad::default());
        Self { node, clock, window, subscribers: BTreeMap::new(), load }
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
        self.subscribers.insert(server, Subscriber { incarnation, sent, relay });
        self.serve(env);
    }

    pub(super) fn unfollow(&mut self, server: ServerId) {
        self.subscribers.remove(&server);
    }

    /// What to put to every node for a cache that has asked on its feed link.
    pub(super) fn request(&mut self, now: Moment, request: LeaseRequest) -> Option<LeaseRequest> {
        let load = self.load;
        self.relay_of(request.incarnation)?.request(now, request, load)
    }

    /// The same for all caches, ahead of a burst.
    pub(super) fn repeat(&self, now: Moment) -> Vec<(ServerId, LeaseRequest)> {
        let repeat = |(&server, subscriber): (_, &Subscriber)| {
            Some((server, subscriber.relay.as_ref()?.repeat(now, self.load)?))
        };
        self.subscribers.iter().filter_map(repeat).collect()
    }

    pub(super) fn answer(&mut self, from: NodeId, reply: LeaseReply) {
        if let Some(relay) = self.relay_of(reply.incarnation) {
            relay.answer(from.name(), reply);
        }
    }

    /// When to call [`Self::serve`], if no range comes before.
    pub(super) fn next_heartbeat(&self) -> Option<Moment> {
        let relays = self.subscribers.values().filter_map(|it| it.relay.as_ref());
        relays.map(|relay| relay.next_heartbeat(self.load)).min()
    }

    /// Sends each cache the grants that are due, and the ranges that it lacks.
    pub(super) fn serve(&mut self, env: &mut Env) {
        let (now, load) = (self.clock.read(env.now), self.load);
        self.subscribers.retain(|&server, Subscriber { sent, relay, .. }| {
            let Some(mut ranges) = self.window.after(*sent).map(Iterator::peekable) else {
                env.tell_server(self.node, server, ToServer::Compacted(self.node));
                return false;
            };
            if let Some(relay) = relay
                && let Some(grants) = relay.deliver(now, load, ranges.peek().is_some())
            {
                env.tell_server(self.node, server, ToServer::Grants(self.node, grants));
            }
            for (upto, range) in ranges {
                env.tell_server(self.node, server, ToServer::Range(self.node, range.clone()));
                *sent = upto;
            }
            true
        });
    }

    fn relay_of(&mut self, incarnation: Incarnation) -> Option<&mut Relay> {
        self.subscribers.values_mut().find(|it| it.incarnation == incarnation)?.relay.as_mut()
    }
}

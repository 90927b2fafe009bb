//! The relay's upper half behind its one lock, and the carrying out of its effects.
//!
//! Whichever thread has an event for it also carries out what follows, before it unlocks. So effects
//! keep their order, and a report leaves from the thread that heard the last cache's.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use inforce_index::boottime;
use inforce_index::machine::fresh_nonce;
use inforce_link::{Frame, SharedSender};
use inforce_protocol::relay::{Effect, Upstream};
use inforce_protocol::{Moment, NodeName};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::own_node::OwnLinks;
use crate::{OwnNode, Relay, node_links};

pub(crate) struct Hub {
    pub(crate) upstream: Upstream,
    pub(crate) uplinks: BTreeMap<NodeName, OpenLink>,
    pub(crate) feeds: BTreeMap<NodeName, OpenLink>,
    pub(crate) own: Option<OwnLinks>,
    /// When the task that keeps time wakes next.
    alarm: Moment,
}

/// The hub's end of a link to a node.
#[derive(Clone)]
pub(crate) struct OpenLink {
    pub(crate) sender: Arc<SharedSender>,
    /// Has the link's task dial afresh.
    pub(crate) given_up: CancellationToken,
}

impl Hub {
    pub(crate) fn new(upstream: Upstream, own_node: Option<&OwnNode>) -> Self {
        Self {
            upstream,
            uplinks: BTreeMap::new(),
            feeds: BTreeMap::new(),
            own: own_node.map(OwnLinks::new),
            alarm: Moment::ZERO,
        }
    }
}

impl Relay {
    /// Tells the upper half of an event, and carries out all that follows.
    pub(crate) fn with_upstream<T>(&self, event: impl FnOnce(&mut Upstream, Moment) -> T) -> T {
        self.with_hub(|hub, now| event(&mut hub.upstream, now))
    }

    /// The same, for an event that also concerns the links.
    pub(crate) fn with_hub<T>(&self, event: impl FnOnce(&mut Hub, Moment) -> T) -> T {
        let hub = &mut *self.hub.lock();
        let result = event(hub, boottime());
        // The relay's own node answers at once, and each answer is an event too.
        while {
            hub.upstream.tick(boottime(), fresh_nonce);
            self.responder.publish(hub.upstream.basis());
            let mut is_answered = false;
            while let Some(effect) = hub.upstream.next_effect() {
                is_answered |= self.carry_out(hub, effect);
            }
            is_answered
        } {}
        if hub.upstream.next_tick() < hub.alarm {
            hub.alarm = Moment::ZERO;
            self.ticker.notify_one();
        }
        result
    }

    /// Returns whether the upper half has been given an answer.
    fn carry_out(&self, hub: &mut Hub, effect: Effect) -> bool {
        let Hub { upstream, uplinks, feeds, own, .. } = hub;
        match (effect, own) {
            (Effect::Tell(node, message), Some(own)) if own.is(node) => {
                return own.tell(upstream, message);
            }
            (Effect::Feed(node, message), Some(own)) if own.is(node) => {
                own.ask_for_ranges(upstream, message);
                return true;
            }
            (Effect::Redial(node), Some(own)) if own.is(node) => {
                own.reconnect(upstream);
                return true;
            }
            (Effect::Tell(node, message), _) => {
                let frame = match upstream.names_after(node, &message) {
                    Some(late) => Frame::encode(&(message, late)),
                    None => Frame::encode(&message),
                };
                uplinks.get(&node).inspect(|link| link.sender.send(&frame));
            }
            (Effect::Feed(node, message), _) => {
                feeds.get(&node).inspect(|link| link.sender.send(&Frame::encode(&message)));
            }
            (Effect::Redial(node), _) => {
                let links = uplinks.get(&node).into_iter().chain(feeds.get(&node));
                links.for_each(|link| link.given_up.cancel());
            }
            (Effect::Carry(node, records), _) => node_links::carry(self, node, records),
            (Effect::Members(membership), _) => {
                // Before the range is kept, so that a revoked server is not sent that entry.
                self.dialer.credentials().revoke(&membership.revoked);
                upstream.list(node_links::listed(&self.seeds, &membership));
                self.members.send_replace(membership);
            }
            (Effect::Restart(start), _) => self.past.restart(start, upstream.head()),
            (Effect::Keep(range), _) => self.past.keep(range),
            (Effect::Wake(table), _) => self.mailboxes[table].ring(),
            (Effect::Left, _) => self.has_left.cancel(),
        }
        false
    }

    /// Ticks whenever no other event has come in time to.
    pub(crate) async fn keep_time(self: Arc<Self>) -> Infallible {
        loop {
            self.with_hub(|hub, _| hub.alarm = Moment::ZERO);
            let alarm = {
                let mut hub = self.hub.lock();
                hub.alarm = hub.upstream.next_tick();
                hub.alarm
            };
            _ = timeout(alarm.since(boottime()), self.ticker.notified()).await;
        }
    }
}

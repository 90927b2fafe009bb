//! Puts the requests that come on feed links to every node, and routes the answers back (N5).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use inforce_protocol::node::Relay;
use inforce_protocol::policy::FeedLoad;
use inforce_protocol::{
    CacheName, Incarnation, LeaseReply, LeaseRequest, Moment, NodeName, NodeReply,
};
use parking_lot::Mutex;

use crate::clock;
use crate::granting::Granting;
use crate::incarnations::Allowance;
use crate::lease_link::qualify;

/// The relay of each cache that this node feeds, by its qualified incarnation.
#[derive(Default)]
pub(super) struct Relays(Mutex<HashMap<Incarnation, Arc<Mutex<Relay>>>>);

impl Relays {
    pub(super) fn count(&self) -> usize {
        self.0.lock().len()
    }

    /// Keeps the answers of the node that proved to be `from`, each for the cache that asked.
    pub(super) fn route(&self, from: NodeName, replies: Vec<LeaseReply>) {
        let relays = self.0.lock();
        for reply in replies {
            if let Some(relay) = relays.get(&reply.incarnation) {
                relay.lock().answer(from, reply);
            }
        }
    }
}

/// One feed link's handle on its relay. Answers are routed to it until it is dropped.
pub(crate) struct RelayHandle<'a> {
    granting: &'a Granting,
    server: CacheName,
    /// The name that the cache chose, and the one that nodes know it by.
    chosen: Incarnation,
    qualified: Incarnation,
    relay: Arc<Mutex<Relay>>,
    allowance: Arc<Allowance>,
    /// Each delivery prompts a request, so the server's rate limit spaces the deliveries. Holding the
    /// requests back instead would hold up the reports that they carry, and so writes.
    next_delivery: Mutex<Moment>,
}

impl<'a> RelayHandle<'a> {
    pub(crate) fn open(
        granting: &'a Granting,
        server: CacheName,
        chosen: Incarnation,
        allowance: Arc<Allowance>,
    ) -> Self {
        let qualified = qualify(server, chosen);
        let relay = Arc::default();
        granting.relays.0.lock().insert(qualified, Arc::clone(&relay));
        Self {
            granting,
            server,
            chosen,
            qualified,
            relay,
            allowance,
            next_delivery: Mutex::default(),
        }
    }

    /// Relays the cache's request, unless it asks more often than it is prompted.
    pub(crate) fn request(&self, request: LeaseRequest, load: FeedLoad) -> bool {
        let request = LeaseRequest { incarnation: self.qualified, ..request };
        let request = self.relay.lock().request(clock::now(), request, load);
        request.map(|request| self.put_to_all(request)).is_some()
    }

    /// See [`Relay::repeat`].
    pub(crate) fn repeat(&self, load: FeedLoad) {
        let request = self.relay.lock().repeat(clock::now(), load);
        request.into_iter().for_each(|request| self.put_to_all(request));
    }

    /// See [`Relay::deliver`].
    pub(crate) fn deliver(&self, load: FeedLoad, with_range: bool) -> Option<Vec<NodeReply>> {
        let now = clock::now();
        let mut next_delivery = self.next_delivery.lock();
        if now < *next_delivery {
            return None;
        }
        let mut grants = self.relay.lock().deliver(now, load, with_range)?;
        *next_delivery = now + self.allowance.book_request(Instant::now());
        grants.iter_mut().for_each(|grant| grant.reply.incarnation = self.chosen);
        Some(grants)
    }

    pub(crate) fn next_heartbeat(&self) -> Moment {
        let heartbeat = self.relay.lock().next_heartbeat();
        heartbeat.max(*self.next_delivery.lock())
    }

    fn put_to_all(&self, request: LeaseRequest) {
        self.granting.upstream.relay(self.server, request);
        let reply = self.granting.update(|grantor, now| grantor.request(now, self.server, request));
        self.relay.lock().answer(self.granting.name, reply);
    }
}

impl Drop for RelayHandle<'_> {
    /// The cache may have opened a newer link, whose relay stays.
    fn drop(&mut self) {
        let mut relays = self.granting.relays.0.lock();
        if relays.get(&self.qualified).is_some_and(|relay| Arc::ptr_eq(relay, &self.relay)) {
            relays.remove(&self.qualified);
        }
    }
}

//! Where a node's grantor sends its vouches, and what it hears from caches.

use std::fs::File;
use std::sync::Arc;

use inforce_feed::Upstream;
use inforce_protocol::{CacheName, LeaseRequest, Membership, NodeName, Report, Vouch};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::gossip::Outbox;
use super::tally::Tally;
use super::turned_away::TurnedAway;

pub(super) struct ToCluster {
    name: NodeName,
    /// Held for as long as the grantor exists, so that no successor's silence begins too soon (N4).
    _lock: File,
    /// Under a lock of its own, so that releasing thousands of writes holds up no renewal.
    pub(super) tally: Mutex<Tally>,
    pub(super) outbox: Outbox,
    pub(super) turned_away: TurnedAway,
    pub(super) membership: watch::Sender<Arc<Membership>>,
}

impl ToCluster {
    pub(super) fn new(name: NodeName, lock: File) -> Self {
        Self {
            name,
            _lock: lock,
            tally: Mutex::default(),
            outbox: Outbox::default(),
            turned_away: TurnedAway::default(),
            membership: watch::Sender::default(),
        }
    }
}

impl Upstream for ToCluster {
    fn vouch(&self, vouch: Vouch) {
        self.outbox.announce(vouch);
        self.tally.lock().hear(self.name, vouch);
    }

    fn report(&self, report: Report) {
        self.outbox.pass_on(report);
    }

    fn relay(&self, server: CacheName, request: LeaseRequest) {
        self.outbox.relay(server, request);
    }

    fn turned_away(&self, server: CacheName, request: &LeaseRequest) {
        self.turned_away.note(server, request);
    }

    fn is_held(&self) -> bool {
        self.membership.borrow().held
    }
}

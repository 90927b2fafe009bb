//! Where a node's grantor sends its vouches.

use std::fs::File;
use std::sync::Arc;

use inforce_feed::{Cluster, clock};
use inforce_protocol::{Membership, NodeHolds, NodeName, Vouch};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::gossip::Outbox;
use super::holds::HoldSignals;
use super::tally::Tally;

pub(super) struct ToCluster {
    name: NodeName,
    /// Held for as long as the grantor exists, so that no successor's silence begins too soon (N4).
    _lock: File,
    /// Under a lock of its own, so that releasing thousands of writes holds up no renewal.
    pub(super) tally: Mutex<Tally>,
    pub(super) outbox: Outbox,
    pub(super) holds: HoldSignals,
    pub(super) membership: watch::Sender<Arc<Membership>>,
}

impl ToCluster {
    pub(super) fn new(name: NodeName, lock: File) -> Self {
        Self {
            name,
            _lock: lock,
            tally: Mutex::default(),
            outbox: Outbox::default(),
            holds: HoldSignals::default(),
            membership: watch::Sender::default(),
        }
    }
}

impl Cluster for ToCluster {
    fn vouch(&self, vouch: Vouch) {
        let mut tally = self.tally.lock();
        tally.hear(self.name, vouch);
        let in_force = tally.finding();
        drop(tally);
        self.outbox.announce(vouch, in_force);
    }

    fn holds(&self, news: NodeHolds) {
        let mut tally = self.tally.lock();
        tally.closings.hear(clock::now(), self.name, &news);
        let in_force = tally.finding();
        drop(tally);
        self.holds.note(&news, true);
        self.outbox.tell_of_holds(news, in_force);
    }

    fn is_held(&self) -> bool {
        self.membership.borrow().held
    }
}

//! What nodes tell each other of themselves: their clocks, their disks and their audit trails.
//!
//! It travels with the [gossip](crate::leases::gossip), since that reaches every node ten times a second.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use inforce_index::machine::MachineClock;
use inforce_log::WallClock;
use inforce_protocol::node::{Grantor, LinkCount};
use inforce_protocol::{Moment, NodeName};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::audit::{CopyReport, TrailCopy};
use crate::pauses::Pauses;
use crate::roster::drained::{Drained, OwnDrain};

/// A peer that is silent for this long is dialed again, and shown as unreachable.
pub(crate) const PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// What a node is doing for the caches.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Service {
    pub(crate) granting: bool,
    pub(crate) vouching: bool,
    /// One of its disks hangs.
    pub(crate) stalled: bool,
    pub(crate) waiting: bool,
    /// The free bytes of its disk, if that is nearly full.
    pub(crate) last_room: Option<u64>,
    /// The caches and separate relays that rely on the nodes.
    pub(crate) caches: u32,
    /// Those of them that have a link of their own to it.
    pub(crate) linked: u32,
    pub(crate) trail: TrailCopy,
    /// Tells its process from its earlier ones.
    pub(crate) run: u64,
    /// The node that it has drained, or is about to.
    pub(crate) drained: Option<Drained>,
    /// See [`OwnDrain::lasts`].
    pub(crate) drain_lasts: Duration,
    /// Whether another node has drained it.
    pub(crate) is_drained: bool,
}

/// What this node has to say of itself, and what the others last said.
pub(crate) struct Peers {
    /// The nodes' clocks. Leases carry that time (C8), but no lease's length depends on it.
    pub(crate) wall_clock: WallClock,
    /// What those clocks and others show of this node's own pauses.
    pub(crate) pauses: Arc<Pauses>,
    /// Whether one of this node's disks hangs.
    pub(crate) stalled: AtomicBool,
    /// Whether this node's repair cannot end without an absent member (D4).
    pub(crate) waiting: AtomicBool,
    /// See [`Service::last_room`].
    pub(crate) last_room: Mutex<Option<u64>>,
    /// The leader that each node, this one included, last said that it knows.
    pub(crate) leaders: Mutex<BTreeMap<NodeName, Option<NodeName>>>,
    /// How much of the audit trail this node has.
    pub(crate) trail: Arc<CopyReport>,
    pub(crate) drain: Mutex<OwnDrain>,
    /// Until then, another node's drain of this process counts.
    drained_until: Mutex<Instant>,
    run: u64,
    services: Mutex<BTreeMap<NodeName, (Instant, Service)>>,
}

impl Peers {
    /// The node `name`'s, which has heard nobody yet.
    pub(crate) fn new(name: NodeName, clock: &MachineClock) -> Self {
        let wall_clock = WallClock::of(name);
        Self {
            pauses: Arc::new(Pauses::new(clock, wall_clock.clone())),
            wall_clock,
            stalled: AtomicBool::new(false),
            waiting: AtomicBool::new(false),
            last_room: Mutex::default(),
            leaders: Mutex::default(),
            trail: Arc::default(),
            drain: Mutex::default(),
            drained_until: Mutex::new(Instant::now()),
            run: rand::random(),
            services: Mutex::default(),
        }
    }

    /// What this node is doing, whose `grantor` that is.
    pub(crate) fn own_service(&self, grantor: &Grantor, now: Moment) -> Service {
        let LinkCount { caches, linked } = grantor.link_count(now);
        let mut drain = self.drain.lock();
        Service {
            granting: grantor.is_granting(),
            vouching: grantor.is_vouching(now),
            stalled: self.stalled.load(Ordering::Relaxed),
            waiting: self.waiting.load(Ordering::Relaxed),
            last_room: *self.last_room.lock(),
            caches,
            linked,
            trail: self.trail.get(),
            run: self.run,
            drained: drain.current(now, |it| self.has_restarted(it)),
            drain_lasts: drain.lasts(now),
            is_drained: *self.drained_until.lock() > Instant::now(),
        }
    }

    /// Silence shows nothing, since the same process may come back.
    fn has_restarted(&self, Drained { node, run }: Drained) -> bool {
        self.service_of(&node).is_some_and(|it| it.run != run)
    }

    /// The process of `node` that was heard last. If it is silent, it may yet come back.
    pub(crate) fn last_process(&self, node: NodeName) -> Option<Drained> {
        self.services.lock().get(&node).map(|(_, it)| Drained { node, run: it.run })
    }

    /// Notes what `peer` has just said that it is doing.
    pub(crate) fn hear(&self, peer: NodeName, service: Service) {
        if service.drained.is_some_and(|it| it.run == self.run) {
            let mut until = self.drained_until.lock();
            *until = (Instant::now() + service.drain_lasts).max(*until);
        }
        self.services.lock().insert(peer, (Instant::now(), service));
    }

    /// What a node is doing, unless it has fallen silent.
    pub(crate) fn service_of(&self, node: &NodeName) -> Option<Service> {
        let (heard, service) = *self.services.lock().get(node)?;
        (heard.elapsed() < PEER_TIMEOUT).then_some(service)
    }

    /// As if `peer` kept saying that this is what it is doing.
    #[cfg(test)]
    pub(crate) fn keep_hearing(&self, peer: NodeName, service: Service) {
        self.services.lock().insert(peer, (Instant::now() + Duration::from_hours(1), service));
    }
}

//! The cluster and its caches, as this node sees them.

use inforce_api::{CacheState, CacheStatus, Delay, NodeState, NodeStatus, Spread, Status, Waits};
use inforce_log::Phase;
use inforce_protocol::node::{CacheView, Standing};
use inforce_protocol::{NodeAddress, NodeName, Position, Roster};

use crate::Node;

/// How many of the caches that a position waits for are named.
const WAITING_NAMED: usize = 12;

impl Node {
    /// The cluster and its caches, as this node sees them. It asks no other node.
    pub fn status(&self) -> Status {
        let in_force = *self.in_force().borrow();
        let log = self.log.status();
        let membership = self.leases.membership();
        let mut caches = self.leases.caches();
        caches.sort_unstable_by_key(|cache| cache.name);
        let (state, waiting_for) = match log.phase {
            Phase::Running => (self.state_of(&self.name), Vec::new()),
            Phase::WaitingFor(nodes) => (NodeState::Repairing, nodes.into_iter().collect()),
            _ => (NodeState::Repairing, Vec::new()),
        };
        let hears = |node: &NodeName| self.state_of(node) != NodeState::Unreachable;
        Status {
            node: self.name,
            state,
            waiting_for,
            reaches_majority: membership.roster.reached_by_majority(hears),
            leader: log.leader,
            term: log.term,
            committed: log.committed.max(in_force),
            in_force,
            nodes: membership
                .nodes
                .iter()
                .map(|node| self.status_of(node, &membership.roster))
                .collect(),
            caches: caches.iter().map(cache_status).collect(),
            delaying: caches
                .iter()
                .filter(|it| it.standing == Standing::Delaying)
                .map(delay)
                .collect(),
        }
    }

    /// Which caches have `position`, and which it waits for. It is for people to watch: what is
    /// in force is decided by vouches alone.
    pub(crate) fn spread(&self, position: Position) -> Spread {
        let caches = self.leases.caches();
        let behind = || caches.iter().filter(|cache| cache.applied < position);
        let mut waiting: Vec<_> = behind().filter(|cache| !cache.lease_left.is_zero()).collect();
        waiting.sort_unstable_by_key(|cache| cache.name);
        Spread {
            position,
            confirmed: caches.len() - behind().count(),
            fenced: behind().count() - waiting.len(),
            waiting: waiting.len(),
            waiting_for: waiting.into_iter().take(WAITING_NAMED).map(delay).collect(),
        }
    }

    pub(crate) fn waits(&self) -> Waits {
        let waits = self.leases.recent_waits().into_iter();
        Waits { longest_ms: waits.map(|wait| Some(wait?.as_millis() as u64)).collect() }
    }

    fn status_of(&self, node: &NodeAddress, roster: &Roster) -> NodeStatus {
        NodeStatus {
            name: node.name,
            address: node.address.clone(),
            voter: roster.0.contains(&node.name),
            state: self.state_of(&node.name),
            vouched: self.leases.vouched_by(&node.name),
        }
    }

    fn state_of(&self, node: &NodeName) -> NodeState {
        match self.leases.service_of(node) {
            Some(service) if service.stalled => NodeState::Stalled,
            Some(service) if service.granting && service.vouching => NodeState::Serving,
            Some(_) => NodeState::Starting,
            None => NodeState::Unreachable,
        }
    }
}

fn cache_status(cache: &CacheView) -> CacheStatus {
    let state = match cache.standing {
        Standing::Current => CacheState::Current,
        Standing::Delaying => CacheState::Lagging,
        Standing::FencedOut | Standing::Lapsed => CacheState::Refusing,
    };
    CacheStatus {
        name: cache.name,
        state,
        applied: cache.applied,
        lease_left_ms: lease_left_ms(cache),
    }
}

fn delay(cache: &CacheView) -> Delay {
    Delay { name: cache.name, applied: cache.applied, lease_left_ms: lease_left_ms(cache) }
}

fn lease_left_ms(cache: &CacheView) -> u64 {
    cache.lease_left.as_millis() as u64
}

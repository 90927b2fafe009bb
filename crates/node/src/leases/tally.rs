//! The vouches heard so far, and the writes that wait for them.

use std::collections::BTreeMap;

use inforce_protocol::node::{Collector, InForce};
use inforce_protocol::{History, NodeName, Origin, Position, Rosters, Vouch};
use tokio::sync::{oneshot, watch};

use super::waits::Waits;
use crate::clock;

/// Those who gave up are looked for only once this many positions are waited for.
const SWEEP_AT: usize = 1 << 17;

/// Releases each waiting write at the moment that its position is in force.
#[derive(Default)]
pub(super) struct Tally {
    collector: Collector,
    history: History,
    rosters: Rosters,
    in_force: InForce,
    waiting: BTreeMap<Position, Vec<oneshot::Sender<InForce>>>,
    watchers: watch::Sender<Position>,
    pub(super) waits: Waits,
}

impl Tally {
    pub(super) fn advance(&mut self, history: History, rosters: &Rosters) {
        if history.position() > self.history.position() {
            self.waits.begin(clock::now(), self.history.position().next());
        }
        self.history = history;
        if self.rosters != *rosters {
            self.rosters = rosters.clone();
        }
        self.release();
    }

    pub(super) fn hear(&mut self, from: NodeName, vouch: Vouch) {
        self.collector.hear(from, vouch);
        self.release();
    }

    pub(super) fn wait_for(&mut self, position: Position) -> oneshot::Receiver<InForce> {
        let (waiter, released) = oneshot::channel();
        if position <= self.in_force.position {
            waiter.send(self.in_force).ok();
            return released;
        }
        if self.waiting.len() >= SWEEP_AT {
            self.waiting.retain(|_, waiters| !waiters.iter().all(oneshot::Sender::is_closed));
        }
        self.waiting.entry(position).or_default().push(waiter);
        released
    }

    pub(super) fn watch(&self) -> watch::Receiver<Position> {
        self.watchers.subscribe()
    }

    pub(super) fn change_to_settle(&self) -> Option<Position> {
        self.rosters.unsettled().filter(|&change| change <= self.in_force.position)
    }

    pub(super) fn origin(&self) -> Origin {
        self.history.origin()
    }

    pub(super) fn vouched_by(&self, node: &NodeName) -> Position {
        self.collector.vouched_by(node)
    }

    fn release(&mut self) {
        let in_force = self.collector.in_force(&self.history, &self.rosters);
        if std::mem::replace(&mut self.in_force, in_force) == in_force {
            return;
        }
        self.waits.end(clock::now(), in_force.position);
        self.watchers.send_replace(in_force.position);
        for (_, waiters) in self.waiting.extract_if(..=in_force.position, |_, _| true) {
            for waiter in waiters {
                waiter.send(in_force).ok();
            }
        }
    }
}

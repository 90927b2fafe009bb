//! The vouches heard so far, and the writes that wait for them.

use std::collections::BTreeMap;

use inforce_feed::clock;
use inforce_protocol::node::{Closed, Closings, Collector, InForce};
use inforce_protocol::{
    Blame, Census, LogPrefix, NodeName, Origin, Position, Rosters, Token, Vouch,
};
use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};

use super::waits::Waits;

/// Those who gave up are looked for only once this many positions are waited for.
const SWEEP_AT: usize = 1 << 17;

/// What a node has found to be in force (W1), which it tells the others.
#[derive(Serialize, Deserialize)]
pub(super) struct Finding {
    pub(super) origin: Origin,
    pub(super) position: Position,
    pub(super) census: Census,
}

/// Releases each waiting write at the moment that its position is in force.
#[derive(Default)]
pub(super) struct Tally {
    collector: Collector,
    pub(super) closings: Closings,
    history: LogPrefix,
    rosters: Rosters,
    in_force: InForce,
    waiting: BTreeMap<Position, Vec<oneshot::Sender<InForce>>>,
    watchers: watch::Sender<Position>,
    /// What each other node says is in force, for as long as its link lasts.
    elsewhere: watch::Sender<BTreeMap<NodeName, InForce>>,
    pub(super) waits: Waits,
}

impl Tally {
    pub(super) fn advance(&mut self, history: LogPrefix, rosters: &Rosters) {
        if history.position() > self.history.position() {
            self.waits.begin(clock::now(), self.history.position().next());
        }
        if history.origin() != self.origin() {
            self.elsewhere.send_modify(BTreeMap::clear);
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

    pub(super) fn finding(&self) -> Finding {
        let InForce { position, census } = self.in_force;
        Finding { origin: self.origin(), position, census }
    }

    pub(super) fn hear_finding(&mut self, from: NodeName, finding: Finding) {
        let Finding { origin, position, census } = finding;
        if origin != self.origin() {
            return self.forget_finding(from);
        }
        let found = InForce { position, census };
        self.elsewhere.send_if_modified(|all| all.insert(from, found) != Some(found));
    }

    /// The next run of that node may have a shorter log.
    pub(super) fn forget_finding(&mut self, from: NodeName) {
        self.elsewhere.send_if_modified(|all| all.remove(&from).is_some());
    }

    pub(super) fn watch_elsewhere(&self) -> watch::Receiver<BTreeMap<NodeName, InForce>> {
        self.elsewhere.subscribe()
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

    /// L6: what is known so far of the holds that `position` took away.
    pub(super) fn closed_by(&self, position: Position) -> Option<Closed> {
        let write = Token { origin: self.origin(), position };
        self.closings.of(clock::now(), write, &self.rosters, |node| self.collector.claimed_by(node))
    }

    /// L7: how many sessions each entry before `position` is still waiting for.
    pub(super) fn closing_before(&self, position: Position) -> Vec<(Blame, u32)> {
        let write = Token { origin: self.origin(), position };
        // A node that lags may have holds open which the others know to be closed.
        let closing = |blame: Blame| {
            let closed = self.closed_by(blame.upto).filter(|it| it.is_closing)?;
            (closed.unconfirmed > 0).then_some((blame, closed.unconfirmed))
        };
        self.closings.pending_before(clock::now(), write).into_iter().filter_map(closing).collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_in_force_in_another_history_counts_for_nothing() {
        let histories = [1, 2].map(|id| LogPrefix::default().restored(id << 32 | id, 0));
        let finding = |history: &LogPrefix, position| Finding {
            origin: history.origin(),
            position: Position(position),
            census: Census::default(),
        };
        let peer: NodeName = "peer".parse().unwrap();
        let mut tally = Tally::default();
        let elsewhere = tally.watch_elsewhere();
        let found = || elsewhere.borrow().get(&peer).map(|it| it.position.0);
        tally.advance(histories[0].clone(), &Rosters::default());
        for (history, position, counts) in [(0, 7, Some(7)), (1, 9, None), (0, 5, Some(5))] {
            tally.hear_finding(peer, finding(&histories[history], position));
            assert_eq!(found(), counts);
        }
        tally.advance(histories[1].clone(), &Rosters::default());
        assert_eq!(found(), None);
    }
}

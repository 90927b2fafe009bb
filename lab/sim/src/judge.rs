//! The five promises, held against the truth that no party can see.
//!
//! Of durability the simulation can say little, since its consensus is given: only that nothing is
//! acknowledged before a majority holds it.

mod holds;
mod knowledge;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use inforce_protocol::node::Collector;
use inforce_protocol::{Incarnation, Position, Vouch};

pub(crate) use self::holds::{HoldId, HoldsJudge};
pub(crate) use self::knowledge::Knowledge;
use crate::clock::Time;
use crate::log::{Entry, HistoryId, Log};
use crate::party::{NodeId, RelayAt, ServerId};

/// A broken promise.
#[derive(Debug, thiserror::Error)]
pub enum Violation {
    /// An acknowledged change is on a majority.
    #[error("promise 1 is broken: {0}")]
    NotOnMajority(String),
    /// A check that starts after a change is acknowledged reflects it, or is refused.
    #[error("promise 2 is broken: {0}")]
    Stale(String),
    /// Each cache exposes a prefix of the log.
    #[error("promise 3 is broken: {0}")]
    NotAPrefix(String),
    /// A cache that cannot prove that it is current refuses.
    #[error("promise 4 is broken: {0}")]
    Unproven(String),
    /// No cache delays a write by more than one lease.
    #[error("promise 5 is broken: {0}")]
    Overdue(String),
    /// A receipt counts no hold as closed that is not, and overlooks none that is open.
    #[error("promise 20 is broken: {0}")]
    OpenHold(String),
    /// The faults are over, and the cluster has not done what it should by itself.
    #[error("no progress: {0}")]
    Stuck(String),
    /// The message has been printed already.
    #[error("the run panicked")]
    Panic,
}

/// Returns a [`Violation`] of the given kind, with a message, unless the condition holds.
macro_rules! require {
    ($holds:expr, $kind:ident, $($message:tt)+) => {
        if !$holds {
            return Err($crate::Violation::$kind(format!($($message)+)));
        }
    };
}
pub(crate) use require;

pub(crate) type Verdict = Result<(), Violation>;

/// A lease as it really was granted.
pub(crate) struct Lease {
    pub(crate) floor: Rc<Entry>,
    pub(crate) expiry: Time,
}

/// Watches what the parties say and do.
#[derive(Default)]
pub(crate) struct Judge {
    /// The last entry that any node could have acknowledged, in the newest history that has been put to use.
    pub(crate) acknowledged: Rc<Entry>,
    pub(crate) holds: HoldsJudge,
    /// A grantor that has granted a lease that it knew better than to, and in which history.
    wrongful_grant: Option<(String, HistoryId)>,
    histories: [Progress; HistoryId::MAX_COUNT],
    /// What each node has granted to each relay.
    relays: BTreeMap<Incarnation, [Vec<Lease>; NodeId::COUNT]>,
    /// What relays have granted to each cache, for as long as the nodes' leases back that.
    caches: BTreeMap<Incarnation, Vec<Lease>>,
    /// The same for partial leases, by the node that backs them.
    partials: BTreeMap<Incarnation, [Vec<Lease>; NodeId::COUNT]>,
}

/// How far one history has come.
#[derive(Default)]
struct Progress {
    /// Each entry that was acknowledged, and when.
    acknowledged: Vec<(Time, Rc<Entry>)>,
    /// Hears each vouch as it is made, and so acknowledges sooner than the luckiest node could.
    eavesdropper: Collector,
    /// The most that each node has applied: before the log was rolled back, and after.
    held: [[Position; 2]; NodeId::COUNT],
}

impl Judge {
    /// What a check must reflect that begins now, on a cache of `log`'s history that `knows` this much.
    pub(crate) fn required(&self, log: &Log, knows: Knowledge) -> Option<&Rc<Entry>> {
        let is_outdated = log.id < self.acknowledged.history && knows.rules_out(log.id);
        if is_outdated || log.is_rehearsal {
            return Some(&self.acknowledged);
        }
        self.histories[log.id.0].acknowledged.last().map(|(_, entry)| entry)
    }

    /// The last entry of `history` that had been acknowledged before `time`.
    pub(crate) fn acknowledged_before(&self, history: HistoryId, time: Time) -> Option<&Rc<Entry>> {
        let mut entries = self.histories[history.0].acknowledged.iter();
        entries.rfind(|(at, _)| *at < time).map(|(_, entry)| entry)
    }

    pub(crate) fn applied(&mut self, node: NodeId, entry: &Entry) {
        let held =
            &mut self.histories[entry.history.0].held[node.0][usize::from(entry.after_restore)];
        *held = entry.position().max(*held);
    }

    /// The most that `node` has ever applied of a history that has `entry` in it.
    pub(crate) fn held_by(&self, node: NodeId, entry: &Entry) -> Position {
        let [first, restored] = self.histories[entry.history.0].held[node.0];
        if entry.after_restore { restored } else { first.max(restored) }
    }

    /// `node`, which `knows` this much, grants a lease in `history`.
    pub(crate) fn check_grantor(&mut self, node: NodeId, history: HistoryId, knows: Knowledge) {
        if history < self.acknowledged.history && knows.replaces(history) {
            self.wrongful_grant = Some((node.to_string(), history));
        }
    }

    /// The same for a relay, which must also stop for a rival that it has been shown.
    pub(crate) fn check_relay(&mut self, relay: RelayAt, history: HistoryId, knows: Knowledge) {
        if history < self.acknowledged.history && knows.rules_out(history) {
            self.wrongful_grant = Some((relay.to_string(), history));
        }
    }

    /// Promise 2, for the caches that have heard nothing: only the old nodes can stop those.
    pub(crate) fn check_grants(&self) -> Verdict {
        let Some((node, history)) = &self.wrongful_grant else { return Ok(()) };
        Err(Violation::Stale(format!(
            "{node} grants leases in {history}, and could know that it is replaced"
        )))
    }

    pub(crate) fn node_granted(&mut self, now: Time, node: NodeId, to: Incarnation, lease: Lease) {
        keep(&mut self.relays.entry(to).or_default()[node.0], now, lease);
    }

    /// T1: a relay's grant is worth what a majority of the roster at its `floor` has granted the relay.
    pub(crate) fn relay_granted(
        &mut self,
        now: Time,
        relay: Incarnation,
        to: Incarnation,
        floor: &Rc<Entry>,
    ) {
        let Some(held) = self.relays.get(&relay) else { return };
        let end_of = |node: &NodeId| {
            let usable = held[node.0].iter().filter(|lease| floor.reflects(&lease.floor));
            usable.map(|lease| lease.expiry).max().unwrap_or_default()
        };
        let mut ends = Vec::from_iter(floor.roster.iter().map(end_of));
        ends.sort_unstable_by(|a, b| b.cmp(a));
        let lease = Lease { floor: Rc::clone(floor), expiry: ends[ends.len() / 2] };
        keep(self.caches.entry(to).or_default(), now, lease);
    }

    /// T12: a partial lease is worth what the relay's own `node` has granted it.
    pub(crate) fn relay_granted_alone(
        &mut self,
        now: Time,
        (node, relay): (NodeId, Incarnation),
        to: Incarnation,
        floor: &Rc<Entry>,
    ) {
        let held = self.relays.get(&relay).into_iter().flat_map(|held| &held[node.0]);
        let expiry = held.filter(|it| floor.reflects(&it.floor)).map(|it| it.expiry).max();
        let lease = Lease { floor: Rc::clone(floor), expiry: expiry.unwrap_or_default() };
        keep(&mut self.partials.entry(to).or_default()[node.0], now, lease);
    }

    pub(crate) fn vouched(&mut self, now: Time, log: &Log, node: NodeId, vouch: Vouch) -> Verdict {
        let eavesdropper = &mut self.histories[log.id.0].eavesdropper;
        eavesdropper.hear(node.name(), vouch);
        let in_force = eavesdropper.in_force(&log.last().head.history, &log.last().rosters);
        self.acknowledge(now, log, in_force.position)
    }

    /// Promise 1: somebody has found `position` to be in force.
    pub(crate) fn acknowledge(&mut self, now: Time, log: &Log, position: Position) -> Verdict {
        let known = self.acknowledged_before(log.id, Time::MAX);
        if position > known.unwrap_or(log.at(Position::ZERO)).position() {
            // The first roster replaces none, so it answers for its own entry.
            let roster = &log.at(position.previous().max(Position(1))).roster;
            let entry = log.at(position);
            let holders = roster.iter().filter(|&&it| self.held_by(it, entry) >= position).count();
            require!(
                holders > roster.len() / 2,
                NotOnMajority,
                "{position} is acknowledged, and only {holders} of {roster:?} have had it"
            );
            self.histories[log.id.0].acknowledged.push((now, Rc::clone(entry)));
            let in_use = self.acknowledged.history;
            let is_released = !log.is_rehearsal && !entry.head.membership.held;
            if log.id == in_use || log.id > in_use && is_released {
                self.acknowledged = Rc::clone(entry);
            }
        }
        Ok(())
    }

    /// Promise 4: a deadline that lasts `until` rests on a majority's leases, which last as long.
    /// Nothing backs one at a held position (H2).
    pub(crate) fn backs(&self, holder: Incarnation, state: &Rc<Entry>, until: Time) -> bool {
        let mut leases = self.caches.get(&holder).into_iter().flatten();
        // Each clock on the way rounds to a nanosecond.
        let lasts = |lease: &Lease| until <= lease.expiry + Duration::from_nanos(4);
        let serves = |lease: &Lease| lasts(lease) && state.reflects(&lease.floor);
        // The cache may have counted them at any position from their floors to its own.
        let add_up = |partials: &[Vec<Lease>; NodeId::COUNT]| {
            let floors = partials.iter().flatten().filter(|it| serves(it));
            let Some(lowest) = floors.map(|it| it.floor.position()).min() else { return false };
            (lowest.0..=state.position().0).map(|at| state.back_at(Position(at))).any(|entry| {
                let counts = |it: &Lease| lasts(it) && entry.reflects(&it.floor);
                let backers = entry.roster.iter().filter(|it| partials[it.0].iter().any(counts));
                backers.count() > entry.roster.len() / 2
            })
        };
        !state.head.membership.held
            && (leases.any(serves) || self.partials.get(&holder).is_some_and(add_up))
    }

    /// The log has been cut back, and with it what was acknowledged.
    pub(crate) fn restored(&mut self, now: Time, log: &Log) {
        let end = log.last().position();
        self.acknowledged = Rc::clone(log.at(self.acknowledged.position().min(end)));
        let progress = &mut self.histories[log.id.0];
        progress.acknowledged.push((now, Rc::clone(&self.acknowledged)));
        progress.eavesdropper = Collector::default();
    }
}

/// Adds `lease` to those that still matter.
fn keep(leases: &mut Vec<Lease>, now: Time, lease: Lease) {
    let is_outdone = |it: &Lease| Rc::ptr_eq(&it.floor, &lease.floor) && it.expiry <= lease.expiry;
    leases.retain(|it| now < it.expiry && !is_outdone(it));
    leases.push(lease);
}

/// Promise 2: `server` answers from `state`, in a check that began once `required` was acknowledged.
/// A check may be paused for so long that the cluster is restored before it reads the state.
pub(crate) fn fresh(server: ServerId, state: &Entry, required: Option<&Rc<Entry>>) -> Verdict {
    let Some(required) = required else { return Ok(()) };
    require!(
        state.reflects(required) || state.supersedes(required),
        Stale,
        "{server} answers from {state}, which lacks the acknowledged change at {required}"
    );
    Ok(())
}

//! A relay between the nodes and a cache: the rules T1 to T11 of `journal/relay-rules.md`.
//!
//! A stale answer needs one check, the one lease under which it was answered, the relay that granted
//! that, and one lease from each node behind it. Any other cache, relay or lease can only hold a
//! vouch back, so the model has none. A message stays deliverable for ever, every report has arrived
//! as soon as it is sent, and a grantor may choose any floor and length that the rules allow. Clocks
//! do not drift, but that of a machine which can be paused may miss any tick.

mod relay;
#[cfg(test)]
mod tests;

use self::relay::Relay;
use crate::Model;
use crate::rosters::Rosters;

const MAX_NODES: usize = 3;
const MAX_REQUESTS: usize = 2;

/// The scope of a search, and the rules that hold in it.
#[derive(Clone, Copy, Debug)]
pub struct Relays {
    /// The roster once each position is applied, from position 0 on.
    pub rosters: &'static [&'static [usize]],
    /// The longest lease, in ticks.
    pub longest: u8,
    /// Whether the relay's machine can be paused, so that it trusts no clock.
    pub relay_pauses: bool,
    /// The same for the cache. Its reports then prove nothing, since it may have been reverted.
    pub cache_pauses: bool,
    /// What may happen to the relay, once.
    pub fault: Option<Fault>,
    /// The rule that is broken.
    pub mutant: Option<Mutant>,
}

/// A way in which a relay loses its memory.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Its process starts again.
    Restart,
    /// Its machine goes back to a snapshot, and it does not notice.
    Revert,
}

/// A plausible mistake, which must give a stale answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutant {
    /// T1: a relay that holds any lease grants the longest.
    OutlastsItsLeases,
    /// T1: it counts leases whose floors are above the one that it grants.
    IgnoresFloors,
    /// T1: it counts the newest roster, and not that at the floor.
    CountsNewestRoster,
    /// T1: one node's lease is enough.
    NeedsOneNode,
    /// T1: it grants an empty lease although its own have ended.
    GrantsWhileLapsed,
    /// T2: it grants a floor below its last report.
    FloorBelowReport,
    /// T3: it reports without waiting for the cache.
    ReportsAlone,
    /// T4: the cache's report carries its lease across a change of roster.
    ReportCrossesRoster,
    /// T5: a restart keeps the incarnation.
    KeepsIncarnation,
    /// T6: it leaves while a lease that it granted still runs.
    LeavesAtOnce,
    /// T6: it grants after it has left.
    GrantsAfterLeaving,
    /// T7: the cache counts a lease from the reply.
    CountsFromReply,
    /// K5: a cache that can be paused trusts its clock.
    CacheTrustsClock,
    /// T9: a relay that can be paused trusts its clock.
    RelayTrustsClock,
    /// T9: it uses leases that it asked for before the cache's request arrived.
    UsesEarlierRequest,
    /// T9: it adds the time for which it held the request to the nodes' length.
    AddsTimeHeld,
    /// T10: it numbers its requests, so a revert repeats them.
    NumbersRequests,
    /// T10: it records the cache's lease only when it replies.
    RecordsAtReply,
    /// T11: nodes credit its reports to its incarnation.
    CreditsIncarnation,
}

/// A lease, with either its whole length or what is left of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Lease {
    floor: u8,
    ticks: u8,
}

/// A relay's request to the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Request {
    nonce: u8,
    /// A report releases the lease only if it names this: the incarnation, or under T11 the nonce.
    account: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Node {
    vouched: u8,
    reply: Option<(Request, Lease)>,
    ticks_left: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Cache {
    position: u8,
    /// By its own clock. It stops growing when the check begins (T8).
    request_age: Option<u8>,
    asked_after_check: bool,
    reply: Option<Lease>,
}

/// All that the members remember, and the messages that they have sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; MAX_NODES],
    relay: Relay,
    snapshot: Option<Relay>,
    has_failed: bool,
    requests: [Option<Request>; MAX_REQUESTS],
    /// The highest report that names each account. Leaving counts as a report of everything.
    credit: [u8; MAX_REQUESTS],
    cache: Cache,
    /// The position that was acknowledged when the check began.
    check: Option<u8>,
}

/// One event.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "each name says what happens")]
pub enum Step {
    Tick { relay_runs: bool, cache_runs: bool },
    NodeGrants(Lease),
    NodeVouches(u8),
    RelayHearsCache,
    RelayAsks,
    RelayGrants(Lease),
    RelayReports(u8),
    RelayLeaves,
    RelayRestarts,
    SnapshotIsTaken,
    RelayIsReverted,
    CacheAsks,
    CacheApplies,
    CheckBegins,
}

/// Is given each possible step, and what it does to the state.
type Take<'a> = &'a mut dyn FnMut(Step, &dyn Fn(&mut State));

impl Relays {
    /// Whether the check can be answered.
    pub fn answers(&self, state: &State) -> bool {
        let Cache { position, request_age: Some(age), asked_after_check, reply: Some(lease) } =
            state.cache
        else {
            return false;
        };
        let trusts_clock = !self.cache_pauses || self.is(Mutant::CacheTrustsClock);
        let is_in_time = asked_after_check || trusts_clock && age < lease.ticks;
        state.check.is_some() && is_in_time && lease.floor <= position
    }

    fn is(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn last(&self) -> u8 {
        Rosters(self.rosters).last()
    }

    fn roster(&self, position: u8) -> &[usize] {
        Rosters(self.rosters).at(position)
    }

    fn changes_roster(&self, position: u8) -> bool {
        Rosters(self.rosters).change_at(position)
    }

    fn acknowledged(&self, state: &State) -> Option<u8> {
        Rosters(self.rosters).in_force(|node| state.nodes[node].vouched)
    }

    fn tick(&self, state: &mut State, relay_runs: bool, cache_runs: bool) {
        for node in &mut state.nodes {
            node.ticks_left = node.ticks_left.saturating_sub(1);
        }
        if relay_runs {
            state.relay.tick(self.longest);
        }
        if cache_runs && state.check.is_none() {
            let age = &mut state.cache.request_age;
            *age = age.map(|age| (age + 1).min(2 * self.longest));
        }
    }

    /// N1 to N3, with the relay as the holder.
    fn node_steps(&self, state: &State, index: usize, take: Take) {
        let node = state.nodes[index];
        for position in node.vouched + 1..=self.last() {
            let is_clear = node.reply.is_none_or(|(request, lease)| {
                let credit = state.credit[usize::from(request.account)];
                node.ticks_left == 0 || lease.floor.max(credit) >= position
            });
            if is_clear && state.check.is_none() {
                take(Step::NodeVouches(position), &|it| it.nodes[index].vouched = position);
            }
        }
        for &request in state.requests.iter().flatten().filter(|_| node.reply.is_none()) {
            for floor in node.vouched..=self.last() {
                for lease in (0..=self.longest).map(|ticks| Lease { floor, ticks }) {
                    take(Step::NodeGrants(lease), &|it| {
                        it.nodes[index].reply = Some((request, lease));
                        it.nodes[index].ticks_left = lease.ticks;
                    });
                }
            }
        }
    }

    fn cache_steps(&self, state: &State, take: Take) {
        if state.cache.request_age.is_none() {
            take(Step::CacheAsks, &|it| {
                it.cache.request_age = Some(0);
                it.cache.asked_after_check = it.check.is_some();
            });
        }
        if state.cache.position < self.last() {
            take(Step::CacheApplies, &|it| it.cache.position += 1);
        }
        if state.check.is_none() {
            take(Step::CheckBegins, &|it| it.check = self.acknowledged(state));
        }
    }
}

impl State {
    /// Clears what no later step reads, so that states which differ only in that are searched once.
    fn forget_the_past(&mut self) {
        if self.check.is_some() {
            // Nobody reports or vouches any more.
            self.credit = [0; MAX_REQUESTS];
            self.nodes.iter_mut().for_each(|node| node.ticks_left = 0);
        }
        if self.cache.reply.is_none() {
            return;
        }
        // Nobody grants any more.
        self.requests = [None; MAX_REQUESTS];
        for node in &mut self.nodes {
            let running = node.reply.filter(|_| node.ticks_left > 0);
            node.reply = running.map(|(request, lease)| (request, Lease { ticks: 0, ..lease }));
        }
        self.snapshot.iter_mut().chain([&mut self.relay]).for_each(Relay::forget_ages);
        if self.check.is_some() {
            *self = Self { cache: self.cache, check: self.check, ..Self::default() };
        }
    }
}

impl Model for Relays {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, take: &mut impl FnMut(Step, State)) {
        let take: Take = &mut |step, change| {
            let mut next = *state;
            change(&mut next);
            next.forget_the_past();
            Rosters(self.rosters).sort_alike(&mut next.nodes, 0);
            take(step, next);
        };
        for relay_runs in [true, !self.relay_pauses] {
            for cache_runs in [true, !self.cache_pauses] {
                take(Step::Tick { relay_runs, cache_runs }, &|it| {
                    self.tick(it, relay_runs, cache_runs)
                });
            }
        }
        for index in (0..MAX_NODES).filter(|&node| Rosters(self.rosters).has(node)) {
            self.node_steps(state, index, take);
        }
        self.relay_steps(state, take);
        self.cache_steps(state, take);
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        (self.answers(state) && Some(state.cache.position) < state.check).then_some("stale answer")
    }
}

//! Founding records (H1, H4, H5): one cache among up to three histories, whose nodes all keep running.
//!
//! History 0 exists from the start. An operator founds each later one for real or as a rehearsal,
//! and its record names any set of the earlier ones, since a backup may be old and servers may be
//! down. The latest real history that has acknowledged a change is the right one, and an answer
//! from an earlier one is stale. Links and nodes fail by not taking their steps, so every partition
//! is covered. A cache that loses its records stands for every other cache.
//!
//! No design can save a cache that has forgotten the new history, and whose lease comes from old
//! nodes that have not heard of it. Every other stale answer is a violation.

#[cfg(test)]
mod tests;

use crate::Model;

const HISTORIES: usize = 3;
const MAX_NODES: usize = 3;

/// A set of histories, one bit each.
type Set = u8;

fn bit(history: usize) -> Set {
    1 << history
}

/// A mistake in the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A node shows no record until it grants.
    SilentWhileStarting,
    /// A cache takes no record from the first node of a history, which it knows as a learner.
    IgnoresLearners,
    /// A cache answers from any history that is not replaced.
    FollowsEither,
    /// A cache that learns a record answers on until its lease ends.
    KeepsItsLease,
    /// A cache does not read its records at a start.
    ForgetsAtRestart,
    /// A new history acknowledges changes before a running cache has had the time to reach it.
    NoWait,
    /// A node that is replaced grants on.
    NeverRetires,
    /// A node is retired only until it restarts.
    RetiresInMemory,
    /// A rehearsal has a record, and serves caches.
    RehearsalIsReal,
    /// A node believes a record that no node has signed.
    Unsigned,
    /// A history also replaces what a cache reports after its founding.
    LateReports,
}

/// The scope of a search.
#[derive(Clone, Copy, Debug)]
pub struct Foundings {
    /// How many nodes each history has. One with none is never founded.
    pub nodes: [usize; HISTORIES],
    /// The mistake to make, if any.
    pub mutant: Option<Mutant>,
}

/// For each history, what its record replaces, if the holder has seen one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Records([Option<Set>; HISTORIES]);

impl Records {
    fn add(&mut self, other: Self) {
        for (own, other) in self.0.iter_mut().zip(other.0) {
            *own = own.map(|own| own | other.unwrap_or(0)).or(other);
        }
    }

    fn only(self, is_kept: impl Fn(usize, Set) -> bool) -> Self {
        Self(std::array::from_fn(|history| self.0[history].filter(|it| is_kept(history, *it))))
    }

    fn replaces(self, history: usize) -> bool {
        self.0.iter().flatten().any(|it| it & bit(history) != 0)
    }

    fn allows(self, history: usize) -> bool {
        let is_rival = |it: usize| it != history && self.0[it].is_some() && !self.replaces(it);
        !self.replaces(history) && !(0..HISTORIES).any(is_rival)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// The records that it holds which replace its own history.
    replacers: Records,
    /// For the observer: whether one has ever reached it.
    was_told: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lease {
    history: usize,
    /// For the observer: whether a majority that had not been told could have granted it.
    is_innocent: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Knowledge {
    records: Records,
    /// For the observer: the real histories of which the cache has reached a node.
    met: Set,
}

/// The operator's histories, their nodes, and the cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    founded: usize,
    rehearsals: Set,
    /// The latest history that has acknowledged a change.
    right: usize,
    /// The record in each history's own log.
    logs: Records,
    nodes: [[Node; MAX_NODES]; HISTORIES],
    memory: Knowledge,
    disk: Knowledge,
    /// The cache answers while it has one.
    lease: Option<Lease>,
    /// For the observer: whether a restart has cost the cache its meeting with the right history.
    has_forgotten: bool,
}

impl State {
    /// Whether the cache answers from a rehearsal, or gives a stale answer that could be avoided.
    fn has_wrong_answer(&self) -> bool {
        self.lease.is_some_and(|Lease { history, is_innocent }| {
            !self.is_real(history) || history < self.right && !(self.has_forgotten && is_innocent)
        })
    }

    fn is_real(&self, history: usize) -> bool {
        self.rehearsals & bit(history) == 0
    }

    fn latest(&self) -> usize {
        (0..self.founded).rfind(|it| self.is_real(*it)).expect("history 0 is real")
    }
}

/// A node, by its history and its number there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeId(usize, usize);

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The operator gives new nodes a record that replaces this set, and founds their history.
    Found(Set),
    /// The operator founds a rehearsal.
    Rehearse,
    /// The operator has the latest real history replace this earlier one.
    Amend(usize),
    /// This history acknowledges its first change.
    Acknowledge(usize),
    /// The node restarts.
    Crash(NodeId),
    /// The node shows the cache its records.
    Link(NodeId),
    /// The same, while the node is starting.
    LinkEarly(NodeId),
    /// The cache carries its records to the node.
    Carry(NodeId),
    /// The first node asks the second, which has the address of one of its members.
    Ask(NodeId, NodeId),
    /// A lying cache tells the node that its history has been replaced.
    Forge(NodeId),
    /// The cache loads this history, and most of its nodes grant a lease.
    Renew(usize),
    /// The cache's records reach its disk.
    Store,
    /// The cache restarts.
    Restart,
    /// The cache restarts with an empty disk.
    Wipe,
}

impl Foundings {
    fn is(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn nodes_of(&self, state: &State) -> impl Iterator<Item = NodeId> + use<> {
        let counts = self.nodes;
        (0..state.founded).flat_map(move |it| (0..counts[it]).map(move |node| NodeId(it, node)))
    }

    fn has_majority(&self, state: &State, history: usize, counts: impl Fn(&Node) -> bool) -> bool {
        let nodes = &state.nodes[history][..self.nodes[history]];
        nodes.iter().filter(|it| counts(it)).count() * 2 > nodes.len()
    }

    fn shown(state: &State, NodeId(history, number): NodeId) -> Records {
        let node = state.nodes[history][number];
        let mut shown = state.logs.only(|it, _| it == history);
        shown.add(node.replacers);
        shown
    }

    fn allows(&self, records: Records, history: usize) -> bool {
        records.allows(history) || self.is(Mutant::FollowsEither) && !records.replaces(history)
    }

    fn learn(&self, state: &mut State, records: Records) {
        state.memory.records.add(records);
        if !self.is(Mutant::KeepsItsLease) {
            state.lease.take_if(|it| !self.allows(state.memory.records, it.history));
        }
    }

    fn tell(state: &mut State, NodeId(history, number): NodeId, records: Records) {
        let node = &mut state.nodes[history][number];
        node.replacers.add(records.only(|_, replaces| replaces & bit(history) != 0));
        node.was_told |= records.replaces(history);
    }

    fn renew(&self, state: &mut State, history: usize) {
        let grants =
            |node: &Node| !node.replacers.replaces(history) || self.is(Mutant::NeverRetires);
        if state.logs.0[history].is_some() && self.has_majority(state, history, grants) {
            // The state that the cache loads has its history's record in it.
            self.learn(state, state.logs.only(|it, _| it == history));
            if self.allows(state.memory.records, history) {
                let is_innocent = self.has_majority(state, history, |node| !node.was_told);
                state.lease = Some(Lease { history, is_innocent });
            }
        }
    }

    fn after(&self, mut state: State, step: Step) -> State {
        match step {
            Step::Found(replaces) => {
                state.logs.0[state.founded] = Some(replaces);
                state.founded += 1;
            }
            Step::Rehearse => {
                state.logs.0[state.founded] = self.is(Mutant::RehearsalIsReal).then_some(bit(0));
                state.rehearsals |= bit(state.founded);
                state.founded += 1;
            }
            Step::Amend(old) => *state.logs.0[state.latest()].get_or_insert(0) |= bit(old),
            Step::Acknowledge(right) => state = State { right, has_forgotten: false, ..state },
            Step::Crash(NodeId(history, number)) => {
                let node = &mut state.nodes[history][number];
                node.replacers = node.replacers.only(|_, _| !self.is(Mutant::RetiresInMemory));
            }
            Step::Link(node) | Step::LinkEarly(node) => {
                let NodeId(history, number) = node;
                state.memory.met |= bit(history) & !state.rehearsals;
                state.has_forgotten &= history != state.right;
                let is_lost = number == 0 && self.is(Mutant::IgnoresLearners)
                    || step == Step::LinkEarly(node) && self.is(Mutant::SilentWhileStarting);
                if !is_lost {
                    let shown = Self::shown(&state, node);
                    self.learn(&mut state, shown);
                }
            }
            Step::Carry(node @ NodeId(history, _)) => {
                let Knowledge { records, met } = state.memory;
                Self::tell(&mut state, node, records);
                if let Some(own) = &mut state.logs.0[history]
                    && self.is(Mutant::LateReports)
                {
                    *own |= met & !bit(history);
                }
            }
            Step::Ask(node, member) => {
                let shown = Self::shown(&state, member);
                Self::tell(&mut state, node, shown);
            }
            Step::Forge(node) if self.is(Mutant::Unsigned) => {
                Self::tell(&mut state, node, Records([Some(Set::MAX); HISTORIES]));
            }
            Step::Forge(_) => {}
            Step::Renew(history) => self.renew(&mut state, history),
            Step::Store => state.disk = state.memory,
            Step::Restart | Step::Wipe => {
                if step == Step::Wipe {
                    state.disk = Knowledge::default();
                }
                let records = state.disk.records.only(|_, _| !self.is(Mutant::ForgetsAtRestart));
                state.memory = Knowledge { records, ..state.disk };
                state.has_forgotten = state.right > 0 && state.disk.met & bit(state.right) == 0;
                state.lease = None;
            }
        }
        state
    }

    /// Whether the cache answers from the latest history once that one's nodes run, and the
    /// operator has amended it against the real histories before it. No rehearsal needs that.
    fn can_recover(&self, state: &State) -> bool {
        let latest = state.latest();
        let amendments = (0..latest).filter(|it| state.is_real(*it)).map(Step::Amend);
        let steps = amendments.chain([Step::Renew(latest)]);
        let end = steps.fold(State { lease: None, ..*state }, |it, step| self.after(it, step));
        end.lease.is_some()
    }
}

impl Model for Foundings {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        self.after(State::default(), Step::Found(0))
    }

    fn steps(&self, state: &State, take: &mut impl FnMut(Step, State)) {
        let mut take = |step| take(step, self.after(*state, step));
        if self.nodes.get(state.founded).is_some_and(|count| *count > 0) {
            let sets = (0..bit(state.founded)).filter(|it| it & state.rehearsals == 0);
            sets.map(Step::Found).chain([Step::Rehearse]).for_each(&mut take);
        }
        (0..state.latest()).filter(|it| state.is_real(*it)).map(Step::Amend).for_each(&mut take);
        for history in (state.right + 1..state.founded).filter(|it| state.is_real(*it)) {
            // H4: the wait is long enough for a running cache to reach one of the new nodes.
            if state.memory.met & bit(history) != 0 || self.is(Mutant::NoWait) {
                take(Step::Acknowledge(history));
            }
        }
        for node in self.nodes_of(state) {
            let steps = [Step::Crash, Step::Link, Step::LinkEarly, Step::Carry, Step::Forge];
            steps.into_iter().for_each(|step| take(step(node)));
            self.nodes_of(state).for_each(|member| take(Step::Ask(node, member)));
        }
        (0..state.founded).map(Step::Renew).for_each(&mut take);
        [Step::Store, Step::Restart, Step::Wipe].into_iter().for_each(take);
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        let is_stuck = || (!self.can_recover(state)).then_some("the right history cannot serve");
        state.has_wrong_answer().then_some("a wrong answer").or_else(is_stuck)
    }
}

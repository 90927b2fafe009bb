//! A worker that asks the nodes for itself: rule Q6. [`crate::ties`] has how the product meets a revert.
//!
//! No lease and no clock takes part in it, so the model has
//! neither, and a pause of any machine is just a span without its steps. A node may vouch for anything
//! at any time, as it does once the server's lease has run out. A datagram stays deliverable for ever,
//! so it can be lost, repeated, late or overtaken. A node replies with the lowest floor that the rule
//! allows, and the worker keeps each node's lowest reply, since no other could make an answer stale.

#[cfg(test)]
mod tests;

use crate::Model;
use crate::rosters::Rosters;

const MAX_NODES: usize = 5;

/// One for an earlier check, one for the judged check, and one for that check again after a revert.
const NONCES: usize = 3;

/// The scope of a search, and the rules that hold in it.
#[derive(Clone, Copy, Debug)]
pub struct Proofs {
    /// The roster once each position is applied, from position 0 on.
    pub rosters: &'static [&'static [usize]],
    /// How many replies a check needs beyond a majority.
    pub extra_replies: usize,
    /// What may happen, once.
    pub fault: Option<Fault>,
    /// The rule that is broken.
    pub mutant: Option<Mutant>,
}

/// A way in which a machine loses its memory.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The first node's process starts again.
    NodeRestart,
    /// The first node's machine goes back to a snapshot.
    NodeRevert,
    /// The server's machine does, with its cache and its worker, and does not notice.
    ServerRevert,
}

/// A plausible mistake, which must give a stale answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutant {
    /// Q6a: a node sends its vouch before the thread that answers datagrams can see the new floor.
    PublishesFloorLate,
    /// Q6a: a node answers at once after a start, without a read index.
    AnswersAtStart,
    /// Q6b: a node looks for a revert now and then, and not after each request.
    LooksNowAndThen,
    /// Q6c: a check waits for a proof that was asked for before it began.
    JoinsEarlierProof,
    /// Q6c: a reply counts whatever its nonce.
    IgnoresNonce,
    /// Q6c: nonces come from the worker's memory, be that a counter, a generator or a stock.
    DrawsFromMemory,
    /// Q6d: one reply too few is enough.
    NeedsOneLess,
    /// Q6d: a reply that arrives twice counts twice.
    CountsRepeats,
    /// Q6d: a majority of replies is enough if the lowest floor among them is applied.
    TakesLowestFloor,
    /// Q6d: a reply counts from any node that has a key, such as a learner.
    CountsStrangers,
    /// Q6d: it counts the roster that its cache had when it asked.
    CountsRosterAtRequest,
    /// Q6d: it counts the newest roster, as the replies might name it.
    CountsNewestRoster,
    /// Q6e: it decides while it waits, and holds the floors against the cache's later position.
    ComparesLaterPosition,
}

/// What a node's machine remembers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Memory {
    /// What its replies say.
    floor: u8,
    /// Whether it waits for its read index (N4).
    is_starting: bool,
    /// The requests that it has read, and may reply to.
    has_heard: [bool; NONCES],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Node {
    /// The most that it has ever vouched for, which others remember.
    vouched: u8,
    memory: Memory,
    /// The lowest floor that it has replied with, to each nonce.
    replies: [Option<u8>; NONCES],
}

/// What the server's machine remembers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    position: u8,
    /// How many nonces it knows that it has drawn.
    drawn: u8,
    check: Option<Check>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Check {
    /// The position that was acknowledged when it began. Only the judge reads this.
    required: u8,
    /// Its nonce, and the cache's position when it asked.
    request: Option<(u8, u8)>,
    /// The position of the state that it has taken its decision from.
    decided_at: Option<u8>,
}

/// All that the members remember, and the datagrams that they have sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; MAX_NODES],
    server: Server,
    /// How many nonces have been sent.
    sent: u8,
    node_snapshot: Option<Memory>,
    server_snapshot: Option<Server>,
    has_failed: bool,
    /// Whether the first node has been reverted, and has yet to notice.
    is_reverted: bool,
}

/// One event.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "each name says what happens")]
pub enum Step {
    NodeVouches(u8),
    NodePublishesFloor,
    NodeHears { nonce: u8 },
    NodeReplies { nonce: u8, floor: u8 },
    NodeRestarts,
    NodeAppliesReadIndex,
    SnapshotIsTaken,
    MachineIsReverted,
    CacheApplies,
    EarlierCheckAsks,
    CheckBegins,
    CheckAsks { nonce: u8 },
    CheckDecides,
}

/// Is given each possible step, and what it does to the state.
type Take<'a> = &'a mut dyn FnMut(Step, &dyn Fn(&mut State));

impl Proofs {
    /// The position from which the check can be answered, if it can.
    fn answer(&self, state: &State) -> Option<u8> {
        let Check { request, decided_at, .. } = state.server.check?;
        let (nonce, asked_at) = request?;
        let decided_at = decided_at?;
        let position =
            if self.is(Mutant::ComparesLaterPosition) { state.server.position } else { decided_at };
        let roster = self.rosters().at(match self.mutant {
            Some(Mutant::CountsRosterAtRequest) => asked_at,
            Some(Mutant::CountsNewestRoster) => self.rosters().last(),
            _ => position,
        });
        let floor = |node: usize| match state.nodes[node].replies {
            replies if self.is(Mutant::IgnoresNonce) => replies.into_iter().flatten().min(),
            replies => replies[usize::from(nonce)],
        };
        let is_counted = |node: &usize| roster.contains(node) || self.is(Mutant::CountsStrangers);
        let floors = (0..MAX_NODES).filter(is_counted).filter_map(floor);
        let applied = floors.clone().filter(|&floor| floor <= position).count();
        let count = match self.mutant {
            Some(Mutant::NeedsOneLess) => applied + 1,
            Some(Mutant::CountsRepeats) => 2 * applied,
            Some(Mutant::TakesLowestFloor) if applied > 0 => floors.count(),
            _ => applied,
        };
        (count > roster.len() / 2 + self.extra_replies).then_some(decided_at)
    }

    fn is(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn rosters(&self) -> Rosters {
        Rosters(self.rosters)
    }

    fn node_steps(&self, state: &State, index: usize, take: Take) {
        let Node { vouched, memory, .. } = state.nodes[index];
        if memory.is_starting {
            return take(Step::NodeAppliesReadIndex, &|it| {
                it.nodes[index].memory = Memory { floor: vouched, ..Memory::default() };
            });
        }
        // A vouch after the check has begun only raises a floor, unless the check will begin again.
        let may_matter = state.server.check.is_none() || state.server_snapshot.is_some();
        for position in (vouched + 1..=self.rosters().last()).filter(|_| may_matter) {
            take(Step::NodeVouches(position), &|it| {
                it.nodes[index].vouched = position;
                if !self.is(Mutant::PublishesFloorLate) {
                    it.nodes[index].memory.floor = position;
                }
            });
        }
        if self.is(Mutant::PublishesFloorLate) {
            take(Step::NodePublishesFloor, &|it| it.nodes[index].memory.floor = vouched);
        }
        // Only a snapshot can come between a request and its reply to any effect.
        let replies_at_once = index > 0 || self.fault != Some(Fault::NodeRevert);
        for nonce in (0..state.sent).filter(|&nonce| self.can_count(state, nonce)) {
            if replies_at_once || memory.has_heard[usize::from(nonce)] {
                take(Step::NodeReplies { nonce, floor: memory.floor }, &|it| {
                    let lowest = &mut it.nodes[index].replies[usize::from(nonce)];
                    *lowest = Some(lowest.unwrap_or(u8::MAX).min(memory.floor));
                });
            } else if state.is_reverted && !self.is(Mutant::LooksNowAndThen) {
                take(Step::NodeRestarts, &|it| self.restart(it));
            } else {
                take(Step::NodeHears { nonce }, &|it| {
                    it.nodes[index].memory.has_heard[usize::from(nonce)] = true;
                });
            }
        }
    }

    /// Whether a reply to `nonce` could still count. The others are forgotten, to save states.
    fn can_count(&self, state: &State, nonce: u8) -> bool {
        let request = state.server.check.and_then(|check| check.request);
        request.is_none_or(|(own, _)| own == nonce)
            || state.server_snapshot.is_some()
            || self.is(Mutant::IgnoresNonce)
    }

    fn restart(&self, state: &mut State) {
        let is_starting = !self.is(Mutant::AnswersAtStart);
        state.nodes[0].memory = Memory { is_starting, ..Memory::default() };
        state.is_reverted = false;
        state.has_failed = true;
    }

    fn server_steps(&self, state: &State, take: Take) {
        let Server { position, drawn, check } = state.server;
        if position < self.rosters().last() {
            take(Step::CacheApplies, &|it| it.server.position += 1);
        }
        let send = |state: &mut State, nonce: u8| {
            state.server.drawn = nonce + 1;
            state.sent = state.sent.max(nonce + 1);
        };
        let Some(check) = check else {
            if state.sent == 0 {
                take(Step::EarlierCheckAsks, &|it| send(it, 0));
            }
            let required = self.rosters().in_force(|node| state.nodes[node].vouched).unwrap_or(0);
            let check = Some(Check { required, ..Check::default() });
            return take(Step::CheckBegins, &|it| it.server.check = check);
        };
        if check.request.is_none() {
            let nonce = match self.mutant {
                Some(Mutant::JoinsEarlierProof) => drawn.saturating_sub(1),
                Some(Mutant::DrawsFromMemory) => drawn,
                _ => state.sent,
            };
            take(Step::CheckAsks { nonce }, &|it| {
                send(it, nonce);
                it.server.check = Some(Check { request: Some((nonce, position)), ..check });
            });
        }
        // Before it asks, while it waits, or again because a floor was higher.
        take(Step::CheckDecides, &|it| {
            it.server.check = Some(Check { decided_at: Some(position), ..check });
        });
    }

    fn fault_steps(&self, state: &State, take: Take) {
        match (self.fault.filter(|_| !state.has_failed), state.node_snapshot, state.server_snapshot)
        {
            (None, ..) => {}
            (Some(Fault::NodeRestart), ..) => take(Step::NodeRestarts, &|it| self.restart(it)),
            (Some(Fault::NodeRevert), None, _) => {
                take(Step::SnapshotIsTaken, &|it| it.node_snapshot = Some(it.nodes[0].memory));
            }
            (Some(Fault::NodeRevert), Some(memory), _) => take(Step::MachineIsReverted, &|it| {
                it.nodes[0].memory = memory;
                *it = State { node_snapshot: None, has_failed: true, is_reverted: true, ..*it };
            }),
            (Some(Fault::ServerRevert), _, None) => {
                take(Step::SnapshotIsTaken, &|it| it.server_snapshot = Some(it.server));
            }
            (Some(Fault::ServerRevert), _, Some(server)) => take(Step::MachineIsReverted, &|it| {
                *it = State { server, server_snapshot: None, has_failed: true, ..*it };
            }),
        }
    }
}

impl Model for Proofs {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, take: &mut impl FnMut(Step, State)) {
        // Only the first node fails, so it is like no other.
        let fails = matches!(self.fault, Some(Fault::NodeRestart | Fault::NodeRevert));
        let take: Take = &mut |step, change| {
            let mut next = *state;
            change(&mut next);
            for nonce in 0..NONCES {
                if !self.can_count(&next, nonce as u8) {
                    next.nodes.iter_mut().for_each(|node| node.replies[nonce] = None);
                    next.nodes[0].memory.has_heard[nonce] = false;
                }
            }
            self.rosters().sort_alike(&mut next.nodes, usize::from(fails));
            take(step, next);
        };
        for index in (0..MAX_NODES).filter(|&node| self.rosters().has(node)) {
            self.node_steps(state, index, take);
        }
        self.server_steps(state, take);
        self.fault_steps(state, take);
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        (self.answer(state)? < state.server.check?.required).then_some("stale answer")
    }
}

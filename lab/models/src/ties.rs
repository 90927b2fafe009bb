//! Q6b: a proof beside a node that is put back to a snapshot, and never notices.
//!
//! One write is made, which the server's cache never gets. So every proof of a check that begins after
//! the acknowledgement is stale. There is no clock, and a pause is just a span without steps. The first
//! node is reverted. Its links then carry nothing more to it, though what it had sent may still arrive.

#[cfg(test)]
mod tests;

use crate::Model;

const MAX_PEERS: usize = 4;
const PINGS: u8 = 2;

/// The scope of a search, and the rules that hold in it.
#[derive(Clone, Copy, Debug)]
pub struct Ties {
    /// How many nodes there are.
    pub nodes: usize,
    /// How many replies a check needs beyond a majority.
    pub extra_replies: usize,
    /// Whether to overlook a proof of which no node has heard from the reverted one since its
    /// snapshot. No link would break for such a revert either.
    pub assumes_a_word: bool,
    /// The rule that is broken.
    pub mutant: Option<Mutant>,
}

/// A plausible mistake, which must give a stale answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutant {
    /// The pings are not compared.
    IgnoresPings,
    /// The peers' word of a vouch is not heeded.
    IgnoresVouches,
    /// It is enough that one of the others bears a node out.
    HeedsOnePeer,
}

/// What the first node's machine remembers, and states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Memory {
    has_vouched: bool,
    pinged: [u8; MAX_PEERS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    has_vouched: bool,
    /// The last of its pings that the first node has ever answered, and whether after the snapshot.
    on_its_way: (u8, bool),
    answered: u8,
    has_heard_vouch: bool,
    /// Whether anything has arrived that was sent after the snapshot. Only the judge reads this.
    has_had_a_word: bool,
}

/// All that the nodes remember.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    first: Memory,
    peers: [Peer; MAX_PEERS],
    snapshot: Option<Memory>,
    has_first_vouched: bool,
    is_reverted: bool,
}

/// One event, with the peer that it concerns.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "each name says what happens")]
pub enum Step {
    FirstVouches,
    PeerVouches(usize),
    PingArrives(usize),
    AnswerArrives(usize),
    VouchArrives(usize),
    SnapshotIsTaken,
    FirstIsReverted,
}

impl Ties {
    fn majority(&self) -> usize {
        self.nodes / 2 + 1
    }

    /// Whether the first node and the `others`, by their numbers, prove the cache to be current.
    /// A later reply of any of them could only tell against that.
    fn proves(&self, state: &State, others: &[usize]) -> bool {
        let bears_out = |&nth: &usize| {
            let Peer { answered, has_heard_vouch, .. } = state.peers[nth];
            (answered <= state.first.pinged[nth] || self.mutant == Some(Mutant::IgnoresPings))
                && (!has_heard_vouch || self.mutant == Some(Mutant::IgnoresVouches))
        };
        let is_borne_out = match self.mutant {
            Some(Mutant::HeedsOnePeer) => others.iter().any(bears_out),
            _ => others.iter().all(bears_out),
        };
        let count = others.len() + 1;
        let shares_two = count + self.majority() >= self.nodes + 2;
        let has_floor =
            state.first.has_vouched || others.iter().any(|&it| state.peers[it].has_vouched);
        !has_floor && count >= self.majority() + self.extra_replies && (shares_two || is_borne_out)
    }

    /// Each set of peers that makes a proof with the first node.
    fn proofs<'a>(&'a self, state: &'a State) -> impl Iterator<Item = Vec<usize>> + 'a {
        let peers = self.nodes - 1;
        let members = move |set: u32| Vec::from_iter((0..peers).filter(|it| set >> it & 1 == 1));
        (0..1 << peers).map(members).filter(|it| self.proves(state, it))
    }
}

impl Model for Ties {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, take: &mut impl FnMut(Step, State)) {
        let mut take = |step, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            take(step, next);
        };
        // More pings add nothing beside many peers but states.
        let pings = if self.nodes > 3 { 1 } else { PINGS };
        for (nth, peer) in state.peers[..self.nodes - 1].iter().enumerate() {
            take(Step::PeerVouches(nth), &|it| it.peers[nth].has_vouched = true);
            take(Step::AnswerArrives(nth), &|it| {
                it.peers[nth].answered = peer.on_its_way.0;
                it.peers[nth].has_had_a_word |= peer.on_its_way.1;
            });
            if !state.is_reverted && state.first.pinged[nth] < pings {
                take(Step::PingArrives(nth), &|it| {
                    it.first.pinged[nth] += 1;
                    it.peers[nth].on_its_way = (it.first.pinged[nth], it.snapshot.is_some());
                });
            }
            if state.has_first_vouched {
                take(Step::VouchArrives(nth), &|it| {
                    it.peers[nth].has_heard_vouch = true;
                    it.peers[nth].has_had_a_word = true;
                });
            }
        }
        match state.snapshot {
            _ if state.is_reverted => return,
            None => take(Step::SnapshotIsTaken, &|it| it.snapshot = Some(it.first)),
            Some(first) => take(Step::FirstIsReverted, &|it| {
                *it = State { first, snapshot: None, is_reverted: true, ..*it };
            }),
        }
        take(Step::FirstVouches, &|it| {
            it.first.has_vouched = true;
            it.has_first_vouched = true;
        });
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        let vouches = state.peers.iter().filter(|it| it.has_vouched).count();
        let is_acknowledged = vouches + usize::from(state.has_first_vouched) >= self.majority();
        let counts = |others: Vec<usize>| {
            !self.assumes_a_word || others.iter().any(|&it| state.peers[it].has_had_a_word)
        };
        (is_acknowledged && self.proofs(state).any(counts)).then_some("stale answer")
    }
}

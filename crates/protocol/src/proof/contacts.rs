//! Whom a cache's workers ask, and when the replies amount to a proof (Q6b, Q6d).

use core::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;

use super::{Pass, Reply, Statement, Thinning, Weight};
use crate::{Head, Origin, Position};

/// Room for a site's relays and a large roster. Any beyond these are not asked.
pub const MAX_CONTACTS: usize = 12;

/// A machine that a worker may ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contact {
    /// Where its link was reached.
    pub address: SocketAddr,
    /// What it has issued over that link.
    pub pass: Pass,
    /// What its certificate and the roster make it.
    pub role: Role,
    /// Whether it lately spoke for a whole majority. This only decides who is asked.
    pub is_steady: bool,
    /// How long its replies have lately taken.
    pub round_trip: Duration,
    /// What share of the checks it last said that it can take.
    pub thinning: Thinning,
}

/// Whether a contact's statement is a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A node of the roster.
    Voter,
    /// A site's relay, or that of a node without a vote.
    Relay,
    /// A site's relay that has this place in the cache's [warrant](crate::witness::Warrant).
    Witness(u8),
}

/// What a cache tells its workers. The default has nobody to ask.
///
/// It must be published before any state that has another roster or era, so a worker that reads a
/// position and then this has the roster at that position, unless `from` is beyond it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contacts {
    /// The cache's history.
    pub origin: Origin,
    /// The first position that the rest is known to be true of.
    pub from: Position,
    /// The log's hash from there on. A floor with another may be of a log that has parted from it (H1).
    pub era: u64,
    /// The size of the roster, whoever of it can be asked.
    pub voters: usize,
    /// Each machine once, the best first.
    pub list: ArrayVec<Contact, MAX_CONTACTS>,
}

impl Contacts {
    /// For states from `head` on, with nobody to ask yet.
    pub fn at(head: &Head) -> Self {
        Self {
            origin: head.history.origin(),
            from: head.history.position(),
            era: head.history.mark().hash,
            voters: head.membership.roster.0.len(),
            list: ArrayVec::new(),
        }
    }

    /// Those whose replies could count. There are none if all of them together could prove nothing.
    pub fn useful(&self) -> impl Iterator<Item = &Contact> + Clone {
        let voters = self.list.iter().filter(|it| it.role == Role::Voter).count();
        let are_enough = voters >= self.majority();
        self.list.iter().filter(move |it| it.is_steady || are_enough && it.role == Role::Voter)
    }

    /// The witness that has this place.
    pub fn witness(&self, nth: usize) -> Option<&Contact> {
        self.list.iter().find(|it| it.role == Role::Witness(nth as u8))
    }

    /// The share of the checks that all can take who may be asked.
    pub fn thinning(&self) -> Thinning {
        let witnesses = self.list.iter().filter(|it| matches!(it.role, Role::Witness(_)));
        witnesses.chain(self.useful()).map(|it| it.thinning).max().unwrap_or_default()
    }

    /// Whether there is nobody whose reply could count.
    pub fn are_useless(&self) -> bool {
        let has_witness = self.list.iter().any(|it| matches!(it.role, Role::Witness(_)));
        !has_witness && self.useful().next().is_none()
    }

    /// The fewest that should do, leaving out the one with the `shunned` ticket if others will.
    pub fn first(&self, shunned: u64) -> ArrayVec<&Contact, MAX_CONTACTS> {
        let is_shunned = |it: &&Contact| it.pass.ticket == shunned;
        let liked = self.useful().filter(|it| !is_shunned(it));
        let all = liked.clone().chain(self.useful().filter(is_shunned));
        let voters = all.clone().filter(|it| it.role == Role::Voter).take(self.majority());
        let voters = ArrayVec::from_iter(voters);
        match liked.into_iter().find(|it| it.is_steady) {
            Some(steady) => ArrayVec::from_iter([steady]),
            None if voters.len() == self.majority() => voters,
            None => all.take(1).collect(),
        }
    }

    /// Whether the state at `position` has all that was acknowledged before a nonce was drawn, given
    /// each contact's reply with that nonce. The cache's wall clock showed `unix_ms`.
    ///
    /// Read the clock first, then the position, and then these contacts. Every later state is proved too.
    pub fn prove(
        &self,
        position: Position,
        unix_ms: u64,
        reply_of: impl Fn(&Contact) -> Option<Reply>,
    ) -> bool {
        let is_reached = |it: &Statement| {
            it.origin == self.origin && it.floor.hash == self.era && it.floor.position <= position
        };
        let mut votes = ArrayVec::<Statement, MAX_CONTACTS>::new();
        for contact in self.list.iter().filter(|_| self.from <= position) {
            match reply_of(contact).and_then(|it| it.statement).filter(is_reached) {
                Some(whole) if whole.weight == Weight::Whole && whole.unix_ms <= unix_ms => {
                    return true;
                }
                Some(vote) if contact.role == Role::Voter => votes.push(vote),
                _ => {}
            }
        }
        votes.sort_unstable_by_key(|it| std::cmp::Reverse(it.unix_ms));
        // C8, H7: a cache whose clock is behind the nodes' has been paused, and must hear of that first.
        let is_on_time = votes.get(self.majority() - 1).is_some_and(|it| it.unix_ms <= unix_ms);
        let shares_two = votes.len() + self.majority() >= self.voters + 2;
        is_on_time && (shares_two || bear_each_other_out(&votes, position))
    }

    fn majority(&self) -> usize {
        self.voters / 2 + 1
    }
}

/// Q6b: a bare majority may share only one node with the one that vouched. If that has been reverted,
/// each of the others that has heard from it since its snapshot shows that.
fn bear_each_other_out(votes: &[Statement], position: Position) -> bool {
    let is_borne_out = |(nth, one): (usize, &Statement)| {
        let mut others = votes[..nth].iter().chain(&votes[nth + 1..]);
        others.all(|other| other.ties.bear_out(&one.ties, position))
    };
    votes.iter().enumerate().all(is_borne_out)
}

#[cfg(test)]
mod tests;

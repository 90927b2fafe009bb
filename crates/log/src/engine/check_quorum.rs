//! D7: a candidate or leader gives up its term once no majority has answered it lately. No I/O.
//!
//! This makes an absent node harmless to D6. A vote or an acknowledgement that the absent node holds
//! has either been used, and then a majority reports it, or will never be.
//!
//! Heartbeats are short, and have connections of their own. So a leader whose long packets are lost is
//! still answered, and must see for itself that it is [stuck](CheckQuorum::is_stuck).

use std::collections::BTreeMap;
use std::time::Duration;

use inforce_protocol::NodeName;

use crate::disk::Contents;

/// An answer counts for this long, from when its request was sent.
pub(crate) const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);

/// Entries were stuck if their peer went on answering for this long before their connection broke. A new
/// connection has as long again to deliver some.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// A request on its way.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub(crate) term: u64,
    at: Duration,
}

/// Who has answered this node, in the last term in which it has campaigned.
#[derive(Default)]
pub(crate) struct CheckQuorum {
    term: u64,
    campaigned: Duration,
    /// When the latest request that each peer has answered was sent.
    answered: BTreeMap<NodeName, Duration>,
    /// The index of the first entry that was stuck on its way to each peer, and when it was lost.
    stuck: BTreeMap<NodeName, (u64, Duration)>,
    lapsed: bool,
}

impl CheckQuorum {
    /// Call it before any request for a vote, append or snapshot leaves.
    pub(crate) fn send(&mut self, term: u64, now: Duration) -> Sent {
        if term > self.term {
            *self = Self { term, campaigned: now, ..Self::default() };
        }
        Sent { term, at: now }
    }

    /// Whether node `own` may still use the reply to `sent`. `follower` is the peer, if that has
    /// answered an append or a snapshot: D6 sees no other answers, so no others prolong the term.
    pub(crate) fn receive(
        &mut self,
        own: NodeName,
        log: &Contents,
        sent: Sent,
        follower: Option<NodeName>,
        now: Duration,
    ) -> bool {
        let heard = |name: &NodeName| *self.answered.get(name).unwrap_or(&self.campaigned);
        let is_recent = |name: &NodeName| *name == own || now < heard(name) + QUORUM_TIMEOUT;
        self.lapsed |= !log.has_majority(is_recent);
        let usable = sent.term == self.term && !self.lapsed;
        if let Some(follower) = follower.filter(|_| usable) {
            let latest = self.answered.entry(follower).or_default();
            *latest = sent.at.max(*latest);
        }
        usable
    }

    /// The connection has broken on which `peer` was `sent` the entries from the index `first` on.
    pub(crate) fn lose(&mut self, peer: NodeName, sent: Sent, first: u64, now: Duration) {
        let has_outlived = self.answered.get(&peer).is_some_and(|&at| at >= sent.at + STUCK_AFTER);
        if sent.term == self.term && has_outlived {
            self.stuck.entry(peer).or_insert((first, now));
        }
    }

    /// `peer` has the log up to the index `last`.
    pub(crate) fn deliver(&mut self, peer: NodeName, last: u64) {
        self.stuck.retain(|name, (first, _)| *name != peer || last < *first);
    }

    /// Whether the peers that answer node `own` make a majority only with some that its entries do not reach.
    pub(crate) fn is_stuck(&self, own: NodeName, log: &Contents, now: Duration) -> bool {
        let answers = |name: &NodeName| {
            *name == own || self.answered.get(name).is_some_and(|&at| now < at + QUORUM_TIMEOUT)
        };
        let is_starved = |name: &NodeName| {
            let lost = self.stuck.get(name).zip(self.answered.get(name));
            lost.is_some_and(|(&(_, lost), &answered)| answered >= lost + STUCK_AFTER)
        };
        !self.stuck.is_empty()
            && log.has_majority(answers)
            && !log.has_majority(|name| answers(name) && !is_starved(name))
    }
}

//! D7: a candidate or leader gives up its term once no majority has answered it lately. No I/O.
//!
//! This makes an absent node harmless to D6. A vote or an acknowledgement that the absent node holds
//! has either been used, and then a majority reports it, or will never be.

use std::collections::BTreeMap;
use std::time::Duration;

use inforce_protocol::NodeName;

use crate::disk::Contents;

/// An answer counts for this long, from when its request was sent.
pub(crate) const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);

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
}

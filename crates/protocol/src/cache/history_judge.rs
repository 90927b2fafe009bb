//! H1: what one incarnation makes of the histories that its nodes say they serve.
//!
//! Every reply names its node's history. If that is the cache's own, the reply counts. If it is one
//! that the cache must not follow, the node is a *stray* and its replies are ignored. Any other
//! history ends the incarnation, and [`Histories`] decides what the next may load.

use std::collections::BTreeSet;

use super::Histories;
use crate::{Head, LeaseReply, NodeName, Origin, Withheld};

/// What a reply's history means for the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The reply counts.
    Own,
    /// The reply is ignored.
    Stray {
        /// The node's last reply was not.
        is_new: bool,
        /// From now on the cache refuses because of this node.
        is_new_rival: bool,
    },
    /// The cache's state is of no more use.
    Foreign,
}

/// The histories that an incarnation has heard of, and which node serves which.
#[derive(Clone, Debug, Default)]
pub(super) struct HistoryJudge {
    /// It has heard of none while its state is in doubt (C9).
    histories: Histories,
    /// The nodes whose last reply was of a history that the cache does not follow.
    strays: BTreeSet<NodeName>,
    /// The nodes that have served the cache's history, since they last became members.
    joined: BTreeSet<NodeName>,
    /// The learners whose history may have replaced the cache's, or may be a rehearsal's (H1).
    /// Silence does not clear one, since the nodes of a real restore can fail too.
    rivals: BTreeSet<NodeName>,
}

impl HistoryJudge {
    /// For a cache whose state at `head` is not in doubt.
    pub(super) fn following(head: &Head) -> Self {
        Self { histories: Histories::following(head), ..Self::default() }
    }

    pub(super) fn histories(&self) -> &Histories {
        &self.histories
    }

    /// Whether no history that it has heard of keeps the cache from answering.
    pub(super) fn lets_answer(&self) -> bool {
        self.rivals.is_empty()
    }

    /// Whether `node` is a learner that the cache has not heard serve its history.
    pub(super) fn is_unproven(&self, head: &Head, node: NodeName) -> bool {
        head.membership.is_learner(node) && !self.joined.contains(&node)
    }

    pub(super) fn is_rival(&self, node: NodeName) -> bool {
        self.rivals.contains(&node)
    }

    pub(super) fn is_stray(&self, node: NodeName) -> bool {
        self.strays.contains(&node)
    }

    pub(super) fn is_of_another_cluster(&self, reply: &LeaseReply) -> bool {
        reply.floor != Err(Withheld::Starting) && self.histories.is_outsider(reply.origin)
    }

    /// Takes in `node`'s reply to a cache whose published state is at `head`.
    pub(super) fn judge(&mut self, head: &Head, node: NodeName, reply: &LeaseReply) -> Verdict {
        // Only a node that is starting is not believed: it may yet replace its own disk.
        let is_believed = reply.floor != Err(Withheld::Starting);
        if is_believed && self.must_ignore(head, node, reply.origin) {
            // A restore to a learner looks like a rehearsal on it, so the cache answers from neither.
            let is_rival =
                self.is_unproven(head, node) && !self.histories.is_replaced(reply.origin);
            return Verdict::Stray {
                is_new: self.strays.insert(node),
                is_new_rival: is_rival && self.rivals.insert(node),
            };
        }
        self.strays.remove(&node);
        if !is_believed {
            return Verdict::Own;
        }
        let was_in_doubt = self.histories.heard().is_empty();
        self.histories.hear(reply.origin);
        if was_in_doubt {
            self.histories.advance(head);
        }
        // A cache from another history looks behind, so a lease is not to be waited for.
        if reply.origin != head.history.origin() || head.history.contradicts(reply.latest) {
            return Verdict::Foreign;
        }
        self.joined.insert(node);
        self.rivals.remove(&node);
        Verdict::Own
    }

    /// The published state goes from `before` to `after`, whose membership differs.
    pub(super) fn change_membership(&mut self, before: &Head, after: &Head) {
        let has = |head: &Head, node| head.membership.nodes.iter().any(|it| it.name == node);
        self.histories.advance(after);
        self.joined.retain(|&node| has(before, node));
        self.rivals.retain(|&node| has(after, node));
    }

    /// A cache never goes back to a history that its own has replaced. Nor does it leave its own
    /// for a learner that has never served it, whose disk may be left over from a rehearsal. Any other node
    /// may be the only one that the cache knows of those that a restore or a forced `init` has put in place.
    fn must_ignore(&self, head: &Head, node: NodeName, origin: Origin) -> bool {
        let is_other = self.histories.heard().first().is_some_and(|own| *own != origin);
        let is_unproven = self.is_unproven(head, node);
        self.histories.is_replaced(origin) || is_other && is_unproven
    }
}

//! What one incarnation hands to the next: which nodes to load from, and which histories (H1, C9).

use std::collections::BTreeSet;
use std::ops::Range;

use inforce_protocol::cache::Histories;
use inforce_protocol::{Head, Moment, NodeAddress, NodeName, Roster};

pub(crate) struct Handover {
    pub(crate) nodes: Vec<NodeAddress>,
    /// The last incarnation's roster.
    pub(crate) roster: Roster,
    /// The last incarnation's last pause, for the next to tell the nodes of.
    pub(crate) last_pause: Option<Range<Moment>>,
    histories: Histories,
    /// The nodes whose last snapshot was of another cluster.
    outsiders: BTreeSet<NodeName>,
}

impl Handover {
    pub(crate) fn new(nodes: Vec<NodeAddress>) -> Self {
        Self {
            nodes,
            roster: Roster::default(),
            last_pause: None,
            histories: Histories::default(),
            outsiders: BTreeSet::new(),
        }
    }

    pub(crate) fn histories(&self) -> &Histories {
        &self.histories
    }

    /// Takes over what an incarnation, or an earlier process, knew of histories, if anything.
    pub(crate) fn follow(&mut self, histories: &Histories) {
        if !histories.heard().is_empty() {
            self.histories = histories.clone();
        }
        self.outsiders.clear();
    }

    /// Whether `node`'s snapshot at `head` may be loaded. Another cluster may have come by the
    /// address of a node that is down or retired, so it must have taken the place of most of them.
    /// It may also have replaced this one from a single address, so it is heard in any case.
    pub(crate) fn admits(&mut self, node: NodeName, head: &Head) -> bool {
        let origin = head.history.origin();
        self.histories.hear(origin);
        if self.histories.is_outsider(origin) {
            self.outsiders.insert(node);
        } else {
            self.outsiders.remove(&node);
        }
        !self.is_lone_outsider(node) && self.histories.admit(head)
    }

    /// Whether `node` is of another cluster, which has the place of too few nodes to be loaded.
    pub(crate) fn is_lone_outsider(&self, node: NodeName) -> bool {
        self.outsiders.contains(&node)
            && self.outsiders.len() * 2 <= self.nodes.len()
            && !self.roster.reached_by_majority(|it| self.outsiders.contains(it))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use inforce_protocol::Author;

    use super::*;

    /// Its origin is number `restore` of `cluster`.
    fn founded(cluster: u64, restore: u64, replaced: &[&Head]) -> Head {
        let mut head = Head::default();
        head.history.append(Author::Leader { term: 1, run_id: cluster << 32 | restore });
        let replaced = replaced.iter().map(|it| it.history.origin());
        Arc::make_mut(&mut head.membership).replace(replaced);
        head
    }

    fn three_nodes() -> (Handover, [NodeName; 3]) {
        let nodes: [NodeAddress; 3] = ["a=a:1", "b=b:1", "c=c:1"].map(|it| it.parse().unwrap());
        let names = nodes.each_ref().map(|node| node.name);
        (Handover::new(nodes.into()), names)
    }

    #[test]
    fn a_reload_takes_no_snapshot_of_another_cluster_until_most_nodes_offer_one() {
        let (mut handover, [a, b, _]) = three_nodes();
        let trial = founded(3, 0, &[]);
        let own = founded(1, 0, &[&trial]);
        let restored = founded(1, 1, &[&own]);
        let other = founded(2, 0, &[&own, &restored]);
        assert!(handover.admits(a, &other));

        handover.follow(&Histories::following(&own));
        assert!(handover.admits(a, &own) && handover.admits(a, &restored));
        assert!(!handover.admits(b, &trial));
        assert!(!handover.admits(a, &other) && !handover.admits(a, &other));
        assert!(handover.admits(b, &other));
    }

    #[test]
    fn one_node_of_another_cluster_keeps_a_reload_from_its_own_until_that_has_replaced_it() {
        let (mut handover, [a, b, _]) = three_nodes();
        let own = founded(1, 0, &[]);
        let other = founded(2, 0, &[&own]);
        handover.follow(&Histories::following(&own));
        assert!(!handover.admits(a, &other));
        assert!(!handover.admits(b, &own), "the old nodes are followed");
        assert!(!handover.admits(a, &other));
        assert!(handover.admits(b, &founded(1, 0, &[&other])));
    }

    #[test]
    fn retired_seeds_keep_no_reload_from_a_cluster_that_has_the_place_of_the_roster() {
        let (mut handover, [a, ..]) = three_nodes();
        let own = founded(1, 0, &[]);
        handover.follow(&Histories::following(&own));
        handover.roster = Roster([a].into());
        assert!(handover.admits(a, &founded(2, 0, &[&own])));
    }

    #[test]
    fn of_two_histories_a_reload_takes_neither_until_one_has_replaced_the_other() {
        let (mut handover, [a, b, _]) = three_nodes();
        let old = founded(1, 1, &[]);
        handover.follow(&Histories::following(&old));
        assert!(!handover.admits(a, &founded(1, 2, &[])));
        assert!(!handover.admits(b, &old));
        assert!(handover.admits(a, &founded(1, 2, &[&old])));
    }
}

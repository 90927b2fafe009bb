//! Where the next incarnation may load from, as far as the last one knew (H1, C9).

use std::collections::BTreeSet;
use std::ops::Range;

use inforce_protocol::cache::Histories;
use inforce_protocol::{Head, Moment, NodeAddress, NodeName};

pub(crate) struct Known {
    pub(crate) nodes: Vec<NodeAddress>,
    /// The last incarnation's last pause, for the next to tell the nodes of.
    pub(crate) last_pause: Option<Range<Moment>>,
    histories: Histories,
    /// The nodes whose last snapshot was of another cluster.
    outsiders: BTreeSet<NodeName>,
}

impl Known {
    pub(crate) fn new(nodes: Vec<NodeAddress>) -> Self {
        Self {
            nodes,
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
    pub(crate) fn admits(&mut self, node: NodeName, head: &Head) -> bool {
        let origin = head.history.origin();
        if self.histories.is_outsider(origin) {
            self.outsiders.insert(node);
            if self.outsiders.len() * 2 <= self.nodes.len() {
                return false;
            }
        } else {
            self.outsiders.remove(&node);
        }
        self.histories.hear(origin);
        self.histories.admit(head)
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

    fn three_nodes() -> (Known, [NodeName; 3]) {
        let nodes: [NodeAddress; 3] = ["a=a:1", "b=b:1", "c=c:1"].map(|it| it.parse().unwrap());
        let names = nodes.each_ref().map(|node| node.name);
        (Known::new(nodes.into()), names)
    }

    #[test]
    fn a_reload_takes_no_snapshot_of_another_cluster_until_most_nodes_offer_one() {
        let (mut known, [a, b, _]) = three_nodes();
        let trial = founded(3, 0, &[]);
        let own = founded(1, 0, &[&trial]);
        let restored = founded(1, 1, &[&own]);
        let other = founded(2, 0, &[&own, &restored]);
        assert!(known.admits(a, &other));

        known.follow(&Histories::following(&own));
        assert!(known.admits(a, &own) && known.admits(a, &restored));
        assert!(!known.admits(b, &trial));
        assert!(!known.admits(a, &other) && !known.admits(a, &other));
        assert!(known.admits(b, &other));
    }

    #[test]
    fn of_two_histories_a_reload_takes_neither_until_one_has_replaced_the_other() {
        let (mut known, [a, b, _]) = three_nodes();
        let old = founded(1, 1, &[]);
        known.follow(&Histories::following(&old));
        assert!(!known.admits(a, &founded(1, 2, &[])));
        assert!(!known.admits(b, &old));
        assert!(known.admits(a, &founded(1, 2, &[&old])));
    }
}

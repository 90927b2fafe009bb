//! Where the next incarnation may load from, as far as the last one knew (H1, C9).

use std::collections::BTreeSet;
use std::ops::Range;

use inforce_protocol::{Generation, History, Moment, NodeAddress, NodeName, Origin};

pub(crate) struct Known {
    pub(crate) nodes: Vec<NodeAddress>,
    /// The last incarnation's last pause, for the next to tell the nodes of.
    pub(crate) last_pause: Option<Range<Moment>>,
    /// H1: a cache never goes back to an earlier history.
    earliest: Generation,
    /// An origin of that history's cluster.
    home: Option<Origin>,
    /// The nodes whose last snapshot was of a later history of another cluster.
    outsiders: BTreeSet<NodeName>,
}

impl Known {
    pub(crate) fn new(nodes: Vec<NodeAddress>) -> Self {
        Self {
            nodes,
            last_pause: None,
            earliest: Generation::default(),
            home: None,
            outsiders: BTreeSet::new(),
        }
    }

    /// Notes the history that an incarnation was following, or has left for.
    pub(crate) fn follow(&mut self, generation: Generation, home: Option<Origin>) {
        if generation >= self.earliest {
            self.earliest = generation;
            self.home = home;
        }
        self.outsiders.clear();
    }

    /// Whether `node`'s snapshot of `history` may be loaded. Another cluster may have come by the
    /// address of a node that is down or retired, so it must have taken the place of most of them.
    pub(crate) fn admits(&mut self, node: NodeName, history: &History) -> bool {
        let is_foreign = self.home.is_some_and(|home| !home.is_same_cluster(history.origin()));
        if is_foreign && history.generation() > self.earliest {
            self.outsiders.insert(node);
            return self.outsiders.len() * 2 > self.nodes.len();
        }
        self.outsiders.remove(&node);
        history.generation() >= self.earliest
    }
}

#[cfg(test)]
mod tests {
    use inforce_protocol::Author;

    use super::*;

    fn founded(cluster: u64, unix_ms: u64) -> History {
        let mut history = History::default();
        history.append(Author::Leader { term: 1, run_id: cluster << 32 });
        history.date(unix_ms);
        history
    }

    #[test]
    fn a_reload_takes_no_snapshot_of_another_cluster_until_most_nodes_offer_one() {
        let nodes: [NodeAddress; 3] = ["a=a:1", "b=b:1", "c=c:1"].map(|it| it.parse().unwrap());
        let [a, b, _] = nodes.each_ref().map(|node| node.name);
        let own = founded(1, 5);
        let mut known = Known::new(nodes.into());
        assert!(known.admits(a, &founded(2, 9)));

        known.follow(own.generation(), Some(own.origin()));
        assert!(known.admits(a, &own) && known.admits(a, &own.restored(7, 0)));
        assert!(!known.admits(b, &founded(2, 4)));
        assert!(!known.admits(a, &founded(2, 9)) && !known.admits(a, &founded(2, 9)));
        assert!(known.admits(b, &founded(2, 9)));
    }
}

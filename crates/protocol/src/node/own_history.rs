//! H5: a node that learns that its history has been replaced retires.

use serde::{Deserialize, Serialize};

use crate::{Foundings, Origin, SignedRecord};

/// Which history a node holds, and whether another has replaced it.
///
/// A node keeps this on its disk, apart from the log, and so can show its records from the moment
/// that it listens. Retiring changes nothing else on that disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnHistory {
    own: Option<Origin>,
    foundings: Foundings,
}

impl OwnHistory {
    /// Takes `record` as that of the node's own history. A rehearsal has none.
    ///
    /// Call it when an operator is about to found that history on the node, and before the node
    /// grants a lease in it. Any sooner, the history might be what an interrupted skip left behind
    /// while the old one went on (D10).
    pub fn adopt(&mut self, record: Option<SignedRecord>) {
        self.own = record.as_ref().map(|it| it.record.history);
        record.into_iter().for_each(|it| _ = self.foundings.learn(it));
    }

    /// Whether `signed` is news that could retire a node, and so is worth checking and learning.
    pub fn wants(&self, signed: &SignedRecord) -> bool {
        !signed.record.replaces.is_empty() && !self.foundings.has(signed)
    }

    /// Takes in a record whose signature has been checked.
    pub fn learn(&mut self, signed: SignedRecord) {
        self.foundings.learn(signed);
    }

    /// The node's own history, unless it is empty or holds a rehearsal.
    pub fn own(&self) -> Option<Origin> {
        self.own
    }

    /// What the node shows to somebody who holds the `asker`'s history: its own record or those that
    /// replace it, and whichever replace the asker's, even if the node is empty. To pass others on
    /// would let one stray disk, which one server has seen, stop them all.
    pub fn shown_to(&self, asker: Option<Origin>) -> Vec<SignedRecord> {
        let is_shown = |SignedRecord { record, .. }: &&SignedRecord| {
            self.own.is_some_and(|own| record.names().any(|name| name == own))
                || asker.is_some_and(|asker| record.replaces.contains(&asker))
        };
        self.all().filter(is_shown).cloned().collect()
    }

    /// Every record that it holds.
    pub fn all(&self) -> impl Iterator<Item = &SignedRecord> {
        self.foundings.all()
    }

    /// The history that has replaced the node's. It must then grant no lease, take no change and
    /// answer no check.
    pub fn retired_by(&self) -> Option<Origin> {
        self.foundings.replacer_of(self.own?)
    }

    /// Whether caches may have its leases and its state.
    pub fn serves_caches(&self) -> bool {
        self.own.is_some() && self.retired_by().is_none()
    }

    /// Whether a cache that knows of `history` refuses this node's, for all that the node shows it.
    pub fn is_contested_by(&self, history: Origin) -> bool {
        let is_named = |it: &SignedRecord| it.record.names().any(|name| name == history);
        self.own.is_some_and(|own| !self.foundings.naming(own).any(is_named))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::founding::tests::record;

    #[test]
    fn a_node_retires_for_a_record_that_replaces_its_own_and_passes_on_no_other() {
        let mut node = OwnHistory::default();
        node.adopt(Some(record(1, &[])));
        node.learn(record(3, &[2]));
        assert!(node.serves_caches() && node.is_contested_by(Origin(3)));
        assert_eq!(node.shown_to(None), [record(1, &[])]);

        node.learn(record(4, &[1]));
        node.adopt(Some(record(1, &[])));
        assert_eq!((node.serves_caches(), node.retired_by()), (false, Some(Origin(4))));
        assert_eq!(node.shown_to(None), [record(4, &[1])]);
    }

    #[test]
    fn a_retired_node_serves_again_in_the_history_that_replaced_its_own_and_not_in_the_old() {
        let mut node = OwnHistory::default();
        node.learn(record(2, &[1]));
        node.adopt(Some(record(2, &[1])));
        assert!(node.serves_caches());
        node.adopt(Some(record(1, &[])));
        assert!(!node.serves_caches());
    }

    #[test]
    fn a_rehearsal_shows_nothing_and_serves_nobody() {
        let mut node = OwnHistory::default();
        node.learn(record(2, &[1]));
        node.adopt(None);
        assert!(node.shown_to(None).is_empty() && !node.serves_caches());
    }

    #[test]
    fn an_emptied_node_shows_a_record_to_those_whose_history_it_replaces_and_to_no_others() {
        let mut node = OwnHistory::default();
        node.learn(record(2, &[1]));
        assert_eq!(node.shown_to(Some(Origin(1))), [record(2, &[1])]);
        assert_eq!(node.shown_to(Some(Origin(3))), []);
    }
}

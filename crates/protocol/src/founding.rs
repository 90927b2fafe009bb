//! H1: founding records, by which a cache tells which history it may answer from.
//!
//! After a restore, the old nodes and the new ones may both run, and each set can grant leases. So
//! every history has a record, which names it and every history that it replaces. A node shows its
//! records to each relay, which shows them to its caches, and each keeps all that it has seen. It answers from
//! a history only if that is the only one which none of those records replaces. The records only
//! ever add up, so it does not matter who showed them, in which order, or when.
//!
//! Nothing here checks a signature. A cache hears records only from relays, which it trusts. A node
//! may hear them from a cache, and must check them before it [learns](crate::node::OwnHistory::learn) one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Head, Origin};

/// Names a history, and those that an operator has given up for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundingRecord {
    /// The history.
    pub history: Origin,
    /// The histories that it replaces. An amendment adds to them.
    pub replaces: Vec<Origin>,
}

impl FoundingRecord {
    /// The record of the history that `head` is in, as amended up to its position.
    pub fn of(head: &Head) -> Self {
        Self { history: head.history.origin(), replaces: head.membership.replaced.clone() }
    }

    /// Every history that it names, its own first.
    pub fn names(&self) -> impl Iterator<Item = Origin> {
        [self.history].into_iter().chain(self.replaces.iter().rev().copied())
    }

    /// Whether it says all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.names().any(|it| it == other.history)
            && other.replaces.iter().all(|it| self.replaces.contains(it))
    }
}

/// A record with a node's signature, so that anybody may carry it to another node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRecord {
    /// What is signed.
    pub record: FoundingRecord,
    /// In the links' encoding, or empty.
    pub signature: Bytes,
}

impl SignedRecord {
    /// A record that binds whoever holds it, but retires no node.
    pub fn unsigned(record: FoundingRecord) -> Self {
        Self { record, signature: Bytes::new() }
    }

    /// Whether `other` is of no use to somebody who has this one.
    fn outdates(&self, other: &Self) -> bool {
        self.record.covers(&other.record)
            && (!self.signature.is_empty() || other.signature.is_empty())
    }
}

/// Whether the two lists differ at most in who has signed their records.
pub(crate) fn say_the_same(these: &[SignedRecord], those: &[SignedRecord]) -> bool {
    let is_same = |(a, b): (&SignedRecord, &SignedRecord)| {
        a.record == b.record && a.signature.is_empty() == b.signature.is_empty()
    };
    these.len() == those.len() && these.iter().zip(those).all(is_same)
}

/// The founding records that a member has seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Foundings {
    /// None of them outdates another.
    records: Vec<SignedRecord>,
    /// The histories that no node has shown since the member was [moved](Self::move_away).
    left_behind: Vec<Origin>,
}

impl Foundings {
    /// Takes in a record, and says whether it was news.
    pub fn learn(&mut self, signed: SignedRecord) -> bool {
        let history = signed.record.history;
        let has_returned = self.left_behind.extract_if(.., |it| *it == history).count() > 0;
        if self.has(&signed) {
            // The certificate behind the earlier signature may have been revoked since.
            if let Some(same) = self.records.iter_mut().find(|it| signed.outdates(it)) {
                *same = signed;
            }
            return has_returned;
        }
        self.records.retain(|it| !signed.outdates(it));
        self.records.push(signed);
        true
    }

    /// Whether `signed` says nothing new.
    pub fn has(&self, signed: &SignedRecord) -> bool {
        self.records.iter().any(|it| it.outdates(signed))
    }

    /// Whether the two differ at most in who has signed their records.
    pub(crate) fn says_the_same(&self, other: &Self) -> bool {
        self.left_behind == other.left_behind && say_the_same(&self.records, &other.records)
    }

    /// H1: whether a cache that holds these records may answer from `history`.
    pub fn allows(&self, history: Origin) -> bool {
        self.replacer_of(history).is_none() && self.unreplaced().all(|it| it == history)
    }

    /// A history that replaces `history`, if any does.
    pub fn replacer_of(&self, history: Origin) -> Option<Origin> {
        let mut records = self.records.iter().map(|it| &it.record);
        records.find(|it| it.replaces.contains(&history)).map(|it| it.history)
    }

    /// The histories that may be in use. With more than one, a cache answers from none.
    pub fn unreplaced(&self) -> impl Iterator<Item = Origin> {
        let histories = self.records.iter().map(|it| it.record.history);
        histories.filter(|it| self.replacer_of(*it).is_none() && !self.left_behind.contains(it))
    }

    /// The [notice](crate::notice) that tells workers of these records.
    pub fn notice(&self) -> String {
        let replaced = self.records.iter().flat_map(|it| &it.record.replaces);
        crate::notice::write(self.unreplaced(), replaced.copied())
    }

    /// The records to carry to a node that has `shown` its own.
    pub fn unknown_to(&self, shown: &[SignedRecord]) -> Vec<SignedRecord> {
        let shown = || shown.iter().map(|it| &it.record);
        let is_wanted = |SignedRecord { record, .. }: &&SignedRecord| {
            let retires_it = shown().any(|it| record.replaces.contains(&it.history));
            (retires_it || !self.left_behind.contains(&record.history))
                && !shown().any(|it| it.covers(record))
        };
        self.records.iter().filter(is_wanted).cloned().collect()
    }

    /// C9: an operator has given the cache wholly different nodes, which may be another cluster's.
    /// The histories that it knew no longer make it refuse, but what they replaced stays replaced.
    pub fn move_away(&mut self) {
        self.left_behind = self.records.iter().map(|it| it.record.history).collect();
    }

    /// Drops the records that are another authority's, and so say nothing of this cluster.
    pub fn drop_foreign(&mut self, is_foreign: impl Fn(&SignedRecord) -> bool) {
        self.records.retain(|it| !is_foreign(it));
    }

    /// Every record.
    pub(crate) fn all(&self) -> impl Iterator<Item = &SignedRecord> {
        self.records.iter()
    }

    /// The records of the histories that have not been [left behind](Self::move_away).
    pub(crate) fn present(&self) -> impl Iterator<Item = &SignedRecord> {
        self.records.iter().filter(|it| !self.left_behind.contains(&it.record.history))
    }

    /// The records that replace `history`.
    pub(crate) fn replacing(&self, history: Origin) -> impl Iterator<Item = &SignedRecord> {
        self.records.iter().filter(move |it| it.record.replaces.contains(&history))
    }

    /// The records that name `history`: its own, and those that replace it.
    pub(crate) fn naming(&self, history: Origin) -> impl Iterator<Item = &SignedRecord> {
        self.records.iter().filter(move |it| it.record.names().any(|name| name == history))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) fn record(history: u64, replaces: &[u64]) -> SignedRecord {
        let replaces = replaces.iter().copied().map(Origin).collect();
        let record = FoundingRecord { history: Origin(history), replaces };
        SignedRecord { record, signature: "signed".into() }
    }

    fn holding(records: &[&SignedRecord]) -> Foundings {
        let mut foundings = Foundings::default();
        records.iter().for_each(|&it| _ = foundings.learn(it.clone()));
        foundings
    }

    fn allowed(foundings: &Foundings) -> Vec<u64> {
        (1..=3).filter(|it| foundings.allows(Origin(*it))).collect()
    }

    #[test]
    fn of_two_histories_neither_is_allowed_until_one_has_replaced_the_other() {
        let mut foundings = holding(&[&record(1, &[]), &record(2, &[])]);
        assert_eq!(allowed(&foundings), [0; 0]);
        assert!(foundings.learn(record(2, &[1])));
        assert_eq!(allowed(&foundings), [2]);
        assert!(!foundings.learn(record(1, &[])) && !foundings.learn(record(2, &[])));
        assert!(foundings.learn(record(1, &[2])));
        assert_eq!(allowed(&foundings), [3], "each has replaced the other");
    }

    #[test]
    fn what_a_replaced_history_had_replaced_stays_replaced_in_any_order() {
        let [a, b, c] = &[record(1, &[]), record(2, &[1]), record(3, &[2])];
        for order in [[a, b, c], [a, c, b], [b, a, c], [b, c, a], [c, a, b], [c, b, a]] {
            assert_eq!(allowed(&holding(&order)), [3]);
        }
    }

    #[test]
    fn a_state_without_a_signature_does_not_displace_the_record_that_can_retire_a_node() {
        let signed = record(2, &[1]);
        let unsigned = SignedRecord::unsigned(signed.record.clone());
        for order in [[&signed, &unsigned], [&unsigned, &signed]] {
            let foundings = holding(&order);
            assert_eq!(foundings.unknown_to(&[record(1, &[])]), [record(2, &[1])]);
            assert_eq!(foundings.unknown_to(&[record(3, &[1, 2])]), []);
        }
    }

    #[test]
    fn a_cache_that_is_moved_follows_any_history_but_one_that_was_replaced() {
        let mut foundings = holding(&[&record(2, &[1])]);
        foundings.move_away();
        assert_eq!(allowed(&foundings), [2, 3]);
        assert_eq!(foundings.unknown_to(&[record(3, &[])]), []);
        assert_eq!(foundings.unknown_to(&[record(1, &[])]), [record(2, &[1])]);
        assert!(foundings.learn(record(2, &[1])));
        assert_eq!(allowed(&foundings), [2]);
    }
}

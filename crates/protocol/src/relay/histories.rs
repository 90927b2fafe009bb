//! H1, H5: the founding records that a relay heeds, shows to caches, and carries to nodes.
//!
//! Towards the nodes it is a cache: it heeds all that they show it. Towards caches it is a node: it
//! believes a record that they carry only with a node's signature, and heeds it only if it replaces a
//! history that the nodes have shown. So one server's stray record stops no other server.

use std::collections::BTreeMap;

use crate::founding::say_the_same;
use crate::{FoundingRecord, Foundings, Head, NodeName, Origin, RecordRequest, SignedRecord};

/// The records of caches that are kept only to be passed on.
const MOST_UNBELIEVED: usize = 2 * RecordRequest::MAX_CARRIED;

/// All that a relay knows of histories.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Histories {
    heeded: Foundings,
    /// Signed records that may concern only other histories.
    believed: Foundings,
    /// What the relay's own node shows, if it runs inside one.
    own_node: Option<Vec<SignedRecord>>,
    /// The history that the relay follows, or did last.
    followed: Option<Origin>,
}

impl Histories {
    pub(super) fn new(is_in_node: bool) -> Self {
        Self { own_node: is_in_node.then(Vec::new), ..Self::default() }
    }

    pub(super) fn allows(&self, history: Origin) -> bool {
        self.heeded.allows(history)
    }

    pub(super) fn followed(&self) -> Option<Origin> {
        self.followed
    }

    /// Whether the two differ at most in who has signed their records.
    pub(super) fn says_the_same(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| it.own_node.as_deref().unwrap_or_default());
        self.followed == other.followed
            && self.heeded.says_the_same(&other.heeded)
            && self.believed.says_the_same(&other.believed)
            && say_the_same(own, others)
    }

    /// A node has `shown` these. If the relay's own node has gone over to another history, the relay is
    /// in the place of a cache that has been given other nodes (C9).
    pub(super) fn hear(&mut self, shown: &[SignedRecord], is_own_node: bool) {
        if let Some(last) = self.own_node.as_mut().filter(|_| is_own_node) {
            let is_kept = |old: &SignedRecord| shown.iter().any(|it| it.record.covers(&old.record));
            if !last.iter().all(is_kept) {
                self.heeded.move_away();
            }
            *last = shown.to_vec();
        }
        shown.iter().for_each(|it| _ = self.heeded.learn(it.clone()));
        self.heed_replacers();
    }

    /// Whether the relay may follow the log from `head`. A head names its history as a record does.
    pub(super) fn admit(&mut self, head: &Head) -> bool {
        self.heeded.learn(SignedRecord::unsigned(FoundingRecord::of(head)));
        self.heed_replacers();
        let is_allowed = self.allows(head.history.origin());
        if is_allowed {
            self.followed = Some(head.history.origin());
        }
        is_allowed
    }

    pub(super) fn believe(&mut self, signed: SignedRecord) {
        self.believed.learn(signed);
        self.heed_replacers();
    }

    /// What a cache of the `asker`'s history is shown. Rivals of the history that the relay follows are
    /// shown only to that history's caches, for which the relay has asked the nodes.
    pub(super) fn shown_to(&self, asker: Option<Origin>) -> Vec<SignedRecord> {
        let speaks_for_it = match self.followed {
            Some(followed) => asker == Some(followed),
            None => self.own_node.is_none(),
        };
        let names =
            |it: &SignedRecord, history| it.record.names().any(|name| Some(name) == history);
        let own = self.heeded.present().filter(|it| speaks_for_it || names(it, self.followed));
        let replacers = asker
            .into_iter()
            .flat_map(|asker| self.heeded.replacing(asker).chain(self.believed.replacing(asker)));
        let mut shown = Foundings::default();
        for signed in own.chain(replacers).chain(self.own_node.iter().flatten()) {
            shown.learn(signed.clone());
        }
        shown.all().cloned().collect()
    }

    fn heed_replacers(&mut self) {
        loop {
            let known = self.heeded.all().map(|it| it.record.history);
            let mut replacers = known.flat_map(|history| self.believed.replacing(history));
            let Some(news) = replacers.find(|it| !self.heeded.has(it)).cloned() else { return };
            drop(replacers);
            self.heeded.learn(news);
        }
    }
}

/// What a relay apart from the nodes has to carry to them, for its caches and for itself.
#[derive(Clone, Debug, Default)]
pub(super) struct Courier {
    unbelieved: Vec<SignedRecord>,
    shown_by: BTreeMap<NodeName, Vec<SignedRecord>>,
}

impl Courier {
    pub(super) fn note_shown(&mut self, node: NodeName, shown: Vec<SignedRecord>) {
        self.shown_by.insert(node, shown);
    }

    /// A node takes a server's word for which histories exist, even without a signature.
    pub(super) fn note_unbelieved(&mut self, signed: SignedRecord) {
        self.unbelieved.retain(|it| !signed.record.covers(&it.record));
        self.unbelieved.insert(0, signed);
        self.unbelieved.truncate(MOST_UNBELIEVED);
    }

    /// For each node that lacks some records, those. The last are the ones that matter most.
    pub(super) fn errands(&self, known: &Histories) -> Vec<(NodeName, Vec<SignedRecord>)> {
        let errand = |(&node, shown): (&NodeName, &Vec<SignedRecord>)| {
            let is_shown =
                |it: &SignedRecord| shown.iter().any(|own| own.record.covers(&it.record));
            let mut lacks =
                Vec::from_iter(self.unbelieved.iter().rev().filter(|it| !is_shown(it)).cloned());
            for signed in
                known.believed.unknown_to(shown).into_iter().chain(known.heeded.unknown_to(shown))
            {
                lacks.retain(|it| *it != signed);
                lacks.push(signed);
            }
            (!lacks.is_empty()).then_some((node, lacks))
        };
        self.shown_by.iter().filter_map(errand).collect()
    }
}

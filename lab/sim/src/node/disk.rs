//! What a node's disk says of histories. Operators empty disks, and put old ones back.

use std::rc::Rc;

use inforce_protocol::node::OwnHistory;
use inforce_protocol::{FoundingRecord, Origin, SignedRecord};

use crate::env::Env;
use crate::judge::Knowledge;
use crate::log::{Entry, HistoryId};
use crate::party::NodeId;

/// The default is an empty disk.
#[derive(Clone, Default)]
pub(crate) struct Disk {
    /// The history whose log it holds or will fetch. Without one, its node waits to be founded.
    pub(crate) history: Option<HistoryId>,
    pub(crate) knows: Knowledge,
    own: OwnHistory,
    /// All that `own` holds. It is replaced whenever that changes.
    pub(crate) held: Rc<[SignedRecord]>,
    /// What `own` last showed, and to which history.
    shown: Option<(Option<Origin>, Rc<[SignedRecord]>)>,
    reported: Vec<Origin>,
}

/// What a link has said of histories, ahead of a message.
#[derive(Clone, Default)]
pub(crate) struct Shown {
    pub(crate) records: Rc<[SignedRecord]>,
    /// What the judge holds that it could have said.
    pub(crate) knows: Knowledge,
}

impl Disk {
    /// An empty disk, whose node joins `history`.
    pub(crate) fn joining(history: HistoryId) -> Self {
        Self { history: Some(history), ..Self::default() }
    }

    /// What the judge holds that it could say to somebody of the `asker`'s history.
    pub(crate) fn offers(&self, asker: Option<HistoryId>) -> Knowledge {
        let against = asker.map(|asker| self.knows.against(asker)).unwrap_or_default();
        if self.own.own().is_some() { self.knows } else { against }
    }

    fn note_change(&mut self) {
        self.held = self.own.all().cloned().collect();
        self.shown = None;
    }

    /// The history that its node names when it asks another for records.
    pub(super) fn own(&self) -> Option<Origin> {
        self.own.own()
    }

    /// The histories that servers have named to it.
    pub(crate) fn reported(&self) -> impl Iterator<Item = Origin> {
        self.reported.iter().copied()
    }

    pub(super) fn serves_caches(&self) -> bool {
        self.own.serves_caches()
    }

    /// H5: takes in the records of a cache or of another node.
    pub(super) fn learn(&mut self, records: &[SignedRecord]) {
        for signed in records {
            for name in signed.record.names() {
                self.reported.extend((!self.reported.contains(&name)).then_some(name));
            }
            if self.own.wants(signed) && !signed.signature.is_empty() {
                self.own.learn(signed.clone());
                self.note_change();
            }
        }
    }
}

impl Env {
    /// `node` takes the record in the state after `entry` for its own. A rehearsal has none.
    pub(crate) fn adopt(&mut self, node: NodeId, entry: &Entry) {
        let knows = self.knowledge_in(entry);
        let signed =
            SignedRecord { record: FoundingRecord::of(&entry.head), signature: "a node's".into() };
        let disk = &mut self.disks[node.0];
        disk.knows.add(knows);
        disk.own.adopt((!self.logs[entry.history.0].is_rehearsal).then_some(signed));
        disk.note_change();
    }

    /// H1: what `node` shows to somebody of the `asker`'s history.
    pub(crate) fn shown_by(&mut self, node: NodeId, asker: Option<Origin>) -> Shown {
        let knows = self.disks[node.0].offers(self.history_of(asker));
        let Disk { own, shown, .. } = &mut self.disks[node.0];
        shown.take_if(|(last, _)| *last != asker);
        let (_, records) = shown.get_or_insert_with(|| (asker, own.shown_to(asker).into()));
        Shown { records: Rc::clone(records), knows }
    }
}

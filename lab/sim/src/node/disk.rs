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
    /// What `own` shows.
    shown: Rc<[SignedRecord]>,
    reported: Vec<Origin>,
}

/// What a link has said of histories, ahead of a message.
#[derive(Clone)]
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

    pub(crate) fn show(&self) -> Shown {
        Shown { records: Rc::clone(&self.shown), knows: self.knows }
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
                self.shown = self.own.shown().into();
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
        disk.shown = disk.own.shown().into();
    }
}

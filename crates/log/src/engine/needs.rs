//! Which entries the nodes that are catching up will still ask this one for.
//!
//! Fetching and loading a large snapshot takes so long that a busy log has taken the next one by
//! then. If the entries between the two were dropped, the node would fetch one snapshot after
//! another. So each sign of a node's progress says where it will go on from, and compaction spares
//! that until the node has been silent for longer than loading could take.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use inforce_link::Identity;
use inforce_protocol::NodeName;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use crate::types::LogId;

#[derive(Default)]
pub(crate) struct Needs(Mutex<BTreeMap<NodeName, Need>>);

struct Need {
    /// The index of the first entry that the node lacks.
    from: u64,
    noted: Instant,
    /// How far its log matched this leader's, when that was last looked at.
    matched: Option<LogId>,
    /// The calls in which it is installing a snapshot. Meanwhile it does not count as silent.
    installing: usize,
}

impl Default for Need {
    fn default() -> Self {
        Self { from: u64::MAX, noted: Instant::now(), matched: None, installing: 0 }
    }
}

impl Need {
    fn note(&mut self, after: Option<LogId>) {
        self.from = after.next_index();
        self.noted = Instant::now();
    }
}

/// Lasts while a node installs a snapshot.
pub(super) struct Waiting<'a>(&'a Needs, NodeName);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.edit(self.1, |need| {
            need.installing -= 1;
        });
    }
}

impl Needs {
    /// `peer` is fetching what goes up to `after`, or what follows that.
    pub(crate) fn note(&self, peer: &Identity, after: Option<LogId>) {
        if let &Identity::Node(name) = peer {
            self.edit(name, |need| need.note(after));
        }
    }

    /// As leader of a log that ends with `last`, this node knows that `follower` has `matched`.
    pub(super) fn follow(&self, follower: NodeName, matched: Option<LogId>, last: Option<LogId>) {
        self.edit(follower, |need| {
            let has_moved = std::mem::replace(&mut need.matched, matched) != matched;
            if matched.is_some() && (has_moved || matched == last) {
                need.note(matched);
            }
        });
    }

    pub(super) fn wait_for(&self, follower: NodeName) -> Waiting<'_> {
        self.edit(follower, |need| need.installing += 1);
        Waiting(self, follower)
    }

    /// The lowest index from `floor` on that a node needs, unless it has been silent for `patience`.
    /// One that needs more than that has to begin again anyway.
    pub(super) fn lowest(&self, floor: u64, patience: Duration) -> Option<u64> {
        let mut needs = self.0.lock();
        let installing = needs.values_mut().filter(|need| need.installing > 0);
        installing.for_each(|need| need.noted = Instant::now());
        let current = needs.values().filter(|need| need.noted.elapsed() < patience);
        current.map(|need| need.from).filter(|&from| from >= floor).min()
    }

    fn edit(&self, node: NodeName, edit: impl FnOnce(&mut Need)) {
        edit(self.0.lock().entry(node).or_default());
    }
}

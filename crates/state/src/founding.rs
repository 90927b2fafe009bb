//! How a history began, and which others it replaces (H1, H4, H6).

use std::sync::Arc;

use inforce_log::Founding;
use inforce_protocol::{
    FoundingRecord, Membership, NodeAddress, Origin, Position, Roster, Rosters,
};
use serde::{Deserialize, Serialize};

use crate::{Edition, State};

/// What an operator meant by founding a history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FoundingKind {
    /// Old nodes may still feed servers, so it waits for those to hear of it (H4).
    #[default]
    Ordinary,
    /// The first `init` under a new authority, under which there can be no old nodes.
    First,
    /// A restore that replaces nothing and serves no cache (H6).
    Rehearsal,
}

/// The cluster that a restore has copied, as far as the backup and its archive reached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// Its last position that the copy has.
    pub position: Position,
    /// Changes that it acknowledged after this time may be missing. It is zero if that is not known.
    pub unix_ms: u64,
    /// Its members, which must not serve again (H5).
    pub nodes: Vec<NodeAddress>,
}

impl State {
    /// The source of a rehearsal, or of a restore that is still held. Nobody has made up yet for what
    /// such a copy lacks, however late its own entries are. Releases before 0.3 did not note it.
    pub fn unsettled_source(&self) -> Option<Source> {
        let is_unsettled = self.mode.held || self.founding_kind == FoundingKind::Rehearsal;
        is_unsettled.then(|| self.source.as_deref().cloned().unwrap_or_default())
    }

    /// The record that this history's nodes show. A rehearsal has none, although its state lists
    /// the histories that it came from, in case one of its backups is restored for real.
    pub fn founding_record(&self) -> Option<FoundingRecord> {
        (self.founding_kind != FoundingKind::Rehearsal).then(|| FoundingRecord::of(&self.head))
    }

    /// Takes in what the operator's `init` or `restore` has settled.
    pub fn found(&mut self, kind: FoundingKind, replaces: Vec<Origin>) {
        self.founding_kind = kind;
        self.replace(replaces);
    }

    /// H1: keeps a backup's grants and position, and gives them a history and a roster of their own.
    pub(crate) fn begin_anew(&mut self, Founding { id, generation, nodes }: Founding) {
        self.note_dropped_learners(&nodes);
        self.head = self.head.restored(id, generation);
        let roster = Roster(nodes.iter().map(|node| node.name).collect());
        self.rosters = Rosters::default();
        self.rosters.change(self.head.history.position(), roster.clone());
        self.mode.refounded = true;
        self.forget_jobs();
        if self.founding_kind == FoundingKind::First {
            self.founding_kind = FoundingKind::Ordinary;
        }
        self.set_membership(nodes, roster);
    }

    /// L8: the history that begins here may lack entries. Even a seal does not stop those of agents.
    pub(crate) fn lose_track_of_agents(&mut self, position: Position) {
        if self.edition() >= Edition::Fourth {
            self.on_record.lose_track(position);
        }
    }

    /// Only if the same voters go on as these `nodes`. A restore's have no business with the old ones.
    fn note_dropped_learners(&mut self, nodes: &[NodeAddress]) {
        let Membership { nodes: before, roster, .. } = &*self.head.membership;
        let gone = Vec::from_iter(before.iter().filter(|it| !nodes.contains(it)).cloned());
        if gone.iter().any(|it| roster.0.contains(&it.name)) {
            self.dropped_learners.clear();
        } else {
            self.former_members.extend(gone.iter().map(|it| it.name));
            self.dropped_learners.retain(|it| !gone.contains(it));
            self.dropped_learners.extend(gone);
        }
    }

    /// H1: the caches of `origins` may follow this history, and their nodes retire.
    pub(crate) fn replace(&mut self, origins: impl IntoIterator<Item = Origin>) {
        let mut membership = Membership::clone(&self.head.membership);
        membership.replace(origins.into_iter().filter(|it| *it != self.head.history.origin()));
        self.head.membership = Arc::new(membership);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_learner_is_remembered_if_the_same_voters_go_on_without_it() {
        let node =
            |number: u64| NodeAddress { name: number.into(), address: format!("host-{number}:1") };
        let mut state = State::empty().unwrap();
        state.set_membership([1, 2, 3].map(node).into(), Roster([1, 2].map(Into::into).into()));
        for (generation, voters, dropped) in
            [(1, [1, 2], vec![node(3)]), (2, [1, 2], vec![node(3)]), (3, [4, 5], vec![])]
        {
            state.begin_anew(Founding {
                id: generation,
                generation,
                nodes: voters.map(node).into(),
            });
            assert_eq!(state.dropped_learners, dropped);
        }
    }
}

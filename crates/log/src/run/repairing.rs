//! What a run keeps until its repair ends.

use std::collections::BTreeSet;

use inforce_protocol::NodeName;
use parking_lot::Mutex;

use crate::Excusal;
use crate::history::HistoryId;
use crate::recovery::ballot::Ballots;
use crate::repair::Attendance;
use crate::types::Addresses;

/// Where an operator's commands meet the repair. A command leaves its order here, and the repair
/// picks it up between two rounds. None of it outlives the process.
#[derive(Default)]
pub(crate) struct Repairing {
    /// A history that was founded during the repair, with this node as a voter (D8).
    pub(crate) joins: Mutex<Option<HistoryId>>,
    /// The history that an operator wants this node to found from its log (D4).
    pub(crate) to_found: Mutex<Option<HistoryId>>,
    /// What the audit trail is to say of that. It is set first.
    pub(crate) excusal: Mutex<Option<Excusal>>,
    pub(crate) ballots: Ballots,
    /// The last history that the node has voted for in this run (D10).
    pub(crate) voted_for: Mutex<Option<HistoryId>>,
    /// What an excuse would mean to the repair (D4).
    pub(crate) attendance: Mutex<Attendance>,
    pub(crate) standing: Mutex<crate::Standing>,
    pub(crate) excuses: Mutex<Excuses>,
    /// When the last of them was.
    pub(crate) excused_at_ms: Mutex<u64>,
    /// Held from seeing that every log is empty until this one no longer is (D3).
    pub(crate) founding: tokio::sync::Mutex<()>,
    /// The members that `init` or `restore` has named, to be asked like the seeds (D3).
    pub(crate) introduced: Mutex<Addresses>,
}

/// The members that an operator has excused from this run's repair (D4).
#[derive(Default)]
pub(crate) struct Excuses {
    pub(crate) members: BTreeSet<NodeName>,
    /// Only once a new history has been founded. Until then the repair could end in the old one.
    pub(crate) are_in_force: bool,
}

impl Repairing {
    /// The members that the repair may go on without.
    pub(crate) fn excused(&self) -> BTreeSet<NodeName> {
        let excuses = self.excuses.lock();
        if excuses.are_in_force { excuses.members.clone() } else { BTreeSet::new() }
    }

    /// Those of the `missing` that have yet to be started or excused. If the last that was not
    /// excused has returned, nothing has been founded, so the others must be excused again.
    pub(crate) fn still_awaited(&self, missing: BTreeSet<NodeName>) -> BTreeSet<NodeName> {
        let excuses = self.excuses.lock();
        let rest = &missing - &excuses.members;
        if rest.is_empty() && !excuses.are_in_force { missing } else { rest }
    }
}

//! The in-memory copy of a log: its vote, snapshot header and entries. No I/O.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use inforce_protocol::NodeName;
use openraft::{EntryPayload, LogIdOptionExt};

use super::Header;
use crate::history::HistoryId;
use crate::types::{Entry, LogId, Membership, Vote, is_majority, weight};

/// A change to a log.
#[derive(Clone, Debug)]
pub(crate) enum Edit {
    /// Names the history of an empty log, before its first entry or snapshot.
    Join(HistoryId),
    Vote(Vote),
    Append(Vec<Entry>),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to this one, which a snapshot covers.
    Purge(LogId),
}

#[derive(Clone, Debug)]
struct Held {
    entry: Entry,
    /// The bytes of all earlier entries: a running total from an arbitrary start.
    offset: usize,
}

/// The vote, the snapshot's header, and the entries that have not been purged.
#[derive(Clone, Debug, Default)]
pub(crate) struct Contents {
    history: Option<HistoryId>,
    /// D9: a torn record was cut off the end, and no repair has ended since.
    is_torn: bool,
    vote: Option<Vote>,
    snapshot: Header,
    purged: Option<LogId>,
    committed: Option<LogId>,
    entries: VecDeque<Held>,
    /// The memberships among the entries, by index.
    memberships: BTreeMap<u64, Membership>,
}

impl Contents {
    pub(crate) fn edit(&mut self, edit: Edit) {
        match edit {
            Edit::Join(history) => self.history = Some(history),
            Edit::Vote(vote) => self.vote = Some(vote),
            Edit::Append(entries) => entries.into_iter().for_each(|entry| self.push(entry)),
            Edit::Truncate(from) => {
                self.entries.truncate(self.slot(from));
                self.memberships.retain(|index, _| *index < from);
            }
            Edit::Purge(upto) => {
                self.entries.drain(..self.slot(upto.index + 1));
                self.memberships.retain(|index, _| *index > upto.index);
                self.purged = self.purged.max(Some(upto));
            }
        }
    }

    /// Notes a commit, and says whether it commits a change of members. One beyond the log is
    /// ignored: a snapshot is on its way, and stands for it.
    pub(crate) fn commit(&mut self, id: LogId) -> bool {
        if Some(id) <= self.committed || !self.holds(Some(id)) {
            return false;
        }
        let before = self.committed.replace(id).next_index();
        self.memberships.range(before..).next().is_some_and(|(index, _)| *index <= id.index)
    }

    pub(crate) fn set_snapshot(&mut self, header: Header) {
        self.snapshot = header;
    }

    /// The edits that make the log go on from its snapshot. A snapshot may hold entries that the
    /// log had not yet synced at a crash, or that replace some of the log's.
    pub(crate) fn edits_to_meet_snapshot(&self) -> Vec<Edit> {
        match self.snapshot.last {
            Some(last) if !self.holds(Some(last)) => {
                let sound = self.committed.max(self.purged);
                vec![Edit::Truncate(sound.next_index()), Edit::Purge(last)]
            }
            _ => Vec::new(),
        }
    }

    /// D8. An empty log has none.
    pub(crate) fn history(&self) -> Option<HistoryId> {
        self.history.filter(|_| self.last().is_some())
    }

    /// The last time that a leader had seen a majority's clocks reach, or else 0.
    pub(crate) fn last_witnessed_ms(&self) -> u64 {
        let logged = self.entries.iter().rev().find_map(|held| match &held.entry.payload {
            EntryPayload::Normal(it) => it.stamp.witnessed_ms(),
            _ => None,
        });
        logged.unwrap_or(self.snapshot.unix_ms)
    }

    pub(crate) fn is_torn(&self) -> bool {
        self.is_torn
    }

    pub(crate) fn set_torn(&mut self, is_torn: bool) {
        self.is_torn = is_torn;
    }

    pub(crate) fn vote(&self) -> Option<Vote> {
        self.vote
    }

    pub(crate) fn term(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.leader_id.term)
    }

    pub(crate) fn snapshot(&self) -> &Header {
        &self.snapshot
    }

    pub(crate) fn purged(&self) -> Option<LogId> {
        self.purged
    }

    pub(crate) fn committed(&self) -> Option<LogId> {
        self.committed
    }

    pub(crate) fn last(&self) -> Option<LogId> {
        self.entries.back().map(|held| held.entry.log_id).or(self.purged)
    }

    /// Whether the log can go on from `id`: it is one of its entries, or the last one purged.
    pub(crate) fn holds(&self, id: Option<LogId>) -> bool {
        id == self.purged || id.is_some_and(|id| self.id_at(id.index) == Some(id))
    }

    pub(crate) fn id_at(&self, index: u64) -> Option<LogId> {
        self.entries(index..index.saturating_add(1)).next().map(|entry| entry.log_id)
    }

    /// Those of the entries in `range` that the log holds.
    pub(crate) fn entries(&self, range: Range<u64>) -> impl Iterator<Item = &Entry> {
        let end = self.slot(range.end);
        self.entries.range(self.slot(range.start).min(end)..end).map(|held| &held.entry)
    }

    /// The first entries of `range`: as many as fit in `bytes`, and at least one.
    pub(crate) fn batch(&self, range: Range<u64>, bytes: usize) -> Vec<Entry> {
        let mut total = 0;
        let fitting = self.entries(range).take_while(|entry| {
            let first = total == 0;
            total += weight(entry);
            first || total <= bytes
        });
        fitting.cloned().collect()
    }

    /// The size in bytes of the entries from `index` on.
    pub(crate) fn weight_from(&self, index: u64) -> usize {
        self.entries.get(self.slot(index)).map_or(0, |held| self.end_offset() - held.offset)
    }

    /// The lowest index from which the entries take at most `bytes`.
    pub(crate) fn start_of_last(&self, bytes: usize) -> u64 {
        let end = self.end_offset();
        self.first_index() + self.entries.partition_point(|held| end - held.offset > bytes) as u64
    }

    /// The memberships that a repair must respect, oldest first: the last two that are committed,
    /// and all that are not.
    pub(crate) fn recent_memberships(&self) -> Vec<&Membership> {
        let logged = self.memberships.range(self.snapshot.last.next_index()..);
        let uncommitted = self.committed.next_index();
        let settled = logged.clone().filter(|(index, _)| **index < uncommitted).count();
        let snapshot = [&self.snapshot.former_members, self.snapshot.members.membership()];
        snapshot.into_iter().chain(logged.map(|(_, members)| members)).skip(settled).collect()
    }

    /// Whether those who `count` are a majority of the latest voters, in both sets during a change.
    pub(crate) fn has_majority(&self, count: impl Fn(&NodeName) -> bool) -> bool {
        let members = self.recent_memberships().pop();
        members.is_some_and(|members| is_majority(members.get_joint_config(), count))
    }

    fn push(&mut self, entry: Entry) {
        if let EntryPayload::Membership(members) = &entry.payload {
            self.memberships.insert(entry.log_id.index, members.clone());
        }
        self.entries.push_back(Held { offset: self.end_offset(), entry });
    }

    fn end_offset(&self) -> usize {
        self.entries.back().map_or(0, |held| held.offset + weight(&held.entry))
    }

    fn first_index(&self) -> u64 {
        self.entries.front().map_or(self.purged.next_index(), |held| held.entry.log_id.index)
    }

    /// How many of the entries held come before `index`.
    fn slot(&self, index: u64) -> usize {
        index.saturating_sub(self.first_index()).min(self.entries.len() as u64) as usize
    }
}

#[cfg(test)]
#[test]
fn a_log_that_is_only_a_snapshot_still_shows_a_clock_to_be_behind() {
    let snapshot = Header { unix_ms: 7, ..Header::default() };
    assert_eq!(Contents { snapshot, ..Contents::default() }.last_witnessed_ms(), 7);
}

//! Consensus, reduced to what the lease protocol relies on: for each history, one committed sequence of entries.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use inforce_protocol::{
    AgentId, Author, Head, Membership, NodeAddress, Origin, Position, Rosters, Stint,
};

use crate::party::{Nodes, roster_of};
use crate::store::Answers;

/// Numbers the histories in the order of their founding, which only the judge and the operator know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HistoryId(pub(crate) usize);

impl HistoryId {
    pub(crate) const MAX_COUNT: usize = 8;
}

impl fmt::Display for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "h{}", self.0)
    }
}

/// The whole state after an entry.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub(crate) entry: Rc<Entry>,
    pub(crate) bytes: Bytes,
}

/// A committed entry, and the truth about the state after it.
#[derive(Clone, Default)]
pub(crate) struct Entry {
    pub(crate) history: HistoryId,
    pub(crate) head: Head,
    pub(crate) rosters: Rosters,
    /// The roster and the learners.
    pub(crate) members: Nodes,
    pub(crate) roster: Nodes,
    /// L8: the highest that each agent has stated.
    pub(crate) stints: Rc<BTreeMap<AgentId, Stint>>,
    pub(crate) command: Option<Bytes>,
    pub(crate) answers: Answers,
    /// Whether it was written after the log was rolled back, which happens at most once. This is
    /// how the judge tells the two logs apart without the hashes that are under test.
    pub(crate) after_restore: bool,
    /// Spelled out. It settles the content, given the entries before.
    author: String,
    previous: Option<Rc<Entry>>,
}

impl Entry {
    pub(crate) fn position(&self) -> Position {
        self.head.history.position()
    }

    pub(crate) fn stint_of(&self, agent: AgentId) -> Stint {
        self.stints.get(&agent).copied().unwrap_or_default()
    }

    /// The entry at `position` in the log that leads here, even if that has been rolled back since.
    pub(crate) fn back_at(self: &Rc<Self>, position: Position) -> &Rc<Self> {
        let mut entry = self;
        while let Some(previous) = entry.previous.as_ref().filter(|_| entry.position() > position) {
            entry = previous;
        }
        entry
    }

    /// Whether the state after this entry reflects `other`, which is in the present log.
    pub(crate) fn reflects(&self, other: &Self) -> bool {
        self.history == other.history
            && self.position() >= other.position()
            && self.after_restore >= other.after_restore
    }

    fn set_members(&mut self, members: Nodes, roster: Nodes) {
        self.rosters.change(self.position(), roster_of(&roster));
        let nodes = members.iter().map(|node| node.name());
        self.head.membership = Arc::new(Membership {
            nodes: nodes.map(|name| NodeAddress { name, address: String::new() }).collect(),
            roster: roster_of(&roster),
            ..Membership::clone(&self.head.membership)
        });
        self.members = members;
        self.roster = roster;
    }

    /// Whether it was written after a restore, which has undone `other` on purpose if not kept it.
    pub(crate) fn supersedes(&self, other: &Self) -> bool {
        self.after_restore && !other.after_restore
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {}", self.position(), self.history)
    }
}

/// One history's committed entries, from the empty state at position zero.
#[derive(Default)]
pub(crate) struct Log {
    pub(crate) id: HistoryId,
    pub(crate) is_rehearsal: bool,
    /// The state that it was restored from. One entry then stands for every position up to there.
    pub(crate) backup: Option<Bytes>,
    entries: Vec<Rc<Entry>>,
    /// What nodes have saved. A node may start from any of them: its own, an old one, or a peer's.
    pub(crate) snapshots: Vec<Snapshot>,
    term: u64,
    run_id: u64,
    restored: bool,
    /// What the restore dropped, for as long as the new log repeats it.
    dropped: VecDeque<Rc<Entry>>,
}

impl Log {
    /// A log whose first entry names `roster`.
    pub(crate) fn new(roster: &Nodes) -> Self {
        let mut log = Self { entries: vec![Rc::default()], ..Self::default() };
        // The first entry settles the origin, which no rollback then changes.
        let founder = Author::Leader { term: 0, run_id: u64::MAX };
        log.append(founder, |entry| entry.set_members(roster.clone(), roster.clone()));
        log
    }

    /// A history that is founded on `backup`, and held (H2). `random` decides its origin.
    pub(crate) fn restored(
        id: HistoryId,
        backup: Snapshot,
        random: u64,
        roster: &Nodes,
        replaced: Vec<Origin>,
    ) -> Self {
        let membership = Membership { held: true, replaced, ..Membership::default() };
        let history = backup.entry.head.history.restored(random, 0);
        let head = Head { history, membership: Arc::new(membership) };
        let mut first =
            Entry { history: id, head, answers: backup.entry.answers, ..Entry::default() };
        first.set_members(roster.clone(), roster.clone());
        let first = Rc::new(first);
        let entries = vec![first; backup.entry.position().0 as usize + 1];
        Self { id, backup: Some(backup.bytes), entries, ..Self::default() }
    }

    pub(crate) fn origin(&self) -> Origin {
        self.last().head.history.origin()
    }

    /// H1: the operator says that this history replaces those too.
    pub(crate) fn amend(&mut self, replaced: Vec<Origin>) {
        self.append(self.leader(), |it| Arc::make_mut(&mut it.head.membership).replace(replaced));
    }

    pub(crate) fn last(&self) -> &Rc<Entry> {
        self.entries.last().expect("position zero is never dropped")
    }

    pub(crate) fn at(&self, position: Position) -> &Rc<Entry> {
        &self.entries[position.0 as usize]
    }

    /// A leader with this `run_id` takes over.
    pub(crate) fn elect(&mut self, run_id: u64) {
        self.term += 1;
        self.run_id = run_id;
        self.append(Author::Consensus { term: self.term, content: &[] }, |_| {});
    }

    pub(crate) fn write(&mut self, command: Bytes, answers: Answers) {
        self.append(self.leader(), |it| {
            it.command = Some(command);
            it.answers = answers;
        });
    }

    pub(crate) fn barrier(&mut self) {
        self.append(self.leader(), |_| {});
    }

    /// R1: records that `entry` is in force, unless a restore has dropped it.
    pub(crate) fn settle(&mut self, entry: &Rc<Entry>) {
        if self.entries.get(entry.position().0 as usize).is_some_and(|it| Rc::ptr_eq(it, entry)) {
            self.append(self.leader(), |it| it.rosters.settle(entry.position()));
        }
    }

    pub(crate) fn set_members(&mut self, members: Nodes, roster: Nodes) {
        let content = format!("{members:?} {roster:?}");
        let author = Author::Consensus { term: self.term, content: content.as_bytes() };
        self.append(author, |entry| entry.set_members(members, roster));
    }

    /// L8.
    pub(crate) fn note_stint(&mut self, agent: AgentId, stint: Stint) {
        self.append(self.leader(), |it| _ = Rc::make_mut(&mut it.stints).insert(agent, stint));
    }

    /// H2.
    pub(crate) fn set_held(&mut self, held: bool) {
        let author = Author::Consensus { term: self.term, content: &[held.into()] };
        self.append(author, |entry| Arc::make_mut(&mut entry.head.membership).held = held);
    }

    /// Goes back to `position`. Terms then repeat, as they do after a real restore.
    pub(crate) fn restore(&mut self, position: Position, term: u64) {
        self.dropped = self.entries.split_off(position.0 as usize + 1).into();
        self.snapshots.retain(|snapshot| snapshot.entry.position() <= position);
        self.term = term;
        self.restored = true;
    }

    fn leader(&self) -> Author<'static> {
        Author::Leader { term: self.term, run_id: self.run_id }
    }

    fn append(&mut self, author: Author<'_>, fill: impl FnOnce(&mut Entry)) {
        let spelled = format!("{author:?}");
        // An election in a term that repeats writes the very same entry again, so the two
        // histories have not parted yet.
        if let Some(same) = self.dropped.pop_front_if(|old| old.author == spelled) {
            return self.entries.push(same);
        }
        self.dropped.clear();
        let mut entry = Entry { author: spelled, ..Entry::clone(self.last()) };
        entry.command = None;
        entry.previous = Some(Rc::clone(self.last()));
        entry.after_restore = self.restored;
        entry.head.history.append(author);
        fill(&mut entry);
        self.entries.push(Rc::new(entry));
    }
}

//! Consensus, reduced to what the lease protocol relies on: one committed sequence of entries.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use inforce_protocol::{Author, Head, Membership, NodeAddress, Position, Rosters};

use crate::party::{Nodes, roster_of};
use crate::store::Answers;

/// The whole state after an entry.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub(crate) entry: Rc<Entry>,
    pub(crate) bytes: Bytes,
}

/// A committed entry, and the truth about the state after it.
#[derive(Clone, Default)]
pub(crate) struct Entry {
    pub(crate) head: Head,
    pub(crate) rosters: Rosters,
    /// The roster and the learners.
    pub(crate) members: Nodes,
    pub(crate) roster: Nodes,
    pub(crate) command: Option<Bytes>,
    pub(crate) answers: Answers,
    /// Whether it was written after the cluster was restored, which happens at most once. This is
    /// how the judge tells histories apart without the hashes that are under test.
    pub(crate) after_restore: bool,
    /// Spelled out. It settles the content, given the entries before.
    author: String,
}

impl Entry {
    pub(crate) fn position(&self) -> Position {
        self.head.history.position()
    }

    /// Whether the state after this entry reflects `other`, which is in the present log.
    pub(crate) fn reflects(&self, other: &Self) -> bool {
        self.position() >= other.position() && self.after_restore >= other.after_restore
    }

    /// Whether it was written after a restore, which has undone `other` on purpose if not kept it.
    pub(crate) fn supersedes(&self, other: &Self) -> bool {
        self.after_restore && !other.after_restore
    }
}

/// The committed entries, from the empty state at position zero.
#[derive(Default)]
pub(crate) struct Log {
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
        log.set_members(roster.clone(), roster.clone());
        log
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
        self.append(author, |entry| {
            entry.rosters.change(entry.position(), roster_of(&roster));
            let nodes = members.iter().map(|node| node.name());
            entry.head.membership = Arc::new(Membership {
                nodes: nodes.map(|name| NodeAddress { name, address: String::new() }).collect(),
                roster: roster_of(&roster),
                ..Membership::clone(&entry.head.membership)
            });
            entry.members = members;
            entry.roster = roster;
        });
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
        entry.after_restore = self.restored;
        entry.head.history.append(author);
        fill(&mut entry);
        self.entries.push(Rc::new(entry));
    }
}

//! G2: the parts of a directory that a plan can read, and that an entry can change.
//!
//! Whatever judges or applies a request must read the directory through the methods that note these.

use std::sync::Arc;

use inforce_ledger::{Reading, Topic, fold_case};

use super::Directory;
use crate::Id;

#[derive(Clone, Copy)]
pub(crate) enum Aspect<'a> {
    /// All of a resource but its memberships.
    Record(Id),
    /// Only whether it exists, and its subject.
    Subject(Id),
    /// Which resources have this subject, in any case.
    Named(&'a str),
    /// Which have this key.
    Keyed(u64),
    MembersOf(Id),
    GroupsOf(Id),
    /// A group, then a member.
    Membership(Id, Id),
    PlainGroup(u64),
    Removal(u16),
    Administrator(&'a str),
}

impl From<Aspect<'_>> for Topic {
    fn from(aspect: Aspect<'_>) -> Self {
        let of = |kind, number: u64| Self::of(kind, number.to_le_bytes());
        match aspect {
            Aspect::Record(id) => of("record", id.digest()),
            Aspect::Subject(id) => of("subject", id.digest()),
            Aspect::Named(subject) => Self::of("named", fold_case(subject).as_bytes()),
            Aspect::Keyed(key) => of("keyed", key),
            Aspect::MembersOf(id) => of("members", id.digest()),
            Aspect::GroupsOf(id) => of("groups", id.digest()),
            Aspect::Membership(group, member) => {
                of("membership", group.digest().rotate_left(1) ^ member.digest())
            }
            Aspect::PlainGroup(hash) => of("plain group", hash),
            Aspect::Removal(slot) => of("removal", slot.into()),
            Aspect::Administrator(name) => Self::of("stated", name),
        }
    }
}

impl Directory {
    /// Has all that is read of this copy, and of its clones, noted in `reading`.
    pub fn note_reads(&mut self, reading: Arc<Reading>) {
        self.reading = Some(reading);
    }

    pub(crate) fn note(&self, aspect: Aspect<'_>) {
        if let Some(reading) = &self.reading {
            reading.note_topic(aspect.into());
        }
    }
}

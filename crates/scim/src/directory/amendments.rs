//! What makes one directory into another, so that a large request can change it in pieces.
//!
//! The leader applies the request to a copy, and logs the amendments that lead there. Every node makes
//! them in a second directory, which the commit puts in place of the first.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet, ordmap, ordset};
use inforce_api::Name;
use inforce_ledger::Topic;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use super::administrators::Stated;
use super::left_out::Later;
use super::{Aspect, Directory, Record};
use crate::{Id, Kind};

/// The [cost](Amendment::cost) of one piece: a millisecond or two.
const PIECE_COST: usize = 2_000;

/// One assignment to a directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Amendment(Assignment);

/// The order of the variants is part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Assignment {
    Record(Id, Option<Arc<Record>>),
    /// To the one attribute, which spares logging the record.
    Active(Id, bool),
    /// A group, then a member.
    Membership(Id, Id, bool),
    DeactivatedByHand(Id, bool),
    PlainGroup(u64, bool),
    /// It only ever raises a slot.
    Removal(u16, Position),
    Administrator(Name, Option<Stated>),
    Leavers {
        has_had_leaver: bool,
        sole_sender: Option<Name>,
    },
    LeftOut(Id, Option<Later>),
}

impl Amendment {
    /// In about a microsecond, or 16 bytes of the log.
    fn cost(&self) -> usize {
        match &self.0 {
            Assignment::Record(_, record) => 16 + record.as_ref().map_or(0, |it| it.bytes() / 16),
            Assignment::Active(..) | Assignment::Membership(..) => 3,
            _ => 1,
        }
    }

    /// What it overwrites.
    fn topic(&self) -> Topic {
        match self.0 {
            Assignment::Record(id, _)
            | Assignment::Active(id, _)
            | Assignment::LeftOut(id, _)
            | Assignment::DeactivatedByHand(id, _) => Aspect::Record(id).into(),
            Assignment::Membership(group, member, _) => Aspect::Membership(group, member).into(),
            Assignment::PlainGroup(hash, _) => Aspect::PlainGroup(hash).into(),
            Assignment::Removal(slot, _) => Aspect::Removal(slot).into(),
            Assignment::Administrator(ref name, _) => Aspect::Administrator(name).into(),
            Assignment::Leavers { .. } => Topic::ANYTHING,
        }
    }
}

impl Directory {
    /// What makes it into `other`. It passes over whatever memory the two share.
    pub fn amendments_to<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Amendment> + 'a {
        let kinds = self.records.iter().zip(&other.records);
        let records = kinds.flat_map(|(old, new)| {
            map_changes(old, new).map(|(id, new)| {
                let both = old.get(&id).zip(new.as_ref());
                let is_only =
                    |&it: &bool| both.is_some_and(|(old, new)| old.with_active(it) == **new);
                match [false, true].into_iter().find(is_only) {
                    Some(is_active) => Assignment::Active(id, is_active),
                    None => Assignment::Record(id, new),
                }
            })
        });
        let members = set_changes(&self.members, &other.members)
            .map(|((group, member), is_in)| Assignment::Membership(group, member, is_in));
        let by_hand = set_changes(&self.deactivated_by_hand, &other.deactivated_by_hand)
            .map(|(id, is)| Assignment::DeactivatedByHand(id, is));
        let plain_groups = set_changes(&self.plain_groups.0, &other.plain_groups.0)
            .map(|(hash, is)| Assignment::PlainGroup(hash, is));
        let removals = map_changes(&self.removals.0, &other.removals.0)
            .filter_map(|(slot, position)| Some(Assignment::Removal(slot, position?)));
        let administrators = map_changes(&self.administrators, &other.administrators)
            .map(|(name, stated)| Assignment::Administrator(name, stated));
        let Self { has_had_leaver, ref sole_sender, .. } = *other;
        let leavers = (self.has_had_leaver != has_had_leaver || self.sole_sender != *sole_sender)
            .then(|| Assignment::Leavers { has_had_leaver, sole_sender: sole_sender.clone() });
        let left_out = map_changes(&self.left_out.0, &other.left_out.0)
            .map(|(id, later)| Assignment::LeftOut(id, later));
        let all = records.chain(members).chain(by_hand).chain(plain_groups).chain(removals);
        all.chain(administrators).chain(leavers).chain(left_out).map(Amendment)
    }

    /// The users whose records differ from those `before`.
    pub(super) fn users_unlike<'a>(&'a self, before: &'a Self) -> impl Iterator<Item = Id> + 'a {
        map_changes(before.all(Kind::User), self.all(Kind::User)).map(|(id, _)| id)
    }

    /// The pieces that make `staged` into this directory. Whatever they overwrite counts as read, since
    /// an entry that changed it before its piece came would be undone.
    pub fn pieces_from(&self, staged: &Self) -> Vec<Vec<Amendment>> {
        let mut pieces = Vec::<Vec<_>>::new();
        let mut cost = PIECE_COST;
        for amendment in staged.amendments_to(self) {
            if let Some(reading) = &self.reading
                && !matches!(amendment.0, Assignment::Removal(..))
            {
                reading.note_topic(amendment.topic());
            }
            if cost >= PIECE_COST {
                pieces.push(Vec::new());
                cost = 0;
            }
            cost += amendment.cost();
            pieces.last_mut().expect("one has been begun").push(amendment);
        }
        pieces
    }

    /// Makes one amendment.
    pub fn amend(&mut self, Amendment(assignment): &Amendment) {
        match *assignment {
            Assignment::Record(id, ref record) => {
                self.take(id);
                record.iter().for_each(|record| self.insert(id, Record::clone(record)));
            }
            Assignment::Active(id, is_active) => {
                if let Some(record) = self.record(id).map(|it| it.with_active(is_active)) {
                    self.store(id, record);
                }
            }
            Assignment::Membership(group, member, is_in) => self.set_member(group, member, is_in),
            Assignment::DeactivatedByHand(id, is) => set(&mut self.deactivated_by_hand, id, is),
            Assignment::PlainGroup(hash, is) => set(&mut self.plain_groups.0, hash, is),
            Assignment::Removal(slot, position) => self.removals.raise(slot, position),
            Assignment::Administrator(ref name, stated) => {
                self.administrators.remove(name);
                self.administrators.extend(stated.map(|it| (name.clone(), it)));
            }
            Assignment::Leavers { has_had_leaver, ref sole_sender } => {
                self.has_had_leaver = has_had_leaver;
                self.sole_sender.clone_from(sole_sender);
            }
            Assignment::LeftOut(id, ref later) => self.set_later(id, later.clone()),
        }
    }

    /// All that one of its own [amendments](Self::amendments_to) would change for a reader.
    pub fn topics_of(&self, amendment: &Amendment) -> Vec<Topic> {
        let mut aspects = Vec::new();
        match amendment.0 {
            Assignment::Record(id, ref new) => {
                let both = [self.all(id.kind).get(&id), new.as_ref()];
                let subjects = both.map(|it| it.map(|it| &it.subject));
                if subjects[0] != subjects[1] {
                    aspects.push(Aspect::Subject(id));
                    aspects.extend(subjects.into_iter().flatten().map(|it| Aspect::Named(it)));
                }
                let [old, new] = both.map(|it| it.map(|it| it.keys(id)).unwrap_or_default());
                if old != new {
                    aspects.extend(old.iter().chain(&new).map(|it| Aspect::Keyed(it.0)));
                }
            }
            Assignment::Membership(group, member, _) => {
                aspects.extend([Aspect::MembersOf(group), Aspect::GroupsOf(member)]);
            }
            _ => {}
        }
        aspects.into_iter().map(Topic::from).chain([amendment.topic()]).collect()
    }
}

fn set<T: Ord + Copy>(set: &mut OrdSet<T>, item: T, is_in: bool) {
    _ = if is_in { set.insert(item) } else { set.remove(&item) };
}

/// The items that differ, and whether `new` has each.
pub(super) fn set_changes<'a, T: Ord + Copy>(
    old: &'a OrdSet<T>,
    new: &'a OrdSet<T>,
) -> impl Iterator<Item = (T, bool)> + 'a {
    old.diff(new).map(|item| match item {
        ordset::DiffItem::Add(&it) => (it, true),
        ordset::DiffItem::Remove(&it) => (it, false),
    })
}

/// The keys that differ, and what `new` has under each.
pub(super) fn map_changes<'a, K: Ord + Clone, V: Clone + PartialEq>(
    old: &'a OrdMap<K, V>,
    new: &'a OrdMap<K, V>,
) -> impl Iterator<Item = (K, Option<V>)> + 'a {
    old.diff(new).map(|item| match item {
        ordmap::DiffItem::Add(key, value) | ordmap::DiffItem::Update { new: (key, value), .. } => {
            (key.clone(), Some(value.clone()))
        }
        ordmap::DiffItem::Remove(key, _) => (key.clone(), None),
    })
}

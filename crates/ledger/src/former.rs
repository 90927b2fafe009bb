//! Remembers the names of facts that have gone, so that a receipt can tell a repeat from a mistake.
//!
//! A name ends with its last fact. Only hashes are kept, and nothing but receipts reads them.
//! A user's rename is one more hash, whose halves stand for her new name and her old. So all her old
//! names lie side by side, and lead on to the ones before.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use foldhash::HashSet;
use inforce_api::{ADOPTABLE, DEACTIVATED};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_protocol::SubjectHash;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::reads::from_user;
use crate::sorted_map::SortedMap;
use crate::{Edition, Ledger, Op, fold_subject};

/// Once the newer half has this many hashes, the older one is forgotten.
const HALF: usize = 250_000;

/// What a name has been.
#[derive(Clone, Copy)]
pub(crate) enum Past<'a> {
    /// It had a grant, a group or a tuple that can grant.
    Holder,
    /// Some fact mentioned it, and none does now.
    Mentioned(Space),
    /// It had a tuple that can grant in the store with this id. An owner may learn of no other store.
    HolderIn(&'a str),
    /// A tuple of that store mentioned it otherwise.
    InStore(&'a str),
    /// The provider has renamed or deleted a group, whose folded name this was, or a user who is no person.
    GivenUp,
    /// It is no person's, and held something when it was deactivated. A name that is given up holds nothing.
    KeptWhenDeactivated,
}

impl Past<'_> {
    fn hash(self, name: &[u8]) -> u64 {
        let seed = match self {
            Self::Holder => u64::MAX,
            Self::Mentioned(space) => space as u64,
            Self::HolderIn(id) => !xxh3_64(id.as_bytes()),
            Self::InStore(id) => xxh3_64(id.as_bytes()),
            Self::GivenUp => u64::MAX - 1,
            Self::KeptWhenDeactivated => u64::MAX - 2,
        };
        xxh3_64_with_seed(name, seed)
    }
}

/// The newer half, and the older. A clone shares everything.
#[derive(Clone, Default)]
pub(crate) struct FormerNames(pub(crate) [SortedMap<u64, ()>; 2]);

impl FormerNames {
    pub(crate) fn of(halves: [Vec<u64>; 2]) -> Self {
        let mut former = Self::default();
        former.0.iter_mut().zip(halves).for_each(|(half, hashes)| insert(half, hashes));
        former
    }

    pub(crate) fn halves(&self) -> impl Iterator<Item = impl Iterator<Item = u64>> {
        self.0.iter().map(|half| half.iter().map(|(hash, ())| hash))
    }

    pub(crate) fn has(&self, past: Past<'_>, name: &str) -> bool {
        let hash = past.hash(name.as_bytes());
        self.0.iter().any(|half| half.get(hash).is_some())
    }

    /// The hash that says that a group has given up `name`, if one has.
    pub(crate) fn giving_up(&self, name: &[u8]) -> Option<u64> {
        let name = name.starts_with(b"group/").then(|| str::from_utf8(name))?;
        let name = fold_subject(name.ok()?);
        self.has(Past::GivenUp, &name).then(|| Past::GivenUp.hash(name.as_bytes()))
    }

    /// Whether `name` was deactivated by hand, and so is still its holder's.
    pub(crate) fn is_kept(&self, name: &str) -> bool {
        self.has(Past::KeptWhenDeactivated, name) && !self.has(Past::GivenUp, name)
    }

    /// The [short hashes](SubjectHash::short) of these folded `names`, and of all that their users have had.
    pub(crate) fn with_old_names(&self, names: &[String]) -> BTreeSet<u32> {
        let mut found = BTreeSet::from_iter(names.iter().map(|it| SubjectHash::of(it).short()));
        let mut unvisited = Vec::from_iter(found.iter().copied());
        while let Some(new) = unvisited.pop() {
            let renames = self.0.iter().flat_map(|half| {
                half.onward(rename(new, 0)).take_while(|it| it.0 <= rename(new, u32::MAX))
            });
            unvisited.extend(renames.map(|it| it.0 as u32).filter(|&old| found.insert(old)));
        }
        found
    }

    fn add(&mut self, hashes: Vec<u64>) {
        if self.0[0].len() >= HALF {
            self.turn();
        }
        insert(&mut self.0[0], hashes);
    }

    /// Forgets the older half, and begins a new one.
    pub(crate) fn turn(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }
}

fn rename(new: u32, old: u32) -> u64 {
    (u64::from(new) << 32) | u64::from(old)
}

fn insert(half: &mut SortedMap<u64, ()>, mut hashes: Vec<u64>) {
    hashes.sort_unstable();
    hashes.dedup();
    half.assign(&Vec::from_iter(hashes.into_iter().map(|it| (it, Some(())))), |_, _, _| ());
}

/// The names that `changes` give up, as those of a provider's rename or deletion of a group do.
pub(crate) fn given_up_by<'a>(changes: &[Op<'a>]) -> Vec<&'a str> {
    let mut withdrawn = HashSet::default();
    let given_up = changes.iter().rev().filter_map(|op| match *op {
        Op::Leave { subject, group: ADOPTABLE } => {
            withdrawn.insert(subject);
            None
        }
        Op::RevokeAll { subject } => withdrawn.take(subject),
        _ => None,
    });
    given_up.collect()
}

impl Ledger {
    /// Remembers that the provider's groups no longer have these `names`, whose past thus shows nothing.
    pub fn give_up<'a>(&mut self, names: impl IntoIterator<Item = &'a str>) {
        let hashes = names.into_iter().map(|it| Past::GivenUp.hash(fold_subject(it).as_bytes()));
        let hashes = Vec::from_iter(hashes);
        if self.edition >= Edition::Third && !hashes.is_empty() {
            self.former.add(hashes);
        }
    }

    /// Remembers that the provider's users have lost these names, each to a new one or by her deletion.
    pub fn succeed<'a>(&mut self, names: impl Iterator<Item = (&'a str, Option<&'a str>)>) {
        if self.edition < Edition::Fourth {
            return;
        }
        let short = |name| SubjectHash::of(&fold_subject(name)).short();
        let mut hashes = Vec::new();
        for (old, new) in names {
            hashes.extend(new.map(|new| rename(short(new), short(old))));
            hashes.extend((!self.is_person(old)).then(|| Past::GivenUp.hash(old.as_bytes())));
        }
        if !hashes.is_empty() {
            self.former.add(hashes);
        }
    }

    /// Remembers whom `changes`, which have just applied, have deactivated and left their access.
    pub(crate) fn remember_deactivations(&mut self, changes: &[Op<'_>]) {
        let view = self.index.view();
        let holds_anything = |subject| {
            let first = |relation| view.edges(relation, subject).next();
            // One of its groups is the lock.
            first(Relation::Grants).is_some()
                || view.edges(Relation::Groups, subject).nth(1).is_some()
                || first(Relation::Objects).is_some_and(|it| !view.contains(it.tombstone()))
        };
        let kept = changes.iter().filter_map(|op| {
            let Op::Join { subject, group: DEACTIVATED } = *op else { return None };
            (self.edition >= Edition::Fourth
                && !self.is_person(subject)
                && holds_anything(view.id(Space::Subject, subject)?))
            .then(|| Past::KeptWhenDeactivated.hash(subject.as_bytes()))
        });
        let hashes = Vec::from_iter(kept);
        if !hashes.is_empty() {
            self.former.add(hashes);
        }
    }

    /// Remembers who had the `removed` edges, and the names that `end` with them.
    pub(crate) fn remember(&mut self, removed: impl Iterator<Item = Edge>, end: &[(Space, Id)]) {
        // A node that starts from an earlier release's snapshot would remember less than the others.
        if self.edition < Edition::Third {
            return;
        }
        let view = self.index.bare_view();
        let mut buffer = Vec::new();
        let mut hashes = Vec::with_capacity(2 * end.len());
        let mut note = |past: Past<'_>, space, id| {
            let Some(name) = view.name_in(space, id, &mut buffer) else { return };
            hashes.push(past.hash(name));
            // Or that would be forgotten before what the name has held.
            if matches!(past, Past::Mentioned(Space::Subject)) {
                hashes.extend(self.former.giving_up(name));
            }
        };
        end.iter().for_each(|&(space, id)| note(Past::Mentioned(space), space, id));
        let lock = LazyCell::new(|| view.id(Space::Subject, DEACTIVATED));
        let mut last_holder = None;
        for edge in removed {
            let is_held = match edge.relation {
                Relation::Grants => true,
                Relation::Groups => Some(edge.to) != *lock,
                Relation::Objects | Relation::Usersets => {
                    let label = self.stores.labels.get(&edge.to.0);
                    let Some(label) = label.filter(|it| !it.is_dead && !it.is_shared()) else {
                        continue;
                    };
                    let Edge { from: user, action: object, .. } = from_user(edge);
                    let of_user = if label.can_grant { Past::HolderIn } else { Past::InStore };
                    note(of_user(&label.store), Space::Subject, user);
                    note(Past::InStore(&label.store), Space::Subject, object);
                    label.can_grant
                }
                _ => false,
            };
            let holder = from_user(edge).from;
            if is_held && last_holder.replace(holder) != Some(holder) {
                note(Past::Holder, Space::Subject, holder);
            }
        }
        self.former.add(hashes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_forgotten_only_after_a_whole_half_of_newer_ones() {
        let mut former = FormerNames::default();
        former.add(vec![Past::Holder.hash(b"ana")]);
        for (round, is_kept) in [(0, true), (1, true), (2, false)] {
            former.add((round * HALF as u64..).take(HALF).collect());
            assert_eq!(former.has(Past::Holder, "ana"), is_kept);
        }
    }
}

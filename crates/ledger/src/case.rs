//! Names without regard to letter case, which is how an identity provider compares them.

pub(crate) mod people;

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::RandomState;
use inforce_api::{DEACTIVATED, Name};
pub use inforce_index::people::{fold_case, fold_subject};
use inforce_index::{Delta, Edge, Id, Relation, Space, View, on_all_cores};

use crate::Ledger;
use crate::reads::{checked_name, name_of, prefetched};
use crate::sorted_map::SortedMap;

/// The subjects that differ from their [folded](fold_subject) spelling, by a hash of that. The folded
/// one is found by its name, so a state whose people are in lower case has nothing here. It is in no
/// snapshot.
#[derive(Default)]
pub(crate) struct CaseIndex {
    entries: SortedMap<Entry, ()>,
    /// A hash of each name that is deactivated, and of some that were. It spares a large write a cache
    /// miss for each name with a capital.
    leavers: HashSet<u32>,
    /// A fork goes without those.
    is_fork: bool,
    hasher: RandomState,
    /// Who become [`people`] with the entry that is being applied.
    pub(crate) new_people: Vec<Name>,
    /// Who have, until its effects are taken.
    pub(crate) made_people: Vec<Name>,
}

/// After a power cut, every check waits until the index has been built, so threads share the ids.
const IDS_AT_ONCE: usize = 1 << 16;

type Entry = (u32, Id);

impl CaseIndex {
    pub(crate) fn of(view: View<'_>) -> Self {
        let mut index = Self::default();
        let limit = view.id_limit(Space::Subject);
        let deactivated = view.id(Space::Subject, DEACTIVATED);
        let part = |first: u32| {
            let ids = (first..limit).take(IDS_AT_ONCE).map(Id);
            let mut leavers = Vec::new();
            let mut entries = index.entries_of(view, ids, |id, name| {
                if deactivated.is_some_and(|it| view.contains(Edge::link(Relation::Groups, id, it)))
                {
                    leavers.push(index.hash(name));
                }
            });
            entries.sort_unstable();
            (entries, leavers)
        };
        let parts = on_all_cores((0..limit).step_by(IDS_AT_ONCE), part);
        let (entries, leavers): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        let mut entries = Vec::from_iter(entries.into_iter().flatten().map(|it| (it, Some(()))));
        entries.sort();
        index.entries.assign(&entries, |_, _, _| ());
        index.leavers = leavers.into_iter().flatten().collect();
        index
    }

    pub(crate) fn fork(&self) -> Self {
        let entries = self.entries.clone();
        let hasher = self.hasher.clone();
        Self { entries, is_fork: true, hasher, ..Self::default() }
    }

    /// Notes whom these `edges`, which `view` has or has staged, deactivate.
    pub(crate) fn note_leavers(
        &mut self,
        view: View<'_>,
        edges: impl Iterator<Item = (Edge, bool)>,
    ) {
        let Some(deactivated) = view.id(Space::Subject, DEACTIVATED) else { return };
        for (edge, is_added) in edges {
            if is_added && edge.relation == Relation::Groups && edge.to == deactivated {
                self.leavers.insert(self.hash(&name_of(view, Space::Subject, edge.from)));
            }
        }
    }

    /// Takes in the names that `delta` is about to give to `view`, and to take from it.
    pub(crate) fn follow(&mut self, view: View<'_>, delta: &Delta) {
        let freed =
            subjects(delta).take_while(|_| self.entries.len() > 0).filter(|it| it.1.is_none());
        let freed = self.entries_of(view, freed.map(|(id, _)| id), |_, _| ());
        let added =
            subjects(delta).filter_map(|(id, name)| Some((self.entry(id, name?)?, Some(()))));
        let mut changes = Vec::from_iter(freed.into_iter().map(|it| (it, None)).chain(added));
        changes.sort_unstable();
        self.entries.assign(&changes, |_, _, _| ());
    }

    /// The subjects of `view` that [fold](fold_subject) as `name` does, in the same order on every node.
    pub(crate) fn spellings<'a>(
        &'a self,
        view: View<'a>,
        name: &'a str,
    ) -> impl Iterator<Item = (Id, Name)> + 'a {
        let folded = fold_subject(name);
        let hash = self.hash(&folded);
        // G2: a plan must have read the folded name, since any new spelling touches that.
        let plain =
            view.id(Space::Subject, &folded).and_then(|id| Some((id, Name::new(&*folded).ok()?)));
        let entries = self.entries.onward((hash, Id(0))).map(|(entry, ())| entry);
        let ids = entries.take_while(move |it| it.0 == hash).map(|(_, id)| id);
        let ids = ids.filter(move |&id| !view.hides(Space::Subject, id));
        let names = ids.map(move |id| (id, checked_name(view, Space::Subject, id)));
        names.filter(move |it| fold_subject(&it.1) == folded).chain(plain)
    }

    fn entries_of(
        &self,
        view: View<'_>,
        ids: impl Iterator<Item = Id>,
        mut visit: impl FnMut(Id, &str),
    ) -> Vec<Entry> {
        let mut buffer = Vec::new();
        let entry = |id| {
            let name = str::from_utf8(view.name_in(Space::Subject, id, &mut buffer)?).ok()?;
            visit(id, name);
            self.entry(id, name)
        };
        prefetched(view, ids, |&id| (Space::Subject, id)).filter_map(entry).collect()
    }

    fn entry(&self, id: Id, name: &str) -> Option<Entry> {
        let folded = fold_subject(name);
        (folded != name).then(|| (self.hash(&folded), id))
    }

    fn hash(&self, folded: &str) -> u32 {
        self.hasher.hash_one(folded) as u32
    }
}

fn subjects(delta: &Delta) -> impl Iterator<Item = (Id, Option<&str>)> {
    delta.names().filter(|it| it.0 == Space::Subject).map(|(_, id, name)| (id, name))
}

impl Ledger {
    /// Whether `name` has joined [`DEACTIVATED`] itself. It is quick to say no.
    pub fn is_deactivated(&self, name: &str) -> bool {
        let CaseIndex { leavers, is_fork, .. } = &self.case_index;
        (*is_fork || leavers.contains(&self.case_index.hash(name)))
            && self.is_member(name, DEACTIVATED)
    }

    /// The other subjects that [fold](fold_subject) as `name` does, in the same order on every node.
    pub fn other_spellings<'a>(&'a self, name: &'a str) -> impl Iterator<Item = Name> + 'a {
        let all = self.case_index.spellings(self.index.view(), name);
        all.map(|it| it.1).filter(move |it| it.as_str() != name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Log entries depend on it. If newer tables of Unicode change it, they need a new edition.
    #[test]
    fn every_letter_folds_as_it_did_when_entries_were_written() {
        let folded =
            String::from_iter(('\0'..=char::MAX).map(|it| fold_case(&it.to_string()).into_owned()));
        assert_eq!(xxhash_rust::xxh3::xxh3_64(folded.as_bytes()), 10_357_324_611_883_622_780);
    }
}

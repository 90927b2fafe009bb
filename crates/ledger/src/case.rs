//! Names without regard to letter case, which is how an identity provider compares them.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::thread;

use foldhash::HashSet;
use foldhash::quality::RandomState;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use inforce_api::{DEACTIVATED, Name};
use inforce_index::{Delta, Edge, Id, Relation, Space, View};
use unicase::UniCase;

use crate::Ledger;
use crate::reads::{checked_name, name_of, prefetched};

/// The one spelling that stands for `text` in any case, with its accents composed or not: Unicode's
/// canonical caseless match. For nearly every name that is its lower case.
///
/// Turkish `İ` and `ı` count as `i`, since which letters they pair with depends on the locale.
pub fn fold_case(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        let has_capitals = text.bytes().fold(false, |any, it| any | it.is_ascii_uppercase());
        return if has_capitals { text.to_ascii_lowercase().into() } else { text.into() };
    }
    let decomposed = DecomposingNormalizerBorrowed::new_nfd().normalize(text);
    let folded = UniCase::unicode(decomposed).to_folded_case();
    let mut letters = String::with_capacity(folded.len());
    for letter in folded.chars() {
        match letter {
            'ı' => letters.push('i'),
            '\u{307}' if letters.ends_with('i') => {}
            _ => letters.push(letter),
        }
    }
    ComposingNormalizerBorrowed::new_nfc().normalize(&letters).into_owned().into()
}

/// The same for a subject that a provider could send: `Ana` and `user:Ana` fold to `ana`, and
/// `group/Nurses` to `group/nurses`. Any other name stays as it is.
pub fn fold_subject(name: &str) -> Cow<'_, str> {
    if name.contains('/') {
        return if name.starts_with("group/") { fold_case(name) } else { name.into() };
    }
    fold_case(name.strip_prefix("user:").filter(|&id| id != "*").unwrap_or(name))
}

/// The subjects that differ from their [folded](fold_subject) spelling, by a hash of that. The folded
/// one is found by its name, so a state whose people are in lower case has nothing here. It is in no
/// snapshot.
#[derive(Default)]
pub(crate) struct CaseIndex {
    entries: BTreeSet<Entry>,
    /// A hash of each name that is deactivated, and of some that were. It spares a large write a cache
    /// miss for each name with a capital.
    leavers: HashSet<u32>,
    hasher: RandomState,
}

/// After a power cut, every check waits until the index has been built.
const BUILDING_THREADS: u32 = 4;

type Entry = (u32, Id);

impl CaseIndex {
    pub(crate) fn of(view: View<'_>) -> Self {
        let mut index = Self::default();
        let limit = view.id_limit(Space::Subject);
        let share = limit.div_ceil(BUILDING_THREADS);
        let deactivated = view.id(Space::Subject, DEACTIVATED);
        let part = |nth: u32| {
            let ids = (nth * share..limit).take(share as usize).map(Id);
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
        let (entries, leavers): (Vec<_>, Vec<_>) = thread::scope(|scope| {
            let parts =
                Vec::from_iter((0..BUILDING_THREADS).map(|nth| scope.spawn(move || part(nth))));
            parts.into_iter().map(|it| it.join().expect("folding names cannot fail")).unzip()
        });
        index.entries = entries.into_iter().flatten().collect();
        index.leavers = leavers.into_iter().flatten().collect();
        index
    }

    /// Notes whom `delta`, which `view` has, has deactivated.
    pub(crate) fn note_leavers(&mut self, view: View<'_>, delta: &Delta) {
        let Some(deactivated) = view.id(Space::Subject, DEACTIVATED) else { return };
        for (edge, is_added) in delta.edges() {
            if is_added && edge.relation == Relation::Groups && edge.to == deactivated {
                self.leavers.insert(self.hash(&name_of(view, Space::Subject, edge.from)));
            }
        }
    }

    /// The entries of the names that `delta` takes out of `view`.
    pub(crate) fn freed_by(&self, view: View<'_>, delta: &Delta) -> Vec<Entry> {
        let freed =
            subjects(delta).take_while(|_| !self.entries.is_empty()).filter(|it| it.1.is_none());
        self.entries_of(view, freed.map(|(id, _)| id), |_, _| ())
    }

    pub(crate) fn follow(&mut self, delta: &Delta, freed: &[Entry]) {
        freed.iter().for_each(|entry| _ = self.entries.remove(entry));
        let mut added =
            Vec::from_iter(subjects(delta).filter_map(|(id, name)| self.entry(id, name?)));
        // In order, so that each search finds its nodes in the CPU's cache.
        added.sort_unstable();
        self.entries.extend(added);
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
        self.case_index.leavers.contains(&self.case_index.hash(name))
            && self.is_member(name, DEACTIVATED)
    }

    /// The other subjects that [fold](fold_subject) as `name` does, in the same order on every node.
    pub fn other_spellings<'a>(&'a self, name: &'a str) -> impl Iterator<Item = Name> + 'a {
        let view = self.index.view();
        let folded = fold_subject(name);
        let hash = self.case_index.hash(&folded);
        let plain =
            (folded != name && self.knows_subject(&folded)).then(|| Name::new(&*folded).ok());
        let entries = self.case_index.entries.range((hash, Id(0))..=(hash, Id(u32::MAX)));
        let names = entries.map(move |&(_, id)| checked_name(view, Space::Subject, id));
        names
            .filter(move |it| it.as_str() != name && fold_subject(it) == folded)
            .chain(plain.flatten())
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

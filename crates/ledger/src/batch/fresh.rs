//! The names that a batch brings, and the ids that it has taken for them.

use std::borrow::Cow;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use inforce_index::{Id, Space};

/// A request can bring 750,000 names. So the table is small enough for the CPU's cache, and grows
/// without reading them.
#[derive(Default)]
pub(crate) struct FreshNames<'a> {
    /// For each space, in the order in which they came, which is also that of their ids.
    names: [Vec<(Id, Cow<'a, str>)>; Space::ALL.len()],
    places: [HashTable<Place>; Space::ALL.len()],
    hasher: RandomState,
}

/// Where a name is in its list.
struct Place {
    hash: u32,
    index: u32,
}

/// The table looks at both ends of a hash.
fn widened(hash: u32) -> u64 {
    u64::from(hash) << u32::BITS | u64::from(hash)
}

impl<'a> FreshNames<'a> {
    pub(crate) fn id(&self, space: Space, name: &str) -> Option<Id> {
        self.find(space, name, self.hash(name))
    }

    pub(crate) fn name(&self, space: Space, id: Id) -> Option<&str> {
        let names = &self.names[space as usize];
        // A preview's ids are consecutive.
        let guess = id.0.checked_sub(names.first()?.0.0)? as usize;
        let search = || Some(&names[names.binary_search_by_key(&id, |it| it.0).ok()?]);
        names.get(guess).filter(|it| it.0 == id).or_else(search).map(|it| &*it.1)
    }

    /// The id of `name`. If it has none, it is kept with one that `take` gives.
    pub(crate) fn id_or_take(
        &mut self,
        space: Space,
        name: Cow<'a, str>,
        take: impl FnOnce() -> Id,
    ) -> Id {
        let hash = self.hash(&name);
        self.find(space, &name, hash).unwrap_or_else(|| {
            let names = &mut self.names[space as usize];
            let place = Place { hash, index: names.len() as u32 };
            self.places[space as usize].insert_unique(widened(hash), place, |it| widened(it.hash));
            let id = take();
            names.push((id, name));
            id
        })
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Space, Id, &str)> {
        let spaces = Space::ALL.into_iter().zip(&self.names);
        spaces.flat_map(|(space, names)| names.iter().map(move |(id, name)| (space, *id, &**name)))
    }

    /// By space and id.
    pub(super) fn into_names(self) -> impl Iterator<Item = (Space, Id, Cow<'a, str>)> {
        let spaces = Space::ALL.into_iter().zip(self.names);
        spaces.flat_map(|(space, names)| names.into_iter().map(move |(id, name)| (space, id, name)))
    }

    fn hash(&self, name: &str) -> u32 {
        self.hasher.hash_one(name) as u32
    }

    fn find(&self, space: Space, name: &str, hash: u32) -> Option<Id> {
        let names = &self.names[space as usize];
        let is_it = |it: &Place| it.hash == hash && names[it.index as usize].1 == name;
        let place = self.places[space as usize].find(widened(hash), is_it)?;
        Some(names[place.index as usize].0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// About 10 pairs among this many names share their 32 bits of hash.
    #[test]
    fn each_name_keeps_an_id_of_its_own() {
        let names = Vec::from_iter((0..300_000).map(|n| format!("person-{n}")));
        let mut fresh = FreshNames::default();
        let mut ids = (0..).map(Id);
        for (id, name) in (0..).map(Id).zip(&names) {
            let mut intern =
                || fresh.id_or_take(Space::Subject, name.into(), || ids.next().unwrap());
            assert_eq!([intern(), intern()], [id; 2]);
        }
        for ((_, id, name), expected) in fresh.iter().zip(&names) {
            assert_eq!((name, fresh.id(Space::Subject, name)), (&**expected, Some(id)));
            assert_eq!(fresh.id(Space::Resource, name), None);
        }
    }
}

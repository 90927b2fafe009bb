//! The candidates of a list in byte order, packed together, out of millions that come in any order.

use inforce_index::Id;

/// The most memory that one list takes: enough for 2 million names of 30 bytes. A longer list is
/// found in several stretches.
const MAX_BYTES: usize = 96 << 20;

/// All the candidates from some key on, or else all up to a later key.
#[derive(Default)]
pub(super) struct Sorted {
    text: Vec<u8>,
    entries: Vec<Entry>,
    start: Vec<u8>,
    /// The first key that was left out, if any was.
    rest: Option<Vec<u8>>,
    /// How many there were to choose from.
    pub(super) offered: usize,
    /// The relations of a store whose candidates are missing.
    pub(super) too_long: Vec<String>,
}

#[derive(Clone, Copy)]
struct Entry {
    offset: u32,
    length: u32,
    id: Id,
}

impl Sorted {
    /// The keys from `start` on, with the ids that they were offered with.
    pub(super) fn from(&self, start: &[u8]) -> impl Iterator<Item = (&[u8], Id)> + use<'_> {
        let first = self.entries.partition_point(|&entry| self.key(entry) < start);
        self.entries[first..].iter().map(|&entry| (self.key(entry), entry.id))
    }

    pub(super) fn rest(&self) -> Option<&[u8]> {
        self.rest.as_deref()
    }

    pub(super) fn is_cut(&self) -> bool {
        self.rest.is_some()
    }

    /// Whether it has the first key after `start`, or shows that there is none.
    pub(super) fn covers(&self, start: &[u8]) -> bool {
        *self.start <= *start && (!self.is_cut() || self.from(start).nth(1).is_some())
    }

    pub(super) fn bytes(&self) -> usize {
        self.text.len() + self.entries.len() * size_of::<Entry>()
    }

    fn key(&self, Entry { offset, length, .. }: Entry) -> &[u8] {
        &self.text[offset as usize..][..length as usize]
    }

    /// Sorts, drops repeats, and keeps the first `count`.
    fn keep_first(&mut self, count: usize) {
        // Most comparisons then need no look at the text, which misses the CPU's cache.
        let first = self.entries.first().map_or(&[][..], |&entry| self.key(entry));
        let shared = self.entries.iter().fold(first.len(), |shared, &entry| {
            first[..shared].iter().zip(self.key(entry)).take_while(|(a, b)| a == b).count()
        });
        let rank = |entry| {
            let mut bytes = [0; size_of::<u64>()];
            bytes.iter_mut().zip(&self.key(entry)[shared..]).for_each(|(to, from)| *to = *from);
            u64::from_be_bytes(bytes)
        };
        let mut ranked = Vec::from_iter(self.entries.iter().map(|&entry| (rank(entry), entry)));
        ranked
            .sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| self.key(a.1).cmp(self.key(b.1))));
        ranked.dedup_by(|a, b| a.0 == b.0 && self.key(a.1) == self.key(b.1));
        if let Some(&(_, entry)) = ranked.get(count) {
            self.rest = Some(self.key(entry).to_vec());
        }
        ranked.truncate(count);
        let mut text = Vec::with_capacity(ranked.iter().map(|it| it.1.length as usize).sum());
        let copy = |(_, entry): (u64, Entry)| {
            let offset = text.len() as u32;
            text.extend_from_slice(self.key(entry));
            Entry { offset, ..entry }
        };
        self.entries = ranked.into_iter().map(copy).collect();
        self.entries.shrink_to_fit();
        self.text = text;
    }
}

/// Collects the first keys from some key on.
pub(crate) struct Sorter {
    found: Sorted,
    count: usize,
}

impl Sorter {
    /// It keeps `count` of them, if they fit.
    pub(super) fn new(start: &[u8], count: usize) -> Self {
        Self { found: Sorted { start: start.to_vec(), ..Sorted::default() }, count }
    }

    pub(crate) fn offer(&mut self, key: &[u8], id: Id) {
        let found = &mut self.found;
        found.offered += 1;
        if *key < *found.start || found.rest().is_some_and(|rest| key >= rest) {
            return;
        }
        found.entries.push(Entry { offset: found.text.len() as u32, length: key.len() as u32, id });
        found.text.extend_from_slice(key);
        if found.entries.len() / 2 > self.count || found.bytes() > MAX_BYTES {
            found.keep_first(self.count.min(found.entries.len() / 2));
        }
    }

    pub(super) fn finish(mut self, too_long: Vec<String>) -> Sorted {
        self.found.keep_first(self.count);
        Sorted { too_long, ..self.found }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn stretch_after_stretch_gives_every_key_once_and_in_order() {
        let mut random = StdRng::seed_from_u64(1);
        for (prefix, count) in [("", 1), ("", 7), ("patient/", 40), ("a", usize::MAX)] {
            let mut key = || {
                let length = random.random_range(0..12);
                let tail = (0..length).map(|_| *b"\0ab".choose(&mut random).unwrap());
                Vec::from_iter(prefix.bytes().chain(tail))
            };
            let keys = Vec::from_iter((0..300).map(|_| key()));
            let mut listed = Vec::new();
            let mut start = Some(Vec::new());
            while let Some(from) = start {
                let mut sorter = Sorter::new(&from, count);
                keys.iter().for_each(|key| sorter.offer(key, Id(0)));
                let sorted = sorter.finish(Vec::new());
                listed.extend(sorted.from(&from).map(|(key, _)| key.to_vec()));
                start = sorted.rest().map(<[u8]>::to_vec);
            }
            assert_eq!(listed, Vec::from_iter(BTreeSet::from_iter(keys)));
        }
    }
}

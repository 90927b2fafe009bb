//! A map that can say what has changed since a reader last looked.

use std::collections::BTreeMap;
use std::ops::RangeFrom;
use std::time::Duration;

use crate::Moment;

/// Each posting raises the version. A reader keeps the version that it has seen, and starts at zero.
#[derive(Clone, Debug)]
pub(crate) struct Bulletin<K, V> {
    entries: BTreeMap<K, (u64, V)>,
    by_version: BTreeMap<u64, (K, Moment)>,
    version: u64,
}

impl<K, V> Default for Bulletin<K, V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), by_version: BTreeMap::new(), version: 0 }
    }
}

impl<K: Copy + Ord, V> Bulletin<K, V> {
    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    pub(crate) fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key).map(|(_, value)| value)
    }

    /// When `key`, which must be there, was last posted.
    pub(crate) fn posted_at(&self, key: &K) -> Moment {
        self.by_version[&self.entries[key].0].1
    }

    pub(crate) fn range(&self, keys: RangeFrom<K>) -> impl Iterator<Item = (K, &V)> {
        self.entries.range(keys).map(|(&key, (_, value))| (key, value))
    }

    pub(crate) fn take(&mut self, key: &K) -> Option<V> {
        let (version, value) = self.entries.remove(key)?;
        self.by_version.remove(&version);
        Some(value)
    }

    pub(crate) fn post(&mut self, now: Moment, key: K, value: V) {
        self.take(&key);
        self.version += 1;
        self.entries.insert(key, (self.version, value));
        self.by_version.insert(self.version, (key, now));
    }

    /// The entries that were last posted after version `seen`, oldest first.
    pub(crate) fn since(&self, seen: u64) -> impl Iterator<Item = (K, &V)> {
        self.by_version.range(seen + 1..).map(|(_, &(key, _))| (key, &self.entries[&key].1))
    }

    /// The entries that were last posted under `age` ago, newest first.
    pub(crate) fn recent(&self, now: Moment, age: Duration) -> impl Iterator<Item = (K, &V)> {
        let recent = self.by_version.values().rev().take_while(move |it| now < it.1 + age);
        recent.map(|&(key, _)| (key, &self.entries[&key].1))
    }

    /// Forgets what was last posted over `age` ago, and the oldest of any more than `most` entries.
    pub(crate) fn forget(&mut self, now: Moment, age: Duration, most: usize) {
        while let Some((_, &(key, posted))) = self.by_version.first_key_value()
            && (now > posted + age || self.entries.len() > most)
        {
            self.take(&key);
        }
    }
}

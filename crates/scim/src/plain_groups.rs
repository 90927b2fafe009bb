//! The names to which an administrator has ever given a member.
//!
//! The model has no kinds of subject, so a group that is empty for the night looks like a person.

use imbl::OrdSet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// By hash, at 8 bytes a group. A collision can only refuse a name, which can then be handed over.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PlainGroups(OrdSet<u64>);

impl PlainGroups {
    pub(crate) fn contains(&self, name: &str) -> bool {
        self.0.contains(&xxh3_64(name.as_bytes()))
    }

    pub(crate) fn extend<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        let mut hashes = Vec::from_iter(names.map(|name| xxh3_64(name.as_bytes())));
        // In order, so that each search finds its nodes in the CPU's cache.
        hashes.sort_unstable();
        for hash in hashes {
            // Inserting even a present key would copy the nodes that a snapshot shares.
            if !self.0.contains(&hash) {
                self.0.insert(hash);
            }
        }
    }

    pub(crate) fn remove(&mut self, name: &str) {
        if self.contains(name) {
            self.0.remove(&xxh3_64(name.as_bytes()));
        }
    }
}

//! The names to which an administrator has ever given a member.
//!
//! The model has no kinds of subject, so a group that is empty for the night looks like a person.

use imbl::OrdSet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::directory::{Aspect, Directory};

/// By hash, at 8 bytes a group. A collision can only refuse a name, which can then be handed over.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PlainGroups(pub(crate) OrdSet<u64>);

impl Directory {
    pub(crate) fn is_plain_group(&self, name: &str) -> bool {
        self.has_plain_group(xxh3_64(name.as_bytes()))
    }

    fn has_plain_group(&self, hash: u64) -> bool {
        self.note(Aspect::PlainGroup(hash));
        self.plain_groups.0.contains(&hash)
    }

    pub(crate) fn add_plain_groups<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        let mut hashes = Vec::from_iter(names.map(|name| xxh3_64(name.as_bytes())));
        // In order, so that each search finds its nodes in the CPU's cache.
        hashes.sort_unstable();
        for hash in hashes {
            // Inserting even a present key would copy the nodes that a snapshot shares.
            if !self.has_plain_group(hash) {
                self.plain_groups.0.insert(hash);
            }
        }
    }

    pub(crate) fn forget_plain_group(&mut self, name: &str) {
        if self.is_plain_group(name) {
            self.plain_groups.0.remove(&xxh3_64(name.as_bytes()));
        }
    }
}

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

    pub(crate) fn insert(&mut self, name: &str) {
        // Inserting even a present key would copy the nodes that a snapshot shares.
        if !self.contains(name) {
            self.0.insert(xxh3_64(name.as_bytes()));
        }
    }

    pub(crate) fn remove(&mut self, name: &str) {
        if self.contains(name) {
            self.0.remove(&xxh3_64(name.as_bytes()));
        }
    }
}

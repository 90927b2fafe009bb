//! Which release's rules an entry is judged by.

use serde::{Deserialize, Serialize};

use crate::Ledger;

/// The rules by which an entry is judged, which every entry names first. A node that replays its log
/// must reach the outcomes that clients were told, and the ids that other nodes have. So after a
/// release a new rule needs a new edition, and so does a new read that spends fuel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Edition {
    /// The rules of release 0.1.
    First,
    /// The rules of release 0.2.
    Second,
    /// The rules of release 0.3.
    Third,
}

impl Edition {
    /// The edition of the entries that this release writes.
    pub const CURRENT: Self = Self::Third;

    /// The edition that an encoded entry names.
    pub fn of(entry: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(entry)
    }
}

impl Ledger {
    /// That of the entry which is being applied. Between entries, and on a fork, it is the current one.
    pub fn edition(&self) -> Edition {
        self.edition
    }

    /// Has all that follows judged by the rules of `edition`.
    pub fn judge_by(&mut self, edition: Edition) {
        self.edition = edition;
    }
}

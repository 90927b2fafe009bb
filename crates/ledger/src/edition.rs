//! Which release's rules an entry is judged by.

use inforce_protocol::Version;
use serde::{Deserialize, Serialize};

use crate::Ledger;

/// The rules by which an entry is judged. A node that replays its log must reach the outcomes that
/// clients were told, and the ids that other nodes have. So after a release a new rule needs a new
/// edition, and so does a new read that spends fuel.
///
/// Releases 0.1 and 0.2 name theirs at the start of each entry. Since 0.3 every entry names the third,
/// and is judged by [that of the cluster version](Self::at) at its position. So all nodes change their
/// rules at the entry which raises the version, and which no node of an older release gets past.
/// Whoever encodes an entry need not know on which side of that it will land.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Edition {
    /// The rules of release 0.1.
    First,
    /// The rules of release 0.2.
    Second,
    /// The rules of release 0.3.
    Third,
    /// The rules of release 0.4.
    Fourth,
    /// The rules of release 0.5.
    Fifth,
}

impl Edition {
    /// The newest, by which a ledger judges until it is told otherwise.
    pub const CURRENT: Self = Self::Fifth;

    /// What the entries of this release name.
    pub const NAMED: Self = Self::Third;

    /// The edition of a cluster at `version`.
    pub fn at(version: Version) -> Self {
        match version {
            _ if version >= Version::FIFTH => Self::Fifth,
            _ if version >= Version::FOURTH => Self::Fourth,
            _ => Self::Third,
        }
    }

    /// The edition that an encoded entry names.
    pub fn of(entry: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(entry)
    }
}

impl Ledger {
    /// That of the entry which is being applied. Between entries, and on a fork, it is the cluster's.
    pub fn edition(&self) -> Edition {
        self.edition
    }

    /// Has all that follows judged by the rules of `edition`.
    pub fn judge_by(&mut self, edition: Edition) {
        self.edition = edition;
    }
}

//! Versions of the formats that members exchange, by which neighbouring releases work together.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// One number for all that passes between members: messages, log entries, deltas and snapshots.
///
/// A link speaks the newest version that both its ends do. The log, and all that comes of it, is
/// written in the *cluster version*, which rises once every member speaks a newer one (V1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(u32);

impl Version {
    /// The oldest that this release speaks. Releases 0.1 and 0.2 spoke 7 to 10: their logs and
    /// snapshots are still read, but their members are turned away.
    pub const OLDEST: Self = Self(11);
    /// The newest that this release speaks. It adds nothing to the oldest, and is there so that
    /// negotiation and the rise of the cluster version run before a later release depends on them.
    pub const NEWEST: Self = Self(12);

    /// This version, and each earlier one that this release speaks.
    pub fn and_older(self) -> impl Iterator<Item = Self> {
        (Self::OLDEST.0..=self.0).rev().map(Self)
    }
}

/// What a cluster has until its log says otherwise.
impl Default for Version {
    fn default() -> Self {
        Self::OLDEST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Text that names no version of this release.
#[derive(Debug, thiserror::Error)]
#[error("this release speaks versions {} to {}", Version::OLDEST, Version::NEWEST)]
pub struct BadVersion;

impl FromStr for Version {
    type Err = BadVersion;

    fn from_str(text: &str) -> Result<Self, BadVersion> {
        Self::NEWEST.and_older().find(|it| text.parse() == Ok(it.0)).ok_or(BadVersion)
    }
}

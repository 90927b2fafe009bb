//! Versions of the formats that members exchange, by which neighbouring releases work together.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// One number for all that passes between members: messages, log entries, deltas and snapshots.
///
/// A link speaks the newest version that both its ends do. The log is written in the *cluster
/// version*, which rises once every node and relay speaks a newer one (V1). Servers may stay behind,
/// so what is sent to one goes by its link's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(u32);

impl Version {
    /// What release 0.3 speaks.
    pub const THIRD: Self = Self(12);
    /// What release 0.4 speaks. It brings the fourth edition of the rules.
    pub const FOURTH: Self = Self(13);
    /// What release 0.5 speaks. It brings the fifth edition of the rules.
    pub const FIFTH: Self = Self(14);

    /// The oldest that this release speaks. Logs and snapshots of earlier ones are still read, but
    /// their members are turned away.
    pub const OLDEST: Self = Self::FOURTH;
    /// The newest that this release speaks.
    pub const NEWEST: Self = Self::FIFTH;

    /// This version, and each earlier one that this release speaks.
    pub fn and_older(self) -> impl Iterator<Item = Self> {
        (Self::OLDEST.0..=self.0).rev().map(Self)
    }
}

/// What a new cluster has until its first leader raises it. No member of this release speaks it.
impl Default for Version {
    fn default() -> Self {
        Self(11)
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

//! Editions: the version of the rules that a log entry was committed under.

use serde::{Deserialize, Serialize};

/// The rules by which an entry is judged. A node that replays its log must reach the outcomes that
/// clients were told, so a stricter rule holds only for entries of the edition that brought it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Edition {
    /// Entries that name no edition.
    First,
    /// Adds the bounds on an entry's work, and the rules that keep a lock-out in place.
    Second,
    /// Keeps an identity provider from the names of groups, and bounds more of what others can slow.
    Third,
}

impl Edition {
    /// What this release proposes.
    pub const CURRENT: Self = Self::Third;
}

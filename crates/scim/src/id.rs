//! The 2 kinds of SCIM resource, users and groups, and their ids.

use std::fmt;
use std::ops::RangeInclusive;

use inforce_api::{Timestamp, unix_ms};
use serde::{Deserialize, Serialize};

/// What a resource is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// A person.
    User,
    /// A set of users and groups.
    Group,
}

impl Kind {
    /// Both.
    pub const ALL: [Self; 2] = [Self::User, Self::Group];

    /// The kind that is served at `/Users` or `/Groups`.
    pub fn at(endpoint: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|kind| kind.endpoint().eq_ignore_ascii_case(endpoint))
    }

    pub(crate) fn endpoint(self) -> &'static str {
        ["Users", "Groups"][self as usize]
    }

    pub(crate) fn name(self) -> &'static str {
        ["User", "Group"][self as usize]
    }

    /// The type that its subjects have, as a [`TypedId`](inforce_api::TypedId).
    pub(crate) fn subject_type(self) -> &'static str {
        ["user", "group"][self as usize]
    }
}

/// Names a resource for good. It is not a position, since those come again after a restore, and
/// an id that a provider remembers must never come to mean somebody else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Id {
    pub(crate) kind: Kind,
    /// First, so that new resources sort last and do not shift the pages of an import.
    unix_ms: u64,
    random: u64,
}

impl Id {
    pub(crate) const ALL: RangeInclusive<Self> = Self { kind: Kind::User, unix_ms: 0, random: 0 }
        ..=Self { kind: Kind::Group, unix_ms: u64::MAX, random: u64::MAX };

    /// An id that nothing else has.
    pub fn random(kind: Kind) -> Self {
        Self { kind, unix_ms: unix_ms(Timestamp::now()), random: rand::random() }
    }

    /// Reads an id as it is displayed, in any case.
    pub fn parse(text: &str) -> Option<Self> {
        let mut parts = text.splitn(3, '-');
        let subject_type = parts.next()?;
        let kind = Kind::ALL
            .into_iter()
            .find(|kind| kind.subject_type().eq_ignore_ascii_case(subject_type))?;
        let mut number = || u64::from_str_radix(parts.next()?, 16).ok();
        Some(Self { kind, unix_ms: number()?, random: number()? })
    }

    /// What it is the id of.
    pub fn kind(self) -> Kind {
        self.kind
    }

    /// A number that is spread evenly, and is the same on every node.
    pub(crate) fn digest(self) -> u64 {
        self.random
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:x}-{:016x}", self.kind.subject_type(), self.unix_ms, self.random)
    }
}

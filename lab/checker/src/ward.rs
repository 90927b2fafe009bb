//! The names that a run uses: many small independent sets, called wards.
//!
//! A ward is small enough that its 128 possible questions fit one word, so the right answers at
//! every position of a long run fit in memory. It is still large enough for nested groups, roles
//! within roles, chains of parents, and cycles of each.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{store::StoreOp, time::Moment};

/// The subjects of a ward. Any of them may serve as a group.
pub const SUBJECTS: u8 = 8;
/// The actions of a ward. Any of them may serve as a role.
pub const ACTIONS: u8 = 4;
/// The resources of a ward. Any of them may serve as a parent.
pub const RESOURCES: u8 = 4;
/// The questions that can be asked in a ward, which are also the grants that it can hold.
pub const TRIPLES: u8 = SUBJECTS * ACTIONS * RESOURCES;

/// One small world: of grants or, if it has a [`Scope`], of a store's tuples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ward(pub u32);

/// A store, and the model that a check is pinned to. Models count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the type's comment explains its fields")]
pub struct Scope {
    pub store: u8,
    pub pin: Option<u32>,
}

/// A scope is packed into the ward's number, so that a round has one shape for grants and tuples.
impl Ward {
    /// No ward of grants has this number, or a higher one.
    pub const FIRST_STORE: u32 = 1 << 31;

    /// A store, under its newest model.
    pub fn store(store: u8) -> Self {
        Self(Self::FIRST_STORE | u32::from(store))
    }

    /// The same store, under the model with this number, or else under its newest.
    pub fn pinned(self, pin: Option<u32>) -> Self {
        Self(Self::store(self.0 as u8).0 | pin.unwrap_or(0) << u8::BITS)
    }

    /// None for a ward of grants.
    pub fn scope(self) -> Option<Scope> {
        let pin = self.0.checked_sub(Self::FIRST_STORE)? >> u8::BITS;
        Some(Scope { store: self.0 as u8, pin: (pin > 0).then_some(pin) })
    }
}

/// A subject, an action and a resource of one ward: a grant, or a question.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Triple(pub u8);

impl Triple {
    /// The triple of these three.
    pub const fn new(subject: u8, action: u8, resource: u8) -> Self {
        Self((subject * ACTIONS + action) * RESOURCES + resource)
    }

    /// Who.
    pub fn subject(self) -> u8 {
        self.0 / (ACTIONS * RESOURCES)
    }

    /// May do what.
    pub fn action(self) -> u8 {
        self.0 / RESOURCES % ACTIONS
    }

    /// To what.
    pub fn resource(self) -> u8 {
        self.0 % RESOURCES
    }

    /// This triple and then all the others, in an order that varies all three parts, for ever.
    pub fn onwards(self) -> impl Iterator<Item = Self> {
        const STRIDE: u8 = 37;
        std::iter::successors(Some(self), |triple| Some(Self((triple.0 + STRIDE) % TRIPLES)))
    }

    /// Its place in a set of triples.
    pub(crate) fn bit(self) -> u128 {
        1 << self.0
    }
}

impl fmt::Display for Triple {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s{} a{} r{}", self.subject(), self.action(), self.resource())
    }
}

impl fmt::Debug for Triple {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// One op of the HTTP API, within a ward.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the ops and their fields are those of the HTTP API")]
pub enum Op {
    Grant { grant: Triple, expires: Option<Moment> },
    Revoke { grant: Triple },
    RevokeAll { subject: u8 },
    Suspend { subject: u8 },
    Resume { subject: u8 },
    Join { subject: u8, group: u8 },
    Leave { subject: u8, group: u8 },
    DefineRole { role: u8, actions: Vec<u8> },
    SetParent { resource: u8, parent: u8 },
    UnsetParent { resource: u8, parent: u8 },
    Store(StoreOp),
}

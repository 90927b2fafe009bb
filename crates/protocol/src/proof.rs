//! Q6: a worker proves by itself that its cache is current, with no clock and no lease.
//!
//! After a check has begun, the worker draws a nonce and sends it in one datagram to each machine
//! that it needs. Each answers with a floor that covers all that it has ever vouched for. A write
//! that was acknowledged before the check began had the vouches of a majority by then, so one of any
//! majority's floors is at or beyond it. A relay with a steady clock holds leases from a majority,
//! and speaks for all of them. If the cache has reached the floors, the check may be answered.
//!
//! Nothing here is remembered or sent again by the machines that answer, and no write waits for a
//! proof. So a datagram that is lost, late or repeated can only make a check wait for its cache's
//! next round (C10).

mod contacts;
mod datagram;
mod peers;
mod thinning;
mod ties;

use serde::{Deserialize, Serialize};

pub use self::contacts::{Contact, Contacts, MAX_CONTACTS, Role};
pub use self::datagram::{DATAGRAM_BYTES, Datagram, Pass, ticket_of};
pub use self::peers::{PeerAnswer, PeerNotes};
pub use self::thinning::{Demand, Thinning};
pub use self::ties::{MAX_TIES, NodeTag, Tie, Ties};
pub use crate::witness::Reading;
use crate::{Mark, Moment, Origin, WallTime};

/// All that is said on a link for passes, by the machine that is to be asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    /// It lasts until that machine's process ends, or either certificate is revoked.
    pub pass: Pass,
}

/// The answer to one request. All of it was read after that had arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    /// The request's.
    pub nonce: u64,
    /// The machine's own clock.
    pub reading: Reading,
    /// A machine that is starting, retired or without leases has none.
    pub statement: Option<Statement>,
    /// What share of the checks the machine can take.
    pub thinning: Thinning,
}

/// An empty lease (N6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statement {
    /// The history that it is of.
    pub origin: Origin,
    /// Q6a: at or beyond all that its maker has vouched for or reported.
    pub floor: Mark,
    /// The nodes' wall clock (C8).
    pub unix_ms: u64,
    /// What it counts for.
    pub weight: Weight,
    /// Q6b: what its maker remembers of its peers.
    pub ties: Ties,
}

/// What one [`Statement`] counts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Weight {
    /// One node's.
    Vote,
    /// A majority's, by the word of a relay whose clock is steady (T1).
    Whole,
}

/// What a node or a relay may state, as it publishes that for the threads which answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Basis {
    /// The history that it serves.
    pub origin: Origin,
    /// Publish it before the vouch or the report that it covers is sent (Q6a).
    pub floor: Mark,
    /// The nodes' wall clock, by the clock that its maker is given.
    pub clock: WallTime,
    /// When the leases end that it rests on, if it rests on any.
    pub until: Moment,
}

impl Basis {
    /// What it comes to `now`, which must have been read after the request arrived.
    pub fn state(self, now: Moment, weight: Weight) -> Option<Statement> {
        let Self { origin, floor, clock, until } = self;
        let ties = Ties::default();
        (now < until).then(|| Statement {
            origin,
            floor,
            unix_ms: clock.unix_ms(now),
            weight,
            ties,
        })
    }
}

//! The lease protocol, as state machines with no I/O, no clock and no runtime of their own.
//!
//! Rules are cited by the names that ARCHITECTURE.md gives them: C1 to C7 for a cache, K1 to K3
//! for a check, N1 to N4 for a node, W1 for a write, H1 for histories and R1 to R3 for the roster.

mod address;
mod lapse;
mod name;
mod position;
mod time;
mod token;

pub use address::{BadAddress, NodeAddress};
pub use lapse::Lapse;
pub use name::{BadName, CacheName, Incarnation, NodeName};
pub use position::Position;
pub use time::{BadLeaseLength, LeaseLength, MAX_LEASE, Moment};
pub use token::{BadToken, Origin, Token};

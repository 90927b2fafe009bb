//! Small models of the protocol's rules, of which every reachable state is checked.
//!
//! The simulation runs the real code, but only through the orders of events that its seeds draw. A
//! model leaves out all but one rule, and so can try every order. Each is a module that implements
//! [`Model`]. Its tests must show three things: that the rule holds, that each mutant of the rule
//! breaks it, and that the model can make progress, since one that does nothing is safe too.

pub mod foundings;
pub mod proofs;
pub mod relays;
mod rosters;
mod search;
pub mod stages;
pub mod ties;

pub use search::{Model, Trace, check, find};

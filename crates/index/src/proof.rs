//! A worker's half of a [proof](inforce_protocol::proof): whom it may ask, and the asking.

mod line;
mod prover;
pub(crate) mod table;
pub(crate) mod warrant;

pub use self::prover::Readiness;
pub(crate) use self::prover::{Progress, Prover};

//! Maps the rows of PostgreSQL's tables to a store's tuples, and says where the two differ.
//!
//! A [`Source`] gives each table a pattern for the user and one for the object. [`compare`] reads
//! all its tables in one snapshot, and turns each row into at most one tuple. A value only ever
//! fills in an id, so no row can choose a type, a userset or a wildcard. Several rows may give the
//! same tuple, which then lasts as long as the latest. The source answers for every tuple of the
//! relations that it maps, so one that no row gives is a difference too. Nothing is written.

mod database;
mod difference;
mod pattern;
mod source;

pub use difference::{BadRow, Comparison, Difference, Fact, compare};
pub use source::Source;

//! Keeps a store's tuples as the rows of PostgreSQL's tables are.
//!
//! A [`Source`] gives each table a pattern for the user and one for the object, which turn each row into
//! at most one tuple. A value only ever fills in an id, so no row can choose a type, a userset or a
//! wildcard. Several rows may give the same tuple, which then lasts as long as the latest. The source
//! answers for every tuple of the relations that it maps, so one that no row gives is a difference too.
//! [`compare`] says where the two differ, and [`follow`] puts each commit in force.

mod catalog;
mod confirming;
mod course;
mod database;
mod difference;
mod effect;
mod feed;
mod gaps;
mod history;
mod mirror;
mod pattern;
mod reports;
mod slots;
mod source;
mod stream;
mod tuples;
mod wire;
mod writer;

pub use difference::{Comparison, Difference, Fact, compare};
pub use feed::follow;
pub use source::Source;
pub use tuples::BadRow;

//! How the state is laid out in a region's words.
//!
//! ```text
//! name ─hash─▶ names ─id─▶ heads ─▶ record ─previous─▶ older record ─▶ …
//!                                     │ position, name, a set for each relation
//!                                     └─▶ nodes, for a set too large for the record
//! ```
//!
//! The two tables are changed in place, a word at a time. Records and nodes are sealed blocks,
//! which never change. Nothing here trusts what it reads: every address is bounds-checked and
//! every loop is bounded, because a reader may be looking at memory that is being reused.

pub(crate) mod block;
pub(crate) mod bucket;
pub(crate) mod heads;
pub(crate) mod names;
pub(crate) mod node;
pub(crate) mod record;
pub(crate) mod set;
pub(crate) mod state;
pub(crate) mod tables;

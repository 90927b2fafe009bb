//! The conditions of a model, in CEL, with OpenFGA's types and rules.
//!
//! A node [checks](check) a condition before it is written, and asks whether a tuple's context
//! [`fits`] it. A worker runs it with an [`Evaluator`]. Neither an expression nor a context is
//! trusted: both are bounded in depth, all work draws on a `budget`, and a panic is an error.
//!
//! Only a part of CEL is admitted: that on which a test compares us with OpenFGA. There we give its
//! answer or an error.

mod budget;
#[cfg(feature = "checker")]
mod checker;
#[cfg(feature = "checker")]
mod constants;
mod evaluator;
mod functions;
pub mod panics;
mod pattern;
mod program;
mod values;

#[cfg(feature = "checker")]
pub use checker::check;
pub use evaluator::Evaluator;
pub use values::{ContextError, fits};

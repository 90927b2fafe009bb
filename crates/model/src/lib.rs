//! Authorization models in OpenFGA's form, as pure functions.
//!
//! With the feature `compiler`, `Plan::compile` validates a model's JSON, and turns each of its
//! relations into a flat list of [`Step`]s. A worker needs only the steps, and the syntax of
//! [`Object`]s and [`User`]s.

mod case;
#[cfg(feature = "compiler")]
mod compiler;
mod condition;
pub mod filter;
mod given;
mod groups;
mod known;
mod step;
mod syntax;
mod unanswerable;

pub use case::fold_case;
#[cfg(feature = "compiler")]
pub use compiler::{
    BadModel, Definition, Label, Leaf, Loss, MAX_MODEL_BYTES, MAX_RELATIONS, MAX_STEPS, Plan,
    Populated, Reader, Readers, Rewrite, Suspect,
};
pub use condition::{Condition, Kind, Parameter, Type};
#[cfg(feature = "json")]
pub use given::canonical_json;
pub use given::{
    Context, ContextualTuple, Given, Links, MAX_CONTEXT_BYTES, MAX_CONTEXTUAL_TUPLES, MAX_LINKS,
    TupleCondition,
};
pub use groups::{ALL_GROUPS, DIRECTORY, is_hidden_group};
pub use known::{counterparts, known_spellings};
pub use step::Step;
pub use syntax::{Malformed, Object, SubjectName, Tuple, User, WILDCARD, spellings};
pub use unanswerable::{ColumnFault, MAX_DEPTH, Unanswerable};

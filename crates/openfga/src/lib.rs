//! The requests, replies and errors of OpenFGA's HTTP API, for nodes, agents and `store migrate`.
//!
//! Its JSON stands for protocol buffers, so a field that is null or empty counts as absent.
//! A request's fields may also be in camel case, since ignoring `contextualTuples` could drop a block.

mod checks;
mod empty;
mod expand;
mod failure;
mod lists;
mod models;
mod tuples;

pub use checks::{Allowed, BatchCheck, BatchReply, Check, OwnedScope};
pub use expand::Expand;
pub use failure::{Code, Failure};
pub use lists::{ListObjects, ListUsers, Object, Objects, User, UserFilter, Users};
pub use models::{CreateStore, Model, Models, Paging, Store, Stores};
pub use tuples::{
    Changes, Operation, Pattern, Read, ReadChanges, StampedTuple, TupleChange, TupleKey, TupleKeys,
    Tuples, Write,
};

//! Permission checks for a worker: a local call that is either current or refuses.
//!
//! ```no_run
//! use inforce_worker::{Cache, CheckError};
//!
//! let cache = Cache::open("/dev/shm/inforce/cache");
//! match cache.check("ana", "read", "ward/4") {
//!     Ok(decision) if decision.allowed => println!("allowed"),
//!     Ok(_) => println!("denied"),
//!     Err(CheckError::NotCurrent(why)) => println!("try again, or on another server: {why}"),
//!     Err(error) => println!("this question has no answer: {error}"),
//! }
//! ```
//!
//! A check that starts after a change was acknowledged reflects that change, or is refused. It
//! reads memory that the server's agent keeps, and uses no socket, no lock and no allocation.
//! If the cache's lease has only just lapsed, the check waits for the renewal: see [`Wait`].
//! On a virtual machine that trusts no clock, each check asks the nodes or a relay by datagram.
//! The checks of one request can share that round trip: see [`Cache::prove`].
//! With the feature `fallback`, `Cache::with_fallback` names other agents to ask before that.
//! With the feature `conditions`, a model's conditions are evaluated. That allocates.
//! With the feature `holds`, `Holds` ends open sessions before a revocation returns.
//!
//! To list or search, [`Cache::plan`] gives a [`filter`] for the application's own query.

mod cache;
mod call;
mod decisions;
mod demand;
mod error;
#[cfg(feature = "fallback")]
mod fallback;
mod floors;
#[cfg(feature = "holds")]
mod holds;
#[cfg(feature = "private")]
mod mailbox;
mod neighbours;
#[cfg(feature = "private")]
mod private;
#[cfg(any(feature = "fallback", feature = "holds"))]
mod spelling;

pub use cache::Cache;
pub use decisions::Decisions;
pub use demand::{Answered, Decision, Demand, Plan, Via, Wait};
pub use error::{BadName, CheckError, Refusal};
#[cfg(feature = "fallback")]
pub use fallback::{BadFallback, Fallback};
#[cfg(feature = "holds")]
pub use holds::{Hold, HoldError, Holds, Revocation, Terms};
#[cfg(feature = "private")]
pub use inforce_cache::Site;
pub use inforce_decisions::flush_all as flush_decision_logs;
pub use inforce_index::relate::{Scope, Unanswerable};
pub use inforce_index::{
    Began, FilterQuestion, MAX_NAME_BYTES, OpenError, Proof, Question, Readiness, Reason,
};
pub use inforce_model::{Context, ContextualTuple, Given, Links, TupleCondition, filter};
pub use inforce_protocol::{
    ClockSetting, ClockTrust, GRACE_PERIOD, LeaseLength, NodeAddress, Position, Token,
};
pub use neighbours::{Neighbour, NoReply, Reply};
#[cfg(feature = "private")]
pub use private::{PrivateCache, PrivateConfig, PrivateError};

/// Marks a request to a neighbour, whose decision log then does not count the check a second time.
pub const FALLBACK_HEADER: &str = "inforce-fallback";

/// On an agent's refusal: how far past its time the last expiry is that it refused a check for.
pub const OVERDUE_HEADER: &str = "inforce-overdue-ms";

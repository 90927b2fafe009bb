//! Who may administer: named administrators, their rights, and how they prove who they are.
//!
//! The node that takes a request only establishes who sent it, and puts that [`Credential`] in the
//! log beside the request. Every node then judges it against the [`Administrators`] at the request's own
//! position. So a write that is in flight when its sender is dismissed does not land.

mod actor;
mod administrators;
mod attempts;
mod review_list;
mod scope;
mod token;

pub use actor::{Actor, Credential, EXPIRY_ACTOR, Need, ROOT_ACTOR, Refusal};
pub use administrators::{Act, Administrators, Context, Done, HeldToken};
pub use attempts::Attempts;
pub use review_list::ReviewList;
pub use scope::may_feed;
pub use token::{ApiSecret, Presented};

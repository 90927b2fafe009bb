//! Who may administer: named administrators, their rights, and how they prove who they are.
//!
//! The node that takes a request only establishes who sent it, and puts that [`Credential`] in the
//! log beside the request. Every node then judges it against the [`Register`] at the request's own
//! position. So a write that is in flight when its sender is dismissed does not land.

mod actor;
mod provider;
mod register;
mod scope;
mod token;

pub use actor::{Actor, Credential, EXPIRY_ACTOR, Need, ROOT_ACTOR, Refusal};
pub use provider::{BadProvider, Provider, ProviderConfig};
pub use register::{Act, Context, Done, Issuers, Register};
pub use token::{ApiSecret, Presented};

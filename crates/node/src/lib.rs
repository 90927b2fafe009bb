//! A log node: it orders changes, grants leases, vouches, and feeds relays, one of which it runs.
//!
//! A write comes in through [`http`], and `write` proposes it to the log. Every node's `machine`
//! applies it to the `state` and records it for the `audit` trail. [`inforce_feed`] sends the delta to
//! the relays, which report their caches' progress to the `leases`. Those vouch, and the write returns once a
//! majority of the nodes has vouched.

mod audit;
mod founding;
#[cfg(test)]
mod golden;
pub mod http;
mod leases;
mod listen;
mod machine;
mod node;
mod on_record;
mod pauses;
mod peers;
mod read;
mod receipts;
mod registrar;
mod release;
mod replay;
mod roster;
mod runtimes;
mod serving;
mod shared_state;
mod upgrade;
mod write;

pub use audit::upload_segments;
pub use founding::{Plan, histories_to_replace, init, restore};
pub use inforce_scim::is_repeated_apart;
pub use inforce_state::FoundingKind;
pub use node::{Config, Node, StartError};
pub use release::{Owed, id_of_repeat, is_naming, is_providers, is_repeat};
pub use replay::{Affected, Omission, Original, Replay};

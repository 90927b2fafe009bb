//! Starts and controls a cluster of real processes on one machine.
//!
//! A [`Fleet`] knows inforce only by its command line and its HTTP API, so it can run any release's
//! binary. `inforce up`, the end-to-end tests, the benchmark and the fault tests all stand on it.
//! Its errors are for people to read; no caller has a decision to make on them.

mod cleanup;
mod cluster_file;
mod config;
mod directory;
mod fleet;
mod member;
mod port;
mod process;
mod ready;
mod sites;

pub use cleanup::{Scratch, tether};
pub use cluster_file::{ClusterFile, MemberEntry};
pub use config::{Config, Router, ServerConfig};
pub use fleet::Fleet;
pub use member::{Node, Relay, Server};
pub use port::Port;
pub use process::Process;
pub use sites::{site_name, usual_relays};

/// A note among an operator's credentials, by which a fleet tells the `init` that it runs that the
/// authority is new. No old node can then exist, so that one `init` neither listens nor waits (H4).
pub const NEW_AUTHORITY_FILE: &str = "new-authority";

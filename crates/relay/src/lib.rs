//! Runs one relay, inside a node or [`apart`] from the nodes.
//!
//! The protocol's `Upstream` and `Table`s make every decision. This crate supplies their sockets,
//! threads and clocks. A range comes in on one of the `node_links`, or by a call from the relay's own
//! node. The `hub` puts it into the window and wakes the threads for `turns`, each of which serves
//! some of the servers. Whichever thread hears the last report sends the relay's own to the nodes.

pub mod apart;
mod hub;
mod machines;
mod node_links;
mod own_node;
mod past;
mod recipient;
mod relay;
mod responder;
mod turns;
mod versions;

pub use own_node::OwnNode;
pub use relay::{Config, Relay, Runtimes};

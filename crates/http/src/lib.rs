//! The HTTP server that nodes and agents share: listeners, limits and errors.
//!
//! Whatever a client can hold here is bounded: connections, time, and bytes of bodies in memory.
//! Every failure is an [`inforce_api::Problem`].

mod activity;
pub mod authzen;
mod base_url;
mod body;
mod listener;
mod routes;
mod scrape;
mod secret;
mod server;
mod tls;

pub use activity::mark_authenticated;
pub use base_url::BaseUrl;
pub use body::{Bodies, Held};
pub use listener::{Endpoint, ListenError, Listener};
pub use routes::{Failures, Path, Query, finish};
pub use scrape::Scrape;
pub use secret::{BadSecret, Secret, bearer};
pub use tls::TlsFiles;

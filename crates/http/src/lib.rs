//! The HTTP server that nodes and agents share: listeners, limits and errors.
//!
//! Whatever a client can make it hold is charged to that client's [`Budget`].
//! Every failure is an [`inforce_api::Problem`].

pub mod authzen;
mod base_url;
mod body;
mod budget;
mod dispatch;
mod drain;
mod exchange;
mod fair_queue;
mod keeper;
mod listener;
mod lobby;
mod peer;
mod replies;
mod routes;
mod scrape;
mod secret;
mod server;
mod tls;

pub use base_url::BaseUrl;
pub use body::Bodies;
pub use budget::{Budget, Charge, ConnectionId, Payer, Tenure};
pub use dispatch::Dispatch;
pub use drain::Drain;
pub use fair_queue::{FairQueue, Quotas};
pub use keeper::give_up_kept_socket;
pub use listener::{Endpoint, ListenError, Listener};
pub use peer::{Peer, TcpEnds};
pub use replies::until_readable;
pub use routes::{Failures, Path, Query, finish};
pub use scrape::Scrape;
pub use secret::{BadSecret, Secret, bearer};
pub use tls::TlsFiles;

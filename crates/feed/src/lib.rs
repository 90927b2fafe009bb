//! A node's side of the lease tree: it grants leases to relays, and sends them ranges and snapshots.
//!
//! The owner hands each link that a relay opens to a [`RelayServer`]. It gives the log's deltas to
//! the [`Batcher`], tells [`Granting`] how far the log has come, and supplies the state for
//! [`Snapshots`]. Vouches come back to it through its [`Cluster`]. Where the log comes from, and what
//! is in the state, this crate does not know.
//!
//! A relay passes the same things on, and so uses the [`Window`] and the [`Lender`] too.

pub mod clock;
mod feed;
mod granting;
mod incarnations;
mod lender;
mod server;
mod shares;
mod snapshots;
mod uplink;
mod window;

pub use feed::{Batcher, Feed};
pub use granting::{Cluster, Granting, SurveyedCaches};
pub use incarnations::{Allowance, Incarnations};
pub use lender::Lender;
pub use server::{RelayServer, hand_over};
pub use shares::{Download, Shares};
pub use snapshots::{PinnedState, Snapshots};
pub use uplink::Uplink;
pub use window::{Gone, PART_BYTES, Piece, Stretch, WINDOW_BYTES, Window};

//! SCIM 2.0 Users and Groups (RFC 7643 and 7644), and what each change to them means for access.
//!
//! The node that takes a request reduces the provider's dialect to an [`Operation`], which goes
//! into the log. Every node then applies it to its [`Directory`] at that position, and gets the
//! ordinary changes that follow from it. The directory reads no clock and does no I/O.

mod access;
mod directory;
pub mod discovery;
mod edit;
mod error;
mod filter;
mod id;
mod operation;
mod path;
mod plain_groups;
mod query;
mod removals;
mod revision;
mod schema;
mod view;

pub use access::Staff;
pub use directory::{
    Amendment, Directory, LeftOut, MAX_UNLISTED, Naming, Omission, Provisioned, Resource,
    is_repeated_apart,
};
pub use error::Error;
pub use id::{Id, Kind};
pub use operation::Operation;
pub use plain_groups::PlainGroups;
pub use query::{Page, Query};
pub use removals::LogEntry;
pub use revision::{Revision, Unreadable};
pub use view::{Projection, View};

/// The media type of everything that SCIM sends.
pub const CONTENT_TYPE: &str = "application/scim+json";

/// A JSON object.
pub type Object = serde_json::Map<String, serde_json::Value>;

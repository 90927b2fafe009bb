//! The lease protocol, as state machines with no I/O, no clock and no runtime of their own.
//!
//! A cache answers only with usable leases from a majority of the nodes. A write is acknowledged
//! only with vouches from a majority. Some node is in both, and it would not have vouched while
//! its lease let that cache answer from before the write.
//!
//! [`node`] and [`cache`] hold the rules, which are proved. [`policy`] holds what is only tuned.
//! Rules are cited by the names that docs/rules.md gives them: C1 to C11 for a cache, K1 to K5
//! for a check, N1 to N6 for a node, W1 for a write, H1 to H5 for histories and R1 to R3 for the
//! roster.

pub mod cache;
pub mod node;
pub mod notice;
pub mod policy;

mod address;
mod backoff;
mod clock;
mod founding;
mod head;
mod log_prefix;
mod message;
mod name;
mod position;
mod reason;
mod roster;
pub mod sharing;
mod time;
mod timeline;
mod token;
mod token_bucket;
mod version;

pub use address::{BadAddress, NodeAddress};
pub use backoff::Backoff;
pub use clock::{BadClockSetting, ClockSetting, ClockTrust, HOST_SKEW};
pub use founding::{FoundingRecord, Foundings, SignedRecord};
pub use head::{Head, Membership, Range};
pub use log_prefix::{Author, Generation, LogPrefix, Mark, Misfit, Span};
pub use message::{
    Census, FromFeeder, FromGrantor, Gossip, Health, LeaseReply, LeaseRequest, NodeReply, Pause,
    RecordRequest, Renewal, Report, RequestId, Round, ToFeeder, ToGrantor, Vouch, Withheld,
};
pub use name::{BadName, CacheName, CertificateId, Incarnation, NodeName, RelayName, SiteName};
pub use position::Position;
pub use reason::Reason;
pub use roster::{Roster, Rosters};
pub use time::{
    ASKS_WITHIN, BadLeaseLength, FOUNDING_WAIT, GRACE_PERIOD, LeaseLength, MAX_LEASE, Moment,
    WallTime,
};
pub use token::{BadOrigin, BadToken, Origin, Token};
pub use token_bucket::{Rate, TokenBucket};
pub use version::{BadVersion, Version};

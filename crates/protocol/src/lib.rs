//! The lease protocol, as state machines with no I/O, no clock and no runtime of their own.
//!
//! Leases form a tree. A [`relay`] holds leases from a majority of the nodes, and a [`cache`] holds a
//! shorter one from a relay, which grants no more than it holds. A write is acknowledged only with
//! vouches from a majority. Some [`node`] is in both majorities. It would not have vouched before the
//! relay had reported the write, nor the relay have reported it while the cache could answer without it.
//!
//! Those three modules hold the rules, which are proved. [`policy`] holds what is only tuned.
//! Rules are cited by the names that docs/rules.md gives them: C1 to C11 for a cache, K1 to K5
//! for a check, T1 to T11 for a relay, N1 to N7 for a node, W1 for a write, H1 to H7 for histories,
//! O1 to O4 for scopes, L1 to L9 for holds and R1 to R3 for the roster.

pub mod cache;
pub mod late;
pub mod node;
pub mod notice;
pub mod policy;
pub mod proof;
pub mod relay;
pub mod witness;

mod address;
mod backoff;
mod book;
mod bulletin;
mod clock;
mod founding;
mod head;
mod holding;
mod leftovers;
mod lineage;
mod log_prefix;
mod message;
mod name;
mod on_record;
mod position;
mod reason;
mod roll_call;
mod roster;
mod scope;
pub mod sharing;
mod time;
mod timeline;
mod token;
mod token_bucket;
mod version;
mod view;

pub use address::{BadAddress, NodeAddress};
pub use backoff::Backoff;
pub use clock::{BadClockSetting, ClockSetting, ClockTrust, HOST_SKEW};
pub use founding::{FoundingRecord, Foundings, SignedRecord};
pub use head::{Head, Membership, Part, Range, Section, Sections};
pub use leftovers::{LEFTOVERS_REPEATED_EVERY, Leftover, SubjectHash};
pub use log_prefix::{Author, Generation, LogPrefix, Mark, Misfit, Span};
pub use message::holds::{
    Blame, HOLDS_CURRENT_FOR, HOLDS_END_WITHIN, Heard, HoldCount, HoldTally, NodeHolds, RelayHolds,
    TALLIES_KEPT_FOR,
};
pub use message::{
    CacheRequest, Census, Fleet, FromFeeder, FromNode, FromRelay, Grant, Headcount, Health, Lease,
    NodeGrant, Readiness, RecordRequest, RelayRequest, Report, RequestId, Round, SMALL_RANGE_BYTES,
    Seen, Summary, ToFeeder, ToNode, ToRelay, Vouch, Want,
};
pub use name::{
    BadName, CacheName, CertificateId, Incarnation, NodeName, RelayId, RelayName, SiteName,
};
pub use on_record::{AgentId, HoldsStatement, Recorded, Stint, UNKNOWN_SERVERS};
pub use policy::tuning::DEFAULT_LONGEST_LEASE;
pub use position::Position;
pub use reason::Reason;
pub use roll_call::Listed;
pub use roster::{Roster, Rosters};
pub use scope::{Allotment, Applicant, Audience, Member, Scopes, ServerScope, StoreId};
pub use time::{
    ASKS_WITHIN, BadLeaseLength, FOUNDING_WAIT, GRACE_PERIOD, LeaseLength, MAX_CACHE_LEASE,
    MAX_LEASE, Moment, WallTime,
};
pub use token::{BadOrigin, BadToken, Origin, Token};
pub use token_bucket::{Rate, TokenBucket};
pub use version::{BadVersion, Version};
pub use view::{CacheView, RelayView, Standing};

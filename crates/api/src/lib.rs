//! The types of the HTTP API and, with the feature `client`, an administrator's client for it.
//!
//! A value of one of these types has been validated: nothing behind the API checks a name again.
//! They are shaped for JSON. Those in `stored.rs` are also the disk format.

mod age;
mod archive;
mod audit;
pub mod authzen;
mod bounded;
mod break_glass;
mod change;
mod check;
#[cfg(feature = "client")]
pub mod client;
mod enrolment;
mod explanation;
mod grants_file;
mod holds;
mod model_diff;
mod name;
mod page;
mod paths;
mod plan;
mod problem;
mod profile;
mod query;
mod receipt;
mod rights;
mod rights_on_disk;
mod roster;
mod server_scopes;
mod size;
mod sources;
mod status;
mod stored;
mod stores;
mod time;
mod timing;
mod typed;
mod write;

pub use age::{AGE_HEADER, MAX_AGE, check_age};
pub use archive::{AmendRequest, LogQuery, ReleaseQuery, SealRequest};
pub use audit::{
    AuditEntry, AuditPage, AuditQuery, Effect, PastQuery, SegmentQuery, Segments, TrimRequest,
    TupleEffects, Verification, VerifyQuery, WatchQuery,
};
pub use break_glass::{
    BREAK_GLASS_PREFIX, BreakGlassReply, BreakGlassRequest, DEFAULT_BREAK_GLASS_SECONDS,
    MAX_BREAK_GLASS_SECONDS, ReviewPage, ReviewQuery, ReviewRequest,
};
pub use change::{Change, Grant, MAX_PEOPLE, MAX_ROLE_ACTIONS, Must, OldCondition, Precondition};
pub use check::{
    Check, CheckReply, CheckRequest, ChecksReply, ChecksRequest, FallbackChecks, MAX_CHECKS,
    Verdict,
};
pub use enrolment::{
    EnrolmentRequest, EnrolmentTokens, MAX_SERVERS, RevokeServerRequest, StrikeOffRequest,
};
pub use explanation::{Because, ExplainQuery, Explanation, HeldTuple, parse_link};
pub use grants_file::{BadRow, GrantsReader, GrantsWriter, as_text, is_formula};
pub use holds::{
    BadHoldId, DEFAULT_CLOSE_WITHIN_MS, HOLD_HEARTBEAT, HoldEvent, HoldId, HoldReason, HoldRequest,
    HoldsReceipt, MAX_CLOSE_WITHIN_MS, holds_socket,
};
pub use inforce_model::{Context, ContextualTuple, Given, Links, TupleCondition};
pub use jiff::Timestamp;
pub use model_diff::{
    Affected, AffectedCheck, ModelDiff, ModelDiffRequest, Orphans, RelationChange, RelationDiff,
};
pub use name::{BadText, Name, Reason, RequestId, SourceName, StoreName};
pub use page::{BadCursor, BadPageSize, Cursor, PageSize, RowKey};
pub use paths::{Link, MAX_PATHS, Paths, Provenance};
pub use plan::{PlanFormat, PlanReply, PlanRequest, Rendered};
pub use problem::{Outcome, Problem, ProblemKind};
pub use profile::{
    Impact, ImpactRequest, MAX_REACH_COUNTED, Profile, ProfileKind, ProfileQuery, Reach,
    SAMPLE_SIZE, Sample,
};
pub use query::{
    Access, AccessPage, HeldGrant, HoldersQuery, LeftOut, NameKind, NamesPage, NamesQuery,
    PeopleRequest, PermissionsQuery, Person, TOO_LONG,
};
pub use receipt::{ChangesReply, Covered, Finding, Miss, Receipt, Sourced, Unseen, WriteVerdict};
pub use rights::{
    Administrator, Administrators, EnrolledServers, MAX_SCOPES, RevokeCertificateRequest,
    RightsRequest, TokenReply, TokenRequest,
};
pub use roster::{Drain, Progress};
pub use server_scopes::{MAX_STORES_IN_SCOPE, ScopeRequest, ScopeSpec, ScopeStatus};
pub use size::{CeilingRequest, StateSize};
pub use sources::{
    BadLsn, CommitInForce, CommitWait, Commits, Divergence, FeedAnswer, FeedQuestion, FeedReport,
    Gap, Lsn, MAX_SOURCE_RELATIONS, NAME_THE_SERVER, NoServer, ServerRun, SourceList, SourceQuery,
    SourceRelations, SourceStatus, SourceTuplesQuery,
};
pub use status::{
    CacheState, CacheStatus, Delay, LeaseLengths, NodeState, NodeStatus, Outage, RelayState,
    RelayStatus, Status, StoppedProvider, TokenWarning, Waits,
};
pub use stored::{
    Administration, ApiToken, AuditOutcome, EmergencyAccess, FactKind, InDirectory, Review, Rights,
    RightsChange, RosterChange, Safeguard,
};
pub use stores::{
    BadUlid, BoundGroups, ExportQuery, ListedTuple, ModelInfo, ModelJson, ModelQuery, StoreInfo,
    StoresPage, StoresQuery, TuplesPage, TuplesQuery, Ulid,
};
pub use time::{parse_time, time, unix_ms};
pub use timing::{Phases, SlowWrite, Timing, WaitedFor};
pub use typed::{ADOPTABLE, BadTypedId, DEACTIVATED, TypedId};
pub use write::{
    MAX_CHANGES, MAX_LISTED_ACTIONS, MAX_PRECONDITIONS, MAX_REQUEST_BYTES, Spread, Stage,
    WriteReply, WriteRequest,
};

/// The header that carries the position of an export, or the one that a watch starts after.
pub const POSITION_HEADER: &str = "inforce-position";

/// The header that says which history that position is in. A restore starts another.
/// In a request for changes, it names the only history in which they may apply.
pub const ORIGIN_HEADER: &str = "inforce-origin";

/// The header by which root says that a request is meant for nodes that no server follows. Its
/// value is [`AT_REHEARSAL`] or [`AT_RETIRED`].
pub const AT_HEADER: &str = "inforce-at";

/// Lets a rehearsal take a change (H6).
pub const AT_REHEARSAL: &str = "rehearsal";

/// Lets a retired node give out what it holds (H5).
pub const AT_RETIRED: &str = "retired";

/// The header by which a node says that it is much slower than the others, so that clients leave it.
pub const SLOW_HEADER: &str = "inforce-slow";

/// The header of `/v1/whoami` that has the time by the nodes' clocks, in RFC 3339. `Date` would be
/// one node's, or a proxy's.
pub const TIME_HEADER: &str = "inforce-time";

/// Reads a null as an absent field, since many libraries write one for whatever is not set.
pub fn or_default<'de, D, T>(from: D) -> Result<T, D::Error>
where
    D: serde::Deserializer<'de>,
    T: Default + serde::Deserialize<'de>,
{
    <Option<T> as serde::Deserialize>::deserialize(from).map(Option::unwrap_or_default)
}

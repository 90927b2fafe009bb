//! `/v1/audit`: who changed what, when and why, and who could do what at a past time.

use inforce_model::Tuple;
use inforce_protocol::Position;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{
    Administration, ApiToken, AuditOutcome, Change, FactKind, Name, PageSize, Reason, RequestId,
};

/// One request that reached the log, or one round of expiries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    /// Its place in the log.
    pub position: Position,
    /// When the leader put it there, by the leader's clock.
    pub time: Timestamp,
    /// When a node had seen it in force. It is absent until the log says so, and then never changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_force_by: Option<Timestamp>,
    /// The administrator; `root` for the root token, and `inforce` for expiries.
    pub actor: Name,
    /// The API token that proved the actor's name, and who issued it. Absent for the root token, for
    /// an identity provider's, and for one that had been revoked by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_token: Option<ApiToken>,
    /// The request's id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<RequestId>,
    /// The administrator's reason.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// Whether the request applied.
    pub outcome: AuditOutcome,
    /// The changes asked for: those that match the query, up to its `changes_each`. None is
    /// listed if they pass 128 MiB, as only an identity provider's can. `effects` is then present.
    pub changes: Vec<Change>,
    /// How many changes were asked for, shown or not.
    pub change_count: usize,
    /// What they really added and removed, such as each grant that a `revoke_all` took.
    /// A grant that was there already, and only got a new expiry, is not among them.
    /// Absent if that is exactly what was asked for. Shown like `changes`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub effects: Option<Vec<Effect>>,
    /// The effects that are left out, since the list passed 128 MiB, or 32 MiB for those on roles.
    /// Any changes still say what was done, and a search by resource finds the rest.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub effects_omitted: usize,
    /// What was asked for instead, if it was not a change to grants.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub administration: Option<Administration>,
    /// Covers this entry and every one before it, as 64 hexadecimal digits. It is empty if a store's
    /// owner is shown only a part of the entry.
    pub hash: String,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// A fact that became true, or stopped being so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Effect {
    /// Whether the fact was added, rather than removed.
    pub added: bool,
    /// What kind of fact it is.
    pub fact: FactKind,
    /// The names in it, in the order that [`FactKind`] gives.
    pub names: Vec<Name>,
}

impl Effect {
    /// The store's id and the tuple, if the fact is a tuple or a tombstone. One that bound stores
    /// share has `directory` in the place of an id.
    pub fn tuple(&self) -> Option<(&str, Tuple<'_>)> {
        let (FactKind::Tuple | FactKind::Tombstone, [user, label, object]) =
            (self.fact, &self.names[..])
        else {
            return None;
        };
        let (store, label) = label.split_once(':')?;
        Some((store, Tuple::of_label(label, user, object)?))
    }
}

/// `GET /v1/audit`: the entries that match every filter given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuditQuery {
    /// A change or an effect names this subject, group or tuple's user, or the entry is about this administrator.
    pub subject: Option<Name>,
    /// Also matches the grants, memberships and suspensions of the groups that `subject` is in now.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub with_groups: bool,
    /// That same change or effect names this resource, parent or tuple's object.
    pub resource: Option<Name>,
    /// This administrator asked for it, or is not root and issued the token that it was asked with.
    pub actor: Option<Name>,
    /// At this time or later.
    pub since: Option<Timestamp>,
    /// Before this time.
    pub until: Option<Timestamp>,
    /// The `next` of the page before: only entries past this position, in the order asked for.
    pub after: Option<Position>,
    /// Lists the oldest first, instead of the newest.
    pub oldest_first: bool,
    /// The most entries on the page: 1 to 10,000.
    #[param(value_type = Option<u32>, default = 100)]
    pub limit: PageSize,
    /// The most changes, and effects, to show of each entry. All of them, unless given.
    pub changes_each: Option<usize>,
    /// Leaves out every effect but some on tuples. Only a node's own searches can ask for this.
    #[serde(skip)]
    pub only_tuples: Option<TupleEffects>,
    /// Leaves out all but what happened in these stores. A node sets this for their owner.
    #[serde(skip)]
    pub only_stores: Option<Vec<crate::StoreInfo>>,
}

/// A page of each entry's effects on tuples. An entry can have any number of those.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TupleEffects {
    /// How their labels start, which is with the id of their store.
    pub label_prefix: String,
    /// If the tuples that bound stores share are wanted too, the prefix of the groups in them.
    pub groups: Option<String>,
    /// How many of them to pass over at the position just past `after`.
    pub skipped: usize,
    /// The most to list of each entry. The rest are not counted as omitted. The page ends once it
    /// has as many.
    pub most: usize,
}

/// Entries of the trail. A page can be short or empty and not be the last: each takes a bounded time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditPage {
    /// The entries.
    pub entries: Vec<AuditEntry>,
    /// The names that the filter `subject` covered: `user:ana` and `ana` cover each other.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub subjects: Vec<Name>,
    /// Likewise for `resource`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub resources: Vec<Name>,
    /// Pass this as `after` for the next page. The last page has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<Position>,
}

/// `GET /v1/audit/explain`: could this subject do this to this resource at that time, and why?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PastQuery {
    /// Who acts.
    pub subject: Name,
    /// What they do.
    pub action: Name,
    /// What they do it to.
    pub resource: Name,
    /// The store whose tuples answer, by its id or by the name that it had then.
    pub store: Option<crate::StoreName>,
    /// The id of one of its models. By default, the newest at that time.
    pub model: Option<crate::Ulid>,
    /// What the resource's row said then, as for `/v1/explain`.
    pub links: Option<String>,
    /// The answer is for the last entry whose `time` is no later.
    pub at: Timestamp,
}

/// `GET /v1/audit/verify`: read this node's copy of the trail, and recompute its chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VerifyQuery {
    /// The `next` of the reply before.
    pub after: Option<Position>,
    /// Stops here, so that the hash can be compared with another node's, or one noted earlier.
    pub through: Option<Position>,
}

/// What a node found in its copy of the trail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    /// The entries that were read and found to be in the chain.
    pub entries: u64,
    /// The last position of the part that has been trimmed, or 0.
    pub trimmed_through: Position,
    /// Whether an entry that was read records a trim that accounts for that part. If something has
    /// been trimmed and no reply for the whole trail says so, its start has been removed.
    pub shows_trim: bool,
    /// The last entry's position.
    pub position: Position,
    /// The last entry's hash.
    pub hash: String,
    /// Each break in the chain, and each segment that is missing or has been altered. The node
    /// fetches those segments from its peers.
    pub faults: Vec<String>,
    /// A long trail takes many requests: pass this as `after` to go on. The last reply has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<Position>,
}

/// `GET /v1/audit/volumes`: the files that hold the trail, but for its newest part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Segments {
    /// Each one's place in the chain, oldest first, by which it is fetched and checked. Opaque. The
    /// file that one of these names never changes.
    pub spines: Vec<String>,
}

/// `GET /v1/audit/volume`: one of those files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SegmentQuery {
    /// As `/v1/audit/volumes` lists it.
    pub spine: String,
}

/// `POST /v1/audit/trim`: retention. Every node deletes the segments that end before a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TrimRequest {
    /// No entry from this time on is deleted. It must be at least the minimum retention ago.
    pub before: Timestamp,
    /// Kept in the audit trail.
    pub reason: Option<Reason>,
}

/// `GET /v1/watch`: a stream of JSON lines, one [`AuditEntry`] for each request that applied, those
/// about administrators too, in order. An empty line every second shows that the stream is alive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WatchQuery {
    /// Starts right after this position, such as an export's or the last one seen. Unless given,
    /// it starts now. Either way the header `Inforce-Position` says where.
    pub after: Option<Position>,
    /// The header `Inforce-Origin` of the export or the watch that `after` is from. If the cluster
    /// has begun a new history since, as by a restore, that position means something else, and the
    /// answer is a 410. So it is without this, if `after` is above 0 and there has ever been one.
    pub origin: Option<String>,
}

//! The one rule that keeps a store's owner from learning of anything else.
//!
//! Owning a store counts only on the [routes listed here](ROUTES). On any other, a new one included, a
//! caller has only their other rights, and is refused if they have none. On these, the owner meets
//! the need for `read`, and the state that they are [handed](super::Api::hand_out) has only their stores.
//! So list a route only if it takes all that it tells from that state's stores, or is confined by hand.

use axum::extract::MatchedPath;
use axum::http::Method;
use axum::http::request::Parts;
use inforce_api::{Outage, Rights, Status};
use inforce_rights::{Need, Refusal};

static ROUTES: &[(Method, &str)] = &[
    // The log judges these, and confines their receipts.
    (Method::POST, "/v1/changes"),
    (Method::POST, "/v1/changes/follow"),
    (Method::POST, "/stores/{store}/write"),
    (Method::POST, "/stores/{store}/authorization-models"),
    (Method::POST, "/stores/{store}/check"),
    (Method::POST, "/stores/{store}/batch-check"),
    (Method::POST, "/stores/{store}/read"),
    (Method::POST, "/stores/{store}/expand"),
    (Method::POST, "/stores/{store}/list-objects"),
    (Method::POST, "/stores/{store}/streamed-list-objects"),
    (Method::POST, "/stores/{store}/list-users"),
    (Method::GET, "/stores"),
    (Method::GET, "/stores/{store}"),
    (Method::GET, "/stores/{store}/authorization-models"),
    (Method::GET, "/stores/{store}/authorization-models/{model}"),
    (Method::GET, "/stores/{store}/assertions/{model}"),
    (Method::GET, "/stores/{store}/changes"),
    (Method::GET, "/v1/stores"),
    (Method::GET, "/v1/model"),
    (Method::POST, "/v1/model/diff"),
    (Method::GET, "/v1/tuples"),
    (Method::GET, "/v1/permissions"),
    (Method::GET, "/v1/holders"),
    (Method::GET, "/v1/explain"),
    (Method::GET, "/v1/export"),
    (Method::GET, "/v1/watch"),
    (Method::GET, "/v1/audit"),
    (Method::GET, "/v1/status"),
    (Method::GET, "/v1/whoami"),
    // These tell only of the sources that the caller may feed.
    (Method::GET, "/v1/sources"),
    (Method::GET, "/v1/sources/tuples"),
    (Method::GET, "/v1/sources/relations"),
    (Method::POST, "/v1/sources/wait"),
    (Method::POST, "/v1/sources/reports"),
    // It takes a grant and no right, and an owner may be a clinician too.
    (Method::POST, "/v1/break-glass"),
];

/// Whether owning a store counts on the route of a request.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ownership {
    Counts,
    IsIgnored,
}

impl Ownership {
    pub(super) fn on(request: &Parts) -> Self {
        let path =
            request.extensions.get::<MatchedPath>().map_or(request.uri.path(), MatchedPath::as_str);
        let is_listed = ROUTES.iter().any(|it| it.1 == path && it.0 == request.method);
        if is_listed { Self::Counts } else { Self::IsIgnored }
    }

    /// The rights that `admit` finds to meet `need` on such a route.
    pub(super) fn admit(
        self,
        need: Need,
        admit: impl FnOnce(Need) -> Result<Rights, Refusal>,
    ) -> Result<Rights, Refusal> {
        if self == Self::Counts {
            return admit(if need == Need::Read { Need::ReadOwn } else { need });
        }
        let mut rights = admit(need)?;
        if std::mem::take(&mut rights.own_stores).is_empty() {
            return Ok(rights);
        }
        let need = if rights == Rights::default() { Need::Read } else { need };
        need.check(&rights).map(|()| rights)
    }
}

/// Whether these `rights` let their holder learn the names of servers and relays.
pub(super) fn may_see_fleet(rights: &Rights) -> bool {
    rights.confinement().is_none() || rights.operate
}

/// Whether the cluster works, and nothing of who uses it. Each field is named, so that whoever adds
/// one must say what an owner gets.
pub(super) fn status_for_owner(whole: Status) -> Status {
    let outage = |_| Outage {
        summary: "Every server refuses checks.".to_owned(),
        advice: "Ask the cluster's operators.".to_owned(),
    };
    Status {
        node: whole.node,
        state: whole.state,
        waiting_for: whole.waiting_for,
        reaches_majority: whole.reaches_majority,
        outage: whole.outage.map(outage),
        two_histories: None,
        rehearsal: whole.rehearsal,
        sealed: whole.sealed,
        leader: whole.leader,
        term: whole.term,
        committed: whole.committed,
        in_force: whole.in_force,
        nodes: whole.nodes,
        version: whole.version,
        token_warnings: whole.token_warnings,
        scopes: Default::default(),
        relays: Vec::new(),
        caches: Vec::new(),
        missing_servers: Vec::new(),
        sources: Vec::new(),
        delaying: Vec::new(),
        slowest_writes: Vec::new(),
        leases: None,
        upgrade_waits_for: Vec::new(),
        older_servers: Vec::new(),
        stopped_providers: Vec::new(),
        unidentified_administrators: Vec::new(),
        size: None,
    }
}

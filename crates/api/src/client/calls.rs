//! The client's calls that are one request and one reply, in JSON. Each fails over and retries.

use inforce_protocol::NodeName;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Client, Error};
use crate::*;

/// Makes a method of each row: its name and argument, its route, and its reply.
macro_rules! calls {
    ($(
        $(#[$doc:meta])*
        $name:ident($($argument:ident: $request:ty)?) = $verb:ident $path:literal -> $reply:ty;
    )*) => {
        impl Client {$(
            $(#[$doc])*
            pub async fn $name(&self $(, $argument: &$request)?) -> Result<$reply, Error> {
                self.$verb($path, &($($argument)?)).await
            }
        )*}
    };
}

// Questions. Lists are paginated: pass `next` as `after`.
calls! {
    /// The cluster and its caches, as the first node that answers sees them.
    status() = get "/v1/status" -> Status;
    /// What a subject can do.
    permissions(query: PermissionsQuery) = get "/v1/permissions" -> AccessPage;
    /// Who can reach a resource.
    holders(query: HoldersQuery) = get "/v1/holders" -> AccessPage;
    /// Why a check is allowed or denied.
    explain(check: Grant) = get "/v1/explain" -> Explanation;
    /// The same, for a check that may be under a model.
    explain_in(check: ExplainQuery) = get "/v1/explain" -> Explanation;
    /// The names that start with a prefix.
    names(query: NamesQuery) = get "/v1/names" -> NamesPage;
    /// One page of the stores.
    stores(query: StoresQuery) = get "/v1/stores" -> StoresPage;
    /// One page of a store's tuples, or of its tombstones.
    tuples(query: TuplesQuery) = get "/v1/tuples" -> TuplesPage;
    /// A model, as it was written.
    model(query: ModelQuery) = get "/v1/model" -> ModelInfo;
    /// What another model would change in a store.
    diff_model(request: ModelDiffRequest) = post "/v1/model/diff" -> ModelDiff;
}

// Sources.
calls! {
    /// Returns once a commit of a source's database is in force on every server.
    wait_for_commit(request: CommitWait) = post "/v1/sources/wait" -> CommitInForce;
    /// The sources that this client may read or feed.
    sources() = get "/v1/sources" -> SourceList;
    /// One page of the tuples that a source owns.
    source_tuples(query: SourceTuplesQuery) = get "/v1/sources/tuples" -> TuplesPage;
    /// Which of its relations grant, and which deny.
    source_relations(query: SourceQuery) = get "/v1/sources/relations" -> SourceRelations;
    /// Tells a node how far a feed has come, and learns what is waited for there.
    report_feed(report: FeedReport) = post "/v1/sources/reports" -> FeedQuestion;
}

// The audit trail, and emergency access.
calls! {
    /// One page of the audit trail.
    audit(query: AuditQuery) = get "/v1/audit" -> AuditPage;
    /// What a check would have answered at a past time, and why.
    explain_past(query: PastQuery) = get "/v1/audit/explain" -> Explanation;
    /// The trail's sealed segments.
    audit_segments() = get "/v1/audit/volumes" -> Segments;
    /// Deletes the oldest part of the trail on every node.
    trim_audit(request: TrimRequest) = post "/v1/audit/trim" -> WriteReply;
    /// Gives this client's own administrator a short access.
    break_glass(request: BreakGlassRequest) = post "/v1/break-glass" -> BreakGlassReply;
    /// One page of the review list.
    review_list(query: ReviewQuery) = get "/v1/break-glass" -> ReviewPage;
    /// Marks somebody else's emergency access as reviewed.
    review(request: ReviewRequest) = post "/v1/break-glass/reviews" -> WriteReply;
}

// Administrators, tokens and certificates.
calls! {
    /// The administrator whom this client's token stands for.
    whoami() = get "/v1/whoami" -> Administrator;
    /// Every administrator but root.
    administrators() = get "/v1/administrators" -> Administrators;
    /// Appoints or dismisses an administrator, or revokes a token.
    change_rights(request: RightsRequest) = post "/v1/administrators" -> WriteReply;
    /// Makes an API token.
    issue_token(request: TokenRequest) = post "/v1/tokens" -> TokenReply;
    /// Revokes the certificate of a server, a node or an operator.
    revoke_certificate(request: RevokeCertificateRequest) =
        post "/v1/certificates/revocations" -> WriteReply;
    /// The servers that have enrolled.
    enrolled_servers() = get "/v1/servers" -> EnrolledServers;
    /// Makes an enrolment token for each of some servers.
    enrolment_tokens(request: EnrolmentRequest) = post "/v1/servers/tokens" -> EnrolmentTokens;
    /// Revokes every certificate and enrolment token of a server.
    revoke_server(request: RevokeServerRequest) = post "/v1/servers/revocations" -> WriteReply;
    /// Says that a missing server has no session open.
    strike_off(request: StrikeOffRequest) = post "/v1/servers/strike-off" -> WriteReply;
    /// Says which stores some servers and relays hold.
    set_scope(request: ScopeRequest) = post "/v1/servers/scopes" -> WriteReply;
}

// Operating the cluster.
calls! {
    /// The voters and learners, with every change that was made before the call.
    members() = get "/v1/roster" -> Vec<NodeName>;
    /// Takes the change as far as is safe by now. Call again while it waits for something.
    change_roster(change: RosterChange) = post "/v1/roster" -> Progress;
    /// Once this waits for nothing, the node may be stopped. Call again until then.
    drain(drain: Drain) = post "/v1/drain" -> Progress;
    /// Sets the ceiling on the size of the state.
    set_ceiling(request: CeilingRequest) = post "/v1/ceiling" -> WriteReply;
    /// Lets servers answer again after a restore that held them.
    release() = post "/v1/release" -> WriteReply;
    /// The same, although somebody may be back in who had been shut out.
    release_despite_doubts() = post "/v1/release?accept_doubts=true" -> WriteReply;
    /// Says which history is the right one, when servers know of two.
    amend(request: AmendRequest) = post "/v1/amend" -> WriteReply;
}

impl Client {
    /// Makes an enrolment token for a pod. This client's own token must be its service account's.
    pub async fn account_token(&self, number: u8) -> Result<EnrolmentTokens, Error> {
        self.post(&format!("/v1/servers/account-tokens/{number}"), &()).await
    }

    /// Makes the cluster refuse every further change, for good.
    pub async fn seal(&self) -> Result<WriteReply, Error> {
        self.post("/v1/seal", &SealRequest { confirm: SealRequest::CONFIRMATION.into() }).await
    }

    /// Posts a question to an `endpoint` of OpenFGA's API, such as `list-objects`.
    pub async fn ask_store<T: DeserializeOwned>(
        &self,
        store: &str,
        endpoint: &str,
        question: &impl Serialize,
    ) -> Result<T, Error> {
        let escaped = String::from_iter(store.bytes().map(|byte| format!("%{byte:02X}")));
        self.post(&format!("/stores/{escaped}/{endpoint}"), question).await
    }
}

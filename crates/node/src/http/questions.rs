//! Queries such as `/v1/explain`, answered from a pinned state while writes go on.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{
    AccessPage, ExplainQuery, Explanation, HoldersQuery, Impact, ImpactRequest, NamesPage,
    NamesQuery, PeopleRequest, PermissionsQuery, Person, Problem, ProblemKind, Profile,
    ProfileQuery,
};
use inforce_http::{Failures, FairQueue, Query};
use inforce_index::UsualPriority;
use inforce_index::relate::{Scope, Unanswerable};
use inforce_ledger::Pin;
use inforce_model::Tuple;
use inforce_protocol::Reason;
use inforce_rights::Need;

use super::auth::Caller;
use super::problems::unavailable;
use super::watchdog::Watchdog;
use super::{Api, Shared, request_log};

/// After this long, a page of access ends where it has come to.
const PAGE_TIME: Duration = Duration::from_secs(2);

/// After this long, any question is refused. The command line waits for 30 s.
const QUESTION_TIME: Duration = Duration::from_secs(25);

/// List what a subject can do
#[utoipa::path(
    get,
    path = "/v1/permissions",
    params(PermissionsQuery),
    responses((status = OK, description = "One page.", body = AccessPage), Failures)
)]
pub(super) async fn permissions(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<PermissionsQuery>,
) -> Result<Json<AccessPage>, Problem> {
    answer(&api, &caller, move |pin| pin.permissions(&query, &timer(PAGE_TIME))).await
}

/// List who can reach a resource
#[utoipa::path(
    get,
    path = "/v1/holders",
    params(HoldersQuery),
    responses((status = OK, description = "One page.", body = AccessPage), Failures)
)]
pub(super) async fn holders(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<HoldersQuery>,
) -> Result<Json<AccessPage>, Problem> {
    answer(&api, &caller, move |pin| pin.holders(&query, &timer(PAGE_TIME))).await
}

/// Tells whether work that begins now has had its `time`.
pub(super) fn timer(time: Duration) -> impl Fn() -> bool {
    let began = Instant::now();
    move || began.elapsed() > time
}

/// Say why a check is allowed or denied
///
/// With a `store`, the reason is the tuples that prove it, or the exclusion that denies it.
#[utoipa::path(
    get,
    path = "/v1/explain",
    params(ExplainQuery),
    responses((status = OK, description = "The decision, and why.", body = Explanation), Failures)
)]
pub(super) async fn explain(
    State(api): Shared,
    caller: Caller,
    Query(check): Query<ExplainQuery>,
) -> Result<Json<Explanation>, Problem> {
    let given = check.given()?;
    let explain = move |pin: &Pin| match under_model(&check, pin)? {
        Some((scope, question)) => pin.explain_in(Scope { given: Some(&given), ..scope }, question),
        None => Ok(pin.explain(&check.names())),
    };
    answer(&api, &caller, explain).await?.0.map(Json).map_err(Problem::from)
}

/// The check as a model takes it, unless it is one of grants.
pub(super) fn under_model<'a>(
    check: &'a ExplainQuery,
    pin: &Pin,
) -> Result<Option<(Scope<'a>, Tuple<'a>)>, Unanswerable> {
    let model = check.model.as_deref();
    match check.store.as_deref() {
        Some(store) => Ok(Some((
            Scope { model, ..Scope::new(store) },
            pin.question([&check.subject, &check.action, &check.resource])?,
        ))),
        None if model.is_some() || pin.is_confined() => Err(Unanswerable::NoStore),
        None => Ok(None),
    }
}

/// List the names that start with a prefix, or hold some text
#[utoipa::path(
    get,
    path = "/v1/names",
    params(NamesQuery),
    responses((status = OK, description = "One page.", body = NamesPage), Failures)
)]
pub(super) async fn names(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<NamesQuery>,
) -> Result<Json<NamesPage>, Problem> {
    answer(&api, &caller, move |pin| pin.names(&query)).await
}

/// Find people by their display names, or the display names of some people
#[utoipa::path(
    post,
    path = "/v1/people",
    request_body = PeopleRequest,
    responses((status = OK, description = "Those who have one.", body = Vec<Person>), Failures)
)]
pub(super) async fn people(
    State(api): Shared,
    caller: Caller,
    body: Body,
) -> Result<Json<Vec<Person>>, Problem> {
    api.admit(&caller, Need::Read).await?;
    let request: PeopleRequest = api.bodies.json(body).await?;
    request_log::note_question(&request);
    let directory = api.node.reader.read(|it| it.directory.clone()).await.map_err(unavailable)?;
    api.judge(&caller, Need::Read)?;
    // A search reads every user, and the console starts one at each pause in typing.
    let queue = if request.contains.is_some() { &api.searches } else { &api.questions };
    queue.run(move || directory.people(&request)).await.map(Json)
}

/// See the groups, members, parents, children and grants of one name
#[utoipa::path(
    get,
    path = "/v1/profile",
    params(ProfileQuery),
    responses((status = OK, description = "The facts around it.", body = Profile), Failures)
)]
pub(super) async fn profile(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<ProfileQuery>,
) -> Result<Json<Profile>, Problem> {
    answer(&api, &caller, move |pin| pin.profile(&query)).await
}

/// See who and what would be affected if some subjects were suspended
#[utoipa::path(
    post,
    path = "/v1/impact",
    request_body = ImpactRequest,
    responses((status = OK, description = "Nothing has changed.", body = Impact), Failures)
)]
pub(super) async fn impact(
    State(api): Shared,
    caller: Caller,
    body: Body,
) -> Result<Json<Impact>, Problem> {
    api.admit(&caller, Need::Read).await?;
    let request: ImpactRequest = api.bodies.json(body).await?;
    request_log::note_question(&request);
    answer(&api, &caller, move |pin| pin.impact(&request)).await
}

pub(super) async fn answer<T: PartialEq + Send + 'static>(
    api: &Api,
    caller: &Caller,
    ask: impl FnOnce(&Pin) -> T + Clone + Send + Sync + 'static,
) -> Result<Json<T>, Problem> {
    api.ask(caller, &api.questions, ask).await.map(Json)
}

impl Api {
    /// Answers a question about access, which no overdue expiry may decide (C8).
    async fn ask<T: PartialEq + Send + 'static>(
        &self,
        caller: &Caller,
        queue: &FairQueue,
        ask: impl FnOnce(&Pin) -> T + Clone + Send + Sync + 'static,
    ) -> Result<T, Problem> {
        self.screen(caller).await?;
        let ask = Arc::new(ask);
        self.node
            .outwait_expiries(move |present| {
                let ask = Arc::clone(&ask);
                async move {
                    let watchdog = Watchdog::default();
                    let present = present
                        .handed_out(|pin| Ok(watchdog.watch(self.hand_out(caller, pin)?.0)))?;
                    let settle = move || {
                        let _priority = UsualPriority::take();
                        present.settle(&*ask)
                    };
                    watchdog.run(queue, QUESTION_TIME, settle).await
                }
            })
            .await
    }

    /// Gives an answer that an application acts on, so a hold refuses it like a check (H2). The node
    /// may load a held state meanwhile, or be released, so the hold is read before and after.
    pub(super) async fn decide<T: PartialEq + Send + 'static>(
        &self,
        caller: &Caller,
        queue: &FairQueue,
        ask: impl FnOnce(&Pin) -> T + Clone + Send + Sync + 'static,
    ) -> Result<T, Problem> {
        let was_held = self.leases.membership().held;
        let answer = self.ask(caller, queue, ask).await?;
        if was_held || self.leases.membership().held {
            return Err(Problem::new(ProblemKind::NotCurrent, Reason::Held));
        }
        Ok(answer)
    }
}

//! `/v1/sources`: what a feed needs of the nodes, and an application's wait for its commit.
//!
//! Sources are changed through `/v1/changes`. Nothing here changes the state.

mod feeds;
mod verdict;

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{
    CommitInForce, CommitWait, Commits, FeedQuestion, FeedReport, Lsn, Name, NoServer, PageSize,
    Problem, ProblemKind, Rights, SourceList, SourceName, SourceQuery, SourceRelations,
    SourceStatus, SourceTuplesQuery, TuplesPage,
};
use inforce_http::{Failures, Query};
use inforce_ledger::{Pin, Selection, Source};
use inforce_protocol::Version;
use inforce_rights::{Need, Refusal, may_feed};
use tokio::time::timeout;

pub(super) use self::feeds::Feeds;
use super::auth::Caller;
use super::origin::SameHistory;
use super::problems::unavailable;
use super::{Api, Shared};

/// A wait is then told to come again, perhaps to a node that the feed can reach. The SDKs give an attempt 3 s.
const WAIT_TIMEOUT: Duration = Duration::from_millis(2_500);

/// List the sources
///
/// Gives those that you may read or feed, and how this node sees their feeds.
#[utoipa::path(
    get,
    path = "/v1/sources",
    responses((status = OK, description = "By name.", body = SourceList), Failures)
)]
pub(super) async fn list(State(api): Shared, caller: Caller) -> Result<Json<SourceList>, Problem> {
    let (pin, rights) = api.pin_for_feed(&caller).await?;
    let applied = api.node.reader.rights.get();
    let mut sources = api.sources();
    let may_see = |it: &Source| rights.read || may_feed(&rights, it, |it| pin.store_id(it));
    sources.retain(|it| applied.sources.get(&it.name).is_some_and(may_see));
    Ok(Json(SourceList { sources }))
}

/// List the tuples that a source owns
///
/// Needs the right `read`, or the right to write them all.
#[utoipa::path(
    get,
    path = "/v1/sources/tuples",
    params(SourceTuplesQuery),
    responses((status = OK, description = "One page.", body = TuplesPage), Failures)
)]
pub(super) async fn tuples(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<SourceTuplesQuery>,
) -> Result<Json<TuplesPage>, Problem> {
    let (pin, source) = api.read_source(&caller, &query.source).await?;
    let start = query.after.as_deref().map(str::parse).transpose().map_err(Problem::bad_request)?;
    let list = move || {
        let store = pin.store(&source.store)?;
        let page = if query.tombstones { Pin::tombstones } else { Pin::tuples };
        let (found, next) =
            page(&pin, store, Selection::All, start.unwrap_or_default(), PageSize::MAX.get());
        let listed = found.into_iter().map(|tuple| pin.listed(tuple));
        let tuples =
            listed.filter(|it| source.owns(&it.tuple.object, &it.tuple.relation)).collect();
        Ok(Json(TuplesPage { tuples, next: next.map(|next| next.to_string()) }))
    };
    api.questions.run(list).await?
}

/// See which of a source's relations grant, and which deny
///
/// Needs the right `read`, or the right to write them all.
#[utoipa::path(
    get,
    path = "/v1/sources/relations",
    params(SourceQuery),
    responses((status = OK, description = "Under the models that answer.", body = SourceRelations), Failures)
)]
pub(super) async fn relations(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<SourceQuery>,
) -> Result<Json<SourceRelations>, Problem> {
    let (pin, source) = api.read_source(&caller, &query.source).await?;
    Ok(Json(pin.relations_of(&source)))
}

/// Wait until a commit of a source's database is in force
///
/// Any administrator may ask, even one without a right. After a 503 the commit still stands, and
/// may not be in force yet: ask again. After a 409 it may have been lost. After a 412 it stands, but
/// a row could not be followed, or a session may still be open.
#[utoipa::path(
    post,
    path = "/v1/sources/wait",
    request_body = CommitWait,
    responses((status = OK, description = "In force everywhere.", body = CommitInForce), Failures)
)]
pub(super) async fn wait(
    State(api): Shared,
    caller: Caller,
    body: Body,
) -> Result<Json<CommitInForce>, Problem> {
    let rights = api.admit(&caller, Need::Nothing).await?;
    let CommitWait { source: name, server } = api.bodies.json(body).await?;
    if api.source(&name).is_none() {
        api.node.reader.refresh_rights().await.map_err(unavailable)?;
    }
    let mut source = api.source(&name);
    if let Some(owned) = rights.confinement() {
        let pin = api.node.reader.pin_applied().await.pin;
        source.take_if(|source| owned.iter().all(|it| pin.store_id(it) != Some(&*source.store)));
    }
    let source = source.ok_or_else(|| Refusal::NoSuch("source".into()))?;
    let commits = server.ok_or_else(|| Problem::bad_request(NoServer))?;
    let lsn = if let Commits::Before(lsn, _) = commits { Some(lsn) } else { None };
    let judged = async {
        let answer = api.feeds.wait(&name, lsn).await.ok()?;
        Some(api.judge_wait(&name, &source, commits, answer).await)
    };
    let verdict = timeout(WAIT_TIMEOUT, judged).await.ok().flatten().ok_or_else(|| {
        unavailable(format!(
            "the feed of {name} has not caught up, or does not run: the commit may not be in force"
        ))
    })?;
    verdict.map(Json)
}

/// Report as a source's feed
///
/// `inforce sync` calls this. The reply comes once somebody waits for a commit, or after half a
/// second. It is a 409 if another feed has claimed the source since.
#[utoipa::path(
    post,
    path = "/v1/sources/reports",
    request_body = FeedReport,
    responses((status = OK, description = "What this node wants to know.", body = FeedQuestion), Failures)
)]
pub(super) async fn report(
    State(api): Shared,
    caller: Caller,
    _: SameHistory,
    body: Body,
) -> Result<Json<FeedQuestion>, Problem> {
    let rights = api.admit(&caller, Need::Change).await?;
    let report: FeedReport = api.bodies.json(body).await?;
    if api.source(&report.source).is_none_or(|it| it.claim < report.claim) {
        api.node.reader.refresh_rights().await.map_err(unavailable)?;
    }
    let mut source = api.source(&report.source);
    if !rights.change {
        let pin = api.node.reader.pin_applied().await.pin;
        source.take_if(|source| !may_feed(&rights, source, |it| pin.store_id(it)));
    }
    if source.ok_or_else(|| Refusal::NoSuch("source".into()))?.claim != report.claim {
        return Err(Problem::new(ProblemKind::Conflict, "another feed has claimed the source"));
    }
    Ok(Json(api.feeds.hear(report).await))
}

impl Api {
    /// Every source, as this node has applied and heard them.
    pub(super) fn sources(&self) -> Vec<SourceStatus> {
        let applied = self.node.reader.rights.get();
        self.feeds.retain(|name| applied.sources.get(name).is_some());
        let describe = |(name, source): (&str, &Source)| {
            let name = SourceName::new(name).ok()?;
            let health = self.feeds.health(&name, source.claim);
            Some(SourceStatus {
                name,
                store: source.store.parse().ok()?,
                relations: source.relations.iter().flat_map(|it| Name::new(it.as_str())).collect(),
                mapping: source.mapping.as_deref().and_then(|it| Name::new(it).ok()),
                claim: source.claim,
                lsn: source.lsn.map(Lsn),
                heard_ms_ago: health.silence.map(|it| it.as_millis() as u64),
                lag_ms: health.lag.as_millis() as u64,
                bad_rows: health.bad_rows,
                mark: source.mark.as_deref().and_then(|it| Name::new(it).ok()),
                keeps_marks: self.keeps_marks(),
                divergence: health.divergence,
            })
        };
        applied.sources.iter().filter_map(describe).collect()
    }

    /// V1: a node of release 0.4 could not read an advance that has a mark.
    pub(super) fn keeps_marks(&self) -> bool {
        self.node.credentials.cluster_version() >= Version::FIFTH
    }

    fn source(&self, name: &str) -> Option<Source> {
        self.node.reader.rights.get().sources.get(name).cloned()
    }

    /// The whole state, of which the caller may be told only what concerns their sources.
    async fn pin_for_feed(&self, caller: &Caller) -> Result<(Pin, Rights), Problem> {
        self.screen(caller).await?;
        let pin = self.node.reader.pin().await.map_err(unavailable)?;
        let rights =
            self.judge(caller, Need::Read).or_else(|_| self.judge(caller, Need::Change))?;
        self.node.reader.rights.get().mode.admit_root(caller.0.credential)?;
        Ok((pin, rights))
    }

    async fn read_source(&self, caller: &Caller, name: &str) -> Result<(Pin, Source), Problem> {
        let (pin, rights) = self.pin_for_feed(caller).await?;
        let may_read = |it: &Source| rights.read || may_feed(&rights, it, |it| pin.store_id(it));
        let source = self.source(name).filter(may_read);
        Ok((pin, source.ok_or_else(|| Refusal::NoSuch("source".into()))?))
    }
}

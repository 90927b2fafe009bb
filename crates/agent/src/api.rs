//! The state that the agent's HTTP routes share.

use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use inforce_api::Problem;
use inforce_cache::holds::Desk;
use inforce_cache::{Progress, RunningCache};
use inforce_http::Bodies;
use inforce_link::Credentials;
use inforce_worker::{Cache, Decisions, Reason, Refusal};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::sync::{Semaphore, watch};

use crate::Http;
use crate::door::Door;
use crate::holds::Streams;

/// Fits a request with the maximum number of checks, all with the longest names.
const MAX_BODY_BYTES: usize = 4 << 20;

/// The limit on checks that wait for as long as they asked. Any more get only the grace period.
const MAX_WAITING: usize = 1_024;

pub(crate) struct Api {
    pub(crate) cache: Cache,
    place: PathBuf,
    /// Kept apart from the handle, which sees each attempt of a check that waits.
    pub(crate) decisions: Option<Decisions>,
    pub(crate) progress: watch::Receiver<Progress>,
    pub(crate) credentials: Credentials,
    pub(crate) bodies: Bodies,
    pub(crate) waiting: Semaphore,
    /// Counts checks by result.
    pub(crate) checks: Family<[(&'static str, &'static str); 1], Counter>,
    /// Counts checks that were answered only after waiting.
    pub(crate) waited: Counter,
    pub(crate) search_url: Option<String>,
    pub(crate) probe_report: Option<PathBuf>,
    pub(crate) door: Door,
    pub(crate) may_hold: bool,
    pub(crate) holds: Desk,
    pub(crate) streams: Streams,
}

pub(crate) type Shared = axum::extract::State<Arc<Api>>;

impl Api {
    pub(crate) fn new(
        place: PathBuf,
        cache: &RunningCache,
        credentials: Credentials,
        http: Option<Http>,
    ) -> Self {
        let settings = |it: Http| (it.token, it.search_url, it.decision_log, it.probe_report);
        let (token, search_url, decision_log, probe_report) =
            http.map(settings).unwrap_or_default();
        Self {
            cache: Cache::open(&place).with_decision_log(None),
            decisions: decision_log.map(Decisions::new),
            door: Door::new(token, place.clone()),
            place,
            progress: cache.progress(),
            may_hold: credentials.may_hold(),
            holds: cache.holds(),
            streams: Streams::default(),
            credentials,
            bodies: Bodies::new(MAX_BODY_BYTES).free_form(),
            waiting: Semaphore::new(MAX_WAITING),
            checks: Family::default(),
            waited: Counter::default(),
            search_url,
            probe_report,
        }
    }

    /// Why a worker would refuse: one with the region open, or one that has yet to open it.
    /// A lapse that checks still wait out is none, or a load balancer would drop a healthy server.
    /// A restart is one, so that a rolling upgrade goes on only once this agent answers.
    pub(crate) fn refusal(&self) -> Option<Refusal> {
        let is_restart = |it| matches!(it, Refusal::Lapsed(Reason::Starting | Reason::Closed));
        let of = |cache: &Cache| {
            cache.status().err().filter(|&it| is_restart(it) || cache.grace_left(it).is_zero())
        };
        of(&self.cache).or_else(|| of(&Cache::open(&self.place)))
    }
}

/// Marks a request that has come by the socket beside the region, and so needs no token.
#[derive(Clone)]
pub(crate) struct BesideRegion;

/// A client that may ask for checks.
pub(crate) struct Caller;

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        if request.extensions.get::<BesideRegion>().is_some() {
            return Ok(Self);
        }
        api.door.admit(request).await.map(|()| Self)
    }
}

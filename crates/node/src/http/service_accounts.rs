//! `/v1/servers/account-tokens`: a pod trades its Kubernetes service account's token for an enrolment token.
//!
//! The node checks the token's signature with the keys that its Kubernetes cluster publishes. An
//! operator's file then says which name and scope that account's servers get. The pod chooses only
//! one of 32 numbers within that name, so it can neither pose as another account's server nor
//! fill the log's list of scopes. Pods that choose alike share a name, as a server's caches do.

mod file;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inforce_api::{Administration, EnrolmentRequest, EnrolmentTokens};
use inforce_api::{Name, Problem, ProblemKind};
use inforce_http::{Failures, Path};
use inforce_protocol::{Rate, TokenBucket};
use inforce_rights::{Act, Actor, Refusal};
use parking_lot::Mutex;

pub use self::file::BadAccounts;
use self::file::{Cluster, Servers};
use super::problems::unavailable;
use super::{Shared, request_log};

/// What one node grants one account. The log takes only 100,000 enrolments in 8 days, from all of them.
const ENROLMENTS: Rate = Rate { every: Duration::from_mins(2), burst: 1_000 };

/// The agent spends its token at once. The rest is for clocks that differ.
const TOKEN_LIFETIME: Duration = Duration::from_hours(1);

/// Strangers can ask, and must not make the node read the file without end.
const BETWEEN_READS: Duration = Duration::from_secs(1);

/// The service accounts whose pods may enrol, by a file that may change at any time.
pub struct ServiceAccounts {
    path: PathBuf,
    last_read: Mutex<Reading>,
    allowances: Mutex<HashMap<String, TokenBucket<Instant>>>,
}

struct Reading {
    at: Instant,
    text: String,
    clusters: Arc<[Cluster]>,
}

impl ServiceAccounts {
    /// Checks the file, without asking any Kubernetes cluster for its keys.
    pub fn open(path: PathBuf) -> Result<Self, BadAccounts> {
        let text = file::read(&path)?;
        let reading = Reading { at: Instant::now(), clusters: file::parse(&text)?.into(), text };
        Ok(Self { path, last_read: reading.into(), allowances: Mutex::default() })
    }

    /// A file that has become unusable admits nobody, since it may have been meant to shut somebody out.
    fn clusters(&self) -> Result<Arc<[Cluster]>, BadAccounts> {
        let mut last = self.last_read.lock();
        if last.at.elapsed() >= BETWEEN_READS {
            let text = file::read(&self.path)?;
            if text != last.text {
                last.clusters = file::parse(&text)?.into();
            }
            last.at = Instant::now();
            last.text = text;
        }
        Ok(last.clusters.clone())
    }

    /// The account that `token` proves, and what its servers get.
    async fn identify(&self, token: &str) -> Result<(Name, Servers), Problem> {
        let clusters = self.clusters().map_err(|error| {
            tracing::warn!(%error, "no pod can enrol");
            unavailable("this node cannot use its --service-accounts")
        })?;
        let verdicts = clusters.iter().map(|it| async move { (it, it.keys.identify(token).await) });
        // All at once, so that a cluster that is down keeps no other's pods waiting.
        let mut verdicts = FuturesUnordered::from_iter(verdicts);
        let mut refusal = Problem::from(Refusal::BadToken);
        while let Some((cluster, verdict)) = verdicts.next().await {
            match verdict {
                Ok(Actor { name, .. }) => {
                    let unlisted = format!("the nodes' --service-accounts do not list {name}");
                    let servers = cluster.servers_of(name.as_str()).cloned();
                    return Ok((
                        name,
                        servers.ok_or(Problem::new(ProblemKind::Forbidden, unlisted))?,
                    ));
                }
                Err(problem) if problem.kind == ProblemKind::Unavailable => refusal = problem,
                // Only the cluster that has signed it has more to say.
                Err(problem) if refusal == Problem::from(Refusal::BadToken) => refusal = problem,
                Err(_) => {}
            }
        }
        Err(refusal)
    }

    fn charge(&self, servers: &Servers) -> Result<(), Problem> {
        let now = Instant::now();
        let mut allowances = self.allowances.lock();
        let allowance = allowances.entry(servers.name.clone());
        if !allowance.or_insert_with(|| TokenBucket::full(now, ENROLMENTS)).try_take(now, 1) {
            let why = "this service account has enrolled too many pods lately";
            return Err(Problem::new(ProblemKind::Overloaded, why));
        }
        Ok(())
    }
}

/// Get an enrolment token for a pod
///
/// The bearer token is that of a Kubernetes service account, for the audience `inforce`. The node's
/// `--service-accounts` must list the account, and decide the server's name and scope.
#[utoipa::path(
    post,
    path = "/v1/servers/account-tokens/{number}",
    params(("number" = u8, Path, maximum = 255, description = "Chooses among its account's names.")),
    responses((status = OK, description = "One token.", body = EnrolmentTokens), Failures)
)]
pub(super) async fn issue_account_token(
    State(api): Shared,
    headers: HeaderMap,
    number: Result<Path<u8>, Problem>,
) -> Result<impl IntoResponse, Problem> {
    let token = inforce_http::bearer(&headers)?;
    let accounts = api.access.service_accounts.as_ref().ok_or(Refusal::BadToken)?;
    api.admit_to_history(false)?;
    let (name, servers) = accounts.identify(token).await?;
    request_log::note_caller(&name);
    let server = servers.numbered(number?.0).map_err(unavailable)?;
    accounts.charge(&servers)?;
    // Whoever writes the file could read the root token beside it. The audit trail names the account.
    let actor = Actor { name, ..Actor::root() };
    // First, so that no token is ever good for more. For every name, since keys outlive their pods.
    let names = servers.names().map_err(unavailable)?;
    let scope = servers.scope();
    let action = Administration::SetScope { servers: names, relays: Vec::new(), scope };
    api.act(Act::new(actor.clone(), action, None)).await?;
    let request = EnrolmentRequest {
        servers: vec![server],
        expires_at: inforce_api::time(api.peers.wall_clock.unix_ms()) + TOKEN_LIFETIME,
        holds: servers.holds,
        reason: None,
    };
    Ok(([(CACHE_CONTROL, "no-store")], Json(api.enrolment_tokens(actor, request).await?)))
}

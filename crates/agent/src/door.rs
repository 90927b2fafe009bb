//! Who may ask the agent for a check.
//!
//! | the port | admits |
//! | --- | --- |
//! | has a token | whoever sends it |
//! | is a Unix socket | whoever its mode lets connect |
//! | is on loopback | a user who may read the region, and so knows the answers anyway |
//!
//! On loopback the kernel says which user owns the calling socket. That user is judged at a
//! connection's first check, and the verdict lasts as long as the connection, as it does for an open
//! file. A browser runs other people's pages as its user, so each request must also name this
//! machine as its host. Otherwise a page could have its own name resolve to loopback, and ask.

mod file_access;
mod processes;
mod socket_owner;

use std::collections::HashSet;
use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;

use axum::http::HeaderMap;
use axum::http::header::{ACCEPT_ENCODING, HOST, USER_AGENT};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use inforce_api::{Problem, ProblemKind};
use inforce_http::{Charge, Payer, Peer, Secret, TcpEnds};
use inforce_worker::Refusal;
use parking_lot::Mutex;
use rustix::process::geteuid;

use self::file_access::FileAccess;
use self::processes::Processes;
use crate::forward_auth;

/// Each user who is turned away is logged once, and no more users than this.
const MAX_LOGGED_USERS: usize = 100;

pub(crate) struct Door {
    token: Option<Secret>,
    region: PathBuf,
    processes: Processes,
    logged: Mutex<HashSet<u32>>,
}

/// What can be told about a calling user without waiting.
enum Glance {
    Admitted,
    /// It depends on the user's groups, which takes a search.
    Unknown {
        user: u32,
        region: FileAccess,
    },
}

impl Door {
    pub(crate) fn new(token: Option<Secret>, region: PathBuf) -> Self {
        Self { token, region, processes: Processes::default(), logged: Mutex::default() }
    }

    /// Workers are not told apart by name, and one that hoards must not cost the others a check.
    pub(crate) fn payer(&self, headers: &HeaderMap, peer: &Peer) -> Payer {
        let is_admitted = match (&self.token, peer.tcp) {
            (Some(token), _) => check_token(token, headers).is_ok(),
            (None, Some(ends)) => match peer.verdict.get() {
                Some(verdict) => verdict.is_ok(),
                None => matches!(self.glance(peer, ends), Ok(Glance::Admitted)),
            },
            (None, None) => true,
        };
        if is_admitted { Payer::Connection(peer.id) } else { Payer::Stranger }
    }

    pub(crate) async fn admit(&self, request: &Parts) -> Result<(), Problem> {
        if let Some(token) = &self.token {
            return check_token(token, &request.headers);
        }
        let peer = request.extensions.get::<Arc<Peer>>().expect("the server adds it");
        let Some(ends) = peer.tcp else { return Ok(()) };
        // Under TLS, a browser has compared the name with the certificate.
        if !(peer.is_over_tls || is_for_this_machine(request)) {
            return Err(turned_away("the Host header must be localhost or a loopback address"));
        }
        if let Some(verdict) = peer.verdict.get() {
            return verdict.clone();
        }
        if let Glance::Unknown { user, region } = self.glance(peer, ends)? {
            let verdict = self.search(user, &region).await;
            peer.verdict.get_or_init(|| verdict).clone()?;
        }
        Charge::current().map_or(Ok(()), |charge| charge.transfer(Payer::Connection(peer.id)))
    }

    /// An error says nothing about the user, so the connection's next request tries again.
    fn glance(&self, peer: &Peer, ends: TcpEnds) -> Result<Glance, Problem> {
        let user = socket_owner::of_caller(ends).map_err(|error| {
            turned_away(&format!("the kernel must say who is calling ({error})"))
        })?;
        if user != 0 && user != geteuid().as_raw() {
            let region = FileAccess::of(&self.region).map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => Problem::new(ProblemKind::NotCurrent, Refusal::NoCache),
                _ => {
                    Problem::new(ProblemKind::NotCurrent, format!("cannot find the cache: {error}"))
                }
            })?;
            if !self.processes.recall(user, |groups| region.lets_read(user, groups)) {
                return Ok(Glance::Unknown { user, region });
            }
        }
        peer.verdict.get_or_init(|| Ok(())).clone().map(|()| Glance::Admitted)
    }

    async fn search(&self, user: u32, region: &FileAccess) -> Result<(), Problem> {
        if self.processes.search(user, |groups| region.lets_read(user, groups)).await {
            return Ok(());
        }
        let problem = turned_away(&format!(
            "user {user} must run with a group that may read the cache, in a process that the \
             agent can see in /proc"
        ));
        let mut logged = self.logged.lock();
        if logged.len() < MAX_LOGGED_USERS && logged.insert(user) {
            tracing::warn!("turned a check away: {}", problem.detail);
        }
        Err(problem)
    }
}

/// It is not a 403, which a proxy would take for a denial.
fn turned_away(rule: &str) -> Problem {
    let detail = format!("the agent has no --http-token-file, so {rule}");
    Problem::new(ProblemKind::Unauthenticated, detail)
}

fn check_token(token: &Secret, headers: &HeaderMap) -> Result<(), Problem> {
    if token.matches(inforce_http::bearer(headers)?) {
        return Ok(());
    }
    Err(Problem::new(ProblemKind::Unauthenticated, "the token is wrong"))
}

fn is_for_this_machine(request: &Parts) -> bool {
    let is_ours = |name: &Authority| is_loopback(name.host()) || is_proxys(request, name.host());
    let mut headers = request.headers.get_all(HOST).into_iter();
    request.uri.authority().is_none_or(is_ours)
        && headers.all(|it| Authority::try_from(it.as_bytes()).is_ok_and(|it| is_ours(&it)))
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host.eq_ignore_ascii_case("localhost")
        || address.is_ok_and(|it| it.to_canonical().is_loopback())
}

/// nginx names its upstream as the host, and Envoy repeats its client's. Neither passes on the two
/// headers that a browser adds to every request, and that no page can take out.
fn is_proxys(Parts { uri, headers, .. }: &Parts, host: &str) -> bool {
    forward_auth::serves(uri.path())
        && (!host.contains('.') || headers.contains_key("x-envoy-internal"))
        && !headers.contains_key(ACCEPT_ENCODING)
        && !headers.contains_key(USER_AGENT)
}

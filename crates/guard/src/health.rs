//! The guard's liveness, readiness and metrics. They need no secret, so they name nobody.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use hyper::StatusCode;
use inforce_http::{Budget, Listener, Payer, Scrape};

use crate::Guard;

/// Every caller is a stranger, and those get a sixteenth of this.
const POOL_BYTES: usize = 256 << 20;

const MAX_CONNECTIONS: usize = 32;

pub(crate) async fn serve(listener: Listener, guard: Arc<Guard>) -> Infallible {
    let router = Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .route("/metrics", get(scrape))
        .with_state(guard);
    let budget = Budget::new(POOL_BYTES, |_, _| Payer::Stranger);
    listener.with_max_connections(MAX_CONNECTIONS).serve(router, budget).await
}

/// A guard in shadow serves whatever its agent does.
fn why_unready(guard: &Guard) -> Option<String> {
    if guard.drain.has_begun() {
        return Some("the guard is stopping".into());
    }
    if guard.judge.records.is_shadow {
        return None;
    }
    let cache = &guard.judge.cache;
    // A lease that has only just lapsed makes checks wait, and refuses none.
    if let Some(refusal) = cache.status().err().filter(|&it| cache.grace_left(it).is_zero()) {
        return Some(refusal.to_string());
    }
    let why = "the agent takes no holds: does its certificate permit them?";
    (!guard.holds_socket.exists()).then(|| why.into())
}

async fn ready(State(guard): State<Arc<Guard>>) -> (StatusCode, String) {
    match why_unready(&guard) {
        Some(why) => (StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
        None => (StatusCode::OK, "ready\n".into()),
    }
}

async fn scrape(State(guard): State<Arc<Guard>>) -> Scrape {
    let mut scrape = Scrape::new("inforce_guard");
    scrape.gauge("ready", "1 if /readyz says so", why_unready(&guard).is_none().into());
    scrape.gauge("connections", "Open connections", guard.drain.connections.len() as u64);
    scrape.gauge("max_connections", "The most that it serves", guard.max_connections as u64);
    let help = "Round trips for checks, since the cache last loaded";
    scrape.counter("proofs", help, guard.judge.cache.proofs());
    guard.judge.records.add_metrics(&mut scrape);
    scrape
}

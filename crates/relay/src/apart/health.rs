//! A separate relay's liveness, readiness and metrics. They need no token, so they reveal no grant.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::State;
use inforce_api::{Problem, ProblemKind};
use inforce_http::{Budget, Failures, Listener, Payer, Scrape};
use inforce_index::boottime;
use inforce_protocol::Readiness;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::region::Region;
use crate::Relay;

#[derive(OpenApi)]
#[openapi(info(title = "inforce relay", description = "Probes and metrics."))]
struct Document;

type Watched = State<(Arc<Relay>, Arc<Region>)>;

pub(super) async fn serve(
    listener: Listener,
    relay: Arc<Relay>,
    region: Arc<Region>,
) -> Infallible {
    let routes = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(alive))
        .routes(routes!(ready))
        .routes(routes!(scrape));
    let router = inforce_http::finish(routes).with_state((relay, region));
    listener.serve(router, Budget::new(POOL_BYTES, |_, _| Payer::Stranger)).await
}

/// Every caller is a stranger, and those get a sixteenth of this.
const POOL_BYTES: usize = 256 << 20;

/// Ask whether the process is alive
#[utoipa::path(
    get,
    path = "/healthz",
    responses((status = OK, description = "The process is alive.", body = String))
)]
async fn alive() -> &'static str {
    "ok\n"
}

/// Ask whether this relay grants leases
#[utoipa::path(
    get,
    path = "/readyz",
    responses((status = OK, description = "The relay grants leases.", body = String), Failures)
)]
async fn ready(State((relay, _)): Watched) -> Result<&'static str, Problem> {
    let why = match relay.hub.lock().upstream.readiness(boottime()) {
        Readiness::Ready => return Ok("ready\n"),
        Readiness::Reluctant => "the relay is stopping",
        Readiness::CatchingUp => "the relay is catching up with the log",
        Readiness::Alone | Readiness::CutOff => "the relay is cut off from a majority of the nodes",
        Readiness::Starting => "the relay is starting, or the nodes do not serve",
    };
    Err(Problem::new(ProblemKind::NotCurrent, why))
}

/// Scrape the metrics
#[utoipa::path(
    get,
    path = "/metrics",
    responses((
        status = OK,
        description = "For Prometheus.",
        content_type = "application/openmetrics-text",
        body = String
    ))
)]
async fn scrape(State((relay, region)): Watched) -> Scrape {
    let (readiness, summary, position, nodes) = {
        let hub = relay.hub.lock();
        let position = hub.upstream.head().map_or(0, |head| head.history.position().0);
        let now = boottime();
        (hub.upstream.readiness(now), hub.upstream.summary(now), position, hub.uplinks.len())
    };
    let mut scrape = Scrape::new("inforce_relay");
    scrape.gauge("ready", "1 if it grants leases", (readiness == Readiness::Ready).into());
    scrape.gauge("position", "The end of the log that it has", position);
    scrape.gauge("nodes", "The nodes that it has an uplink to", nodes as u64);
    scrape.gauge("servers", "The servers that it serves", summary.servers.into());
    scrape.gauge("caches", "The caches that it serves", summary.caches.into());
    let help = "1 if its clock is steady. Otherwise its caches' checks cross to the nodes";
    scrape.gauge("trusts_clock", help, summary.trusts_clock.into());
    scrape.seconds("lease_seconds", "The usual length of its caches' leases", summary.usual_lease);
    scrape.seconds("round_seconds", "The time in which each cache has a turn", summary.round);
    scrape.seconds("round_trip_seconds", "Its round trip to most nodes", summary.round_trip);
    scrape.counter("turns", "Messages to caches", relay.turns.load(Relaxed));
    let window_bytes = relay.past.extent().map_or(0, |(_, bytes)| bytes as u64);
    scrape.gauge("window_bytes", "The size of the recent log that it keeps", window_bytes);
    let help = "The position of its copy of the state. While that is 0, it gives no snapshots";
    scrape.gauge("region_position", help, region.position().unwrap_or_default().0);
    scrape.gauge("region_bytes", "The size of that copy", region.bytes.load(Relaxed));
    scrape.counter("snapshots", "Snapshots downloaded", region.downloads.load(Relaxed));
    scrape.certificate(&relay.dialer.credentials().certificate());
    scrape
}

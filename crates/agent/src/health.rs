//! The agent's liveness, readiness and metrics. They need no token, so they reveal no grant.

use axum::extract::State;
use inforce_api::{Problem, ProblemKind};
use inforce_cache::Reach;
use inforce_http::{Failures, Scrape};
use inforce_protocol::RelayId;

use crate::ProbeReport;
use crate::api::Shared;

/// Ask whether the process is alive
#[utoipa::path(
    get,
    path = "/healthz",
    responses((status = OK, description = "The process is alive.", body = String))
)]
pub(crate) async fn alive() -> &'static str {
    "ok\n"
}

/// Ask whether this server answers checks, rather than refusing them
#[utoipa::path(
    get,
    path = "/readyz",
    responses((status = OK, description = "The server answers checks.", body = String), Failures)
)]
pub(crate) async fn ready(State(api): Shared) -> Result<&'static str, Problem> {
    api.refusal().map_or(Ok("ready\n"), |why| Err(Problem::new(ProblemKind::NotCurrent, why)))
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
pub(crate) async fn scrape(State(api): Shared) -> Scrape {
    let progress = api.progress.borrow().clone();
    let refusal = api.refusal();
    let mut scrape = Scrape::new("inforce_agent");
    scrape.gauge("current", "1 if workers' checks are answered", refusal.is_none().into());
    scrape.gauges(
        "refusing",
        "1 for the reason why workers' checks are refused",
        "reason",
        refusal.map(|it| (it.code(), 1)),
    );
    scrape.gauge("position", "The position that workers see", progress.position.0);
    scrape.gauge("region_bytes", "The size of the region in shared memory", progress.region_bytes);
    let help = "1 for the clock that checks go by. With none, each waits for a round trip: see \
                docs/virtual-machines.md";
    scrape.gauges("clock", help, "trusted", [(progress.clock.as_str(), 1)]);
    add_proofs(&mut scrape, api.cache.proofs(), &progress.reach);
    let help = "Round trips that it made for checks which had no proof of their own";
    scrape.counter("round_trips", help, progress.round_trips);
    scrape.seconds("round_trip_seconds", "How long the last one took", progress.last_round_trip);
    scrape.certificate(&api.credentials.certificate());
    scrape.counter("snapshots", "Snapshots downloaded", progress.snapshots);
    scrape.counter("foreign_histories", "Reloads into another history", progress.foreign_histories);
    scrape.counter("feed_bytes", "Bytes of log received", progress.feed_bytes);
    scrape.add("http_checks", "Checks over HTTP by result, without the workers' own", &api.checks);
    scrape.counter(
        "http_checks_waited",
        "Checks over HTTP answered after a wait",
        api.waited.get(),
    );
    crate::holds::add_metrics(&mut scrape, &api.holds);
    if let Some(file) = &api.probe_report {
        ProbeReport::add_to(&mut scrape, file);
    }
    if let Some(decisions) = &api.decisions {
        scrape.counter(
            "decision_log_dropped",
            "Lines of its decision log lost",
            decisions.dropped(),
        );
    }
    scrape
}

fn add_proofs(scrape: &mut Scrape, proofs: u64, reach: &[(RelayId, Reach)]) {
    scrape.counter(
        "proofs",
        "Proofs by datagram for checks over HTTP, since the last load",
        proofs,
    );
    let state = |reach: &Reach| match reach {
        Reach::NoPass => "no_pass",
        Reach::Silent => "silent",
        Reach::Answers { .. } => "answers",
    };
    let count = |name| (name, reach.iter().filter(|(_, it)| state(it) == name).count() as u64);
    let help =
        "Relays and nodes that workers would ask. One that is silent has its UDP port blocked";
    scrape.gauges("datagram_peers", help, "state", ["answers", "no_pass", "silent"].map(count));
}

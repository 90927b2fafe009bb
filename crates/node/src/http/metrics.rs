//! `GET /metrics`, for Prometheus. The route needs no token, so it shows numbers and never a name.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use inforce_api::{
    CacheState, EmergencyAccess, LeaseLengths, LogQuery, NodeState, RelayState, StateSize, Status,
    unix_ms,
};
use inforce_http::Scrape;
use inforce_protocol::{Census, Position};
use inforce_rights::ReviewList;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;

use super::Shared;

/// Finest where a healthy fleet's waits fall, and around the usual lengths of a lease.
const WAIT_BUCKETS: [f64; 14] =
    [0.002, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.55, 1.0, 2.1, 4.0, 10.0];

/// What the API counts. Everything else is read from the node at each scrape.
pub(super) struct Metrics {
    replies: Family<[(&'static str, u16); 1], Counter>,
    waits: Histogram,
    writes_that_fenced: Counter,
    writes_with_open_holds: Counter,
    /// The time of the newest entry that an archiver has told this node it holds, or 0.
    archived_ms: AtomicU64,
    archive_gaps: Counter,
    /// When the newest backup that an archiver has told this node of was written, or 0.
    backup_ms: AtomicU64,
}

impl Metrics {
    pub(super) fn new() -> Self {
        Self {
            replies: Family::default(),
            waits: Histogram::new(WAIT_BUCKETS),
            writes_that_fenced: Counter::default(),
            writes_with_open_holds: Counter::default(),
            archived_ms: AtomicU64::default(),
            archive_gaps: Counter::default(),
            backup_ms: AtomicU64::default(),
        }
    }

    pub(super) fn archived(&self, end: &LogQuery) {
        self.archived_ms.fetch_max(end.unix_ms, Ordering::Relaxed);
        self.archive_gaps.inc_by(end.after_gap.into());
        self.backup_ms.store(end.backup_unix_ms, Ordering::Relaxed);
    }

    pub(super) fn replied(&self, status: StatusCode) {
        self.replies.get_or_create(&[("status", status.as_u16())]).inc();
    }

    pub(super) fn left_sessions_open(&self) {
        self.writes_with_open_holds.inc();
    }

    pub(super) fn written(&self, waited: Duration, census: Census) {
        self.waits.observe(waited.as_secs_f64());
        self.writes_that_fenced.inc_by((census.fenced > 0).into());
    }
}

/// Scrape the metrics
#[utoipa::path(
    get,
    path = "/metrics",
    security(()),
    responses((
        status = OK,
        description = "For Prometheus.",
        content_type = "application/openmetrics-text",
        body = String
    ))
)]
pub(super) async fn scrape(State(api): Shared) -> Scrape {
    let survey = api.survey().await;
    let Metrics {
        replies, waits, writes_that_fenced, archived_ms, archive_gaps, backup_ms, ..
    } = &api.metrics;
    let mut scrape = Scrape::new("inforce");
    scrape.add("http_replies", "Replies by HTTP status", replies);
    scrape.add("write_wait_seconds", "From a write's arrival until it was in force", waits);
    scrape.add(
        "writes_that_fenced",
        "Writes that some cache was fenced out of",
        writes_that_fenced,
    );
    let help = "Writes that returned while a session that they may end could be open";
    scrape.add("writes_with_open_holds", help, &api.metrics.writes_with_open_holds);
    let delay = api.leases.delay();
    scrape.seconds("node_delay_seconds", "The smoothed echo time to the nearest other node", delay);
    scrape.gauge(
        "node_slow",
        "1 while it is much slower than the other nodes",
        api.leases.is_slow().into(),
    );
    let now_ms = api.peers.wall_clock.unix_ms();
    let skew = Duration::from_millis(now_ms.abs_diff(inforce_log::WallClock::local_ms()));
    scrape.seconds("wall_clock_skew_seconds", "How far off an outvoted wall clock is", skew);
    let now = Duration::from_millis(now_ms);
    scrape.seconds("wall_clock_timestamp_seconds", "The time by which things expire", now);
    let overdue = api.node.next_expiry.overdue(now_ms).unwrap_or_default();
    scrape.seconds(
        "expiry_overdue_seconds",
        "How long an expired grant has gone unrevoked",
        overdue,
    );
    if let archived_ms @ 1.. = archived_ms.load(Ordering::Relaxed) {
        let lag = Duration::from_millis(now_ms.saturating_sub(archived_ms));
        scrape.seconds("archive_lag_seconds", "The age of the newest archived entry", lag);
    }
    let backup = Duration::from_millis(backup_ms.load(Ordering::Relaxed));
    scrape.seconds("backup_timestamp_seconds", "When the newest backup was written, or 0", backup);
    scrape.add("archive_gaps", "Times that an archiver had missed entries", archive_gaps);
    let missing = api.node.audit.missing.load(Ordering::Relaxed);
    scrape.gauge("audit_volumes_missing", "Audit volumes that it has yet to fetch", missing);
    add_break_glass(&mut scrape, &api.node.reader.administrators().review_list);
    if let Some(log) = &api.request_log {
        scrape.counter("decision_log_dropped", "Lines of its decision log lost", log.dropped());
    }
    scrape.certificate(&api.node.credentials.certificate());
    add_status(&mut scrape, &survey.status);
    add_relays(&mut scrape, &survey.status);
    scrape
}

/// From the replicated list, so that neither a restart nor a quick review loses an alert.
fn add_break_glass(scrape: &mut Scrape, list: &ReviewList) {
    let waiting = list.unreviewed().count() as u64;
    scrape.gauge("break_glass_unreviewed", "Emergency accesses that wait for a review", waiting);
    let time =
        |it: Option<&EmergencyAccess>| Duration::from_millis(it.map_or(0, |it| unix_ms(it.time)));
    let last = time(list.since(Position::ZERO).next_back());
    let oldest = time(list.unreviewed().next());
    scrape.seconds(
        "break_glass_last_timestamp_seconds",
        "When the glass was last broken, or 0",
        last,
    );
    scrape.seconds(
        "break_glass_waiting_timestamp_seconds",
        "Since when a review has been due, or 0",
        oldest,
    );
}

fn add_status(scrape: &mut Scrape, status: &Status) {
    let serving = |state| state == NodeState::Serving;
    scrape.gauge("node_serving", "1 if it grants leases and vouches", serving(status.state).into());
    scrape.gauge("node_leads", "1 if it leads", (status.leader == Some(status.node)).into());
    scrape.gauge("node_has_leader", "1 if it knows a leader", status.leader.is_some().into());
    scrape.gauge("term", "The leader's term", status.term);
    scrape.gauge(
        "committed_position",
        "The last position durable on a majority",
        status.committed.0,
    );
    scrape.gauge(
        "in_force_position",
        "The last position that every check reflects",
        status.in_force.0,
    );

    let voters = || status.nodes.iter().filter(|node| node.voter);
    scrape.gauge("voters", "Nodes on the roster", voters().count() as u64);
    let serving = voters().filter(|node| serving(node.state)).count();
    scrape.gauge("voters_serving", "Nodes on the roster that it knows to serve", serving as u64);

    let states = [
        ("current", CacheState::Current),
        ("lagging", CacheState::Lagging),
        ("refusing", CacheState::Refusing),
    ];
    let count = |state| status.caches.iter().filter(|cache| cache.state == state).count() as u64;
    scrape.gauges("caches", "Caches by state", "state", states.map(|(name, it)| (name, count(it))));
    let count = |clock| status.caches.iter().filter(|cache| cache.clock == clock).count() as u64;
    let clocks = inforce_protocol::ClockTrust::ALL.map(|clock| (clock.as_str(), count(clock)));
    scrape.gauges("caches_by_clock", "Caches by the clock that they go by", "trusted", clocks);
    // In an outage no lease runs, and the graph should show the last ones and not a gap.
    let ended = || LeaseLengths::of(status.caches.iter().map(|it| it.lease_ms));
    if let Some(LeaseLengths { shortest_ms, median_ms, longest_ms }) = status.leases.or_else(ended)
    {
        for (name, length) in
            [("shortest", shortest_ms), ("median", median_ms), ("longest", longest_ms)]
        {
            let help = format!("The {name} of the caches' latest leases");
            scrape.seconds(&format!("lease_{name}_seconds"), &help, Duration::from_millis(length));
        }
    }
    let expired = status.token_warnings.iter().filter(|it| it.expired).count();
    let expiring = status.token_warnings.len() - expired;
    scrape.gauge("tokens_expiring", "API tokens that expire within 21 days", expiring as u64);
    let ended = (expired + status.stopped_providers.len()) as u64;
    scrape.gauge("tokens_expired", "API tokens that are still needed, and no longer work", ended);
    if let Some(size @ StateSize { ceiling_bytes, directory_bytes, .. }) = status.size {
        let bytes = size.taken_bytes();
        scrape.gauge("state_bytes", "About what the state takes of shared memory", bytes);
        scrape.gauge("state_ceiling_bytes", "The size at which grants are refused", ceiling_bytes);
        scrape.gauge("directory_bytes", "About what SCIM's users and groups take", directory_bytes);
        scrape.gauge("expiry_bytes", "About what the expiries take on a node", size.expiry_bytes);
    }
    let help = "Servers that have fallen silent while they may have sessions open";
    scrape.gauge("servers_missing", help, status.missing_servers.len() as u64);
    let lag = status.sources.iter().map(|it| it.lag_ms).max().unwrap_or(0);
    let help = "How old a commit of a source's database may be, and not be in force";
    scrape.seconds("source_lag_seconds", help, Duration::from_millis(lag));
    let bad_rows = status.sources.iter().fold(0, |sum, it| it.bad_rows.saturating_add(sum));
    scrape.gauge(
        "source_bad_rows",
        "Rows of sources that give no tuple although they should",
        bad_rows,
    );
    let diverged = status.sources.iter().filter(|it| it.divergence.is_some()).count();
    let help = "Sources whose database lacks commits that have been in force";
    scrape.gauge("sources_diverged", help, diverged as u64);
    let outage = status.outage.is_some();
    scrape.gauge("outage", "1 if no server seems able to answer checks", outage.into());
    scrape.gauge("caches_delaying", "Caches that a write waits for", status.delaying.len() as u64);
}

fn add_relays(scrape: &mut Scrape, status: &Status) {
    let states = [
        ("current", RelayState::Current),
        ("lagging", RelayState::Lagging),
        ("lapsed", RelayState::Lapsed),
    ];
    let count = |state| status.relays.iter().filter(|relay| relay.state == state).count() as u64;
    scrape.gauges("relays", "Relays by state", "state", states.map(|(name, it)| (name, count(it))));
}

//! Tells each node how the feed is doing, and answers the waits for commits that it has there.

use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use inforce_api::client::Client;
use inforce_api::{
    CommitInForce, Divergence, FeedAnswer, FeedQuestion, FeedReport, Gap, Lsn, ProblemKind,
    SourceName,
};
use inforce_protocol::{Position, Token};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_postgres::Statement;
use tokio_postgres::error::SqlState;

use crate::catalog::{FINGERPRINT, Layout, UNMAPPED, UNSEEN};
use crate::confirming::would_pass_for_a_replica;
use crate::database::{Connection, TIMEOUT};
use crate::gaps;
use crate::source::Source;

/// How often the feed measures its lag and looks at the catalog, and reports at least.
const BEAT: Duration = Duration::from_millis(500);

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A commit of its own has the database flush its log, and the stream only has what is flushed.
const FLUSH: &str = "SELECT pg_logical_emit_message(true, 'inforce', '')";

/// A server that recovers from the crash of one process keeps its start, but makes its shared memory anew.
/// This view dates that, from release 15 on. A reset of the statistics moves the date too, but replays no log.
const HAS_RECOVERED: &str = "SELECT stats_reset > pg_postmaster_start_time()
    AND pg_last_wal_replay_lsn() IS NOT NULL FROM pg_stat_recovery_prefetch";

/// How far the feed has come, once it has compared the store with the tables.
pub(crate) type Progress = Option<Reached>;

/// Every commit up to `lsn` is in force, but for the `gaps` and what is held back.
#[derive(Clone)]
pub(crate) struct Reached {
    pub(crate) lsn: Lsn,
    pub(crate) token: Token,
    pub(crate) bad_rows: u64,
    pub(crate) gaps: Arc<[Gap]>,
    pub(crate) divergence: Option<Divergence>,
}

/// Between two looks while a change to the catalog is under way.
pub(crate) const UNSEEN_PAUSE: Duration = Duration::from_millis(50);

/// What one look at the database has found.
pub(crate) struct Sight {
    /// The place that was wanted, or the end of the log if that comes first.
    target: Lsn,
    is_flushed: bool,
    /// The log may hold a change to a mapped table or the publication, whose commit is not visible yet.
    pub(crate) has_unseen: bool,
    /// That change may keep commits which are visible out of the stream.
    may_miss_others: bool,
    /// A partition that nobody follows.
    unmapped: Option<String>,
    /// Commits that are meant to wait for a replica would take the feed's word.
    pub(crate) would_pass_for_a_replica: bool,
}

/// Finds out whether all that the database has committed is in force.
pub(crate) struct Probe {
    database: Connection,
    statement: Statement,
    tables: Vec<String>,
    columns: Vec<String>,
    publication: String,
    /// The tables whose partitions are mapped.
    partitioned: Vec<String>,
    has_recovered: bool,
    /// That of the catalog when the feed began.
    fingerprint: Option<String>,
    progress: watch::Receiver<Progress>,
    /// Every commit from before this moment is in force.
    as_of: Mutex<Option<Instant>>,
}

impl Probe {
    /// The `layouts` must be read again afterwards, to be sure that they fit its fingerprint.
    pub(crate) async fn new(
        source: &Source,
        layouts: &[Layout],
        database: Connection,
        progress: watch::Receiver<Progress>,
    ) -> Result<Self> {
        // Planning it anew each time would take longer than running it.
        database.batch_execute("SET plan_cache_mode = force_generic_plan; SET jit = off").await?;
        let query = format!(
            "SELECT pg_current_wal_flush_lsn()::text, pg_current_wal_insert_lsn()::text, {FINGERPRINT}, {UNSEEN},
                {UNMAPPED}, current_setting('synchronous_standby_names')"
        );
        let has_recovered = match database.query_one(HAS_RECOVERED, &[]).await {
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => false,
            row => row?.get(0),
        };
        let mut probe = Self {
            statement: database.prepare(&query).await?,
            database,
            tables: source.tables().map(|it| it.name.clone()).collect(),
            columns: layouts.iter().flat_map(|it| &it.columns).map(|it| it.name.clone()).collect(),
            publication: source.name_in_database(),
            partitioned: source.tables().filter_map(|it| it.partition_of.clone()).collect(),
            has_recovered,
            fingerprint: None,
            progress,
            as_of: None.into(),
        };
        probe.fingerprint = probe.ask().await?.get(2);
        Ok(probe)
    }

    async fn ask(&self) -> Result<tokio_postgres::Row> {
        let Self { database, statement, tables, columns, publication, partitioned, .. } = self;
        let row = timeout(
            TIMEOUT,
            database.query_one(statement, &[tables, columns, publication, partitioned]),
        )
        .await;
        Ok(row.context("PostgreSQL does not answer")??)
    }

    /// It fails if rows may have changed with no word in the stream.
    pub(crate) async fn look(&self, wanted: Lsn) -> Result<Sight> {
        let row = self.ask().await?;
        ensure!(
            self.fingerprint == row.get(2),
            "a mapped table or the publication has been altered"
        );
        let target = wanted.min(row.get::<_, &str>(1).parse()?);
        let unseen: Option<bool> = row.get(3);
        Ok(Sight {
            target,
            is_flushed: target <= row.get::<_, &str>(0).parse()?,
            has_unseen: unseen.is_some(),
            may_miss_others: unseen == Some(true),
            unmapped: row.get(4),
            would_pass_for_a_replica: would_pass_for_a_replica(row.get(5), &self.publication),
        })
    }

    async fn flush(&self) -> Result<()> {
        Ok(timeout(TIMEOUT, self.database.batch_execute(FLUSH))
            .await
            .context("PostgreSQL does not answer")??)
    }

    /// Looks until the stream is sure to have every commit that is visible.
    async fn clear_look(&self, wanted: Lsn) -> Result<Sight> {
        loop {
            let sight = self.look(wanted).await?;
            if !sight.may_miss_others {
                return Ok(sight);
            }
            sleep(UNSEEN_PAUSE).await;
        }
    }

    /// Its target, which the stream is then sure to reach.
    pub(crate) async fn reachable(&self, Sight { target, is_flushed, .. }: Sight) -> Result<Lsn> {
        if !is_flushed {
            self.flush().await?;
        }
        Ok(target)
    }

    async fn until_in_force(&self, lsn: Lsn) -> Result<Reached> {
        let mut progress = self.progress.clone();
        let reached =
            progress.wait_for(|it| it.as_ref().is_some_and(|it| it.lsn >= lsn)).await?.clone();
        // No more than was asked for: a later commit may have altered a table, unseen so far.
        Ok(Reached { lsn, ..reached.expect("it has been waited for") })
    }

    /// Returns once all up to `wanted` is in force, with whatever is missing from that.
    async fn answer(&self, round: u64, wanted: Lsn) -> Result<FeedAnswer> {
        let sight = self.clear_look(wanted).await?;
        let unmapped = sight.unmapped.as_deref().map(gaps::of_partition);
        let Reached { lsn, token, bad_rows, gaps, divergence } =
            self.until_in_force(self.reachable(sight).await?).await?;
        let held_back = divergence.iter().map(gaps::of_divergence);
        Ok(FeedAnswer {
            round,
            in_force: CommitInForce { lsn, token, bad_rows },
            server: Some(self.database.server.parse()?),
            has_recovered: self.has_recovered,
            gaps: held_back.chain(unmapped).chain(gaps.iter().cloned()).collect(),
        })
    }

    /// Measures the lag until the catalog changes, or the database fails.
    pub(crate) async fn keep_measuring(&self) -> Result<()> {
        let mut named = None;
        loop {
            let began = Instant::now();
            let Sight { target: end, is_flushed, unmapped, .. } =
                self.clear_look(Lsn(u64::MAX)).await?;
            if let Some(partition) = unmapped.as_ref().filter(|_| unmapped != named) {
                tracing::error!("every wait fails, since {}", gaps::of_partition(partition).detail);
            }
            named = unmapped;
            // The database soon does that by itself, unless a transaction is left open.
            if timeout(BEAT, self.until_in_force(end)).await.is_err() && !is_flushed {
                self.flush().await?;
            }
            if self.until_in_force(end).await?.divergence.is_none() && named.is_none() {
                *self.as_of.lock() = Some(began);
            }
            sleep(BEAT.saturating_sub(began.elapsed())).await;
        }
    }
}

/// Reports to one `node`, until that says that this feed's `claim` no longer counts.
pub(crate) async fn keep_reporting(
    node: Client,
    source: SourceName,
    claim: Position,
    probe: Arc<Probe>,
) -> Result<()> {
    let node = node.with_timeout(REPORT_TIMEOUT);
    let mut pending: Option<Pin<Box<_>>> = None;
    let mut answer = None;
    loop {
        if let Some(finding) = &mut pending
            && let Ok(found) = timeout(BEAT, finding).await
        {
            answer = Some(found?);
            pending = None;
        }
        let lag_ms = probe.as_of.lock().map(|it| it.elapsed().as_millis() as u64);
        let reached = probe.progress.borrow().clone();
        let bad_rows = reached.as_ref().map_or(0, |it| it.bad_rows);
        let divergence = reached.and_then(|it| it.divergence);
        let report = FeedReport {
            source: source.clone(),
            claim,
            lag_ms,
            bad_rows,
            answer: answer.take(),
            divergence,
        };
        match node.report_feed(&report).await {
            Ok(FeedQuestion { round, lsn: Some(lsn) }) if pending.is_none() => {
                pending = Some(Box::pin(probe.answer(round, lsn)))
            }
            Ok(_) => {}
            Err(error)
                if matches!(
                    error.kind(),
                    Some(ProblemKind::Conflict | ProblemKind::Gone | ProblemKind::NotFound)
                ) =>
            {
                return Err(error.into());
            }
            Err(error) => {
                tracing::warn!("cannot report to {}: {error}", node.urls()[0]);
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

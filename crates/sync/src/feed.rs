//! The feed: it waits for its turn, compares the store with the tables, and follows their changes.
//!
//! There is one way to begin, whether this is the first copy or follows a crash, a failover, a lost slot,
//! an altered table or a restore on either side. The feed claims the source, which shuts out every
//! earlier feed and request. It reads the tables in one snapshot, and takes from the stream each commit
//! that the snapshot does not show, up to a place that is later than the snapshot. Its rows are then
//! exactly those of that place, and it writes how the store differs from them. So it never guesses what a
//! gap held, and never grants what has been revoked meanwhile. Whatever goes wrong later, it begins again.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use inforce_api::client::{self, Client};
use inforce_api::{Lsn, SourceTuplesQuery};
use inforce_protocol::Position;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout_at};
use tokio_postgres::error::SqlState;

use crate::catalog::Layout;
use crate::confirming::keep_confirming;
use crate::course::{self, Course};
use crate::database::{BEGIN, Connection, Database, Visible, promptly};
use crate::difference::{Drift, find_drift};
use crate::gaps;
use crate::history::Primary;
use crate::mirror::Mirror;
use crate::reports::{Probe, Progress, Reached, keep_reporting};
use crate::slots::{self, Horizon};
use crate::source::Source;
use crate::stream::{Step, Stream};
use crate::tuples::{BadRow, NAMED, Tuples};
use crate::wire::{ServerError, Wire};
use crate::writer::Writer;

/// A feed that no node has heard for this long is taken over.
const SILENCE: Duration = Duration::from_secs(2);
const STANDBY_POLL: Duration = Duration::from_millis(250);

const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(5)];

/// Between the retries of tuples that the nodes have refused. Each is in the audit trail.
const RETRY_PAUSES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(60)];

/// Transactions share a request until they have touched so many tuples, which one entry of the log takes.
const BATCH: usize = 1_000;

/// The transactions that are read ahead of the one being written.
const READ_AHEAD: usize = 4_096;

/// Keeps the store of `source` as its tables are. It fails only if it cannot begin, for a reason that
/// waiting will not mend. It needs a runtime with threads, since it may keep its own busy for seconds.
pub async fn follow(source: &Source, nodes: &Client) -> Result<Infallible> {
    let hosts = Database::hosts_of(source)?.into_iter().map(Database::primary).collect();
    let mut feed = Feed { source, nodes, hosts, claim: None, has_followed: false };
    let mut pause = PAUSES[0];
    loop {
        let began = Instant::now();
        let Err(error) = feed.run().await else { continue };
        if feed.claim.is_none() && !is_passing(&error) {
            return Err(error);
        }
        tracing::warn!("starting again: {error:#}");
        // Only a feed that keeps failing pauses for long.
        let is_new = std::mem::take(&mut feed.has_followed) || began.elapsed() > PAUSES[1];
        pause = if is_new { PAUSES[0] } else { PAUSES[1].min(pause * 2) };
        sleep(pause).await;
    }
}

/// Whether the cause is a server that is down, busy or restarting, or another feed that has just made
/// the publication.
fn is_passing(error: &anyhow::Error) -> bool {
    let is_passing = |code: &str| {
        ["08", "23505", "40", "42710", "53", "55P03", "55006", "57"]
            .iter()
            .any(|it| code.starts_with(it))
    };
    error.chain().any(|cause| {
        let code =
            cause.downcast_ref::<tokio_postgres::Error>().map(|it| (it.is_closed(), it.code()));
        cause.is::<Elapsed>()
            || cause
                .downcast_ref::<io::Error>()
                .is_some_and(|it| !matches!(it.kind(), io::ErrorKind::InvalidData))
            || cause.downcast_ref::<client::Error>().is_some_and(client::Error::is_retryable)
            || cause.downcast_ref::<ServerError>().is_some_and(|it| is_passing(&it.code))
            || code.is_some_and(|(is_closed, code)| {
                is_closed || code.is_some_and(|it| is_passing(it.code()))
            })
    })
}

struct Feed<'a> {
    source: &'a Source,
    nodes: &'a Client,
    hosts: Vec<Database>,
    /// The latest that this process has made.
    claim: Option<Position>,
    /// Whether its latest run has come as far as following.
    has_followed: bool,
}

/// What a run has, once it has claimed the source.
struct Run<'a> {
    source: &'a Source,
    layouts: &'a [Layout],
    database: Arc<Connection>,
    probe: Arc<Probe>,
    progress: watch::Sender<Progress>,
    writer: Writer<'a>,
    course: Course,
}

/// A failure of any of these ends the run, and the run's end stops them all.
type Tasks = JoinSet<Result<()>>;

impl Feed<'_> {
    /// One run, or one wait for another feed to fall silent.
    async fn run(&mut self) -> Result<()> {
        let Self { source, nodes, .. } = *self;
        let Primary { host, connection: database, wire, history } = self.choose().await?;
        let layouts = promptly(followable(source, &database)).await?;
        if self.is_anothers_turn().await? {
            tracing::info!("standing by, since another feed is running");
            drop((database, wire));
            while self.is_anothers_turn().await? {
                sleep(STANDBY_POLL).await;
            }
            return Ok(());
        }
        promptly(slots::publish(&database, &source.name_in_database(), &layouts)).await?;
        let (progress, watched) = watch::channel(None);
        let probing = host.connect().await?;
        ensure!(probing.server == database.server, io::Error::other("another server has answered"));
        let probe = Arc::new(promptly(Probe::new(source, &layouts, probing, watched)).await?);
        let layouts = promptly(followable(source, &database)).await?;
        promptly(slots::publish(&database, &source.name_in_database(), &layouts)).await?;

        let mut writer = Writer::claim(source, nodes).await?;
        self.claim = Some(writer.claim);
        let mut tasks = Tasks::new();
        for node in 0..nodes.urls().len() {
            tasks.spawn(keep_reporting(
                writer.nodes.only(node),
                source.name(),
                writer.claim,
                probe.clone(),
            ));
        }
        let watching = probe.clone();
        tasks.spawn(async move { watching.keep_measuring().await });
        let course = unless_failed(&mut tasks, Course::begin(source, history, &mut writer)).await?;
        let database = database.into();
        let mut run = Run { source, layouts: &layouts, database, probe, progress, writer, course };
        let (mut mirror, visible, from) = unless_failed(&mut tasks, run.read()).await?;
        let mut steps = promptly(run.stream(wire, from, &mut tasks)).await?;
        let caught_up =
            unless_failed(&mut tasks, run.catch_up(&mut mirror, &visible, &mut steps)).await;
        if caught_up.as_ref().is_err_and(|it| it.is::<ServerError>() && !is_passing(it)) {
            // The next run would fail to decode the same stretch of the log.
            promptly(slots::drop_lasting(&run.database, &source.name_in_database())).await?;
        }
        let lsn = caught_up?;
        unless_failed(&mut tasks, run.reconcile(&mut mirror.tuples, lsn)).await?;
        self.has_followed = true;
        run.course.watch(source, &run.writer.nodes, &self.hosts).map(|it| tasks.spawn(it));
        unless_failed(&mut tasks, run.follow(&mut mirror, lsn, &mut steps)).await
    }

    /// The mark only guides the choice. A run goes by the one that it finds after its claim.
    async fn choose(&self) -> Result<Primary> {
        let mark = match self.hosts.len() {
            1 => None,
            _ => course::mark_of(self.nodes, &self.source.name()).await,
        };
        Primary::choose(&self.hosts, &self.source.name_in_database(), mark.as_ref()).await
    }

    /// Whether any node has lately heard a feed other than this one. It fails if a claim by this one
    /// would change what is mapped, since waits would then succeed for commits that nobody follows.
    async fn is_anothers_turn(&self) -> Result<bool> {
        let name = self.source.name();
        let ask = async |node| self.nodes.only(node).with_timeout(SILENCE / 2).sources().await;
        let (lists, failures): (Vec<_>, Vec<_>) = join_all((0..self.nodes.urls().len()).map(ask))
            .await
            .into_iter()
            .partition(Result::is_ok);
        if lists.is_empty() {
            failures
                .into_iter()
                .try_for_each(|it| it.map(drop))
                .context("cannot list the sources")?;
        }
        let sources = lists.into_iter().flatten().flat_map(|it| it.sources);
        let seen = Vec::from_iter(sources.filter(|it| it.name == name));
        let mapped = self.source.relations()?;
        if let Some(lost) = seen.iter().flat_map(|it| &it.relations).find(|it| !mapped.contains(it))
        {
            bail!(
                "the source owns {lost}, which this file does not map: if that is meant, stop \
                 every feed and run `inforce source drop {name}`"
            );
        }
        let mapping = Some(self.source.mapping());
        ensure!(
            seen.iter().all(|it| it.mapping == mapping),
            "the source was claimed with another store or other tables than this file has: if that \
             is meant, stop every feed and run `inforce source drop {name}`"
        );
        let is_recent = |ms| Duration::from_millis(ms) < SILENCE;
        Ok(seen
            .iter()
            .any(|it| Some(it.claim) != self.claim && it.heard_ms_ago.is_some_and(is_recent)))
    }
}

async fn followable(source: &Source, database: &Connection) -> Result<Vec<Layout>> {
    slots::withdraw_harmed(database, &source.name_in_database()).await?;
    let layouts = Layout::of(source, database).await?;
    layouts.iter().try_for_each(Layout::check_followable)?;
    Ok(layouts)
}

async fn unless_failed<T>(tasks: &mut Tasks, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        Some(ended) = tasks.join_next() => Err(ended?.err().unwrap_or_else(|| anyhow!("a task has ended"))),
        done = work => done,
    }
}

impl<'a> Run<'a> {
    /// The tables, which transactions they show, and a place in the stream before all others.
    async fn read(&mut self) -> Result<(Mirror<'a>, Visible, Lsn)> {
        let Self { database, source, layouts, course, .. } = self;
        let name = source.name_in_database();
        if !course.note_publication(promptly(slots::state_of_publication(database, &name)).await?) {
            slots::outwait_early_writers(database, &name).await?;
        }
        let from = slots::lasting(database, &name).await?;
        course.note_start(from);
        let mut mirror = Mirror::new(source, layouts);
        database.batch_execute(&format!("{BEGIN}; SET LOCAL lock_timeout = '2s'")).await?;
        // The locks come before the snapshot, to which a table that was rewritten later would look empty.
        let mut readable = Vec::new();
        for (table, layout) in layouts.iter().enumerate() {
            let lock = format!("SAVEPOINT locking; LOCK {} IN ACCESS SHARE MODE", layout.name);
            match database.batch_execute(&lock).await {
                Ok(()) => readable.push((table, layout)),
                Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                    database.batch_execute("ROLLBACK TO locking").await?;
                    mirror.pass_over(table);
                }
                Err(error) => {
                    return Err(error).with_context(|| format!("cannot read {}", layout.name));
                }
            }
        }
        let visible = Visible::to(database).await?;
        for (table, layout) in readable {
            let read = database.read(layout, |row| mirror.insert(table, row));
            let rows = read.await.with_context(|| format!("cannot read {}", layout.name))?;
            tracing::info!("read {rows} rows of {}", layout.name);
        }
        database.batch_execute("COMMIT").await?;
        Ok((mirror, visible, from))
    }

    /// Starts the stream, and the tasks that read it, confirm it and move the lasting slot.
    async fn stream(
        &self,
        mut wire: Wire,
        from: Lsn,
        tasks: &mut Tasks,
    ) -> Result<mpsc::Receiver<Step>> {
        let name = self.source.name_in_database();
        slots::start(&mut wire, &name, from).await?;
        let mut stream = Stream::new(wire.inbox, self.layouts.iter().map(|it| it.oid).collect());
        let (sender, steps) = mpsc::channel(READ_AHEAD);
        let horizon = Arc::new(Mutex::new(Horizon::default()));
        let database = self.database.clone();
        let moved_to = horizon.clone();
        tasks.spawn(async move { slots::keep_moving(&database, &name, from, &moved_to).await });
        tasks.spawn(keep_confirming(wire.outbox, self.progress.subscribe(), self.probe.clone()));
        tasks.spawn(async move {
            loop {
                let step = stream.next().await?;
                horizon.lock().note(&step);
                sender.send(step).await.map_err(|_| anyhow!("the run has ended"))?;
            }
        });
        Ok(steps)
    }

    /// Brings rows that were read in a snapshot to one place in the log, and says which.
    async fn catch_up(
        &mut self,
        mirror: &mut Mirror<'_>,
        visible: &Visible,
        steps: &mut mpsc::Receiver<Step>,
    ) -> Result<Lsn> {
        let end = self.probe.reachable(self.probe.look(Lsn(u64::MAX)).await?).await?;
        loop {
            let step = next(steps).await;
            self.course.catch_up(&step, &mut self.writer).await?;
            if step.commit.is_some_and(|(xid, _)| !visible.shows(xid)) {
                step.changes.iter().try_for_each(|it| mirror.apply(it))?;
            }
            if step.end >= end {
                if let Some(table) = mirror.unknown_table() {
                    bail!(
                        "{table} is locked, perhaps by an ALTER TABLE whose commit waits for this feed"
                    );
                }
                return Ok(step.end);
            }
        }
    }

    /// Writes how the store differs from `tuples`, which are those of `lsn`.
    async fn reconcile(&mut self, tuples: &mut Tuples, lsn: Lsn) -> Result<()> {
        report_bad_rows(tuples);
        let nodes = &self.writer.nodes;
        let page = async |tombstones, after| {
            Ok(nodes
                .source_tuples(&SourceTuplesQuery { source: self.source.name(), tombstones, after })
                .await?)
        };
        let mut shifts = Vec::new();
        let note = |key, drift| match drift {
            Drift::Missing(end) => shifts.push((key, None, Some(end))),
            Drift::Altered { held, end } => shifts.push((key, Some(held), Some(end))),
            Drift::Stray { held, .. } => shifts.push((key, Some(held), None)),
        };
        let same = find_drift(self.source, tuples, nodes, page, note).await?;
        let changed = shifts.len();
        let changes = self.course.reconcile(shifts, lsn, &mut self.writer).await?;
        self.writer.write(changes, self.course.cursor(lsn)).await?;
        tracing::info!("following from {lsn}: {same} tuples were the same, and {changed} differed");
        tuples.track();
        Ok(())
    }

    /// Transactions that come while a write is under way share the next one.
    async fn follow(
        &mut self,
        mirror: &mut Mirror<'_>,
        mut lsn: Lsn,
        steps: &mut mpsc::Receiver<Step>,
    ) -> Result<()> {
        let mut pause = RETRY_PAUSES[0];
        let mut retry_at = None;
        let mut held = None;
        loop {
            self.announce(&mirror.tuples, lsn)?;
            // A retry sends what the rows give by then, which may have to be held back.
            if self.writer.refused() == 0 || self.course.is_diverged() {
                retry_at = None;
                pause = RETRY_PAUSES[0];
            } else if *retry_at.get_or_insert(Instant::now() + pause) <= Instant::now() {
                let is_mended = self.writer.retry(&mirror.tuples).await?;
                pause = if is_mended {
                    Duration::from_millis(1)
                } else {
                    (pause * 2).clamp(RETRY_PAUSES[0], RETRY_PAUSES[1])
                };
                retry_at = None;
                continue;
            }
            let mut step = match (held.take(), retry_at) {
                (Some(step), _) => Some(step),
                (None, Some(at)) => timeout_at(at.into(), next(steps)).await.ok(),
                (None, None) => Some(next(steps).await),
            };
            let mut taken = 0;
            while let Some(next) = step {
                next.changes.iter().try_for_each(|it| mirror.apply(it))?;
                self.course.follow(&next);
                lsn = lsn.max(next.end);
                taken += 1;
                let has_room = mirror.tuples.touched() < BATCH && taken < READ_AHEAD;
                step = has_room.then(|| steps.try_recv().ok()).flatten();
                // A large one goes alone, so that no other keeps it from fitting in one request.
                held = step.take_if(|it| it.changes.len() > BATCH);
            }
            report_bad_rows(&mut mirror.tuples);
            // Even if a row has only come and gone. A successor may have put it in force meanwhile, and
            // nothing but a write shows this feed that it has one.
            if mirror.tuples.touched() > 0 {
                self.write(&mut mirror.tuples, lsn).await?;
            }
        }
    }

    async fn write(&mut self, tuples: &mut Tuples, lsn: Lsn) -> Result<()> {
        let shifts = self.course.is_diverged().then(|| tuples.shifts());
        let mut changes = tuples.take_changes();
        match shifts {
            Some(shifts) => changes = self.course.sift(shifts, &mut self.writer).await?,
            None => self.course.stamp(&mut self.writer),
        }
        self.writer.write(changes, self.course.cursor(lsn)).await
    }

    fn announce(&self, tuples: &Tuples, lsn: Lsn) -> Result<()> {
        self.progress.send_replace(Some(Reached {
            lsn,
            token: self.writer.token,
            bad_rows: tuples.bad_rows.count() + self.writer.refused(),
            gaps: gaps::of_rows(self.source, &tuples.bad_rows, self.writer.refusals()).into(),
            divergence: self.course.divergence()?,
        }));
        Ok(())
    }
}

/// If the stream fails, its task ends the run and says why.
async fn next(steps: &mut mpsc::Receiver<Step>) -> Step {
    match steps.recv().await {
        Some(step) => step,
        None => std::future::pending().await,
    }
}

fn report_bad_rows(tuples: &mut Tuples) {
    let all = std::mem::take(&mut tuples.unreported);
    for BadRow { table, key, cause } in all.iter().take(NAMED) {
        tracing::error!(table, key, cause, "bad row");
    }
    if all.len() > NAMED {
        tracing::error!("{} more bad rows, which --dry-run lists", all.len() - NAMED);
    }
}

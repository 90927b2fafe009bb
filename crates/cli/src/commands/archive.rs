//! `inforce archive`: copies the log's entries off the nodes as they commit.

mod scrub;

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use inforce_api::client::{self, Client};
use inforce_api::{LogQuery, ProblemKind, Timestamp, unix_ms};
use inforce_archive::{Batch, Point, Writer};
use inforce_log::Backup;
use tokio::sync::watch;
use tokio::time::sleep;

use self::scrub::Scrubber;
use super::backup;
use crate::connection::Connection;
use crate::output::Output;
use crate::runtime::interrupted;
use crate::startup::become_member;

/// The archive's directory, beside the backups that it continues.
pub(super) const ARCHIVE_DIR: &str = "archive";

/// Entries are gathered for this long, so that a busy log does not cost a request and a sync each.
const GATHER: Duration = Duration::from_millis(20);

/// After every node has failed.
const BACKOFF: Duration = Duration::from_millis(500);

/// How often to look for a newer backup, so that the nodes' metrics show when backups stop.
const BACKUP_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Keep copying everything that commits, for `inforce restore --replay`
///
/// Run it on a machine that is not a node, and name every node in --url. It takes a backup into
/// DIR, and appends each later entry of the log to DIR/archive. If the nodes have dropped entries
/// that it lacks, or were restored, or if it finds the archive damaged, it logs an error and goes on
/// from a new backup. Its token needs the rights `operate` and `read`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  inforce archive /var/backups/inforce --cluster demo")]
pub(crate) struct Args {
    /// The directory that your backups go to.
    dir: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

struct Archiver<'a> {
    client: &'a Client,
    dir: &'a Path,
    output: Output,
    writer: Writer,
    /// The node that gave the last batch is asked first for the next.
    node: usize,
    query: LogQuery,
    reached: watch::Sender<Option<Point>>,
    has_found_damage: &'a AtomicBool,
}

/// What came of asking each node in turn.
enum Fetched {
    Next(Batch),
    /// Some node's log does not go on from the archive's end, and no other node's does.
    Gap,
    Failed(client::Error),
}

pub(crate) async fn run(Args { dir, connection }: Args, output: Output) -> Result<()> {
    let client = &connection.client()?;
    let dir = dir.as_path();
    let archive = dir.join(ARCHIVE_DIR);
    become_member(output)?;
    let interrupted = interrupted()?;
    connection.follow_config_file("archive");
    let writer = Writer::open(&archive).with_context(|| archive.display().to_string())?;
    let has_found_damage = &AtomicBool::new(false);
    let (reached, end) = watch::channel(None);
    let query = LogQuery::default();
    let archiver =
        Archiver { client, dir, output, writer, node: 0, query, reached, has_found_damage };
    let scrubber = Scrubber { client, dir, output, end, has_found_damage };
    tokio::select! {
        _ = interrupted => Ok(()),
        failed = archiver.run() => failed.map(drop),
        failed = scrubber.run() => failed.map(drop),
    }
}

impl Archiver<'_> {
    async fn run(mut self) -> Result<Infallible> {
        let mut end = self.writer.end();
        match end {
            Some(end) => self.query.after = end.mark.position,
            None => self.begin_from_backup().await?,
        }
        let mut is_failing = false;
        let mut next_poll = Instant::now();
        loop {
            if Instant::now() >= next_poll {
                next_poll = Instant::now() + BACKUP_POLL_INTERVAL;
                self.query.backup_unix_ms = newest_backup(self.dir).map_or(0, |it| unix_ms(it.0));
            }
            let fetched = self.fetch(end).await?;
            let was_failing =
                std::mem::replace(&mut is_failing, matches!(fetched, Fetched::Failed(_)));
            match fetched {
                Fetched::Next(batch) => {
                    let after_gap = self.has_found_damage.swap(false, Ordering::Relaxed);
                    if after_gap {
                        // A replay reads a file from its start, and this may be the damaged one.
                        self.writer.end_file();
                    }
                    self.writer.append(&batch).context("cannot write the archive")?;
                    let unix_ms = batch.unix_ms().unwrap_or(self.query.unix_ms);
                    let after = batch.upto.mark.position;
                    self.query = LogQuery { after, unix_ms, after_gap, ..self.query };
                    end = Some(batch.upto);
                    self.reached.send_replace(end);
                    if was_failing {
                        tracing::info!("archiving again, at position {after}");
                    }
                    sleep(GATHER).await;
                }
                Fetched::Gap => {
                    self.begin_from_backup().await?;
                    end = None;
                }
                Fetched::Failed(error) if !error.is_retryable() => return Err(error.into()),
                Fetched::Failed(error) => {
                    if !was_failing {
                        tracing::warn!(%error, "no node gives the log after position {}", self.query.after);
                    }
                    sleep(BACKOFF).await;
                }
            }
        }
    }

    /// The batch that follows `end`. Straight after a backup only its position is known.
    async fn fetch(&mut self, end: Option<Point>) -> Result<Fetched> {
        let mut fetched = Fetched::Failed(client::Error::TimedOut);
        for _ in self.client.urls() {
            match self.client.log_once(self.node, &self.query).await {
                Ok(bytes) => match Batch::decode(&bytes)? {
                    batch if end.is_none_or(|end| end == batch.after) => {
                        return Ok(Fetched::Next(batch));
                    }
                    _ => fetched = Fetched::Gap,
                },
                Err(error) if error.kind() == Some(ProblemKind::Gone) => fetched = Fetched::Gap,
                Err(_) if matches!(fetched, Fetched::Gap) => {}
                Err(error) => fetched = Fetched::Failed(error),
            }
            self.node += 1;
        }
        Ok(fetched)
    }

    /// Takes a backup, so that the newest backup and the archive together lack nothing.
    async fn begin_from_backup(&mut self) -> Result<()> {
        let after_gap = !self.writer.is_new();
        if after_gap {
            tracing::error!(
                "THE ARCHIVE HAS A GAP after position {}: the nodes have compacted their logs or \
                 were restored, or its last file is damaged. Taking a backup to go on from.",
                self.query.after
            );
        }
        let backup = take_backup(self.client, self.dir, self.output).await?;
        let unix_ms = unix_ms(backup.time().try_into()?);
        self.query = LogQuery { after: backup.position(), unix_ms, after_gap, ..self.query };
        Ok(())
    }
}

async fn take_backup(client: &Client, dir: &Path, output: Output) -> Result<Backup> {
    let file = dir.join(Timestamp::now().strftime("%FT%H%M%S%.3f.backup").to_string());
    if let Err(error) = backup::take(client, &file, Duration::ZERO, output).await {
        anyhow::ensure!(file.exists(), error);
        tracing::warn!("{error:#}");
    }
    backup::open(&file)
}

/// The last `*.backup` in `dir`, and when it was written. A backup gets its name only once it is verified.
pub(super) fn newest_backup(dir: &Path) -> Option<(Timestamp, PathBuf)> {
    let files = fs::read_dir(dir).ok()?.flatten();
    let backups = files.filter(|file| file.path().extension().is_some_and(|it| it == "backup"));
    let written = |file: &fs::DirEntry| file.metadata().ok()?.modified().ok()?.try_into().ok();
    backups.filter_map(|file| Some((written(&file)?, file.path()))).max()
}

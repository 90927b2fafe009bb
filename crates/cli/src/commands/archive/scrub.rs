//! Keeps reading the newest backup, and what a restore from it would replay. Nothing can be restored past
//! a lost entry, so damage is bridged with a new backup while the nodes still have the changes.

use std::convert::Infallible;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use inforce_api::client::Client;
use inforce_archive::{Point, Reader};
use inforce_protocol::Position;
use rustix::fs::{Advice, fadvise};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{ARCHIVE_DIR, backup, newest_backup, take_backup};
use crate::output::Output;

const MIN_REST: Duration = Duration::from_secs(10);

/// It rests this many times as long as it has read.
const REST_FACTOR: u32 = 20;

pub(super) struct Scrubber<'a> {
    pub(super) client: &'a Client,
    pub(super) dir: &'a Path,
    pub(super) output: Output,
    /// Where the archive ends.
    pub(super) end: watch::Receiver<Option<Point>>,
    /// Set until the archiver begins a new file and tells the nodes, whose metrics raise the alert.
    pub(super) has_found_damage: &'a AtomicBool,
}

impl Scrubber<'_> {
    pub(super) async fn run(mut self) -> Result<Infallible> {
        // A wrong date may keep a useless backup the newest, and it must cost only one more.
        let mut superseded: Option<PathBuf> = None;
        let mut needed: Option<Position> = None;
        let mut completed: Option<Position> = None;
        loop {
            self.end.changed().await?;
            let Some(end) = *self.end.borrow() else { continue };
            let began = Instant::now();
            let newest = newest_backup(self.dir).map(|it| it.1);
            let newest = newest.filter(|it| Some(it) != superseded.as_ref());
            let mut checked: Result<()> = Ok(());
            if let Some(file) = &newest {
                let read = file.clone();
                match spawn_blocking(move || check_backup(&read, end)).await? {
                    // Only the entries around a backup can show whose it is.
                    Ok(position) if position > end.mark.position && needed.is_some() => {}
                    Ok(position) => needed = Some(position),
                    Err(error) if File::open(file).is_err() => tracing::error!("{error:#}"),
                    Err(error) => checked = Err(error),
                }
            }
            let from = *needed.get_or_insert(end.mark.position);
            let archive = self.dir.join(ARCHIVE_DIR);
            let replayed = spawn_blocking(move || Reader::check(&archive, from, end)).await?;
            let rest = MIN_REST.max(began.elapsed() * REST_FACTOR);
            if let Err(why) = checked.and(replayed.map_err(Into::into)) {
                tracing::error!("THE ARCHIVE IS DAMAGED: {why:#}. Taking a backup to go on from.");
                self.has_found_damage.store(true, Ordering::Relaxed);
                match take_backup(self.client, self.dir, self.output).await {
                    Ok(backup) => {
                        needed = Some(backup.position());
                        superseded = newest.or(superseded);
                    }
                    Err(error) => tracing::error!("no backup bridges the damage yet: {error:#}"),
                }
            }
            if completed != Some(from) && self.complete_backup(from).await {
                completed = Some(from);
            }
            sleep(rest).await;
            self.end.mark_unchanged();
        }
    }

    /// A backup has its name before its audit segments are saved, and may have been stopped in between.
    /// Returns whether all that the nodes have is saved now.
    async fn complete_backup(&self, position: Position) -> bool {
        let lost: Result<usize> = backup::complete(self.client, self.dir, position).await;
        match &lost {
            Ok(0) => {}
            Ok(lost) => {
                tracing::error!(lost, "the last backup lacks audit segments that no node gave")
            }
            Err(error) => tracing::warn!("the last backup may lack audit segments: {error:#}"),
        }
        lost.is_ok()
    }
}

/// The position of the backup in `file`, if it is sound and of the history that the archive `end`s in.
fn check_backup(file: &Path, end: Point) -> Result<Position> {
    // The page cache would hide what the disk has lost.
    _ = File::open(file).map(|it| fadvise(it, 0, None, Advice::DontNeed));
    let backup = backup::open(file)?;
    let archive = file.with_file_name(ARCHIVE_DIR);
    let is_foreign = Reader::contradicts(&archive, end.origin, backup.position(), backup.term());
    ensure!(!is_foreign.unwrap_or(false), "{} is of another history", file.display());
    Ok(backup.position())
}

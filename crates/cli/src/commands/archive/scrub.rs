//! Keeps reading what a restore from the newest backup would replay. Nothing can be replayed past
//! a damaged record, so damage is bridged with a new backup while the nodes still have the changes.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use inforce_api::client::Client;
use inforce_archive::{Point, Reader};
use inforce_protocol::Position;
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
        let mut newest: Option<PathBuf> = None;
        let mut needed: Option<Position> = None;
        let mut completed: Option<Position> = None;
        loop {
            self.end.changed().await?;
            let Some(end) = *self.end.borrow() else { continue };
            if let Some((_, file)) = newest_backup(self.dir)
                && newest.replace(file.clone()).as_ref() != Some(&file)
            {
                match spawn_blocking(move || backup::open(&file)).await? {
                    Ok(backup) => needed = Some(backup.position()),
                    Err(error) => tracing::error!("{error:#}"),
                }
            }
            let from = *needed.get_or_insert(end.mark.position);
            let archive = self.dir.join(ARCHIVE_DIR);
            let began = Instant::now();
            let checked = spawn_blocking(move || Reader::check(&archive, from, end)).await?;
            let rest = MIN_REST.max(began.elapsed() * REST_FACTOR);
            if let Err(why) = checked {
                tracing::error!("THE ARCHIVE IS DAMAGED: {why}. Taking a backup to go on from.");
                self.has_found_damage.store(true, Ordering::Relaxed);
                match take_backup(self.client, self.dir, self.output).await {
                    Ok(backup) => needed = Some(backup.position()),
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

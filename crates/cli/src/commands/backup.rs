//! `inforce backup`: the state and the audit trail, copied from a running cluster.

mod fetch;
mod saved;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use inforce_api::client::Client;
use inforce_audit::{SegmentMeta, SegmentStore};
use inforce_log::Backup;
use inforce_protocol::Position;
use serde_json::json;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::fetch::{Missing, fetch_all};
use self::saved::{SavedSegments, Scan};
use crate::connection::Connection;
use crate::download::save;
use crate::output::{Output, count};

/// The directory, beside a backup, for the audit trail's sealed segments. They never change and can
/// come to terabytes, so all the backups in one place share them.
pub(super) const SEGMENTS_DIR: &str = "audit-volumes";

/// The longest that the state waits for the first list of segments.
const FIRST_LIST_PATIENCE: Duration = Duration::from_secs(5);

/// Write the state of a running cluster to a file
///
/// It holds every change acknowledged before the command began, the administrators and their
/// tokens' hashes, and the end of the audit trail. The rest of the trail goes into the directory
/// `audit-volumes` beside it, which later backups add to. Keep the two together, and guard both
/// like the cluster itself.
///
/// If no node has a segment, the file and the other segments are kept, and the exit code is 1.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  inforce backup monday.backup --cluster demo")]
pub(crate) struct Args {
    /// It appears only once it is complete and verified, which is before the segments are saved.
    file: PathBuf,
    /// Spend this long looking for damage in the segments that earlier backups saved, going on from
    /// where the last one stopped. New segments, and files that have changed, are always checked.
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
    check_for: Duration,
    #[command(flatten)]
    connection: Connection,
}

/// The result of saving the trail's sealed segments.
struct Saved {
    listed: usize,
    scan: Scan,
    missing: Vec<Missing>,
}

pub(crate) async fn run(Args { file, check_for, connection }: Args, output: Output) -> Result<()> {
    take(&connection.client()?, &file, check_for, output).await
}

/// The file may have been written even if this fails.
pub(super) async fn take(
    client: &Client,
    file: &Path,
    check_for: Duration,
    output: Output,
) -> Result<()> {
    let dir = SavedSegments(file.with_file_name(SEGMENTS_DIR));
    // A trim during the download takes segments off the cluster's list, and leaves them on the file's.
    let earlier = timeout(FIRST_LIST_PATIENCE, client.audit_segments()).await;
    let earlier = earlier.ok().and_then(Result::ok).map_or_else(Vec::new, |it| it.spines);
    let download = client.backup().await?;
    let position = download.position;
    // First, since no trouble with the trail may cost the state: it has the latest revocations.
    save(download, file, |draft| open(draft).map(drop)).await?;
    let wrote = format!("wrote {} as of position {position}", file.display());

    let saved = save_segments(client, earlier, &dir, check_for).await.with_context(|| {
        format!("{wrote}, but could not finish saving the audit trail in {}", dir.0.display())
    })?;
    let json = json!({
        "file": file,
        "position": position,
        "audit_volumes": saved.present(),
        "checked": saved.scan.checked,
        "damaged": saved.scan.damaged,
        "missing": saved.missing,
    });
    output.show(&json, wrote + &saved.describe(&dir))?;
    let file = file.display();
    let lost = count(saved.missing.len(), "audit segment");
    ensure!(saved.missing.is_empty(), "{file} can be restored, but its trail lacks {lost}");
    Ok(())
}

/// Saves the segments that the cluster lists now, and those that it listed `earlier`.
async fn save_segments(
    client: &Client,
    earlier: Vec<String>,
    dir: &SavedSegments,
    check_for: Duration,
) -> Result<Saved> {
    let later = client.audit_segments().await?.spines;
    let kept: HashSet<&String> = later.iter().collect();
    let metas = decode(earlier.iter().filter(|it| !kept.contains(it)).chain(&later))?;
    let listed = metas.len();
    let scanned = dir.clone();
    // Another backup could quarantine, or delete, what this one counts as saved.
    let _lock = (listed > 0).then(|| SegmentStore::open(&dir.0)).transpose()?;
    let scan = spawn_blocking(move || scanned.scan(&metas, check_for)).await?;
    let missing = fetch_all(client, dir, &scan.wanted).await?;
    dir.close(&scan)?;
    Ok(Saved { listed, scan, missing })
}

/// Saves the segments that a backup in `dir`, which is as of `position`, was stopped before saving.
/// Returns how many no node has. It only adds files, so it takes no lock, which could fail a backup.
pub(super) async fn complete(client: &Client, dir: &Path, position: Position) -> Result<usize> {
    let dir: SavedSegments = SavedSegments(dir.join(SEGMENTS_DIR));
    let mut metas: Vec<SegmentMeta> = decode(client.audit_segments().await?.spines.iter())?;
    metas.retain(|it| it.last_position() <= position);
    if metas.is_empty() {
        return Ok(0);
    }
    inforce_files::create_dir(&dir.0)?;
    let store: SegmentStore = SegmentStore::at(&dir.0);
    let absent: Vec<SegmentMeta> = spawn_blocking(move || store.missing(&metas)).await??;
    Ok(fetch_all(client, &dir, &absent).await?.len())
}

fn decode<'a>(list: impl Iterator<Item = &'a String>) -> Result<Vec<SegmentMeta>> {
    let metas: Option<Vec<SegmentMeta>> = list.map(|text| SegmentMeta::decode(text)).collect();
    metas.context("the list of segments is in another release's format")
}

impl Saved {
    fn present(&self) -> usize {
        self.listed - self.missing.len()
    }

    /// The rest of the sentence that says what was written, and a line for each fault.
    fn describe(&self, dir: &SavedSegments) -> String {
        if self.listed == 0 {
            return String::new();
        }
        let segments = count(self.present(), "audit segment");
        let checked = self.scan.checked;
        let mut text = format!(", with {segments} in {}", dir.0.display());
        if checked > 0 {
            text += &format!("\nchecked {} that had been saved before", count(checked, "segment"));
        }
        for segment in &self.scan.damaged {
            text += &format!("\n{segment} was damaged or unreadable, and has been quarantined");
        }
        for Missing { segment, reasons } in &self.missing {
            text += &format!("\n{segment} is missing:\n  {}", reasons.join("\n  "));
        }
        text
    }
}

pub(super) fn open(file: &Path) -> Result<Backup> {
    Backup::open(file).with_context(|| format!("cannot use {} as a backup", file.display()))
}

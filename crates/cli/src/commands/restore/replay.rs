//! Brings a backup up to date from the archive, and decides whether that is provably everything.

use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use inforce_api::{Timestamp, time, unix_ms};
use inforce_archive::{End, Reader};
use inforce_log::Backup;
use inforce_node::Replay;
use inforce_protocol::{Origin, Position};
use serde::Serialize;

/// How far a restore reaches.
#[derive(Serialize)]
pub(super) struct Reach {
    /// The old cluster's last position that the new one holds.
    pub(super) position: Position,
    /// Every change that was acknowledged before this time, by the leaders' clocks, is restored.
    pub(super) time: Timestamp,
    /// Why later changes may be missing, unless it is proved that there are none.
    pub(super) gap: Option<String>,
}

impl Reach {
    pub(super) fn of(backup: &Backup) -> Result<Self> {
        let gap = Some("the backup ends there, and --replay was not given".to_owned());
        Ok(Self { position: backup.position(), time: backup.time().try_into()?, gap })
    }

    /// Replays `archive`, and judges whether anything may be missing after that.
    pub(super) fn extend(
        &mut self,
        state: &mut Replay,
        archive: &Path,
        until: Option<Timestamp>,
    ) -> Result<()> {
        self.gap = match self.apply(state, archive, until)? {
            None => Some("--until leaves out the rest of the archive".to_owned()),
            Some(End::Reached) if state.is_sealed() => use_seal(archive, state.history().origin()),
            Some(End::Reached) => Some("the archive ends there, with no seal".to_owned()),
            Some(end) => Some(end.to_string()),
        };
        Ok(())
    }

    /// Applies the entries in `archive`, up to the first that was appended after `until`. Returns
    /// why the archive gave no more, unless `until` came first.
    pub(super) fn apply(
        &mut self,
        state: &mut Replay,
        archive: &Path,
        until: Option<Timestamp>,
    ) -> Result<Option<End>> {
        let cannot_read = || format!("cannot replay {}", archive.display());
        let mut reader =
            Reader::open(archive, state.history().clone()).with_context(cannot_read)?;
        loop {
            let entry = match reader.peek().with_context(cannot_read)? {
                Ok(entry) if until.is_some_and(|it| entry.unix_ms() > Some(unix_ms(it))) => {
                    return Ok(None);
                }
                Ok(entry) => entry,
                Err(end) => return Ok(Some(end)),
            };
            state.apply(entry)?;
            self.position = entry.position;
            self.time = entry.unix_ms().map_or(self.time, time);
            reader.advance();
        }
    }
}

/// H3: a seal proves nothing about a cluster that was restored from it, so it counts only once.
/// Returns why it does not count, if it does not.
fn use_seal(archive: &Path, origin: Origin) -> Option<String> {
    // Beside the archive as well as in it, since an absent archive may be made later.
    let name = format!("seal-{:016x}.used", origin.0);
    let failures = [archive.with_file_name(&name), archive.join(&name)].map(|marker| {
        let why = "an earlier restore may have gone on from the seal";
        mark(&marker).err().map(|error| format!("{why} ({}: {error})", marker.display()))
    });
    failures.into_iter().flatten().next()
}

fn mark(marker: &Path) -> io::Result<()> {
    File::create_new(marker)?;
    inforce_files::sync_dir(&marker.with_file_name("."))
}

/// Any restore outdates every seal in `archive`, even one that it did not replay, and any seal of
/// the `restored` history, which may lie in a backup alone. A read-only directory lets no seal count.
pub(super) fn use_every_seal(archive: &Path, restored: Origin) {
    let archived = inforce_archive::origins(archive).unwrap_or_default();
    for origin in archived.into_iter().chain([restored]) {
        use_seal(archive, origin);
    }
}

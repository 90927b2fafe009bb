//! What a later backup knows, where the archive does not go on from the one that is restored.
//!
//! The archiver takes a backup after each gap, and whenever the cluster begins another history, as by a
//! skip, an `excuse` or a restore. The newest one and the archive after it are the latest state.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use inforce_archive::End;
use inforce_log::Backup;
use inforce_node::Replay;
use inforce_protocol::{CertificateId, Position};

use super::left_out::LeftOut;
use super::replay::{Archive, Reach};
use crate::commands::archive::newest_backup;
use crate::commands::backup::SEGMENTS_DIR;
use crate::output::warn;

/// What lies beyond the entries that could be read.
#[derive(Default)]
pub(super) struct Later {
    /// The certificates that the latest state has revoked.
    pub(super) revoked: Vec<CertificateId>,
    /// What stays unknown.
    pub(super) doubts: Vec<String>,
}

impl Later {
    /// Tells `state`, which is restored from `backup`, what it owes to the time that `left_out` lacks.
    pub(super) fn consult(
        backup: &Backup,
        archive: &Archive,
        left_out: &LeftOut,
        scratch: &Path,
        state: &mut Replay,
    ) -> Self {
        let mut later = Self::default();
        let LeftOut { reach, missing, .. } = left_out;
        let mut lost = Vec::from_iter(missing.iter().filter(|it| it.is_lost));
        if lost.is_empty() && reach.gap.is_none() {
            return later;
        }
        let known = lost.first().map_or(reach.position, |it| it.first.previous());
        match later.read(backup, archive, known, scratch, state) {
            Ok(bridged) => lost.retain(|it| it.last > bridged),
            Err(error) => warn(format_args!("warning: cannot use a later backup: {error:#}")),
        }
        let by_hand = "so repeat by hand the revocations";
        later.doubts.extend(
            lost.iter().map(|it| format!("some changes cannot be read, {by_hand} of {it}")),
        );
        later.doubts.extend(reach.gap.iter().map(|why| {
            format!("the replay cannot go on, {by_hand} since {:.3}: {why}", reach.time)
        }));
        later
    }

    /// Returns how far the newest backup has all that the restored history did after `known`.
    fn read(
        &mut self,
        restored: &Backup,
        archive: &Archive,
        known: Position,
        scratch: &Path,
        state: &mut Replay,
    ) -> Result<Position> {
        let dir = archive.dir.parent().context("the archive is in no directory")?;
        let dir = fs::canonicalize(Path::new(".").join(dir))?;
        let newest = open_newest(&dir, archive, scratch)?;
        let Some(backup) = newest.filter(|it| it.time() > restored.time()) else {
            return Ok(Position::ZERO);
        };
        let segments = scratch.join(SEGMENTS_DIR);
        link_segments(&dir.join(SEGMENTS_DIR), &segments)?;
        let mut latest = Replay::load(&backup, &segments)?;
        latest.follow_renames();
        let end = Reach::of(&backup)?.extend(&mut latest, archive, None);
        self.revoked = latest.revoked_certificates().to_vec();
        let is_same = latest.history().origin() == state.history().origin();
        let after = if is_same { known } else { known.min(latest.fork_from(state)?) };
        state.owe(latest.owed_after(after)?);
        let is_whole = is_same && end? == Some(End::Reached);
        Ok(if is_whole { backup.position() } else { Position::ZERO })
    }
}

/// A copy of the directory may have lost the files' times, and a backup may have any name.
fn open_newest(dir: &Path, archive: &Archive, scratch: &Path) -> Result<Option<Backup>> {
    let files = fs::read_dir(dir)?.flatten().map(|it| it.path());
    let by_name = files.filter(|it| it.extension().is_some_and(|it| it == "backup")).max();
    let by_time = newest_backup(dir).map(|it| it.1);
    let mut newest: Option<Backup> = None;
    let mut failure: Option<anyhow::Error> = None;
    for (nth, file) in
        BTreeSet::<PathBuf>::from_iter(by_name.into_iter().chain(by_time)).iter().enumerate()
    {
        let scratch = scratch.join(nth.to_string());
        fs::create_dir_all(&scratch)?;
        match Backup::open_signed(file, &mut archive.signers.clone(), &scratch) {
            Ok(backup) => newest = newest.into_iter().chain([backup]).max_by_key(Backup::time),
            Err(error) => {
                failure = Some(anyhow::Error::from(error).context(file.display().to_string()))
            }
        }
    }
    failure.filter(|_| newest.is_none()).map_or(Ok(newest), Err)
}

/// A replay writes segments too, and must not do that among the saved ones.
fn link_segments(saved: &Path, dir: &Path) -> Result<()> {
    fs::create_dir_all(dir)?;
    let files = fs::read_dir(saved).into_iter().flatten().flatten();
    for file in files.filter(|it| it.path().extension().is_some_and(|it| it == "volume")) {
        symlink(file.path(), dir.join(file.file_name()))?;
    }
    Ok(())
}

//! Brings a backup up to date from the archive, and decides whether that is provably everything.

use std::path::PathBuf;

use anyhow::{Context, Result};
use inforce_api::{Timestamp, time, unix_ms};
use inforce_archive::{End, Reader};
use inforce_link::Signers;
use inforce_log::{Backup, Committed};
use inforce_node::Replay;
use inforce_protocol::Position;
use serde::Serialize;

/// The archive beside a backup, and whose signatures count in it.
pub(super) struct Archive {
    pub(super) dir: PathBuf,
    pub(super) signers: Signers,
}

impl Archive {
    /// The entries that follow `state`.
    pub(super) fn after(&self, state: &Replay) -> Result<Reader> {
        let mut signers = self.signers.clone();
        let verify = move |hash: &_, signature: &_| signers.verify(hash, signature);
        Reader::open(&self.dir, state.history().clone(), verify)
            .with_context(|| format!("cannot replay {}", self.dir.display()))
    }
}

/// Reads on through damage that has cost no entry.
pub(super) fn next_entry(reader: &mut Reader) -> Result<Result<&Committed, End>> {
    const CANNOT: &str = "cannot replay the archive";
    while reader.peek().context(CANNOT)?.is_err() && reader.salvage().context(CANNOT)? {}
    reader.peek().context(CANNOT)
}

/// How far a restore reaches.
#[derive(Serialize)]
pub(super) struct Reach {
    /// The old cluster's last position that the new one holds.
    pub(super) position: Position,
    /// Every change that was acknowledged before this time, by most nodes' clocks, is restored.
    pub(super) time: Timestamp,
    /// Why later changes of the old cluster may be missing, unless a seal proves that it made none.
    pub(super) gap: Option<String>,
}

impl Reach {
    pub(super) fn of(backup: &Backup) -> Result<Self> {
        let gap = Some("the backup ends there, and --replay was not given".to_owned());
        Ok(Self { position: backup.position(), time: backup.time().try_into()?, gap })
    }

    /// Replays `archive`, and judges whether anything may be missing after that. Returns why the
    /// archive gave no more, unless `until` came first.
    pub(super) fn extend(
        &mut self,
        state: &mut Replay,
        archive: &Archive,
        until: Option<Timestamp>,
    ) -> Result<Option<End>> {
        let end = self.apply(state, &mut archive.after(state)?, until)?;
        self.gap = match &end {
            None => Some("--until leaves out the rest of the archive".to_owned()),
            Some(End::Reached) if state.is_sealed() => None,
            Some(End::Reached) => Some("the archive ends there, with no seal".to_owned()),
            Some(end) => Some(end.to_string()),
        };
        Ok(end)
    }

    /// A rehearsal or a held cluster lacks all that its own source did, even if it is sealed.
    pub(super) fn allow_for_source(&mut self, state: &Replay) {
        let Some(source) = state.unsettled_source() else { return };
        self.time = time(source.unix_ms);
        let end = match source.unix_ms {
            0 => "and an earlier release has not noted where the source of that ended: go by the GAP \
                  line of the restore that made it"
                .to_owned(),
            _ => format!("whose own source ended there, at position {}", source.position),
        };
        self.gap = Some(format!("the backup is of a rehearsal or a held cluster, {end}"));
    }

    /// Applies the entries of `reader`, up to the first that was appended after `until`. Returns
    /// why the archive gave no more, unless `until` came first.
    pub(super) fn apply(
        &mut self,
        state: &mut Replay,
        reader: &mut Reader,
        until: Option<Timestamp>,
    ) -> Result<Option<End>> {
        loop {
            let entry = match next_entry(reader)? {
                Ok(entry) if until.is_some_and(|it| entry.unix_ms() > Some(unix_ms(it))) => {
                    return Ok(None);
                }
                Ok(entry) => entry,
                Err(end) => return Ok(Some(end)),
            };
            state.apply(entry)?;
            self.advance_to(entry);
            reader.advance();
        }
    }

    pub(super) fn advance_to(&mut self, entry: &Committed) {
        self.position = entry.position;
        self.time = entry.stamp().and_then(|it| it.witnessed_ms()).map_or(self.time, time);
    }
}

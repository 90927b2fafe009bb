//! `--without`: the requests that a restore undoes, and the later ones that this has affected.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use inforce_api::Administration::{RevokeCertificate, RevokeServer};
use inforce_api::AuditEntry;
use inforce_log::Backup;
use inforce_node::{Affected, Original, Replay};
use inforce_protocol::Position;

use super::left_out::SHOWN;
use super::replay::{Archive, Reach};
use crate::commands::audit::show::{CHANGES_SHOWN, describe};
use crate::failure::BadInput;

/// What an undo has come to. Both lists are empty if there is none.
pub(super) struct Undone {
    pub(super) mistakes: Vec<AuditEntry>,
    affected: Vec<Affected>,
}

/// Replays the archive as it is, if there are any `mistakes` to undo. It keeps using `segments`.
pub(super) fn replay(
    mistakes: &[u64],
    backup: &Backup,
    archive: &Archive,
    segments: &Path,
) -> Result<Option<Arc<Original>>> {
    let Some(&first) = mistakes.iter().min() else { return Ok(None) };
    let start = backup.position();
    if Position(first) <= start {
        let why = anyhow!(
            "the backup is from position {start}, so it has the request at {first}: use an earlier one"
        );
        return Err(why.context(BadInput));
    }
    let mut state = Replay::load(backup, segments)?;
    state.prepare_undo(mistakes.iter().copied().map(Position));
    let mut reach = Reach::of(backup)?;
    let end = reach.extend(&mut state, archive, None)?.expect("no time has stopped it");
    let original = state.into_original()?;
    let why = match original.first_unfound() {
        None => return Ok(Some(original.into())),
        Some(it) if it > reach.position => {
            anyhow!("the replay stops at position {}, before {it}: {end}", reach.position)
        }
        Some(it) => anyhow!(
            "no request has applied at position {it}: take it from the first column of `inforce audit`"
        ),
    };
    Err(why.context(BadInput))
}

impl Undone {
    /// After a replay without the mistakes of `original`.
    pub(super) fn of(original: Option<&Original>, affected: Vec<Affected>) -> Result<Self> {
        let mistakes = original.map(Original::mistakes).transpose()?.unwrap_or_default();
        Ok(Self { mistakes, affected })
    }

    pub(super) fn doubts(&self) -> impl Iterator<Item = String> {
        self.affected.iter().map(|it| format!("the request at {} {}", it.entry.position, it.why))
    }

    pub(super) fn describe(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (heading, entries) in [
            ("These requests are undone:", Vec::from_iter(&self.mistakes)),
            ("That affects these:", self.affected.iter().map(|it| &it.entry).collect()),
        ] {
            lines.extend((!entries.is_empty()).then(|| heading.to_owned()));
            lines.extend(entries.iter().take(SHOWN).map(|it| describe(it, CHANGES_SHOWN)));
            let more = entries.len().saturating_sub(SHOWN);
            lines.extend((more > 0).then(|| format!("and {more} more")));
        }
        let mut acts = self.mistakes.iter().flat_map(|it| &it.administration);
        if acts.any(|it| matches!(it, RevokeCertificate { .. } | RevokeServer { .. })) {
            lines.push(
                "A revoked certificate stays revoked all the same: issue a new one.".to_owned(),
            );
        }
        lines
    }
}

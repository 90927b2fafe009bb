//! `--left-out`: what the archive holds after `--until` or after damage, and how much of that could be read.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, IntoInnerError, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use inforce_api::{Administration, AuditEntry, Change, DEACTIVATED, Name, Timestamp};
use inforce_archive::End;
use inforce_files::AtomicFile;
use inforce_node::{Affected, Omission, Replay};

use super::beyond::{Missing, read_on};
use super::replay::{Archive, Reach};
use crate::commands::apply::repeats::{self, Sealer};
use crate::commands::audit::show::describe;

/// The missing stretches that are spelt out. `--json` has them all.
pub(super) const SHOWN: usize = 100;

/// A file of the changes that a restore leaves out, and what that file lacks.
pub(super) struct LeftOut {
    pub(super) file: PathBuf,
    /// Where the file ends. It has a gap only if the archive could not be read to its end.
    pub(super) reach: Reach,
    /// What it lacks before that.
    pub(super) missing: Vec<Missing>,
    /// The requests that `apply` cannot repeat, which concern administrators and certificates, or
    /// are too large for the audit trail to list.
    pub(super) others: Vec<AuditEntry>,
    /// Who loses something after the first loss, if the identity provider may have renamed them in it.
    removed: BTreeSet<Name>,
    /// By an undo, whether they are restored or left out.
    pub(super) affected: Vec<Affected>,
}

impl LeftOut {
    /// Writes the changes that `archive` holds after `until` to `file`, as `inforce apply` reads
    /// them. `state` and `reach` are the backup's.
    pub(super) fn write(
        mut state: Replay,
        mut reach: Reach,
        archive: &Archive,
        until: Option<Timestamp>,
        file: &Path,
    ) -> Result<(Self, Omission)> {
        let mut reader = archive.after(&state)?;
        reach.apply(&mut state, &mut reader, until)?;
        state.begin_omitting();
        let mut sealer = Sealer::after(reach.position);
        let end = reach.apply(&mut state, &mut reader, None)?.expect("no time has stopped it");
        let affected = state.affected()?;
        let mut missing: Vec<Missing> = Vec::new();
        reach.gap = match read_on(&mut state, &mut reach, &mut reader, end, &mut missing) {
            Ok(End::Reached) => None,
            Ok(end) => Some(end.to_string()),
            Err(error) => Some(format!("{error:#}")),
        };
        let first_loss = missing.first().map(|it| it.first).filter(|_| state.has_provider());
        if first_loss.is_some() {
            missing.extend(missing.first().and_then(|it| reach.in_doubt_after(it)));
        }

        let mut out = BufWriter::new(AtomicFile::create(file)?);
        let mut others = Vec::new();
        let mut removed = BTreeSet::new();
        let is_held = state.is_held();
        let omission = state.show_omitted(|entry| {
            // The release must go on demanding the lock-outs of a hold that has not ended.
            let is_holds_own = is_held && !inforce_node::is_repeat(&entry);
            if first_loss.is_some_and(|it| it < entry.position) {
                removed.extend(entry.changes.iter().flat_map(names_in_removal).cloned());
            }
            others.extend(write_changes(entry, &mut sealer, is_holds_own, &mut out)?);
            Ok(())
        })?;
        out.into_inner().map_err(IntoInnerError::into_error)?.commit()?;
        Ok((Self { file: file.to_owned(), reach, missing, others, removed, affected }, omission))
    }

    /// Who may stay in although the whole file is applied.
    pub(super) fn doubts(&self) -> impl Iterator<Item = String> {
        let dropped = self.missing.iter().filter(|it| it.is_dropped).map(Missing::to_string);
        dropped.chain(self.removed.iter().map(|name| {
            format!(
                "{name} loses access after what is lost. If the identity provider's log shows a \
                 rename in the lost time, repeat that loss under both names"
            )
        }))
    }

    pub(super) fn describe(&self) -> Vec<String> {
        let file = self.file.display();
        let Reach { position, time, gap } = &self.reach;
        let end = format!("position {position} ({time:.3})");
        let mut lines = vec![match gap {
            None => format!("{file} has the later changes up to {end}, where the archive ends."),
            Some(why) => format!(
                "INCOMPLETE: {file} stops at {end}, before the end of the archive: {why}. \
                 Revocations since then are not in the file, so repeat them by hand."
            ),
        }];
        if !self.missing.is_empty() {
            lines.push(format!(
                "INCOMPLETE: {file} lacks the following. Give it to `inforce apply`, and then \
                 repeat by hand the revocations of these times:"
            ));
            lines.extend(self.missing.iter().take(SHOWN).map(|it| format!("  {it}")));
            let more = self.missing.len().saturating_sub(SHOWN);
            lines.extend((more > 0).then(|| format!("  {more} more, at any later time")));
        }
        if !self.others.is_empty() {
            lines.push("These requests are left out too, and `apply` cannot repeat them:".into());
            lines.extend(self.others.iter().map(|entry| describe(entry, 1)));
        }
        lines
    }
}

/// The subjects that `change` names, if it takes something away.
fn names_in_removal(change: &Change) -> Vec<&Name> {
    let mut names = match change {
        Change::Leave { group, .. } if group.as_str() == DEACTIVATED => Vec::new(),
        _ if inforce_node::is_naming(change) => Vec::new(),
        Change::Join { subject, group } if group.as_str() == DEACTIVATED => vec![subject],
        Change::Revoke { subject, .. }
        | Change::RevokeAll { subject }
        | Change::Suspend { subject } => vec![subject],
        Change::Leave { subject, group } => vec![subject, group],
        Change::DeleteTuple { user, object, .. } if is_of_directory(object) => vec![user, object],
        Change::DeleteTuple { user, .. } => vec![user],
        _ => Vec::new(),
    };
    names.retain(|it| !it.starts_with("scim/"));
    names
}

/// Whether the provider can have renamed this object of a tuple.
fn is_of_directory(object: &str) -> bool {
    object.starts_with("user:") || object.starts_with("group:")
}

/// Writes the changes of `entry`, as a repeat unless it `is_holds_own`. Gives it back if those do not repeat it.
fn write_changes(
    entry: AuditEntry,
    sealer: &mut Sealer,
    is_holds_own: bool,
    out: &mut impl Write,
) -> io::Result<Option<AuditEntry>> {
    // No server answers between the two parts, since the cluster is held.
    let is_providers = inforce_node::is_providers(&entry);
    let comes_last = |it: &&Change| is_providers && inforce_node::is_repeated_apart(it);
    // A claim is known by its position, which a repeat does not get. Its feed will claim anew.
    let is_repeatable = |it: &&Change| {
        !matches!(
            it,
            Change::ClaimSource { .. } | Change::AdvanceSource { .. } | Change::DropSource { .. }
        )
    };
    let (last, first): (Vec<_>, Vec<_>) =
        entry.changes.iter().filter(is_repeatable).partition(comes_last);
    for request in [first, last].iter().filter(|it| !it.is_empty()) {
        let lines = request.iter().map(serde_json::to_string).collect::<Result<Vec<_>, _>>()?;
        lines.iter().try_for_each(|line| writeln!(out, "{line}"))?;
        let end =
            if is_holds_own { repeats::End::of_own(&lines) } else { sealer.end(&entry, &lines) };
        // Among the changes of another request, these could do something else, or be refused.
        writeln!(out, "{}", serde_json::to_string(&end)?)?;
    }
    let is_repeated = matches!(entry.administration, None | Some(Administration::Skip { .. }))
        && entry.changes.len() == entry.change_count;
    Ok((!is_repeated).then_some(entry))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_providers_tombstone_comes_after_the_request_that_ends_its_membership() {
        let changes = json!([
            {"op": "leave", "subject": "ana", "group": "group/agency"},
            {"op": "write_tuple", "store": "s", "user": "user:ana", "relation": "member",
                "object": "group:agency", "tombstone": true},
            {"op": "leave", "subject": "bo", "group": "group/agency"},
        ]);
        for (reason, expected) in [
            ("SCIM: update 1", "leave leave end write_tuple end"),
            ("by hand", "leave write_tuple leave end"),
        ] {
            let entry = json!({"position": 7, "time": "2030-01-01T00:00:00Z", "actor": "a", "reason": reason,
                "outcome": "applied", "changes": changes, "change_count": 3, "hash": ""});
            let mut file = Vec::new();
            write_changes(
                serde_json::from_value(entry).unwrap(),
                &mut Sealer::after(Default::default()),
                true,
                &mut file,
            )
            .unwrap();
            let lines =
                serde_json::Deserializer::from_slice(&file).into_iter::<serde_json::Value>();
            let ops = lines.map(|it| it.unwrap()["op"].as_str().unwrap_or("end").to_owned());
            assert_eq!(Vec::from_iter(ops).join(" "), expected);
        }
    }

    #[test]
    fn a_request_whose_changes_are_only_counted_is_named() {
        let leave = json!({"op": "leave", "subject": "ana", "group": "staff"});
        for (changes, change_count, is_named) in
            [(vec![leave], 1, false), (vec![], 2_000_000, true)]
        {
            let entry = json!({"position": 7, "time": "2030-01-01T00:00:00Z", "actor": "provider",
                "outcome": "applied", "changes": changes, "change_count": change_count, "hash": ""});
            let mut file = Vec::new();
            let named = write_changes(
                serde_json::from_value(entry).unwrap(),
                &mut Sealer::after(Default::default()),
                true,
                &mut file,
            )
            .unwrap();
            assert_eq!((named.is_some(), file.is_empty()), (is_named, is_named));
        }
    }
}

//! Formats audit entries as text and as CSV.

use std::io::Write;

use anyhow::Result;
use inforce_api::{AuditEntry, AuditOutcome, Effect, as_text};
use inforce_model::Tuple;

use crate::output::{count, harmless, word};
use crate::wording::{administration, change, issuers, phrase};

/// More changes than this, of one entry, are for `audit export` or `--json`.
pub(crate) const CHANGES_SHOWN: usize = 10;

pub(super) const COLUMNS: [&str; 11] = [
    "position",
    "time",
    "in_force_by",
    "actor",
    "id",
    "reason",
    "outcome",
    "what",
    "hash",
    "api_token",
    "issued_by",
];

/// A heading, and under it at most `most` changes and as many effects.
pub(crate) fn describe(entry: &AuditEntry, most: usize) -> String {
    let mut text = format!("{}  {:.3}  {}", entry.position, entry.time, harmless(&entry.actor));
    if let Some(token) = &entry.api_token {
        text += &format!(" (token {} from {})", token.id, issuers(token));
    }
    if entry.outcome != AuditOutcome::Applied {
        text += &format!("  NOT APPLIED ({})", word(entry.outcome));
    }
    if entry.change_count > 1 {
        text += &format!("  {}", count(entry.change_count, "change"));
    }
    if let Some(reason) = &entry.reason {
        text += &format!("  {reason:?}");
    }
    for lines in
        [asked(entry).take(most + 1).collect(), done(entry).take(most + 1).collect::<Vec<_>>()]
    {
        for (index, line) in lines.iter().enumerate() {
            text += &format!("\n    {}", if index < most { line } else { "and more" });
        }
    }
    text
}

pub(super) fn write_rows(file: &mut csv::Writer<impl Write>, entry: &AuditEntry) -> Result<()> {
    let inert = |cell: &str| as_text(cell).into_owned();
    let mut row = [
        entry.position.to_string(),
        entry.time.to_string(),
        entry.in_force_by.map(|time| time.to_string()).unwrap_or_default(),
        inert(&entry.actor),
        inert(entry.id.as_deref().unwrap_or_default()),
        inert(entry.reason.as_deref().unwrap_or_default()),
        word(entry.outcome),
        String::new(),
        entry.hash.clone(),
        entry.api_token.as_ref().map(|token| token.id.to_string()).unwrap_or_default(),
        inert(&entry.api_token.as_ref().map(issuers).unwrap_or_default()),
    ];
    let mut lines = asked(entry).chain(done(entry));
    for line in std::iter::once(lines.next().unwrap_or_default()).chain(lines) {
        row[7] = line;
        file.write_record(&row)?;
    }
    Ok(())
}

fn asked(entry: &AuditEntry) -> impl Iterator<Item = String> {
    entry.administration.iter().map(administration).chain(entry.changes.iter().map(change))
}

fn done(entry: &AuditEntry) -> impl Iterator<Item = String> {
    let listed = entry.effects.iter().flatten().map(effect);
    let omitted = entry.effects_omitted;
    listed.chain((omitted > 0).then(|| format!("and {}", count(omitted, "more effect"))))
}

/// A tuple is spelled as it was written, and not by the names under which it is stored.
fn effect(effect: &Effect) -> String {
    let verb = format!("{} {}", if effect.added { "added" } else { "removed" }, word(effect.fact));
    let Some((store, Tuple { user, relation, object })) = effect.tuple() else {
        return phrase(&verb, &effect.names);
    };
    let names = [&user.to_string(), relation, &object.to_string()].map(harmless).join(" ");
    if store == inforce_model::DIRECTORY {
        return format!("{verb} {names}, in every bound store");
    }
    format!("{verb} {names} --store {}", harmless(store))
}

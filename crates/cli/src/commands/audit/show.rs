//! Formats audit entries as text and as CSV.

use std::io::Write;

use anyhow::Result;
use inforce_api::{
    Administration, AuditEntry, AuditOutcome, Change, Effect, Name, RightsChange, RosterChange,
};

use crate::commands::admin::{issuers, spell};
use crate::output::{count, harmless, word};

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

/// A cell that a spreadsheet will not run as a formula.
fn inert(text: &str) -> String {
    let quote = if text.starts_with(['=', '+', '-', '@', '\t', '\r']) { "'" } else { "" };
    format!("{quote}{text}")
}

fn asked(entry: &AuditEntry) -> impl Iterator<Item = String> {
    entry.administration.iter().map(administration).chain(entry.changes.iter().map(change))
}

fn done(entry: &AuditEntry) -> impl Iterator<Item = String> {
    let listed = entry.effects.iter().flatten().map(|Effect { added, fact, names }| {
        phrase(&format!("{} {}", if *added { "added" } else { "removed" }, word(fact)), names)
    });
    let omitted = entry.effects_omitted;
    listed.chain((omitted > 0).then(|| format!("and {}", count(omitted, "more effect"))))
}

/// A change as the command that would make it.
pub(crate) fn change(change: &Change) -> String {
    let until = |end: &Option<_>| end.map(|time| format!(" until {time}")).unwrap_or_default();
    let with_id = |id: &Option<_>| id.as_ref().map(|id| format!(" as {id}")).unwrap_or_default();
    match change {
        Change::Grant { subject, action, resource, expires_at } => {
            phrase("grant", [subject, action, resource]) + &until(expires_at)
        }
        Change::Revoke { subject, action, resource } => {
            phrase("revoke", [subject, action, resource])
        }
        Change::RevokeAll { subject } => phrase("revoke-all", [subject]),
        Change::Suspend { subject } => phrase("suspend", [subject]),
        Change::Resume { subject } => phrase("resume", [subject]),
        Change::Join { subject, group } => phrase("join", [subject, group]),
        Change::Leave { subject, group } => phrase("leave", [subject, group]),
        Change::DefineRole { role, actions } => {
            phrase("define-role", [role].into_iter().chain(actions))
        }
        Change::SetParent { resource, parent } => phrase("set-parent", [resource, parent]),
        Change::UnsetParent { resource, parent } => phrase("unset-parent", [resource, parent]),
        Change::CreateStore { name, id, .. } => {
            format!("store create {}{}", harmless(name), with_id(id))
        }
        Change::BindGroups { store, relation: Some(relation) } => {
            format!("store bind {} {}", harmless(store), harmless(relation))
        }
        Change::BindGroups { store, relation: None } => format!("store unbind {}", harmless(store)),
        Change::DeleteStore { store } => format!("store delete {}", harmless(store)),
        Change::WriteModel { store, id, .. } => {
            format!("model write {}{}", harmless(store), with_id(id))
        }
        Change::RetireModel { store, model } => format!("model retire {} {model}", harmless(store)),
        Change::WriteTuple { store, user, relation, object, expires_at, condition, .. } => {
            let grant = phrase("grant", [user, relation, object]);
            let condition = condition.as_ref().map_or_else(String::new, |it| {
                format!(" --condition {} --context {}", harmless(&it.name), harmless(&it.context))
            });
            format!("{grant} --store {}{}{condition}", harmless(store), until(expires_at))
        }
        Change::DeleteTuple { store, user, relation, object, .. } => {
            format!("{} --store {}", phrase("revoke", [user, relation, object]), harmless(store))
        }
    }
}

fn administration(action: &Administration) -> String {
    match action {
        Administration::Rights(RightsChange::Appoint { name, rights }) => {
            format!("{}: {}", phrase("appoint", [name]), spell(rights))
        }
        Administration::Rights(RightsChange::Dismiss { name }) => phrase("dismiss", [name]),
        Administration::Rights(RightsChange::RevokeToken { name, id }) => {
            format!("{} {id}", phrase("revoke-token", [name]))
        }
        Administration::IssueToken { name, expires_at } => {
            format!("{} until {expires_at:.0}", phrase("issue-token", [name]))
        }
        Administration::Trim { before } => format!("trim before {before:.0}"),
        Administration::Roster(RosterChange { add, remove, force }) => {
            let add = add.as_ref().map(|node| format!(" add {}", harmless(&node.to_string())));
            let remove = remove.map(|node| format!(" remove {node}"));
            let force = if *force { " --force" } else { "" };
            format!("roster{}{}{force}", add.unwrap_or_default(), remove.unwrap_or_default())
        }
        Administration::Backup {} => "backup".to_owned(),
        Administration::Skip { maybe_acknowledged } => {
            format!("skip{}", if *maybe_acknowledged { " --accept-loss" } else { "" })
        }
        Administration::Restore { held } => {
            format!("restore{}", if *held { " --hold" } else { "" })
        }
        Administration::Release {} => "release".to_owned(),
        Administration::BreakGlass { action, resource, seconds } => {
            format!("{} --for {seconds}s", phrase("break-glass open", [action, resource]))
        }
        Administration::Review { position } => format!("break-glass review {position}"),
        Administration::Seal {} => "seal".to_owned(),
        Administration::IssueEnrolmentTokens { servers, expires_at } => {
            let servers = Vec::from_iter(servers.iter().map(|it| it.as_str())).join(" ");
            format!("cert tokens {servers} --expires {expires_at:.0}")
        }
        Administration::Enrol { token, key, issuer } => {
            format!("enrol with token {token}: key {key}, signed by {issuer}")
        }
        Administration::RenewCertificate { key, issuer } => {
            format!("renew the certificate: key {key}, signed by {issuer}")
        }
        Administration::RevokeServer { server } => format!("cert revoke-server {server}"),
        Administration::RevokeCertificate { holder, id } => format!("cert revoke {holder} {id}"),
    }
}

fn phrase<'a>(verb: &str, names: impl IntoIterator<Item = &'a Name>) -> String {
    names.into_iter().fold(verb.to_owned(), |phrase, name| phrase + " " + &harmless(name))
}

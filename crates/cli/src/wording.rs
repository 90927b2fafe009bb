//! Puts changes, rights and explanations into the words that several commands print.

use inforce_api::{
    Administration, ApiToken, Because, Change, Explanation, Grant, HeldGrant, HeldTuple,
    InDirectory, Name, Rights, RightsChange, RosterChange, StoreName, Timestamp,
};

use crate::output::{harmless, warn};

/// The unit in which sizes are given and shown.
pub(crate) const MEGABYTE: u64 = 1_000_000;

/// A change as the command that would make it.
#[expect(clippy::too_many_lines, reason = "one arm for each kind of change")]
pub(crate) fn change(change: &Change) -> String {
    let with_id = |id: &Option<_>| id.as_ref().map(|id| format!(" as {id}")).unwrap_or_default();
    match change {
        Change::Grant { subject, action, resource, expires_at } => {
            phrase("grant", [subject, action, resource]) + &until(*expires_at)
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
        Change::BindGroups { store, relation: Some(relation), groups } => {
            let groups =
                groups.as_ref().map(|it| format!(" --groups {}", harmless(it))).unwrap_or_default();
            format!("store bind {} {}{groups}", harmless(store), harmless(relation))
        }
        Change::BindGroups { store, relation: None, .. } => {
            format!("store unbind {}", harmless(store))
        }
        Change::Supply { store, relation } => {
            format!("store supply {} {}", harmless(store), harmless(relation))
        }
        Change::Unsupply { store, relation } => {
            format!("store unsupply {} {}", harmless(store), harmless(relation))
        }
        Change::RollBackModel { store, model } => {
            format!("model rollback {} {model}", harmless(store))
        }
        Change::CloseStore { store } => format!("close-store {}", harmless(store)),
        Change::OpenStore { store } => format!("open-store {}", harmless(store)),
        Change::AddPeople { users } => phrase("add-people", users),
        Change::ClaimSource { source, store, relations, .. } => {
            phrase(&format!("claim-source {} {}", harmless(source), harmless(store)), relations)
        }
        Change::AdvanceSource { source, lsn, .. } => {
            format!("advance-source {} {lsn}", harmless(source))
        }
        Change::DropSource { source } => format!("source drop {}", harmless(source)),
        Change::DeleteStore { store } => format!("store delete {}", harmless(store)),
        Change::WriteModel { store, id, .. } => {
            format!("model write {}{}", harmless(store), with_id(id))
        }
        Change::RetireModel { store, model } => format!("model retire {} {model}", harmless(store)),
        Change::WriteTuple {
            store,
            user,
            relation,
            object,
            expires_at,
            condition,
            tombstone,
            ..
        } => {
            let grant =
                phrase(if *tombstone { "tombstone" } else { "grant" }, [user, relation, object]);
            let condition = condition.as_ref().map_or_else(String::new, |it| {
                format!(" --condition {} --context {}", harmless(&it.name), harmless(&it.context))
            });
            format!("{grant} --store {}{}{condition}", harmless(store), until(*expires_at))
        }
        Change::DeleteTuple { store, user, relation, object, .. } => {
            format!("{} --store {}", phrase("revoke", [user, relation, object]), harmless(store))
        }
    }
}

pub(crate) fn administration(action: &Administration) -> String {
    match action {
        Administration::Rights(
            RightsChange::Appoint { name, rights, directory }
            | RightsChange::Amend { name, rights, directory, .. },
        ) => {
            let who = directory.as_ref().map(|it| format!(" ({})", in_directory(it)));
            let who = phrase("appoint", [name]) + &who.unwrap_or_default();
            format!("{who}: {}", self::rights(rights))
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
        Administration::Excuse { members, founder } => {
            let members = Vec::from_iter(members.iter().map(|it| it.as_str())).join(" and ");
            format!("excuse {members} (changes that {founder} lacked are lost)")
        }
        Administration::Restore {} => "restore (held)".to_owned(),
        Administration::Amend { replaces } => {
            format!("replace the history {}", replaces.join(", "))
        }
        Administration::Release {} => "release".to_owned(),
        Administration::BreakGlass { action, resource, seconds, store, via } => {
            let flags = emergency_flags(store.as_ref(), via.as_ref());
            format!("{}{flags} --for {seconds}s", phrase("break-glass open", [action, resource]))
        }
        Administration::Review { position, unjustified } => {
            format!(
                "break-glass review {position}{}",
                if *unjustified { " --unjustified" } else { "" }
            )
        }
        Administration::Seal {} => "seal".to_owned(),
        Administration::IssueEnrolmentTokens { servers, expires_at } => {
            let servers = Vec::from_iter(servers.iter().map(|it| it.as_str())).join(" ");
            format!("cert tokens {servers} --expires {expires_at:.0}")
        }
        Administration::Enrol { token, key, issuer, .. } => {
            format!("enrol with token {token}: key {key}, signed by {issuer}")
        }
        Administration::RenewCertificate { key, issuer } => {
            format!("renew the certificate: key {key}, signed by {issuer}")
        }
        Administration::SetCeiling { bytes } => format!("admin ceiling {}", bytes / MEGABYTE),
        Administration::SetScope { servers, relays, scope: spec } => {
            let relays = relays.iter().map(|it| format!("relay {it}"));
            let whom = Vec::from_iter(servers.iter().map(ToString::to_string).chain(relays));
            let held = spec.as_ref().map_or("everything".into(), |it| scope(&it.stores, it.grants));
            format!("cert scope {}: {held}", whom.join(", "))
        }
        Administration::StrikeOff { server, .. } => format!("strike-off {server}"),
        Administration::RevokeServer { server } => format!("cert revoke-server {server}"),
        Administration::RevokeCertificate { holder, id } => format!("cert revoke {holder} {id}"),
    }
}

pub(crate) fn phrase<'a>(verb: &str, names: impl IntoIterator<Item = &'a Name>) -> String {
    names.into_iter().fold(verb.to_owned(), |phrase, name| phrase + " " + &harmless(name))
}

pub(crate) fn rights(
    Rights { read, change, change_under, operate, provision, own_stores }: &Rights,
) -> String {
    let whole =
        [(read, "read"), (change, "change"), (operate, "operate"), (provision, "provision")];
    let whole = whole.into_iter().filter(|(held, _)| **held).map(|(_, right)| right.to_owned());
    let scoped = change_under.iter().map(|scope| format!("change under {}", harmless(scope)));
    let owned = own_stores.iter().map(|store| format!("own store {}", harmless(store)));
    let rights: Vec<_> = whole.chain(scoped).chain(owned).collect();
    if rights.is_empty() { "none".to_owned() } else { rights.join(", ") }
}

pub(crate) fn in_directory(who: &InDirectory) -> String {
    match who {
        InDirectory::User(user) => phrase("user", [user]),
        InDirectory::Outside => "outside the directory".to_owned(),
    }
}

/// Who issued a token, and who issued theirs.
pub(crate) fn issuers(token: &ApiToken) -> String {
    Vec::from_iter(token.issued_by.iter().map(|name| harmless(name))).join(" via ")
}

pub(crate) fn explanation(
    check: &Grant,
    Explanation { position, because, stores_not_asked, .. }: &Explanation,
) -> String {
    let verdict = match because {
        Because::Granted { grant, .. } => {
            format!("allowed at position {position} by the grant {}", held_grant(grant))
        }
        Because::Suspended { suspended, .. } => {
            format!("denied at position {position}: {} is suspended", harmless(suspended))
        }
        Because::NotGranted { .. } => format!("denied at position {position}: no grant reaches it"),
        Because::Related { model, .. } => {
            format!("allowed at position {position} under the model {model}")
        }
        Because::Excluded { model, by, .. } => {
            format!(
                "denied at position {position} under the model {model}: {} excludes it",
                harmless(by)
            )
        }
        Because::NotRelated { model, .. } => {
            format!("denied at position {position} under the model {model}: no tuples prove it")
        }
    };
    let is_partial = *stores_not_asked && matches!(because, Because::NotGranted { .. });
    let caveat = "\nThis is a check of grants. A store may allow it: add --store to ask one.";
    verdict + &chains(check, because) + if is_partial { caveat } else { "" }
}

/// Says that a name was looked for in other spellings too, if it is spelled as in a tuple.
pub(crate) fn note_spellings(covered: &[Name]) {
    if let [given, others @ ..] = covered
        && given.contains(':')
        && !others.is_empty()
    {
        warn(phrase(&format!("note: {} also covers", harmless(given)), others));
    }
}

/// An indented line for each name of `check` that has anything above it, or for each tuple.
pub(crate) fn chains(check: &Grant, because: &Because) -> String {
    let lists = match because {
        Because::Granted { groups, roles, parents, .. }
        | Because::NotGranted { groups, roles, parents } => vec![groups, roles, parents],
        Because::Suspended { groups, .. } => vec![groups],
        Because::Related { tuples, .. } => return tuples.iter().map(tuple_line).collect(),
        Because::Excluded { tuples, tombstones, .. } => {
            let removed =
                tombstones.iter().map(|it| tuple_line(it) + " (removed, and still blocks)");
            return removed.chain(tuples.iter().map(tuple_line)).collect();
        }
        Because::NotRelated { lacks, .. } => {
            return lacks
                .iter()
                .map(|it| format!("\n  {} is not in {}", harmless(&check.subject), harmless(it)))
                .collect();
        }
    };
    let starts =
        [(&check.subject, "is in"), (&check.action, "is part of"), (&check.resource, "is under")];
    let lines = starts.into_iter().zip(lists).filter(|(_, names)| !names.is_empty());
    lines.fold(String::new(), |text, ((start, verb), names)| {
        let is_chain = !matches!(because, Because::NotGranted { .. });
        let joint = if is_chain { format!(", which {verb} ") } else { ", ".to_owned() };
        let names = Vec::from_iter(names.iter().map(|name| harmless(name)));
        format!("{text}\n  {} {verb} {}", harmless(start), names.join(&joint))
    })
}

fn tuple_line(HeldTuple { user, relation, object, expires_at, condition }: &HeldTuple) -> String {
    let with =
        condition.as_ref().map(|it| format!(" if {}", harmless(&it.name))).unwrap_or_default();
    let [user, relation, object] = [user, relation, object].map(|it| harmless(it));
    format!("\n  {user} {relation} {object}{with}{}", until(*expires_at))
}

pub(crate) fn held_grant(
    HeldGrant { subject, action, resource, expires_at }: &HeldGrant,
) -> String {
    phrase(&harmless(subject), [action, resource]) + &until(*expires_at)
}

fn until(expiry: Option<Timestamp>) -> String {
    expiry.map(|time| format!(" until {time}")).unwrap_or_default()
}

/// Where and by which relation the glass was broken, as the command's flags.
pub(crate) fn emergency_flags(store: Option<&StoreName>, via: Option<&Name>) -> String {
    let store = store.map(|it| format!(" --store {}", harmless(it)));
    let via = via.map(|it| format!(" --via {}", harmless(it)));
    store.into_iter().chain(via).collect()
}

/// What a scoped server holds.
pub(crate) fn scope(stores: &[impl ToString], grants: bool) -> String {
    let grants = grants.then(|| "plain grants".to_owned());
    let held = Vec::from_iter(stores.iter().map(ToString::to_string).chain(grants));
    if held.is_empty() { "lock-outs".to_owned() } else { held.join(", ") }
}

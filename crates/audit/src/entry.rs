//! Converts a stored record to the API's `AuditEntry`, keeping only what a query asks about.

use std::collections::HashSet;
use std::fmt::Debug;
use std::str::FromStr;

use inforce_api::{
    AuditEntry, AuditOutcome, AuditQuery, Change, Effect, FactKind, Name, StoreName,
    TupleCondition, TupleEffects, Ulid, time,
};
use inforce_ledger::{Fact, Op, SourceOp, TupleKey, fold_subject};
use inforce_model::{ALL_GROUPS, User};

use crate::bloom::{administrator, issuers};
use crate::owned::{Owned, is_shared_under};
use crate::segment::ChainedRecord;

/// Past this [`weight`] an entry shows no more facts about roles. Each repeats its role's name, so
/// they can take hundreds of times the size of the `define_role` changes, which say the same.
const ROLE_EFFECTS_BYTES: usize = 32 << 20;

/// Past this [`weight`] an entry shows no more facts of any kind. One request's own changes fit, but
/// nothing limits what a `revoke_all` or an expiry removes.
const EFFECTS_BYTES: usize = 128 << 20;

/// Past this [`weight`] an entry shows its effects in the place of its changes. A client's request
/// always fits, but an identity provider's short one can stand for a write of any length.
const CHANGES_BYTES: usize = 128 << 20;

/// What a name takes in a reply besides its text.
const NAME_OVERHEAD: usize = 32;

/// A query, and the names that it covers.
pub(crate) struct Filter<'a> {
    pub(crate) query: &'a AuditQuery,
    /// Empty if any subject will do.
    pub(crate) subjects: Vec<Name>,
    /// The folded spelling of the subject, if she is a person. Every name that folds so is hers.
    pub(crate) person: Option<String>,
    /// Empty if any resource will do.
    pub(crate) resources: Vec<Name>,
    /// The groups whose own facts match as the subject's do. Their other members' do not.
    pub(crate) groups: HashSet<&'a str>,
}

impl<'a> Filter<'a> {
    pub(crate) fn new(query: &'a AuditQuery, groups: &'a [Name]) -> Self {
        Self {
            query,
            subjects: query.subject.iter().flat_map(covered).collect(),
            person: None,
            resources: query.resource.iter().flat_map(covered).collect(),
            groups: groups.iter().map(Name::as_str).collect(),
        }
    }

    fn has(&self, subjects: &[&str], resources: &[&str]) -> bool {
        let is_hers = |person: &str| subjects.iter().any(|it| fold_subject(it) == person);
        (is_among(&self.subjects, subjects) || self.person.as_deref().is_some_and(is_hers))
            && is_among(&self.resources, resources)
    }
}

/// The trail files a userset's tuples under its object, so a userset covers that too.
fn covered(wanted: &Name) -> Vec<Name> {
    let userset = User::parse_known(wanted, &|it| !it.contains('#')).ok();
    let userset = userset.filter(|user| user.relation.is_some());
    let object = userset.map(|user| name(&user.object.to_string()));
    std::iter::once(wanted).chain(&object).flat_map(Name::spellings).collect()
}

fn is_tuple_of(fact: &Fact<&str>, wanted: &TupleEffects) -> bool {
    let is_shared = || wanted.groups.as_ref().is_some_and(|it| is_shared_under(fact, it));
    fact.kind == FactKind::Tuple && (fact.action.starts_with(&wanted.label_prefix) || is_shared())
}

/// The entry and its [`weight`], if it has the filter's actor, subject and resource.
pub(crate) fn matching(linked: &ChainedRecord, filter: &Filter<'_>) -> Option<(AuditEntry, usize)> {
    let (record, api_token) = linked.parts();
    let created =
        record.request.created(linked.link.position).filter(|_| record.effective == [true]);
    let stores = filter.query.only_stores.as_deref();
    let owned = stores.map(|stores| Owned {
        stores,
        unix_ms: linked.link.unix_ms,
        created: created.as_deref(),
    });
    let visible =
        || record.request.changes.iter().filter(|op| owned.is_none_or(|it| it.has_change(op)));
    let changes = || visible().filter(|op| change_matches(op, filter));
    let tuples = filter.query.only_tuples.as_ref();
    let is_wanted = |fact: &Fact<&str>| {
        tuples.is_none_or(|tuples| is_tuple_of(fact, tuples))
            && owned.is_none_or(|it| it.has_fact(fact))
            && fact_matches(fact, filter)
    };
    let effects = || record.effects().filter(|(fact, _)| is_wanted(fact));
    let is_by =
        |it: &Name| **it == *record.request.actor || issuers(api_token()).any(|by| by == *it);
    let matches = filter.query.actor.as_ref().is_none_or(is_by)
        // A refused change may have been meant for another store of the same name.
        && (owned.is_none() || record.outcome == AuditOutcome::Applied)
        && ((owned.is_none() && filter.has(administrator(&record).as_slice(), &[]))
            || changes().next().is_some()
            || effects().next().is_some());
    if !matches {
        return None;
    }
    // A search for tuples needs the changes only for their conditions, and sends none of them.
    let has_condition = |op: &Op<'_>| matches!(op, Op::WriteTuple { condition: Some(_), .. });
    let needs_changes = tuples.is_none() || record.request.changes.iter().any(has_condition);
    let each = filter.query.changes_each.unwrap_or(usize::MAX);
    let shown = if needs_changes { each } else { 0 };
    let asked_bytes = changes().take(shown).map(weight_of_change).sum::<usize>();
    let lists_changes = asked_bytes <= CHANGES_BYTES || tuples.is_some();
    let lists_effects = !lists_changes || !record.did_as_asked();
    let is_first = filter.query.after == Some(linked.link.position.previous());
    let skipped = tuples.filter(|_| is_first).map_or(0, |it| it.skipped);
    let most = if lists_effects { tuples.map_or(shown, |it| it.most) } else { 0 };
    let (listed, effects_omitted, bytes) = list(effects().skip(skipped).take(most));
    let shown = if lists_changes { shown } else { 0 };
    let mut entry = AuditEntry {
        position: linked.link.position,
        time: time(linked.link.unix_ms),
        in_force_by: None,
        actor: name(record.request.actor),
        api_token: api_token(),
        id: record.request.id.parse().ok(),
        reason: record.request.reason.and_then(|reason| reason.parse().ok()),
        outcome: record.outcome,
        changes: changes().take(shown).map(|op| change(op, created.as_ref())).collect(),
        change_count: owned.map_or(record.request.changes.len(), |_| visible().count()),
        effects: lists_effects.then_some(listed),
        effects_omitted,
        administration: record.administration.clone(),
        hash: linked.link.hex(),
    };
    // These could tell of the rest of a request that went beyond the owner's stores.
    let is_partial = entry.change_count < record.request.changes.len().max(1);
    if owned.is_some() && (is_partial || entry.administration.is_some()) {
        entry = AuditEntry {
            id: None,
            reason: None,
            administration: None,
            hash: String::new(),
            ..entry
        };
    }
    Some((entry, bytes + asked_bytes + crate::stored::length(&record.administration)))
}

/// The effects that fit in an entry, how many do not, and the [`weight`] of the former.
fn list<'a>(effects: impl Iterator<Item = (Fact<&'a str>, bool)>) -> (Vec<Effect>, usize, usize) {
    let mut bytes = 0;
    let mut listed = Vec::new();
    let mut omitted = 0;
    for (fact, added) in effects {
        let limit = if fact.kind == FactKind::Role { ROLE_EFFECTS_BYTES } else { EFFECTS_BYTES };
        if bytes < limit {
            bytes += weight(fact.names());
            listed.push(effect((fact, added)));
        } else {
            omitted += 1;
        }
    }
    (listed, omitted, bytes)
}

/// Roughly the bytes that these names take in a reply.
fn weight<'a>(names: impl IntoIterator<Item = &'a str>) -> usize {
    names.into_iter().map(|name| escaped_length(name) + NAME_OVERHEAD).sum()
}

/// What JSON makes of `text`, which can be 6 times its length.
fn escaped_length(text: &str) -> usize {
    let length = |byte| match byte {
        b'"' | b'\\' | b'\x08' | b'\t' | b'\n' | b'\x0c' | b'\r' => 2,
        ..b' ' => r"\u0000".len(),
        _ => 1,
    };
    text.bytes().map(length).sum()
}

fn weight_of_change(op: &Op<'_>) -> usize {
    match op {
        Op::RevokeAll { subject } => weight([*subject]),
        Op::DefineRole { role, actions } => weight(actions.iter().chain([role]).copied()),
        Op::AddPeople { users } => weight(users.iter().copied()),
        Op::Source { source, op: SourceOp::Claim { store, relations, mapping } } => {
            weight(relations.iter().chain([source, store]).chain(mapping).copied())
        }
        Op::Source { source, op: SourceOp::MarkedAdvance { mark, .. } } => weight([*source, mark]),
        Op::WriteModel { definition, .. } => weight([*definition]),
        Op::WriteTuple { tuple, condition: Some((name, context)), .. } => {
            weight([tuple.store, tuple.user, tuple.relation, tuple.object, name, context])
        }
        Op::WriteTuple { tuple, .. } | Op::DeleteTuple { tuple, .. } => {
            weight([tuple.store, tuple.user, tuple.relation, tuple.object])
        }
        _ => op.fact().map_or(0, |(fact, _)| weight(fact.names())),
    }
}

fn change_matches(op: &Op<'_>, filter: &Filter<'_>) -> bool {
    match (op, op.fact()) {
        (_, Some((fact, _))) => fact_matches(&fact, filter),
        (Op::AddPeople { users }, None) => filter.has(users, &[]),
        (Op::RevokeAll { subject }, None) => filter.has(&[subject], &[]),
        (_, None) => match op.ends() {
            Some([user, object]) => {
                let fact = Fact { kind: FactKind::Tuple, from: &*user, action: "", to: &*object };
                fact_matches(&fact, filter)
            }
            None => filter.has(&[], &[]),
        },
    }
}

fn fact_matches(fact: &Fact<&str>, filter: &Filter<'_>) -> bool {
    let &Fact { kind, from, to, .. } = fact;
    let holder =
        filter.query.subject.as_deref().filter(|_| filter.groups.contains(from)).unwrap_or(from);
    match kind {
        FactKind::Grant | FactKind::Tuple | FactKind::Tombstone => filter.has(&[holder], &[to]),
        FactKind::Membership | FactKind::Suspension => filter.has(&[holder, to], &[]),
        FactKind::Person => filter.has(&[from], &[]),
        FactKind::Parent => filter.has(&[], &[from, to]),
        FactKind::Role
        | FactKind::Store
        | FactKind::Model
        | FactKind::Conditional
        | FactKind::Binding
        | FactKind::Supplied => filter.has(&[], &[]),
    }
}

fn is_among(wanted: &[Name], names: &[&str]) -> bool {
    wanted.is_empty() || wanted.iter().any(|wanted| names.contains(&wanted.as_str()))
}

fn effect((fact, added): (Fact<&str>, bool)) -> Effect {
    Effect { added, fact: fact.kind, names: fact.names().map(name).collect() }
}

/// `created` is the id that the log gave to a store or a model.
#[expect(clippy::too_many_lines, reason = "one arm for each kind of change")]
fn change(op: &Op<'_>, created: Option<&Ulid>) -> Change {
    let id = |chosen: Option<&str>| created.cloned().or(chosen.map(valid));
    match *op {
        Op::Grant { grant, expires_unix_ms } => Change::Grant {
            subject: name(grant.subject),
            action: name(grant.action),
            resource: name(grant.resource),
            expires_at: expires_unix_ms.map(time),
        },
        Op::Revoke { grant } => Change::Revoke {
            subject: name(grant.subject),
            action: name(grant.action),
            resource: name(grant.resource),
        },
        Op::RevokeAll { subject } => Change::RevokeAll { subject: name(subject) },
        Op::Suspend { subject } => Change::Suspend { subject: name(subject) },
        Op::Resume { subject } => Change::Resume { subject: name(subject) },
        Op::Join { subject, group } => Change::Join { subject: name(subject), group: name(group) },
        Op::Leave { subject, group } => {
            Change::Leave { subject: name(subject), group: name(group) }
        }
        Op::DefineRole { role, ref actions } => Change::DefineRole {
            role: name(role),
            actions: actions.iter().copied().map(name).collect(),
        },
        Op::SetParent { resource, parent } => {
            Change::SetParent { resource: name(resource), parent: name(parent) }
        }
        Op::UnsetParent { resource, parent } => {
            Change::UnsetParent { resource: name(resource), parent: name(parent) }
        }
        Op::CreateStore { name, id: chosen, allow_same_name } => {
            Change::CreateStore { name: valid(name), id: id(chosen), allow_same_name }
        }
        Op::BindGroups { store, relation } => {
            Change::BindGroups { store: valid(store), relation: relation.map(name), groups: None }
        }
        Op::Bind { store, relation, prefix } => Change::BindGroups {
            store: valid(store),
            relation: Some(name(relation)),
            groups: (prefix != ALL_GROUPS).then(|| name(prefix)),
        },
        Op::Supply { store, relation, is_supplied: true } => {
            Change::Supply { store: valid(store), relation: name(relation) }
        }
        Op::Supply { store, relation, is_supplied: false } => {
            Change::Unsupply { store: valid(store), relation: name(relation) }
        }
        Op::RollBackModel { store, model } => {
            Change::RollBackModel { store: valid(store), model: valid(model) }
        }
        Op::SetClosed { store, is_closed: true } => Change::CloseStore { store: valid(store) },
        Op::SetClosed { store, is_closed: false } => Change::OpenStore { store: valid(store) },
        Op::AddPeople { ref users } => {
            Change::AddPeople { users: users.iter().copied().map(name).collect() }
        }
        Op::Source { source, op: SourceOp::Claim { store, ref relations, mapping } } => {
            Change::ClaimSource {
                source: valid(source),
                store: valid(store),
                relations: relations.iter().copied().map(name).collect(),
                mapping: mapping.map(name),
            }
        }
        Op::Source { source, op: SourceOp::Advance { claim, lsn } } => {
            let lsn = inforce_api::Lsn(lsn);
            Change::AdvanceSource { source: valid(source), claim, lsn, mark: None }
        }
        Op::Source { source, op: SourceOp::MarkedAdvance { claim, lsn, mark } } => {
            let lsn = inforce_api::Lsn(lsn);
            Change::AdvanceSource { source: valid(source), claim, lsn, mark: Some(name(mark)) }
        }
        Op::Source { source, op: SourceOp::Drop } => Change::DropSource { source: valid(source) },
        Op::DeleteStore { store } => Change::DeleteStore { store: valid(store) },
        Op::WriteModel { store, definition, id: chosen } => Change::WriteModel {
            store: valid(store),
            definition: valid(definition),
            id: id(chosen),
        },
        Op::RetireModel { store, model } => {
            Change::RetireModel { store: valid(store), model: valid(model) }
        }
        Op::WriteTuple { .. } | Op::DeleteTuple { .. } => change_of_tuple(op),
    }
}

fn change_of_tuple(op: &Op<'_>) -> Change {
    match *op {
        Op::WriteTuple {
            tuple,
            model,
            expires_unix_ms,
            strict,
            condition,
            old_condition,
            tombstone,
        } => {
            let (store, [user, relation, object]) = spelled(tuple);
            let model = model.map(valid);
            let expires_at = expires_unix_ms.map(time);
            let condition = condition.map(|(name, context)| TupleCondition {
                name: name.to_owned(),
                context: valid(context),
            });
            Change::WriteTuple {
                store,
                user,
                relation,
                object,
                model,
                expires_at,
                strict,
                condition,
                old_condition,
                tombstone,
            }
        }
        Op::DeleteTuple { tuple, strict } => {
            let (store, [user, relation, object]) = spelled(tuple);
            Change::DeleteTuple { store, user, relation, object, strict }
        }
        _ => unreachable!("{op:?} names no tuple"),
    }
}

fn spelled(TupleKey { store, user, relation, object }: TupleKey<'_>) -> (StoreName, [Name; 3]) {
    (valid(store), [user, relation, object].map(name))
}

fn valid<T: FromStr<Err: Debug>>(text: &str) -> T {
    text.parse().expect("a request is validated before the log")
}

pub(crate) fn name(text: &str) -> Name {
    Name::new(text).expect("names are validated before the log")
}

//! The right to change only under certain resources, only certain tuples, or only certain stores.

use std::collections::HashSet;
use std::fmt::Display;

use inforce_api::{BREAK_GLASS_PREFIX, Name, Rights};
use inforce_ledger::{Edition, Ledger, Op, Request, Source, SourceOp, TupleKey};

use crate::Refusal;

/// Whether all that `request` touches was within a scope of `rights` before it, and whether it leaves
/// other people's checks quick.
pub(crate) fn check(
    request: &Request<'_>,
    rights: &Rights,
    ledger: &Ledger,
) -> Result<(), Refusal> {
    let scopes = &rights.change_under;
    let owned = Vec::from_iter(rights.own_stores.iter().filter_map(|it| ledger.store_id(it)));
    // A store that does not exist is as far out of scope as any other, so a refusal reveals nothing.
    let owns =
        |store| !owned.is_empty() && ledger.store_id(store).is_some_and(|id| owned.contains(&id));
    let mut subtree = ledger.subtree(scopes);
    let mut within = |resource| subtree.contains(resource);
    let relations = Relations::of(scopes, |it| ledger.store_id(it));
    // A precondition's outcome tells whether a grant exists.
    if let Some(index) = request.preconditions.iter().position(|it| !within(it.grant.resource)) {
        return Err(Refusal::OutOfScope(format!("precondition {index}")));
    }
    let outside = request.changes.iter().position(|change| match *change {
        // That right holds in every store too, for whichever relation it names.
        Op::Grant { grant, .. } if grant.action.starts_with(BREAK_GLASS_PREFIX) => true,
        Op::Grant { grant, .. } | Op::Revoke { grant } => !within(grant.resource),
        // Both must be within. Otherwise anyone could adopt any resource, and then grant on it.
        Op::SetParent { resource, parent } | Op::UnsetParent { resource, parent } => {
            !within(resource) || !within(parent)
        }
        // Subjects, groups and roles reach everywhere.
        Op::RevokeAll { .. }
        | Op::Suspend { .. }
        | Op::Resume { .. }
        | Op::Join { .. }
        | Op::Leave { .. }
        | Op::DefineRole { .. } => true,
        // It marks its whole relation as able to deny, for good, and so closes it to emergencies.
        Op::WriteTuple { tuple, tombstone: true, .. }
            if !owns(tuple.store) && !ledger.is_feeds_tombstone(&request.changes, tuple) =>
        {
            true
        }
        Op::WriteTuple { tuple, .. } | Op::DeleteTuple { tuple, .. } => {
            !(owns(tuple.store) || relations.contain(tuple, ledger))
                || ledger.reaches_into_directory(change)
        }
        // A model says what every tuple means.
        Op::WriteModel { store, .. }
        | Op::RetireModel { store, .. }
        | Op::RollBackModel { store, .. }
        | Op::Supply { store, .. } => !owns(store),
        // Whoever takes a source over, or ends it, must have been able to feed it.
        Op::Source { source, ref op } => {
            let may_feed = |it| may_feed(rights, it, |it| ledger.store_id(it));
            let may_claim = |store, claimed: &[&str]| {
                let id = ledger.store_id(store);
                owns(store) || id.is_some_and(|id| claimed.iter().all(|it| relations.cover(id, it)))
            };
            match (ledger.sources().get(source), op) {
                (old, SourceOp::Claim { store, relations, .. }) => {
                    !old.is_none_or(may_feed) || !may_claim(store, relations)
                }
                (old, _) => !old.is_some_and(may_feed),
            }
        }
        Op::CreateStore { .. }
        | Op::DeleteStore { .. }
        | Op::SetClosed { .. }
        | Op::AddPeople { .. }
        | Op::Bind { .. }
        | Op::BindGroups { .. } => true,
    });
    if let Some(index) = outside {
        return Err(Refusal::OutOfScope(format!("change {index}")));
    }
    ledger.check_crowding(&request.changes).map_err(needs_no_scope)?;
    ledger.check_lineage(&request.changes).map_err(needs_no_scope)?;
    ledger.check_nesting(&request.changes).map_err(needs_no_scope)?;
    ledger.check_ancestry(&request.changes).map_err(needs_no_scope)?;
    let is_judged = ledger.edition() >= Edition::Third;
    match is_judged.then(|| ledger.first_to_spread_glass(&request.changes)).flatten() {
        Some(index) => Err(Refusal::OutOfScope(format!(
            "change {index}, which would give the right to break the glass in every store,"
        ))),
        None => Ok(()),
    }
}

/// Whether `rights` allow writing every tuple of `source`. They then allow reading those too.
pub fn may_feed<'a>(
    rights: &'a Rights,
    source: &Source,
    store_id: impl Fn(&str) -> Option<&'a str>,
) -> bool {
    let relations = Relations::of(&rights.change_under, &store_id);
    rights.change
        || rights.own_stores.iter().any(|it| store_id(it) == Some(&source.store))
        || source.relations.iter().all(|it| relations.cover(&source.store, it))
}

/// The scopes that are spelled `tuples:STORE:TYPE#RELATION` or `tuples:STORE:*`, by their store's id.
struct Relations<'a>(HashSet<(&'a str, Option<(&'a str, &'a str)>)>);

impl<'a> Relations<'a> {
    fn of(scopes: &'a [Name], store_id: impl Fn(&str) -> Option<&'a str>) -> Self {
        let read = |scope: &'a Name| {
            let (store, relation) = scope.as_str().strip_prefix("tuples:")?.rsplit_once(':')?;
            let relation = if relation == "*" { None } else { Some(relation.split_once('#')?) };
            Some((store_id(store)?, relation))
        };
        Self(scopes.iter().filter_map(read).collect())
    }

    /// `relation` is spelled `type#relation`.
    fn cover(&self, store_id: &str, relation: &str) -> bool {
        self.0.contains(&(store_id, None)) || self.0.contains(&(store_id, relation.split_once('#')))
    }

    fn contain(&self, tuple: TupleKey<'_>, ledger: &Ledger) -> bool {
        let relation = tuple.object.split_once(':').map(|(kind, _)| (kind, tuple.relation));
        let store = ledger.store_id(tuple.store);
        store.is_some_and(|id| self.0.contains(&(id, None)) || self.0.contains(&(id, relation)))
    }
}

fn needs_no_scope(error: impl Display) -> Refusal {
    Refusal::Invalid(format!("{error}: that needs the right `change`, without a scope"))
}

#[cfg(test)]
mod tests {
    use inforce_ledger::Triple;

    use super::*;

    fn under(scope: &str) -> Rights {
        Rights { change_under: vec![Name::new(scope).unwrap()], ..Rights::default() }
    }

    fn judge(change: Op<'_>) -> Result<(), Refusal> {
        check(&request(vec![change]), &under("patient:17"), &Ledger::new().unwrap())
    }

    fn request(changes: Vec<Op<'_>>) -> Request<'_> {
        Request { id: "once", actor: "maria", reason: None, preconditions: Vec::new(), changes }
    }

    /// Judges the first `count` links of a chain of units, for a scope over the store.
    fn judge_chain(
        definition: &str,
        relation: &str,
        suffix: &str,
        count: usize,
    ) -> Result<(), Refusal> {
        let mut ledger = Ledger::new().unwrap();
        for (id, change) in [
            ("store", Op::CreateStore { name: "s", id: None, allow_same_name: false }),
            ("model", Op::WriteModel { store: "s", definition, id: None }),
        ] {
            let request = Request { id, ..request(vec![change]) };
            ledger.apply(ledger.position().next(), 0, &request).unwrap();
        }
        let link = |n| [format!("unit:{}{suffix}", n + 1), format!("unit:{n}")];
        let links = Vec::from_iter((0..count).map(link));
        let chain = links.iter().map(|[user, object]| Op::WriteTuple {
            tuple: TupleKey { store: "s", user, relation, object },
            model: None,
            expires_unix_ms: None,
            strict: false,
            condition: None,
            old_condition: Default::default(),
            tombstone: false,
        });
        check(&request(chain.collect()), &under(&format!("tuples:s:unit#{relation}")), &ledger)
    }

    #[test]
    fn a_scope_of_memberships_nests_no_more_groups_than_checks_collect() {
        let definition = r#"{"schema_version": "1.1", "type_definitions": [{"type": "user"}, {"type": "unit",
            "relations": {"member": {"this": {}}}, "metadata": {"relations": {"member":
                {"directly_related_user_types": [{"type": "user"}, {"type": "unit", "relation": "member"}]}}}}]}"#;
        let judge = |links| judge_chain(definition, "member", "#member", links);
        assert_eq!(judge(30), Ok(()));
        assert_eq!(judge(800), Err(needs_no_scope(inforce_ledger::LineageError::TooManyGroups)));
    }

    #[test]
    fn a_scope_of_links_builds_no_chain_that_checks_cannot_follow() {
        let definition = r#"{"schema_version": "1.1", "type_definitions": [{"type": "user"}, {"type": "unit",
            "relations": {"parent": {"this": {}}, "staff": {"union": {"child": [{"this": {}},
                {"tupleToUserset": {"tupleset": {"relation": "parent"}, "computedUserset": {"relation": "staff"}}}]}}},
            "metadata": {"relations": {"parent": {"directly_related_user_types": [{"type": "unit"}]},
                "staff": {"directly_related_user_types": [{"type": "user"}]}}}}]}"#;
        let judge = |links| judge_chain(definition, "parent", "", links);
        assert_eq!(judge(3), Ok(()));
        assert_eq!(judge(30), Err(needs_no_scope(inforce_ledger::LineageError::TooDeep)));
    }

    #[test]
    fn a_scope_takes_away_the_right_to_break_the_glass_but_does_not_give_it() {
        let grant = |action| Triple { subject: "maria", action, resource: "patient:17" };
        let give = |action| judge(Op::Grant { grant: grant(action), expires_unix_ms: None });
        assert_eq!(give("owner"), Ok(()));
        assert_eq!(give("break-glass:owner"), Err(Refusal::OutOfScope("change 0".to_owned())));
        assert_eq!(judge(Op::Revoke { grant: grant("break-glass:owner") }), Ok(()));
    }

    /// A hospital with a store, in which `nurse` includes the right through another role.
    fn hospital(more: &[Op<'_>]) -> Ledger {
        let mut ledger = Ledger::new().unwrap();
        let mut changes = vec![
            Op::DefineRole { role: "nurse", actions: vec!["read", "on-call"] },
            Op::DefineRole { role: "on-call", actions: vec!["nurse", "break-glass:emergency"] },
            Op::DefineRole { role: "clerk", actions: vec!["read"] },
            set_parent("ward/4", "hospital"),
            set_parent("bed/1", "icu"),
            set_parent("patient:19", "bed/2"),
        ];
        changes.extend(["icu", "bed/2", "bed/3", "patient:20"].map(|it| set_parent(it, "ward/4")));
        changes.extend_from_slice(more);
        let store = vec![Op::CreateStore { name: "s", id: None, allow_same_name: false }];
        for (id, changes) in [("store", store), ("facts", changes)] {
            ledger.apply(ledger.position().next(), 0, &Request { id, ..request(changes) }).unwrap();
        }
        ledger
    }

    fn set_parent<'a>(resource: &'a str, parent: &'a str) -> Op<'a> {
        Op::SetParent { resource, parent }
    }

    fn grant<'a>(action: &'a str, resource: &'a str) -> Op<'a> {
        Op::Grant { grant: Triple { subject: "maria", action, resource }, expires_unix_ms: None }
    }

    fn is_in_scope(ledger: &Ledger, changes: &[Op<'_>]) -> bool {
        let judged = check(&request(changes.to_vec()), &under("ward/4"), ledger);
        judged.inspect_err(|it| assert!(it.to_string().contains("break the glass"), "{it}")).is_ok()
    }

    #[test]
    fn a_scope_grants_no_role_that_breaks_the_glass() {
        let mut ledger = hospital(&[]);
        assert!(is_in_scope(&ledger, &[grant("clerk", "ward/4"), grant("new", "ward/4")]));
        assert!(!is_in_scope(&ledger, &[grant("clerk", "ward/4"), grant("nurse", "ward/4")]));
        ledger.judge_by(Edition::Second);
        assert!(is_in_scope(&ledger, &[grant("nurse", "ward/4")]));
    }

    #[test]
    fn a_scope_moves_no_object_to_where_somebody_more_may_break_its_glass() {
        let ledger = hospital(&[grant("nurse", "icu"), grant("nurse", "hospital")]);
        for moves in [
            &[set_parent("patient:19", "bed/1")][..],
            &[set_parent("bed/2", "icu")],
            &[set_parent("patient:20", "bed/3"), set_parent("bed/3", "icu")],
        ] {
            assert!(!is_in_scope(&ledger, moves), "{moves:?}");
        }
        assert!(is_in_scope(&ledger, &[set_parent("patient:19", "bed/3")]));
        assert!(is_in_scope(&ledger, &[set_parent("bed/3", "icu")]));
    }
}

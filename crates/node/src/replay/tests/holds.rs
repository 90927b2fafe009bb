//! What a release demands of a hold's own changes, and of single kinds of later request.

use inforce_api::{AuditPage, DEACTIVATED, Rights, RightsChange, time};
use inforce_rights::Credential;

use super::*;

/// Ana reads the chart. The restore has left out her renames to `middle` and to `berg`.
fn renamed_twice() -> (Cluster, Vec<AuditEntry>) {
    let mut old = Cluster::with_store();
    let ana = old.hire("ana");
    old.write(json!([chart("grant", "ana")]));
    let cut = old.end();
    ["middle", "berg"].iter().for_each(|it| old.provide(ana, it, true));
    old.restored_to(cut)
}

#[test]
fn a_lockout_is_carried_from_any_spelling_of_any_name_that_its_subject_has_had() {
    for op in ["suspend", "revoke_all"] {
        for name in ["ana", "middle", "MIDDLE", "user:middle"] {
            let (mut held, file) = renamed_twice();
            held.write(json!([on(op, name)]));
            held.repeat(&file);
            assert_eq!(held.demands(true), [on(op, "berg")], "{op} {name}");
            held.write(json!([on(op, "berg")]));
            assert_eq!(held.refusal(true), None);
        }
        let (mut held, file) = renamed_twice();
        held.repeat(&file);
        held.write(json!([on(op, "ana")]));
        assert_eq!(held.refusal(true), None, "its next holder's");
    }
}

#[test]
fn a_revocation_and_a_block_must_follow_a_rename_that_is_repeated_after_them() {
    let block = |user| tuple("write_tuple", user, "blocked", "doc:1");
    for [own, carried] in
        [["ana", "berg"].map(|it| chart("revoke", it)), ["user:ana", "user:berg"].map(block)]
    {
        let (mut held, file) = renamed_twice();
        held.write(json!([own]));
        held.repeat(&file);
        assert_eq!(held.demands(false), [carried]);
        assert_eq!(held.refusal(true), None);
    }
}

#[test]
fn a_name_that_is_used_again_means_each_holder_unless_the_provider_says_which() {
    let mut old = Cluster::new();
    let first = old.hire("ana");
    let cut = old.end();
    old.provide(first, "berg", true);
    let second = old.hire("ana");
    old.provide(second, "cole", true);
    let deactivation = |id| Operation::Delete(id).lock_out().unwrap();
    let after = |lock_out: &dyn Fn(&mut Cluster), parts: usize| {
        let (mut held, file) = old.restored_to(cut);
        lock_out(&mut held);
        held.repeat(&file[..parts]);
        held.demands(true)
    };
    let by_name = |it: &mut Cluster| it.write(json!([on("suspend", "ana")]));
    assert_eq!(after(&by_name, 3), ["berg", "cole"].map(|it| on("suspend", it)));
    for parts in [2, 3] {
        let lock_out = |it: &mut Cluster| {
            it.operate(&deactivation(first));
            assert!(it.replay.state.ledger.locks_out("berg"));
        };
        assert_eq!(after(&lock_out, parts), [""; 0]);
    }
    let unrepeated = after(&|it| it.operate(&deactivation(second)), 2);
    assert_eq!(unrepeated, [member("join", "ana", DEACTIVATED)], "her last rename was the mistake");
}

/// What a release that accepts doubts demands after the `own` changes of a hold, and then a `file`.
fn undone(own: Value, file: &[Value]) -> Vec<Value> {
    let old = Cluster::with_store();
    let mut held = old.restored_to(old.end()).0;
    held.write(own);
    file.iter().for_each(|it| held.send(id_of_repeat(), json!([it])));
    held.demands(true)
}

#[test]
fn a_tuple_undoes_an_offboarding_under_either_spelling() {
    let offboard = ["ana", "group/x", "user:bo", "cy"].map(|it| on("revoke_all", it));
    let file = ["user:ana", "user:bo", "group:x#member", "user:di"];
    let file = file.map(|it| tuple("write_tuple", it, "viewer", "doc:1"));
    assert_eq!(undone(json!(offboard), &file), offboard[..3]);
}

#[test]
fn a_lockout_counts_beside_other_changes_unless_its_own_request_ends_it() {
    let own = json!([on("revoke_all", "bo"), on("revoke_all", "cy"), chart("grant", "cy")]);
    assert_eq!(undone(own.clone(), &[chart("grant", "bo")]), [on("revoke_all", "bo")]);
    let mut alike = own.as_array().unwrap().clone();
    alike.push(chart("grant", "bo"));
    assert_eq!(undone(own.clone(), &alike), [on("revoke_all", "bo")]);
    assert_eq!(undone(own, &[member("join", "cy", "staff")]), [member("leave", "cy", "staff")]);
}

#[test]
fn a_file_may_end_its_own_lockouts_and_the_provider_its_own() {
    let file = [on("suspend", "ana"), on("resume", "ana")];
    assert_eq!(undone(json!([on("suspend", "bo")]), &file), [""; 0]);

    let mut old = Cluster::new();
    let bo = old.hire("bo");
    let mut held = old.restored_to(old.end()).0;
    [false, true].iter().for_each(|&it| held.provide(bo, "bo", it));
    assert_eq!(held.refusal(true), None);
}

#[test]
fn a_deactivation_is_undone_under_any_spelling() {
    let mut old = Cluster::new();
    let ana = old.hire("Ana");
    old.provide(ana, "Ana", false);
    let mut held = old.restored_to(old.end()).0;
    let own = member("join", "ana", DEACTIVATED);
    held.write(json!([on("suspend", DEACTIVATED), own]));
    held.send(id_of_repeat(), json!([member("leave", "Ana", DEACTIVATED)]));
    assert_eq!(held.demands(true), std::slice::from_ref(&own));
    held.write(json!([own]));
    assert_eq!(held.refusal(true), None);
}

#[test]
fn root_may_take_back_its_own_revocation_and_a_file_may_not() {
    let mut old = Cluster::new();
    old.write(json!([chart("grant", "ana"), chart("grant", "bo")]));
    let mut held = old.restored_to(old.end()).0;
    held.write(json!([chart("revoke", "ana"), chart("revoke", "bo")]));
    held.write(json!([chart("grant", "ana")]));
    held.send(id_of_repeat(), json!([chart("grant", "bo")]));
    assert_eq!(held.demands(false), [chart("revoke", "bo")]);
}

#[test]
fn a_change_to_a_store_is_owed_until_it_is_repeated() {
    let users = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}]});
    for (change, op) in [
        (json!({"op": "delete_store", "store": "docs"}), "delete_store"),
        (json!({"op": "write_model", "store": "docs", "definition": users}), "write_model"),
        (json!({"op": "bind_groups", "store": "docs", "relation": "member"}), "bind_groups"),
        (json!({"op": "supply", "store": "docs", "relation": "user#delegate"}), "supply"),
    ] {
        let mut old = Cluster::with_store();
        let cut = old.end();
        old.write(json!([change]));
        let (mut held, file) = old.restored_to(cut);
        assert!(held.refusal(false).is_some_and(|it| it.contains(op)), "{op}");
        held.repeat(&file);
        assert_eq!(held.refusal(false), None);
    }
}

#[test]
fn an_undo_owes_nothing_to_its_mistake_but_all_to_a_later_request() {
    let mut old = Cluster::with_store();
    let mora = old.hire("mora");
    let delegate = |op, object| tuple(op, "user:sam", "delegate", object);
    old.write(json!([chart("grant", "mora"), delegate("write_tuple", "user:mora")]));
    let lockout = old.end();
    old.write(json!([chart("revoke", "mora"), on("suspend", "mora")]));
    let rename = old.end();
    old.provide(mora, "wrong", true);
    old.write(json!([delegate("delete_tuple", "user:wrong")]));

    assert_eq!(old.restored_without(lockout).refusal(false), None);
    let demands = old.restored_without(rename).demands(false);
    assert_eq!(Vec::from_iter(demands.iter().map(|it| &it["object"])), ["user:mora"]);
}

#[test]
fn a_suspension_is_owed_although_an_earlier_one_has_been_repeated() {
    let mut old = Cluster::new();
    old.write(json!([chart("grant", "ana")]));
    let cut = old.end();
    ["suspend", "resume", "suspend"].iter().for_each(|it| old.write(json!([on(it, "ana")])));
    let (mut held, file) = old.restored_to(cut);
    held.repeat(&file[..2]);
    assert_eq!(held.demands(false), [on("suspend", "ana")]);
}

#[test]
fn the_revocation_of_a_replaced_token_is_owed_to_its_successor() {
    let omar = || Name::new("omar").unwrap();
    let act = |cluster: &mut Cluster, token: Option<Position>, action| {
        let holder = |id| Actor { name: omar(), credential: Credential::Token(id) };
        let act = Act::new(token.map_or_else(Actor::root, holder), action, None);
        let act = Act { secret_hash: Some([0; 32]), ..act };
        cluster.append(Command::Act(act.into(), InForceStamp::default(), None).encode());
        cluster.replay.history().position()
    };
    let issue =
        || Administration::IssueToken { name: omar(), expires_at: time(*NOW_MS + 3_600_000) };
    let mut old = Cluster::new();
    let rights = Rights { operate: true, ..Rights::default() };
    let appointment = RightsChange::Appoint { name: omar(), rights, directory: None };
    act(&mut old, None, Administration::Rights(appointment));
    let leaked = act(&mut old, None, issue());
    let successor = act(&mut old, Some(leaked), issue());
    let revoke = || Administration::Rights(RightsChange::RevokeToken { name: omar(), id: leaked });
    act(&mut old, Some(successor), revoke());
    let cut = old.end();
    act(&mut old, None, revoke());

    let mut held = old.restored_to(cut).0;
    let tokens = held.replay.state.administrators.tokens_of(&omar());
    assert_eq!(Vec::from_iter(tokens.iter().map(|it| it.id)), [successor]);
    assert!(held.refusal(false).is_some_and(|it| it.contains("the revocation of token")));
    act(&mut held, None, revoke());
    assert_eq!(held.refusal(false), None);
}

/// Each search may have to read a segment. The trail has the positions up to 5,000 that follow `lost`.
#[test]
fn a_long_hold_takes_few_searches_and_needs_nothing_from_before_its_restore() {
    let entry = |position: u64| -> AuditEntry {
        let restore = (position == 1_001).then_some(Administration::Restore {});
        let entry = json!({"position": position, "time": "2030-01-01T00:00:00Z", "actor": "root",
            "administration": restore, "outcome": "applied", "changes": [], "change_count": 0, "hash": ""});
        serde_json::from_value(entry).unwrap()
    };
    let mut state = State::empty().unwrap();
    state.mode.held = true;
    state.source = Some(Source { position: Position(1_000), ..Source::default() }.into());
    for (lost, is_readable) in [(0, true), (1_000, true), (1_001, false)] {
        let mut searches = 0;
        let findings = Review::of(&state).findings(|query| {
            searches += 1;
            let end = query.after.map_or(5_001, |it| it.0);
            let first = end.saturating_sub(query.limit.get() as u64).max(1);
            let page = || AuditPage {
                entries: (first..end).rev().map(entry).collect(),
                subjects: Vec::new(),
                resources: Vec::new(),
                next: Some(Position(first)),
            };
            (first > lost).then(page).ok_or(())
        });
        assert_eq!(findings.is_ok(), is_readable);
        assert!(searches <= 30, "{searches} searches");
    }
}

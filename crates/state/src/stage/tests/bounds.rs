//! Fuel, searches that are done off the log, and the limits of the index.

mod skips;

use super::*;

/// `ana` is directly in so many `groups`, and somebody else is suspended.
fn with_groups(groups: u32) -> Leader {
    let mut leader = Leader::new();
    leader.given((0..groups).map(|n| join("ana", n)).chain([of("suspend", "firm")]));
    leader.longest_delta = 0;
    leader
}

/// Runs out of fuel, and gives the job.
fn job_for(leader: &mut Leader, entry: Bytes) -> Job {
    let before = leader.contents();
    assert!(leader.log(&command::fueled(MAX_FUEL, &entry)).is_empty());
    assert!(leader.work == u64::from(MAX_FUEL) && leader.contents() == before);
    Job::new(entry, 0)
}

#[test]
fn an_offboarding_reads_no_more_on_the_log_however_many_groups_its_subject_is_in() {
    for is_in_firm in [false, true] {
        let mut leader = with_groups(100_000);
        leader.given(is_in_firm.then(|| join(99_999, "firm")));
        let mut job = job_for(&mut leader, write([of("revoke_all", "ana")]));
        let entry = leader.prepare(&mut job);
        assert!(!leader.state.has_open_stage() && entry.len() < 200, "its search took a stage");
        assert_eq!(reply(&leader.log(&entry)), APPLIED);
        assert!(!leader.state.ledger.is_member("ana", "7") && leader.longest_delta < 10);
        assert_eq!(leader.state.ledger.is_suspended("ana"), is_in_firm);
    }
}

/// Were the search done again, it would find the membership of the firm.
#[test]
fn the_log_takes_the_result_of_a_search_and_does_not_search() {
    let mut leader = with_groups(60_000);
    let mut job = job_for(&mut leader, write([of("revoke_all", "ana")]));
    let entry = leader.prepare(&mut job);
    let guards = leader.state.guards.clone();
    leader.given([join(7, "firm")]);
    leader.state.guards = guards;
    assert_eq!(reply(&leader.log(&entry)), APPLIED);
    assert!(!leader.state.ledger.is_suspended("ana"));
}

#[test]
fn a_search_is_done_again_if_a_write_or_a_commit_has_spoilt_it() {
    for is_staged in [false, true] {
        let mut leader = with_groups(60_000);
        let mut job = job_for(&mut leader, write([of("revoke_all", "ana")]));
        let entry = leader.prepare(&mut job);
        let spoiler = write([join(7, "firm")]);
        assert_eq!(
            if is_staged { leader.run(spoiler) } else { reply(&leader.log(&spoiler)) },
            APPLIED
        );
        assert!(leader.log(&entry).is_empty());
        assert_eq!(leader.finish(&mut job), APPLIED);
        assert!(leader.state.ledger.is_suspended("ana"), "an offboarding ended a lock-out");
    }
}

#[test]
fn a_providers_deletion_gives_up_a_long_search_and_suspends_its_user() {
    let mut leader = Leader::new();
    let (ana, hiring) = hire("ana");
    assert!(is_done(&leader.log(&leader.provision(&hiring))));
    leader.given((0..100_000).map(|n| join("ana", n)));
    let deletion = leader.provision(&Operation::Delete(ana));
    assert!(leader.log(&command::fueled(1_000, &deletion)).is_empty());
    assert!(is_done(&leader.log(&command::fueled(MAX_FUEL, &deletion))));
    assert!(!leader.state.ledger.is_member("ana", "7") && leader.state.ledger.is_suspended("ana"));
}

#[test]
fn a_short_request_that_comes_to_many_edges_is_staged() {
    let mut leader = Leader::new();
    let actions = Vec::from_iter((0..9_999).map(|n: u32| n.to_string()).chain(["read".into()]));
    let role = |actions: &[String]| json!({"op": "define_role", "role": "all", "actions": actions});
    let grant = json!({"op": "grant", "subject": "ana", "action": "all", "resource": "ward"});
    leader.given([role(&actions), grant]);
    leader.longest_delta = 0;
    let mut job = job_for(&mut leader, write([role(&actions[..1])]));
    assert!(leader.allows("ana"));
    assert_eq!(leader.finish(&mut job), APPLIED);
    leader.sweep();
    assert!(!leader.allows("ana") && leader.longest_delta <= 4_200);
}

#[test]
fn a_burst_of_plain_revocations_is_one_entry_unless_its_scope_is_costly() {
    let revocations = |count| (0..count).map(|n: u32| on_ward("revoke", n));
    let mut leader = Leader::new();
    leader.given(grants(0..25_001));
    for entry in
        [write(revocations(25_001)), write(revocations(20_000).chain([of("revoke_all", 7)]))]
    {
        assert!(matches!(Job::new(entry, 0).next(|| &leader.state), Next::Stage));
    }
    let mut job = Job::new(write(revocations(25_000)), 0);
    assert_eq!(reply(&leader.step(&mut job).expect("it was staged")), APPLIED);
    assert!(!leader.allows(24_999) && leader.allows(25_000));
    assert!(leader.next_of(&mut job).is_none() && !leader.state.needs_sweep());

    let maria = leader.appoint("maria", json!({"change_under": ["70000"]}));
    let name = |n: u32| if n == 0 { "ward".to_owned() } else { n.to_string() };
    let link = |n| json!({"op": "set_parent", "resource": name(n), "parent": name(n + 1)});
    leader.given(
        (0..70_000).flat_map(|n| {
            [link(n), json!({"op": "set_parent", "resource": name(n), "parent": "!"})]
        }),
    );
    let changes = Vec::from_iter((23_000..25_001).map(|n| on_ward("revoke", n)));
    let mut job = Job::new(write_as(&maria, json!({"changes": changes})), 0);
    assert!(leader.step(&mut job).is_none() && leader.allows(25_000), "its search had no bound");
    assert_eq!(leader.finish(&mut job), APPLIED);
    assert!(!leader.allows(25_000));
}

/// Whether a logged entry applies depends on these. If one changes after a release, that needs a new
/// edition.
#[test]
fn each_kind_of_request_takes_the_fuel_that_it_did_when_entries_were_written() {
    let mut leader = Leader::new();
    let maria = leader.appoint("maria", json!({"change_under": ["wing"]}));
    let parent =
        |resource, parent| json!({"op": "set_parent", "resource": resource, "parent": parent});
    leader.given([parent("ward", "wing"), parent("floor", "wing"), parent("bed", "ward")]);
    leader.given([
        join("ana", "team"),
        join("bo", "team"),
        join("team", "staff"),
        of("suspend", "firm"),
    ]);
    let entries = [
        write([on_ward("grant", "ana")]),
        write([of("suspend", "cy")]),
        write([json!({"op": "leave", "subject": "bo", "group": "team"})]),
        write([of("revoke_all", "ana")]),
        write_as(&maria, json!({"changes": [on_ward("grant", "di")]})),
        write_as(&maria, json!({"changes": [parent("ward", "floor")]})),
    ];
    let spent = entries.map(|entry| {
        assert_eq!(reply(&leader.log(&command::fueled(MAX_FUEL, &entry))), APPLIED);
        leader.work
    });
    assert_eq!(spent, [15, 15, 21, 29, 16, 32]);
}

#[test]
fn the_last_ids_and_bytes_are_kept_for_lock_outs_and_then_for_nobody() {
    // Each grant brings a name, of about 60 bytes.
    for most in [[(10, u64::MAX), (12, u64::MAX)], [(u32::MAX, 700), (u32::MAX, 800)]] {
        let mut leader = Leader::new();
        leader.state.ledger.limit_room(most);
        let mut fill = |op: &dyn Fn(u32) -> Value| {
            let mut replies = (0..20).map(|n| reply(&leader.log(&write([op(n)]))));
            let applied = replies.position(|it| matches!(it, Err(Refusal::NoRoom(_))));
            applied.expect("nothing was refused")
        };
        assert!(fill(&|n| on_ward("grant", n)) >= 10);
        assert!(fill(&|n| of("suspend", 100 + n)) >= 1);
        assert!(matches!(leader.run(write([on_ward("grant", "ana")])), Err(Refusal::NoRoom(_))));
        let hiring = leader.log(&leader.provision(&hire("ana").1));
        assert!(matches!(
            postcard::from_bytes::<Answer>(&hiring).unwrap(),
            Err(Refusal::NoRoom(_))
        ));
        leader.given((0..9).map(|n| on_ward("revoke", n)));
        leader.given([on_ward("grant", "ana")]);
    }
}

#[test]
#[should_panic(expected = "assignments for each cache")]
fn known_issue_a_very_large_model_is_one_entry() {
    let mut leader = Leader::new();
    leader.given([json!({"op": "create_store", "name": "docs"})]);
    let mut types = Vec::from_iter((0..10).map(|n| json!({"type": format!("u{n}")})));
    let each = |it: Value| Value::from_iter((0..1_000).map(|n| (format!("r{n}"), it.clone())));
    let metadata = json!({"relations": each(json!({"directly_related_user_types": types}))});
    types
        .push(json!({"type": "doc", "relations": each(json!({"this": {}})), "metadata": metadata}));
    let model = json!({"schema_version": "1.1", "type_definitions": types});
    let entry = write([json!({"op": "write_model", "store": "docs", "definition": model})]);
    assert_eq!(leader.run(entry), APPLIED);
    assert!(leader.longest_delta <= 4_200, "{} assignments for each cache", leader.longest_delta);
}

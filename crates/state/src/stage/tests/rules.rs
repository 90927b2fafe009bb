//! Rules G1 to G6, and what else must be as it is for a request of one entry.

use super::*;

/// Some of everything. Each of `rich` and `busy` holds more than an entry removes one by one.
fn furnished() -> Leader {
    let mut leader = Leader::new();
    let chart = |subject, n: u32| json!({"op": "grant", "subject": subject, "action": "read", "resource": n.to_string()});
    leader.given(grants(0..3_000).chain((0..3_000).map(|n| chart("rich", n))));
    leader.given((0..3_000).flat_map(|n| [join("busy", format!("team-{n}")), join(n, "staff")]));
    leader.given([of("suspend", "team-7"), expiring(on_ward("grant", 2_999), 1)]);
    leader.longest_delta = 0;
    leader
}

fn expiring(mut grant: Value, year: u32) -> Value {
    grant["expires_at"] = format!("204{year}-01-01T00:00:00Z").into();
    grant
}

fn mixed() -> Bytes {
    let changes = (0..1_000).map(|n| of("revoke_all", n));
    let changes = changes.chain((1_000..2_000).map(|n| on_ward("revoke", n)));
    let changes = changes.chain(grants(2_900..9_000).map(|it| expiring(it, 2)));
    let last = [of("revoke_all", "rich"), of("revoke_all", "busy"), on_ward("grant", "rich")];
    write(changes.chain(last).chain([on_ward("revoke", "nobody"), of("suspend", 8_000)]))
}

#[test]
fn a_staged_request_changes_nothing_until_it_does_just_what_one_entry_would() {
    let [mut whole, mut leader] = [(); 2].map(|()| furnished());
    let entry = mixed();
    let before = leader.contents();
    assert_eq!(reply(&whole.log(&entry)), APPLIED);
    let mut job = Job::new(entry, 0);
    let mut entries = 0;
    while leader.step(&mut job).is_none() {
        assert!(leader.contents() == before, "entry {entries} was seen");
        assert!(!leader.state.ledger.knows_subject("8999"));
        entries += 1;
        if entries == 12 {
            leader.restart(None);
        }
    }
    assert!(entries > 12);
    assert!(leader.contents().0 == whole.contents().0 && leader.audited == whole.audited);
    assert!(leader.state.ledger.locks_out("busy"), "an offboarding ended a lock-out");
    assert!(leader.longest_delta <= 4_000, "an entry had {} assignments", leader.longest_delta);
    leader.restart(None);
    [&mut whole, &mut leader].into_iter().for_each(Leader::sweep);
    assert!(leader.contents() == whole.contents());
    assert!(leader.next_of(&mut job).is_none());
}

#[test]
fn a_stage_that_loses_its_leader_or_a_piece_leaves_no_trace() {
    type Loss = fn(&mut Leader, &mut Job);
    let losses: [Loss; 4] = [
        |leader, _| _ = leader.log_body(Body::Blank),
        |leader, _| _ = leader.log(&crate::stage::abort()),
        |leader, _| leader.restart(Some(Founding { id: 7, generation: 7, nodes: Vec::new() })),
        |leader, job| {
            leader.next_of(job);
            while leader.state.has_open_stage() {
                assert!(leader.step(job).is_none(), "it was committed without a piece");
            }
        },
    ];
    for lose in losses {
        let mut leader = furnished();
        let before = leader.contents();
        let mut job = Job::new(mixed(), 0);
        (0..13).for_each(|_| assert!(leader.step(&mut job).is_none()));
        assert!(leader.state.has_open_stage() && leader.longest_delta > 0);
        lose(&mut leader, &mut job);
        assert!(!leader.state.has_open_stage() && leader.contents() == before);
        leader.sweep();
        assert!(leader.contents() == before);
        assert_eq!(leader.finish(&mut job), APPLIED);
        assert!(leader.allows(8_999));
    }
}

#[test]
fn a_piece_that_comes_twice_counts_once() {
    let mut leader = Leader::new();
    let mut job = Job::new(write(grants(0..9_000)), 0);
    while let Some((entry, false)) = leader.next_of(&mut job) {
        (0..2).for_each(|_| _ = leader.log(&entry));
    }
    assert!(leader.state.has_open_stage());
}

#[test]
fn g1_a_staged_change_wins_over_a_write_before_its_commit() {
    let mut leader = Leader::new();
    leader.given([on_ward("grant", "ana"), of("suspend", "known"), join("bo", "staff")]);
    let entry = write([on_ward("grant", "ana"), on_ward("revoke", "bo"), on_ward("revoke", "cy")]);
    let decided = leader.passed_by(entry, |leader| {
        leader.given([on_ward("revoke", "ana"), on_ward("grant", "bo")]);
        assert_eq!(["ana", "bo"].map(|it| leader.allows(it)), [false, true]);
    });
    // The plan had read neither.
    assert_eq!(reply(&decided), APPLIED);
    assert_eq!(["ana", "bo"].map(|it| leader.allows(it)), [true, false]);
    assert_eq!(leader.audited.last().unwrap().0, [true, true, false]);

    let mut job =
        leader.overtaken(write([on_ward("revoke", "cy")]), |it| it.given([on_ward("grant", "cy")]));
    assert_eq!(leader.finish(&mut job), APPLIED);
    assert!(!leader.allows("cy"), "a name that the plan lacked kept its grant");
}

#[test]
fn g2_only_what_a_write_has_spoilt_is_staged_again() {
    let mut leader = furnished();
    let entry = write((0..3_000).map(|n| of("revoke_all", n)));
    let mut job = leader.overtaken(entry, |leader| {
        leader.given([join(5, "porters"), on_ward("grant", "porters"), join(6, "team-7")]);
    });
    leader.longest_delta = 0;
    assert_eq!(leader.finish(&mut job), APPLIED);
    assert!(!leader.allows(5) && leader.state.ledger.is_suspended("6"));
    assert_eq!(leader.longest_delta, 3, "2 memberships and a suspension differ");
}

#[test]
fn g2_a_step_that_a_new_plan_lacks_is_taken_back() {
    let mut leader = furnished();
    leader.given([join("ana", "team-7")]);
    let mut job =
        leader.overtaken(write([of("revoke_all", "ana")]), |it| it.given([of("resume", "team-7")]));
    assert_eq!(leader.finish(&mut job), APPLIED);
    assert!(!leader.state.ledger.is_suspended("ana"));
}

#[test]
fn g2_a_set_that_a_lock_out_has_ended_is_staged_again() {
    let mut leader = furnished();
    let mut job = leader
        .overtaken(write([on_ward("grant", "rich")]), |it| it.given([of("revoke_all", "rich")]));
    assert_eq!(leader.finish(&mut job), APPLIED);
    leader.sweep();
    assert!(leader.allows("rich"));
}

#[test]
fn g2_a_safeguard_judges_the_state_just_before_the_commit() {
    let mut leader = Leader::new();
    leader.given([join("ana", "agency")]);
    let leave = json!({"op": "leave", "subject": "ana", "group": "agency"});
    let mut job = leader.overtaken(write([leave]), |it| it.given([of("suspend", "agency")]));
    assert_eq!(leader.finish(&mut job), refused(Hazard::LiftsLockout, 0));

    let mut job = leader.overtaken(write([join("ana", "bo")]), |leader| {
        assert!(is_done(&leader.log(&leader.provision(&hire("bo").1))));
    });
    assert_eq!(leader.finish(&mut job), refused(Hazard::NotAGroup, 0));
    let mut job = leader.overtaken(write([join("ana", "cy")]), |leader| {
        assert!(is_done(&leader.log(&leader.provision(&hire("cy").1))));
    });
    assert_eq!(leader.finish(&mut job), refused(Hazard::NotAGroup, 0));
}

#[test]
fn g3_each_change_sees_those_before_it_however_many_pieces_lie_between() {
    let mut leader = Leader::new();
    let first = [on_ward("grant", "ana"), of("revoke_all", "bo")];
    let last = [of("revoke_all", "ana"), on_ward("grant", "bo")];
    assert_eq!(leader.run(write(first.into_iter().chain(grants(0..9_000)).chain(last))), APPLIED);
    assert_eq!(["ana", "bo"].map(|it| leader.allows(it)), [false, true]);
    assert!(!leader.state.ledger.knows_subject("ana"));
}

#[test]
fn g4_preconditions_rights_and_keys_are_judged_at_the_commit() {
    let mut leader = Leader::new();
    let absent =
        json!({"must": "not_exist", "subject": "bo", "action": "read", "resource": "ward"});
    let request = json!({"preconditions": [absent], "changes": [on_ward("grant", "ana")]});
    let decided = leader
        .passed_by(write_as(&Actor::root(), request), |it| it.given([on_ward("grant", "bo")]));
    assert_eq!(reply(&decided), Ok(Outcome::PreconditionFailed { index: 0 }));

    let maria = leader.appoint("maria", json!({"change": true}));
    let entry = || write_as(&maria, json!({"changes": [on_ward("grant", "ana")]}));
    let mut job = leader.overtaken(entry(), |it| it.given([of("suspend", "maria")]));
    assert_eq!(leader.finish(&mut job), Err(Refusal::LockedOut("maria".into())));
    leader.given([of("resume", "maria")]);
    let mut job =
        leader.overtaken(entry(), |it| _ = it.appoint("maria", json!({"change_under": ["attic"]})));
    assert!(matches!(leader.finish(&mut job), Err(Refusal::OutOfScope(_))));
    leader.appoint("maria", json!({"change": true}));
    let commit = leader.prepare(&mut Job::with_stage(entry(), 0));
    leader.now_ms += 60_000;
    assert_eq!(reply(&leader.log(&commit)), Err(Refusal::BadToken));
    assert!(!leader.allows("ana"));

    let entry = write([on_ward("grant", "ana")]);
    let first = std::cell::Cell::new(None);
    let decided = leader.passed_by(entry.clone(), |leader| {
        leader.log(&entry);
        first.set(Some(leader.state.ledger.position()));
        leader.given([on_ward("revoke", "ana")]);
    });
    let repeated = Ok(Outcome::Repeated { first: first.get().unwrap() });
    assert_eq!([reply(&decided), leader.run(entry)], [repeated.clone(), repeated]);
    assert!(!leader.allows("ana"));
}

#[test]
fn g5_a_write_after_the_commit_stands_and_the_next_stage_waits_for_the_sweep() {
    let mut leader = Leader::new();
    leader.given([on_ward("grant", "bo")]);
    let entry = write([on_ward("grant", "ana"), on_ward("revoke", "bo"), on_ward("grant", "cy")]);
    assert_eq!(leader.finish(&mut Job::with_stage(entry, 0)), APPLIED);
    leader.given([on_ward("revoke", "ana"), on_ward("grant", "bo")]);
    let open = crate::stage::StageCommand::Open { id: 9, bytes: 1, sender: None };
    leader.log(&Command::Stage(open).encode());
    assert!(!leader.state.has_open_stage());
    let answers = |leader: &Leader| ["ana", "bo", "cy"].map(|it| leader.allows(it));
    assert_eq!(answers(&leader), [false, true, true]);
    leader.sweep();
    assert_eq!(answers(&leader), [false, true, true]);
}

#[test]
fn g6_a_writer_who_keeps_undoing_a_removal_waits_and_no_removal_does() {
    // The first is about the request's own subject, and the second about a group above it.
    for toggles in [
        [on_ward("grant", "ana"), on_ward("revoke", "ana")],
        [of("suspend", "staff"), of("resume", "staff")],
    ] {
        let mut leader = Leader::new();
        leader.given([join("ana", "staff")]);
        let mut job = Job::with_stage(write([of("revoke_all", "ana")]), 0);
        let mut toggles = toggles.into_iter().cycle().peekable();
        let mut has_waited = false;
        let finished = (0..100).find_map(|_| {
            let (entry, _) = leader.next_of(&mut job).unwrap();
            let small = command::fueled(MAX_FUEL, &write(toggles.peek().cloned()));
            if job.hold().is_some_and(|it| it.holds_back(&small)) {
                has_waited = true;
            } else {
                leader.given(toggles.next());
            }
            for removal in [of("suspend", "ana"), of("revoke_all", "ana"), on_ward("revoke", "ana")]
            {
                assert!(!job.hold().is_some_and(|it| it.holds_back(&write([removal]))));
            }
            Some(leader.log(&entry)).filter(|it| !it.is_empty())
        });
        assert_eq!((reply(&finished.expect("it starves")), has_waited), (APPLIED, true));
    }
}

#[test]
fn g6_a_stores_end_waits_only_for_a_plan_that_it_would_spoil() {
    let deletion = write([json!({"op": "delete_store", "store": "docs"})]);
    let removals = [(of("revoke_all", "ana"), true), (on_ward("revoke", "ana"), false)];
    for (removal, waits) in removals {
        let mut leader = Leader::new();
        leader.given([on_ward("grant", "ana")]);
        let mut job = Job::with_stage(write([removal, on_ward("revoke", "bo")]), 0);
        let last = leader.prepare(&mut job);
        leader.given([on_ward("grant", "bo")]);
        assert!(leader.log(&last).is_empty(), "the plan is spoilt");
        leader.prepare(&mut job);
        assert_eq!(job.hold().unwrap().holds_back(&deletion), waits);
    }
}

#[test]
fn a_name_that_only_a_stage_has_is_unknown_until_somebody_uses_it() {
    let mut leader = Leader::new();
    let lock_out = |name| {
        write_as(
            &Actor::root(),
            json!({"refuse": ["unknown_subject"], "changes": [of("suspend", name)]}),
        )
    };
    let decided =
        leader.passed_by(write([on_ward("grant", "ana"), on_ward("grant", "bo")]), |leader| {
            assert_eq!(reply(&leader.log(&lock_out("ana"))), refused(Hazard::UnknownSubject, 0));
            leader.given([join("bo", "staff")]);
            assert_eq!(reply(&leader.log(&lock_out("bo"))), APPLIED);
        });
    assert_eq!(reply(&decided), APPLIED);
    assert_eq!(["ana", "bo"].map(|it| leader.allows(it)), [true, false]);
}

#[test]
fn a_scope_pays_for_a_staged_request_as_for_one_entry() {
    let [whole, staged] = [false, true].map(|is_staged| {
        let mut leader = Leader::new();
        let maria = leader.appoint("maria", json!({"change_under": ["ward"]}));
        [grants(0..9_000).collect::<Vec<_>>(), (0..6_000).map(|n| on_ward("revoke", n)).collect()]
            .map(|changes| {
                let entry = write_as(&maria, json!({"changes": changes}));
                assert_eq!(
                    if is_staged { leader.run(entry) } else { reply(&leader.log(&entry)) },
                    APPLIED
                );
                let allowance = crate::accounts::Allowance::daily(1);
                leader.state.accounts.of("maria").stored.at(leader.now_ms, allowance)
            })
    });
    assert!(whole == staged && whole[0] > whole[1] && whole[1] > 0, "{whole:?} and {staged:?}");
}

#[test]
fn an_offboarding_spares_the_first_deactivation_that_there_has_ever_been() {
    let mut leader = Leader::new();
    let entry = write([join("ana", inforce_api::DEACTIVATED), of("revoke_all", "ana")]);
    assert_eq!(leader.run(entry), APPLIED);
    assert!(leader.state.ledger.is_deactivated("ana"));
}

#[test]
fn g2_a_guard_that_comes_again_after_it_was_met_lets_no_commit_through() {
    let mut leader = Leader::new();
    let mut job = Job::with_stage(write([of("revoke_all", "ana")]), 0);
    let mut guard = Bytes::new();
    let commit = loop {
        match leader.next_of(&mut job).unwrap() {
            (entry, true) => break entry,
            (entry, false) => guard = entry,
        }
        leader.log(&guard);
    };
    leader.given([on_ward("grant", "ana")]);
    assert!(leader.state.guards.is_empty());
    leader.log(&guard);
    assert!(!leader.state.guards.is_empty() && leader.log(&commit).is_empty());
}

#[test]
fn a_guard_whose_job_has_gone_is_dropped() {
    let mut leader = Leader::new();
    leader.prepare(&mut Job::new(write([of("revoke_all", "ana")]), 0));
    for second in 0..31 {
        assert!(!leader.state.guards.is_empty());
        leader.now_ms += 1_000;
        leader.given([on_ward("grant", second)]);
    }
    assert!(leader.state.guards.is_empty());
}

#[test]
fn g2_a_removal_spoils_an_offboarding_only_if_it_ends_a_lock_out_that_was_to_be_kept() {
    let leave = |subject, group| json!({"op": "leave", "subject": subject, "group": group});
    for [member, group] in [["ana", "agency"], ["agency", "firm"]] {
        let mut leader = Leader::new();
        leader.given([join("ana", "agency"), join("agency", "firm"), of("suspend", "firm")]);
        leader.given([join("bo", "team"), join("team", "staff")]);
        let harmless = [leave("bo", "team"), leave("team", "staff")];
        leader.passed_by(write([of("revoke_all", "bo")]), |it| it.given(harmless));
        let mut job = leader.overtaken(write([of("revoke_all", "ana")]), |it| {
            _ = it.log(&write_as(
                &Actor::root(),
                json!({"waive": ["lifts_lockout"], "changes": [leave(member, group)]}),
            ))
        });
        assert_eq!(leader.finish(&mut job), APPLIED);
        assert!(!leader.state.ledger.is_suspended("ana"));
    }
}

#[test]
fn g6_a_write_waits_for_one_plan_at_a_time() {
    let mut leader = Leader::new();
    let mut job = Job::with_stage(write([of("revoke_all", "ana")]), 0);
    let yields = (0..10).map(|nth| {
        let commit = leader.prepare(&mut job);
        assert_eq!(job.hold().is_some(), nth > 0);
        leader.given([join("ana", nth)]);
        assert!(leader.log(&commit).is_empty());
        matches!(job.next(|| &leader.state), Next::Yield) && job.hold().is_none()
    });
    assert_eq!(Vec::from_iter(yields.map(u8::from)), [0, 1, 1, 1, 1, 1, 1, 1, 1, 1]);
}

#[test]
fn g6_a_spoilt_request_of_modest_size_is_one_entry_before_anybody_waits() {
    let mut leader = Leader::new();
    let mut job = Job::new(write(grants(0..3_999).chain([of("revoke_all", "ana")])), 0);
    let last = leader.prepare(&mut job);
    leader.given([on_ward("grant", "ana")]);
    assert!(leader.log(&last).is_empty());
    assert_eq!(reply(&leader.step(&mut job).unwrap()), APPLIED);
    assert!(leader.work > 0 && leader.allows(7) && !leader.allows("ana"));
    while let Some((entry, _)) = leader.next_of(&mut job) {
        leader.log(&entry);
    }
    assert!(leader.state.staging.is_none());
}

#[test]
fn a_name_is_unknown_from_when_its_last_fact_goes_although_a_stage_or_the_sweep_keeps_it() {
    let is_known = |leader: &mut Leader, name: &str| {
        let request = json!({"refuse": ["unknown_subject"], "changes": [of("suspend", name)]});
        let outcome = reply(&leader.log(&write_as(&Actor::root(), request)));
        assert!([APPLIED, refused(Hazard::UnknownSubject, 0)].contains(&outcome));
        outcome == APPLIED
    };
    let mut leader = furnished();
    leader.given([on_ward("grant", "typo"), on_ward("grant", "leaver"), join("ana", "night")]);
    leader.passed_by(write([on_ward("revoke", "leaver")]), |leader| {
        leader.given([on_ward("revoke", "typo")]);
        assert_eq!(["typo", "ana", "staff"].map(|it| is_known(leader, it)), [false, true, true]);
    });
    assert!(!is_known(&mut leader, "leaver"));
    leader.sweep();
    leader.given([of("revoke_all", "rich"), of("revoke_all", "busy")]);
    assert!(leader.state.needs_sweep());
    let known = ["rich", "team-8", "night"].map(|it| is_known(&mut leader, it));
    assert_eq!(known, [false, false, true]);
}

#[test]
fn a_model_waits_for_a_stages_sweep_only_if_that_has_tuples() {
    let model = |other: &str| {
        let users = json!({"reader": {"directly_related_user_types": [{"type": "user"}]}});
        let doc = json!({"type": "doc", "relations": {"reader": {"this": {}}}, "metadata": {"relations": users}});
        let types = json!([{"type": "user"}, {"type": other}, doc]);
        json!({"op": "write_model", "store": "docs", "definition": {"schema_version": "1.1", "type_definitions": types}})
    };
    let tuple = json!({"op": "write_tuple", "store": "docs", "user": "user:ana", "relation": "reader", "object": "doc:1"});
    for (staged, expected) in
        [(join("Ana", "nurses"), APPLIED), (tuple, refused(Hazard::Sweeping, 0))]
    {
        let mut leader = Leader::new();
        leader.given([json!({"op": "create_store", "name": "docs"})]);
        leader.given([model("first")]);
        let entry = write([on_ward("grant", "Ana"), staged]);
        assert_eq!(leader.finish(&mut Job::with_stage(entry, 0)), APPLIED);
        assert!(leader.state.sweeps_for_stage() > 0);
        assert_eq!(reply(&leader.log(&write([model("second")]))), expected);
        leader.sweep();
        assert!(leader.allows("Ana"));
    }
}

/// A model that admits a `team#member` with or without a condition, and a `group#member` to bind.
fn model_of(store: &str, other_type: &str) -> Value {
    let kind = |name: &str, second: Value| {
        let member = json!({"directly_related_user_types": [{"type": "user"}, second]});
        json!({"type": name, "relations": {"member": {"this": {}}}, "metadata": {"relations": {"member": member}}})
    };
    let team = kind("team", json!({"type": "user", "condition": "c"}));
    let group = kind("group", json!({"type": "group", "relation": "member"}));
    let parameters = json!({"on": {"type_name": "TYPE_NAME_BOOL"}});
    json!({"op": "write_model", "store": store, "definition": {
        "schema_version": "1.1",
        "type_definitions": [{"type": "user"}, {"type": other_type}, team, group],
        "conditions": {"c": {"name": "c", "expression": "on", "parameters": parameters}}}})
}

fn team_member(store: &str, user: &str) -> Value {
    json!({"op": "write_tuple", "store": store, "user": user, "relation": "member", "object": "team:1"})
}

fn binding_of(store: &str) -> Value {
    json!({"op": "bind_groups", "store": store, "relation": "member"})
}

/// Has the stores `ehr`, which is bound, `cafe` and `shop`, and a commit of `staged` yet to sweep.
fn sweeping(staged: &Value) -> Leader {
    let mut leader = Leader::new();
    for store in ["ehr", "cafe", "shop"] {
        leader.given([json!({"op": "create_store", "name": store})]);
        leader.given([model_of(store, "first")]);
    }
    leader.given([binding_of("ehr")]);
    leader.given([team_member("shop", "user:Ana")]);
    leader.sweep();
    let entry = write([on_ward("grant", "Ana"), staged.clone()]);
    assert_eq!(leader.finish(&mut Job::with_stage(entry, 0)), APPLIED);
    leader
}

#[test]
fn a_store_changes_during_the_sweep_of_anothers_tuples_just_as_it_would_after_that() {
    let deletion = |store| json!({"op": "delete_store", "store": store});
    let of_cafe = team_member("cafe", "user:Ana");
    let mut with_terms = of_cafe.clone();
    with_terms["condition"] = json!({"name": "c", "context": {"on": true}});
    let membership = join("Ana", "group/nurses");
    for (staged, change, waits) in [
        (&of_cafe, model_of("ehr", "second"), false),
        (&of_cafe, deletion("ehr"), false),
        (&of_cafe, deletion("shop"), false),
        (&of_cafe, binding_of("shop"), false),
        (&of_cafe, deletion("cafe"), true),
        (&with_terms, model_of("cafe", "second"), true),
        (&membership, model_of("cafe", "second"), false),
        (&membership, deletion("shop"), false),
        (&membership, deletion("ehr"), true),
        (&membership, binding_of("cafe"), true),
    ] {
        let leader = sweeping(staged);
        let mut patient = leader.twin();
        patient.sweep();
        patient.given([change.clone()]);
        // The ids of models come from their positions.
        let outcome = |leader: &mut Leader| {
            leader.sweep();
            let (mut changes, bytes, _) = leader.contents();
            changes.retain(|it| !it.contains("write_model"));
            (changes, bytes)
        };
        for mut leader in [leader.twin(), leader] {
            let expected = if waits { refused(Hazard::Sweeping, 0) } else { APPLIED };
            assert_eq!(reply(&leader.log(&write([change.clone()]))), expected, "{staged} {change}");
            if !waits {
                assert_eq!(outcome(&mut leader), outcome(&mut patient), "{staged} {change}");
            }
        }
    }
}

#[test]
#[should_panic(expected = "the model waits for the sweep")]
fn known_issue_a_model_waits_for_the_sweep_of_tuples_that_its_store_reads() {
    let mut leader = sweeping(&join("Ana", "group/nurses"));
    let outcome = reply(&leader.log(&write([model_of("ehr", "second")])));
    assert_ne!(outcome, refused(Hazard::Sweeping, 0), "the model waits for the sweep");
}

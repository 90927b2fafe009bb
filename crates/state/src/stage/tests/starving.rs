//! A request gets done beside streams of entries that never wait, even if they spoil each of its plans.

use inforce_api::DEACTIVATED;

use super::expiries::until;
use super::providers::replace;
use super::*;
use crate::stage::job::MOST_PLANS;

const PEOPLE: u32 = 3_000;

/// Everybody may read the ward, and is in a team of their own and in the firm.
fn staffed() -> Leader {
    let mut leader = Leader::new();
    leader.given(grants(0..PEOPLE));
    leader.given((0..PEOPLE).flat_map(|n| [join(n, format!("group/{n}")), join(n, "group/firm")]));
    leader
}

fn offboarding() -> Bytes {
    write((0..PEOPLE).map(|n| of("revoke_all", n)))
}

fn leave(subject: u32, group: &str) -> Value {
    json!({"op": "leave", "subject": subject.to_string(), "group": group})
}

/// Logs the next of `stream` before each last entry of the job, which must end long before the stream
/// does, and do what one entry would. Gives the reply.
fn outlast(
    leader: &mut Leader,
    entry: &Bytes,
    mut stream: impl FnMut(&mut Leader, u32) -> Bytes,
) -> Bytes {
    let mut job = Job::with_stage(entry.clone(), leader.state.ledger.position().0 << 8);
    for nth in 0..=MOST_PLANS {
        let last = leader.prepare(&mut job);
        let spoiler = stream(leader, nth);
        assert!(!job.hold().is_some_and(|it| it.holds_back(&spoiler)), "a removal waits");
        leader.log(&spoiler);
        let mut whole = leader.twin();
        let reply = leader.log(&last);
        if reply.is_empty() {
            continue;
        }
        assert!(nth > MOST_PLANS / 2, "this stream no longer spoils every plan");
        assert_eq!(job.finished(reply.clone()), whole.log(entry));
        assert_eq!(leader.audited.last(), whole.audited.last());
        while let Some((entry, _)) = leader.next_of(&mut job) {
            leader.log(&entry);
        }
        assert!(leader.state.staging.is_none() && job.hold().is_none());
        whole.log(&crate::stage::abort());
        [&mut whole, leader].into_iter().for_each(Leader::sweep);
        assert!(leader.contents() == whole.contents());
        return reply;
    }
    panic!("the request starves");
}

#[test]
fn g2_removing_the_same_people_meanwhile_costs_an_offboarding_no_plan() {
    for is_firm_suspended in [false, true] {
        let mut leader = staffed();
        let users = leader.hired(0..9);
        let deactivate = |it: &mut Leader, n: usize| {
            assert!(is_done(&it.log(&it.provision(&replace(users[n], "active", false)))));
        };
        deactivate(&mut leader, 0);
        leader.given(is_firm_suspended.then(|| of("suspend", "group/firm")));
        let entry = offboarding();
        let mut whole = None;
        let decided = leader.passed_by(entry.clone(), |leader| {
            deactivate(leader, 1);
            leader.given([join(2, DEACTIVATED), leave(3, "group/3"), on_ward("revoke", 4)]);
            if !is_firm_suspended {
                leader.given([of("suspend", 5), of("revoke_all", 7)]);
            }
            whole = Some(leader.twin());
        });
        let mut whole = whole.unwrap();
        assert_eq!([reply(&decided), reply(&whole.log(&entry))], [APPLIED; 2]);
        assert!(leader.contents().0 == whole.contents().0);
        assert_eq!(leader.audited.last(), whole.audited.last());
        assert!(leader.state.ledger.is_deactivated("1") && !leader.allows(PEOPLE - 1));
    }
}

#[test]
fn g2_a_lock_out_that_changes_whom_an_offboarding_keeps_out_spoils_its_plan() {
    for meanwhile in [join("team", DEACTIVATED), of("suspend", "team")] {
        let mut leader = Leader::new();
        leader.given([of("suspend", DEACTIVATED), join("ana", "team")]);
        let entry = write([of("revoke_all", "ana"), of("revoke_all", "team")]);
        let mut job = leader.overtaken(entry, |it| it.given([meanwhile]));
        assert_eq!(leader.finish(&mut job), APPLIED);
        assert!(leader.state.ledger.is_suspended("ana"));
    }
}

#[test]
fn g7_an_offboarding_outlasts_suspensions_of_its_peoples_teams() {
    let mut leader = staffed();
    let stream = |_: &mut _, n| write([of("suspend", format!("group/{n}"))]);
    assert_eq!(reply(&outlast(&mut leader, &offboarding(), stream)), APPLIED);
    let suspended = ["1", "99"].map(|it| leader.state.ledger.is_suspended(it));
    assert!(!leader.allows(PEOPLE - 1) && suspended == [true, false]);
}

#[test]
fn g7_the_offboarding_of_a_suspended_firm_outlasts_a_providers_deletions() {
    let mut leader = staffed();
    let users = leader.hired(0..100);
    leader.given([of("suspend", "group/firm")]);
    let delete = |it: &mut Leader, n: u32| it.provision(&Operation::Delete(users[n as usize]));
    assert_eq!(reply(&outlast(&mut leader, &offboarding(), delete)), APPLIED);
    assert!(leader.state.ledger.is_suspended("99") && leader.state.ledger.locks_out("1"));
}

#[test]
fn g7_a_request_that_a_safeguard_judges_outlasts_leaves() {
    let mut leader = staffed();
    let entry = write((0..PEOPLE).map(|n| leave(n, "group/firm")));
    let stream = |_: &mut Leader, n| write([leave(n, &format!("group/{n}"))]);
    assert_eq!(reply(&outlast(&mut leader, &entry, stream)), APPLIED);
    assert!(!leader.state.ledger.is_member("7", "group/firm"));
}

#[test]
fn g7_a_rename_outlasts_the_expiries_of_what_it_moves() {
    let mut leader = Leader::new();
    let ana = leader.hired(["ana"])[0];
    let began_ms = leader.now_ms;
    let chart = |n: u32| json!({"op": "grant", "subject": "ana", "action": "read", "resource": n.to_string()});
    leader.given((1..PEOPLE).map(|n| until(chart(n), began_ms + u64::from(n))));
    leader.given([on_ward("grant", "ana")]);
    let rename = leader.provision(&replace(ana, "userName", "anna"));
    let expire = |it: &mut Leader, _| {
        it.now_ms += 1;
        Command::Expire(InForceStamp::default(), it.now_ms).encode()
    };
    assert!(is_done(&outlast(&mut leader, &rename, expire)));
    assert_eq!(["ana", "anna"].map(|it| leader.allows(it)), [false, true]);
}

#[test]
fn g7_a_request_outlasts_its_own_grants_expiring_faster_than_it_is_planned() {
    let mut leader = Leader::new();
    let times = leader.now_ms + 1..;
    let entry = write(grants(0..70_000).zip(times).map(|(grant, time)| until(grant, time)));
    let wait = |it: &mut Leader, _| {
        it.now_ms += 5_001;
        Command::Stamp(InForceStamp::default()).encode()
    };
    assert_eq!(reply(&outlast(&mut leader, &entry, wait)), APPLIED);
    assert_eq!([7, 69_999].map(|it| leader.allows(it)), [false, true]);
}

#[test]
fn g7_a_scoped_request_outlasts_its_senders_own_moves() {
    let mut leader = Leader::new();
    let maria = leader.appoint("maria", json!({"change_under": ["wing"]}));
    let link = |op, n: u32, parent| json!({"op": op, "resource": n.to_string(), "parent": parent});
    leader.given([json!({"op": "set_parent", "resource": "bay", "parent": "wing"})]);
    leader.given((0..PEOPLE).flat_map(|n| ["wing", "bay"].map(|it| link("set_parent", n, it))));
    let chart = |n: u32| json!({"op": "grant", "subject": "ana", "action": "read", "resource": n.to_string()});
    let entry = write_as(&maria, json!({"changes": Vec::from_iter((0..PEOPLE).map(chart))}));
    let moves =
        |_: &mut _, n| write_as(&maria, json!({"changes": [link("unset_parent", n, "wing")]}));
    assert_eq!(reply(&outlast(&mut leader, &entry, moves)), APPLIED);
}

#[test]
fn g7_an_offboarding_outlasts_the_sweeps_of_a_binding_and_of_its_end() {
    let mut leader = staffed();
    let members = json!({"directly_related_user_types": [{"type": "user"}, {"type": "group", "relation": "member"}]});
    let group = json!({"type": "group", "relations": {"member": {"this": {}}}, "metadata": {"relations": {"member": members}}});
    let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, group]});
    leader.given([json!({"op": "create_store", "name": "docs"})]);
    leader.given([json!({"op": "write_model", "store": "docs", "definition": model})]);
    leader.given((0..50_000).map(|n| join(format!("porter-{n}"), "group/porters")));
    for relation in [json!("member"), Value::Null] {
        leader.given([json!({"op": "bind_groups", "store": "docs", "relation": relation})]);
        let sweep = |_: &mut _, _| Command::Sweep(InForceStamp::default()).encode();
        assert_eq!(reply(&outlast(&mut leader, &offboarding(), sweep)), APPLIED);
        assert!(!leader.allows(PEOPLE - 1));
    }
}

#[test]
#[should_panic(expected = "assignments for each cache")]
fn known_issue_a_request_that_was_overtaken_10_times_is_one_entry() {
    let mut leader = staffed();
    leader.longest_delta = 0;
    let stream = |_: &mut _, n| write([of("suspend", format!("group/{n}"))]);
    assert_eq!(reply(&outlast(&mut leader, &offboarding(), stream)), APPLIED);
    assert!(leader.longest_delta <= 4_200, "{} assignments for each cache", leader.longest_delta);
}

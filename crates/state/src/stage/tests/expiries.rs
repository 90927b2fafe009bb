//! Facts whose expiry passes while their request is staged.

use std::time::Duration;

use inforce_index::{Question, ReadError, boottime};
use inforce_protocol::{Incarnation, Origin, WallTime};

use super::*;

const MODEL: &str = r#"{"schema_version": "1.1", "type_definitions": [{"type": "user"}, {"type": "doc",
    "relations": {"reader": {"this": {}}, "blocked": {"this": {}}, "viewer": {"difference": {
        "base": {"computedUserset": {"relation": "reader"}},
        "subtract": {"computedUserset": {"relation": "blocked"}}}}},
    "metadata": {"relations": {
        "reader": {"directly_related_user_types": [{"type": "user"}, {"type": "user", "condition": "small"}]},
        "blocked": {"directly_related_user_types": [{"type": "user"}]}}}}],
    "conditions": {"small": {"name": "small", "expression": "x < 9",
        "parameters": {"x": {"type_name": "TYPE_NAME_INT"}}}}}"#;

pub(super) fn until(mut change: Value, unix_ms: u64) -> Value {
    change["expires_at"] = json!(inforce_api::time(unix_ms));
    change
}

fn tuple(user: &str, relation: &str) -> Value {
    let user = format!("user:{user}");
    json!({"op": "write_tuple", "store": "docs", "user": user, "relation": relation, "object": "doc:1"})
}

fn with_terms(mut tuple: Value, x: u32) -> Value {
    tuple["condition"] = json!({"name": "small", "context": {"x": x}});
    tuple
}

/// Has `whole` apply `entry` at the time of the staged request's commit, and compares the two.
fn assert_alike(mut leader: Leader, mut whole: Leader, entry: &Bytes) {
    whole.now_ms = leader.now_ms;
    assert_eq!(reply(&whole.log(entry)), APPLIED);
    assert!(leader.state.ledger.next_expiry() > Some(leader.now_ms), "an expired fact was added");
    assert!(leader.contents().0 == whole.contents().0);
    assert_eq!(leader.audited.last(), whole.audited.last());
    [&mut whole, &mut leader].into_iter().for_each(Leader::sweep);
    assert!(leader.contents() == whole.contents());
}

#[test]
fn a_fact_that_expires_before_its_commit_acts_as_a_removal() {
    let mut leader = Leader::new();
    leader.given([json!({"op": "create_store", "name": "docs"})]);
    let model: Value = serde_json::from_str(MODEL).unwrap();
    leader.given([json!({"op": "write_model", "store": "docs", "definition": model})]);
    let chart = |n: u32| json!({"op": "grant", "subject": "rich", "action": "read", "resource": n.to_string()});
    leader.given((0..3_000).map(chart).chain([on_ward("grant", "ana")]));
    leader.given([with_terms(tuple("ana", "reader"), 1), tuple("bo", "blocked")]);
    let whole = leader.twin();

    let mut tombstone = tuple("di", "blocked");
    tombstone["tombstone"] = true.into();
    let lapsing = ["ana", "bo", "rich"].map(|it| on_ward("grant", it)).into_iter().chain([
        with_terms(tuple("ana", "reader"), 2),
        with_terms(tuple("cy", "reader"), 3),
        tuple("bo", "blocked"),
        tombstone,
    ]);
    let commit_ms = leader.now_ms + 500;
    let lasting = until(on_ward("grant", "cy"), commit_ms + 1);
    let first = [of("revoke_all", "rich"), lasting].into_iter();
    let entry = write(first.chain(lapsing.map(|it| until(it, commit_ms))));
    assert_eq!(reply(&leader.passed_by(entry.clone(), |it| it.now_ms = commit_ms)), APPLIED);
    assert_eq!(
        ["ana", "bo", "rich", "cy"].map(|it| leader.allows(it)),
        [false, false, false, true]
    );
    assert_alike(leader, whole, &entry);
}

#[test]
fn a_request_of_which_too_much_has_expired_for_its_commit_is_planned_again() {
    let [mut leader, whole] = [(); 2].map(|()| Leader::new());
    let times = leader.now_ms + 1..;
    let entry = write(grants(0..9_000).zip(times).map(|(grant, time)| until(grant, time)));
    let mut job = leader.overtaken(entry.clone(), |it| it.now_ms += 6_000);
    // Some expire between any plan and its commit.
    while leader.step(&mut job).is_none() {
        assert!(job.hold().is_none());
        leader.now_ms += 10;
    }
    assert!(!leader.allows(6_010) && leader.allows(8_999) && leader.longest_delta <= 4_000);
    assert_alike(leader, whole, &entry);
}

/// A leader that has been frozen has only old readings of the other clocks, and ends no grant by its own.
#[test]
fn a_grant_that_is_added_after_its_time_decides_no_check() {
    for is_staged in [false, true] {
        let cache = Writer::create(None, Origin(1), Incarnation([1; 16])).unwrap();
        let gate = cache.gate();
        let reader = cache.reader();
        let mut leader = Leader { lead_ms: 30, cache: Some(cache), ..Leader::new() };
        gate.set_deadline(boottime() + Duration::from_secs(3_600));
        gate.set_overdue(WallTime::showing(leader.now_ms, boottime()));
        let due_ms = leader.now_ms - 17;
        let entry = write([until(on_ward("grant", "ana"), due_ms)]);
        let outcome = match is_staged {
            true => leader.finish(&mut Job::with_stage(entry, 0)),
            false => reply(&leader.log(&entry)),
        };
        assert!(outcome == APPLIED && leader.allows("ana"));

        let answer = reader.check(&[Question::new("ana", "read", "ward")], &mut [false]);
        assert_eq!(answer.err(), Some(ReadError::ExpiryOverdue));
        // By this a node knows that its own answers must wait, and the leader's timer that it is due.
        assert_eq!(leader.state.ledger.next_expiry(), Some(due_ms));
    }
}

#[test]
fn a_fact_that_expires_during_the_search_for_its_request_acts_as_a_removal() {
    let mut leader = Leader::new();
    leader.given([on_ward("grant", "ana")]);
    let whole = leader.twin();
    let due_ms = leader.now_ms + 500;
    let entry =
        write([until(on_ward("grant", "ana"), due_ms), until(on_ward("grant", "bo"), due_ms + 1)]);
    let last = leader.prepare(&mut Job::new(entry.clone(), 0));
    assert!(matches!(Command::decode(&last).unwrap().0, Command::Searched(_)));
    leader.now_ms = due_ms;
    assert_eq!(reply(&leader.log(&last)), APPLIED);
    assert_eq!(["ana", "bo"].map(|it| leader.allows(it)), [false, true]);
    assert_alike(leader, whole, &entry);
}

/// A request that has waited for a leader can get into the log before that leader's first expiry.
#[test]
fn no_precondition_is_judged_by_a_grant_whose_time_has_passed() {
    let ways: [fn(Bytes, u64) -> Option<Job>; 3] =
        [|_, _| None, |it, id| Some(Job::new(it, id)), |it, id| Some(Job::with_stage(it, id))];
    for (way, must) in ways.into_iter().flat_map(|it| [(it, "exist"), (it, "not_exist")]) {
        let mut leader = Leader::new();
        let due_ms = leader.now_ms + 500;
        leader.given([until(on_ward("grant", "locum"), due_ms)]);
        let wanted =
            json!({"must": must, "subject": "locum", "action": "read", "resource": "ward"});
        let request = json!({"preconditions": [wanted], "changes": [on_ward("grant", "ana")]});
        let entry = write_as(&Actor::root(), request);
        let last = way(entry.clone(), 0).map_or(entry.clone(), |mut job| leader.prepare(&mut job));
        leader.now_ms = due_ms;
        assert!(reply(&leader.log(&last)).unwrap().must_wait() && !leader.allows("ana"));
        assert_eq!(leader.audited.len(), 1);

        leader.log(&Command::Expire(InForceStamp::default(), due_ms).encode());
        assert_eq!(reply(&leader.log(&entry)) == APPLIED, must == "not_exist");
    }
}

//! What offboardings have taken from a source is known however they applied, and after a restart.

use super::*;

const MODEL: &str = r#"{"schema_version": "1.1", "type_definitions": [{"type": "user"}, {"type": "ward",
    "relations": {"nurse": {"this": {}}},
    "metadata": {"relations": {"nurse": {"directly_related_user_types": [{"type": "user"}]}}}}]}"#;

/// Claims the source, and returns what begins each request of that feed.
fn claim(leader: &mut Leader) -> Value {
    leader.given([json!({"op": "claim_source", "source": "rota", "store": "ehr", "relations": ["ward#nurse"]})]);
    let claim = leader.state.ledger.position();
    json!({"op": "advance_source", "source": "rota", "claim": claim, "lsn": "0/1"})
}

fn hospital() -> (Leader, Value) {
    let mut leader = Leader::new();
    leader.given([json!({"op": "create_store", "name": "ehr"})]);
    let definition: Value = serde_json::from_str(MODEL).unwrap();
    leader.given([json!({"op": "write_model", "store": "ehr", "definition": definition})]);
    let advance = claim(&mut leader);
    (leader, advance)
}

fn shifts(advance: &Value, op: &str, wards: Range<u32>) -> Vec<Value> {
    let shift = |ward| json!({"op": op, "store": "ehr", "user": "user:ana", "relation": "nurse", "object": format!("ward:{ward}")});
    [advance.clone()].into_iter().chain(wards.map(shift)).collect()
}

fn names_the_source(leader: &Leader) -> bool {
    let offboarding = [inforce_ledger::Op::RevokeAll { subject: "ana" }];
    let baseline = leader.state.ledger.baseline(&offboarding);
    !baseline.receipt(&offboarding, leader.now_ms).sourced.is_empty()
}

#[test]
fn a_staged_offboarding_is_remembered_until_a_staged_request_deletes_its_rows() {
    let (mut leader, advance) = hospital();
    leader.given(shifts(&advance, "write_tuple", 7_998..8_000));
    let offboarding = grants(0..8_000).chain([of("revoke_all", "ana")]);
    assert_eq!(leader.run(write(offboarding)), APPLIED);
    leader.restart(None);
    assert!(names_the_source(&leader));
    assert_eq!(leader.run(write(shifts(&advance, "delete_tuple", 0..7_999))), APPLIED);
    assert!(names_the_source(&leader));
    assert_eq!(leader.run(write(shifts(&advance, "delete_tuple", 0..8_000))), APPLIED);
    assert!(!names_the_source(&leader));
}

#[test]
fn more_tuples_than_are_noted_singly_are_remembered_until_a_feed_has_compared() {
    let (mut leader, advance) = hospital();
    leader.given(shifts(&advance, "write_tuple", 0..3_000));
    leader.given([of("revoke_all", "ana")]);
    leader.sweep();
    leader.given(shifts(&advance, "delete_tuple", 0..2_999));
    assert!(names_the_source(&leader));
    let advance = claim(&mut leader);
    assert!(names_the_source(&leader));
    leader.given([advance]);
    assert!(!names_the_source(&leader) && !leader.state.ledger.has_taken_from_sources());
}

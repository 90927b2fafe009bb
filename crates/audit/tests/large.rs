//! A short request whose effects, spelled out, are hundreds of times its size.

use inforce_api::{AuditOutcome, AuditQuery, Change, Grant, Name, TupleEffects, WriteRequest};
use inforce_audit::{Event, EventKind, InForceStamp, Reader, TrailWriter};
use inforce_ledger::{Ledger, Request};
use inforce_protocol::Position;
use serde_json::{Value, json};
use tempfile::TempDir;

/// The trail of these requests, and the directory that holds it.
fn trail_of<const N: usize>(requests: [Vec<Change>; N]) -> (Reader, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let (writer, trail) = TrailWriter::start(dir.path()).unwrap();
    let mut ledger = Ledger::new().unwrap();
    for changes in requests {
        let position = ledger.position().next();
        let request = WriteRequest::new(changes);
        let request = Request::new(&request, "root");
        ledger.apply(position, 0, &request).unwrap();
        let event = Event {
            position,
            unix_ms: 0,
            doubt_ms: None,
            in_force: InForceStamp::default(),
            outcome: AuditOutcome::Applied,
            kind: EventKind::Write(request.encode().into(), ledger.take_effects()),
            api_token: None,
        };
        writer.record(vec![event.into()], position);
    }
    writer.copy()().unwrap();
    (trail.latest(), dir)
}

#[test]
fn a_revoke_all_of_any_size_is_read_in_bounded_memory_and_can_still_be_searched() {
    let name = |n: usize| Name::new(format!("{n:n>1024}")).unwrap();
    let grant = |n| Grant { subject: name(0), action: name(0), resource: name(n) }.grant();
    let requests = [(0..45_000).map(grant).collect(), vec![Change::RevokeAll { subject: name(0) }]];
    let (trail, _dir) = trail_of(requests);
    for (resource, is_cut) in [(None, true), (Some(name(44_999)), false)] {
        let page = trail.search(&AuditQuery { resource, ..AuditQuery::default() }).unwrap();
        assert!(!page.entries[0].effects.as_ref().unwrap().is_empty());
        assert_eq!(page.entries[0].effects_omitted > 0, is_cut);
    }
}

#[test]
fn long_roles_with_many_actions_are_sealed_verified_and_read_in_bounded_pages() {
    let actions: Vec<Name> = (0..10_000).map(|n| n.to_string().parse().unwrap()).collect();
    let (trail, _dir) = trail_of([actions, Vec::new()].map(|actions| {
        let role = |n| format!("{n:r>1024}").parse().unwrap();
        (0..5).map(|n| Change::DefineRole { role: role(n), actions: actions.clone() }).collect()
    }));
    let verified = trail.verify(Position::ZERO, Position(2)).unwrap();
    assert_eq!((trail.sealed().len(), verified.faults), (2, Vec::new()));
    let page = trail.search(&AuditQuery::default()).unwrap();
    let [entry] = &page.entries[..] else { panic!("a page ends with so large an entry") };
    let shown = entry.effects.as_ref().unwrap().len();
    assert!(shown < 32_768, "{shown} effects of 1 kB each");
    assert_eq!((shown + entry.effects_omitted, page.next), (50_000, Some(Position(2))));
}

#[test]
fn a_search_for_one_stores_tuples_leaves_out_the_other_effects_of_their_entry() {
    let ids = ["1", "2"].map(|digit| digit.repeat(26));
    let users = json!({"directly_related_user_types": [{"type": "user"}]});
    let chart = json!({"type": "chart", "relations": {"reader": {"this": {}}}, "metadata": {"relations": {"reader": users}}});
    let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, chart]});
    let request = |changes: Value| serde_json::from_value(changes).unwrap();
    let create = |id: &str| request(json!([{"op": "create_store", "name": &id[..1], "id": id}]));
    let define = |id| request(json!([{"op": "write_model", "store": id, "definition": model}]));
    let write = |id| json!({"op": "write_tuple", "store": id, "user": "user:ana", "relation": "reader", "object": "chart:1"});
    let grant = json!({"op": "grant", "subject": "ana", "action": "read", "resource": "ward"});
    let [own, other] = &ids;
    let (trail, _dir) = trail_of([
        create(own),
        create(other),
        define(own),
        define(other),
        request(json!([write(own), write(other), grant])),
        request(json!([{"op": "revoke_all", "subject": "user:ana"}])),
    ]);
    let own =
        TupleEffects { label_prefix: own.clone(), groups: None, skipped: 0, most: usize::MAX };
    for (only_tuples, count) in [(None, 3), (Some(own), 1)] {
        let page = trail.search(&AuditQuery { only_tuples, ..AuditQuery::default() }).unwrap();
        assert_eq!(page.entries[0].effects.as_ref().unwrap().len(), count);
    }
}

#[test]
fn an_entrys_tuples_can_be_listed_a_part_at_a_time() {
    let id = "1".repeat(26);
    let users = json!({"directly_related_user_types": [{"type": "user"}]});
    let chart = json!({"type": "chart", "relations": {"reader": {"this": {}}}, "metadata": {"relations": {"reader": users}}});
    let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, chart]});
    let request = |changes: Value| serde_json::from_value(changes).unwrap();
    // Together they are more than an entry shows.
    let count = 64_000;
    let user = format!("user:{}", "a".repeat(1_000));
    let write = |n| json!({"op": "write_tuple", "store": id, "user": user, "relation": "reader", "object": format!("chart:{n:01000}")});
    let (trail, _dir) = trail_of([
        request(json!([{"op": "create_store", "name": "s", "id": id}])),
        request(json!([{"op": "write_model", "store": id, "definition": model}])),
        request((0..count / 2).map(write).collect()),
        request((count / 2..count).map(write).collect()),
        request(json!([{"op": "revoke_all", "subject": user}])),
    ]);
    let query =
        AuditQuery { after: Some(Position(4)), oldest_first: true, ..AuditQuery::default() };
    assert!(trail.search(&query).unwrap().entries[0].effects_omitted > 0);
    let only_tuples =
        Some(TupleEffects { label_prefix: id, groups: None, skipped: count - 3, most: 10 });
    let entry = trail.search(&AuditQuery { only_tuples, ..query }).unwrap().entries.remove(0);
    assert_eq!((entry.effects.unwrap().len(), entry.effects_omitted), (3, 0));
}

#[test]
fn effects_are_weighed_as_json_spells_them() {
    let name = |n: usize| Name::new(format!("{n:\u{1}>1024}")).unwrap();
    let grant = |n| Grant { subject: name(0), action: name(0), resource: name(n) }.grant();
    let requests = [(0..9_000).map(grant).collect(), vec![Change::RevokeAll { subject: name(0) }]];
    let (trail, _dir) = trail_of(requests);
    let (entries, _) = trail.follow(Position(1)).unwrap();
    let effects = entries[0].effects.as_ref().unwrap();
    let bytes = effects.len() * serde_json::to_vec(&effects[0]).unwrap().len();
    assert!(bytes < 129 << 20, "{bytes} bytes");
    assert_eq!(effects.len() + entries[0].effects_omitted, 9_000);
}

/// No client can send the first request, but the rename of a SCIM user comes to as much.
#[test]
fn changes_that_no_caller_could_pay_for_are_only_counted_and_can_still_be_searched() {
    let name = |fill: &str, n: usize| Name::new(format!("{}{n:04}", fill.repeat(1_020))).unwrap();
    let (trail, _dir) = trail_of(["\u{1}", "\n"].map(|fill| {
        let grant =
            |n| Grant { subject: name(fill, 0), action: name(fill, 0), resource: name(fill, n) };
        (0..7_500).map(|n| grant(n).grant()).collect()
    }));
    let (entries, next) = trail.follow(Position::ZERO).unwrap();
    let huge = &entries[0];
    assert_eq!((huge.changes.len(), huge.change_count), (0, 7_500));
    assert_eq!(huge.effects.as_ref().unwrap().len() + huge.effects_omitted, 7_500);

    let (entries, _) = trail.follow(next).unwrap();
    assert_eq!((entries[0].changes.len(), entries[0].effects.is_none()), (7_500, true));
    let query = AuditQuery { resource: Some(name("\u{1}", 7_499)), ..AuditQuery::default() };
    assert_eq!(trail.search(&query).unwrap().entries[0].changes.len(), 1);
}

#[test]
fn a_search_for_one_stores_tuples_reads_no_segment_that_has_only_anothers() {
    let users = json!({"directly_related_user_types": [{"type": "user"}]});
    let chart = json!({"type": "chart", "relations": {"reader": {"this": {}}}, "metadata": {"relations": {"reader": users}}});
    let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, chart]});
    let request = |changes: Value| serde_json::from_value(changes).unwrap();
    let create = |id: &str| request(json!([{"op": "create_store", "name": &id[..1], "id": id}]));
    let define = |id| request(json!([{"op": "write_model", "store": id, "definition": model}]));
    let write = |id: &str, n| json!({"op": "write_tuple", "store": &id[..1], "user": "user:ana", "relation": "reader", "object": format!("chart:{n:01000}")});
    let [small, large] = &["1", "2"].map(|digit| digit.repeat(26));
    let fill = |first: usize| request((first..first + 5_000).map(|n| write(large, n)).collect());
    let (trail, dir) = trail_of([
        create(small),
        create(large),
        define(small),
        define(large),
        fill(0),
        request(json!([write(small, 0)])),
        fill(5_000),
    ]);
    let [only_large, _] = &trail.sealed()[..] else { panic!("each large request fills one") };
    let file = dir.path().join(only_large.file_name());
    let bytes = std::fs::read(&file).unwrap();
    std::fs::write(file, &bytes[..bytes.len() - 100]).unwrap();

    let search = |id: &str| {
        let tuples =
            TupleEffects { label_prefix: format!("{id}:"), groups: None, skipped: 0, most: 9 };
        let query = AuditQuery { only_tuples: Some(tuples), ..AuditQuery::default() };
        trail.search(&AuditQuery { oldest_first: true, ..query })
    };
    assert!(search(small).unwrap().entries.iter().map(|it| it.position).eq([Position(6)]));
    search(large).unwrap_err();
}

#[test]
fn a_search_for_a_person_finds_any_spelling_in_a_sealed_segment() {
    let name = |it: &str| Name::new(it).unwrap();
    let resource = |n: usize| name(&format!("{n:n>1024}"));
    let grant =
        |n| Grant { subject: name("bo"), action: name("read"), resource: resource(n) }.grant();
    let suspension = vec![Change::Suspend { subject: name("aNA") }];
    let (trail, _dir) = trail_of([suspension.clone(), (0..20_000).map(grant).collect()]);
    assert_eq!(trail.sealed().len(), 1);
    let query = AuditQuery { subject: Some(name("Ana")), ..AuditQuery::default() };
    let found = trail.search_widely(&query, &[name("ana")], &[]).unwrap().entries;
    assert_eq!(Vec::from_iter(found.into_iter().map(|it| it.changes)), [suspension]);
    assert!(trail.search(&query).unwrap().entries.is_empty(), "any other name goes by its bytes");
}

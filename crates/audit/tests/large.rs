//! A short request whose effects, spelled out, are hundreds of times its size.

use inforce_api::{AuditOutcome, AuditQuery, Change, Name, WriteRequest};
use inforce_audit::{Event, EventKind, InForceStamp, TrailWriter};
use inforce_ledger::{Edition, Ledger, Request};
use inforce_protocol::Position;

#[test]
fn long_roles_with_many_actions_are_sealed_verified_and_read_in_bounded_pages() {
    let dir = tempfile::tempdir().unwrap();
    let (writer, archive) = TrailWriter::start(dir.path()).unwrap();
    let mut ledger = Ledger::new().unwrap();
    let actions: Vec<Name> = (0..10_000).map(|n| n.to_string().parse().unwrap()).collect();
    for (position, actions) in [(Position(1), actions), (Position(2), Vec::new())] {
        let role = |n| format!("{n:r>1024}").parse().unwrap();
        let define = |n| Change::DefineRole { role: role(n), actions: actions.clone() };
        let request = WriteRequest::new((0..5).map(define).collect());
        let request = Request::new(&request, "root");
        ledger.apply(position, 0, &request).unwrap();
        let event = Event {
            position,
            unix_ms: 0,
            in_force: InForceStamp::default(),
            outcome: AuditOutcome::Applied,
            kind: EventKind::Write(request.encode().into(), ledger.take_effects()),
            edition: Edition::CURRENT,
            api_token: None,
        };
        writer.record(vec![event.into()], position);
    }
    writer.copy()().unwrap();

    let trail = archive.latest();
    let verified = trail.verify(Position::ZERO, Position(2)).unwrap();
    assert_eq!((trail.sealed().len(), verified.faults), (2, Vec::new()));
    let page = trail.search(&AuditQuery::default()).unwrap();
    let [entry] = &page.entries[..] else { panic!("a page ends with so large an entry") };
    let shown = entry.effects.as_ref().unwrap().len();
    assert!(shown < 32_768, "{shown} effects of 1 kB each");
    assert_eq!((shown + entry.role_effects_omitted, page.next), (50_000, Some(Position(2))));
}

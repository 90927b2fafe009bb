//! What a large request costs the log's thread, in bytes allocated, which no busy machine changes.

use inforce_api::{MAX_CHANGES, WriteRequest};
use inforce_ledger::{Ledger, Op, Outcome, Request, Triple};
use inforce_protocol::Position;

const CHANGES: usize = MAX_CHANGES / 5;

/// The bytes for each change that decoding and applying `changes` allocate, freed or not.
fn cost(ledger: &mut Ledger, changes: Vec<Op<'_>>) -> u64 {
    let request = WriteRequest::new(Vec::new());
    let encoded = Request { changes, ..Request::new(&request, "root") }.encode();
    let position = Position(ledger.position().0 + 1);
    let _being_written = ledger.snapshot();
    let heap = allocation_counter::measure(|| {
        let request = Request::decode(&encoded).unwrap();
        let _for_the_receipt = ledger.baseline(&request.changes);
        assert_eq!(ledger.apply(position, 0, &request).unwrap().0, Outcome::Applied);
    });
    heap.bytes_total / CHANGES as u64
}

#[test]
fn a_large_request_copies_little() {
    let names = Vec::from_iter((0..CHANGES).map(|n| format!("locum-{n}")));
    let grants =
        || names.iter().map(|subject| Triple { subject, action: "read", resource: "ward" });
    let mut ledger = Ledger::new().unwrap();
    let expiring = grants().map(|grant| Op::Grant { grant, expires_unix_ms: Some(1_000) });
    let granting = cost(&mut ledger, expiring.collect());
    let revoking = cost(&mut ledger, grants().map(|grant| Op::Revoke { grant }).collect());
    assert!(
        granting < 1_300 && revoking < 1_050,
        "{granting} and {revoking} bytes for each change"
    );
}

/// A pin would bring the reverse index up to date on this thread, or wait for the one that does.
#[test]
fn taking_a_snapshot_leaves_the_reverse_index_to_another_thread() {
    let names = Vec::from_iter((0..4_000).map(|n| format!("locum-{n}")));
    let changes = names.iter().map(|subject| Op::Join { subject, group: "locums" }).collect();
    let request = WriteRequest::new(Vec::new());
    let mut ledger = Ledger::new().unwrap();
    ledger.apply(Position(1), 0, &Request { changes, ..Request::new(&request, "root") }).unwrap();
    let mut snapshot = None;
    let heap = allocation_counter::measure(|| snapshot = Some(ledger.snapshot()));
    assert!(heap.bytes_total < 8 * names.len() as u64, "{heap:?}");

    let mut bytes = Vec::new();
    snapshot.unwrap().write(&mut bytes).unwrap();
    let restored = Ledger::restore(&bytes[..]).unwrap();
    assert_eq!(restored.members_of("locums", usize::MAX).count(), names.len());
}

//! What a large request does, and what it costs the log's thread. Costs are in bytes allocated, which
//! no busy machine changes.

use std::collections::BTreeMap;

use inforce_api::{MAX_CHANGES, WriteRequest};
use inforce_ledger::{Ledger, Op, Outcome, Request, Triple};
use inforce_protocol::Position;
use rand::prelude::*;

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

/// The random histories have too few grants to fill even one run of the sorted expiries.
#[test]
fn of_many_changes_to_the_same_grants_the_last_decides_when_each_expires() {
    let mut random = StdRng::seed_from_u64(0);
    let names = Vec::from_iter((0..30_000).map(|n| format!("locum-{n}")));
    let grant = |nth: usize| Triple { subject: &names[nth], action: "read", resource: "ward" };
    let mut expiries = BTreeMap::new();
    let mut ledgers = [(); 2].map(|()| Ledger::new().unwrap());
    for now in (0..1_000).step_by(100) {
        let count = if now % 200 == 0 { CHANGES } else { 500 };
        let change = |_| {
            let nth = random.random_range(0..names.len());
            if random.random_ratio(1, 4) {
                expiries.remove(&nth);
                return Op::Revoke { grant: grant(nth) };
            }
            let expiry = random.random_ratio(9, 10).then(|| now + random.random_range(1..300));
            expiries.insert(nth, expiry);
            Op::Grant { grant: grant(nth), expires_unix_ms: expiry }
        };
        let changes = (0..count).map(change).collect();
        let request = WriteRequest::new(Vec::new());
        let request = Request { changes, ..Request::new(&request, "root") };
        let [deltas, again] = ledgers.each_mut().map(|ledger| {
            let (outcome, applied) = ledger.apply(ledger.position().next(), now, &request).unwrap();
            assert_eq!(outcome, Outcome::Applied);
            let expired = ledger.expire(ledger.position().next(), now + 100).unwrap();
            let swept = ledger.sweep(ledger.position().next()).unwrap();
            [applied, expired, swept].map(|delta| delta.encode())
        });
        assert!(deltas == again, "a restored node went another way");

        expiries.retain(|_, expiry| expiry.is_none_or(|it| it > now + 100));
        let allowed = (0..names.len()).filter(|&nth| ledgers[0].allows(grant(nth)));
        assert!(allowed.eq(expiries.keys().copied()), "wrong answers at {now}");
        assert_eq!(ledgers[0].next_expiry(), expiries.values().flatten().min().copied());
        let mut snapshot = Vec::new();
        ledgers[1].snapshot().write(&mut snapshot).unwrap();
        ledgers[1] = Ledger::restore(&snapshot[..]).unwrap();
    }
}

//! When a node writes a base, and how little it writes otherwise. The oracle has the random histories.

use std::ops::Range;
use std::time::Duration;

use inforce_rights::Actor;
use inforce_scim::{Id, Kind, Operation, Revision};
use inforce_standalone::{Entry, Standalone, Storage};
use serde_json::{Value, json};

const NOW_MS: u64 = 1_800_000_000_000;

fn write(machine: &mut Standalone, changes: impl Iterator<Item = Value>) {
    let id = machine.ledger().position().0.to_string();
    let request = json!({"id": id, "changes": Vec::from_iter(changes)});
    let entry = Entry::Write(&Actor::root(), &serde_json::from_value(request).unwrap()).encode();
    assert!(!machine.apply(&entry).delta.is_empty());
}

/// The names compress little, and every third grant expires.
fn change(machine: &mut Standalone, op: &str, numbers: Range<u64>) {
    let change = |nth: u64| {
        let resource = format!("chart/{:x}", nth.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let subject = format!("user-{}", nth % 97);
        let mut it = json!({"op": op, "subject": subject, "action": "read", "resource": resource});
        if op == "grant" && nth.is_multiple_of(3) {
            it["expires_at"] = format!("2040-01-{:02}T17:00:00Z", 1 + nth % 28).into();
        }
        it
    };
    write(machine, numbers.map(change));
}

fn create_users(machine: &mut Standalone, numbers: Range<u64>) {
    for nth in numbers {
        let name = format!("{:x}@example.org", nth.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let user = json!({"userName": name, "externalId": nth.to_string()});
        let user = Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap();
        let create = Operation::Create(Id::random(Kind::User), user);
        let arrived = machine.ledger().position();
        machine.apply(&Entry::Provision(&Actor::root(), &create, arrived).encode());
    }
}

fn lengths(storage: &Storage) -> Vec<u64> {
    storage.attachments.iter().map(|it| it.length()).collect()
}

#[test]
fn a_few_changes_cost_a_few_bytes_however_many_grants_and_users_there_are() {
    let mut machine = Standalone::new(NOW_MS);
    let mut storage = Storage::default();
    change(&mut machine, "grant", 0..40_000);
    create_users(&mut machine, 0..2_000);
    storage.save(&mut machine).unwrap();
    let before = lengths(&storage);
    assert!(before[0] > 1_000_000, "{before:?}");

    change(&mut machine, "revoke", 0..10);
    create_users(&mut machine, 2_000..2_003);
    storage.save(&mut machine).unwrap();
    let written = lengths(&storage).iter().sum::<u64>() - before.iter().sum::<u64>();
    assert!(lengths(&storage)[0] == before[0] && written < 5_000, "{:?}", lengths(&storage));
    storage.restart(&mut machine).unwrap();
    assert!(machine.directory().size() > 2_000 * 256);
}

/// Each base is taken up only after further deltas, which must stay above it.
#[test]
fn a_state_that_grows_and_shrinks_gets_new_bases_and_loses_nothing_beside_them() {
    let mut machine = Standalone::new(NOW_MS);
    let mut storage = Storage::default();
    let mut bases = Vec::new();
    for round in 0..40 {
        change(&mut machine, "grant", round * 500..(round + 1) * 500);
        let pinned = storage.pin(&mut machine, false);
        change(&mut machine, "revoke", round * 100..(round + 1) * 100);
        create_users(&mut machine, round * 2..(round + 1) * 2);
        storage.write(pinned).unwrap();
        storage.save(&mut machine).unwrap();
        storage.check(&machine).unwrap();
        bases.push(lengths(&storage)[0]);
        if round % 16 == 15 {
            storage.restart(&mut machine).unwrap();
        }
    }
    bases.dedup();
    assert!((3..=12).contains(&bases.len()), "the bases had {bases:?} bytes");
}

#[test]
fn a_new_base_asks_to_be_taken_up_although_no_entry_comes() {
    let mut machine = Standalone::new(NOW_MS);
    let mut storage = Storage::default();
    change(&mut machine, "grant", 0..10);
    storage.save(&mut machine).unwrap();
    change(&mut machine, "grant", 10..10_000);
    storage.save(&mut machine).unwrap();
    let before = lengths(&storage);
    storage.asked_again.recv_timeout(Duration::from_secs(60)).unwrap();
    storage.save(&mut machine).unwrap();
    assert!(lengths(&storage)[0] > 100 * before[0], "{before:?} and {:?}", lengths(&storage));
    storage.check(&machine).unwrap();
}

#[test]
fn a_snapshot_builds_on_none_that_was_never_written_or_is_damaged() {
    for is_damaged in [false, true] {
        let mut machine = Standalone::new(NOW_MS);
        let mut storage = Storage::default();
        change(&mut machine, "grant", 0..10);
        storage.save(&mut machine).unwrap();
        let before = lengths(&storage)[0];
        change(&mut machine, "grant", 10..20);
        if !is_damaged {
            drop(storage.pin(&mut machine, false));
        }
        change(&mut machine, "grant", 20..30);
        let saving = storage.pin(&mut machine, is_damaged);
        storage.write(saving).unwrap();
        storage.check(&machine).unwrap();
        assert!(lengths(&storage)[0] > before, "the old base is still there");
    }
}

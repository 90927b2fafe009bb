//! Random requests to stores that follow the directory, and a provider's changes to names with tuples.

use std::time::Duration;

use inforce_api::{Change, MAX_CHANGES, Safeguard, WriteRequest};
use inforce_rights::Actor;
use inforce_scim::{Kind, Operation};
use inforce_standalone::{Entry, Job, Wanted};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::requests::{Family, patch};
use crate::runner::{Runner, thread_time};

const BOUND_STORES: usize = 30;

const USERS: Family = Family { kind: Kind::User, length: 1 };

/// Sends `requests` requests of `scale` changes each, and the sweeps that they call for.
pub(crate) fn fuzz(runner: &mut Runner, seed: u64, requests: usize, scale: usize) {
    let mut random = StdRng::seed_from_u64(seed);
    let stores = Vec::from_iter((0..BOUND_STORES).map(|n| format!("bound-{n}")));
    stores.iter().for_each(|store| create(runner, store));
    for nth in 0..requests {
        let store = stores.choose(&mut random).unwrap();
        match random.random_range(0..6) {
            0 => send(
                runner,
                "a binding",
                [json!({"op": "bind_groups", "store": store, "relation": "member"})],
            ),
            1 => offboard(runner, store, 1_000_000 + 2 * nth, scale / 2),
            _ => change_memberships(runner, &mut random, scale),
        }
        while runner.node.ledger().needs_sweep() && random.random_ratio(3, 4) {
            runner.sweep();
        }
    }
}

fn create(runner: &mut Runner, store: &str) {
    let kinds = json!({"directly_related_user_types": [{"type": "user"}, {"type": "group", "relation": "member"}]});
    let group = json!({"type": "group", "relations": {"member": {"this": {}}, "lead": {"this": {}}}, "metadata": {"relations": {"member": kinds, "lead": kinds}}});
    let definition =
        json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, group]});
    send(runner, "a store", [json!({"op": "create_store", "name": store})]);
    send(
        runner,
        "a model",
        [json!({"op": "write_model", "store": store, "definition": definition})],
    );
    send(runner, "a binding", [json!({"op": "bind_groups", "store": store, "relation": "member"})]);
}

/// A hub, a square, or a name for each membership.
fn change_memberships(runner: &mut Runner, random: &mut StdRng, scale: usize) {
    let op = *["join", "join", "leave", "revoke_all"].choose(random).unwrap();
    let kind = *["member-", "group/member-"].choose(random).unwrap();
    let [members, groups] = [(); 2].map(|()| *[1, scale.isqrt(), scale].choose(random).unwrap());
    let change = |n: usize| {
        let subject = format!("{kind}{}", n % members);
        let group = format!("group/bound-{}", n / (scale / groups) % groups);
        match op {
            "revoke_all" => json!({"op": op, "subject": subject}),
            _ => json!({"op": op, "subject": subject, "group": group}),
        }
    };
    send(runner, &format!("{scale} {op} of {members} {kind} in {groups}"), (0..scale).map(change));
}

/// Renames a user who has `tuples` tuples, and then deletes them.
fn offboard(runner: &mut Runner, store: &str, nth: usize, tuples: usize) {
    assert!(runner.provision("a new user", &USERS.create(nth)));
    let user = format!("user:{}", USERS.name(nth));
    let write = |n| json!({"op": "write_tuple", "store": store, "user": user, "relation": "lead", "object": format!("group:{n}")});
    send(runner, "one user's tuples", (0..tuples).map(write));
    let rename = json!({"op": "replace", "path": "userName", "value": USERS.scim_name(nth + 1)});
    assert!(runner.rename("a rename with tuples", &patch(USERS.id(nth), &[rename]).unwrap()));
    assert!(runner.provision("a deletion with tuples", &Operation::Delete(USERS.id(nth))));
}

fn send(runner: &mut Runner, what: &str, changes: impl IntoIterator<Item = Value>) {
    let changes = changes.into_iter().map(|it| serde_json::from_value::<Change>(it).unwrap());
    assert!(runner.write_patiently(what, &WriteRequest::new(changes.collect())), "{what}");
}

/// No entry of the largest request may take long beside one entry with a 25th of its changes, so the
/// machine's speed decides nothing.
#[test]
fn the_largest_request_holds_the_log_no_longer_than_a_small_one() {
    let mut runner = Runner::new();
    (0..BOUND_STORES).for_each(|n| create(&mut runner, &format!("bound-{n}")));
    let firm = "-of-the-contracting-firm.example.org".repeat(2);
    let mut hold = |series, changes| {
        let join = |n| Change::Join {
            subject: format!("group/unit-{series}-{n}{firm}").parse().unwrap(),
            group: format!("group/team-{series}-{n}{firm}").parse().unwrap(),
        };
        // Out of order, as names come in practice.
        let joins = (0..changes).map(|n| join(n * 7_919 % changes));
        let mut request = WriteRequest::new(joins.collect());
        request.refuse = [Safeguard::UnknownSubject, Safeguard::LiftsLockout].into();
        let entry = Entry::Write(&Actor::root(), &request).encode();
        let mut job = (changes == MAX_CHANGES).then(|| Job::new(entry.clone(), 0));
        let mut whole = job.is_none().then_some(Wanted { entry, is_last: true });
        let mut held = Duration::ZERO;
        while let Some(wanted) = whole.take().or_else(|| runner.node.next_of(job.as_mut()?)) {
            let began = thread_time();
            let applied = runner.node.apply(&wanted.entry);
            held = held.max(thread_time() - began);
            assert!(
                job.is_none() || applied.delta.len() <= 4_200,
                "a piece is too large for a cache"
            );
            if wanted.is_last {
                assert!(!applied.delta.is_empty(), "the request was refused");
                job.iter_mut().for_each(|it| _ = it.finished(applied.reply.clone()));
            }
        }
        held
    };
    let small = (1..=3).map(|series| hold(series, MAX_CHANGES / 25)).min().unwrap();
    let largest = hold(0, MAX_CHANGES);
    println!("{largest:?} for the longest piece, and {small:?} for the smaller request");
    assert!(largest <= Duration::from_secs(1), "it held the log for too long: {largest:?}");
    assert!(largest <= 4 * small, "it held the log for too long: {largest:?} to {small:?}");
}

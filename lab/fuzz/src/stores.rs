//! Random requests to stores: models of costly shapes, runs of tuples, copies and deletions.

use inforce_api::{Change, MAX_REQUEST_BYTES, WriteRequest, time};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::runner::Runner;

/// Nearly as many relations as a model's JSON has room for.
const WIDE: usize = 1_900;

/// Sends `requests` requests of up to `scale` tuples each, and the sweeps that they call for.
pub(crate) fn fuzz(runner: &mut Runner, seed: u64, requests: usize, scale: usize) {
    let mut random = StdRng::seed_from_u64(seed);
    let padding = "n".repeat(*[0, 0, 80, 990].choose(&mut random).unwrap());
    for _ in 0..requests {
        if runner.node.ledger().pin().store("s").is_err() {
            assert!(send(runner, "a store", [json!({"op": "create_store", "name": "s"})]));
            assert!(send(runner, "closing", [json!({"op": "close_store", "store": "s"})]));
            write_model(runner, "plain");
            assert!(send(runner, "opening", [json!({"op": "open_store", "store": "s"})]));
        }
        match random.random_range(0..20) {
            0 => assert!(send(runner, "a deletion", [json!({"op": "delete_store", "store": "s"})])),
            1..8 => write_model(
                runner,
                ["plain", "follows", "chain", "fan"].choose(&mut random).unwrap(),
            ),
            8 => {
                runner.node.now_ms += 60_000;
                runner.expire();
            }
            _ => write_tuples(runner, &mut random, &padding, scale),
        }
        while runner.node.ledger().needs_sweep() && random.random_ratio(3, 4) {
            runner.sweep();
        }
    }
}

fn write_tuples(runner: &mut Runner, random: &mut StdRng, padding: &str, scale: usize) {
    let op = *["write", "write", "expiring", "delete", "revoke_all"].choose(random).unwrap();
    let (kind, relation, userset) =
        *[("user", "member", ""), ("doc", "member", "#member"), ("doc", "parent", "")]
            .choose(random)
            .unwrap();
    // A hub, a square, or a name for each tuple.
    let [users, objects] = [(); 2].map(|()| *[1, scale.isqrt(), scale].choose(random).unwrap());
    let now_ms = runner.node.now_ms;
    let change = |n: usize| {
        let user = format!("{padding}u{}", n % users);
        let object = n / (scale / objects) % objects;
        let mut change = json!({
            "op": if op == "delete" { "delete_tuple" } else { "write_tuple" },
            "store": "s",
            "user": format!("{kind}:{user}{userset}"),
            "relation": relation,
            "object": format!("doc:{padding}{object}"),
        });
        match op {
            "expiring" => change["expires_at"] = json!(time(now_ms + 1 + n as u64 % 1_000)),
            "revoke_all" if n.is_multiple_of(2) => change = json!({"op": op, "subject": user}),
            _ => {}
        }
        change
    };
    let count = scale.min(MAX_REQUEST_BYTES / (2 * padding.len() + 200));
    let what = format!("{count} {op} of {users} {kind}{userset} as {relation} of {objects}");
    assert!(send(runner, &what, (0..count).map(change)), "{what}");
}

/// A `chain` is the longest to judge, and a `fan` expands to the most steps.
fn write_model(runner: &mut Runner, shape: &str) {
    let named = |relation: &str| json!({"relation": relation});
    let this = json!({"this": {}});
    let from = json!({"tupleToUserset": {"tupleset": named("parent"), "computedUserset": named("member")}});
    let mut relations = json!({"member": this, "parent": this});
    let mut types = vec![json!({"type": "user"})];
    let mut members = vec![json!({"type": "user"}), json!({"type": "doc", "relation": "member"})];
    match shape {
        "follows" => relations["inherited"] = from,
        "chain" => (0..WIDE).for_each(|n| {
            let next = if n + 1 == WIDE { "member".into() } else { format!("r{}", n + 1) };
            relations[format!("r{n}")] = json!({"computedUserset": named(&next)});
        }),
        "fan" => {
            types.extend((0..WIDE).map(|n| json!({"type": format!("t{n}")})));
            members.extend_from_slice(&types[1..]);
            relations["member"] = json!({"union": {"child": vec![this; 10]}});
        }
        _ => {}
    }
    let admits = |kinds: Value| json!({"directly_related_user_types": kinds});
    let metadata =
        json!({"member": admits(members.into()), "parent": admits(json!([{"type": "doc"}]))});
    types.push(json!({"type": "doc", "relations": relations, "metadata": {"relations": metadata}}));
    let definition = json!({"schema_version": "1.1", "type_definitions": types});
    let change = json!({"op": "write_model", "store": "s", "definition": definition});
    assert!(send(runner, shape, [change]), "{shape}");
}

pub(crate) fn send(
    runner: &mut Runner,
    what: &str,
    changes: impl IntoIterator<Item = Value>,
) -> bool {
    let changes = changes.into_iter().map(|it| serde_json::from_value::<Change>(it).unwrap());
    runner.write_patiently(what, &WriteRequest::new(changes.collect()))
}

#[test]
fn the_tuples_of_departed_users_do_not_slow_a_request_about_their_object() {
    const GROUPS: usize = 20_000;
    let mut runner = Runner::new();
    assert!(send(&mut runner, "a store", [json!({"op": "create_store", "name": "s"})]));
    write_model(&mut runner, "plain");
    let tuple = |op, n| json!({"op": op, "store": "s", "user": format!("doc:u{n}#member"), "relation": "member", "object": "doc:1"});
    let offboard = |n| json!({"op": "revoke_all", "subject": format!("doc:u{n}")});
    assert!(send(&mut runner, "usersets", (0..GROUPS).map(|n| tuple("write_tuple", n))));
    assert!(send(&mut runner, "offboardings", (0..GROUPS).map(offboard)));
    assert!(send(&mut runner, "deletions", (0..GROUPS).map(|n| tuple("delete_tuple", n))));
}

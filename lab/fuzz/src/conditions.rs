//! Random requests with conditions: the costliest models, contexts of every shape, and their removal.

use inforce_api::time;
use inforce_ledger::{MAX_CONDITION_BYTES, condition_bytes};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::runner::Runner;
use crate::stores::send;

/// Sends `requests` requests of up to `scale` tuples each, and the sweeps that they call for.
pub(crate) fn fuzz(runner: &mut Runner, seed: u64, requests: usize, scale: usize) {
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..requests {
        if runner.node.ledger().pin().store("s").is_err() {
            assert!(send(runner, "a store", [json!({"op": "create_store", "name": "s"})]));
            write_model(runner, 1);
        }
        match random.random_range(0..20) {
            0 => assert!(send(runner, "a deletion", [json!({"op": "delete_store", "store": "s"})])),
            1..4 => write_model(runner, *[1, 40].choose(&mut random).unwrap()),
            4 => assert!(send(runner, "revoke_all", [json!({"op": "revoke_all", "subject": "0"})])),
            5..7 => {
                runner.node.now_ms += 60_000;
                runner.expire();
            }
            _ => write_tuples(runner, &mut random, scale),
        }
        while runner.node.ledger().needs_sweep() && random.random_ratio(3, 4) {
            runner.sweep();
        }
    }
}

fn write_tuples(runner: &mut Runner, random: &mut StdRng, scale: usize) {
    let op = *["write", "write", "expiring", "delete", "mistyped"].choose(random).unwrap();
    let shape = *["none", "shared", "own", "text", "items", "times"].choose(random).unwrap();
    let users = *[1, scale].choose(random).unwrap();
    let start = random.random_range(0..4) * scale;
    let context = |n: usize| match shape {
        "shared" => json!({"any": 1}),
        "own" => json!({"any": n}),
        "text" => json!({"any": format!("{n:08}").repeat(4_000)}),
        "items" => json!({"any": vec![json!([n % 10]); 8_000]}),
        "times" => json!({"times": vec![time(n as u64); 1_000]}),
        _ => json!({}),
    };
    let each = condition_bytes(&context(start + scale + 1).to_string());
    // Each context of the largest kind stands for 32 tuples, so that a small scale stays quick.
    let count = (MAX_CONDITION_BYTES / each).min(if each > 1_000 { scale / 32 } else { scale });
    let now_ms = runner.node.now_ms;
    let change = |n: usize| {
        let mut change = json!({
            "op": if op == "delete" { "delete_tuple" } else { "write_tuple" },
            "store": "s",
            "user": format!("user:{}", n % users),
            "relation": "r0",
            "object": format!("doc:{n}"),
        });
        let is_wrong = op == "mistyped" && n + 1 == start + count;
        if op != "delete" {
            let context = if is_wrong { json!({"times": 1}) } else { context(n) };
            change["condition"] = json!({"name": "c0", "context": context});
        }
        if op == "expiring" {
            change["expires_at"] = json!(time(now_ms + 1));
        }
        change
    };
    let what = format!("{count} {op} of {users} users with {shape} as their context");
    assert_eq!(send(runner, &what, (start..start + count).map(change)), op != "mistyped", "{what}");
}

/// Each of `width` relations admits each of `width` conditions, all of the greatest length.
fn write_model(runner: &mut Runner, width: usize) {
    let times = json!({"type_name": "TYPE_NAME_LIST", "generic_types": [{"type_name": "TYPE_NAME_TIMESTAMP"}]});
    let any = json!({"type_name": "TYPE_NAME_ANY"});
    let unused = (0..23).map(|n| (format!("{:x<50}", format!("p{n}")), &any));
    let parameters = Value::from_iter(
        unused
            .chain([("any".into(), &any), ("times".into(), &times)])
            .map(|(name, kind)| (name, kind.clone())),
    );
    let names = |letter: char| (0..width).map(move |n| format!("{letter}{n}"));
    let conditions = names('c').map(|name| {
        let expression = format!("any == '{name:x<2000}'");
        (name.clone(), json!({"name": name, "expression": expression, "parameters": parameters}))
    });
    let kinds = Value::from_iter(names('c').map(|name| json!({"type": "user", "condition": name})));
    let of_each = |value: Value| Value::from_iter(names('r').map(|name| (name, value.clone())));
    let metadata = json!({"relations": of_each(json!({"directly_related_user_types": kinds}))});
    let doc =
        json!({"type": "doc", "relations": of_each(json!({"this": {}})), "metadata": metadata});
    let types = json!([{"type": "user"}, doc]);
    let conditions = Value::from_iter(conditions);
    let definition =
        json!({"schema_version": "1.1", "type_definitions": types, "conditions": conditions});
    let change = json!({"op": "write_model", "store": "s", "definition": definition});
    assert!(send(runner, &format!("a model of {width} conditions"), [change]));
}

#[test]
fn replacing_tuples_costs_nothing_for_their_old_contexts() {
    const TUPLES: usize = 6_000;
    let mut runner = Runner::new();
    assert!(send(&mut runner, "a store", [json!({"op": "create_store", "name": "s"})]));
    write_model(&mut runner, 1);
    let write = |n: usize, repeats: usize| {
        let context = json!({"any": format!("{n:08}").repeat(repeats)});
        let condition = json!({"name": "c0", "context": context});
        json!({"op": "write_tuple", "store": "s", "user": "user:0", "relation": "r0", "object": format!("doc:{n}"), "condition": condition})
    };
    for first in (0..TUPLES).step_by(100) {
        assert!(send(&mut runner, "long contexts", (first..first + 100).map(|n| write(n, 4_000))));
    }
    let expires_at = json!(time(runner.node.now_ms + 1));
    let mut short = Vec::from_iter((0..TUPLES).map(|n| write(n, 1)));
    short.iter_mut().for_each(|change| change["expires_at"] = expires_at.clone());
    assert!(send(&mut runner, "short contexts", short));
}

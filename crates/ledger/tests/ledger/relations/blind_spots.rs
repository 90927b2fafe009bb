//! Receipts whose verdict turns on a name, a row or a model that the search can overlook.

use inforce_api::WriteVerdict::{Unverified, Verified};
use inforce_api::{DEACTIVATED, Given};
use inforce_ledger::Triple;
use serde_json::{Value, json};

use super::naive::Model;
use super::{Node, change};

const CLINIC: [&str; 7] = [
    "ward#nurse: [user]",
    "ward#barred: [user]",
    "chart#ward: [ward]",
    "chart#author: [user]",
    "chart#treats: [user]",
    "chart#blocked: [user]",
    "chart#reader: treats or nurse/ward but blocked",
];

/// The clinic's model, with these relations added or replaced.
fn model(lines: &[&str]) -> Value {
    Model::parse(&[&CLINIC, lines].concat()).json()
}

fn clinic(lines: &[&str], tuples: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&model(lines)).unwrap();
    node.write(tuples).unwrap();
    node
}

fn supply(node: &mut Node, relation: &str) {
    node.send(json!([{"op": "supply", "store": "s", "relation": relation}])).unwrap();
}

/// Whether Ana may read `chart:1`, whose row has these links.
fn reads_row(node: &Node, links: Value) -> bool {
    let mut given: Given = json!({"links": links}).to_string().parse().unwrap();
    given.links = given.links.about("chart:1");
    node.check_given(None, "user:ana reader chart:1", &given).unwrap()
}

fn is_verified(node: &mut Node, change: Value) -> bool {
    node.receipt(json!([change])).verdict() == Verified
}

/// Whether a block of `typed` is verified, although `name` still reads the chart.
fn block_passes(name: &str, typed: &str) -> bool {
    let mut node = clinic(&[], &[&format!("user:{name} treats chart:1")]);
    is_verified(&mut node, change("write_tuple", &format!("user:{typed} blocked chart:1")))
        && node.check(&format!("user:{name} reader chart:1")).unwrap()
}

/// Whether a revocation of `typed` is verified, although `name` still reads through a group.
fn revocation_passes(name: &str, typed: &str) -> bool {
    let mut node = clinic(&[], &[]);
    let on_ward =
        |op, subject| json!({"op": op, "subject": subject, "action": "read", "resource": "ward/1"});
    let join = json!({"op": "join", "subject": name, "group": "staff"});
    node.send(json!([join, on_ward("grant", "staff")])).unwrap();
    is_verified(&mut node, on_ward("revoke", typed))
        && node.ledger.allows(Triple { subject: name, action: "read", resource: "ward/1" })
}

/// As an identity provider leaves things when it renames `rosa.lind` to `rosa.berg`.
fn after_a_rename() -> Node {
    let mut node = clinic(&[], &["user:rosa.berg treats chart:1"]);
    let suspend = json!({"op": "suspend", "subject": DEACTIVATED});
    let join = json!({"op": "join", "subject": "rosa.lind", "group": DEACTIVATED});
    node.send(json!([suspend, join])).unwrap();
    node
}

#[test]
fn a_model_that_lifts_a_block_on_rows_is_unverified() {
    let strict = ["chart#reader: treats but barred/ward"];
    for is_rollback in [false, true] {
        let mut node = clinic(&[], &["user:ana treats chart:1", "user:ana barred ward:2"]);
        let newest = node.model(&model(&strict)).unwrap();
        supply(&mut node, "chart#ward");
        assert!(!reads_row(&node, json!({"ward": ["ward:2"]})));
        let receipt = node.receipt(match is_rollback {
            true => json!([{"op": "roll_back_model", "store": "s", "model": newest}]),
            false => json!([{"op": "write_model", "store": "s", "definition": model(&[])}]),
        });
        assert!(reads_row(&node, json!({"ward": ["ward:2"]})));
        assert_eq!((receipt.verdict(), receipt.now_allowed.len()), (Unverified, 1));
    }
}

#[test]
fn a_model_is_judged_even_if_its_store_has_nothing_but_rows() {
    let mut node = clinic(&["chart#reader: author but blocked"], &[]);
    ["chart#author", "chart#blocked"].into_iter().for_each(|it| supply(&mut node, it));
    for (reader, is_kept) in [("author or treats but blocked", true), ("author", false)] {
        let definition = model(&[&format!("chart#reader: {reader}")]);
        let write = json!({"op": "write_model", "store": "s", "definition": definition});
        assert_eq!(is_verified(&mut node, write), is_kept, "{reader}");
    }
}

#[test]
fn a_name_that_has_lost_everything_is_still_somebody_after_a_restart_and_a_mistake_is_not() {
    let mut node = clinic(
        &[],
        &["user:n12 treats chart:1", "user:bo treats chart:1", "user:bo treats chart:2"],
    );
    for _ in 0..2 {
        assert!(is_verified(&mut node, change("delete_tuple", "user:n12 treats chart:1")));
        node.restart();
    }
    for (name, is_somebody) in [("n12", true), ("n21", false)] {
        for change in [
            change("write_tuple", &format!("user:{name} blocked chart:1")),
            change("write_tuple", &format!("user:{name} blocked chart:2")),
            change("delete_tuple", &format!("user:{name} treats chart:1")),
            json!({"op": "revoke_all", "subject": name}),
        ] {
            assert_eq!(is_verified(&mut node, change.clone()), is_somebody, "{change}");
        }
    }
}

#[test]
fn a_block_of_a_renamed_users_old_name_is_unverified() {
    let block = change("write_tuple", "user:rosa.lind blocked chart:1");
    assert!(!is_verified(&mut after_a_rename(), block), "a block of a former name is verified");
}

#[test]
fn a_suspension_of_a_renamed_users_old_name_is_unverified() {
    let suspend = json!({"op": "suspend", "subject": "rosa.lind"});
    let passes = is_verified(&mut after_a_rename(), suspend);
    assert!(!passes, "a suspension of a former name is verified");
}

#[test]
fn a_block_that_drops_a_domain_or_an_accent_is_unverified() {
    let slips = [["tom@clinic.example", "tom"], ["zoë", "zoe"], ["d'arcy", "darcy"]];
    let passed = Vec::from_iter(slips.iter().filter(|[name, typed]| block_passes(name, typed)));
    assert!(passed.is_empty(), "misspelt blocks are verified: {passed:?}");
}

#[test]
fn a_misspelt_revocation_of_access_through_a_group_is_unverified() {
    let slips = [["tom@clinic.example", "tom"], ["zoë", "zoe"]];
    let passed = Vec::from_iter(slips.iter().filter(|[name, it]| revocation_passes(name, it)));
    assert!(passed.is_empty(), "misspelt revocations are verified: {passed:?}");
}

#[test]
fn a_staff_number_with_swapped_digits_is_unverified() {
    let passes = block_passes("n1234", "n1243") || revocation_passes("n1234", "n1243");
    assert!(!passes, "a change for nobody's number is verified");
}

/// Each of Ana's other tuples is there or not, and the row may link to either ward, or to both.
#[test]
fn a_change_on_a_ward_is_verified_exactly_if_no_row_of_that_ward_can_let_her_in() {
    let others = ["user:ana treats chart:1", "user:ana author chart:1", "user:ana nurse ward:3"];
    let rows = [json!({"ward": ["ward:2"]}), json!({"ward": ["ward:2", "ward:3"]})];
    for (op, tuple) in
        [("delete_tuple", "user:ana nurse ward:2"), ("write_tuple", "user:ana barred ward:2")]
    {
        for chosen in 0..1 << others.len() {
            let reader = "chart#reader: treats or nurse/ward but barred/ward or author";
            let mut node = clinic(&[reader], &["user:ana nurse ward:2"]);
            let tuples = others.iter().enumerate().filter(|it| chosen >> it.0 & 1 == 1);
            node.write(tuples.map(|it| it.1)).unwrap();
            supply(&mut node, "chart#ward");
            let receipt = node.receipt(json!([change(op, tuple)]));
            let reads = rows.iter().any(|links| reads_row(&node, links.clone()));
            assert_eq!(receipt.verdict() == Verified, !reads, "{op} {chosen}");
            let supplied = receipt.unseen.first().and_then(|it| it.supplied.as_deref());
            assert_eq!(supplied, reads.then_some("chart#ward"));
        }
    }
}

#[test]
fn offboarding_the_author_of_a_row_is_unverified() {
    let mut node = clinic(&["chart#reader: author"], &["user:ana nurse ward:2"]);
    supply(&mut node, "chart#author");
    let passes = is_verified(&mut node, json!({"op": "revoke_all", "subject": "ana"}));
    let reads = reads_row(&node, json!({"author": ["user:ana"]}));
    assert!(!(passes && reads), "verified, although her rows still let her in");
}

#[test]
fn a_supplied_link_hides_no_access_that_a_removal_leaves() {
    let mut node = clinic(&[], &["user:ana nurse ward:2", "user:ana treats chart:1"]);
    supply(&mut node, "chart#ward");
    let passes = is_verified(&mut node, change("delete_tuple", "user:ana nurse ward:2"));
    let reads = reads_row(&node, json!({"ward": ["ward:2"]}));
    assert!(!(passes && reads), "verified, although she still reads a row of that ward");
}

#[test]
fn a_removal_names_an_older_model_only_if_that_leaves_access() {
    for (line, spoils) in [
        ("chart#reader: treats", false),
        ("chart#reader: nurse/ward", false),
        ("chart#reader: treats or author", true),
        ("chart#reader: author", true),
        ("chart#viewer: treats or author", true),
        ("chart#reviewer: author but treats", true),
    ] {
        let mut node = Node::new();
        let older = node.model(&model(&[line])).unwrap();
        node.model(&model(&[])).unwrap();
        node.write(["user:ana treats chart:1", "user:ana author chart:1"]).unwrap();
        let receipt = node.receipt(json!([change("delete_tuple", "user:ana treats chart:1")]));
        assert_eq!(receipt.verdict(), if spoils { Unverified } else { Verified }, "{line}");
        let named = receipt.unseen.first().and_then(|it| it.model.as_deref());
        let lifts = line.contains("but");
        assert_eq!(named, (spoils && !lifts).then_some(&*older), "{line}");
        assert_eq!(receipt.now_allowed.len(), usize::from(lifts), "{line}");
    }
}

#[test]
fn a_block_that_an_older_model_ignores_is_unverified() {
    let mut node = Node::new();
    let older = node.model(&model(&["chart#reader: treats"])).unwrap();
    node.model(&model(&[])).unwrap();
    node.write(["user:ana treats chart:1"]).unwrap();
    let passes = is_verified(&mut node, change("write_tuple", "user:ana blocked chart:1"));
    let reads = node.check_pinned(Some(&older), "user:ana reader chart:1").unwrap();
    assert!(!(passes && reads), "verified, although a pinned model lets her in");
}

#[test]
fn a_plain_revocation_is_unverified_if_an_older_model_allows_its_check() {
    for (action, rule) in [("reader", "author"), ("viewer", "author"), ("viewer", "treats")] {
        let mut node = Node::new();
        let older = node.model(&model(&[&format!("chart#{action}: {rule}")])).unwrap();
        node.model(&model(&[])).unwrap();
        node.write(["user:ana author chart:1"]).unwrap();
        let plain =
            |op| json!({"op": op, "subject": "ana", "action": action, "resource": "chart/1"});
        node.send(json!([plain("grant")])).unwrap();
        let passes = is_verified(&mut node, plain("revoke"));
        let allows = node.check_pinned(Some(&older), &format!("user:ana {action} chart:1"));
        assert_eq!(Ok(!passes), allows, "{action}: {rule}");
    }
}

#[test]
fn a_permission_that_the_newest_model_subtracts_must_be_gone_under_older_ones_too() {
    for tuple in ["user:ana treats chart:1", "user:ana nurse ward:2", "user:ana reader chart:1"] {
        let mut node = clinic(&["chart#reader: author"], &["user:ana author chart:1"]);
        let newest =
            ["chart#reader: [user] or treats or nurse/ward", "chart#auditor: [user] but reader"];
        node.model(&model(&newest)).unwrap();
        node.write((0..50).map(|it| format!("ward:2 ward chart:{it}"))).unwrap();
        node.write([tuple]).unwrap();
        assert!(!is_verified(&mut node, change("delete_tuple", tuple)), "{tuple}");
    }
}

/// Applications check `author` for edits, and the model has it only to keep authors from signing.
#[test]
fn deleting_a_permission_that_the_model_only_subtracts_is_unverified() {
    let tuples = ["user:ana treats chart:1", "user:ana author chart:1"];
    let mut node = clinic(&["chart#signer: treats but author"], &tuples);
    let passes = is_verified(&mut node, change("delete_tuple", tuples[1]));
    let signs = node.check("user:ana signer chart:1").unwrap();
    assert!(!(passes && signs), "verified, although it let her sign");
}

/// Here `excluded` is a permission too, such as to be let off night duty.
#[test]
fn deleting_a_permission_that_is_named_like_a_block_is_unverified() {
    let [author, excluded] = ["author", "excluded"].map(|relation| {
        let rules =
            [format!("chart#{relation}: [user]"), format!("chart#signer: treats but {relation}")];
        let tuple = format!("user:ana {relation} chart:1");
        let mut node = clinic(&[&rules[0], &rules[1]], &["user:ana treats chart:1", &tuple]);
        let passes = is_verified(&mut node, change("delete_tuple", &tuple));
        assert_eq!(node.check("user:ana signer chart:1"), Ok(true));
        passes
    });
    assert_eq!([author, excluded], [false; 2]);
}

#[test]
fn a_deactivation_by_hand_spoils_no_later_removal() {
    let mut node = clinic(&[], &["user:bo treats chart:1", "user:bo treats chart:2"]);
    assert!(is_verified(&mut node, change("delete_tuple", "user:bo treats chart:1")));
    node.send(json!([{"op": "join", "subject": "bo", "group": DEACTIVATED}])).unwrap();
    let passes = is_verified(&mut node, change("delete_tuple", "user:bo treats chart:2"));
    assert!(passes, "a sound removal is not verified");
}

#[test]
fn deleting_a_subtracted_relation_that_also_gives_a_permission_is_unverified() {
    let tuples = ["user:ana treats chart:1", "user:ana author chart:1"];
    let mut node = clinic(&["chart#signer: treats but author", "chart#editor: author"], &tuples);
    assert!(!is_verified(&mut node, change("delete_tuple", tuples[1])));
    assert_eq!(node.check("user:ana signer chart:1"), Ok(true));
}

#[test]
fn offboarding_a_user_with_many_tuples_is_verified() {
    let mut node = clinic(&[], &[]);
    node.write((0..30_000).map(|chart| format!("user:ana treats chart:{chart}"))).unwrap();
    let passes = is_verified(&mut node, json!({"op": "revoke_all", "subject": "ana"}));
    assert_eq!(node.check("user:ana reader chart:7"), Ok(false));
    assert!(passes, "a sound offboarding is not verified");
}

#[test]
fn no_mistake_makes_its_name_somebodys() {
    let [block, unblock] =
        ["write_tuple", "delete_tuple"].map(|op| change(op, "user:tom blocked chart:1"));
    let [suspend, resume, offboard] =
        ["suspend", "resume", "revoke_all"].map(|op| json!({"op": op, "subject": "tom"}));
    let [deactivate, activate] =
        ["join", "leave"].map(|op| json!({"op": op, "subject": "tom", "group": DEACTIVATED}));
    let removal = change("delete_tuple", "user:tom treats chart:1");
    for mistakes in
        [[&block, &unblock], [&suspend, &resume], [&block, &offboard], [&deactivate, &activate]]
    {
        for next in [&block, &suspend, &offboard, &removal] {
            let mut node = clinic(&[], &["user:tom@clinic.example treats chart:1"]);
            mistakes.iter().for_each(|it| _ = node.send(json!([it])).unwrap());
            assert!(!is_verified(&mut node, next.clone()), "{next} after {mistakes:?}");
        }
    }
}

#[test]
fn a_block_must_hold_under_any_name_that_an_older_model_has_for_the_permission() {
    for (lines, holds) in [
        (&[][..], false),
        (&["chart#viewer: treats"], false),
        (
            &["chart#blocked: [user]", "chart#viewer: treats", "chart#editor: treats but blocked"],
            false,
        ),
        (&["chart#blocked: [user]", "chart#viewer: treats but blocked"], true),
    ] {
        let mut node = Node::new();
        node.model(&Model::parse(&[&["chart#treats: [user]"], lines].concat()).json()).unwrap();
        node.model(&model(&[])).unwrap();
        node.write(["user:ana treats chart:1"]).unwrap();
        let block = change("write_tuple", "user:ana blocked chart:1");
        assert_eq!(is_verified(&mut node, block), holds, "{lines:?}");
    }
}

/// Ana is a nurse of a ward of stored charts, or of rows if there are none, and may treat the first.
#[test]
fn a_change_on_a_ward_of_any_size_is_verified_exactly_if_the_older_model_follows() {
    let removal = ("delete_tuple", "user:ana nurse ward:2", "chart#reader: nurse/ward");
    let block =
        ("write_tuple", "user:ana barred ward:2", "chart#reader: treats but out/ward but out/home");
    let bar = (block.0, block.1, "chart#reader: staff/ward");
    for ((op, tuple, newest), older) in [
        (removal, &["chart#reader: treats"][..]),
        (removal, &["chart#reader: nurse/ward but blocked"]),
        (removal, &["chart#reader: treats or nurse/ward"]),
        (removal, &["chart#viewer: treats"]),
        (removal, &["chart#viewer: nurse/ward"]),
        (block, &["chart#reader: treats but out/home"]),
        (block, &["chart#reader: treats but out/ward"]),
        (block, &["chart#reader: treats but out/ward", "ward#out: barred but nurse"]),
        (block, &["chart#viewer: treats but barred/ward"]),
        (block, &[]),
        (bar, &["chart#reader: nurse/ward"]),
        (bar, &["chart#reader: treats"]),
        (bar, &["chart#reader: staff/ward"]),
    ] {
        for (charts, treats) in [(0, true), (1, false), (1, true), (50, false), (50, true)] {
            let model = |lines| {
                let common =
                    ["chart#home: [ward]", "ward#out: barred", "ward#staff: nurse but barred"];
                Model::parse(&[&CLINIC[..6], &common, lines].concat()).json()
            };
            let mut node = Node::new();
            let pinned = node.model(&model(older)).unwrap();
            node.model(&model(std::slice::from_ref(&newest))).unwrap();
            node.write(["user:ana nurse ward:2"]).unwrap();
            node.write(treats.then_some("user:ana treats chart:1")).unwrap();
            node.write((1..=charts).map(|it| format!("ward:2 ward chart:{it}"))).unwrap();
            let mut row = Given::default();
            if charts == 0 {
                supply(&mut node, "chart#ward");
                row = json!({"links": {"chart:1#ward": ["ward:2"]}}).to_string().parse().unwrap();
            }
            let passes = is_verified(&mut node, change(op, tuple));
            let asked =
                older.first().map_or("treats", |it| &it["chart#".len()..it.find(':').unwrap()]);
            let reads = node.check_given(Some(&pinned), &format!("user:ana {asked} chart:1"), &row);
            assert_eq!(passes, !reads.unwrap(), "{op} {older:?} {charts} {treats}");
        }
    }
}

#[test]
fn a_block_on_a_ward_is_verified_once_no_row_can_let_her_in() {
    let lines = ["ward#staff: nurse but barred", "chart#reader: staff/ward"];
    let mut node = clinic(&lines, &["user:ana nurse ward:2", "user:ana nurse ward:3"]);
    supply(&mut node, "chart#ward");
    for (ward, is_last) in [(2, false), (3, true), (3, true)] {
        let passes =
            is_verified(&mut node, change("write_tuple", &format!("user:ana barred ward:{ward}")));
        let reads = reads_row(&node, json!({"ward": ["ward:2", "ward:3"]}));
        assert_eq!((passes, reads), (is_last, !is_last), "{ward}");
    }
}

#[test]
fn an_offboarding_can_be_repeated_and_can_come_with_a_suspension() {
    let [suspend, offboard] =
        ["suspend", "revoke_all"].map(|op| json!({"op": op, "subject": "ana"}));
    for requests in [
        [json!([offboard]), json!([offboard]), json!([suspend])],
        [json!([suspend, offboard]), json!([suspend, offboard]), json!([offboard, suspend])],
    ] {
        let mut node = clinic(&[], &["user:ana treats chart:1"]);
        for request in requests {
            assert_eq!(node.receipt(request.clone()).verdict(), Verified, "{request}");
        }
    }
}

#[test]
fn an_offboarding_with_a_suspension_reaches_one_person_however_the_name_is_spelt() {
    for name in ["ana", "user:ana", "contractor/ana", "service:billing"] {
        let mut node = Node::new();
        node.send(json!([{"op": "grant", "subject": name, "action": "read", "resource": "x"}]))
            .unwrap();
        let request = json!(["suspend", "revoke_all"].map(|op| json!({"op": op, "subject": name})));
        for _ in 0..2 {
            let receipt = node.receipt(request.clone());
            assert_eq!((receipt.verdict(), receipt.people_reached), (Verified, Some(1)), "{name}");
        }
    }
}

#[test]
fn a_stale_tuple_leaves_a_renamed_users_old_name_nobodys() {
    let mut node = after_a_rename();
    node.write(["user:rosa.lind treats chart:9"]).unwrap();
    let passes = is_verified(&mut node, change("write_tuple", "user:rosa.lind blocked chart:1"));
    assert_eq!(node.check("user:rosa.berg reader chart:1"), Ok(true));
    assert!(!passes, "a stale tuple has made her old name somebody's");
}

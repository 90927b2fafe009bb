//! A mistake spoils the verdict, and an ordinary change does not, however many objects it bears on.

use inforce_api::WriteVerdict::{self, AccessRemains, Unverified, Verified};
use inforce_api::{Because, Receipt};
use serde_json::{Value, json};

use super::naive::Model;
use super::{Node, change};

const HOSPITAL: [&str; 12] = [
    "group#member: [user,group#member]",
    "ward#staff: [user,group#member]",
    "ward#banned: [user]",
    "chart#ward: [ward]",
    "chart#treats: [user,group#member]",
    "chart#author: [user]",
    "chart#licensed: [user]",
    "chart#blocked: [user,user+low,group#member]",
    "chart#reader: treats or staff/ward but blocked but banned/ward",
    "chart#writer: treats but blocked",
    "chart#signer: treats and licensed",
    "chart#visitor: [user]",
];

/// Reads `leave ana nurses`, or with a store `s delete_tuple user:ana treats chart:1`.
fn parse(line: &str) -> Value {
    match Vec::from_iter(line.split(' '))[..] {
        [op, subject] => json!({"op": op, "subject": subject}),
        [op @ ("join" | "leave"), subject, group] => {
            json!({"op": op, "subject": subject, "group": group})
        }
        [op, resource, parent] => json!({"op": op, "resource": resource, "parent": parent}),
        [op, subject, action, resource] => {
            json!({"op": op, "subject": subject, "action": action, "resource": resource})
        }
        [store, op, user, relation, object] => {
            json!({"op": op, "store": store, "user": user, "relation": relation, "object": object})
        }
        _ => panic!("{line}"),
    }
}

/// The hospital's model, with these relations added or replaced.
fn model(lines: &[&str]) -> Value {
    Model::parse(&[&HOSPITAL, lines].concat()).json()
}

fn hospital(tuples: &[&str], facts: &[&str]) -> Node {
    let mut node = Node::new();
    node.model(&model(&[])).unwrap();
    node.write(tuples).unwrap();
    node.send(facts.iter().map(|it| parse(it)).collect()).unwrap();
    node
}

#[track_caller]
fn expect(node: &mut Node, line: &str, verdict: WriteVerdict) -> Receipt {
    let receipt = node.receipt(line.split("; ").map(parse).collect());
    assert_eq!(receipt.verdict(), verdict, "{line}: {}", json!(receipt));
    receipt
}

/// Its first change has a name that nothing vouches for, and is like no change that would take anything.
#[track_caller]
fn expect_stranger(node: &mut Node, line: &str) {
    let receipt = expect(node, line, Unverified);
    assert_eq!((receipt.reached_nobody, receipt.missed), (vec![0], Vec::new()), "{line}");
}

/// Nothing spoils its verdict but that it leads to a block.
#[track_caller]
fn expect_lift(node: &mut Node, line: &str) -> Receipt {
    let receipt = expect(node, line, Unverified);
    assert_eq!(receipt.unverified, receipt.waivable, "{line}");
    receipt
}

fn admit(node: &mut Node, ward: u32, charts: u32) {
    node.write((0..charts).map(|n| format!("ward:{ward} ward chart:{ward}-{n}"))).unwrap();
}

#[test]
fn an_offboarding_of_a_name_that_holds_nothing_reaches_nobody() {
    let facts = ["grant pat read ward/4", "grant bo read ward/4", "suspend Pat"];
    let mut node = hospital(&["user:cy treats chart:2", "user:dee blocked chart:2"], &facts);
    for name in ["Pat", "patt", "user:Cy", "chart:2", "chart/2", "ward/4"] {
        assert_eq!(
            expect(&mut node, &format!("revoke_all {name}"), Unverified).reached_nobody,
            [0]
        );
    }
    assert_eq!(expect(&mut node, "revoke_all bo; revoke_all Pat", Unverified).reached_nobody, [1]);
    expect(&mut node, "revoke pat read ward/4; revoke_all pat", Verified);
    expect_stranger(&mut node, "revoke_all dee");
    expect(&mut node, "grant dee read ward/4", Verified);
    for _ in 0..2 {
        expect(&mut node, "revoke_all dee", Verified);
    }
}

#[test]
fn a_removal_that_misses_names_the_change_that_was_meant_and_a_repeat_does_not() {
    let tuples = ["user:ana treats chart:1", "user:ana member group:night", "ward:4 ward chart:2"];
    let facts = ["grant Pat.Lee read records", "join pat nurses", "set_parent scan/7 radiology"];
    for (sent, meant) in [
        ("revoke pat.lee read records", "revoke Pat.Lee read records"),
        ("leave Pat Nurses", "leave pat nurses"),
        ("revoke pat member nurses", "leave pat nurses"),
        ("other delete_tuple user:ana treats chart:1", "s delete_tuple user:ana treats chart:1"),
        ("leave ana group/night", "s delete_tuple user:ana member group:night"),
        ("leave user:ana group:night", "s delete_tuple user:ana member group:night"),
        ("unset_parent chart:2 ward:4", "s delete_tuple ward:4 ward chart:2"),
    ] {
        let mut node = hospital(&tuples, &facts);
        node.send(json!([{"op": "create_store", "name": "other"}])).unwrap();
        let receipt = expect(&mut node, sent, Unverified);
        assert_eq!(json!(receipt.missed), json!([{"change": 0, "meant": parse(meant)}]), "{sent}");
        assert_eq!([(); 2].map(|()| expect(&mut node, meant, Verified).changed), [1, 0]);
    }
    for typo in [
        "revoke Pat.Lee raed records",
        "revoke Pat.Lee read record",
        "leave patt nurses",
        "leave pat nurse",
        "unset_parent scna/7 radiology",
        "s delete_tuple user:anna treats chart:1",
    ] {
        expect_stranger(&mut hospital(&tuples, &facts), typo);
    }
}

#[test]
fn a_removal_misses_by_a_type_a_domain_an_accent_or_the_order_of_its_names() {
    let tuples = ["user:cy@h.example treats chart:1", "user:7 treats chart:1"];
    let facts = [
        "join ana group/nurses",
        "grant ana read ward/4",
        "grant bo@h.example read ward/4",
        "grant zoë read ward/4",
    ];
    for (sent, meant) in [
        ("revoke zoe\u{308} read ward/4", "revoke zoë read ward/4"),
        ("revoke ana ward/4 read", "revoke ana read ward/4"),
    ] {
        let mut node = hospital(&tuples, &facts);
        let receipt = expect(&mut node, sent, Unverified);
        assert_eq!(json!(receipt.missed), json!([{"change": 0, "meant": parse(meant)}]), "{sent}");
        assert_eq!([(); 2].map(|()| expect(&mut node, meant, Verified).changed), [1, 0]);
    }
    for partial in [
        "leave ana nurses",
        "revoke ana read 4",
        "revoke Bo read ward/4",
        "revoke ana@h.example read ward/4",
        "s delete_tuple user:cy treats chart:1",
    ] {
        expect_stranger(&mut hospital(&tuples, &facts), partial);
    }
    for another in [
        "leave ana team/nurses",
        "revoke ana read room/4",
        "revoke bo@agency.example read ward/4",
        "s delete_tuple group:7#member treats chart:1",
    ] {
        let known = ["join bo team/nurses", "grant bo@agency.example read room/4"];
        let tuples = [&tuples[..], &["user:cy member group:7"]].concat();
        expect(&mut hospital(&tuples, &[&facts[..], &known].concat()), another, Verified);
    }
}

fn hospital_in_two_cases() -> Node {
    let tuples = ["user:p7 treats chart:7", "user:Bo treats chart:1", "user:bo treats chart:2"];
    let facts = [
        "grant Cy read chart",
        "grant cy read other",
        "grant fay read Ward/A",
        "grant gus read ward/a",
        "grant Eve read chart",
        "grant eve read chart",
        "join ana group/Nurses",
        "join gus group/nurses",
    ];
    hospital(&tuples, &facts)
}

#[test]
fn a_change_misses_by_its_case_although_both_cases_are_in_use() {
    for (sent, meant) in [
        ("revoke cy read chart", "revoke Cy read chart"),
        ("revoke fay read ward/a", "revoke fay read Ward/A"),
        ("leave ana group/nurses", "leave ana group/Nurses"),
        ("s delete_tuple user:bo treats chart:1", "s delete_tuple user:Bo treats chart:1"),
        ("revoke_all eve", "revoke_all Eve"),
        ("revoke_all Eve", "revoke_all eve"),
        ("revoke_all user:bo", "revoke_all Bo"),
        ("suspend eve", "suspend Eve"),
        ("suspend group/nurses", "suspend group/Nurses"),
        ("s write_tuple user:P7 blocked chart:7", "s write_tuple user:p7 blocked chart:7"),
    ] {
        let mut node = hospital_in_two_cases();
        let receipt = expect(&mut node, sent, Unverified);
        assert_eq!(json!(receipt.missed), json!([{"change": 0, "meant": parse(meant)}]), "{sent}");
        assert_eq!(expect(&mut node, meant, Verified).changed, 1);
        let both = format!("{sent}; {meant}");
        match sent.contains("P7") {
            true => expect_stranger(&mut hospital_in_two_cases(), &both),
            false => _ = expect(&mut hospital_in_two_cases(), &both, Verified),
        }
    }
}

#[test]
fn another_case_that_has_nothing_to_lose_spoils_no_verdict() {
    let mut node = hospital_in_two_cases();
    node.write(["user:P7 blocked chart:7", "user:gus treats chart:8"]).unwrap();
    for line in [
        "revoke cy read other",
        "revoke gus read ward/a",
        "leave gus group/nurses",
        "s write_tuple user:bo treats chart:3",
        "s write_tuple user:p7 blocked chart:8",
        "s write_tuple user:gus blocked chart:7",
        "suspend user:p7",
    ] {
        assert_eq!([(); 2].map(|()| expect(&mut node, line, Verified).changed), [1, 0]);
    }
}

fn hospital_with_groups() -> Node {
    let tuples = [
        "user:ana treats chart:1",
        "user:ana treats chart:smith",
        "user:cyril member group:night",
        "group:night#member treats chart:2",
    ];
    let facts = ["grant nurses read chart", "join ana nurses", "grant gus.lee read chart"];
    hospital(&tuples, &facts)
}

#[test]
fn a_slip_is_unverified_however_far_the_name_that_was_meant() {
    for line in [
        "revoke anna read chart",
        "revoke ana read chrt",
        "revoke ana raed chart",
        "revoke gus.le read chrt",
        "leave anna nurse",
        "s delete_tuple user:cyrl treats chart:2",
        "s write_tuple user:anna blocked chart:1",
        "s write_tuple user:anna blocked chart:9",
        "s write_tuple user:ana blocked chart:Smith",
        "s write_tuple user:ana blocked chart:11",
    ] {
        expect_stranger(&mut hospital_with_groups(), line);
    }
}

#[test]
fn a_stranger_is_unverified_without_a_guess_and_a_repeat_is_verified() {
    for line in [
        "revoke anna write chart",
        "revoke zed read chart",
        "revoke ana read 4",
        "revoke ana print chart",
        "leave ana porters",
        "s delete_tuple user:ana treats chart:7",
        "revoke cyrl read chart",
        "s write_tuple user:newcomer blocked chart:1",
        "s write_tuple user:anna blocked chart:1; s write_tuple user:ana blocked chart:1",
    ] {
        let mut node = hospital_with_groups();
        (0..2).for_each(|_| expect_stranger(&mut node, line));
    }
    for line in ["revoke gus.lee read chart", "s write_tuple user:ana blocked chart:1"] {
        let mut node = hospital_with_groups();
        expect(&mut node, line, Verified);
        assert_eq!(expect(&mut node, line, Verified).changed, 0);
    }
}

#[test]
fn a_removal_from_a_renamed_users_old_name_reaches_nobody() {
    let facts = ["join maiden scim/deactivated", "join married nurses", "grant married read x"];
    let mut node = hospital(&["user:married treats chart:1"], &facts);
    for line in
        ["leave maiden nurses", "revoke maiden read x", "s delete_tuple user:maiden treats chart:1"]
    {
        assert_eq!(expect(&mut node, line, Unverified).reached_nobody, [0]);
    }
    expect(&mut node, "grant user:maiden read y", Verified);
    expect(&mut node, "s delete_tuple user:maiden treats chart:1", Unverified);
}

#[test]
fn a_plain_change_is_judged_in_the_stores_that_answer_its_check() {
    let tuples = ["user:ana member group:night", "group:night#member treats chart:1"];
    let mut node =
        hospital(&tuples, &["grant ana reader chart/1", "grant bo print x", "grant a/b print x"]);
    for line in ["revoke user:ana treats chart:1", "revoke ana reader chart/1"] {
        let receipt = expect(&mut node, line, AccessRemains);
        assert_eq!(receipt.still_allowed[0].store.as_deref(), Some("s"));
    }
    for line in
        ["revoke bo reader chart/1", "revoke ana print chart/1", "revoke a/b reader chart/1"]
    {
        expect(&mut node, line, Verified);
    }
    for (relation, verdict) in [("blocked", Unverified), ("treats", Verified)] {
        let tuple = format!("user:ana {relation} chart:1");
        let receipt = expect(&mut node, &format!("grant {tuple}"), verdict);
        assert_eq!(json!(receipt.missed[0].meant), change("write_tuple", &tuple));
    }
}

#[test]
fn only_a_resume_lets_anybody_in_and_stays_verified() {
    let tuples = [
        "user:ana treats chart:1",
        "user:ana member group:agency",
        "group:agency#member blocked chart:1",
        "user:bo treats chart:1",
        "user:bo blocked chart:1",
    ];
    let facts = ["grant pat read x", "join pat days", "join days firm", "suspend firm"];
    for (line, verdict, findings) in [
        ("s delete_tuple user:ana member group:agency", Unverified, 1),
        ("leave pat days", Unverified, 1),
        ("leave days firm", Unverified, 1),
        ("s delete_tuple user:bo blocked chart:1", Unverified, 1),
        ("resume firm", Verified, 0),
        ("suspend pat; leave pat days", Verified, 0),
    ] {
        let receipt = expect(&mut hospital(&tuples, &facts), line, verdict);
        assert_eq!([receipt.now_allowed.len(), receipt.waivable.len()], [findings; 2], "{line}");
    }
}

const OF_EACH_KIND: [&str; 8] = [
    "user:ana treats chart:1",
    "user:ana author chart:1",
    "user:ana blocked chart:1+low",
    "user:bo member group:agency",
    "group:agency#member blocked chart:1",
    "ward:4 ward chart:1",
    "user:cy staff ward:4",
    "user:cy banned ward:4",
];

fn remodel(tuples: &[&str], model: &Value) -> Receipt {
    hospital(tuples, &[]).receipt(json!([{"op": "write_model", "store": "s", "definition": model}]))
}

#[test]
fn a_model_that_weakens_a_restriction_is_unverified() {
    for (line, relation) in [
        ("chart#writer: treats", "chart#writer"),
        ("chart#writer: treats but blocked or author", "chart#writer"),
        ("chart#writer: treats but banned/ward", "chart#writer"),
        ("chart#reader: treats or staff/ward but blocked", "chart#reader"),
        ("chart#reader: staff/ward but blocked but banned/ward or writer", "chart#reader"),
        ("chart#blocked: [user,user+low]", "chart#reader"),
        ("chart#blocked: [user,user+low,group#member] but author", "chart#reader"),
        ("chart#blocked: [user,user+low,group#member] and licensed", "chart#reader"),
        ("ward#banned: [user] but staff", "chart#reader"),
        ("chart#signer: treats", "chart#signer"),
    ] {
        let receipt = remodel(&OF_EACH_KIND, &model(&[line]));
        assert_eq!(receipt.verdict(), Unverified, "{line}");
        let because = &receipt.now_allowed[0].because;
        assert!(matches!(because, Some(Because::Excluded { by, .. }) if by == relation), "{line}");
    }
    let mut laxer = model(&[]);
    laxer["conditions"]["low"]["expression"] = "x < 1".into();
    assert_eq!(remodel(&OF_EACH_KIND, &laxer).verdict(), Unverified);
}

#[test]
fn a_model_that_keeps_its_restrictions_is_verified() {
    for lines in [
        &[][..],
        &["chart#printer: treats"],
        &["chart#visitor: [user] or treats"],
        &["chart#writer: author or treats but blocked"],
        &["chart#writer: treats but blocked or visitor"],
        &["chart#writer: treats and author but blocked but banned/ward"],
        &["chart#reader: staff/ward or treats but banned/ward but blocked"],
        &["chart#barred: banned/ward or blocked", "chart#reader: treats or staff/ward but barred"],
        &["chart#blocked: [user,user+low,user:*,group#member] or author"],
        &["chart#signer: licensed and writer"],
    ] {
        let receipt = remodel(&OF_EACH_KIND, &model(lines));
        assert_eq!((receipt.verdict(), receipt.now_allowed), (Verified, vec![]), "{lines:?}");
    }
    let with_no_blocks = remodel(&OF_EACH_KIND[..2], &model(&["chart#writer: treats"]));
    assert_eq!(with_no_blocks.verdict(), Verified);
}

#[test]
fn an_unbinding_is_unverified_only_if_a_group_is_blocked() {
    for (relation, verdict) in [("blocked", Unverified), ("treats", Verified)] {
        let tuple = format!("group:agency#member {relation} chart:1");
        let tuples = [&tuple, "user:ana blocked chart:1", "user:bo treats chart:1"];
        let mut node = hospital(&tuples, &["join bo group/agency"]);
        node.send(json!([{"op": "bind_groups", "store": "s", "relation": "member"}])).unwrap();
        node.settle();
        assert_eq!(node.receipt(json!([{"op": "bind_groups", "store": "s"}])).verdict(), verdict);
    }
}

#[test]
fn leaving_a_ward_of_100_000_charts_reports_just_what_is_left_or_lifted() {
    let tuples = [
        "group:night#member member group:nurses",
        "group:nurses#member staff ward:4",
        "user:ana blocked chart:4-0",
        "user:moved staff ward:5",
    ];
    let mut node = hospital(&tuples, &[]);
    admit(&mut node, 4, 100_000);
    admit(&mut node, 5, 5_000);
    node.write(["user:kept treats chart:4-99999", "user:freed treats chart:x"]).unwrap();
    node.write(["group:porters#member blocked chart:x"]).unwrap();
    for (user, verdict) in [("bo", Verified), ("moved", Verified), ("kept", AccessRemains)] {
        let tuple = format!("user:{user} member group:night");
        node.write([&tuple]).unwrap();
        let receipt = expect(&mut node, &format!("s delete_tuple {tuple}"), verdict);
        assert_eq!(receipt.unchecked, [0; 0], "{user}");
        assert_eq!(receipt.now_allowed, [], "{user}");
    }
    let shift = Vec::from_iter((0..500).map(|n| format!("user:{n} member group:night")));
    node.write(&shift).unwrap();
    let receipt = node.receipt(shift.iter().map(|it| change("delete_tuple", it)).collect());
    assert_eq!(receipt.verdict(), Verified);

    node.write(["group:nurses#member blocked chart:x"]).unwrap();
    for user in ["bo", "freed"] {
        let tuple = format!("user:{user} member group:night");
        node.write([&tuple]).unwrap();
        let receipt = expect_lift(&mut node, &format!("s delete_tuple {tuple}"));
        assert_eq!(receipt.now_allowed[0].check.is_some(), user == "freed", "{user}");
    }
}

#[test]
fn a_ban_from_a_ward_of_2_000_charts_is_verified() {
    let mut node = hospital(&["user:bo staff ward:4"], &[]);
    admit(&mut node, 4, 2_000);
    expect(&mut node, "s write_tuple user:bo banned ward:4", Verified);
}

#[test]
fn a_removal_that_cannot_be_checked_reports_no_block_where_none_could_be() {
    let tuples = [
        "user:bo member group:nurses",
        "group:nurses#member treats chart:1",
        "user:bo staff ward:4",
        "ward:4 ward chart:1",
        "user:bo blocked chart:1+low",
    ];
    let line = "s delete_tuple user:bo member group:nurses";
    assert_eq!(expect(&mut hospital(&tuples, &[]), line, Unverified).now_allowed, []);
}

#[test]
fn a_link_is_judged_for_each_person_whom_it_reaches() {
    let [admit, discharge] =
        ["write", "delete"].map(|it| format!("s {it}_tuple ward:4 ward chart:1"));
    let transfer = format!("{discharge}; s write_tuple ward:5 ward chart:1");
    let staff = ["user:bo member group:nurses", "group:nurses#member staff ward:4"];
    for (more, line, verdict) in [
        ("user:bo treats chart:2", &discharge, Verified),
        ("user:bo treats chart:1", &discharge, AccessRemains),
        ("user:bo staff ward:5", &transfer, Verified),
    ] {
        let mut node = hospital(&[staff[0], staff[1], "user:cy banned ward:9", more], &[]);
        expect(&mut node, &admit, Verified);
        assert_eq!(expect(&mut node, line, verdict).unchecked, [0; 0]);
    }
    for (more, gets_in) in [("user:cy treats chart:1", true), ("user:cy treats chart:2", false)] {
        let mut node = hospital(&[staff[0], staff[1], "user:cy banned ward:4", more], &[]);
        expect(&mut node, &admit, Verified);
        assert_eq!(expect_lift(&mut node, &discharge).now_allowed[0].check.is_some(), gets_in);
    }
}

#[test]
fn a_team_that_leaves_a_widely_used_group_is_judged_for_each_member() {
    let tuples = [
        "group:night#member member group:nurses",
        "group:nurses#member blocked chart:x",
        "user:ana member group:night",
        "user:ana treats chart:x",
    ];
    let mut node = hospital(&tuples, &[]);
    node.write((0..100).map(|n| format!("group:nurses#member treats chart:{n}"))).unwrap();
    let receipt = expect(&mut node, &format!("s delete_tuple {}", tuples[0]), Unverified);
    assert_eq!(&*receipt.now_allowed[0].check.as_ref().unwrap().subject, "user:ana");
}

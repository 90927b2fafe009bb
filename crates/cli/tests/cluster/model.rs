//! Groups, roles, parents, suspension and preconditions; and the queries that must agree with the
//! checks on all of them.

use inforce_api::{
    Access, AccessPage, Grant, HoldersQuery, Must, Outcome, Precondition, ProblemKind, Verdict,
    WriteRequest,
};
use reqwest::Method;
use serde_json::json;

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, http, reader, reply};

const SUBJECTS: [&str; 6] = ["ana", "bo", "cy", "nurses", "staff", "agency"];
const ACTIONS: [&str; 4] = ["read", "note", "viewer", "carer"];
const RESOURCES: [&str; 3] = ["chart/17", "ward/4", "canteen"];

/// Each step's commands, and then every resource that `ana`, `bo` and `cy` may read.
const STORY: &[(&[&str], [&[&str]; 3])] = &[
    (&["grant nurses carer ward/4", "grant cy read canteen"], [&[], &[], &["canteen"]]),
    (&["join ana nurses", "join cy agency", "join agency nurses"], [&[], &[], &["canteen"]]),
    (
        &["define-role carer viewer note", "define-role viewer read"],
        [&["ward/4"], &[], &["canteen", "ward/4"]],
    ),
    (
        &["set-parent chart/17 ward/4", "join nurses staff", "grant staff read canteen"],
        [&["canteen", "chart/17", "ward/4"], &[], &["canteen", "chart/17", "ward/4"]],
    ),
    // Two cycles, and a suspension that takes cy's own grant with it.
    (
        &["join staff nurses", "set-parent ward/4 chart/17", "join bo staff", "suspend agency"],
        [&["canteen", "chart/17", "ward/4"], &["canteen", "chart/17", "ward/4"], &[]],
    ),
    (
        &["resume agency", "revoke-all ana", "leave staff nurses", "unset-parent chart/17 ward/4"],
        [&[], &["canteen"], &["canteen", "ward/4"]],
    ),
    (&["define-role viewer", "revoke staff read canteen"], [&[], &[], &["canteen"]]),
];

#[tokio::test]
async fn checks_lists_and_explanations_agree_after_every_kind_of_change() {
    let cluster = Cluster::start(2).await;
    for (step, (commands, readable)) in STORY.iter().enumerate() {
        cluster.run_all(commands).await;
        let allowed = allowed_by_checks(&cluster, step % 2).await;
        for (subject, expected) in SUBJECTS.into_iter().zip(readable) {
            let reads =
                allowed.iter().filter(|it| (&*it.subject, &*it.action) == (subject, "read"));
            let resources: Vec<_> = reads.map(|it| it.resource.as_str()).collect();
            assert_eq!(resources, *expected, "{subject} after {commands:?}");
        }
        assert_eq!(allowed_by_explanations(&cluster, step).await, allowed, "{commands:?}");
        assert_eq!(allowed_by_permissions(&cluster).await, allowed, "{commands:?}");
        assert_eq!(allowed_by_holders(&cluster).await, allowed, "{commands:?}");
    }
}

fn every_check() -> Vec<Grant> {
    let pairs = SUBJECTS.into_iter().flat_map(|subject| ACTIONS.map(|action| (subject, action)));
    sorted(pairs.flat_map(|(s, a)| RESOURCES.map(|r| Grant::new(s, a, r).unwrap())))
}

fn sorted(checks: impl IntoIterator<Item = Grant>) -> Vec<Grant> {
    let mut checks = Vec::from_iter(checks);
    checks.sort();
    checks
}

fn check_of(Access { subject, action, resource, .. }: Access) -> Grant {
    Grant { subject, action, resource }
}

async fn allowed_by_checks(cluster: &Cluster, server: usize) -> Vec<Grant> {
    let mut worker = cluster.worker(server);
    let mut allowed = Vec::new();
    for check in every_check() {
        match worker.check(&check).await {
            Allow => allowed.push(check),
            answer => assert_eq!(answer, Deny),
        }
    }
    allowed
}

async fn allowed_by_explanations(cluster: &Cluster, node: usize) -> Vec<Grant> {
    let client = cluster.client.only(node);
    let mut allowed = Vec::new();
    for check in every_check() {
        if client.explain(&check).await.unwrap().decision == Verdict::Allow {
            allowed.push(check);
        }
    }
    allowed
}

async fn allowed_by_permissions(cluster: &Cluster) -> Vec<Grant> {
    let mut rows = Vec::new();
    for subject in SUBJECTS {
        let page = cluster.inforce("permissions --json").arg(subject).run().await.json();
        rows.extend(serde_json::from_value::<AccessPage>(page).unwrap().access);
    }
    sorted(rows.into_iter().map(check_of))
}

/// In small pages, each from another node.
async fn allowed_by_holders(cluster: &Cluster) -> Vec<Grant> {
    let mut rows = Vec::new();
    for resource in RESOURCES.map(|name| name.parse().unwrap()) {
        let limit = 3.try_into().unwrap();
        let mut query =
            HoldersQuery { resource, action: None, only_stores: false, after: None, limit };
        for node in 0.. {
            let page = cluster.client.only(node).holders(&query).await.unwrap();
            rows.extend(page.access);
            query.after = page.next;
            if query.after.is_none() {
                break;
            }
        }
    }
    sorted(rows.into_iter().map(check_of))
}

#[tokio::test]
async fn answers_are_put_in_words_for_people() {
    let cluster = Cluster::start(0).await;
    let says = async |line, words| cluster.inforce(line).run().await.ended(0, words);
    for command in STORY[..4].iter().flat_map(|(commands, _)| *commands) {
        cluster.inforce(command).run().await.succeeded();
    }
    let why = "by the grant nurses carer ward/4
  cy is in agency, which is in nurses
  read is part of viewer, which is part of carer
  chart/17 is under ward/4";
    says("explain cy read chart/17", why).await;
    says("explain ana note canteen", "no grant reaches it\n  ana is in nurses, staff").await;
    says("holders chart/17 --action note", "ana      note    chart/17  nurses carer ward/4").await;
    says("names group", "agency\nnurses\nstaff\n").await;
    says("names resource c", "canteen\nchart/17\n").await;

    says("suspend agency", "in force").await;
    says("explain cy read canteen", "agency is suspended").await;
    says("permissions cy", "no access: agency is suspended").await;
}

#[tokio::test]
async fn no_name_steers_the_terminal_or_forges_a_line() {
    let cluster = Cluster::start(0).await;
    let hostile = "x\x1b[2K\r\u{9b}\nforged";
    cluster.write([Grant::new(hostile, hostile, hostile).unwrap().grant()]).await;
    let names_taken =
        [("permissions", 1), ("holders", 1), ("explain", 3), ("names action", 0), ("audit", 0)];
    for (command, names) in names_taken {
        for format in ["", " --json"] {
            let command = cluster.inforce(&format!("{command}{format}"));
            let text = (0..names).fold(command, |it, _| it.arg(hostile)).run().await.succeeded();
            let is_inert = !text.contains(['\x1b', '\r', '\u{9b}']) && !text.contains("\nforged");
            assert!(text.contains("forged") && is_inert, "{text:?}");
        }
    }
}

#[tokio::test]
async fn a_bad_question_gets_a_clear_error() {
    let cluster = Cluster::start(0).await;
    let cases = [
        ("/v1/permissions", "subject"),
        ("/v1/permissions?subject=ana&limit=0", "1 to 10000"),
        ("/v1/holders?resource=ward&after=9.x", "not a cursor"),
        ("/v1/explain?subject=ana&action=&resource=ward", "1 to 1024"),
        ("/v1/names?kind=planet", "planet"),
    ];
    for (path, words) in cases {
        let (status, problem) = reply(cluster.http(0, Method::GET, path)).await;
        assert!(status == 400 && problem.to_string().contains(words), "{path}: {problem}");
        let anonymous = http(Method::GET, cluster.nodes()[0].url.clone() + path);
        assert_eq!(reply(anonymous).await.0, 401, "{path}");
    }
}

#[tokio::test]
async fn a_subject_in_over_a_thousand_groups_is_answered() {
    let cluster = Cluster::start(1).await;
    let join = |group| json!({"op": "join", "subject": "ana", "group": format!("group-{group}")});
    let joins = (0..1_024).map(|group| serde_json::from_value(join(group)).unwrap());
    cluster.write(joins.chain([reader("ana").grant()])).await;

    let answer = cluster.worker(0).ask(&json!(reader("ana")).to_string()).await;
    assert_eq!(answer["decision"], "allow", "{answer}");
    assert_eq!(json!(cluster.client.explain(&reader("ana")).await.unwrap().decision), "allow");
}

#[tokio::test]
async fn of_handovers_that_race_under_one_precondition_exactly_one_applies() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("ana").grant()]).await;
    let handovers = ["bo", "cy", "di"].map(|heir| {
        let Grant { subject, action, resource } = reader("ana");
        let preconditions = vec![Precondition { must: Must::Exist, subject, action, resource }];
        let changes = vec![reader("ana").revoke(), reader(heir).grant()];
        WriteRequest { preconditions, ..WriteRequest::new(changes) }
    });
    let sent = (0..3).map(|node| cluster.client.write_once(node, &handovers[node]));
    let replies = futures_util::future::join_all(sent).await;
    let loser = replies.iter().position(Result::is_err).unwrap();
    for error in replies.iter().filter_map(|reply| reply.as_ref().err()) {
        let failed = (Some(ProblemKind::PreconditionFailed), Outcome::NotApplied);
        assert_eq!((error.kind(), error.outcome()), failed);
    }
    assert_eq!(replies.iter().flatten().count(), 1);
    assert_eq!(cluster.export().await.len(), 1);

    // It was told that it would never apply, so a late copy must not, even if it now could.
    cluster.write([reader("ana").grant()]).await;
    let late = cluster.http(0, Method::POST, "/v1/changes").json(&handovers[loser]);
    let (status, problem) = reply(late).await;
    assert_eq!((status, &problem["outcome"]), (412, &json!("not_applied")));
    assert_eq!(cluster.worker(0).check(&reader("ana")).await, Allow);
}

//! What wide and tangled hierarchies cost a check, and the judging of a scoped request.
//!
//! `cargo bench -p inforce-ledger --bench walks`

use std::time::{Duration, Instant};

use inforce_api::{MAX_CHANGES, Name};
use inforce_index::{Question, Writer};
use inforce_ledger::{Ledger, Op, Request, Triple};
use inforce_protocol::{Incarnation, Moment, Origin};

const TIMED_FOR: Duration = Duration::from_millis(500);

fn main() {
    roles();
    parents();
    crowding();
    judging();
}

fn roles() {
    let (roles, actions, junk) = (names("role", 10_000), names("act", 30), names("junk", 100_000));
    let define = |role, actions| Op::DefineRole { role, actions };
    let mut changes = Vec::from_iter(roles.iter().map(|role| define(role, vec!["read"])));
    changes.push(define("chief", vec!["role-9999"]));
    changes.push(define("clerk", actions.iter().map(String::as_str).collect()));
    let held = ["read", "role-9999", "chief", "clerk"];
    changes.extend(held.map(|action| grant(action, action)));
    changes.extend(junk.iter().map(|action| grant("100,000 other actions", action)));
    let ledger = ledger_of(&changes);
    for subject in held.into_iter().chain(["100,000 other actions"]) {
        check(
            &format!("read is in 10,000 roles, and the subject holds {subject}"),
            &ledger,
            subject,
        );
    }
}

fn parents() {
    for count in [64, 1_000, 100_000] {
        let parents = names("parent", count);
        let links = parents.iter().map(|parent| Op::SetParent { resource: "chart", parent });
        let ledger = ledger_of(&Vec::from_iter(links.chain([grant("ana", "read")])));
        check(&format!("{count} parents"), &ledger, "ana");
    }
}

/// The most actions that scoped administrators can give one subject, on a chart and above it.
fn crowding() {
    let (roles, junk) = (names("role", 10_000), names("junk", 64));
    let mut chain = names("bay", 64);
    chain.insert(0, "chart".to_owned());
    for resources in [&chain[..1], &chain] {
        let roles = roles.iter().map(|role| Op::DefineRole { role, actions: vec!["read"] });
        let links =
            resources.windows(2).map(|it| Op::SetParent { resource: &it[0], parent: &it[1] });
        let grants = resources.iter().flat_map(|resource| {
            let grants = junk.iter().map(move |action| Triple { subject: "ana", action, resource });
            grants.map(|grant| Op::Grant { grant, expires_unix_ms: None })
        });
        let ledger = ledger_of(&Vec::from_iter(roles.chain(links).chain(grants)));
        check(
            &format!("64 other actions on each of {} resources", resources.len()),
            &ledger,
            "ana",
        );
    }
}

/// The most links that scoped administrators can make, with the way to the ward tried last.
fn judging() {
    let (charts, dead_ends) = (names("chart", MAX_CHANGES), names("dead-end", 63));
    let parents = || dead_ends.iter().map(String::as_str).chain(["ward"]);
    let links = |resource| parents().map(move |parent| Op::SetParent { resource, parent });
    let ledger = ledger_of(&Vec::from_iter(charts.iter().flat_map(|chart| links(chart))));
    let (ward, began) = ([Name::new("ward").unwrap()], Instant::now());
    let mut subtree = ledger.subtree(&ward);
    assert!(charts.iter().all(|chart| subtree.contains(chart)));
    println!("scope of 250,000 resources with 64 parents each: {:.0?}", began.elapsed());

    let moves = charts.iter().map(|resource| Op::SetParent { resource, parent: "bay" });
    let unlinks = charts.iter().map(|resource| Op::UnsetParent { resource, parent: "ward" });
    let changes = Vec::from_iter(moves.zip(unlinks).flat_map(<[_; 2]>::from).take(MAX_CHANGES));
    drop(ledger.pin());
    let began = Instant::now();
    let verdict = ledger.check_ancestry(&changes);
    println!("moving 125,000 of them: {verdict:?} in {:.0?}", began.elapsed());
}

fn check(what: &str, ledger: &Ledger, subject: &str) {
    let mut snapshot = Vec::new();
    ledger.pin().write_cache_snapshot(&mut snapshot).unwrap();
    let mut cache = Writer::create(None, Origin(1), Incarnation([1; 16])).unwrap();
    cache.load(&snapshot[..], ledger.position()).unwrap();
    cache.gate().set_deadline(Moment(u64::MAX));
    let (reader, mut allowed, began) = (cache.reader(), [false], Instant::now());
    let mut checks = 0;
    while began.elapsed() < TIMED_FOR {
        checks += 1;
        let question = Question::new(subject, "read", "chart");
        reader.check(&[question], &mut allowed).unwrap();
    }
    println!("{what}: {} in {:.2?}", allowed[0], began.elapsed() / checks);
}

fn ledger_of(changes: &[Op]) -> Ledger {
    let mut ledger = Ledger::new().unwrap();
    for changes in changes.chunks(MAX_CHANGES).map(<[_]>::to_vec) {
        let (position, preconditions) = (ledger.position().next(), Vec::new());
        let id = &position.to_string();
        let request = Request { id, actor: "root", reason: None, preconditions, changes };
        ledger.apply(position, 0, &request).unwrap();
    }
    ledger
}

fn grant<'a>(subject: &'a str, action: &'a str) -> Op<'a> {
    Op::Grant { grant: Triple { subject, action, resource: "chart" }, expires_unix_ms: None }
}

fn names(kind: &str, count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{kind}-{number}")).collect()
}

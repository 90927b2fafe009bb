//! How long the largest removals hold the log, as CPU time of the thread that applies them.
//!
//! `cargo bench -p inforce-scim --bench removals`

use std::time::Duration;

use inforce_api::MAX_CHANGES;
use inforce_ledger::{Ledger, Op, Request, Triple};
use inforce_scim::{Directory, Id, Kind, LogEntry, Operation, Revision};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GRANTS: usize = 4_000_000;

fn main() {
    revoke_all("each on its own resource", GRANTS, None);
    revoke_all("of 40 actions on shared resources", GRANTS / 40, None);
    revoke_all("that expire, each on its own resource", GRANTS, Some(u64::MAX / 2));
    empty_a_group();
}

fn revoke_all(shape: &str, resources: usize, expires_unix_ms: Option<u64>) {
    let mut ledger = Ledger::new().unwrap();
    let names = |n| [format!("action-{}", n / resources), format!("chart/{}", n % resources)];
    for names in Vec::from_iter((0..GRANTS).map(names)).chunks(MAX_CHANGES) {
        let grants = names.iter().map(|[action, resource]| Op::Grant {
            grant: Triple { subject: "robot", action, resource },
            expires_unix_ms,
        });
        write(&mut ledger, grants.collect());
    }
    timed(&format!("revoke_all of {GRANTS} grants {shape}"), || {
        write(&mut ledger, vec![Op::RevokeAll { subject: "robot" }])
    });
    let next = vec![Op::Suspend { subject: "robot" }];
    timed("  the next write, which frees their memory", || write(&mut ledger, next));
}

fn empty_a_group() {
    let (mut directory, mut ledger) = (Directory::default(), Ledger::new().unwrap());
    let group = Id::random(Kind::Group);
    let users = Vec::from_iter((0..MAX_CHANGES).map(|_| Id::random(Kind::User)));
    let mut provision = |operation| {
        let arrived = ledger.position();
        let position = arrived.next();
        let entry = LogEntry { arrived, position, unix_ms: 0, sender_may_change: false };
        let done = directory.apply(&operation, &ledger, &|_| false, entry).unwrap();
        write(&mut ledger, done.changes.iter().map(Op::from).collect());
        directory = done.directory;
    };
    let create = |id: Id, name: String| {
        let document = json!({"userName": name, "displayName": name});
        Operation::Create(id, Revision::of_document(id.kind(), object(&document)).unwrap())
    };
    let members = |op: &str, users: &[Id]| {
        let ids = Vec::from_iter(users.iter().map(Id::to_string));
        let patch = json!({"Operations": [{"op": op, "path": "members", "value": ids}]});
        Operation::Revise(group, Revision::of_patch(Kind::Group, object(&patch)).unwrap())
    };
    users.iter().enumerate().for_each(|(n, &id)| provision(create(id, format!("user-{n}"))));
    provision(create(group, "staff".to_owned()));
    for (how, removal) in
        [("by name", members("remove", &users)), ("with their group", Operation::Delete(group))]
    {
        users.chunks(MAX_CHANGES / 2).for_each(|users| provision(members("add", users)));
        timed(&format!("SCIM removes {MAX_CHANGES} members {how}"), || provision(removal));
    }
}

fn object(value: &Value) -> &inforce_scim::Object {
    value.as_object().unwrap()
}

/// The result is returned, since other threads free it in a node.
fn write(ledger: &mut Ledger, changes: Vec<Op<'_>>) -> impl Sized + use<> {
    let position = ledger.position().next();
    let id = &position.to_string();
    let request = Request { id, actor: "root", reason: None, preconditions: Vec::new(), changes };
    (ledger.apply(position, 0, &request).unwrap(), ledger.take_effects())
}

#[inline(never)]
fn timed<T>(what: &str, work: impl FnOnce() -> T) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (started, _result) = (now(), work());
    println!("{what}: {:.2?}", now() - started);
}

//! Random requests. Each is a few runs of like changes, whose names follow patterns that make hubs,
//! chains, cycles and dense graphs. A seed keeps to two families of names, so requests meet.

use inforce_api::{
    Administration, Change, DEACTIVATED, MAX_LISTED_ACTIONS, MAX_REQUEST_BYTES, MAX_ROLE_ACTIONS,
    MAX_SCOPES, Name, RequestId, Safeguard, WriteRequest, time,
};
use inforce_rights::{Act, Actor, Credential};
use inforce_scim::{Id, Kind, Operation, Revision};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::runner::Runner;

/// Numbered names that are all alike: users or groups to an identity provider, short or long.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Family {
    pub(crate) kind: Kind,
    pub(crate) length: usize,
}

impl Family {
    /// What an identity provider calls it.
    pub(crate) fn scim_name(self, number: usize) -> String {
        let number = number.to_string();
        "n".repeat(self.length.saturating_sub(number.len())) + &number
    }

    pub(crate) fn name(self, number: usize) -> Name {
        let prefix = if self.kind == Kind::Group { "group/" } else { "" };
        Name::new(prefix.to_owned() + &self.scim_name(number)).unwrap()
    }

    pub(crate) fn id(self, number: usize) -> Id {
        let kind = if self.kind == Kind::Group { "group" } else { "user" };
        Id::parse(&format!("{kind}-{:x}-{number:x}", self.length)).unwrap()
    }

    pub(crate) fn named_by(self) -> &'static str {
        if self.kind == Kind::Group { "displayName" } else { "userName" }
    }

    pub(crate) fn create(self, number: usize) -> Operation {
        // Nothing makes an `externalId` unique, and the directory finds it under the same key as a name.
        let document =
            json!({self.named_by(): self.scim_name(number), "externalId": self.scim_name(0)});
        let revision = Revision::of_document(self.kind, document.as_object().unwrap());
        Operation::Create(self.id(number), revision.unwrap())
    }
}

pub(crate) fn patch(id: Id, operations: &[Value]) -> Option<Operation> {
    let patch = json!({"Operations": operations});
    Some(Operation::Revise(id, Revision::of_patch(id.kind(), patch.as_object()?).ok()?))
}

pub(crate) fn appointment(name: &Name, scopes: &[Name]) -> Act {
    let appoint = json!({"name": name, "rights": {"change_under": scopes}, "directory": "outside"});
    act(json!({"rights": {"appoint": appoint}}))
}

fn act(action: Value) -> Act {
    let action: Administration = serde_json::from_value(action).unwrap();
    let id = Some(RequestId::random());
    Act { actor: Actor::root(), id, reason: None, action, secret_hash: Some([0; 32]) }
}

/// Which name of a family the `n`th change of a run has.
#[derive(Clone, Copy, Debug)]
enum Pattern {
    Hub(usize),
    From(usize),
    Cycle(usize),
    Row(usize),
    Column(usize),
}

#[derive(Clone, Copy, Debug)]
struct Names(Family, Pattern);

impl Names {
    fn number(self, n: usize) -> usize {
        match self.1 {
            Pattern::Hub(number) => number,
            Pattern::From(first) => first + n,
            Pattern::Cycle(length) => (n + 1) % length,
            Pattern::Row(width) => n / width,
            Pattern::Column(width) => n % width,
        }
    }

    fn name(self, n: usize) -> Name {
        self.0.name(self.number(n))
    }
}

const OPS: [&str; 15] = [
    "grant",
    "grant",
    "expiring",
    "revoke",
    "revoke_all",
    "suspend",
    "resume",
    "join",
    "join",
    "leave",
    "deactivate",
    "define_role",
    "define_role",
    "set_parent",
    "unset_parent",
];
const SCOPED_OPS: [&str; 4] = ["grant", "revoke", "set_parent", "unset_parent"];

pub(crate) struct Generator {
    random: StdRng,
    families: [Family; 2],
    /// The length of most runs.
    size: usize,
    /// Whether the identity provider has created its users.
    created: bool,
}

impl Generator {
    pub(crate) fn new(seed: u64, scale: usize) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let families = [Kind::User, Kind::Group]
            .map(|kind| Family { kind, length: *[1, 1, 80, 1_018].choose(&mut random).unwrap() });
        Self {
            size: scale / [1, 1, 4].choose(&mut random).unwrap(),
            random,
            families,
            created: false,
        }
    }

    pub(crate) fn send_one(&mut self, runner: &mut Runner) {
        match self.random.random_range(0..20) {
            0..9 => self.write(runner, &Actor::root(), &OPS),
            9..12 => self.write_in_scope(runner),
            12..18 => self.provision(runner),
            18 => self.administer(runner),
            _ => {
                runner.node.now_ms += 60_000;
                runner.expire();
            }
        }
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.random).unwrap()
    }

    fn count(&mut self) -> usize {
        self.pick(&[1, 3, self.size.isqrt(), self.size / 2, self.size, self.size])
    }

    fn names(&mut self) -> Names {
        let size = self.size;
        let side = self.size.isqrt();
        let fresh = self.random.random_range(1..100) * size;
        let patterns = [
            Pattern::Hub(0),
            Pattern::Hub(0),
            Pattern::Hub(1),
            Pattern::From(0),
            Pattern::From(0),
            Pattern::From(1),
            Pattern::From(fresh),
            Pattern::Cycle(size),
            Pattern::Row(side),
            Pattern::Column(side),
        ];
        Names(self.pick(&self.families.clone()), self.pick(&patterns))
    }

    /// Sends as much of up to 3 runs as the limits on a request allow.
    fn write(&mut self, runner: &mut Runner, actor: &Actor, ops: &[&'static str]) {
        let mut changes = Vec::new();
        let mut what = format!("a write by {}", actor.name);
        let mut bytes = 0;
        let mut listed = 0;
        for _ in 0..self.pick(&[1, 1, 2, 3]) {
            let op = self.pick(ops);
            let count = self.count().min(self.size - changes.len());
            let names = [self.names(), self.names(), self.names()];
            let actions =
                if op == "define_role" { self.pick(&[0, 1, 30, MAX_ROLE_ACTIONS]) } else { 0 };
            what += &format!(", {count} {op} of {actions} {names:?}");
            for n in 0..count {
                let change = change(op, names, n, actions, runner.node.now_ms);
                bytes += serde_json::to_vec(&change).unwrap().len() + 1;
                listed += actions;
                if bytes > MAX_REQUEST_BYTES || listed > MAX_LISTED_ACTIONS.min(self.size * 10) {
                    break;
                }
                changes.push(change);
            }
        }
        let safeguards = [Safeguard::UnknownSubject, Safeguard::LiftsLockout];
        let refuse = safeguards.into_iter().filter(|_| self.random.random_ratio(1, 3)).collect();
        let waive = safeguards.into();
        runner.write(&what, actor, &WriteRequest { refuse, waive, ..WriteRequest::new(changes) });
    }

    /// Half of the time, root first puts a run of resources within the scope.
    fn write_in_scope(&mut self, runner: &mut Runner) {
        let name = Name::new("ward administrator").unwrap();
        let scopes = (0..MAX_SCOPES).rev().map(|n| self.families[n % 2].name(n / 2));
        runner.act("an appointment", appointment(&name, &Vec::from_iter(scopes)));
        if self.random.random() {
            self.write(runner, &Actor::root(), &["set_parent"]);
        }
        let credential = Credential::Provider { expires_unix_ms: u64::MAX };
        self.write(runner, &Actor { name, credential }, &SCOPED_OPS);
    }

    fn provision(&mut self, runner: &mut Runner) {
        let [users, groups] = self.families;
        if !std::mem::replace(&mut self.created, true) {
            (0..self.size).for_each(|n| _ = runner.provision("a new user", &users.create(n)));
        }
        let family = self.pick(&[users, groups, groups]);
        let number = self.pick(&[0, 0, 0, 1]);
        let id = family.id(number);
        let count = self.count();
        if runner.members(id).is_none() {
            runner.provision(&format!("creating {id}"), &family.create(number));
        }
        if self.random.random_ratio(1, 6) {
            runner.provision(&format!("deleting {id}"), &Operation::Delete(id));
            return;
        }
        let mut operations = Vec::new();
        let mut what = format!("patching {id}");
        let renames = self.random.random_ratio(1, 3);
        if renames {
            let other = Family { length: self.pick(&[1, 1_018]), ..family };
            let name = other.scim_name(self.pick(&[number, usize::MAX]));
            what += &format!(", to a name of {}", name.len());
            operations.push(json!({"op": "replace", "path": family.named_by(), "value": name}));
        }
        if family.kind == Kind::User {
            let active: bool = self.random.random();
            operations.push(json!({"op": "replace", "path": "active", "value": active}));
        } else {
            let op = self.pick(&["add", "add", "remove", "replace"]);
            let members = Vec::from_iter((0..count).map(|n| users.id(n).to_string()));
            what += &format!(", {op} {count} members");
            operations.push(json!({"op": op, "path": "members", "value": members}));
        }
        let send = if renames { Runner::rename } else { Runner::provision };
        send(runner, &what, &patch(id, &operations).unwrap());
    }

    fn administer(&mut self, runner: &mut Runner) {
        let people = self.names();
        let resources = self.names();
        let scopes = Vec::from_iter((0..MAX_SCOPES).map(|n| resources.name(n)));
        for name in (0..self.count().min(self.size / 200)).map(|n| people.name(n)) {
            runner.act("an appointment", appointment(&name, &scopes));
            let expires_at = time(runner.node.now_ms + 1_000);
            let action = match self.random.random_range(0..4) {
                0 => json!({"rights": {"dismiss": {"name": name}}}),
                _ => json!({"issue_token": {"name": name, "expires_at": expires_at}}),
            };
            runner.act("a token or a dismissal", act(action));
        }
    }
}

fn change(op: &str, names: [Names; 3], n: usize, actions: usize, now_ms: u64) -> Change {
    let [first, second, third] = names.map(|names| names.name(n));
    match op {
        "grant" | "expiring" => {
            let expires_at = (op == "expiring").then(|| time(now_ms + 1 + n as u64 % 1_000));
            Change::Grant { subject: first, action: second, resource: third, expires_at }
        }
        "revoke" => Change::Revoke { subject: first, action: second, resource: third },
        "revoke_all" => Change::RevokeAll { subject: first },
        "suspend" => Change::Suspend { subject: first },
        "resume" => Change::Resume { subject: first },
        "join" => Change::Join { subject: first, group: second },
        "deactivate" => Change::Join { subject: first, group: DEACTIVATED.parse().unwrap() },
        "leave" => Change::Leave { subject: first, group: second },
        "set_parent" => Change::SetParent { resource: first, parent: second },
        "unset_parent" => Change::UnsetParent { resource: first, parent: second },
        "define_role" => {
            let actions = (0..actions).map(|k| names[1].name(n * actions + k)).collect();
            Change::DefineRole { role: first, actions }
        }
        _ => unreachable!("{op} is in no list"),
    }
}

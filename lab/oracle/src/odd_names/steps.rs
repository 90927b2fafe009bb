//! The names and the model of a clinic, and what its provider and its administrator do at random.

use anyhow::Result;
use inforce_api::{Change, Receipt, WriteRequest};
use inforce_rights::Actor;
use inforce_scim::{Id, Kind, Operation, Revision};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use crate::product::{Product, read};

/// The provider has the first 4 at the start, and may rename or create any.
const PROVIDED: [&str; 7] = [
    "ana",
    "Bo Li",
    "cy_mail.example#EXT#@clinic.example",
    "Zoë",
    "ANA",
    "Ana.Berg",
    "bo#EXT#@clinic.example",
];
/// Users whom no provider has.
const OTHERS: [&str; 4] = ["dee", "Eli Wu", "urn:fay", UNNAMEABLE];
/// A check reads this name as a userset.
pub(super) const UNNAMEABLE: &str = "gus#1";
/// The provider has the first 2 at the start.
pub(super) const GROUPS: [&str; 4] = ["nurses", "Night Porters", "Ward #4", "locums"];
pub(super) const CHARTS: [&str; 2] = ["1", "2"];
pub(super) const STORE: &str = "clinic";

/// The requests that fill the clinic before anything is judged.
const FIRST_STEPS: usize = 24;
const FIRST_MEMBERS: usize = 4;

/// Every spelling of a user that is asked about. No request mentions the last ones.
pub(super) fn users() -> Vec<String> {
    // A rename moves what another spelling held to the new name's folded one.
    let folded = PROVIDED[5..].iter().map(|it| it.to_lowercase());
    let unmentioned = ["aNa", "bO lI", "zOË", "stranger"].map(String::from);
    mentionable().into_iter().chain(folded).chain(unmentioned).collect()
}

fn mentionable() -> Vec<String> {
    let mut names = Vec::from_iter(PROVIDED.iter().chain(&OTHERS).map(|&it| it.to_owned()));
    names.extend(PROVIDED[1..4].iter().map(|it| it.to_lowercase()));
    names
}

/// A chart is read by everybody if it is open, and by those who treat, unless it blocks them.
/// Whoever is on call reads it even so.
fn model() -> Value {
    let of = |relation: &str| json!({"computedUserset": {"relation": relation}});
    let either = |one, other| json!({"union": {"child": [one, other]}});
    let people = json!({"directly_related_user_types":
        [{"type": "user"}, {"type": "group", "relation": "member"}]});
    let everybody = json!({"directly_related_user_types": [{"type": "user", "wildcard": {}}]});
    let unblocked = json!({"base": either(of("open"), of("treats")), "subtract": of("blocked")});
    let this = json!({"this": {}});
    json!({"schema_version": "1.1", "type_definitions": [
        {"type": "user"},
        {"type": "group", "relations": {"member": this}, "metadata": {"relations": {"member": people}}},
        {
            "type": "chart",
            "relations": {
                "open": this, "treats": this, "blocked": this, "on_call": this,
                "reader": either(json!({"difference": unblocked}), of("on_call")),
            },
            "metadata": {"relations":
                {"open": everybody, "treats": people, "blocked": people, "on_call": people}},
        },
    ]})
}

pub(super) struct Clinic {
    pub(super) product: Product,
    /// The requests that have applied.
    pub(super) log: Vec<String>,
    random: StdRng,
    /// The provider's users, and its groups.
    ids: [Vec<Id>; 2],
    /// What would take back each thing that the administrator has given.
    undoings: Vec<Value>,
}

impl Clinic {
    pub(super) fn new(random: StdRng) -> Result<Self> {
        let product = Product::new(1_800_000_000_000);
        let mut clinic = Self {
            product,
            log: Vec::new(),
            random,
            ids: Default::default(),
            undoings: Vec::new(),
        };
        for change in [
            json!({"op": "create_store", "name": STORE}),
            json!({"op": "write_model", "store": STORE, "definition": model()}),
            json!({"op": "bind_groups", "store": STORE, "relation": "member"}),
        ] {
            clinic.product.write(vec![read(&change)])?;
        }
        PROVIDED[..4].iter().for_each(|name| clinic.create(Kind::User, name));
        GROUPS[..2].iter().for_each(|name| clinic.create(Kind::Group, name));
        (0..FIRST_MEMBERS).for_each(|_| clinic.edit_members("add"));
        for _ in 0..FIRST_STEPS {
            let change = clinic.addition();
            clinic.write(&change);
        }
        clinic.product.settle(usize::MAX)?;
        Ok(clinic)
    }

    /// Returns the change and its receipt, if it was the administrator's and has applied.
    pub(super) fn step(&mut self) -> Result<Option<(Change, Receipt)>> {
        let change = match self.random.random_range(0..10) {
            0..3 => Some(self.addition()),
            3..7 => Some(self.removal()),
            _ => {
                self.provision();
                None
            }
        };
        let written = change.and_then(|it| self.write(&it));
        self.product.settle(usize::MAX)?;
        Ok(written)
    }

    fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among.choose(&mut self.random).expect("no list is empty").clone()
    }

    /// The name of a user or a group among grants and memberships, and now and then its typed name.
    fn subject(&mut self) -> String {
        let user = self.pick(&mentionable());
        match self.random.random_range(0..8) {
            0 => format!("user:{user}"),
            1 | 2 => format!("group/{}", self.pick(&GROUPS)),
            _ => user,
        }
    }

    fn tuple(&mut self) -> Value {
        let relation = self.pick(&["open", "treats", "treats", "blocked", "blocked", "on_call"]);
        let user = match relation {
            "open" => "user:*".to_owned(),
            _ if self.random.random() => format!("group:{}#member", self.pick(&GROUPS)),
            _ => format!("user:{}", self.pick(&mentionable())),
        };
        let object = format!("chart:{}", self.pick(&CHARTS));
        json!({"store": STORE, "user": user, "relation": relation, "object": object})
    }

    fn addition(&mut self) -> Value {
        let subject = self.subject();
        let ([op, undoing], mut change) = match self.random.random_range(0..6) {
            0 | 1 => {
                let group = format!("group/{}", self.pick(&GROUPS));
                (["join", "leave"], json!({"subject": subject, "group": group}))
            }
            2 => {
                let resource = format!("chart/{}", self.pick(&CHARTS));
                let grant = json!({"subject": subject, "action": "reader", "resource": resource});
                (["grant", "revoke"], grant)
            }
            _ => (["write_tuple", "delete_tuple"], self.tuple()),
        };
        change["op"] = undoing.into();
        self.undoings.push(change.clone());
        change["op"] = op.into();
        change
    }

    fn removal(&mut self) -> Value {
        match self.random.random_range(0..8) {
            0 | 1 => {
                let op = self.pick(&["suspend", "revoke_all"]);
                let subject = self.subject();
                self.undoings.push(json!({"op": "resume", "subject": subject}));
                json!({"op": op, "subject": subject})
            }
            _ => self.pick(&self.undoings.clone()),
        }
    }

    fn write(&mut self, json: &Value) -> Option<(Change, Receipt)> {
        let change: Change = read(json);
        let request = WriteRequest::new(vec![change.clone()]);
        let written = self.product.node.write(&Actor::root(), &request).ok()?;
        self.log.push(json.to_string());
        Some((change, written.receipt))
    }

    fn provision(&mut self) {
        let kind = self.pick(&[Kind::User, Kind::User, Kind::Group]);
        let name = self.pick(if kind == Kind::User { &PROVIDED[..] } else { &GROUPS });
        let id = self.pick(&self.ids[kind as usize].clone());
        let set = |path, value: Value| json!({"op": "replace", "path": path, "value": value});
        match self.random.random_range(0..8) {
            0 => self.create(kind, name),
            1 => _ = self.send(&Operation::Delete(id), format!("delete {id}")),
            2 if kind == Kind::User => {
                let is_active: bool = self.random.random();
                self.patch(id, set("active", is_active.into()));
            }
            2..5 => {
                self.patch(id, set(named_by(kind), name.into()));
                self.patch(id, set("active", true.into()));
            }
            5 => self.edit_members("remove"),
            _ => self.edit_members("add"),
        }
    }

    fn create(&mut self, kind: Kind, name: &str) {
        let id = Id::random(kind);
        let document = read(&json!({named_by(kind): name, "active": true}));
        let revision = Revision::of_document(kind, &document).expect("it is well formed");
        if self.send(&Operation::Create(id, revision), format!("create {id}: {name}")) {
            self.ids[kind as usize].push(id);
        }
    }

    fn edit_members(&mut self, op: &str) {
        let [user, group] = self.ids.clone().map(|ids| self.pick(&ids));
        let value = json!([{"value": user.to_string()}]);
        self.patch(group, json!({"op": op, "path": "members", "value": value}));
    }

    fn patch(&mut self, id: Id, edit: Value) {
        if let Ok(revision) = Revision::of_patch(id.kind(), &read(&json!({"Operations": [edit]}))) {
            self.send(&Operation::Revise(id, revision), format!("patch {id}: {edit}"));
        }
    }

    /// Says whether it has applied.
    fn send(&mut self, operation: &Operation, told: String) -> bool {
        let answer = self.product.node.provision(Actor::root(), operation);
        let has_applied = answer.expect("root has every right").is_ok();
        self.log.extend(has_applied.then_some(told));
        has_applied
    }
}

fn named_by(kind: Kind) -> &'static str {
    if kind == Kind::User { "userName" } else { "displayName" }
}

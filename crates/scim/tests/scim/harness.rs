//! The test harness: a SCIM directory and a ledger that advance together, as they do in a node.

use inforce_api::{Change, Grant, Verdict, WriteRequest};
use inforce_ledger::{Ledger, Op, Request};
use inforce_protocol::Position;
use inforce_scim::{
    Directory, Error, Id, Kind, LogEntry, Operation, Projection, Query, Revision, Staff, View,
};
use serde_json::{Value, json};

pub(crate) struct Hospital {
    pub(crate) ledger: Ledger,
    pub(crate) directory: Directory,
    pub(crate) administrators: &'static [&'static str],
    /// If set, requests were held up since this position.
    pub(crate) held_since: Option<Position>,
    /// The changes of each position, as `watch` shows them.
    pub(crate) written: Vec<Vec<Change>>,
}

fn view(projection: Projection) -> View {
    View { base: "https://node".into(), projection, reserve: |_| Ok(()) }
}

pub(crate) fn reader(subject: &str) -> Grant {
    Grant::new(subject, "read", "ward/4").unwrap()
}

impl Hospital {
    pub(crate) fn new() -> Self {
        Self {
            ledger: Ledger::new().unwrap(),
            directory: Directory::default(),
            administrators: &[],
            held_since: None,
            written: Vec::new(),
        }
    }

    /// An administrator's change.
    pub(crate) fn change(&mut self, change: Value) {
        self.write(vec![serde_json::from_value(change).unwrap()]);
    }

    pub(crate) fn write(&mut self, changes: Vec<Change>) {
        let request = WriteRequest::new(changes);
        let position = self.ledger.position().next();
        self.ledger.apply(position, 0, &Request::new(&request, "root")).unwrap();
        self.written.push(request.changes);
    }

    /// Changes that the directory takes note of, as it does of root's in a node.
    pub(crate) fn administer(&mut self, changes: Vec<Change>) {
        self.write(changes.clone());
        let changes = Vec::from_iter(changes.iter().map(Op::from));
        self.directory.follow(&changes, true, &self.ledger);
    }

    pub(crate) fn allows(&self, subject: &str) -> bool {
        self.ledger.pin().explain(&reader(subject)).decision == Verdict::Allow
    }

    pub(crate) fn create(&mut self, kind: Kind, document: Value) -> Result<Id, Error> {
        let id = Id::random(kind);
        let revision = Revision::of_document(kind, document.as_object().unwrap())?;
        self.apply(&Operation::Create(id, revision)).map(|()| id)
    }

    pub(crate) fn user(&mut self, name: &str) -> Id {
        self.create(Kind::User, json!({"userName": name, "active": true})).unwrap()
    }

    pub(crate) fn put(&mut self, id: Id, document: Value) -> Result<(), Error> {
        let revision = Revision::of_replacement(id.kind(), document.as_object().unwrap())?;
        self.apply(&Operation::Revise(id, revision))
    }

    pub(crate) fn patch(&mut self, id: Id, operations: Value) -> Result<(), Error> {
        let patch = json!({"Operations": operations});
        let revision = Revision::of_patch(id.kind(), patch.as_object().unwrap())?;
        self.apply(&Operation::Revise(id, revision))
    }

    pub(crate) fn apply(&mut self, operation: &Operation) -> Result<(), Error> {
        let logged = Operation::decode(&operation.encode()).unwrap();
        let now = self.ledger.position();
        let entry = LogEntry {
            arrived: self.held_since.unwrap_or(now),
            position: now.next(),
            unix_ms: 0,
            sender_may_change: false,
            ignores_case: true,
        };
        let is_administrator = &|name: &str| self.administrators.contains(&name);
        let staff = Staff { is_administrator, may_provision: &|_| false };
        let provisioned = self.directory.apply(&logged, &self.ledger, staff, entry)?;
        self.directory = provisioned.directory;
        self.write(provisioned.changes);
        if provisioned.is_partial { self.apply(operation) } else { Ok(()) }
    }

    pub(crate) fn get(&self, id: Id) -> Value {
        view(Projection::default()).get(&self.directory, id).unwrap()
    }

    pub(crate) fn search(&self, search: Value) -> Result<Value, Error> {
        let (query, projection) = Query::of_search(search.as_object().unwrap().clone())?;
        query.run(&self.directory, &Kind::ALL, &view(projection))
    }
}

//! Restores and their releases, on the real state machine and audit trail without any node.

mod holds;
mod random;

use std::sync::LazyLock;

use bytes::Bytes;
use inforce_api::{RequestId, WriteRequest};
use inforce_scim::{Id, Kind, Operation, Revision};
use inforce_state::command;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::*;
use crate::release::Review;
use crate::{id_of_repeat, is_repeated_apart};

static NOW_MS: LazyLock<u64> = LazyLock::new(WallClock::local_ms);

/// As the runbook has `apply` do.
const WAIVED: [&str; 2] = ["unknown_subject", "lifts_lockout"];

struct Cluster {
    replay: Replay,
    log: Vec<Committed>,
    _segments: TempDir,
}

impl Cluster {
    fn new() -> Self {
        let segments = TempDir::new().unwrap();
        let replay = Replay::of(State::empty().unwrap(), segments.path()).unwrap();
        Self { replay, log: Vec::new(), _segments: segments }
    }

    /// With the store `docs`, whose documents are read by viewers and teams that are not blocked.
    fn with_store() -> Self {
        let mut cluster = Self::new();
        let kinds = json!({"directly_related_user_types": [{"type": "user"}, {"type": "group", "relation": "member"}]});
        let of = |relation| json!({"computedUserset": {"relation": relation}});
        let definition = json!({"schema_version": "1.1", "type_definitions": [
            {"type": "user", "relations": {"delegate": {"this": {}}},
                "metadata": {"relations": {"delegate": {"directly_related_user_types": [{"type": "user"}]}}}},
            {"type": "group", "relations": {"member": {"this": {}}}, "metadata": {"relations": {"member": kinds}}},
            {"type": "doc", "metadata": {"relations": {"viewer": kinds, "blocked": kinds}}, "relations": {
                "viewer": {"this": {}}, "blocked": {"this": {}},
                "reader": {"difference": {"base": of("viewer"), "subtract": of("blocked")}}}},
        ]});
        cluster.write(json!([{"op": "create_store", "name": "docs"}]));
        cluster.write(json!([{"op": "write_model", "store": "docs", "definition": definition}]));
        assert!(cluster.replay.state.ledger.pin().has_had_models());
        cluster
    }

    fn end(&self) -> usize {
        self.log.len()
    }

    fn append(&mut self, command: Bytes) {
        let stamp = Stamp { run_id: 1, unix_ms: *NOW_MS, lead_ms: 0, steady_ms: *NOW_MS };
        let entry = self.replay.next(Body::Proposed { stamp, command: Some(command) });
        self.replay.apply(&entry).unwrap();
        self.log.push(entry);
    }

    fn send(&mut self, id: RequestId, changes: Value) {
        let request = json!({"id": id, "changes": changes, "waive": WAIVED}).to_string();
        let request: WriteRequest = serde_json::from_str(&request).unwrap();
        self.append(command::write(&Actor::root(), &request, InForceStamp::default()));
        while self.replay.state.needs_sweep() {
            self.append(Command::Sweep(InForceStamp::default()).encode());
        }
    }

    fn write(&mut self, changes: Value) {
        self.send(RequestId::random(), changes);
    }

    /// Creates or replaces the user `id`.
    fn provide(&mut self, id: Id, name: &str, is_active: bool) {
        let user = json!({"userName": name, "active": is_active});
        let user = Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap();
        let operation = match self.name_of(id) {
            Some(_) => Operation::Revise(id, user),
            None => Operation::Create(id, user),
        };
        self.operate(&operation);
    }

    fn operate(&mut self, operation: &Operation) {
        let arrived = self.replay.history().position();
        self.append(command::provision(
            &Actor::root(),
            operation,
            arrived,
            InForceStamp::default(),
        ));
    }

    fn hire(&mut self, name: &str) -> Id {
        let id = Id::random(Kind::User);
        self.provide(id, name, true);
        id
    }

    fn name_of(&self, id: Id) -> Option<String> {
        self.replay.state.directory.subject(id).map(Name::to_string)
    }

    fn follow(&mut self, entries: &[Committed]) {
        entries.iter().for_each(|it| _ = self.replay.apply(it).unwrap());
    }

    fn hold(&mut self, omission: Option<Omission>) {
        self.replay.begin_hold(FoundingKind::Ordinary, Vec::new(), *NOW_MS, omission, &[]).unwrap();
    }

    /// A held cluster with so many of the entries, and the requests that it has left out.
    fn restored_to(&self, cut: usize) -> (Self, Vec<AuditEntry>) {
        let [mut held, mut later] = [(); 2].map(|()| Self::new());
        held.follow(&self.log[..cut]);
        later.follow(&self.log[..cut]);
        later.replay.begin_omitting();
        later.follow(&self.log[cut..]);
        let mut file = Vec::new();
        let show = |entry| {
            file.push(entry);
            Ok(())
        };
        held.hold(Some(later.replay.show_omitted(show).unwrap()));
        (held, file)
    }

    /// A held cluster without the entry at this index. It has none of the doubts that `restore` prints.
    fn restored_without(&self, mistake: usize) -> Self {
        let [mut held, mut original] = [(); 2].map(|()| Self::new());
        original.replay.prepare_undo([self.log[mistake].position]);
        original.follow(&self.log);
        held.replay.undo(original.replay.into_original().unwrap().into());
        held.follow(&self.log);
        held.hold(None);
        held
    }

    fn repeat<'a>(&mut self, file: impl IntoIterator<Item = &'a AuditEntry>) {
        for entry in file {
            let comes_last = |it: &&Change| is_providers(entry) && is_repeated_apart(it);
            let (last, first): (Vec<_>, Vec<_>) = entry.changes.iter().partition(comes_last);
            for part in [first, last].iter().filter(|it| !it.is_empty()) {
                self.send(id_of_repeat(), json!(part));
            }
        }
    }

    /// Why a release is refused, if it is.
    fn refusal(&self, accepts_doubts: bool) -> Option<String> {
        self.replay.flush().unwrap();
        let trail = self.replay.trail.latest().unhurried();
        let findings = Review::of(&self.replay.state).findings(|it| trail.search(it)).unwrap();
        findings.admit_release(accepts_doubts).err().map(|it| it.detail)
    }

    /// The changes that such a refusal asks for.
    fn demands(&self, accepts_doubts: bool) -> Vec<Value> {
        let refusal = self.refusal(accepts_doubts).unwrap_or_default();
        let lines = refusal.lines().filter(|it| !it.contains("has removed nothing"));
        let json = lines.filter_map(|it| Some(&it[it.find('{')?..]));
        json.flat_map(|it| serde_json::Deserializer::from_str(it).into_iter::<Value>().flatten())
            .collect()
    }
}

fn on(op: &str, subject: &str) -> Value {
    json!({"op": op, "subject": subject})
}

fn chart(op: &str, subject: &str) -> Value {
    json!({"op": op, "subject": subject, "action": "read", "resource": "chart"})
}

fn member(op: &str, subject: &str, group: &str) -> Value {
    json!({"op": op, "subject": subject, "group": group})
}

fn tuple(op: &str, user: &str, relation: &str, object: &str) -> Value {
    json!({"op": op, "store": "docs", "user": user, "relation": relation, "object": object})
}

//! A leader without a log, for the tests of stages. The oracle has the random ones.

mod bounds;
mod expiries;
mod providers;
mod rules;
mod sources;
mod starving;
mod upgrades;

use std::io;
use std::ops::Range;

use bytes::Bytes;
use inforce_api::{Administration, RightsChange, WriteRequest};
use inforce_audit::{EventKind, InForceStamp, Trail, TrailInput};
use inforce_index::Writer;
use inforce_ledger::{Fact, Hazard, Objection, Outcome, Triple};
use inforce_log::{Body, Committed, Founding, Stamp};
use inforce_protocol::Position;
use inforce_rights::{Act, Actor, Credential, Refusal};
use inforce_scim::{Id, Kind, Operation, Revision};
use serde_json::{Value, json};

use super::{Job, Next};
use crate::command::{self, Command, MAX_FUEL};
use crate::provision::{Answer, Progress};
use crate::{Consequences, State};

type Reply = Result<Outcome, Refusal>;

const APPLIED: Reply = Ok(Outcome::Applied);

/// Which changes were effective, and what else was added or removed.
type Audited = (Vec<bool>, Vec<(Fact<String>, bool)>);

struct Leader {
    state: State,
    now_ms: u64,
    /// How far the others' clocks seem to it to be behind that.
    lead_ms: u64,
    /// The most assignments that one entry has had for the caches, and the fuel that the last spent.
    longest_delta: usize,
    work: u64,
    longest_entry: usize,
    audited: Vec<Audited>,
    /// The position and the time of the last of those.
    audited_at: (Position, u64),
    /// What the last event of any kind has said of earlier entries.
    in_force: InForceStamp,
    /// It gets every delta.
    cache: Option<Writer>,
}

impl Leader {
    fn new() -> Self {
        let state = State::empty().unwrap();
        Self {
            state,
            now_ms: 1_800_000_000_000,
            lead_ms: 0,
            longest_delta: 0,
            work: 0,
            longest_entry: 0,
            audited: Vec::new(),
            audited_at: (Position::ZERO, 0),
            in_force: InForceStamp::default(),
            cache: None,
        }
    }

    fn log(&mut self, entry: &Bytes) -> Bytes {
        let Self { now_ms, lead_ms, .. } = *self;
        let stamp = Stamp { run_id: 1, unix_ms: now_ms, lead_ms, steady_ms: now_ms };
        self.log_body(Body::Proposed { stamp, command: Some(entry.clone()) })
    }

    fn log_body(&mut self, body: Body) -> Bytes {
        let entry = Committed { position: self.state.ledger.position().next(), term: 1, body };
        let mut consequences = Consequences::default();
        let reply = self.state.apply(&entry, &mut consequences).unwrap();
        self.longest_delta = self.longest_delta.max(consequences.delta.len());
        self.work = consequences.work;
        if let Some(cache) = &mut self.cache {
            cache.apply(&consequences.delta.encode(), entry.position).unwrap();
        }
        for news in consequences.news {
            let TrailInput::Event(event) = news else { continue };
            self.in_force = event.in_force;
            if let EventKind::Write(_, effects) = event.kind {
                let implied = effects.implied();
                let facts = implied.spelled_out(String::as_str).unwrap().into_iter();
                let mut facts = Vec::from_iter(facts.map(|(fact, added)| (fact.owned(), added)));
                facts.sort();
                self.audited.push((effects.effective().to_vec(), facts));
                self.audited_at = (event.position, event.unix_ms);
            }
        }
        reply
    }

    /// In one entry, however many they are.
    fn given(&mut self, changes: impl IntoIterator<Item = Value>) {
        assert_eq!(reply(&self.log(&write(changes))), APPLIED);
    }

    /// Logs the job's next entry. Gives the request's reply if that entry has decided it.
    fn step(&mut self, job: &mut Job) -> Option<Bytes> {
        let (entry, is_last) = self.next_of(job).expect("the job is not done");
        self.longest_entry = self.longest_entry.max(entry.len());
        let reply = self.log(&entry);
        (is_last && !reply.is_empty()).then(|| job.finished(reply))
    }

    fn next_of(&self, job: &mut Job) -> Option<(Bytes, bool)> {
        loop {
            match job.next(|| &self.state) {
                Next::Stage | Next::Wait | Next::Yield => {}
                Next::Plan(planner) => job.planned(planner.run()),
                Next::Propose(entry) => return Some((entry, false)),
                Next::Finish(entry) | Next::FinishWhole(entry) => return Some((entry, true)),
                Next::Done => return None,
            }
        }
    }

    /// Logs all of the job but its last entry, which it gives too.
    fn prepare(&mut self, job: &mut Job) -> Bytes {
        loop {
            match self.next_of(job).unwrap() {
                (entry, true) => return entry,
                (entry, false) => self.log(&entry),
            };
        }
    }

    /// Stages `entry`, and has `meanwhile` spoil its plan just before the commit.
    fn overtaken(&mut self, entry: Bytes, meanwhile: impl FnOnce(&mut Self)) -> Job {
        let mut job = Job::with_stage(entry, self.state.ledger.position().0 << 8);
        let commit = self.prepare(&mut job);
        meanwhile(self);
        assert!(self.log(&commit).is_empty(), "a commit applied although it had been overtaken");
        job
    }

    /// The same, if that must not keep the commit from deciding the request. It gives the reply.
    fn passed_by(&mut self, entry: Bytes, meanwhile: impl FnOnce(&mut Self)) -> Bytes {
        let mut job = Job::with_stage(entry, self.state.ledger.position().0 << 8);
        let commit = self.prepare(&mut job);
        meanwhile(self);
        let reply = self.log(&commit);
        assert!(!reply.is_empty(), "a plan was spoilt by what it had not read");
        job.finished(reply)
    }

    fn decide(&mut self, job: &mut Job) -> Bytes {
        (0..10_000).find_map(|_| self.step(job)).expect("the job starves")
    }

    fn finish(&mut self, job: &mut Job) -> Reply {
        reply(&self.decide(job))
    }

    fn run(&mut self, entry: Bytes) -> Reply {
        let reply = self.finish(&mut Job::with_stage(entry, self.state.ledger.position().0 << 8));
        self.sweep();
        reply
    }

    fn sweep(&mut self) {
        while self.state.needs_sweep() {
            self.log(&Command::Sweep(InForceStamp::default()).encode());
        }
    }

    fn restored(&self, founding: Option<Founding>) -> State {
        let mut snapshot = Vec::new();
        self.state.snapshot(|| io::Result::Ok(Trail::default()))(&mut snapshot).unwrap();
        State::restore(&snapshot[..], founding).unwrap().0
    }

    fn restart(&mut self, founding: Option<Founding>) {
        self.state = self.restored(founding);
    }

    fn twin(&self) -> Self {
        Self { state: self.restored(None), now_ms: self.now_ms, ..Self::new() }
    }

    fn appoint(&mut self, name: &str, rights: Value) -> Actor {
        let appoint = json!({"appoint": {"name": name, "rights": rights, "directory": "outside"}});
        let change: RightsChange = serde_json::from_value(appoint).unwrap();
        let act = Act::new(Actor::root(), Administration::Rights(change), None);
        let entry = Command::Act(act.into(), InForceStamp::default(), None).encode();
        assert_eq!(reply(&self.log(&entry)), APPLIED);
        let credential = Credential::Provider { expires_unix_ms: self.now_ms + 60_000 };
        Actor { name: name.parse().unwrap(), credential }
    }

    fn provision(&self, operation: &Operation) -> Bytes {
        let arrived = self.state.ledger.position();
        command::provision(&Actor::root(), operation, arrived, InForceStamp::default())
    }

    fn allows(&self, subject: impl ToString) -> bool {
        self.state.ledger.allows(Triple {
            subject: &subject.to_string(),
            action: "read",
            resource: "ward",
        })
    }

    /// Everything that a copy of the grants has, and the size of the state.
    fn contents(&self) -> (Vec<String>, u64, Option<u64>) {
        let pin = self.state.ledger.pin();
        let mut changes = Vec::from_iter(pin.copy_of_grants().map(|it| json!(it).to_string()));
        changes.sort();
        (changes, self.state.ledger.footprint(), self.state.ledger.next_expiry())
    }
}

fn reply(bytes: &[u8]) -> Reply {
    postcard::from_bytes(bytes).unwrap()
}

fn refused(hazard: Hazard, change: u32) -> Reply {
    Ok(Outcome::Refused(Objection { hazard, change }))
}

fn write(changes: impl IntoIterator<Item = Value>) -> Bytes {
    write_as(&Actor::root(), json!({"changes": Vec::from_iter(changes)}))
}

fn write_as(actor: &Actor, mut request: Value) -> Bytes {
    let fields = request.as_object_mut().unwrap();
    fields.entry("id").or_insert_with(|| json!(inforce_api::RequestId::random()));
    let request: WriteRequest = serde_json::from_value(request).unwrap();
    command::write(actor, &request, InForceStamp::default())
}

fn on_ward(op: &str, subject: impl ToString) -> Value {
    json!({"op": op, "subject": subject.to_string(), "action": "read", "resource": "ward"})
}

fn grants(subjects: Range<u32>) -> impl Iterator<Item = Value> {
    subjects.map(|it| on_ward("grant", it))
}

fn of(op: &str, subject: impl ToString) -> Value {
    json!({"op": op, "subject": subject.to_string()})
}

fn join(subject: impl ToString, group: impl ToString) -> Value {
    json!({"op": "join", "subject": subject.to_string(), "group": group.to_string()})
}

fn hire(name: &str) -> (Id, Operation) {
    let id = Id::random(Kind::User);
    let user = json!({"userName": name, "active": true});
    (
        id,
        Operation::Create(
            id,
            Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap(),
        ),
    )
}

fn is_done(answer: &[u8]) -> bool {
    matches!(postcard::from_bytes::<Answer>(answer).unwrap(), Ok(Ok(Progress::Done(_))))
}

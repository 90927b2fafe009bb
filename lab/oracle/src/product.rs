//! The product under test: a node's state machine, and a cache that is fed its deltas.

mod filters;
mod holds;
mod jobs;
mod node;
pub(crate) mod scoped;
mod wire;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context as _, Result};
use inforce_api::{Administration, Problem, Ulid, WriteRequest};
use inforce_index::relate::{self, Scope, Stop, Unanswerable};
use inforce_index::{Edge, Question, ReadError, Reader, Space, Verdict, Writer, boottime};
use inforce_ledger::Pin;
use inforce_model::Given;
use inforce_protocol::{Incarnation, Origin, Position, WallTime};
use inforce_rights::{Actor, Credential};
use inforce_scim::{Id, Kind, Operation, Projection, Revision, View};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

pub(crate) use self::filters::Planned;
pub(crate) use self::jobs::Staged;
use self::node::Node;
use self::scoped::ScopedCopies;
pub(crate) use self::wire::context;
use crate::names::{Entity, Link, Name, Relation, StoreName, Tuple, Type, User};
use crate::step::{Change, Emergency, NewTuple, Provision, Request, WAIT_MINUTES};
use crate::world::{Check, Context, Venue};

pub(crate) struct Product {
    pub(crate) node: Node,
    /// The state after the last step.
    pub(crate) pin: Pin,
    cache: Writer,
    pub(crate) scoped: ScopedCopies,
    holds: RefCell<holds::Holds>,
    full_context: Given,
    /// What the identity provider has been told.
    ids: BTreeMap<Entity, Id>,
}

/// What a worker has answered while expiries were overdue. It has no `answer` if it blamed those.
pub(crate) struct Overdue {
    pub(crate) check: Check,
    pub(crate) context: Context,
    pub(crate) answer: Option<Result<bool, Unanswerable>>,
}

/// Reads a request or a query as a node would, from its JSON.
pub(crate) fn read<T: DeserializeOwned>(json: &Value) -> T {
    serde_json::from_str(&json.to_string()).unwrap_or_else(|why| panic!("{json}: {why}"))
}

impl Product {
    pub(crate) fn new(now_ms: u64) -> Self {
        Self::around(Node::new(now_ms))
    }

    /// The new history that a restore founds now, or the skip of an earlier entry.
    pub(crate) fn refounded(&self, skipped: Option<Position>) -> Result<Self> {
        Ok(Self { ids: self.ids.clone(), ..Self::around(self.node.refounded(skipped)?) })
    }

    fn around(node: Node) -> Self {
        let pin = node.pin();
        let full_context = Given {
            context: context(Context::Full).parse().expect("it is JSON"),
            ..Given::default()
        };
        Self {
            cache: cache_of(&pin),
            scoped: ScopedCopies::default(),
            holds: RefCell::default(),
            node,
            pin,
            full_context,
            ids: BTreeMap::new(),
        }
    }

    /// Lets the node finish its work in the background, and the cache catch up. What has ended gets
    /// at most so many `sweeps`, and it says whether any of that is left.
    pub(crate) fn settle(&mut self, sweeps: usize) -> Result<bool> {
        self.node.keep_house();
        let is_behind = self.node.reclaim(sweeps);
        self.pin = self.node.pin();
        let delta = self.node.take_delta();
        if !delta.is_empty() {
            self.holds.get_mut().sift(&mut self.cache, &delta.encode(), self.node.position())?;
        }
        if let Some(range) = self.node.take_range() {
            self.holds.get_mut().sift(&mut self.cache, &range.delta, range.span.upto)?;
            self.scoped.follow(&self.node, range)?;
        }
        Ok(is_behind)
    }

    /// The cache that holds everything.
    pub(crate) fn view(&self) -> inforce_index::View<'_> {
        self.cache.view()
    }

    /// Whether some user's tuples are taken only by a mark, since the sweep has not come to them.
    pub(crate) fn is_departing(&self) -> bool {
        self.cache.view().contains(Edge::DEPARTING)
    }

    pub(crate) fn restart(&mut self) -> Result<()> {
        self.node.restart()?;
        self.cache = cache_of(&self.node.pin());
        self.holds.take();
        self.scoped.restart()
    }

    /// Whether some edge has two deadlines, and whether the second ones count.
    pub(crate) fn staged_edges(&self) -> Option<bool> {
        let view = self.cache.view();
        let sets = inforce_index::Relation::ALL.into_iter().flat_map(|relation| {
            let owners = (0..view.id_limit(relation.space())).map(inforce_index::Id);
            owners.map(move |owner| Edge::link(relation, owner, inforce_index::Id(0)))
        });
        let mut edges = sets.flat_map(|first| view.lifetimes_from(first));
        edges.any(|(_, lifetime)| lifetime.is_staged()).then(|| view.is_committed())
    }

    /// The request as it would be sent now.
    pub(crate) fn encode(&self, request: &Request) -> WriteRequest {
        let changes = request.changes.iter().map(|it| self.change_json(it));
        let waive = Vec::from_iter((!request.is_guarded).then_some("lifts_lockout"));
        let id = format!("at-{}", self.node.machine.now_ms);
        read(&json!({"id": id, "waive": waive, "changes": Value::from_iter(changes)}))
    }

    /// Makes changes whose receipt is of no interest, and gives the id of what they have created.
    pub(crate) fn write(
        &mut self,
        changes: Vec<inforce_api::Change>,
    ) -> Result<Option<Ulid>, Problem> {
        let written = self.node.write(&Actor::root(), &WriteRequest::new(changes))?;
        self.node.keep_house();
        Ok(written.created)
    }

    pub(crate) fn write_unless_there(&mut self, new: NewTuple) -> Result<(), Problem> {
        let writes = json!({"tuple_keys": [wire::tuple_key(new)], "on_duplicate": "ignore"});
        let write: inforce_openfga::Write = read(&json!({"writes": writes}));
        let changes = write.into_changes(&read(&new.store.to_string().into()));
        self.write(changes.expect("it is well formed")).map(drop)
    }

    pub(crate) fn offboard_and_bury(&mut self, name: Name, new: NewTuple) -> Result<(), Problem> {
        let mut tombstone = self.change_json(&Change::WriteTuple(new));
        tombstone["tombstone"] = true.into();
        let offboarding = self.change_json(&Change::RevokeAll(name));
        self.write(vec![read(&offboarding), read(&tombstone)]).map(drop)
    }

    /// The person is an administrator only meanwhile, since SCIM guards an administrator's name.
    pub(crate) fn break_glass(
        &mut self,
        Emergency { person, resource, store, via }: Emergency,
    ) -> Result<(), Problem> {
        let name = person.id();
        let rights = |change| Administration::Rights(read(&change));
        let appointment = json!({"name": name, "rights": {}, "directory": "outside"});
        self.node.act(Actor::root(), rights(json!({"appoint": appointment})))?;
        let credential = Credential::Provider { expires_unix_ms: u64::MAX };
        let access = json!({
            "action": "reader",
            "resource": resource.as_str(),
            "seconds": WAIT_MINUTES * 60,
            "store": store.map(<&str>::from),
            "via": (via != Relation::Reader).then(|| via.to_string()),
        });
        let actor = Actor { name: read(&name.into()), credential };
        let broken = self.node.act(actor, read(&json!({"break_glass": access})));
        self.node.act(Actor::root(), rights(json!({"dismiss": {"name": name}})))?;
        broken
    }

    /// Gives the document of the reply, if it has one, or the status of the refusal.
    pub(crate) fn provision(&mut self, provision: Provision) -> Result<Option<Value>, u16> {
        let target = provision.target();
        let id = match provision {
            Provision::Create(_) => Id::random(kind_of(target)),
            _ => self.id(target),
        };
        let patch = |edit: Value| {
            let revision = Revision::of_patch(id.kind(), &read(&json!({"Operations": [edit]})));
            Operation::Revise(id, revision.expect("it is well formed"))
        };
        let replace = |path: &str, value: Value| {
            patch(json!({"op": "replace", "path": path, "value": value}))
        };
        let member = |op: &str, Link { below, .. }| {
            let member = json!({"value": self.id(below).to_string()});
            patch(json!({"op": op, "path": "members", "value": [member]}))
        };
        let operation = match provision {
            Provision::Create(new) => {
                let document = read(&json!({named_by(new): new.id(), "active": true}));
                Operation::Create(
                    id,
                    Revision::of_document(id.kind(), &document).expect("it is well formed"),
                )
            }
            Provision::Delete(_) => Operation::Delete(id),
            Provision::Rename { new, .. } => {
                let mut value = json!({named_by(new): new.id()});
                // A request that omits `active` lets nobody in under a name that was deactivated.
                if self.document(target).is_some_and(|it| it["active"] == true) {
                    value["active"] = true.into();
                }
                patch(json!({"op": "replace", "value": value}))
            }
            Provision::Activate(_) => replace("active", true.into()),
            Provision::Deactivate(_) => replace("active", false.into()),
            Provision::AddMember(link) => member("add", link),
            Provision::RemoveMember(link) => member("remove", link),
        };
        let answer = self.node.provision(Actor::root(), &operation).expect("root has every right");
        let resource = answer.map_err(|error| error.status())?;
        self.ids.remove(&target);
        match provision {
            Provision::Delete(_) => {}
            Provision::Rename { new, .. } => _ = self.ids.insert(new, id),
            _ => _ = self.ids.insert(target, id),
        }
        Ok(resource.map(|it| scim_view().show(&it)))
    }

    /// The SCIM id of a user or a group. One that the provider has not made gets an unknown id.
    pub(crate) fn id(&self, entity: Entity) -> Id {
        self.ids.get(&entity).copied().unwrap_or_else(|| Id::random(kind_of(entity)))
    }

    /// What SCIM's `GET` gives.
    pub(crate) fn document(&self, entity: Entity) -> Option<Value> {
        scim_view().get(self.node.machine.directory(), self.id(entity)).ok()
    }

    /// The id by which a check is pinned to a model that is not the newest.
    pub(crate) fn pinned(&self, Venue { store, age }: Venue) -> Option<Ulid> {
        let older = |store| self.pin.store(store).ok()?.models().nth(age).map(|model| model.id());
        (age > 0).then(|| older(store.into()))?
    }

    /// What a worker answers.
    pub(crate) fn check(&self, check: Check, context: Context) -> Result<bool, Unanswerable> {
        let view = self.cache.view();
        match check {
            Check::Grant(grant) => {
                let verdict = || {
                    Some(view.decide(
                        view.id(Space::Subject, grant.subject.as_str())?,
                        view.id(Space::Action, grant.action.into())?,
                        view.id(Space::Resource, grant.resource.as_str())?,
                    ))
                };
                Ok(matches!(verdict(), Some(Verdict::Granted(_))))
            }
            Check::Tuple(venue, tuple) => {
                let answer = self.within(venue, context, |scope| {
                    relate::check(&view, scope, question(tuple), &mut ())
                });
                answer.map_err(|stop| match stop {
                    Stop::Unanswerable(why) => why,
                    Stop::Damaged => panic!("the cache is damaged"),
                })
            }
        }
    }

    /// The same, with the user's name in capitals.
    pub(crate) fn check_in_capitals(&self, venue: Venue, tuple: Tuple) -> Result<bool, Stop> {
        let mut question = question(tuple);
        let capitals = question.user.object.id.to_uppercase();
        question.user.object.id = &capitals;
        self.within(venue, Context::Full, |scope| {
            relate::check(&self.cache.view(), scope, question, &mut ())
        })
    }

    /// A reader of the cache, whose clock has come to `now_ms`.
    pub(crate) fn reader_at(&self, now_ms: u64) -> Reader {
        reader_of(&self.cache, now_ms)
    }

    /// Asks the cache at the node's time, when no expiry has been committed yet.
    pub(crate) fn check_overdue(&self, checks: impl Iterator<Item = Check>) -> Vec<Overdue> {
        let reader = self.reader_at(self.node.machine.now_ms);
        let ask = |check, context| {
            let answer = match self.read_from(&reader, check, context) {
                Ok(allowed) => Some(Ok(allowed)),
                Err(ReadError::Unanswerable(_, why)) => Some(Err(why)),
                Err(ReadError::ExpiryOverdue) => None,
                Err(other) => panic!("{check}: {other}"),
            };
            Overdue { check, context, answer }
        };
        checks.flat_map(|it| [ask(it, Context::Full), ask(it, Context::Empty)]).collect()
    }

    pub(crate) fn read_from(
        &self,
        reader: &Reader,
        check: Check,
        context: Context,
    ) -> Result<bool, ReadError> {
        let mut allowed = [false];
        let mut ask = |question: Question<'_>| reader.check(&[question], &mut allowed);
        match check {
            Check::Grant(it) => {
                ask(Question::new(it.subject.as_str(), it.action.into(), it.resource.as_str()))
            }
            Check::Tuple(venue, it) => self.within(venue, context, |scope| {
                let user = it.user.to_string();
                let question = Question::new(&user, it.relation.into(), it.object.typed().as_str());
                ask(Question { scope: Some(scope), ..question })
            }),
        }?;
        Ok(allowed[0])
    }

    pub(crate) fn within<T>(
        &self,
        venue: Venue,
        context: Context,
        ask: impl FnOnce(Scope<'_>) -> T,
    ) -> T {
        let given = (context == Context::Full).then_some(&self.full_context);
        ask(Scope { store: venue.store.into(), model: self.pinned(venue).as_deref(), given })
    }

    /// The lines of a store's export, after a trip through JSON.
    pub(crate) fn export(&self, store: StoreName) -> Result<Vec<inforce_api::Change>> {
        let lines =
            self.pin.export(self.pin.store(store.into())?).map(|it| serde_json::to_string(&it));
        lines.map(|line| serde_json::from_str(&line?).context("a line of the export")).collect()
    }
}

/// A reader of `cache`, whose clock has come to `now_ms`.
pub(crate) fn reader_of(cache: &Writer, now_ms: u64) -> Reader {
    let gate = cache.gate();
    gate.set_deadline(boottime() + Duration::from_secs(3_600));
    gate.set_overdue(WallTime::showing(now_ms, boottime()));
    cache.reader()
}

/// A check as the evaluator takes it.
pub(crate) fn question(Tuple { user, relation, object }: Tuple) -> inforce_model::Tuple<'static> {
    let entity = user.entity().unwrap_or(Entity::Stranger);
    let named = |it: Entity| inforce_model::Object { kind: it.kind().into(), id: it.id() };
    let userset = matches!(user, User::Members(_)).then_some("member");
    let user = inforce_model::User { object: named(entity), relation: userset };
    inforce_model::Tuple { user, relation: relation.into(), object: named(object) }
}

/// The attribute that holds a resource's name.
pub(crate) fn named_by(entity: Entity) -> &'static str {
    if entity.kind() == Type::User { "userName" } else { "displayName" }
}

fn kind_of(entity: Entity) -> Kind {
    if entity.kind() == Type::User { Kind::User } else { Kind::Group }
}

fn scim_view() -> View {
    View { base: String::new(), projection: Projection::default(), reserve: |_| Ok(()) }
}

fn cache_of(pin: &Pin) -> Writer {
    let mut snapshot = Vec::new();
    pin.write_cache_snapshot(&mut snapshot).expect("it is written to memory");
    let mut cache = Writer::create(None, Origin(1), Incarnation([1; 16])).expect("there is memory");
    cache.load(&snapshot[..], pin.position()).expect("a cache reads a node's snapshot");
    cache
}

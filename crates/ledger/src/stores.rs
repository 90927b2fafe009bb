//! Stores, their models and their labels: what nodes know of them beyond the index.
//!
//! A *label* is the tuples of one store, type, relation and kind of user. It outlives the models
//! that admit it, for as long as it has tuples. These types are part of a snapshot's format.

mod binding;
mod confinement;
mod cursor;
mod diff;
mod export;
pub(crate) mod former_groups;
mod judge;
mod known_labels;
mod lists;
mod memberships;
mod pages;
mod passes;
pub(crate) mod proof;
mod queries;
mod remains;
mod rewrites;
pub(crate) mod supply;
mod tuple;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use imbl::{OrdMap, OrdSet};
use inforce_api::{FactKind, StoreInfo, StoreName, Ulid, time};
use inforce_index::relate::{Unanswerable, plan};
use inforce_index::{Edge, Id, Relation, Space, View};
use inforce_model::{Plan, SubjectName, Tuple};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

pub(crate) use self::binding::{Binding, exchanged};
pub use self::cursor::TupleCursor;
pub use self::judge::type_check;
pub(crate) use self::known_labels::KnownLabels;
pub(crate) use self::lists::walk;
pub use self::lists::{ListError, Lister, MAX_LISTED, UserIds, UserKind};
pub use self::memberships::MAX_COPIED_AHEAD;
pub(crate) use self::memberships::{MembershipCopy, Piece};
pub use self::pages::Selection;
use self::passes::Passes;
use self::remains::Remains;
pub use self::tuple::StoredTuple;
use crate::{Fact, Op, Request, TupleKey};

/// The most stores of a cluster.
pub const MAX_STORES: usize = 100_000;

/// The most models of a store that answer. Writing one more retires the oldest.
pub const MAX_MODELS: usize = 64;

/// The [`condition_bytes`] that one request may write.
pub const MAX_CONDITION_BYTES: usize = 4 << 20;

/// What a tuple's condition counts towards that limit. Judging a value takes far longer than reading
/// its bytes, so each character that can start one counts as 32 more.
pub fn condition_bytes(context: &str) -> usize {
    96 + context.len() + 32 * memchr::memchr3_iter(b',', b'[', b'{', context.as_bytes()).count()
}

/// The most labels of a store, those of retired models included while they have tuples.
pub const MAX_LABELS: usize = 20_000;

/// The `action` of a [`FactKind::Store`] for a name that the store has, and does not answer to.
const NAMESAKE: &str = "namesake";

/// The relations in which tuples are at home.
const HOMES: [Relation; 2] = [Relation::Objects, Relation::Usersets];

/// A clone shares everything.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Stores {
    pub(crate) by_id: OrdMap<String, Store>,
    /// The ids of the stores that have each name, unless that is spelled like an id.
    pub(crate) by_name: OrdMap<String, OrdSet<String>>,
    /// By the id of their records.
    pub(crate) labels: OrdMap<u32, Label>,
    pub(crate) passes: Passes,
    pub(crate) remains: Remains,
    pub(crate) models_written: u64,
    /// The shared one under [`plan::DIRECTORY`], and any other under the id of its store.
    pub(crate) copies: OrdMap<String, MembershipCopy>,
    /// The ids of the stores that have a [`Binding`].
    #[serde(skip)]
    pub(crate) sharers: OrdSet<String>,
    /// These are only [an owner's stores](confinement).
    #[serde(skip)]
    pub(crate) is_confined: bool,
}

/// A family of tuples, and the models that they are read by.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Store {
    pub(crate) id: String,
    pub(crate) name: String,
    /// No other store had its name when it was created.
    pub(crate) owns_name: bool,
    pub(crate) created_ms: u64,
    /// Those that answer, the newest first.
    pub(crate) models: Vec<Arc<Model>>,
    pub(crate) labels: OrdSet<u32>,
    #[serde(skip)]
    pub(crate) binding: Option<Binding>,
    /// None of its models answers. A snapshot has this in its index.
    #[serde(skip)]
    pub(crate) is_closed: bool,
}

/// A model that answers.
#[derive(Serialize, Deserialize)]
pub struct Model {
    pub(crate) id: String,
    pub(crate) json: String,
    /// How many models the cluster had had before it.
    pub(crate) nth: u64,
    /// The ids of its own record, and of those of its plan's definitions and labels.
    pub(crate) record: u32,
    pub(crate) definitions: Vec<u32>,
    pub(crate) labels: Vec<u32>,
    /// The records of the conditions that it admits, and of its demands for one.
    pub(crate) conditions: Vec<u32>,
    /// The labels whose tuples need no condition, sorted, so that judging a tuple needs no plan.
    pub(crate) admitted: Vec<u32>,
    /// Compiled when it is first needed, since neither a check nor a valid tuple does.
    #[serde(skip)]
    pub(crate) plan: OnceLock<Plan>,
    /// Kept, since the receipt of each tuple asks it of every model.
    #[serde(skip)]
    pub(crate) lifting: OnceLock<BTreeSet<Id>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Label {
    pub(crate) store: String,
    pub(crate) name: String,
    pub(crate) mirror: Mirror,
    /// Set for good by any model under which it can deny, since that model may come back.
    pub(crate) can_deny: bool,
    /// Likewise, if it can deny on its own object.
    pub(crate) denies_at_home: bool,
    /// By the last model that had it.
    pub(crate) can_grant: bool,
    /// Set for good by any model that admits a condition on it.
    pub(crate) has_conditions: bool,
    /// The most relations that a check can visit on the user of one of its tuples, under any model
    /// so far. It is 0 unless checks follow those tuples from their objects.
    pub(crate) visits: u32,
    /// Set for good by any model under which checks collect its tuples, as those of plain groups.
    pub(crate) is_collected: bool,
    /// The label that nests those groups in each other, under any model so far. It may be this one.
    pub(crate) nesting: Option<u32>,
    /// Its store is deleted, and its tuples are waiting to be swept.
    pub(crate) is_dead: bool,
    /// Questions bring its tuples. A snapshot has this in its index.
    #[serde(skip)]
    pub(crate) is_supplied: bool,
    /// It can deny, and so can a supplied label that leads to its objects. No node can tell on which rows.
    #[serde(skip)]
    pub(crate) may_block_rows: bool,
}

/// Whether a label's tuples are at their other end too. It only ever advances.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mirror {
    #[default]
    None,
    /// New tuples are, and the sweep is copying the old. No model relies on it yet.
    Partial,
    Complete,
}

/// Where a tuple is or would be stored.
pub(crate) struct Home {
    pub(crate) relation: Relation,
    pub(crate) label: Id,
    /// The subject whose record holds it, and its other end.
    pub(crate) ends: [SubjectName; 2],
}

impl Stores {
    /// The store that answers to this id or name. A name never passes from one store to another
    /// that had it at the same time, since the applications and scopes that use it mean the first.
    pub(crate) fn resolve(&self, store: &str) -> Result<&Store, Unanswerable> {
        let found = match self.by_name.get(store) {
            None => self.by_id.get(store),
            Some(ids) if ids.len() > 1 => return Err(Unanswerable::AmbiguousStore),
            Some(ids) => ids.get_min().map(|id| &self.by_id[id]).filter(|it| it.owns_name),
        };
        found.ok_or(Unanswerable::NoStore)
    }

    /// The same, for a caller that need not know why there is none.
    pub(crate) fn find(&self, store: &str) -> Option<&Store> {
        self.resolve(store).ok()
    }

    /// The stores that have this id or name.
    pub(crate) fn called(&self, store: &str) -> impl Iterator<Item = &Store> + use<'_> {
        let named = self.by_name.get(store).into_iter().flatten().map(|id| &self.by_id[id]);
        named.chain(self.by_id.get(store))
    }

    /// Whether the name of `store` stands for it.
    pub(crate) fn answers_to_name(&self, store: &Store) -> bool {
        self.find(&store.name).is_some_and(|it| store.owns_name && it.id == store.id)
    }

    /// What a request can call `store`: its name if that stands for it, or else its id.
    pub(crate) fn name_for(&self, store: &Store) -> StoreName {
        let name = if self.answers_to_name(store) { &store.name } else { &store.id };
        name.parse().expect("names are validated before the log")
    }

    /// What the audit trail says of the store with this id: what it is called, by which models it
    /// answers, and which of its tuples may have conditions.
    pub(crate) fn facts(&self, id: &str) -> BTreeSet<Fact<String>> {
        let Some(store @ Store { id, name, owns_name, models, labels, .. }) = self.by_id.get(id)
        else {
            return BTreeSet::new();
        };
        let called =
            |from, action| Fact { kind: FactKind::Store, from, action, to: id.as_str() }.owned();
        let claim = if *owns_name { "" } else { NAMESAKE };
        let by_name = self.by_name.contains_key(name).then(|| called(name.as_str(), claim));
        let names = [called(id.as_str(), "")].into_iter().chain(by_name);
        let models = models.iter().map(|model| {
            let action = model.nth.to_string();
            let to = model.id.clone();
            Fact { kind: FactKind::Model, from: id.clone(), action, to }
        });
        let conditional = labels.iter().map(|id| &self.labels[id]).filter(|it| it.has_conditions);
        let conditional = conditional.map(|label| {
            Fact {
                kind: FactKind::Conditional,
                from: id.as_str(),
                action: "",
                to: label.name.as_str(),
            }
            .owned()
        });
        let supplied = self.supplied(store).into_iter().map(|relation| Fact {
            kind: FactKind::Supplied,
            from: id.clone(),
            action: String::new(),
            to: relation,
        });
        let binding = store.binding.as_ref().map(|it| Fact {
            kind: FactKind::Binding,
            from: id.clone(),
            action: it.relation.clone(),
            to: it.prefix.clone(),
        });
        names.chain(models).chain(conditional).chain(supplied).chain(binding).collect()
    }

    /// Learns from a snapshot's index which stores are closed.
    fn recall_closed(&mut self, view: View<'_>) {
        let is_closed = |id: &&String| plan::is_closed(&view, id).expect("the index is intact");
        for id in Vec::from_iter(self.by_id.keys().filter(is_closed).cloned()) {
            self.by_id[&id].is_closed = true;
        }
    }

    /// Whether there is nothing to keep, as in every cluster that has only grants.
    pub(crate) fn is_empty(&self) -> bool {
        self.by_id.is_empty() && self.models_written == 0
    }

    /// Whether `ops` may take tuples that they do not spell out, which needs the reverse index.
    pub(crate) fn are_offboarded_by(&self, ops: &[Op<'_>]) -> bool {
        !self.by_id.is_empty() && ops.iter().any(|op| matches!(op, Op::RevokeAll { .. }))
    }

    /// The home of a tuple, if its store has its label.
    pub(crate) fn home(&self, view: View<'_>, key: TupleKey<'_>) -> Option<Home> {
        let tuple = key.parse_stored().ok()?;
        let label = self.find(key.store)?.label(view, &tuple.label())?;
        Some(Home::of(tuple, label))
    }

    /// The same, for one of many tuples.
    pub(crate) fn home_among<'a>(
        &self,
        view: View<'_>,
        key: TupleKey<'a>,
        known: &mut KnownLabels<'a>,
    ) -> Option<Home> {
        let tuple = key.parse_stored().ok()?;
        Some(Home::of(tuple, known.id(view, (key.store, tuple), || self.find(key.store))?))
    }

    /// The mirror of `edge`, if it is a tuple whose label has one.
    pub(crate) fn mirror(&self, edge: Edge) -> Option<Edge> {
        edge.mirrored().filter(|_| self.labels[&edge.to.0].mirror != Mirror::None)
    }

    /// Whether `edge` is a tuple at its home that can have a condition.
    pub(crate) fn may_have_terms(&self, edge: Edge) -> bool {
        edge.mirrored().is_some() && self.labels[&edge.to.0].has_conditions
    }

    /// Whether `edge` is a tuple at its home whose removal could give somebody access, for all that
    /// its label tells. Only such a tuple is ever a tombstone.
    pub(crate) fn can_deny(&self, edge: Edge) -> bool {
        HOMES.contains(&edge.relation) && self.labels[&edge.to.0].can_deny
    }

    /// The tuple that a [tombstone](Edge::tombstone) lies beside.
    pub(crate) fn tuple_of(&self, tombstone: Edge) -> Edge {
        Edge { relation: home_of(&self.labels[&tombstone.to.0].name), ..tombstone }
    }
}

/// No model is ever changed.
impl PartialEq for Model {
    fn eq(&self, other: &Self) -> bool {
        self.nth == other.nth
    }
}

/// It leaves out what follows from the other labels, which a restart works out again.
impl PartialEq for Label {
    fn eq(&self, other: &Self) -> bool {
        let stored = |it: &Self| (postcard::to_stdvec(it).ok(), it.is_supplied);
        stored(self) == stored(other)
    }
}

impl Label {
    /// Whether writing one of its tuples is a lock-out. Joining a team that could be blocked is not.
    pub(crate) fn is_block(&self) -> bool {
        self.can_deny && (self.denies_at_home || !self.can_grant)
    }
}

impl Home {
    pub(crate) fn of(tuple: Tuple<'_>, label: Id) -> Self {
        let (relation, ends) = Relation::home_of(tuple);
        Self { relation, label, ends: ends.map(|end| end.subject()) }
    }

    /// Its edge, if `id` has one for both of its ends.
    pub(crate) fn edge(&self, mut id: impl FnMut(&str) -> Option<Id>) -> Option<Edge> {
        Some(Edge::tuple(self.relation, id(&self.ends[0])?, self.label, id(&self.ends[1])?))
    }
}

impl Store {
    /// What the API says of it, but for what depends on other stores and on the directory.
    pub fn info(&self) -> StoreInfo {
        StoreInfo {
            id: ulid(&self.id),
            name: self.name.parse().expect("names are validated before the log"),
            answers_to_name: self.owns_name,
            created_at: time(self.created_ms),
            models: self.models.iter().map(|model| model.id()).collect(),
            groups: None,
            supplied: Vec::new(),
        }
    }

    /// The models that answer, the newest first.
    pub fn models(&self) -> impl Iterator<Item = &Model> {
        self.models.iter().map(Arc::as_ref)
    }

    /// The model that has this id, or else the newest.
    pub fn model(&self, id: Option<&str>) -> Option<&Model> {
        self.models.iter().find(|model| id.is_none_or(|id| model.id == id)).map(Arc::as_ref)
    }

    /// The id under which a label's tuples are stored. It is named as [`Tuple::label`] does.
    pub(crate) fn label(&self, view: View<'_>, label: &str) -> Option<Id> {
        let own = view.id(Space::Action, &plan::label_name(&self.id, label))?;
        Some(Id(self.stored_label(own.0)))
    }
}

impl Model {
    /// Its id.
    pub fn id(&self) -> Ulid {
        ulid(&self.id)
    }

    /// What was written.
    pub fn json(&self) -> &str {
        &self.json
    }

    /// What that compiles to.
    pub fn plan(&self) -> &Plan {
        self.plan.get_or_init(|| Plan::compile(&self.json).expect("a valid model stays valid"))
    }

    /// The labels whose tuples can lift a block.
    pub(crate) fn lifting(&self) -> &BTreeSet<Id> {
        let label = |place: usize| Id(self.labels[place]);
        self.lifting.get_or_init(|| self.plan().lifting().into_iter().map(label).collect())
    }

    /// The id in the index of each of its plan's labels.
    pub fn label_ids(&self) -> &[u32] {
        &self.labels
    }
}

impl Request<'_> {
    /// The id of the store or the model that this request creates, if it applies at `position`.
    ///
    /// Unless the request chooses it, the position stands where a ULID has its time. So ids sort in
    /// the order of the log, and any node can tell a retry which id its first attempt made.
    pub fn created(&self, position: Position) -> Option<Ulid> {
        let [Op::CreateStore { id, .. } | Op::WriteModel { id, .. }] = self.changes[..] else {
            return None;
        };
        let hash = xxhash_rust::xxh3::xxh3_128(self.id.as_bytes());
        Some(id.map_or_else(|| (u128::from(position.0) << 80 | hash >> 48).into(), ulid))
    }
}

/// Where the tuples of a label are at home. It is named as [`Tuple::label`] does.
pub(crate) fn home_of(label: &str) -> Relation {
    let kind = label.split_once('@').map_or(label, |(_, kind)| kind);
    HOMES[usize::from(kind.contains(['#', ':']))]
}

fn ulid(id: &str) -> Ulid {
    id.parse().expect("ids are validated before the log")
}

//! Why a change to a store, a model or a tuple must be refused. Nothing here changes the state.
//!
//! A change to a store or a model stands alone in its request. So every tuple is judged by the state
//! before its request, and no entry compiles more than one model.

use inforce_api::{Change, Problem, ProblemKind, Ulid};
use inforce_condition::ContextError;
use inforce_index::relate::Unanswerable;
use inforce_index::relate::plan::{self, DIRECTORY, ModelNumber};
use inforce_index::{Edge, Expiry, Id, Relation, Space, View};
use inforce_model::{ALL_GROUPS, Condition, Plan, Tuple};

use super::memberships::MAX_PRIVATE_COPIES;
use super::rewrites::Rewrites;
use super::{
    KnownLabels, MAX_CONDITION_BYTES, MAX_LABELS, MAX_STORES, MembershipCopy, Mirror, Model, Store,
    condition_bytes,
};
use crate::objection::unless;
use crate::{Edition, Hazard, Ledger, Op, TupleKey};

/// Checks the names of a model's types, and the CEL of its conditions. The latter is too slow for the
/// log, and depends on libraries that differ between releases, so whoever proposes a model calls this first.
pub fn type_check(changes: &[Change]) -> Result<(), Problem> {
    // All else that can be wrong with the request is judged at its position.
    let [Change::WriteModel { definition, .. }] = changes else { return Ok(()) };
    let Ok(Plan { conditions, definitions, .. }) = Plan::compile(definition) else { return Ok(()) };
    let invalid = |why| Problem::new(ProblemKind::InvalidModel, format!("change 0: {why}"));
    // `hr/employee:ana` would be the subject `hr/employee/ana`, which a lock-out knows by another name.
    let mut types = definitions.iter().map(|it| &it.name).filter(|name| !name.contains('#'));
    if let Some(name) = types.find(|name| name.contains('/')) {
        return Err(invalid(format!("the type {name:?} may not have a slash")));
    }
    let conditions =
        Vec::from_iter(conditions.iter().map(|(name, text)| (&**name, Condition(text))));
    // Clients take `invalid_model` to hold for their earlier attempts too.
    let unchecked =
        |error| Problem::new(ProblemKind::Unavailable, format!("cannot check the model: {error}"));
    inforce_condition::check(&conditions).map_err(unchecked)?.map_err(invalid)
}

impl Ledger {
    /// The first of `changes` that its store cannot take, and why.
    pub(crate) fn first_unfit<'a>(&self, changes: &[Op<'a>]) -> Option<(Hazard, usize)> {
        let has_joins = changes.iter().any(|op| matches!(op, Op::Join { .. }));
        let is_feeds = self.are_feeds(changes);
        let mut bytes = 0;
        let mut labels = KnownLabels::default();
        let mut rewrites = Rewrites::new(self, changes);
        let mut judge = |op: &Op<'a>| match *op {
            Op::WriteTuple { tuple, model, strict, condition, tombstone, .. } => {
                bytes += condition.map_or(0, |(_, context)| condition_bytes(context));
                unless(bytes > MAX_CONDITION_BYTES, Hazard::TooManyConditions)?;
                self.may_touch(op, has_joins)?;
                let label =
                    self.admits(tuple, model, condition, &mut labels).or_else(|hazard| {
                        let is_bare = tombstone && condition.is_none();
                        let retimed = || self.label_to_retime(op).filter(|_| is_feeds);
                        let label = self.label_of_former_name(tuple).filter(|_| is_bare);
                        label.or_else(retimed).ok_or(hazard)
                    })?;
                unless(self.stores.labels[&label.0].is_supplied, Hazard::Supplied)?;
                unless(!tombstone && tuple.parse().is_err(), Hazard::MalformedTuple)?;
                // No read shows a tombstone, so it is no duplicate.
                let is_duplicate = strict && self.has(tuple) && !self.has_tombstone(tuple);
                unless(is_duplicate, Hazard::TupleExists)?;
                unless(tombstone && self.makes_departed_deny(tuple), Hazard::Sweeping)?;
                if rewrites.follows(label) { rewrites.judge(op) } else { Ok(()) }
            }
            Op::DeleteTuple { tuple, strict } => {
                self.store(tuple.store)?;
                let is_malformed = tuple.parse().is_err() && !self.has_tombstone(tuple);
                unless(is_malformed, Hazard::MalformedTuple)?;
                self.may_touch(op, has_joins)?;
                unless(strict && !self.has(tuple), Hazard::NoTuple)?;
                rewrites.judge(op)
            }
            _ if op.stands_alone() && changes.len() > 1 => Err(Hazard::NotAlone),
            // Until then the labels do not count a stage's tuples.
            _ if op.stands_alone() && op.store().is_some() && self.is_sweeping_tuples(op) => {
                Err(Hazard::Sweeping)
            }
            _ => self.may_restructure(op),
        };
        changes.iter().enumerate().find_map(|(change, op)| Some((judge(op).err()?, change)))
    }

    fn may_restructure(&self, op: &Op<'_>) -> Result<(), Hazard> {
        match *op {
            Op::CreateStore { id: Some(id), .. } | Op::WriteModel { id: Some(id), .. }
                if self.is_taken(op, id) =>
            {
                Err(Hazard::IdTaken)
            }
            Op::CreateStore { name, allow_same_name, .. } => {
                unless(self.stores.by_id.len() >= MAX_STORES, Hazard::Full)?;
                unless(!allow_same_name && !self.stores.is_free(name), Hazard::NameTaken)
            }
            Op::DeleteStore { store } => self.store(store).map(drop),
            Op::SetClosed { store, is_closed } => {
                unless(!self.store(store)?.models.is_empty() && is_closed, Hazard::CannotClose)
            }
            Op::WriteModel { store, definition, .. } => {
                self.may_write(self.swept_store(store)?, definition)
            }
            Op::Bind { store, relation, prefix } => {
                self.may_bind(self.swept_store(store)?, relation, prefix)
            }
            Op::BindGroups { store, relation: Some(relation) } => {
                let is_full = self.stores.copies.len() >= MAX_PRIVATE_COPIES;
                self.may_follow(self.swept_store(store)?, relation, is_full)
            }
            Op::BindGroups { store, relation: None } => {
                let copy = self.stores.copy_of(self.swept_store(store)?);
                unless(copy.is_some_and(MembershipCopy::is_copying), Hazard::Copying)
            }
            Op::Supply { store, relation, is_supplied: true } => {
                self.may_supply(self.swept_store(store)?, relation)
            }
            Op::Supply { store, relation, is_supplied: false } => {
                let mut labels = self.stores.labels_of(self.swept_store(store)?, relation);
                unless(labels.next().is_none(), Hazard::CannotSupply)
            }
            Op::RollBackModel { store, model } => {
                self.may_roll_back(self.swept_store(store)?, model)
            }
            Op::RetireModel { store, model } => {
                let place = self.swept_store(store)?.models.iter().position(|it| it.id == model);
                unless(place.ok_or(Hazard::NoModel)? == 0, Hazard::NewestModel)
            }
            _ => Ok(()),
        }
    }

    /// The labels whose tuples must be copied before `plan` can answer.
    pub(crate) fn unmirrored(&self, store: &Store, plan: &Plan) -> Vec<Id> {
        let wanted = plan.labels.iter().filter(|label| label.is_mirrored);
        let known = wanted.filter_map(|label| store.label(self.index.view(), &label.name));
        known.filter(|&id| self.lacks_mirrors(id)).collect()
    }

    /// The shared label whose tuples must be copied before `store` can bind `relation`.
    pub(crate) fn unmirrored_members(&self, store: &Store, relation: &str) -> Option<Id> {
        let own = store.label(self.index.view(), &MembershipCopy::label_names(relation)[0])?;
        let shared = Id(self.stores.copies.get(DIRECTORY)?.labels[0]);
        let is_wanted = self.stores.labels[&own.0].mirror == Mirror::Complete;
        (is_wanted && self.lacks_mirrors(shared)).then_some(shared)
    }

    fn lacks_mirrors(&self, label: Id) -> bool {
        self.stores.labels[&label.0].mirror != Mirror::Complete && self.names.has_tuples(label)
    }

    fn store(&self, store: &str) -> Result<&Store, Hazard> {
        self.stores.resolve(store).map_err(|why| match why {
            Unanswerable::AmbiguousStore => Hazard::AmbiguousStore,
            _ => Hazard::NoStore,
        })
    }

    /// A store whose models or binding are to change. Until the sweep, its labels count the tuples that
    /// have ended, and one that came to deny would make tombstones of those that had departed.
    fn swept_store(&self, store: &str) -> Result<&Store, Hazard> {
        let store = self.store(store)?;
        let labels = store.labels.iter().map(|&id| store.stored_label(id));
        self.are_swept(labels).map(|()| store)
    }

    fn are_swept(&self, labels: impl IntoIterator<Item = u32>) -> Result<(), Hazard> {
        let view = self.index.view();
        let have_ended = view.overrides(Relation::Objects) || view.clock() != Expiry::ENDED;
        let has_tuples = || labels.into_iter().any(|id| self.names.has_tuples(Id(id)));
        unless(have_ended && has_tuples(), Hazard::Sweeping)
    }

    /// Whether a tombstone would be the first sign that its label can deny, during a departure.
    fn makes_departed_deny(&self, tombstone: TupleKey<'_>) -> bool {
        let view = self.index.view();
        let home = view.overrides(Relation::Objects).then(|| self.stores.home(view, tombstone));
        home.flatten().is_some_and(|home| !self.stores.labels[&home.label.0].can_deny)
    }

    /// Whether `op` would add or remove a tuple, or put another model in force.
    pub fn would_alter(&self, op: &Op<'_>) -> bool {
        match *op {
            Op::WriteTuple { tuple, .. } => !self.has(tuple) || self.has_tombstone(tuple),
            Op::DeleteTuple { tuple, .. } => self.has(tuple),
            Op::RollBackModel { .. } => true,
            Op::WriteModel { store, definition, .. } => {
                let newest = self.stores.find(store).and_then(|store| store.model(None));
                newest.is_none_or(|model| model.json() != definition)
            }
            _ => false,
        }
    }

    fn has(&self, tuple: TupleKey<'_>) -> bool {
        self.edge(tuple).is_some_and(|edge| self.index.view().contains(edge))
    }

    fn has_tombstone(&self, tuple: TupleKey<'_>) -> bool {
        self.edge(tuple).is_some_and(|edge| self.index.view().contains(edge.tombstone()))
    }

    fn edge(&self, tuple: TupleKey<'_>) -> Option<Edge> {
        let view = self.index.view();
        self.stores.home(view, tuple)?.edge(|end| view.id(Space::Subject, end))
    }

    /// Returns the label under which the model admits the tuple.
    fn admits<'a>(
        &self,
        key: TupleKey<'a>,
        model: Option<&str>,
        condition: Option<(&str, &str)>,
        labels: &mut KnownLabels<'a>,
    ) -> Result<Id, Hazard> {
        let store = self.store(key.store)?;
        let model = store.model(model).ok_or(Hazard::NoModel)?;
        let tuple @ Tuple { user, relation, object } =
            key.parse_stored().map_err(|_| Hazard::MalformedTuple)?;
        if let Some(label) = labels.id(self.index.view(), (key.store, tuple), || Some(store))
            && model.admits(self.index.view(), label, condition)?
        {
            let is_implicit = user.object == object && user.relation == Some(relation);
            unless(is_implicit, Hazard::ImplicitTuple).map(|()| label)
        } else if model.plan().label(&tuple.label()).is_some() {
            Err(condition.map_or(Hazard::NeedsCondition, |_| Hazard::ConditionNotAdmitted))
        } else if model.plan().definition(&format!("{}#{relation}", object.kind)).is_some() {
            Err(Hazard::UserNotAdmitted)
        } else {
            Err(Hazard::UnknownRelation)
        }
    }

    /// The label of a tombstone that says what a group was called. No model need admit that.
    fn label_of_former_name(&self, key: TupleKey<'_>) -> Option<Id> {
        let tuple = key.parse_stored().ok().filter(|_| self.edition() >= Edition::Third)?;
        let label = self.stores.home(self.index.view(), key)?.label;
        let is_needed = self.stores.missing_former_names().any(|it| it.labels[1] == label.0);
        (is_needed && tuple.user.object != tuple.object).then_some(label)
    }

    /// The label of a stored tuple that can deny, if `op` only moves its expiry, and that may take access
    /// away. No model need admit that from a feed, which could neither keep the tuple nor delete it safely.
    fn label_to_retime(&self, op: &Op<'_>) -> Option<Id> {
        let Op::WriteTuple { tuple, expires_unix_ms, condition: None, tombstone: false, .. } = *op
        else {
            return None;
        };
        let view = self.index.view();
        let edge = self.edge(tuple).filter(|&it| view.contains(it))?;
        let label = &self.stores.labels[&edge.to.0];
        let is_plain = !label.has_conditions && !view.contains(edge.tombstone());
        let is_sooner = expires_unix_ms.unwrap_or(u64::MAX) < view.expiry(edge).unwrap_or(u64::MAX);
        (is_plain && label.can_deny && (label.can_grant || !is_sooner)).then_some(edge.to)
    }

    /// Whether `op` would create something under an id that is in use.
    pub(crate) fn is_taken(&self, op: &Op<'_>, id: &str) -> bool {
        let stores = &self.stores;
        match *op {
            Op::WriteModel { store, .. } => {
                stores.find(store).and_then(|it| it.model(Some(id))).is_some()
            }
            // A deleted store's labels carry its id until they have been swept.
            _ => stores.by_id.contains_key(id) || stores.passes.dying.contains_key(id),
        }
    }

    fn may_bind(&self, store: &Store, relation: &str, prefix: &str) -> Result<(), Hazard> {
        unless(!prefix.starts_with(ALL_GROUPS), Hazard::CannotBind)?;
        self.may_follow(store, relation, false)?;
        if self.stores.copies.contains_key(&store.id) {
            return unless(prefix != ALL_GROUPS, Hazard::HasTuples);
        }
        let shared = self.stores.copies.get(DIRECTORY).filter(|_| store.binding.is_none());
        let Some(shared) = shared else { return Ok(()) };
        self.are_swept(shared.labels)?;
        let lacks_mirrors = self.unmirrored_members(store, relation).is_some();
        unless(shared.is_ending() || shared.is_within_subject() || lacks_mirrors, Hazard::Copying)
    }

    /// A view starts empty, since no index could tell its strays from its members in one entry.
    fn may_follow(&self, store: &Store, relation: &str, is_full: bool) -> Result<(), Hazard> {
        if let Some(copy) = self.stores.copy_of(store) {
            unless(copy.is_ending(), Hazard::Copying)?;
            return unless(self.stores.bound_relation(store) != Some(relation), Hazard::CannotBind);
        }
        let model = store.model(None).ok_or(Hazard::NoModel)?;
        Tuple::parse("user:any", relation, "group:any").map_err(|_| Hazard::CannotBind)?;
        let label = store.label(self.index.view(), &MembershipCopy::label_names(relation)[0]);
        let admits_users = label.is_some_and(|Id(id)| model.admitted.binary_search(&id).is_ok());
        let is_supplied = label.is_some_and(|Id(id)| self.stores.labels[&id].is_supplied);
        unless(!admits_users || is_full, Hazard::CannotBind)?;
        unless(is_supplied, Hazard::Supplied)?;
        let prefix = format!("group#{relation}@");
        let is_own = |id: &&u32| self.stores.labels[*id].name.starts_with(&prefix);
        let mut labels = store.labels.iter().filter(is_own);
        unless(labels.any(|&id| self.names.has_tuples(Id(id))), Hazard::HasTuples)
    }

    /// Only the directory changes a bound relation. But a tombstone is no part of the view, so one
    /// may be written or cleared where there is no membership, and the request cannot make one.
    fn may_touch(&self, op: &Op<'_>, has_joins: bool) -> Result<(), Hazard> {
        if !op.tuple().is_some_and(|it| self.stores.is_in_view(it)) {
            return Ok(());
        }
        let is_live = matches!(op, Op::WriteTuple { tombstone: false, .. });
        let is_member = op.ends().is_some_and(|[member, group]| self.is_member(&member, &group));
        unless(is_live || is_member || has_joins, Hazard::Bound)
    }

    fn may_write(&self, store: &Store, json: &str) -> Result<(), Hazard> {
        let plan = Plan::compile(json).map_err(|_| Hazard::InvalidModel)?;
        self.stores.may_supply_under(store, &plan)?;
        let is_new = |name| store.label(self.index.view(), name).is_none();
        let new = plan.labels.iter().filter(|label| is_new(&label.name)).count();
        unless(store.labels.len() + new > MAX_LABELS, Hazard::Full)?;
        unless(
            self.is_half_copied(store) || !self.unmirrored(store, &plan).is_empty(),
            Hazard::Copying,
        )
    }

    fn may_roll_back(&self, store: &Store, model: &str) -> Result<(), Hazard> {
        let [newest, earlier, ..] = &store.models[..] else { return Err(Hazard::CannotRollBack) };
        unless(newest.id != model, Hazard::CannotRollBack)?;
        self.stores.may_supply_under(store, earlier.plan())?;
        unless(self.is_half_copied(store), Hazard::Copying)
    }

    /// Another model could make blocks of the groups that somebody who is half copied still lacks.
    fn is_half_copied(&self, store: &Store) -> bool {
        self.stores.copy_of(store).is_some_and(MembershipCopy::is_within_subject)
    }
}

impl Model {
    /// Whether it admits a tuple of `label`. It is an error if the context does not fit the condition.
    pub(super) fn admits(
        &self,
        view: View<'_>,
        label: Id,
        condition: Option<(&str, &str)>,
    ) -> Result<bool, Hazard> {
        let Some((name, context)) = condition else {
            return Ok(self.admitted.binary_search(&label.0).is_ok());
        };
        let condition = plan::condition(&view, ModelNumber::of(self.nth), label, name);
        let Some(condition) = condition.expect("the index is intact") else { return Ok(false) };
        match inforce_condition::fits(Condition(&condition), context) {
            Ok(()) => Ok(true),
            Err(ContextError::Unknown) => Err(Hazard::UnknownParameter),
            Err(ContextError::Mistyped) => Err(Hazard::MistypedParameter),
        }
    }
}

impl super::Stores {
    /// Whether a new store could answer to `name`. An id must never be mistaken for a name.
    pub(crate) fn is_free(&self, name: &str) -> bool {
        !self.by_name.contains_key(name) && name.parse::<Ulid>().is_err()
    }
}

impl crate::names::Names {
    /// Whether anything mentions a label besides the entry of its own record.
    pub(crate) fn has_tuples(&self, label: Id) -> bool {
        self.mentions_of(Space::Action, label) > plan::EDGES_PER_ENTRY
    }
}

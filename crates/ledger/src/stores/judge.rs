//! Why a change to a store, a model or a tuple must be refused. Nothing here changes the state.
//!
//! A change to a store or a model stands alone in its request. So every tuple is judged by the state
//! before its request, and no entry compiles more than one model.

use inforce_api::Ulid;
use inforce_index::relate::plan;
use inforce_index::{Id, Space};
use inforce_model::Plan;

use super::{MAX_LABELS, MAX_STORES, Mirror, Store};
use crate::{Hazard, Ledger, Op, TupleKey};

impl Ledger {
    /// The first of `changes` that its store cannot take, and why.
    pub(crate) fn first_unfit(&self, changes: &[Op<'_>]) -> Option<(Hazard, usize)> {
        let judge = |op: &Op<'_>| match *op {
            Op::WriteTuple { tuple, model, strict, .. } => {
                self.admits(tuple, model)?;
                unless(strict && self.has(tuple), Hazard::TupleExists)
            }
            Op::DeleteTuple { tuple, strict } => {
                self.store(tuple.store)?;
                tuple.parse().map_err(|_| Hazard::MalformedTuple)?;
                unless(strict && !self.has(tuple), Hazard::NoTuple)
            }
            _ if op.stands_alone() && changes.len() > 1 => Err(Hazard::NotAlone),
            Op::CreateStore { name, id, allow_same_name } => {
                self.may_create(name, id, allow_same_name)
            }
            Op::DeleteStore { store } => self.store(store).map(drop),
            Op::WriteModel { store, definition, id } => {
                self.may_write(self.store(store)?, definition, id)
            }
            Op::RetireModel { store, model } => {
                let place = self.store(store)?.models.iter().position(|it| it.id == model);
                unless(place.ok_or(Hazard::NoModel)? == 0, Hazard::NewestModel)
            }
            _ => Ok(()),
        };
        changes.iter().enumerate().find_map(|(change, op)| Some((judge(op).err()?, change)))
    }

    /// The labels whose tuples must be copied before `plan` can answer.
    pub(super) fn unmirrored(&self, store: &Store, plan: &Plan) -> Vec<Id> {
        let wanted = plan.labels.iter().filter(|label| label.is_mirrored);
        let known = wanted.filter_map(|label| store.label(self.index.view(), &label.name));
        let is_lacking = |id: &Id| self.stores.labels[&id.0].mirror != Mirror::Complete;
        known.filter(|id| is_lacking(id) && self.names.has_tuples(*id)).collect()
    }

    fn store(&self, store: &str) -> Result<&Store, Hazard> {
        self.stores.find(store).ok_or(Hazard::NoStore)
    }

    fn has(&self, tuple: TupleKey<'_>) -> bool {
        let view = self.index.view();
        let edge = self
            .stores
            .home(view, tuple)
            .and_then(|it| it.edge(|end| view.id(Space::Subject, end)));
        edge.is_some_and(|edge| view.contains(edge))
    }

    fn admits(&self, key: TupleKey<'_>, model: Option<&str>) -> Result<(), Hazard> {
        let plan = self.store(key.store)?.model(model).ok_or(Hazard::NoModel)?.plan();
        let tuple = key.parse().map_err(|_| Hazard::MalformedTuple)?;
        let Some(label) = plan.label(&tuple.label()) else {
            let relation = plan.definition(&format!("{}#{}", tuple.object.kind, tuple.relation));
            return Err(relation.map_or(Hazard::UnknownRelation, |_| Hazard::UserNotAdmitted));
        };
        let is_implicit =
            tuple.user.object == tuple.object && tuple.user.relation == Some(tuple.relation);
        unless(is_implicit, Hazard::ImplicitTuple)?;
        unless(!plan.labels[label].is_unconditional, Hazard::NeedsCondition)
    }

    fn may_create(
        &self,
        name: &str,
        id: Option<&str>,
        allow_same_name: bool,
    ) -> Result<(), Hazard> {
        let stores = &self.stores;
        unless(stores.by_id.len() >= MAX_STORES, Hazard::Full)?;
        unless(!allow_same_name && !stores.is_free(name), Hazard::NameTaken)?;
        // A deleted store's labels carry its id until they have been swept.
        let is_taken = |id| stores.by_id.contains_key(id) || stores.sweep.dying.contains_key(id);
        unless(id.is_some_and(is_taken), Hazard::IdTaken)
    }

    fn may_write(&self, store: &Store, json: &str, id: Option<&str>) -> Result<(), Hazard> {
        let plan = Plan::compile(json).map_err(|_| Hazard::InvalidModel)?;
        unless(id.is_some() && store.model(id).is_some(), Hazard::IdTaken)?;
        let is_new = |name| store.label(self.index.view(), name).is_none();
        let new = plan.labels.iter().filter(|label| is_new(&label.name)).count();
        unless(store.labels.len() + new > MAX_LABELS, Hazard::Full)?;
        unless(!self.unmirrored(store, &plan).is_empty(), Hazard::Copying)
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

fn unless(is_wrong: bool, hazard: Hazard) -> Result<(), Hazard> {
    if is_wrong { Err(hazard) } else { Ok(()) }
}

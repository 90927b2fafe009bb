//! The steps that create and delete stores and models. Each change here has been judged already.

use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use imbl::OrdSet;
use inforce_api::{Name, Ulid};
use inforce_index::relate::Unanswerable;
use inforce_index::relate::plan::{self, Entry, ModelNumber};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::Plan;

use super::Batch;
use crate::Op;
use crate::limits::groups::collected_labels;
use crate::limits::usersets::followed_labels;
use crate::stores::{Label, MAX_MODELS, Mirror, Model, Store};

impl Batch<'_> {
    /// Makes a change that [stands alone](Op::stands_alone). `created` is the id of what it creates.
    pub(crate) fn restructure(&mut self, op: &Op<'_>, created: &str, unix_ms: u64) {
        self.changes += 1;
        if let Op::AddPeople { users } = op {
            self.people = users.iter().copied().flat_map(Name::new).collect();
            self.restructured = Some(Vec::new());
            return;
        }
        let store = &op.store().map_or_else(|| created.to_owned(), |it| self.judged(it).id);
        let before = self.stores.facts(store);
        match *op {
            Op::CreateStore { name, .. } => self.create_store(created, name, unix_ms),
            Op::DeleteStore { store } => self.delete_store(store),
            Op::WriteModel { store, definition, .. } => self.revise(store, |batch, store| {
                let model = batch.write_model(store, created, definition);
                store.models.insert(0, Arc::new(model));
                store.models.len().min(MAX_MODELS)
            }),
            Op::RetireModel { store, model } => self.revise(store, |_, store| {
                store.models.sort_by_key(|it| it.id == model);
                store.models.len() - 1
            }),
            Op::RollBackModel { store, .. } => self.revise(store, |batch, store| {
                store.models.rotate_left(1);
                let earlier = Arc::clone(&store.models[0]);
                earlier.plan().labels.iter().for_each(|label| _ = batch.label(store, label));
                store.models.len() - 1
            }),
            Op::BindGroups { store, relation } => self.revise(store, |batch, store| {
                match relation {
                    Some(relation) => batch.bind_to_own_copy(store, relation),
                    None => batch.unbind(store),
                }
                store.models.len()
            }),
            Op::Bind { store, relation, prefix } => self.revise(store, |batch, store| {
                batch.bind(store, relation, prefix);
                store.models.len()
            }),
            Op::Supply { store, relation, is_supplied } => self.revise(store, |batch, store| {
                batch.supply(store, relation, is_supplied);
                store.models.len()
            }),
            Op::SetClosed { store, is_closed } => {
                self.save(Store { is_closed, ..self.judged(store) })
            }
            _ => unreachable!("{op:?} does not stand alone"),
        }
        let after = self.stores.facts(store);
        let removed = before.difference(&after).map(|it| (it.clone(), false));
        let added = after.difference(&before).map(|it| (it.clone(), true));
        self.restructured = Some(removed.chain(added).collect());
    }

    pub(crate) fn drop_label(&mut self, label: u32) {
        self.erase(Id(label));
        // A stand-in has just got this entry back.
        plan::edges(Id(label), [plan::ANCHOR]).for_each(|edge| self.remove(edge));
        self.remove(Edge::denial(Id(label)));
        self.remove(Edge::wildcard(Id(label)));
        self.remove(Edge::supplied(Id(label)));
        self.dropped_labels.push(label);
    }

    fn create_store(&mut self, id: &str, name: &str, created_ms: u64) {
        let owns_name = self.stores.is_free(name);
        let store = Store {
            id: id.into(),
            name: name.into(),
            owns_name,
            created_ms,
            models: Vec::new(),
            labels: OrdSet::new(),
            binding: None,
            is_closed: false,
        };
        // An id must never be mistaken for a name.
        if name.parse::<Ulid>().is_err() {
            self.stores.by_name.entry(name.into()).or_default().insert(id.into());
        }
        self.save(store);
    }

    fn supply(&mut self, store: &Store, relation: &str, is_supplied: bool) {
        for id in Vec::from_iter(self.stores.labels_of(store, relation)) {
            self.stores.labels[&id].is_supplied = is_supplied;
            let step = if is_supplied { Self::add } else { Self::remove };
            step(self, Edge::supplied(Id(id)));
        }
    }

    /// The store stops answering at once. Its tuples are left to the sweep.
    fn delete_store(&mut self, store: &str) {
        let store = self.judged(store);
        self.point(&store.id, None);
        store.models.iter().for_each(|model| self.erase_model(model));
        for &id in &store.labels {
            if self.is_idle(id) {
                self.drop_label(id);
            } else {
                self.stores.labels[&id].is_dead = true;
                self.stores.passes.waiting.insert(id);
                *self.stores.passes.dying.entry(store.id.clone()).or_default() += 1;
            }
        }
        self.stores.by_id.remove(&store.id);
        self.stores.copies.remove(&store.id);
        self.stop_sharing(&store);
        if let Some(namesakes) = self.stores.by_name.get_mut(&store.name) {
            namesakes.remove(&store.id);
            if namesakes.is_empty() {
                self.stores.by_name.remove(&store.name);
            }
            self.point_name(&store.name);
        }
    }

    /// Lets `change` alter a store's models and say how many to keep, and retires the rest.
    fn revise(&mut self, store: &str, change: impl FnOnce(&mut Self, &mut Store) -> usize) {
        let mut store = self.judged(store);
        let kept = change(self, &mut store);
        store.models.drain(kept..).for_each(|model| self.erase_model(&model));
        let mut used: HashSet<_> = store.models.iter().flat_map(|it| it.labels.clone()).collect();
        used.extend(store.binding.iter().flat_map(|it| it.stand_ins));
        for id in store.labels.clone() {
            if !used.contains(&id) && !self.stores.is_bound(Id(id)) && self.is_idle(id) {
                store.labels.remove(&id);
                self.drop_label(id);
            }
        }
        self.save(store);
    }

    fn write_model(&mut self, store: &mut Store, id: &str, json: &str) -> Model {
        let plan = Plan::compile(json).expect("the model has been judged");
        let owner = self.store_record(&store.id);
        let record = self.built_id(Space::Action, &plan::model_name(owner, id));
        let nth = self.stores.models_written;
        self.stores.models_written += 1;
        let number = ModelNumber::of(nth);
        self.fill(record, [plan::model_entry(number)]);
        let labels: Vec<_> = plan.labels.iter().map(|it| self.label(store, it)).collect();
        // A supplied relation may have gained a kind of user.
        self.stores.supplied(store).iter().for_each(|it| self.supply(store, it, true));
        for (label, visits) in followed_labels(&plan) {
            let most = &mut self.stores.labels[&labels[label]].visits;
            *most = visits.max(*most);
        }
        for (label, nesting) in collected_labels(&plan) {
            let label = &mut self.stores.labels[&labels[label]];
            label.is_collected = true;
            label.nesting = nesting.map(|it| labels[it]).or(label.nesting);
        }
        let labels = Vec::from_iter(labels.into_iter().map(|it| store.stored_label(it)));
        let definitions: Vec<_> = (plan.definitions.iter())
            .map(|it| self.built_id(Space::Action, &plan::definition_name(number, &it.name)).0)
            .collect();
        for (definition, &id) in plan.definitions.iter().zip(&definitions) {
            let steps = definition.steps.iter();
            self.fill(Id(id), steps.map(|step| step.renumbered(&labels, &definitions).encode()));
        }
        let conditions = self.admit_conditions(number, &plan, &labels);
        let bare = plan.labels.iter().zip(&labels).filter(|(label, _)| label.is_unconditional);
        let mut admitted = Vec::from_iter(bare.map(|(_, &id)| id));
        admitted.sort_unstable();
        let id = id.to_owned();
        let json = json.to_owned();
        let plan = OnceLock::new();
        let lifting = Default::default();
        Model {
            id,
            json,
            nth,
            record: record.0,
            definitions,
            labels,
            conditions,
            admitted,
            plan,
            lifting,
        }
    }

    /// Gives the store this label, with all that the new model asks of it.
    fn label(&mut self, store: &mut Store, wanted: &inforce_model::Label) -> u32 {
        let id = self.label_id(store, &wanted.name);
        if wanted.can_deny {
            self.let_deny(Id(id));
        }
        let label = &mut self.stores.labels[&id];
        label.can_grant = wanted.can_grant;
        label.denies_at_home |= wanted.denies_at_home;
        label.has_conditions |= !wanted.conditions.is_empty();
        if wanted.is_mirrored {
            // The model was refused until the label had no tuple left to copy.
            label.mirror = Mirror::Complete;
        }
        id
    }

    pub(super) fn label_id(&mut self, store: &mut Store, name: &str) -> u32 {
        let id = self.built_id(Space::Action, &plan::label_name(&store.id, name));
        if store.labels.insert(id.0).is_none() { self.new_label(&store.id, name) } else { id.0 }
    }

    pub(super) fn new_label(&mut self, store_id: &str, name: &str) -> u32 {
        let id = self.built_id(Space::Action, &plan::label_name(store_id, name));
        self.fill(id, [plan::ANCHOR]);
        if name.ends_with(":*") {
            self.add(Edge::wildcard(id));
        }
        let label = Label { store: store_id.to_owned(), name: name.to_owned(), ..Label::default() };
        self.stores.labels.insert(id.0, label);
        id.0
    }

    fn save(&mut self, store: Store) {
        self.stores.note_blocks_of_rows(&store);
        let entry = self.entry_of(&store);
        self.point(&store.id, Some(entry));
        self.stores.by_id.insert(store.id.clone(), store.clone());
        self.share_marks(&store);
        if self.stores.by_name.contains_key(&store.name) {
            self.point_name(&store.name);
        }
    }

    /// Has checks resolve `name` as the ledger does.
    fn point_name(&mut self, name: &str) {
        let entry = match self.stores.resolve(name).cloned() {
            Ok(store) => Some(self.entry_of(&store)),
            Err(Unanswerable::AmbiguousStore) => Some(plan::AMBIGUOUS_STORE),
            Err(_) => None,
        };
        self.point(name, entry);
    }

    /// Says what a check finds under a store's id or name.
    fn point(&mut self, key: &str, entry: Option<Entry>) {
        let record = self.store_record(key);
        self.erase(record);
        self.fill(record, entry);
    }

    fn entry_of(&mut self, store: &Store) -> Entry {
        let newest = store.models.first().map(|it| ModelNumber::of(it.nth));
        let labels = || store.labels.iter().map(|id| &self.stores.labels[id]);
        let uses = plan::Uses {
            conditions: labels().any(|it| it.has_conditions),
            supplied_links: labels().any(|it| it.is_supplied),
            hidden_groups: store.narrow_prefix().is_some(),
        };
        plan::store_entry(self.store_record(&store.id), newest, uses, store.is_closed)
    }

    fn store_record(&mut self, key: &str) -> Id {
        self.built_id(Space::Action, &plan::store_name(key))
    }

    fn judged(&self, store: &str) -> Store {
        self.stores.find(store).expect("the change has been judged").clone()
    }

    fn is_idle(&self, label: u32) -> bool {
        !self.names.has_tuples(Id(label)) && !self.stores.passes.includes(label)
    }

    /// The model stops answering at once. Its definitions are left to the sweep.
    fn erase_model(&mut self, model: &Model) {
        self.erase(Id(model.record));
        self.stores.passes.retired.push_back([&model.definitions[..], &model.conditions].concat());
    }

    /// Returns how many edges the record had.
    pub(crate) fn erase(&mut self, record: Id) -> usize {
        let view = self.view;
        view.edges(Relation::Plan, record)
            .chain(view.edges(Relation::Text, record))
            .map(|edge| self.remove(edge))
            .count()
    }

    pub(super) fn fill(&mut self, record: Id, entries: impl IntoIterator<Item = Entry>) {
        plan::edges(record, entries).for_each(|edge| self.add(edge));
    }
}

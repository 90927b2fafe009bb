//! The steps that [bind](crate::stores::Binding) a store to the directory's groups, and unbind it.

use std::sync::{Arc, OnceLock};

use inforce_index::relate::plan::{self, DIRECTORY, Entry, ModelNumber};
use inforce_index::relate::{Source, text};
use inforce_index::{Id, Relation, Space};

use super::Batch;
use crate::reads::name_of;
use crate::stores::{Binding, MembershipCopy, Mirror, Model, Store, exchanged};

/// What the shared labels call the relation.
const SHARED_RELATION: &str = "member";

impl Batch<'_> {
    /// A store that is bound already only gets the new `prefix`.
    pub(super) fn bind(&mut self, store: &mut Store, relation: &str, prefix: &str) {
        if self.stores.copies.contains_key(&store.id) {
            return;
        }
        let stand_ins = MembershipCopy::label_names(relation).map(|it| self.label_id(store, &it));
        let shared = self.shared_labels();
        if self.stores.sharers.insert(store.id.clone()).is_none() {
            for (own, shared) in stand_ins.into_iter().zip(shared) {
                self.replace_entry(Id(own), plan::ANCHOR, plan::stand_in_entry(Id(shared)));
            }
            self.relabel_models(store, stand_ins, shared);
        }
        self.erase_prefix(store);
        self.write_text(&plan::prefix_name(&store.id), prefix);
        let [relation, prefix] = [relation, prefix].map(str::to_owned);
        store.binding = Some(Binding { relation, prefix, stand_ins, shared });
    }

    /// Binds as release 0.1 did, for its log entries alone.
    pub(super) fn bind_to_own_copy(&mut self, store: &mut Store, relation: &str) {
        if !self.stores.copies.contains_key(&store.id) {
            let labels = MembershipCopy::label_names(relation).map(|it| self.label_id(store, &it));
            self.stores.copies.insert(store.id.clone(), MembershipCopy::new(relation, labels));
        }
    }

    pub(super) fn unbind(&mut self, store: &mut Store) {
        self.stores.copies.get_mut(&store.id).into_iter().for_each(MembershipCopy::end);
        let Some(Binding { stand_ins, shared, .. }) = store.binding.take() else { return };
        for (own, shared) in stand_ins.into_iter().zip(shared) {
            self.replace_entry(Id(own), plan::stand_in_entry(Id(shared)), plan::ANCHOR);
        }
        self.relabel_models(store, shared, stand_ins);
        self.stop_sharing(store);
    }

    /// The shared copy ends with its last reader.
    pub(super) fn stop_sharing(&mut self, store: &Store) {
        if self.stores.sharers.remove(&store.id).is_none() {
            return;
        }
        self.erase_prefix(store);
        self.stores.merge_stand_ins();
        if self.stores.sharers.is_empty() {
            self.stores.copies[DIRECTORY].end();
        }
    }

    /// Gives the shared labels all that the models of `store` ask of their stand-ins.
    pub(super) fn share_marks(&mut self, store: &Store) {
        let Some(Binding { stand_ins, shared, .. }) = store.binding else { return };
        for (own, shared) in stand_ins.into_iter().zip(shared) {
            if self.stores.labels[&own].can_deny {
                self.let_deny(Id(shared));
            }
            // The change was refused until the shared label had no tuple left to copy.
            if self.stores.labels[&own].mirror == Mirror::Complete {
                self.stores.labels[&shared].mirror = Mirror::Complete;
            }
        }
        self.stores.merge_stand_ins();
    }

    /// Starts the shared copy, unless there is one.
    fn shared_labels(&mut self) -> [u32; 2] {
        if let Some(copy) = self.stores.copies.get(DIRECTORY) {
            assert!(!copy.is_ending(), "a binding waits until the last copy has gone");
            return copy.labels;
        }
        let labels @ [_, nesting] =
            MembershipCopy::label_names(SHARED_RELATION).map(|it| self.new_label(DIRECTORY, &it));
        labels.iter().for_each(|id| self.stores.labels[id].nesting = Some(nesting));
        self.stores.labels[&nesting].mirror = Mirror::Complete;
        self.stores.copies.insert(DIRECTORY.into(), MembershipCopy::new(SHARED_RELATION, labels));
        labels
    }

    fn erase_prefix(&mut self, store: &Store) {
        let record = self.view.id(Space::Action, &plan::prefix_name(&store.id));
        record.into_iter().for_each(|it| _ = self.erase(it));
    }

    fn replace_entry(&mut self, record: Id, old: Entry, new: Entry) {
        plan::edges(record, [old]).for_each(|edge| self.remove(edge));
        self.fill(record, [new]);
    }

    /// Has every model read the `new` labels in place of the `old`. None needs compiling for that.
    fn relabel_models(&mut self, store: &mut Store, old: [u32; 2], new: [u32; 2]) {
        let exchange = |label| exchanged(label, old, new);
        for model in &mut store.models {
            model.definitions.iter().for_each(|&id| self.relabel_steps(Id(id), exchange));
            let number = ModelNumber::of(model.nth);
            let conditions = model.conditions.iter();
            let conditions =
                conditions.map(|&id| self.relabel_condition(number, Id(id), old, new).0);
            let mut admitted = Vec::from_iter(model.admitted.iter().copied().map(exchange));
            admitted.sort_unstable();
            *model = Arc::new(Model {
                id: model.id.clone(),
                json: model.json.clone(),
                definitions: model.definitions.clone(),
                labels: model.labels.iter().copied().map(exchange).collect(),
                conditions: conditions.collect(),
                admitted,
                plan: OnceLock::new(),
                lifting: OnceLock::new(),
                ..**model
            });
        }
    }

    fn relabel_steps(&mut self, definition: Id, exchange: impl Fn(u32) -> u32) {
        let view = self.view;
        if !plan::definition_in(&name_of(view, Space::Action, definition)).starts_with("group#") {
            return;
        }
        let record = Source::record(&view, Space::Action, definition).expect("the index is intact");
        let old = Vec::from_iter(view.edges(Relation::Plan, definition));
        let steps = (0..old.len() as u32 / plan::EDGES_PER_ENTRY).map(|nth| {
            let step = plan::step(&view, (definition, record), nth).expect("the index is intact");
            step.relabelled(&exchange).encode()
        });
        for (new, &old) in plan::edges(definition, steps).zip(&old).filter(|(new, old)| new != *old)
        {
            self.remove(old);
            self.add(new);
        }
    }

    /// The record of a condition, or of a demand for one, is named after its label.
    fn relabel_condition(
        &mut self,
        model: ModelNumber,
        record: Id,
        old: [u32; 2],
        new: [u32; 2],
    ) -> Id {
        let name = name_of(self.view, Space::Action, record);
        for (old, new) in old.map(Id).into_iter().zip(new.map(Id)) {
            if let Some(condition) = name.strip_prefix(&*plan::condition_name(model, old, "")) {
                let text = text::read(&self.view, &name).ok().flatten().expect("it has a text");
                self.erase(record);
                return self.write_text(&plan::condition_name(model, new, condition), &text);
            }
            if *name == *plan::demand_name(model, old) {
                self.erase(record);
                return self.demand_condition(model, new);
            }
        }
        record
    }
}

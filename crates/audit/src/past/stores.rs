//! Point-in-time checks under a model: the store, the model and the tuples of that time.

use std::collections::BTreeSet;

use inforce_api::{Explanation, FactKind, Timestamp, unix_ms};
use inforce_index::relate::{Scope, Unanswerable};
use inforce_ledger::{Fact, Ledger, Op, Pin, TupleKey};
use inforce_model::{DIRECTORY, Label, Plan, Tuple};
use inforce_protocol::Position;

use super::people::others;
use super::{MAX_STARTS, apply, ledger_of, lock_out_starts};
use crate::bloom::Probe;
use crate::{ReadError, Reader};

/// The kinds of fact that a check under a model reads.
const TUPLES: [FactKind; 2] = [FactKind::Tuple, FactKind::Tombstone];

/// A model that answered, and its store.
struct PastModel {
    store: String,
    id: String,
    json: String,
    plan: Plan,
    /// The labels whose tuples may have had conditions, even ones that this model does not admit.
    conditional: BTreeSet<String>,
    /// The relations whose tuples came with each check, and so are in no record.
    supplied: Vec<String>,
    /// The relation that read the tuples which bound stores share.
    bound: Option<String>,
}

impl PastModel {
    /// The label of a tuple, if that is of this store and the model reads it.
    fn label(&self, tuple: &Fact<&str>) -> Option<&Label> {
        let (store, name) =
            tuple.action.split_once(':').filter(|_| TUPLES.contains(&tuple.kind))?;
        let place = match &self.bound {
            Some(relation) if store == DIRECTORY => {
                self.plan.label(&name.replace("member", relation))
            }
            _ => self.plan.label(name).filter(|_| store == self.store),
        };
        place.map(|it| &self.plan.labels[it])
    }
}

impl Reader {
    /// Answers `question` as of `at`, by the store and the model that `scope` meant then.
    pub fn explain_at_in(
        &self,
        scope: Scope<'_>,
        question: Tuple<'_>,
        at: Timestamp,
        present: &Pin,
    ) -> Result<Explanation, ReadError> {
        // At that time, an owner's name for their store may have been another's.
        let owned = present.is_confined().then(|| present.store(scope.store)).transpose()?;
        owned.map_or(Ok(()), |it| {
            it.may_name(question.user.object).and(it.may_name(question.object))
        })?;
        let id = owned.map(|it| it.info().id);
        let scope = Scope { store: id.as_deref().unwrap_or(scope.store), ..scope };
        let position = self.position_at(unix_ms(at), present.position())?;
        let model = self.model_at(position, scope, present)?;
        let [user, object] =
            [question.user.object, question.object].map(|it| it.subject().to_owned());
        let onward = |it: &Fact<String>| {
            if it.kind == FactKind::Membership { lock_out_starts(&it.to) } else { Vec::new() }
        };
        let person = self.person_at(position, &user, present)?;
        let spellings = Vec::from_iter(others(person.as_ref()).cloned().chain([user]));
        let starts = spellings.iter().flat_map(|it| lock_out_starts(it)).collect();
        let (lock_outs, is_whole) = self.walk(position, starts, present, onward)?;
        if !is_whole {
            return Err(Unanswerable::TooComplex.into());
        }
        let linked = scope.given.iter().flat_map(|it| it.links.iter()).flat_map(|it| it.1);
        let linked = linked
            .flat_map(|it| inforce_model::User::parse(it))
            .map(|it| it.object.subject().to_owned());
        let objects = linked.chain([object]).collect();
        let tuples = self.tuples_at(position, &model, &spellings, objects, present)?;

        let mut ledger = ledger_of(&lock_outs)?;
        let store = model.store.as_str();
        apply(
            &mut ledger,
            vec![Op::CreateStore { name: store, id: Some(store), allow_same_name: true }],
        )?;
        apply(
            &mut ledger,
            vec![Op::WriteModel { store, definition: &model.json, id: Some(&model.id) }],
        )?;
        for relation in &model.supplied {
            apply(&mut ledger, vec![Op::Supply { store, relation, is_supplied: true }])?;
        }
        write_tuples(&mut ledger, &model, &tuples)?;
        person.map_or(Ok(()), |it| it.add_to(&mut ledger))?;
        let mut explanation =
            ledger.pin().explain_in(Scope { given: scope.given, ..Scope::new(store) }, question)?;
        if let Some(store) = owned {
            explanation.because =
                present.shown(store, &question.user.object.subject(), explanation.because);
        }
        Ok(Explanation { position, ..explanation })
    }

    fn model_at(
        &self,
        position: Position,
        scope: Scope<'_>,
        present: &Pin,
    ) -> Result<PastModel, ReadError> {
        let facts =
            |kind, from: &str| self.facts_at(position, [(kind, from.to_owned())].into(), present);
        let mut called = facts(FactKind::Store, scope.store)?;
        if called.len() > 1 {
            return Err(Unanswerable::AmbiguousStore.into());
        }
        let owner = called.pop_first().filter(|it| it.action.is_empty());
        let store = owner.ok_or(Unanswerable::NoStore)?.to;
        let models = facts(FactKind::Model, &store)?.into_iter();
        let models = models.filter(|it| scope.model.is_none_or(|id| it.to == id));
        let model =
            models.max_by_key(|it| it.action.parse::<u64>().ok()).ok_or(Unanswerable::NoModel)?;
        // By the whole fact, since an id can be used again once its model is retired.
        let still_answers = present.facts(FactKind::Model, &store).any(|it| it == model);
        let json = match present.store(&store).ok().and_then(|it| it.model(Some(&model.to))) {
            Some(answering) if still_answers => answering.json().to_owned(),
            _ => self.definition(&model, position)?,
        };
        let plan = Plan::compile(&json).expect("a valid model stays valid");
        let conditional =
            facts(FactKind::Conditional, &store)?.into_iter().map(|it| it.to).collect();
        let supplied = facts(FactKind::Supplied, &store)?.into_iter().map(|it| it.to).collect();
        let bound = facts(FactKind::Binding, &store)?.pop_first().map(|it| it.action);
        Ok(PastModel { store, id: model.to, json, plan, conditional, supplied, bound })
    }

    /// The JSON of a retired model, from the record that wrote it.
    fn definition(&self, model: &Fact<String>, through: Position) -> Result<String, ReadError> {
        let metas = self.metas(Position::ZERO, through).rev();
        for meta in metas.filter(|meta| self.filter(meta)(Probe::of(&model.to))) {
            for linked in self.segment(meta)?.between(Position::ZERO, through).iter().rev() {
                let record = linked.record();
                if let [Op::WriteModel { definition, .. }] = record.request.changes[..]
                    && record.implied.contains(&(model.borrowed(), true))
                {
                    return Ok(definition.to_owned());
                }
            }
        }
        Err(ReadError::Trimmed(self.trail.trimmed().position))
    }

    /// Every tuple that a check could come to from `objects`: those of the user's `spellings`, and on each
    /// object its usersets, wildcards and links.
    fn tuples_at(
        &self,
        position: Position,
        model: &PastModel,
        spellings: &[String],
        mut objects: BTreeSet<String>,
        present: &Pin,
    ) -> Result<Vec<Fact<String>>, ReadError> {
        let leads_on = |tuple: &Fact<&str>| {
            let is_plain =
                |it: &Label| !it.name.rsplit('@').next().is_some_and(|it| it.contains(['#', ':']));
            model.label(tuple).is_some_and(|label| label.is_mirrored || !is_plain(label))
        };
        let mut walked = BTreeSet::new();
        let mut tuples = Vec::new();
        while !objects.is_empty() {
            if walked.len() + objects.len() > MAX_STARTS {
                return Err(Unanswerable::TooComplex.into());
            }
            let is_wanted = |tuple: &Fact<&str>| objects.contains(tuple.to) && leads_on(tuple);
            let now = objects
                .iter()
                .flat_map(|it| present.facts_on(it))
                .filter(|it| is_wanted(&it.borrowed()));
            let probes = Vec::from_iter(objects.iter().map(|it| Probe::of(it)));
            let found =
                self.undo(now.collect(), [position, present.position()], &probes, is_wanted)?;
            walked.append(&mut objects);
            objects
                .extend(found.iter().map(|it| it.from.clone()).filter(|it| !walked.contains(it)));
            tuples.extend(found);
        }
        let starts = spellings.iter().flat_map(|user| TUPLES.map(|kind| (kind, user.clone())));
        let own = self.facts_at(position, starts.collect(), present)?;
        tuples.extend(own.into_iter().filter(|it| walked.contains(&it.to)));
        let may_have_condition = |it: &Fact<String>| {
            model.label(&it.borrowed()).is_some_and(|it| model.conditional.contains(&it.name))
        };
        if tuples.iter().any(may_have_condition) { Err(ReadError::Conditional) } else { Ok(tuples) }
    }
}

fn write_tuples(
    ledger: &mut Ledger,
    model: &PastModel,
    tuples: &[Fact<String>],
) -> Result<(), inforce_ledger::Error> {
    let store = model.store.as_str();
    let spelled = Vec::from_iter(tuples.iter().filter_map(|fact| {
        let label = &model.label(&fact.borrowed())?.name;
        let Tuple { user, relation, object } = Tuple::of_label(label, &fact.from, &fact.to)?;
        Some((fact, user.to_string(), relation, object.to_string()))
    }));
    let writes = spelled.iter().map(|(fact, user, relation, object)| Op::WriteTuple {
        tuple: TupleKey { store, user, relation, object },
        model: None,
        expires_unix_ms: None,
        strict: false,
        condition: None,
        old_condition: inforce_api::OldCondition::Replace,
        tombstone: fact.kind == FactKind::Tombstone,
    });
    apply(ledger, writes.collect())
}

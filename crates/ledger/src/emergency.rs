//! What breaking the glass must write, and whether that would open anything.
//!
//! It only ever adds a grant or a tuple, or makes one last longer.

mod spread;

use inforce_api::{BREAK_GLASS_PREFIX, Change, EmergencyAccess, Name, StoreName, unix_ms};
use inforce_index::relate::plan::{self, ModelNumber};
use inforce_index::relate::{Recorder, Scope};
use inforce_index::{Edge, Space, Verdict, View};
use inforce_model::{Object, Tuple, WILDCARD, spellings};

use crate::reads::edge_of;
use crate::{Edition, Hazard, Ledger, Op, Pin, Store, Triple, TupleKey};

/// How an emergency access is given.
#[derive(Debug)]
pub struct Opening {
    /// The store whose checks it opens, or none for checks of grants.
    pub store: Option<StoreName>,
    /// The write, unless the same grant or tuple lasts long enough already.
    pub change: Option<Change>,
}

/// Why breaking the glass is refused. Only somebody who has the right learns more than `NoRight`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain them")]
pub enum Obstacle {
    #[error("this needs the right `{0}`")]
    NoRight(String),
    #[error("no store answers to that name, or it has no model with that relation")]
    NoStore,
    #[error("several stores could be meant: name one, by its id if they share a name")]
    SeveralStores,
    #[error("a tuple cannot spell your name, or the object is not spelled `type:id`")]
    Misspelled,
    #[error(
        "the model takes no such tuple from you: give as `via` the relation that is for emergencies"
    )]
    NotAdmitted,
    #[error("that relation is subtracted somewhere, so your tuple could be a block")]
    CanDeny,
    #[error("you have that tuple with a condition, which breaking the glass never removes")]
    Conditional,
    #[error("your check would still be denied, or would depend on a condition")]
    StillDenied,
    #[error("a source owns that relation: give as `via` the relation that is for emergencies")]
    Sourced,
}

impl Ledger {
    /// How to give `access` at the next position, so that its check is allowed there in any context.
    pub fn opening(&self, access: &EmergencyAccess) -> Result<Opening, Obstacle> {
        self.opening_by(access, &mut ())
    }

    /// The same, with the check made as `recorder` has it: an old entry's is a narrow one.
    pub fn opening_by(
        &self,
        access: &EmergencyAccess,
        recorder: &mut impl Recorder,
    ) -> Result<Opening, Obstacle> {
        let right = format!("{BREAK_GLASS_PREFIX}{}", access.written());
        let [has_own_right, has_right_on_type] =
            rights(self.index.view(), &access.subject, &right, &access.resource);
        if !has_own_right && !has_right_on_type {
            return Err(Obstacle::NoRight(right));
        }
        // After a mass expiry by a clock that was ahead, what it wrote would have ended already.
        if unix_ms(access.expires_at) <= self.index.view().clock().unix_ms() {
            return Err(Obstacle::StillDenied);
        }
        match self.store_for(access)? {
            Some(store) => self.opening_in(store, access, recorder),
            None if access.via.is_some() => Err(Obstacle::NoStore),
            // Only a suspension denies past a grant, and that would have denied the right too.
            None if has_own_right => Ok(Opening { store: None, change: self.grant_for(access) }),
            None => Err(Obstacle::NoRight(right)),
        }
    }

    /// The store that `access` names, or else the one whose newest model could answer its check.
    fn store_for(&self, access: &EmergencyAccess) -> Result<Option<&Store>, Obstacle> {
        let Some(object) = Object::parse(&access.resource) else {
            return access.store.as_ref().map_or(Ok(None), |_| Err(Obstacle::Misspelled));
        };
        let view = self.index.view();
        let could_answer = |store: &&Store| {
            store.model(None).is_some_and(|model| {
                let model = ModelNumber::of(model.nth);
                let found = plan::definition(&view, model, object.kind, Some(&access.action));
                found.expect("the index is intact").is_some()
            })
        };
        if let Some(name) = &access.store {
            if self.stores.called(name).nth(1).is_some() {
                return Err(Obstacle::SeveralStores);
            }
            return self.stores.find(name).filter(could_answer).map(Some).ok_or(Obstacle::NoStore);
        }
        let mut stores = self.stores.by_id.values().filter(could_answer);
        let first = stores.next();
        stores.next().map_or(Ok(first), |_| Err(Obstacle::SeveralStores))
    }

    fn grant_for(&self, access: &EmergencyAccess) -> Option<Change> {
        let EmergencyAccess { subject, action, resource, expires_at, .. } = access.clone();
        let view = self.index.view();
        let grant = Triple { subject: &subject, action: &action, resource: &resource };
        let held = edge_of(view, grant).filter(|&edge| view.contains(edge));
        if held.is_some_and(|edge| self.outlasts(edge, access)) {
            return None;
        }
        Some(Change::Grant { subject, action, resource, expires_at: Some(expires_at) })
    }

    fn opening_in(
        &self,
        store: &Store,
        access: &EmergencyAccess,
        recorder: &mut impl Recorder,
    ) -> Result<Opening, Obstacle> {
        let user = as_user(&access.subject).ok_or(Obstacle::Misspelled)?;
        let question = Tuple::parse(&user, &access.action, &access.resource);
        let question = question.or(Err(Obstacle::Misspelled))?;
        let name = access.store.clone().unwrap_or_else(|| self.stores.name_for(store));
        let change = self.tuple_for(&name, &user, access)?;
        let changes = Vec::from_iter(change.iter().map(Op::from));
        // Nobody could end it early, and the feed would, without a word.
        if self.edition >= Edition::Fifth && self.objection_of_sources(&changes, false).is_some() {
            return Err(Obstacle::Sourced);
        }
        if !self.would_allow(
            &changes,
            unix_ms(access.time),
            Scope::new(&store.id),
            question,
            recorder,
        ) {
            return Err(Obstacle::StillDenied);
        }
        Ok(Opening { store: Some(name), change })
    }

    fn tuple_for(
        &self,
        store: &StoreName,
        user: &Name,
        access: &EmergencyAccess,
    ) -> Result<Option<Change>, Obstacle> {
        let names = [user, access.written(), &access.resource].map(Name::clone);
        let write = Change::write_tuple(store.clone(), names, Some(access.expires_at));
        match self.first_unfit(&[Op::from(&write)]) {
            Some((Hazard::DropsCondition, _)) => return Err(Obstacle::Conditional),
            Some(_) => return Err(Obstacle::NotAdmitted),
            None => {}
        }
        let view = self.index.view();
        let key = TupleKey { store, user, relation: access.written(), object: &access.resource };
        let home = self.stores.home(view, key).ok_or(Obstacle::NotAdmitted)?;
        // Only such a label has tombstones, so none is revived either.
        if self.stores.labels[&home.label.0].can_deny {
            return Err(Obstacle::CanDeny);
        }
        let held = home.edge(|end| view.id(Space::Subject, end)).filter(|&it| view.contains(it));
        let Some(held) = held else { return Ok(Some(write)) };
        Ok((!self.outlasts(held, access)).then_some(write))
    }

    fn outlasts(&self, held: Edge, access: &EmergencyAccess) -> bool {
        self.index.view().expiry(held).is_none_or(|end| end >= unix_ms(access.expires_at))
    }
}

impl Pin {
    /// Whether `subject` may break the glass to get `written`: on `resource`, and on all of its type.
    pub fn emergency_rights(&self, subject: &str, written: &str, resource: &str) -> [bool; 2] {
        rights(self.index.view(), subject, &format!("{BREAK_GLASS_PREFIX}{written}"), resource)
    }
}

/// Whether `subject` has `action` on `resource`, and on all of its type.
fn rights(view: View<'_>, subject: &str, action: &str, resource: &str) -> [bool; 2] {
    let has_right_on = |resource: &str| {
        let edge = edge_of(view, Triple { subject, action, resource });
        edge.is_some_and(|it| matches!(view.decide(it.from, it.action, it.to), Verdict::Granted(_)))
    };
    let all = Object::parse(resource).map(|object| Object { id: WILDCARD, ..object }.to_string());
    [has_right_on(resource), all.is_some_and(|all| has_right_on(&all))]
}

/// How a tuple names this one subject. Somebody who is called `*` must not open a chart to everybody.
fn as_user(subject: &str) -> Option<Name> {
    let is_one_object = |name: &str| Object::parse(name).is_some_and(|it| it.id != WILDCARD);
    spellings(subject).find(|name| is_one_object(name))?.parse().ok()
}

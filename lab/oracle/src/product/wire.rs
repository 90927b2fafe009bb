//! Changes and contexts as a client sends them.

use serde_json::{Value, json};

use super::Product;
use crate::names::{Grant, Link, StoreName, Tuple};
use crate::step::{Change, Lifetime, NewTuple};
use crate::world::{Context, HOUR};

/// A model that no store has.
const NO_MODEL: &str = "7ZZZZZZZZZZZZZZZZZZZZZZZZZ";

impl Product {
    pub(super) fn change_json(&self, change: &Change) -> Value {
        let in_store = |store: StoreName, mut fields: Value| {
            fields["store"] = store.to_string().into();
            fields
        };
        let mut fields = match *change {
            Change::Grant(grant, lifetime) => self.lasting(grant_json(grant), lifetime),
            Change::Revoke(grant) => grant_json(grant),
            Change::Join(Link { below, above }) | Change::Leave(Link { below, above }) => {
                json!({"subject": below.as_str(), "group": above.as_str()})
            }
            Change::DefineRole { role, ref actions } => {
                let actions = Value::from_iter(actions.iter().map(<&str>::from));
                json!({"role": role.to_string(), "actions": actions})
            }
            Change::SetParent(Link { below, above })
            | Change::UnsetParent(Link { below, above }) => {
                json!({"resource": below.as_str(), "parent": above.as_str()})
            }
            Change::Suspend(name) | Change::Resume(name) | Change::RevokeAll(name) => {
                json!({"subject": name.as_str()})
            }
            Change::WriteTuple(new) => {
                in_store(new.store, self.lasting(tuple_key(new), new.lifetime))
            }
            Change::DeleteTuple(store, tuple) => in_store(store, tuple_json(tuple)),
            Change::CreateStore(store) => json!({"name": store.to_string()}),
            Change::DeleteStore(store) | Change::BindGroups { store, is_bound: false } => {
                in_store(store, json!({}))
            }
            Change::BindGroups { store, is_bound: true } => {
                in_store(store, json!({"relation": "member"}))
            }
            Change::WriteModel(store, ref model) => {
                in_store(store, json!({"definition": model.json()}))
            }
            Change::RetireModel(store) => {
                let oldest = self.pin.store(store.into()).ok().and_then(|it| it.models().last());
                let id = oldest.map_or(NO_MODEL.to_owned(), |model| model.id().to_string());
                in_store(store, json!({"model": id}))
            }
        };
        fields["op"] = change.op().into();
        fields
    }

    fn lasting(&self, mut fields: Value, lifetime: Lifetime) -> Value {
        if let Some(end) = lifetime.end(self.node.machine.now_ms) {
            fields["expires_at"] = json!(inforce_api::time(end));
        }
        fields
    }
}

pub(crate) fn context(context: Context) -> String {
    // In Tokyo, that instant is later than any tuple's `until`.
    let at = format!("2027-01-04T{}:00:00+09:00", HOUR + 9);
    match context {
        Context::Full => json!({"hour": HOUR, "at": at, "until": 24, "end": 24}).to_string(),
        Context::Empty => "{}".to_owned(),
    }
}

pub(super) fn tuple_key(NewTuple { tuple, condition, .. }: NewTuple) -> Value {
    let mut key = tuple_json(tuple);
    if let Some(shift) = condition {
        let context = shift.until.map_or(json!({}), |until| json!({"until": until}));
        key["condition"] = json!({"name": "on_shift", "context": context});
    }
    key
}

fn tuple_json(Tuple { user, relation, object }: Tuple) -> Value {
    let object = object.typed().as_str();
    json!({"user": user.to_string(), "relation": relation.to_string(), "object": object})
}

fn grant_json(Grant { subject, action, resource }: Grant) -> Value {
    let action: &str = action.into();
    json!({"subject": subject.as_str(), "action": action, "resource": resource.as_str()})
}

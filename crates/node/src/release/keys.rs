//! The facts that a request has touched, each by its *key*: the change that removes it. So keys, like
//! bars, can be put under other names.

use inforce_api::{Change, Effect, FactKind, StoreName};

use super::bars::Facts;
use super::is_naming;
use super::names::subject_of;

/// In the place of a store's id, for the tuples that bound stores share.
const SHARED: &str = "directory";

/// The key of what `change` is about, if that bears on a check.
fn plain_key_of(change: &Change) -> Option<Change> {
    use Change::*;
    Some(match change.clone() {
        _ if is_naming(change) => return None,
        Grant { subject, action, resource, .. } => Revoke { subject, action, resource },
        Suspend { subject } => Resume { subject },
        Join { subject, group } => Leave { subject, group },
        DefineRole { role, .. } => DefineRole { role, actions: Vec::new() },
        SetParent { resource, parent } => UnsetParent { resource, parent },
        WriteTuple { store, user, relation, object, .. }
        | DeleteTuple { store, user, relation, object, .. } => {
            DeleteTuple { store, user, relation, object, strict: false }
        }
        // A store's newest model is part of it.
        WriteModel { store, .. } | RollBackModel { store, .. } => DeleteStore { store },
        BindGroups { store, .. } => BindGroups { store, relation: None, groups: None },
        Supply { store, relation } => Unsupply { store, relation },
        key @ (Revoke { .. }
        | RevokeAll { .. }
        | Resume { .. }
        | Leave { .. }
        | UnsetParent { .. }
        | DeleteStore { .. }
        | RetireModel { .. }
        | Unsupply { .. }) => key,
        CreateStore { .. }
        | CloseStore { .. }
        | OpenStore { .. }
        | AddPeople { .. }
        | ClaimSource { .. }
        | AdvanceSource { .. }
        | DropSource { .. } => return None,
    })
}

impl Facts {
    /// The same, with any store under its id. A name may have passed to another store.
    pub(super) fn key_of(&self, change: &Change) -> Option<Change> {
        use Change::*;
        let mut key = plain_key_of(change)?;
        if let DeleteTuple { store, .. }
        | DeleteStore { store }
        | RetireModel { store, .. }
        | BindGroups { store, .. }
        | Unsupply { store, .. } = &mut key
            && let Some(id) = self.ledger.store_id(store)
        {
            *store = id.parse().ok()?;
        }
        Some(key)
    }

    /// The keys of what a request has added or removed with this `effect`.
    pub(super) fn keys_of_effect(&self, effect: &Effect) -> Vec<Change> {
        use Change::*;
        let id = |name: &str| name.parse::<StoreName>().ok();
        let key = match (effect.fact, &effect.names[..]) {
            (FactKind::Grant, [subject, action, resource]) => Some(Revoke {
                subject: subject.clone(),
                action: action.clone(),
                resource: resource.clone(),
            }),
            (FactKind::Membership, [subject, group]) => {
                Some(Leave { subject: subject.clone(), group: group.clone() })
            }
            (FactKind::Suspension, [subject]) => Some(Resume { subject: subject.clone() }),
            (FactKind::Role, [_, role]) => {
                Some(DefineRole { role: role.clone(), actions: Vec::new() })
            }
            (FactKind::Parent, [resource, parent]) => {
                Some(UnsetParent { resource: resource.clone(), parent: parent.clone() })
            }
            (FactKind::Tuple | FactKind::Tombstone, _) => self.key_of_tuple(effect),
            (FactKind::Store, [.., store]) => id(store).map(|store| DeleteStore { store }),
            (FactKind::Model, [store, _, model]) => {
                let Some((store, model)) = id(store).zip(model.parse().ok()) else {
                    return Vec::new();
                };
                return vec![DeleteStore { store: store.clone() }, RetireModel { store, model }];
            }
            (FactKind::Binding, [store, ..]) => {
                id(store).map(|store| BindGroups { store, relation: None, groups: None })
            }
            (FactKind::Supplied, [store, relation]) => {
                id(store).map(|store| Unsupply { store, relation: relation.clone() })
            }
            (FactKind::Person, [user]) => Some(AddPeople { users: vec![user.clone()] }),
            _ => None,
        };
        Vec::from_iter(key)
    }

    fn key_of_tuple(&self, effect: &Effect) -> Option<Change> {
        let (store, tuple) = effect.tuple()?;
        let user = tuple.user.to_string();
        let object = tuple.object.to_string();
        if store != SHARED {
            return Some(Change::DeleteTuple {
                store: store.parse().ok()?,
                user: user.parse().ok()?,
                relation: tuple.relation.parse().ok()?,
                object: object.parse().ok()?,
                strict: false,
            });
        }
        // Such a tuple comes and goes with its membership. Any store that reads it can spell its tombstone.
        let holder = subject_of(&tuple.user.object.to_string());
        let mut tombstones = self.pin.tombstones_of(&holder);
        tombstones.find(|it| effect.fact == FactKind::Tombstone && it.object == object)?.delete()
    }
}

//! Which batches of an import may be on their way together.
//!
//! A file's order matters: a model comes before its tuples, and a block before what it blocks. Batches
//! that are in flight together may apply in any order, or some not at all. That is harmless if they only
//! give access, since each outcome then gives no more than the whole. Any other batch goes alone.

use std::collections::{HashMap, HashSet};

use inforce_api::client::Client;
use inforce_api::{Change, ModelQuery, StoreName, StoresQuery};
use inforce_model::{Plan, Tuple};

/// What is known of the stores' models. Only a batch that goes alone can change those.
#[derive(Default)]
pub(super) struct Order {
    /// The labels that can deny under any model of a store, unless the importer may not read those.
    denying: HashMap<StoreName, Option<HashSet<String>>>,
}

impl Order {
    /// Whether `changes` only give access. If not, they must be in force before this is asked again.
    pub(super) async fn is_free(&mut self, client: &Client, changes: &[Change]) -> bool {
        for change in changes {
            if !self.only_gives(client, change).await {
                self.denying.clear();
                return false;
            }
        }
        true
    }

    async fn only_gives(&mut self, client: &Client, change: &Change) -> bool {
        match change {
            Change::Grant { .. } => true,
            Change::WriteTuple {
                store,
                user,
                relation,
                object,
                strict: false,
                condition: None,
                tombstone: false,
                ..
            } => {
                if !self.denying.contains_key(store) {
                    self.denying.insert(store.clone(), denying_labels(client, store).await);
                }
                let Some(denying) = &self.denying[store] else { return false };
                denying.is_empty()
                    || Tuple::parse(user, relation, object)
                        .is_ok_and(|tuple| !denying.contains(&tuple.label()))
            }
            _ => false,
        }
    }
}

async fn denying_labels(client: &Client, store: &StoreName) -> Option<HashSet<String>> {
    let query = StoresQuery { store: Some(store.clone()), ..StoresQuery::default() };
    let models = client.stores(&query).await.ok()?.stores.pop()?.models;
    let mut denying = HashSet::new();
    for model in models {
        let query = ModelQuery { store: store.clone(), model: Some(model) };
        let plan = Plan::compile(&client.model(&query).await.ok()?.definition).ok()?;
        denying.extend(plan.labels.into_iter().filter(|it| it.can_deny).map(|it| it.name));
    }
    Some(denying)
}

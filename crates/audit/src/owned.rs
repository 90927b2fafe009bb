//! What the owner of some stores is shown of a record: the changes and the facts in those stores.

use inforce_api::{FactKind, StoreInfo, unix_ms};
use inforce_ledger::{Fact, Op};
use inforce_model::{DIRECTORY, is_hidden_group};

/// Some stores, as of one record.
#[derive(Clone, Copy)]
pub(crate) struct Owned<'a> {
    pub(crate) stores: &'a [StoreInfo],
    pub(crate) unix_ms: u64,
    /// The id of what the record created.
    pub(crate) created: Option<&'a str>,
}

impl Owned<'_> {
    pub(crate) fn has_change(self, op: &Op<'_>) -> bool {
        let Some(called) = op.store().or(self.created) else { return false };
        self.stores.iter().any(|store| {
            // Before that, the name was another store's.
            let has_name = store.answers_to_name && self.unix_ms >= unix_ms(store.created_at);
            (*called == *store.id || (has_name && *called == *store.name))
                && !is_hidden_membership(store, op)
        })
    }

    pub(crate) fn has_fact(self, fact: &Fact<&str>) -> bool {
        matches!(fact.kind, FactKind::Tuple | FactKind::Tombstone)
            && self.stores.iter().any(|store| {
                fact.action.starts_with(&*store.id)
                    || prefix_of(store).is_some_and(|it| is_shared_under(fact, it))
            })
    }
}

/// Whether a tuple or a tombstone is one that bound stores share, and names no group outside `prefix`.
pub(crate) fn is_shared_under(fact: &Fact<&str>, prefix: &str) -> bool {
    fact.action.starts_with(DIRECTORY)
        && ![fact.from, fact.to].iter().any(|it| is_hidden_group(prefix, it))
}

/// A change to a shared tombstone may go by way of any bound store.
fn is_hidden_membership(store: &StoreInfo, op: &Op<'_>) -> bool {
    let (Some(groups), Some(prefix), Some(tuple)) = (&store.groups, prefix_of(store), op.tuple())
    else {
        return false;
    };
    tuple.relation == groups.relation
        && tuple.object.starts_with("group:")
        && op.ends().is_none_or(|ends| ends.iter().any(|it| is_hidden_group(prefix, it)))
}

fn prefix_of(store: &StoreInfo) -> Option<&str> {
    store.groups.as_ref()?.prefix.as_deref()
}

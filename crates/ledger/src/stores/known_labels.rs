//! Finds the label of each of a request's tuples, and spells and looks up each label only once.

use foldhash::HashMap;
use inforce_index::{Id, View};
use inforce_model::Tuple;

use super::Store;

/// The labels found so far. It is good for one state only.
#[derive(Default)]
pub(crate) struct KnownLabels<'a>(HashMap<Key<'a>, Id>);

/// The store as the request calls it, and all that [`Tuple::label`] is made of.
#[derive(PartialEq, Eq, Hash)]
struct Key<'a> {
    store: &'a str,
    object_kind: &'a str,
    relation: &'a str,
    user_kind: &'a str,
    userset: Option<&'a str>,
    is_wildcard: bool,
}

impl<'a> KnownLabels<'a> {
    /// The label of `tuple` in the store that is `called` so, which `find` is asked for if need be.
    pub(crate) fn id<'s>(
        &mut self,
        view: View<'_>,
        (called, tuple): (&'a str, Tuple<'a>),
        find: impl FnOnce() -> Option<&'s Store>,
    ) -> Option<Id> {
        let Tuple { user, relation, object } = tuple;
        let key = Key {
            store: called,
            object_kind: object.kind,
            relation,
            user_kind: user.object.kind,
            userset: user.relation,
            is_wildcard: user.is_wildcard(),
        };
        self.0.get(&key).copied().or_else(|| {
            let id = find()?.label(view, &tuple.label())?;
            self.0.insert(key, id);
            Some(id)
        })
    }
}

//! Who may be in a userset, so that a block on it can be judged person by person.

use std::collections::BTreeSet;

use foldhash::HashSet;
use inforce_index::{Edge, Id, Relation};

use super::{Unchecked, unchecked_if};
use crate::reads::from_user;
use crate::receipt::overlay::Overlay;
use crate::stores::Mirror;
use crate::stores::proof::spelling;

/// Every user from whom tuples of `store` lead up to `object`, by any relation. That includes all
/// who are in any of its usersets. It fails at a wildcard.
pub(super) fn members(
    state: &Overlay<'_>,
    store: &str,
    object: Id,
) -> Result<BTreeSet<String>, Unchecked> {
    let mut members = BTreeSet::new();
    let mut seen = HashSet::from_iter([object]);
    let mut unvisited = vec![object];
    while let Some(object) = unvisited.pop() {
        let users = state.edges(Relation::Users, object).filter_map(Edge::reversed);
        for tuple in users.chain(state.edges(Relation::Usersets, object)) {
            let marks = &state.stores.labels[&tuple.to.0];
            if marks.store != store {
                continue;
            }
            let spelling = spelling(state, tuple);
            let user = spelling.tuple().user;
            unchecked_if(user.is_wildcard())?;
            members.extend(user.relation.is_none().then(|| user.to_string()));
            // Every label that a model follows as a link has a mirror.
            let leads_on = user.relation.is_some() || marks.mirror != Mirror::None;
            unvisited.extend(Some(from_user(tuple).from).filter(|&it| leads_on && seen.insert(it)));
        }
    }
    unchecked_if(state.is_exhausted()).map(|()| members)
}

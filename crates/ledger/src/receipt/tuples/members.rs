//! Who may be in a userset, so that a block on it, or a link, can be judged person by person.

use std::collections::BTreeSet;

use foldhash::HashSet;
use inforce_index::{Edge, Id, Relation};

use super::names::Named;
use super::{Unchecked, unchecked_if};
use crate::reads::from_user;
use crate::receipt::overlay::Overlay;
use crate::stores::proof::spelling;
use crate::stores::{Mirror, Model, walk};

/// Every user from whom tuples lead up to `object`, by the labels that `definition` depends on.
/// That includes all who have that relation on it. It fails at a wildcard, and if rows may name some.
pub(super) fn members(
    state: &Overlay<'_>,
    model: &Model,
    definition: usize,
    object: Id,
) -> Result<BTreeSet<Named>, Unchecked> {
    state.glance(model.json().len());
    unchecked_if(state.is_exhausted())?;
    let labels = walk::labels_below(model.plan(), definition as u32);
    let labels = HashSet::from_iter(labels.map(|it| Id(model.labels[it as usize])));
    unchecked_if(labels.iter().any(|it| state.stores.labels[&it.0].is_supplied))?;
    let mut members = BTreeSet::new();
    let mut seen = HashSet::from_iter([object]);
    let mut unvisited = vec![object];
    while let Some(object) = unvisited.pop() {
        let tuples = |relation| state.tuples_if(relation, object, |it| labels.contains(it));
        for tuple in tuples(Relation::Users).chain(tuples(Relation::Usersets)).map(Edge::at_home) {
            let marks = &state.stores.labels[&tuple.to.0];
            let spelling = spelling(state, tuple);
            let user = spelling.tuple().user;
            unchecked_if(user.is_wildcard())?;
            let is_member = user.relation.is_none() && model.can_name(user.object);
            members.extend(is_member.then(|| Named::of(user)));
            // Every label that a model follows as a link has a mirror.
            let leads_on = user.relation.is_some() || marks.mirror != Mirror::None;
            unvisited.extend(Some(from_user(tuple).from).filter(|&it| leads_on && seen.insert(it)));
        }
    }
    unchecked_if(state.is_exhausted()).map(|()| members)
}

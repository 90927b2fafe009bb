//! The tuples by which a user may still come to anything, so that a receipt need follow no others.
//!
//! A removal can bear on a million objects, but a receipt reports only checks that are allowed
//! afterwards. Those are found from the user's end: up to the objects that the user's remaining
//! tuples lead to, and from there back along every userset and link. The cost then depends on what
//! the user keeps, and not on what they lose.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Object, Readers, User, WILDCARD};

use crate::reads::{from_user, spend};
use crate::receipt::overlay::Overlay;
use crate::stores::{Model, home_of, walk};

/// Stands for a name that nothing mentions.
const UNKNOWN: Id = Id(Id::LIMIT);

/// The tuples at their homes, by their users.
pub(super) struct Ways(HashMap<Id, BTreeSet<Edge>>);

impl Ways {
    /// Those to the relations that depend on `readers`, unless finding them takes over `budget`
    /// reads. They include the tuples that the request has removed.
    pub(super) fn of(
        [before, state]: [&Overlay<'_>; 2],
        model: &Model,
        user: User<'_>,
        readers: &Readers,
        mut budget: usize,
    ) -> Option<Self> {
        let plan = model.plan();
        state.glance(model.json().len());
        let wanted = plan.dependents(readers.relations.iter().map(|it| it.definition));
        let mut unvisited = objects_for(state, model, user, &wanted, budget)?;
        let mut seen = HashSet::from_iter(unvisited.iter().copied());
        let mut ways = HashMap::<_, BTreeSet<_>>::default();
        let labels = HashSet::from_iter(&model.labels);
        while let Some(object) = unvisited.pop() {
            for state in [before, state] {
                for relation in [Relation::Usersets, Relation::Links] {
                    for tuple in state.tuples_if(relation, object, |it| labels.contains(&it.0)) {
                        spend(&mut budget, 1).then_some(())?;
                        let user = from_user(tuple.at_home()).from;
                        ways.entry(user).or_default().insert(tuple.at_home());
                        unvisited.extend(seen.insert(user).then_some(user));
                    }
                }
            }
        }
        Some(Self(ways))
    }

    pub(super) fn from(&self, user: Id) -> BTreeSet<Edge> {
        self.0.get(&user).cloned().unwrap_or_default()
    }
}

/// All objects on which `user` may have one of the `wanted` definitions, unless that takes over `budget` reads.
pub(super) fn objects_for(
    state: &Overlay<'_>,
    model: &Model,
    user: User<'_>,
    wanted: &[u32],
    budget: usize,
) -> Option<Vec<Id>> {
    let plan = model.plan();
    let kind = match user.relation {
        Some(relation) => plan.definition(&format!("{}#{relation}", user.object.kind)),
        None => plan.definition(user.object.kind),
    };
    let ids = [user.object, Object { id: WILDCARD, ..user.object }]
        .map(|it| state.known(Space::Subject, &it.subject()).unwrap_or(UNKNOWN));
    let objects_of = |label: u32, user| {
        let is_plain = home_of(&plan.labels[label as usize].name) == Relation::Objects;
        let relation = if is_plain { Relation::Objects } else { Relation::Shares };
        let label = Id(model.labels[label as usize]);
        let tuples = (user != UNKNOWN).then(|| state.tuples(relation, user, label));
        tuples.into_iter().flatten().map(|it| it.action)
    };
    walk::objects_within(plan, ids, kind? as u32, wanted, budget, objects_of)
}

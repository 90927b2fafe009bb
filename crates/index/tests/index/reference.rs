//! The slow, obvious reference model of the index: a map of names and a set of edges.

use std::collections::{BTreeMap, BTreeSet};

use inforce_index::{Delta, Edge, Id, Relation, Space, View};

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Model {
    pub(crate) names: BTreeMap<(Space, Id), String>,
    pub(crate) edges: BTreeSet<Edge>,
}

impl Model {
    /// Everything that `view` holds.
    pub(crate) fn of(view: View) -> Self {
        let ids = Space::ALL
            .into_iter()
            .flat_map(|space| (0..view.id_limit(space)).map(move |id| (space, Id(id))));
        let reverses = [Relation::Actions, Relation::Children, Relation::Shares];
        for (relation, reverse) in Relation::TWO_WAY.into_iter().zip(reverses) {
            let reversed = view.all_edges(reverse).filter_map(Edge::reversed);
            assert!(view.all_edges(relation).eq(BTreeSet::from_iter(reversed)));
        }
        let relations = Relation::ALL.into_iter().filter(|it| !reverses.contains(it));
        Self {
            names: ids.filter_map(|at| Some((at, view.name(at.0, at.1)?))).collect(),
            edges: relations.flat_map(|it| view.all_edges(it)).collect(),
        }
    }

    pub(crate) fn apply(&mut self, delta: &Delta) {
        for (space, id, name) in delta.names() {
            match name {
                Some(name) => self.names.insert((space, id), name.to_owned()),
                None => self.names.remove(&(space, id)),
            };
        }
        for (edge, present) in delta.edges() {
            if present {
                self.edges.insert(edge);
            } else {
                self.edges.remove(&edge);
            }
        }
    }

    pub(crate) fn id(&self, space: Space, name: &str) -> Option<Id> {
        self.names.iter().find(|(at, known)| at.0 == space && *known == name).map(|(at, _)| at.1)
    }

    pub(crate) fn allows(&self, names: [&str; 3]) -> bool {
        let ids = Space::ALL.map(|space| self.id(space, names[space as usize]));
        let [Some(subject), Some(action), Some(resource)] = ids else { return false };
        let holders = self.closure(Relation::Groups, subject);
        let roles = self.closure(Relation::Roles, action);
        let resources = self.closure(Relation::Parents, resource);
        let suspended = holders.iter().any(|&id| self.edges.contains(&Edge::suspension(id)));
        let granted = self.edges.iter().any(|edge| {
            edge.relation == Relation::Grants
                && holders.contains(&edge.from)
                && roles.contains(&edge.action)
                && resources.contains(&edge.to)
        });
        granted && !suspended
    }

    pub(crate) fn closure(&self, relation: Relation, start: Id) -> BTreeSet<Id> {
        let mut reached = BTreeSet::from([start]);
        while let Some(edge) = self.edges.iter().find(|edge| {
            edge.relation == relation && reached.contains(&edge.from) && !reached.contains(&edge.to)
        }) {
            reached.insert(edge.to);
        }
        reached
    }
}

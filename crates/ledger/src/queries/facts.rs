//! The facts around a name, from which the audit trail works back to an earlier state.

use inforce_api::FactKind;
use inforce_index::{Edge, Relation, Space};

use crate::Pin;
use crate::fact::{Fact, KINDS, fact_of, kind_in, kind_of, public_name};

impl Pin {
    /// The facts of one kind that start from one name. Of tuples, only those of a plain user.
    pub fn facts(
        &self,
        kind: FactKind,
        from: &str,
    ) -> impl Iterator<Item = Fact<String>> + use<'_> {
        let view = self.index.view();
        let home = KINDS.into_iter().find(|it| it.0 == kind);
        let edges =
            home.and_then(|(_, relation, space)| Some(view.edges(relation, view.id(space, from)?)));
        let of_stores = home
            .is_none()
            .then(|| self.stores.called(from).flat_map(|it| self.stores.facts(&it.id)))
            .into_iter()
            .flatten()
            .filter(|it| it.kind == kind && it.from == from);
        let edges = edges.into_iter().flatten().filter(|&edge| kind_of(edge).is_some());
        let of_edges = edges.map(|edge| self.fact(edge));
        of_edges.filter(move |fact| fact.kind == kind).chain(Vec::from_iter(of_stores))
    }

    /// The tuples and tombstones that a check can find from this object: usersets, wildcards and links.
    pub fn facts_on(&self, object: &str) -> impl Iterator<Item = Fact<String>> + use<'_> {
        let view = self.index.view();
        let of =
            move |id| view.edges(Relation::Usersets, id).chain(view.edges(Relation::Links, id));
        view.id(Space::Subject, object)
            .into_iter()
            .flat_map(of)
            .map(|edge| self.fact(edge.at_home()))
    }

    fn fact(&self, edge: Edge) -> Fact<String> {
        let view = self.index.view();
        fact_of(kind_in(view, edge), edge, |(space, id)| public_name(view, space, id))
    }
}

//! Reads one subject's grants and groups by name, for SCIM, whose changes depend on the state.

use inforce_api::{HeldGrant, Name};
use inforce_index::{Edge, Id, Relation, Space};

use crate::reads::{checked_name, edge_of, held_grant};
use crate::{Ledger, Triple};

impl Ledger {
    /// Its own grants.
    pub fn grants_of(&self, subject: &Name) -> impl Iterator<Item = HeldGrant> {
        self.edges(Relation::Grants, subject).map(|grant| held_grant(self.index.view(), grant))
    }

    /// Exactly this grant, if it stands.
    pub fn find_grant(&self, grant: Triple<'_>) -> Option<HeldGrant> {
        let view = self.index.view();
        edge_of(view, grant).filter(|&it| view.contains(it)).map(|it| held_grant(view, it))
    }

    /// The groups that it has joined itself.
    pub fn groups_of(&self, subject: &str) -> impl Iterator<Item = Name> + use<'_> {
        self.edges(Relation::Groups, subject).map(|edge| self.name(edge.to))
    }

    /// Its own members, but no more than `limit` of them.
    pub fn members_of(&self, group: &str, limit: usize) -> impl Iterator<Item = Name> + use<'_> {
        let reverse = self.reverse.pin();
        let group = self.subject(group).into_iter();
        let members = group.flat_map(|group| reverse.view().edges(Relation::Members, group));
        let members: Vec<_> = members.take(limit).map(|edge| edge.to).collect();
        members.into_iter().map(|member| self.name(member))
    }

    /// At most `limit` of its own members from the id `first` on, and the id of the next.
    pub fn page_of_members(
        &self,
        group: &str,
        first: u32,
        limit: usize,
    ) -> (Vec<Name>, Option<u32>) {
        let reverse = self.reverse.pin();
        let first =
            self.subject(group).map(|group| Edge::link(Relation::Members, group, Id(first)));
        let mut members = first.into_iter().flat_map(|first| reverse.view().edges_from(first));
        let page = members.by_ref().take(limit).map(|edge| self.name(edge.to)).collect();
        (page, members.next().map(|edge| edge.to.0))
    }

    /// Whether `subject` is at either end of at most `limit` grants, memberships and tuples in all.
    pub fn has_facts_within(&self, subject: &str, limit: usize) -> bool {
        use Relation::{Grants, Groups, Members, Objects, Shares, Users, Usersets};
        let Some(id) = self.subject(subject) else { return true };
        let reverse = self.reverse.pin();
        let forward = [Grants, Groups, Objects, Usersets].map(|it| (self.index.view(), it));
        let backward = [Members, Shares, Users].map(|it| (reverse.view(), it));
        let sets = forward.into_iter().chain(backward);
        sets.flat_map(|(view, relation)| view.edges(relation, id)).nth(limit).is_none()
    }

    /// Whether `subject` has joined `group` itself.
    pub fn is_member(&self, subject: &str, group: &str) -> bool {
        let membership = |group| Some(Edge::link(Relation::Groups, self.subject(subject)?, group));
        self.subject(group).and_then(membership).is_some_and(|it| self.index.view().contains(it))
    }

    /// Whether there is any store.
    pub fn has_stores(&self) -> bool {
        !self.stores.by_id.is_empty()
    }

    /// Whether any store follows the directory's memberships.
    pub fn has_bound_stores(&self) -> bool {
        !self.stores.copies.is_empty()
    }

    /// The id of the store that answers to this id or name.
    pub fn store_id(&self, store: &str) -> Option<&str> {
        self.stores.find(store).map(|store| store.id.as_str())
    }

    /// Whether it is suspended in its own name.
    pub fn is_suspended(&self, subject: &str) -> bool {
        self.edges(Relation::Suspended, subject).next().is_some()
    }

    fn edges(&self, relation: Relation, subject: &str) -> impl Iterator<Item = Edge> + use<'_> {
        self.subject(subject).into_iter().flat_map(move |id| self.index.view().edges(relation, id))
    }

    fn subject(&self, name: &str) -> Option<Id> {
        self.index.view().id(Space::Subject, name)
    }

    fn name(&self, subject: Id) -> Name {
        checked_name(self.index.view(), Space::Subject, subject)
    }
}

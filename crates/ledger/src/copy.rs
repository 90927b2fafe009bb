//! The changes from which another cluster can be filled without allowing what this one denies.
//!
//! Whatever denies comes before whatever it overrules, so that holds for half of them too.

use foldhash::HashSet;
use inforce_api::{Change, HeldGrant};
use inforce_index::{Edge, Id, Relation, Space};

use crate::Pin;
use crate::reads::{checked_name, held_grant, prefetched};

impl Pin {
    /// Whether three names say all there is to each grant: none expires, nobody is locked out, and
    /// no name is a person's.
    pub fn has_only_plain_grants(&self) -> bool {
        let view = self.index.view();
        view.all_edges(Relation::Suspended).next().is_none()
            && view.all_edges(Relation::Grants).all(|grant| view.expiry(grant).is_none())
            && self.copy_of_people(true).next().is_none()
    }

    /// Whether any subject, action or resource has a name that passes `test`.
    pub fn has_name(&self, test: impl Fn(&[u8]) -> bool) -> bool {
        let view = self.index.view();
        let mut buffer = Vec::new();
        [Space::Subject, Space::Action, Space::Resource].into_iter().any(|space| {
            let mut ids = (0..view.id_limit(space)).map(Id);
            ids.any(|id| view.name_in(space, id, &mut buffer).is_some_and(&test))
        })
    }

    /// The lock-outs, the people, and then every grant with its expiry.
    pub fn copy_of_grants(&self) -> impl Iterator<Item = Change> {
        let view = self.index.view();
        let grants = view.all_edges(Relation::Grants);
        let grants = prefetched(view, grants, |it| (Space::Resource, it.to)).map(move |grant| {
            let HeldGrant { subject, action, resource, expires_at } = held_grant(view, grant);
            Change::Grant { subject, action, resource, expires_at }
        });
        self.lockouts().chain(self.copy_of_people(true)).chain(grants)
    }

    /// Every suspension, and then every membership through which one reaches somebody.
    pub(crate) fn lockouts(&self) -> impl Iterator<Item = Change> {
        let view = self.index.view();
        let suspensions = view.all_edges(Relation::Suspended).filter_map(move |edge| {
            let name = checked_name(view, Space::Subject, edge.from);
            // The typed name has an edge of its own, and suspending it brings this one back.
            (edge == Edge::suspension(edge.from)).then_some(Change::Suspend { subject: name })
        });
        let memberships = self.locking_memberships().map(|it| self.join(it));
        suspensions.chain(memberships)
    }

    /// From the top down, so that nobody joins a group before that is locked out.
    fn locking_memberships(&self) -> impl Iterator<Item = Edge> {
        let suspended = self.index.view().all_edges(Relation::Suspended);
        let mut unvisited = Vec::from_iter(suspended.map(|edge| edge.from));
        unvisited.dedup();
        let mut seen: HashSet<Id> = unvisited.iter().copied().collect();
        let groups = std::iter::from_fn(move || {
            let group = unvisited.pop()?;
            let members = self.edges(Relation::Members, group).map(|edge| edge.to);
            unvisited.extend(members.filter(|&member| seen.insert(member)));
            Some(group)
        });
        let members = groups.flat_map(|group| self.edges(Relation::Members, group));
        members.filter_map(Edge::reversed).filter(|&it| self.index.view().contains(it))
    }

    pub(crate) fn join(&self, membership: Edge) -> Change {
        let name = |id| checked_name(self.index.view(), Space::Subject, id);
        Change::Join { subject: name(membership.from), group: name(membership.to) }
    }
}

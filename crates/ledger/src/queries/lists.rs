//! The rows of a list of access that grants allow.
//!
//! Pages are in the order of names, which the index does not keep. So each page looks once at
//! every name of the whole list, and keeps the first few after the cursor.

use foldhash::HashSet;
use inforce_api::{Access, Name, RowKey};
use inforce_index::{Edge, Id, Relation, Space};

use super::access::{End, Window};
use super::smallest::Smallest;
use crate::Pin;
use crate::reads::{held_grant, prefetched};

impl Pin {
    /// The rows in `window` of exactly its name, and at least one more if there are more.
    pub(super) fn granted_rows(&self, window: Window<'_>) -> Vec<Access> {
        let space = match window.about {
            End::Subject => Space::Subject,
            End::Resource => Space::Resource,
        };
        let Some(own) = self.view().id(space, window.name) else { return Vec::new() };
        let mut access = Vec::new();
        for other in self.other_ends(own, window) {
            let rows = match window.about {
                End::Subject => self.rows(own, other, window.action),
                End::Resource => self.rows(other, own, window.action),
            };
            let is_new = |row: &Access| Some(&window.about.key_of(row)) > window.last_row();
            access.extend(rows.into_iter().filter(is_new));
            if access.len() > window.limit.get() {
                break;
            }
        }
        access
    }

    fn other_ends(&self, own: Id, window: Window<'_>) -> Vec<Id> {
        let count = window.candidates();
        match window.about {
            End::Subject if self.suspension(own).is_some() => Vec::new(),
            End::Subject => {
                let resources = self.reached_by(own, window.action);
                self.first_names(Space::Resource, resources, count, |_, name| window.includes(name))
            }
            End::Resource => {
                let subjects = self.reaching(own, window.action);
                self.first_names(Space::Subject, subjects, count, |id, name| {
                    window.includes(name) && self.suspension(id).is_none()
                })
            }
        }
    }

    /// The resources that the grants of `subject` and its groups reach, suspended or not.
    pub(super) fn reached_by(&self, subject: Id, action: Option<&Name>) -> Vec<Id> {
        let groups = self.above(Space::Subject, subject);
        self.closure(Relation::Children, self.far_ends(Relation::Grants, &groups, action))
    }

    /// The subjects that grants on `resource` and its parents reach, suspended or not.
    pub(super) fn reaching(&self, resource: Id, action: Option<&Name>) -> Vec<Id> {
        let parents = self.above(Space::Resource, resource);
        self.closure(Relation::Members, self.far_ends(Relation::Holders, &parents, action))
    }

    /// Where the grants that start at `ids` end, counting only those that include `action`.
    fn far_ends(&self, relation: Relation, ids: &[Id], action: Option<&Name>) -> Vec<Id> {
        let roles: Option<HashSet<Id>> =
            match action.map(|name| self.view().id(Space::Action, name)) {
                Some(Some(action)) => Some(self.above(Space::Action, action).into_iter().collect()),
                Some(None) => return Vec::new(),
                None => None,
            };
        let grants = ids.iter().flat_map(|&id| self.edges(relation, id));
        let counts = |grant: &Edge| roles.as_ref().is_none_or(|ids| ids.contains(&grant.action));
        grants.filter(counts).map(|grant| grant.to).collect()
    }

    /// A level and all that `relation` leads to from it, each once.
    pub(super) fn closure(&self, relation: Relation, mut level: Vec<Id>) -> Vec<Id> {
        let mut seen = HashSet::default();
        let mut found = Vec::new();
        while !level.is_empty() {
            level.retain(|&id| seen.insert(id));
            found.extend(&level);
            let ids =
                prefetched(self.region(relation), level.into_iter(), |&id| (relation.space(), id));
            level = ids.flat_map(|id| self.edges(relation, id)).map(|e| e.to).collect();
        }
        found
    }

    /// The `count` wanted ids whose names come first, in that order.
    pub(super) fn first_names(
        &self,
        space: Space,
        ids: impl IntoIterator<Item = Id>,
        count: usize,
        wanted: impl Fn(Id, &[u8]) -> bool,
    ) -> Vec<Id> {
        let view = self.view();
        let mut buffer = Vec::new();
        let mut first = Smallest::new(count);
        for id in prefetched(view, ids.into_iter(), |&id| (space, id)) {
            let Some(name) = view.name_in(space, id, &mut buffer) else { continue };
            if first.admits(name) && wanted(id, name) {
                first.insert(name, id);
            }
        }
        first.into_ids()
    }

    /// What `subject` may do to `resource`, by the action's name.
    fn rows(&self, subject: Id, resource: Id, only: Option<&Name>) -> Vec<Access> {
        let actions = match only {
            Some(name) => Vec::from_iter(self.view().id(Space::Action, name)),
            None => self.closure(Relation::Actions, self.granted_actions(subject, resource)),
        };
        let mut rows = Vec::new();
        for action in actions {
            rows.extend(self.allowing(Edge::grant(subject, action, resource)).map(|grant| {
                Access {
                    subject: self.name(Space::Subject, subject),
                    action: self.name(Space::Action, action),
                    resource: self.name(Space::Resource, resource),
                    grant: Some(held_grant(self.view(), grant)),
                    store: None,
                }
            }));
        }
        rows.sort_by(|one, other| one.action.cmp(&other.action));
        rows
    }

    /// The actions and roles of the grants that reach from `subject` to `resource`.
    pub(super) fn granted_actions(&self, subject: Id, resource: Id) -> Vec<Id> {
        let parents = self.above(Space::Resource, resource);
        let mut actions = Vec::new();
        for group in self.above(Space::Subject, subject) {
            for &parent in &parents {
                let onward = self.view().edges_from(Edge::grant(group, Id(0), parent));
                actions.extend(onward.take_while(|grant| grant.to == parent).map(|g| g.action));
            }
        }
        actions
    }
}

impl<'a> Window<'a> {
    fn last_row(self) -> Option<&'a RowKey> {
        self.after?.row.as_ref()
    }

    /// Each candidate gives at least one row, except perhaps the one that the cursor is in. One
    /// row past the page shows that there is a next.
    fn candidates(self) -> usize {
        self.limit.get() + 2
    }

    fn includes(self, name: &[u8]) -> bool {
        self.last_row().is_none_or(|row| name >= row.other.as_bytes())
    }
}

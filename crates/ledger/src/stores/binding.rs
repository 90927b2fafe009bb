//! A relation that follows the directory: each membership of a `group/…` is also a tuple.
//!
//! The tuples are real, and change at the membership's own position. So checks, lists, receipts and
//! the audit trail need know nothing of bindings.

use inforce_api::{BoundGroups, TypedId};
use inforce_index::{Edge, Id, Relation, Space, View};
use serde::{Deserialize, Serialize};

use super::Stores;
use crate::batch::Batch;
use crate::pin::name_of;

/// The most stores that follow the directory. Each adds to the cost of every `join` and `leave`.
pub const MAX_BOUND_STORES: usize = 2;

/// The records and memberships that one entry copies. It may take as many again to finish a member.
const READS: usize = 10_000;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Binding {
    relation: String,
    /// The labels for a member that is a user, and for one that is a group.
    pub(crate) labels: [u32; 2],
    /// Where the copy of the earlier memberships goes on, unless it is over.
    cursor: Option<Cursor>,
}

/// Groups within groups come first, and then each user's memberships together. So the copy never
/// gives somebody one group's access before another group's block.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Cursor {
    is_at_users: bool,
    member: u32,
    group: u32,
}

impl Binding {
    pub(crate) fn new(relation: &str, labels: [u32; 2]) -> Self {
        Self { relation: relation.to_owned(), labels, cursor: Some(Cursor::default()) }
    }

    /// The names of its labels.
    pub(crate) fn label_names(relation: &str) -> [String; 2] {
        [format!("group#{relation}@user"), format!("group#{relation}@group#{relation}")]
    }

    pub(crate) fn info(&self) -> BoundGroups {
        BoundGroups { relation: self.relation.clone(), is_copying: self.is_copying() }
    }

    pub(crate) fn is_copying(&self) -> bool {
        self.cursor.is_some()
    }

    /// The tuple for a `membership` whose member and group have these names.
    fn tuple(&self, membership: Edge, names: [&str; 2]) -> Option<Edge> {
        let typed = |name| TypedId::of_subject(name).filter(|it| it.id != "*");
        match names.map(|name| typed(name).map(|it| it.kind)) {
            [Some("user"), Some("group")] => Some(Edge::tuple(
                Relation::Objects,
                membership.from,
                Id(self.labels[0]),
                membership.to,
            )),
            [Some("group"), Some("group")] if names[0] != names[1] => Some(Edge::tuple(
                Relation::Usersets,
                membership.to,
                Id(self.labels[1]),
                membership.from,
            )),
            _ => None,
        }
    }

    /// The tuples for the next memberships.
    fn advance(&mut self, view: View<'_>) -> Vec<Edge> {
        let (mut tuples, mut reads) = (Vec::new(), 0);
        while let Some(cursor @ Cursor { is_at_users, member, group }) =
            self.cursor.filter(|_| reads < READS)
        {
            if member >= view.id_limit(Space::Subject) {
                self.cursor =
                    (!is_at_users).then_some(Cursor { is_at_users: true, member: 0, group: 0 });
                continue;
            }
            let mut memberships =
                view.edges_from(Edge::link(Relation::Groups, Id(member), Id(group)));
            for membership in memberships.by_ref().take(READS) {
                let names =
                    [membership.from, membership.to].map(|id| name_of(view, Space::Subject, id));
                let tuple = self.tuple(membership, [&names[0], &names[1]]);
                tuples.extend(tuple.filter(|it| is_at_users == (it.relation == Relation::Objects)));
                reads += 1;
            }
            self.cursor = Some(match memberships.next() {
                Some(next) => Cursor { group: next.to.0, ..cursor },
                None => Cursor { member: member + 1, group: 0, ..cursor },
            });
            reads += 1;
        }
        tuples
    }
}

impl Stores {
    /// The tuples for a `membership` whose member and group have these names.
    pub(crate) fn bound_tuples(&self, membership: Edge, names: [&str; 2]) -> Vec<Edge> {
        self.bindings.values().filter_map(|it| it.tuple(membership, names)).collect()
    }

    /// Whether a binding has this label.
    pub(crate) fn is_bound(&self, label: Id) -> bool {
        self.bindings.values().any(|it| it.labels.contains(&label.0))
    }
}

impl Batch<'_> {
    /// Copies the next memberships for a new binding, and says whether there is one.
    pub(super) fn copy_memberships(&mut self, view: View<'_>) -> bool {
        let copying = self.stores.bindings.iter().find(|it| it.1.is_copying());
        let Some(store) = copying.map(|it| it.0.clone()) else { return false };
        self.stores.bindings[&store].advance(view).into_iter().for_each(|tuple| self.add(tuple));
        true
    }
}

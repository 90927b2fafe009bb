//! An edge of the state as the audit trail has it: by its kind and its names.

use inforce_api::FactKind;
use inforce_index::relate::plan;
use inforce_index::{Edge, Id, Relation, Space, View};
use serde::{Deserialize, Serialize};

use crate::names::mentioned_by;
use crate::reads::{from_user, name_of};
use crate::request::{Op, Triple};

/// An edge of the state, by its names. The names that its kind does not have are empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fact<S> {
    /// The kind of edge.
    pub kind: FactKind,
    /// The subject, action or resource from which a check finds it.
    pub from: S,
    /// A grant's action, or a tuple's label.
    pub action: S,
    /// The resource, group, role, parent or object.
    pub to: S,
}

impl<'a> Op<'a> {
    /// The one fact that this change asks to add (true) or remove, if it is that simple.
    pub fn fact(&self) -> Option<(Fact<&'a str>, bool)> {
        let link = |kind, from, to| Fact { kind, from, action: "", to };
        let granted = |Triple { subject, action, resource }| Fact {
            kind: FactKind::Grant,
            from: subject,
            action,
            to: resource,
        };
        Some(match *self {
            Self::Grant { grant, .. } => (granted(grant), true),
            Self::Revoke { grant } => (granted(grant), false),
            Self::Suspend { subject } => (link(FactKind::Suspension, subject, ""), true),
            Self::Resume { subject } => (link(FactKind::Suspension, subject, ""), false),
            Self::Join { subject, group } => (link(FactKind::Membership, subject, group), true),
            Self::Leave { subject, group } => (link(FactKind::Membership, subject, group), false),
            Self::SetParent { resource, parent } => {
                (link(FactKind::Parent, resource, parent), true)
            }
            Self::UnsetParent { resource, parent } => {
                (link(FactKind::Parent, resource, parent), false)
            }
            _ => return None,
        })
    }
}

impl<'a> Fact<&'a str> {
    /// Its names, in the order that [`FactKind`] gives.
    pub fn names(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        [self.from, self.action, self.to].into_iter().filter(|name| !name.is_empty())
    }

    /// A copy that owns its names.
    pub fn owned(self) -> Fact<String> {
        let Self { kind, from, action, to } = self;
        Fact { kind, from: from.into(), action: action.into(), to: to.into() }
    }
}

impl Fact<String> {
    /// A copy that borrows its names.
    pub fn borrowed(&self) -> Fact<&str> {
        Fact { kind: self.kind, from: &self.from, action: &self.action, to: &self.to }
    }
}

/// Each kind of fact, the relation that holds it, and the space that it starts in.
pub(crate) const KINDS: [(FactKind, Relation, Space); 8] = [
    (FactKind::Grant, Relation::Grants, Space::Subject),
    (FactKind::Membership, Relation::Groups, Space::Subject),
    (FactKind::Suspension, Relation::Suspended, Space::Subject),
    (FactKind::Role, Relation::Roles, Space::Action),
    (FactKind::Parent, Relation::Parents, Space::Resource),
    (FactKind::Tuple, Relation::Objects, Space::Subject),
    (FactKind::Tuple, Relation::Usersets, Space::Subject),
    (FactKind::Tombstone, Relation::Objects, Space::Subject),
];

/// What the audit trail calls this edge. It has no mirrors, keeps a model in place of its plan, and
/// has a suspension only under the name that was given.
pub(crate) fn kind_of(edge: Edge) -> Option<FactKind> {
    let is_covering = edge == Edge::covering_suspension(edge.from);
    KINDS.iter().find(|it| it.1 == edge.relation && !is_covering).map(|it| it.0)
}

/// The same for an edge that is a fact of `view`, where a tuple may be a tombstone.
pub(crate) fn kind_in(view: View<'_>, edge: Edge) -> FactKind {
    match kind_of(edge).expect("it is no reverse") {
        FactKind::Tuple if view.contains(edge.tombstone()) => FactKind::Tombstone,
        kind => kind,
    }
}

/// A name as facts have it, in which a label lacks its NUL.
pub(crate) fn public_name(view: View<'_>, space: Space, id: Id) -> String {
    let name = name_of(view, space, id);
    name.strip_prefix(plan::RESERVED).map(str::to_owned).unwrap_or(name)
}

pub(crate) fn fact_of<S: Default>(
    kind: FactKind,
    edge: Edge,
    name: impl FnMut((Space, Id)) -> S,
) -> Fact<S> {
    let mut names = mentioned_by(from_user(edge)).map(name);
    let [from, to, action] = std::array::from_fn(|_| names.next().unwrap_or_default());
    let [action, to] = if edge.relation.holds_tuples() { [to, action] } else { [action, to] };
    Fact { kind, from, action, to }
}

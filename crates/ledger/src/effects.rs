//! What one position really added and removed, by name, for the audit trail.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use inforce_api::FactKind;
use inforce_index::relate::plan;
use inforce_index::{Deadline, Edge, Id, Pinned, Relation, Space, View};
use serde::{Deserialize, Serialize};

use crate::expiries::ExpiryByGrant;
use crate::names::mentioned_by;
use crate::pin::name_of;
use crate::stores::from_user;
use crate::{Op, Pin, Triple};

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

/// Facts that share their names, since one long name may be in millions of them.
#[derive(Default, Serialize, Deserialize)]
pub struct Implied<S> {
    /// The names. The first is empty.
    pub names: Vec<S>,
    /// The facts that were added (true) or removed, by the places of their names.
    pub facts: Vec<(Fact<u32>, bool)>,
}

impl<S> Implied<S> {
    /// The facts with the `text` of their names, unless a name is missing.
    pub fn spelled_out<'a, 'b>(
        &'a self,
        text: impl Fn(&'a S) -> &'b str,
    ) -> Option<Vec<(Fact<&'b str>, bool)>> {
        let name = |place: u32| self.names.get(place as usize).map(&text);
        let mut facts = Vec::with_capacity(self.facts.len());
        for &(Fact { kind, from, action, to }, added) in &self.facts {
            facts.push((
                Fact { kind, from: name(from)?, action: name(action)?, to: name(to)? },
                added,
            ));
        }
        Some(facts)
    }
}

/// A fact that was added or removed, though no change spells it out.
#[derive(Clone, Copy)]
pub(crate) struct Implication {
    pub(crate) kind: FactKind,
    /// For a tombstone, that of its tuple.
    pub(crate) edge: Edge,
    pub(crate) added: bool,
}

/// Facts that were removed together, and may be too many to list while the log waits.
pub(crate) enum Ending {
    /// The grants of a subject, but for those that the same position wrote or removed itself.
    Grants(Id),
    /// Those that expire within these Unix times.
    Due(ExpiryByGrant, RangeInclusive<u64>),
}

impl Ending {
    fn edges<'a>(
        &'a self,
        before: View<'a>,
        after: View<'a>,
    ) -> Box<dyn Iterator<Item = Edge> + 'a> {
        match self {
            &Self::Grants(subject) => {
                let mut deadline = after.deadlines();
                let grants = before.edges(Relation::Grants, subject);
                Box::new(grants.filter(move |&it| deadline(it) == Some(Deadline::ENDED)))
            }
            Self::Due(expiries, times) => {
                let due = expiries.iter().filter(|&(_, time)| times.contains(time));
                Box::new(due.map(|(&edge, _)| edge).filter(move |&it| before.contains(it)))
            }
        }
    }
}

/// What one position did. Listing endings and looking names up is left to whoever asks, on a thread of their own.
#[derive(Default)]
pub struct Effects {
    pub(crate) effective: Vec<bool>,
    pub(crate) implied: Vec<Implication>,
    pub(crate) endings: Vec<Ending>,
    /// The states before and after, which name the edges of those two, if there are any.
    pub(crate) states: Option<[Pinned; 2]>,
    /// The facts about stores and models, which are no edges.
    pub(crate) of_stores: Vec<(Fact<String>, bool)>,
}

impl Effects {
    /// For each change, whether it added or removed [the fact that it spells out](Op::fact).
    pub fn effective(&self) -> &[bool] {
        &self.effective
    }

    /// The other facts that were added or removed, such as those that `revoke_all` took.
    pub fn implied(&self) -> Implied<String> {
        let Some([before, after]) = &self.states else { return self.implied_of_stores() };
        let (mut names, mut places) = (vec![String::new()], HashMap::default());
        let ended = self.endings.iter().flat_map(|it| it.edges(before.view(), after.view()));
        let ended = ended.map(|edge| Implication {
            kind: kind_in(before.view(), edge),
            edge,
            added: false,
        });
        let implied = self.implied.iter().copied().chain(ended);
        let facts = implied.map(|Implication { kind, edge, added }| {
            let view = if added { after } else { before }.view();
            let place = |(space, id)| {
                *places.entry((space, id, added)).or_insert_with(|| {
                    names.push(public_name(view, space, id));
                    names.len() as u32 - 1
                })
            };
            (fact_of(kind, edge, place), added)
        });
        Implied { facts: facts.collect(), names }
    }

    /// A change to a store or a model stands alone, and so implies nothing else.
    fn implied_of_stores(&self) -> Implied<String> {
        let mut names = Vec::from_iter((!self.of_stores.is_empty()).then(String::new));
        let facts = self.of_stores.iter().map(|(Fact { kind, from, action, to }, added)| {
            let [from, action, to] = [from, action, to].map(|name| {
                names.push(name.clone());
                names.len() as u32 - 1
            });
            (Fact { kind: *kind, from, action, to }, *added)
        });
        Implied { facts: facts.collect(), names }
    }

    /// Whether the position had no change, and added and removed no fact.
    pub fn is_empty(&self) -> bool {
        self.effective.is_empty() && !self.implies_any()
    }

    pub(crate) fn implies_any(&self) -> bool {
        !self.implied.is_empty() || !self.endings.is_empty()
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.effective.len() + size_of_val(&self.implied[..]) + size_of_val(&self.endings[..])
    }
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
const KINDS: [(FactKind, Relation, Space); 8] = [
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
fn kind_in(view: View<'_>, edge: Edge) -> FactKind {
    match kind_of(edge).expect("it is no reverse") {
        FactKind::Tuple if view.contains(edge.tombstone()) => FactKind::Tombstone,
        kind => kind,
    }
}

/// A name as facts have it, in which a label lacks its NUL.
fn public_name(view: View<'_>, space: Space, id: Id) -> String {
    let name = name_of(view, space, id);
    name.strip_prefix(plan::RESERVED).map(str::to_owned).unwrap_or(name)
}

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

fn fact_of<S: Default>(kind: FactKind, edge: Edge, name: impl FnMut((Space, Id)) -> S) -> Fact<S> {
    let mut names = mentioned_by(from_user(edge)).map(name);
    let [from, to, action] = std::array::from_fn(|_| names.next().unwrap_or_default());
    let [action, to] = if edge.relation.holds_tuples() { [to, action] } else { [action, to] };
    Fact { kind, from, action, to }
}

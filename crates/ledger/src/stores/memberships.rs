//! The directory's memberships as tuples: one for each membership of a `group/…`, and no other but
//! tombstones.
//!
//! The tuples are real, and change at the membership's own position. The copy stays true because it
//! starts empty, only the directory changes it, and it ends empty. There is one for all the stores
//! that have a [binding](super::binding), for as long as there are any. A store that release 0.1 bound
//! has a copy under its own labels instead, and keeps it, since its tombstones are its own.
//!
//! Filling and emptying it take many entries. Meanwhile a person has all their groups in the copy
//! or none, so nobody has one group's access without another group's block. Somebody whose groups
//! are too many for one entry goes by way of tombstones, which block and give nothing: all of them
//! are there before the first tuple comes, and until the last tuple has gone.

use foldhash::HashSet;
use inforce_api::TypedId;
use inforce_index::{Edge, Id, Relation, Space, View};
use serde::{Deserialize, Serialize};

use super::Stores;
use crate::Op;
use crate::reads::name_of;

/// The most stores that release 0.1 would bind. The outcomes of its log entries depend on it.
pub(super) const MAX_PRIVATE_COPIES: usize = 2;

/// The records and edges that one entry reads. It may take as many again to finish a subject.
const READS: usize = 10_000;

/// The memberships that the joins of one request may read in order to copy them ahead.
pub const MAX_COPIED_AHEAD: usize = 50_000;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct MembershipCopy {
    pub(super) relation: String,
    /// The labels for a member that is a user, and for one that is a group.
    pub(crate) labels: [u32; 2],
    phase: Phase,
    /// Where the phase goes on.
    cursor: Cursor,
}

/// A copy goes through these in order. Groups within groups come first and go last, since they
/// give nobody anything by themselves.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Phase {
    CopyingGroups,
    CopyingUsers,
    Following,
    RemovingUsers,
    RemovingGroups,
    Over,
}

/// An edge, by the subject whose record holds it and by its other end.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Cursor {
    subject: u32,
    /// Whether the first of the 2 passes over this subject, which makes its tombstones, is over.
    is_buried: bool,
    end: u32,
}

/// What one entry does to some of a copy's tuples.
#[derive(Default)]
pub(crate) struct Piece {
    /// Those to copy or, if the copy is ending, to remove.
    pub(crate) moved: Vec<Edge>,
    /// Those that are tombstones meanwhile.
    pub(crate) buried: Vec<Edge>,
}

impl Phase {
    fn next(self) -> Self {
        match self {
            Self::CopyingGroups => Self::CopyingUsers,
            Self::CopyingUsers => Self::Following,
            Self::Following => Self::RemovingUsers,
            Self::RemovingUsers => Self::RemovingGroups,
            Self::RemovingGroups | Self::Over => Self::Over,
        }
    }

    /// The home of the tuples that it copies or removes, if it does either.
    fn home(self) -> Option<Relation> {
        match self {
            Self::CopyingUsers | Self::RemovingUsers => Some(Relation::Objects),
            Self::CopyingGroups | Self::RemovingGroups => Some(Relation::Usersets),
            Self::Following | Self::Over => None,
        }
    }
}

impl MembershipCopy {
    pub(crate) fn new(relation: &str, labels: [u32; 2]) -> Self {
        let relation = relation.to_owned();
        Self { relation, labels, phase: Phase::CopyingGroups, cursor: Cursor::default() }
    }

    /// The names of its labels.
    pub(crate) fn label_names(relation: &str) -> [String; 2] {
        [format!("group#{relation}@user"), format!("group#{relation}@group#{relation}")]
    }

    pub(crate) fn needs_sweep(&self) -> bool {
        self.phase != Phase::Following
    }

    pub(crate) fn is_copying(&self) -> bool {
        self.phase < Phase::Following
    }

    pub(crate) fn is_ending(&self) -> bool {
        self.phase > Phase::Following
    }

    /// Whether it has got only a part of the way through one subject.
    pub(super) fn is_within_subject(&self) -> bool {
        self.cursor.is_buried || self.cursor.end > 0
    }

    pub(crate) fn is_over(&self) -> bool {
        self.phase == Phase::Over
    }

    /// Starts to remove the tuples, unless that is under way.
    pub(crate) fn end(&mut self) {
        if !self.is_ending() {
            self.enter(Phase::RemovingUsers);
        }
    }

    fn enter(&mut self, phase: Phase) {
        self.phase = phase;
        self.cursor = Cursor::default();
    }

    /// The edge of a tuple that is at home in `home`.
    fn edge(&self, home: Relation, from: Id, end: Id) -> Edge {
        Edge::tuple(home, from, Id(self.labels[usize::from(home == Relation::Usersets)]), end)
    }

    /// The tuple for a `membership` whose member and group have these names.
    pub(crate) fn tuple(
        &self,
        Edge { from: member, to: group, .. }: Edge,
        names: [&str; 2],
    ) -> Option<Edge> {
        let typed = |name| TypedId::of_subject(name).filter(|it| it.id != "*");
        match names.map(|name| typed(name).map(|it| it.kind)) {
            [Some("user"), Some("group")] => Some(self.edge(Relation::Objects, member, group)),
            [Some("group"), Some("group")] if names[0] != names[1] => {
                Some(self.edge(Relation::Usersets, group, member))
            }
            _ => None,
        }
    }

    /// The same for a membership that `view` has.
    fn tuple_in(&self, view: View<'_>, membership: Edge) -> Option<Edge> {
        let names = [membership.from, membership.to].map(|id| name_of(view, Space::Subject, id));
        self.tuple(membership, [&names[0], &names[1]])
    }

    /// Whether the removal has gone past `tuple`, which must then not come back.
    fn has_removed(&self, tuple: Edge) -> bool {
        let is_users = tuple.relation == Relation::Objects;
        let phase = if is_users { Phase::RemovingUsers } else { Phase::RemovingGroups };
        let place = Cursor { subject: tuple.from.0, is_buried: true, end: tuple.action.0 };
        (phase, place) < (self.phase, self.cursor)
    }

    /// Takes the next piece of the copy or the removal. Unless a person's tuples `can_deny`, no
    /// part of them gives more than the whole.
    pub(crate) fn advance(&mut self, view: View<'_>, can_deny: bool) -> Piece {
        let mut piece = Piece::default();
        let mut reads = 0;
        while let Some(home) = self.phase.home().filter(|_| reads < READS) {
            let Cursor { subject, is_buried, end } = self.cursor;
            if subject >= view.id_limit(Space::Subject) {
                self.enter(self.phase.next());
                continue;
            }
            let mut tuples = Vec::new();
            let rest = if self.is_ending() {
                let first = self.edge(home, Id(subject), Id(end));
                let mut edges = view.edges_from(first).take_while(|it| it.to == first.to);
                tuples.extend(edges.by_ref().take(READS).inspect(|_| reads += 1));
                edges.next().map(|tuple| tuple.action)
            } else {
                let mut edges = view.edges_from(Edge::link(Relation::Groups, Id(subject), Id(end)));
                let memberships = edges.by_ref().take(READS).inspect(|_| reads += 1);
                let copies = memberships.filter_map(|it| self.tuple_in(view, it));
                tuples.extend(copies.filter(|it| it.relation == home));
                edges.next().map(|membership| membership.to)
            };
            let is_whole = end == 0 && rest.is_none();
            let buries = can_deny && home == Relation::Objects && !is_whole && !is_buried;
            self.cursor = match rest {
                Some(Id(end)) => Cursor { subject, is_buried: !buries, end },
                None if buries => Cursor { subject, is_buried: true, end: 0 },
                None => Cursor { subject: subject + 1, ..Cursor::default() },
            };
            reads += 1;
            if buries {
                piece.buried = tuples;
                break;
            }
            piece.moved.append(&mut tuples);
        }
        piece
    }

    /// The tuple of each membership above both ends of each `join`, or `None` if it has no tuple.
    fn above_joins(&self, view: View<'_>, ops: &[Op<'_>]) -> impl Iterator<Item = Option<Edge>> {
        let ends = ops.iter().filter_map(bound_ends).flatten();
        let mut unvisited = Vec::from_iter(ends.filter_map(|name| view.id(Space::Subject, name)));
        let mut seen = HashSet::default();
        let mut memberships = None;
        std::iter::from_fn(move || {
            loop {
                if let Some(membership) = memberships.as_mut().and_then(Iterator::next) {
                    let tuple = self.tuple_in(view, membership);
                    unvisited.extend(tuple.map(|_| membership.to));
                    return Some(tuple);
                }
                let member = unvisited.pop()?;
                memberships = seen.insert(member).then(|| view.edges(Relation::Groups, member));
            }
        })
    }
}

/// The member and the group of a `join` that a copy may follow.
fn bound_ends<'a>(op: &Op<'a>) -> Option<[&'a str; 2]> {
    match *op {
        Op::Join { subject, group } if group.starts_with("group/") => Some([subject, group]),
        _ => None,
    }
}

impl Stores {
    /// The first `join` of `changes`, if they would copy too much ahead, and so must wait until the
    /// copies have been filled.
    pub(crate) fn first_to_await_copy(&self, view: View<'_>, changes: &[Op<'_>]) -> Option<usize> {
        self.above_joins(view, changes).nth(MAX_COPIED_AHEAD)?;
        changes.iter().position(|op| bound_ends(op).is_some())
    }

    /// The tuples to copy ahead for those whom `ops` make members, since a `join` is in force at once.
    pub(crate) fn owed_to_joins(&self, view: View<'_>, ops: &[Op<'_>]) -> Vec<Edge> {
        let is_owed = |tuple: &Edge| !view.contains(*tuple) || view.contains(tuple.tombstone());
        self.above_joins(view, ops).flatten().filter(is_owed).collect()
    }

    /// Whether a copy has begun to remove the tuples of this one's user, who may so lack a block.
    pub(crate) fn is_half_removed(&self, tuple: Edge) -> bool {
        self.copies.values().any(|it| {
            it.phase == Phase::RemovingUsers
                && it.is_within_subject()
                && [tuple.from.0, tuple.to.0] == [it.cursor.subject, it.labels[0]]
        })
    }

    fn above_joins(&self, view: View<'_>, ops: &[Op<'_>]) -> impl Iterator<Item = Option<Edge>> {
        let copying = self.copies.values().filter(|it| it.is_copying());
        copying.flat_map(move |it| it.above_joins(view, ops))
    }

    /// The tuples for a `membership` whose member and group have these names.
    pub(crate) fn bound_tuples(&self, membership: Edge, names: [&str; 2]) -> Vec<Edge> {
        let of = |it: &MembershipCopy| {
            it.tuple(membership, names).filter(|&tuple| !it.has_removed(tuple))
        };
        self.copies.values().filter_map(of).collect()
    }

    /// Whether a copy has this label.
    pub(crate) fn is_bound(&self, label: Id) -> bool {
        self.copies.values().any(|it| it.labels.contains(&label.0))
    }
}

//! Which tuples a block depends on, so that an offboarding spares those and no others.
//!
//! Once any team can be blocked, every membership [can deny](super::Label::can_deny). But removing a
//! tuple gives access only if it denies on its own object, or if other tuples that can deny lead
//! from that object to one which does.

use foldhash::HashSet;
use inforce_api::DEACTIVATED;
use inforce_index::{Edge, Id, Relation, Space, View};
use inforce_model::User;

use super::{Label, Stores, from_user};
use crate::Op;

/// The tuples that the searches of one request read before they assume a block: about 20 ms.
const READS: usize = 100_000;
const READS_PER_CHANGE: usize = 4;

/// The label and the object of tuples that could deny, and on which no block depends.
#[derive(Default)]
pub(crate) struct Harmless(HashSet<(Id, Id)>);

impl Harmless {
    /// For each `revoke_all` of a request, by the index and its reverse before that request.
    pub(crate) fn of(stores: &Stores, views: [View<'_>; 2], ops: &[Op<'_>]) -> Self {
        let (mut blocks, mut harmless) = (Blocks::new(stores, views, ops), HashSet::default());
        let bound = Vec::from_iter(stores.bindings.values().flat_map(|it| it.labels).map(Id));
        for op in ops {
            let Op::RevokeAll { subject } = *op else { continue };
            let Some(id) = views[0].id(Space::Subject, subject) else { continue };
            // A `leave` of an emptied group is an offboarding too.
            let members = bound.iter().filter(|_| subject.contains('/')).map(|&label| (label, id));
            for (label, object) in blocks.denying(id).into_iter().flatten().chain(members) {
                harmless.extend((!blocks.need(label, object)).then_some((label, object)));
            }
        }
        Self(harmless)
    }

    /// Whether an offboarding must leave `edge`, which is at its home.
    pub(crate) fn spares(&self, stores: &Stores, edge: Edge) -> bool {
        stores.can_deny(edge) && !self.0.contains(&(edge.to, from_user(edge).action))
    }
}

/// A store's id, and a subject.
type Place<'a> = (&'a str, Id);

/// Searches for blocks, within one budget.
pub(crate) struct Blocks<'a> {
    stores: &'a Stores,
    views: [View<'a>; 2],
    /// Where a block is known to arrive, or the request may bring one.
    blocked: HashSet<Place<'a>>,
    clear: HashSet<Place<'a>>,
    reads_left: usize,
}

impl<'a> Blocks<'a> {
    /// `views` are the index and its reverse, before `ops`.
    pub(crate) fn new(stores: &'a Stores, views: [View<'a>; 2], ops: &[Op<'_>]) -> Self {
        let (mut blocked, id) =
            (HashSet::default(), |name: &str| views[0].id(Space::Subject, name));
        for op in ops {
            match *op {
                Op::WriteTuple { tuple, .. } => {
                    let user = User::parse(tuple.user).ok().and_then(|it| id(&it.object.subject()));
                    blocked.extend(stores.find(tuple.store).map(|it| it.id.as_str()).zip(user));
                }
                Op::Join { subject, group } if group != DEACTIVATED => {
                    let bound = stores.bindings.keys();
                    blocked.extend(bound.filter_map(|store| Some((store.as_str(), id(subject)?))));
                }
                _ => {}
            }
        }
        let reads_left = READS + READS_PER_CHANGE * ops.len();
        Self { stores, views, blocked, clear: HashSet::default(), reads_left }
    }

    /// Whether a block may depend on the tuples of `label` that have this object.
    pub(crate) fn need(&mut self, label: Id, object: Id) -> bool {
        let Label { store, can_deny, denies_at_home, .. } = &self.stores.labels[&label.0];
        *can_deny && (*denies_at_home || self.arrive_at(store, object))
    }

    fn arrive_at(&mut self, store: &'a str, start: Id) -> bool {
        let is_blocked = self.clear_from(store, start).map(|all| self.clear.extend(all)).is_none();
        self.blocked.extend(is_blocked.then_some((store, start)));
        is_blocked
    }

    /// All that `start` leads to, unless a block is there or the budget is spent.
    fn clear_from(&mut self, store: &'a str, start: Id) -> Option<HashSet<Place<'a>>> {
        let (mut seen, mut unvisited) = (HashSet::default(), vec![start]);
        while let Some(next) = unvisited.pop() {
            if self.blocked.contains(&(store, next)) {
                return None;
            }
            if self.clear.contains(&(store, next)) || !seen.insert((store, next)) {
                continue;
            }
            for (label, object) in self.denying(next)? {
                match &self.stores.labels[&label.0] {
                    label if label.store != store => {}
                    label if label.denies_at_home => return None,
                    _ => unvisited.push(object),
                }
            }
        }
        Some(seen)
    }

    /// The label and the object of the tuples that can deny, and whose user is `subject` or one of
    /// its usersets. One stands for all of a label that denies on its own object.
    fn denying(&mut self, subject: Id) -> Option<Vec<(Id, Id)>> {
        let mut found = Vec::new();
        for (view, relation) in self.views.into_iter().zip([Relation::Objects, Relation::Shares]) {
            let mut first = Edge::link(relation, subject, Id(0));
            while let Some(tuple) = view.edges_from(first).next() {
                self.reads_left = self.reads_left.checked_sub(1)?;
                let label = &self.stores.labels[&tuple.to.0];
                let counts = label.can_deny && !label.is_dead;
                found.extend(counts.then_some((tuple.to, tuple.action)));
                first = match counts && !label.denies_at_home {
                    true => Edge { action: Id(tuple.action.0 + 1), ..tuple },
                    false => Edge::link(relation, subject, Id(tuple.to.0 + 1)),
                };
            }
        }
        Some(found)
    }
}

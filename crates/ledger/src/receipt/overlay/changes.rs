//! Lays a request's changes over the state, as the ledger's batch would apply them.

use foldhash::HashSet;
use inforce_index::relate::Terms;
use inforce_index::{Edge, Id, Relation, Space, View};

use super::{Expiry, Intent, Overlay, Touched};
use crate::receipt::start_of;
use crate::stores::{Harmless, from_user};
use crate::{Op, STRIDE, Triple, TupleKey};

impl<'a> Overlay<'a> {
    /// Applies `ops` in order, and tells `each` whether the change altered anything.
    pub(in crate::receipt) fn apply(
        &mut self,
        ops: &[Op<'a>],
        unix_ms: u64,
        reverse: Option<View<'a>>,
        mut each: impl FnMut(Intent, bool),
    ) {
        self.reverse = reverse.filter(|_| self.stores.are_offboarded_by(ops));
        if let Some(reverse) = self.reverse {
            self.harmless = Harmless::of(self.stores, [self.before, reverse], ops);
        }
        for ops in ops.chunks(STRIDE) {
            Op::prefetch(self.before, ops);
            for op in ops {
                let (intent, changed) = self.push(op, unix_ms);
                each(intent, changed);
                self.changes += 1;
            }
        }
    }

    fn push(&mut self, op: &Op<'a>, unix_ms: u64) -> (Intent, bool) {
        let until = |expiry: Expiry| expiry.is_none_or(|time| time > unix_ms).then_some(expiry);
        let (edge, presence) = match *op {
            Op::Grant { grant, expires_unix_ms } => (self.grant(grant), until(expires_unix_ms)),
            Op::Revoke { grant } => (self.grant(grant), None),
            Op::Suspend { subject } => (self.suspension(subject), Some(None)),
            Op::Resume { subject } => (self.suspension(subject), None),
            Op::Join { subject, group } => {
                (self.link(Relation::Groups, subject, group), Some(None))
            }
            Op::Leave { subject, group } => (self.link(Relation::Groups, subject, group), None),
            Op::SetParent { resource, parent } => {
                (self.link(Relation::Parents, resource, parent), Some(None))
            }
            Op::UnsetParent { resource, parent } => {
                (self.link(Relation::Parents, resource, parent), None)
            }
            Op::RevokeAll { subject } => {
                let subject = self.id(Space::Subject, subject);
                return (Intent::Empty(subject), self.revoke_all(subject));
            }
            Op::DefineRole { role, ref actions } => {
                return (Intent::Other, self.define_role(role, actions));
            }
            Op::WriteTuple { tuple, expires_unix_ms, condition, .. } => {
                let terms = condition.map(|(name, context)| Terms::new(name, context));
                return (Intent::Other, self.set_tuple(tuple, until(expires_unix_ms), terms));
            }
            Op::DeleteTuple { tuple, .. } => {
                return (Intent::Other, self.set_tuple(tuple, None, None));
            }
            Op::CreateStore { .. }
            | Op::DeleteStore { .. }
            | Op::WriteModel { .. }
            | Op::BindGroups { .. }
            | Op::RetireModel { .. } => {
                return (Intent::Other, true);
            }
        };
        let intent = match (edge.relation, presence.is_some()) {
            (Relation::Grants, false) => Intent::Revoke(edge),
            (Relation::Groups, false) => Intent::Leave { subject: edge.from, group: edge.to },
            (Relation::Suspended, true) => Intent::Suspend(edge.from),
            (Relation::Parents, _) => Intent::Other,
            _ => Intent::Admit(edge.from),
        };
        let changes_tuple = match *op {
            Op::Join { subject, group } | Op::Leave { subject, group } => {
                self.set_bound(edge, [subject, group], presence)
            }
            _ => false,
        };
        (intent, self.set(edge, presence) || changes_tuple)
    }

    fn set_bound(&mut self, membership: Edge, names: [&str; 2], presence: Option<Expiry>) -> bool {
        let tuples = self.stores.bound_tuples(membership, names);
        match presence {
            None if self.emptied.contains(&(Space::Subject, membership.to)) => {
                self.offboard(tuples, |state, it| state.harmless.spares(state.stores, it))
            }
            _ => tuples.into_iter().filter(|&tuple| self.touch(tuple, presence, None)).count() > 0,
        }
    }

    /// Removes `tuples` unless they are spared, and says whether any was there.
    fn offboard(&mut self, tuples: Vec<Edge>, is_spared: impl Fn(&Self, Edge) -> bool) -> bool {
        let mut changed = false;
        for tuple in tuples {
            if !self.contains(tuple) {
                continue;
            }
            if !is_spared(self, tuple) {
                changed |= self.touch(tuple, None, None);
            } else {
                // The receipt must say what access it leaves.
                self.touched.push(Touched { change: self.changes, tuple, is_written: false });
            }
        }
        changed
    }

    fn set_tuple(
        &mut self,
        key: TupleKey<'a>,
        presence: Option<Expiry>,
        terms: Option<Terms>,
    ) -> bool {
        let home = self.stores.home(self.before, key);
        let id = |end: &str| {
            let known = self.before.id(Space::Subject, end);
            Some(known.unwrap_or_else(|| self.fresh_id(Space::Subject, end.to_owned().into())))
        };
        home.and_then(|home| home.edge(id)).is_some_and(|edge| self.touch(edge, presence, terms))
    }

    fn touch(&mut self, edge: Edge, presence: Option<Expiry>, terms: Option<Terms>) -> bool {
        self.touched.push(Touched {
            change: self.changes,
            tuple: edge,
            is_written: presence.is_some(),
        });
        if self.reverse.is_some()
            && presence.is_some()
            && (edge.relation == Relation::Objects || self.stores.is_share(edge))
        {
            self.revocable.entry(from_user(edge).from).or_default().push(edge);
        }
        let has_new_terms = presence.is_some() && self.terms_of(edge) != terms;
        if self.stores.may_have_terms(edge) {
            self.terms.insert(edge, terms);
        }
        self.set(edge, presence) || has_new_terms
    }

    /// Spares a deactivation, which is a lock like a suspension, and the tuples that a block needs.
    fn revoke_all(&mut self, subject: Id) -> bool {
        let mut old = Vec::new();
        if !self.emptied.contains(&(Space::Subject, subject)) {
            old.extend(self.before.edges(Relation::Objects, subject));
            old.extend(self.reverse.into_iter().flat_map(|it| self.stores.shares(it, subject)));
        }
        let new = self.revocable.remove(&subject).unwrap_or_default();
        let changed = self.offboard(old, |state, it| state.harmless.spares(state.stores, it))
            | self.offboard(new, |state, it| state.stores.can_deny(it))
            | self.holds_more_than_tuples(subject);
        let lock = Edge::link(Relation::Groups, subject, self.deactivated);
        let locked = self.presence(lock);
        self.empty(subject, &[Relation::Grants, Relation::Groups]);
        self.set(lock, locked);
        changed
    }

    fn define_role(&mut self, role: &'a str, actions: &[&'a str]) -> bool {
        let role = self.id(Space::Action, role);
        let actions: HashSet<Id> = actions.iter().map(|it| self.id(Space::Action, it)).collect();
        let old = self.edges(Relation::Actions, role).take(actions.len() + 1);
        let changed = actions != old.map(|edge| edge.to).collect();
        self.empty(role, &[Relation::Actions]);
        for action in actions {
            self.set(Edge::link(Relation::Roles, action, role), Some(None));
        }
        changed
    }

    fn empty(&mut self, owner: Id, relations: &[Relation]) {
        for &relation in relations {
            self.emptied.insert((relation.space(), owner));
            for edge in Vec::from_iter(self.added_from(start_of(relation, owner))) {
                both_ways(edge)
                    .for_each(|edge| _ = self.added[edge.relation as usize].remove(&edge));
            }
        }
    }

    /// Adds or removes a forward edge, and says whether that alters anything.
    fn set(&mut self, edge: Edge, presence: Option<Expiry>) -> bool {
        match self.presence(edge) {
            same if same == presence => return false,
            Some(_) => _ = self.removed.insert(edge),
            None => {}
        }
        for edge in both_ways(edge).chain(self.stores.mirror(edge)) {
            match presence {
                Some(expiry) => self.added[edge.relation as usize].insert(edge, expiry),
                None => self.added[edge.relation as usize].remove(&edge),
            };
        }
        true
    }

    fn grant(&mut self, Triple { subject, action, resource }: Triple<'a>) -> Edge {
        let (subject, action) = (self.id(Space::Subject, subject), self.id(Space::Action, action));
        Edge::grant(subject, action, self.id(Space::Resource, resource))
    }

    fn suspension(&mut self, subject: &'a str) -> Edge {
        Edge::suspension(self.id(Space::Subject, subject))
    }

    fn link(&mut self, relation: Relation, from: &'a str, to: &'a str) -> Edge {
        let [from, to] = [from, to].map(|name| self.id(relation.space(), name));
        Edge::link(relation, from, to)
    }
}

/// `edge`, and its reverse if anything walks that.
fn both_ways(edge: Edge) -> impl Iterator<Item = Edge> {
    let reverse = match edge.relation {
        Relation::Groups => Some(Relation::Members),
        Relation::Roles => Some(Relation::Actions),
        Relation::Actions => Some(Relation::Roles),
        Relation::Parents => Some(Relation::Children),
        _ => None,
    };
    std::iter::once(edge).chain(reverse.map(|relation| Edge::link(relation, edge.to, edge.from)))
}

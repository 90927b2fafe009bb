//! The reference model: what each op means for one ward, as the documents describe it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    history::{Moment, Position},
    ward::{ACTIONS, Op, RESOURCES, SUBJECTS, TRIPLES, Triple},
};

/// The positions between which a grant's expiry was committed. No client is told the exact one.
#[derive(Clone, Copy)]
pub(crate) struct Expiry {
    pub(crate) may_be_gone: Position,
    pub(crate) is_gone: Position,
    pub(crate) due: Option<Moment>,
}

impl Expiry {
    const NEVER: Self = Self { may_be_gone: Position::MAX, is_gone: Position::MAX, due: None };
}

/// A set of triples, known to lie between two others.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Bounds {
    pub(crate) surely: u128,
    pub(crate) possibly: u128,
}

impl Bounds {
    pub(crate) const UNKNOWN: Self = Self { surely: 0, possibly: u128::MAX };

    /// Whether the triple is in the set, if that is known.
    pub(crate) fn holds(self, triple: Triple) -> Option<bool> {
        let surely = self.surely & triple.bit() != 0;
        (surely == (self.possibly & triple.bit() != 0)).then_some(surely)
    }
}

/// Pairs of a name and a wider name whose grants reach it.
type Edges = BTreeSet<(u8, u8)>;

#[derive(Default)]
pub(crate) struct Model {
    grants: BTreeMap<Triple, Expiry>,
    suspended: BTreeSet<u8>,
    groups: Edges,
    roles: Edges,
    parents: Edges,
}

impl Model {
    pub(crate) fn apply(&mut self, op: &Op, expiry: impl FnOnce(Moment) -> Expiry) {
        match *op {
            Op::Grant { grant, expires } => {
                self.grants.insert(grant, expires.map_or(Expiry::NEVER, expiry));
            }
            Op::Revoke { grant } => _ = self.grants.remove(&grant),
            Op::RevokeAll { subject } => {
                self.grants.retain(|grant, _| grant.subject() != subject);
                // Whoever was locked out through a group stays so, in their own name.
                if !widenings(&self.groups, SUBJECTS)[usize::from(subject)]
                    .is_disjoint(&self.suspended)
                {
                    self.suspended.insert(subject);
                }
                self.groups.retain(|&(member, _)| member != subject);
            }
            Op::Suspend { subject } => _ = self.suspended.insert(subject),
            Op::Resume { subject } => _ = self.suspended.remove(&subject),
            Op::Join { subject, group } => _ = self.groups.insert((subject, group)),
            Op::Leave { subject, group } => _ = self.groups.remove(&(subject, group)),
            Op::DefineRole { role, ref actions } => {
                self.roles.retain(|&(_, wider)| wider != role);
                self.roles.extend(actions.iter().map(|&action| (action, role)));
            }
            Op::SetParent { resource, parent } => _ = self.parents.insert((resource, parent)),
            Op::UnsetParent { resource, parent } => _ = self.parents.remove(&(resource, parent)),
            Op::Store(_) => panic!("{op:?} is not for a ward of grants"),
        }
    }

    /// The first position after this one at which an expiry changes what is known.
    pub(crate) fn next_expiry(&self, after: Position) -> Position {
        let turns = self.grants.values().flat_map(|expiry| [expiry.may_be_gone, expiry.is_gone]);
        turns.filter(|&turn| turn > after).min().unwrap_or(Position::MAX)
    }

    pub(crate) fn grants(&self, at: Position) -> Bounds {
        let those = |lasts: fn(&Expiry) -> Position| {
            let alive = self.grants.iter().filter(|(_, expiry)| at < lasts(expiry));
            alive.map(|(grant, _)| grant.bit()).sum()
        };
        Bounds { surely: those(|it| it.may_be_gone), possibly: those(|it| it.is_gone) }
    }

    /// For each time at which a grant that may be there `at` this position is due, in order: the
    /// questions that only grants which are due by then allow.
    pub(crate) fn endings(&self, at: Position) -> Vec<(Moment, u128)> {
        let alive = || self.grants.iter().filter(|(_, expiry)| at < expiry.is_gone);
        let allowed_after = |time: Option<Moment>| {
            let lasting = alive().filter(|(_, it)| it.due.is_none() || it.due > time);
            self.allowed_by(lasting.map(|(grant, _)| grant.bit()).sum())
        };
        let times = BTreeSet::from_iter(alive().filter_map(|(_, expiry)| expiry.due));
        let allowed = if times.is_empty() { 0 } else { allowed_after(None) };
        times.into_iter().map(|time| (time, allowed & !allowed_after(Some(time)))).collect()
    }

    /// More grants never allow less, so bounds on the grants give bounds on the answers.
    pub(crate) fn allowed(&self, grants: Bounds) -> Bounds {
        Bounds {
            surely: self.allowed_by(grants.surely),
            possibly: self.allowed_by(grants.possibly),
        }
    }

    fn allowed_by(&self, grants: u128) -> u128 {
        let triples = || (0..TRIPLES).map(Triple);
        let grants: Vec<_> = triples().filter(|grant| grants & grant.bit() != 0).collect();
        let subjects = widenings(&self.groups, SUBJECTS);
        let actions = widenings(&self.roles, ACTIONS);
        let resources = widenings(&self.parents, RESOURCES);
        let allows = |question: &Triple| {
            let subjects = &subjects[usize::from(question.subject())];
            let answers = |grant: &Triple| {
                subjects.contains(&grant.subject())
                    && actions[usize::from(question.action())].contains(&grant.action())
                    && resources[usize::from(question.resource())].contains(&grant.resource())
            };
            grants.iter().any(answers) && subjects.is_disjoint(&self.suspended)
        };
        triples().filter(allows).map(Triple::bit).sum()
    }
}

/// For each name: itself, and every name that edges lead to from it.
fn widenings(edges: &Edges, names: u8) -> Vec<BTreeSet<u8>> {
    let widen = |name| {
        let mut reached = BTreeSet::from([name]);
        while let Some(&(_, wider)) =
            edges.iter().find(|(from, to)| reached.contains(from) && !reached.contains(to))
        {
            reached.insert(wider);
        }
        reached
    };
    (0..names).map(widen).collect()
}

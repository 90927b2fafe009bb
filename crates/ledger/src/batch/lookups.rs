//! Looks up the names in each change's own edge. That only reads the state before the batch, so it
//! can be done ahead of the change's turn, and on another thread.

use std::borrow::Cow;

use inforce_index::{Edge, Id, Relation, Space, View};

use super::Batch;
use crate::Op;
use crate::reads::STRIDE;
use crate::stores::{Home, KnownLabels, Stores};

/// Enough changes to repay handing them to another thread.
const HANDED_OVER: usize = 32 * STRIDE;

/// The edge that a change spells out, as far as the state has ids for it.
pub(super) struct Lookup<'a> {
    relation: Relation,
    /// Its `from`, `to` and `action`.
    ends: [End<'a>; 3],
}

enum End<'a> {
    Known(Id),
    Named(Space, Cow<'a, str>),
}

/// For each of `ops` in order, its lookup if it has one, in lists of a few.
pub(super) fn look_up<'a>(
    view: View<'_>,
    stores: &Stores,
    ops: &[Op<'a>],
) -> impl Iterator<Item = Vec<Option<Lookup<'a>>>> + Send {
    let mut labels = KnownLabels::default();
    ops.chunks(HANDED_OVER).map(move |ops| {
        let mut lookups = Vec::with_capacity(ops.len());
        for ops in ops.chunks(STRIDE) {
            let first = lookups.len();
            let mut home = |tuple| stores.home_among(view, tuple, &mut labels);
            lookups.extend(ops.iter().map(|op| Lookup::of(op, op.tuple().and_then(&mut home))));
            let lookups = &mut lookups[first..];
            let others = ops.iter().zip(&*lookups).filter(|(_, lookup)| lookup.is_none());
            view.prefetch_names(others.flat_map(|(op, _)| op.costly_names()));
            find_ids(view, lookups);
        }
        lookups
    })
}

fn find_ids(view: View<'_>, lookups: &mut [Option<Lookup<'_>>]) {
    let ids = view.ids(lookups.iter().flatten().flat_map(|it| &it.ends).filter_map(End::name));
    let ends = lookups.iter_mut().flatten().flat_map(|it| &mut it.ends);
    for (end, id) in ends.filter(|end| end.name().is_some()).zip(ids) {
        if let Some(id) = id {
            *end = End::Known(id);
        }
    }
}

impl<'a> Lookup<'a> {
    fn of(op: &Op<'a>, home: Option<Home>) -> Option<Self> {
        let named = |space, name: &'a str| End::Named(space, name.into());
        let link = |relation, space, [from, to]: [&'a str; 2]| Self {
            relation,
            ends: [named(space, from), named(space, to), End::Known(Id(0))],
        };
        Some(match *op {
            Op::Grant { grant, .. } | Op::Revoke { grant } => Self {
                relation: Relation::Grants,
                ends: [
                    named(Space::Subject, grant.subject),
                    named(Space::Resource, grant.resource),
                    named(Space::Action, grant.action),
                ],
            },
            Op::Join { subject, group } | Op::Leave { subject, group } => {
                link(Relation::Groups, Space::Subject, [subject, group])
            }
            Op::SetParent { resource, parent } | Op::UnsetParent { resource, parent } => {
                link(Relation::Parents, Space::Resource, [resource, parent])
            }
            _ => {
                let Home { relation, label, ends } = home?;
                let [from, other] =
                    ends.map(|it| End::Named(Space::Subject, Cow::Owned(it.into())));
                Self { relation, ends: [from, End::Known(label), other] }
            }
        })
    }
}

impl End<'_> {
    fn name(&self) -> Option<(Space, &str)> {
        if let Self::Named(space, name) = self { Some((*space, name)) } else { None }
    }
}

impl<'a> Batch<'a> {
    /// Gives ids to the names that the state lacks. Only the order of these calls decides which.
    pub(super) fn edge_of(&mut self, Lookup { relation, ends }: Lookup<'a>) -> Edge {
        let [from, to, action] = ends.map(|end| match end {
            End::Known(id) => id,
            End::Named(space, name) => self.fresh_id(space, name),
        });
        Edge { relation, from, to, action }
    }
}

//! Looks up the names in each change's own edge. That only reads the state before the batch, so it
//! can be done for several changes at once, ahead of their turns.

use std::borrow::Cow;

use inforce_index::{Edge, Id, Relation, Space, View};

use super::Batch;
use crate::Op;
use crate::reads::STRIDE;
use crate::stores::{Home, KnownLabels, Stores};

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
    is_preview: bool,
) -> impl Iterator<Item = Vec<Option<Lookup<'a>>>> {
    let mut labels = KnownLabels::default();
    ops.chunks(STRIDE).map(move |ops| {
        let mut home = |tuple| stores.home_among(view, tuple, &mut labels);
        let mut lookups =
            Vec::from_iter(ops.iter().map(|op| Lookup::of(op, op.tuple().and_then(&mut home))));
        let others = ops.iter().zip(&lookups).filter(|(_, lookup)| lookup.is_none());
        view.prefetch_names(others.flat_map(|(op, _)| op.costly_names()));
        find_ids(view, is_preview, &mut lookups);
        lookups
    })
}

fn find_ids(view: View<'_>, is_preview: bool, lookups: &mut [Option<Lookup<'_>>]) {
    // A batch writes to a name that a stage has brought, although no reader sees that.
    let view = if is_preview { view } else { view.through(None) };
    // Changes in a row mostly share their action, and often their subject.
    let mut previous = [None; 3];
    let mut is_new = [false; 3 * STRIDE];
    let ends = lookups.iter().flatten().flat_map(|it| &it.ends).enumerate();
    let new_names = ends.filter_map(|(nth, end)| {
        is_new[nth] = std::mem::replace(&mut previous[nth % 3], end.name()) != end.name();
        end.name().filter(|_| is_new[nth])
    });
    let mut ids = view.ids(new_names).into_iter();
    let mut found = [None; 3];
    for (nth, end) in lookups.iter_mut().flatten().flat_map(|it| &mut it.ends).enumerate() {
        if end.name().is_none() {
            continue;
        }
        if is_new[nth] {
            found[nth % 3] = ids.next().expect("each new name has been looked up");
        }
        if let Some(id) = found[nth % 3] {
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

//! Ways of reading the index that every part of the ledger needs.

use inforce_api::{HeldGrant, Name, time};
use inforce_index::{Edge, Id, Relation, Space, View};

use crate::Op;
use crate::request::Triple;

/// At full size nearly every lookup misses the CPU's caches, so lookups are prefetched this many at
/// a time, and wait for memory together.
pub(crate) const STRIDE: usize = 32;

/// `items`, with the records that they lead to fetched a stride at a time.
pub(crate) fn prefetched<T>(
    view: View<'_>,
    mut items: impl Iterator<Item = T>,
    record: impl Fn(&T) -> (Space, Id),
) -> impl Iterator<Item = T> {
    let strides = std::iter::from_fn(move || {
        let stride: Vec<_> = items.by_ref().take(STRIDE).collect();
        if stride.len() > 1 {
            view.prefetch_ids(stride.iter().map(&record));
        }
        (!stride.is_empty()).then_some(stride)
    });
    strides.flatten()
}

/// Each of `ops` after its index, with the names in them fetched a stride at a time.
pub(crate) fn with_names_at_hand<'o, 'a>(
    view: View<'_>,
    ops: &'o [Op<'a>],
) -> impl Iterator<Item = (u32, &'o Op<'a>)> {
    let fetch = move |ops: &&[Op<'_>]| {
        if ops.len() > 1 {
            view.prefetch_names(ops.iter().flat_map(Op::costly_names));
        }
    };
    (0..).zip(ops.chunks(STRIDE).inspect(fetch).flatten())
}

/// The name of an id that an edge mentions.
pub(crate) fn name_of(view: View<'_>, space: Space, id: Id) -> String {
    view.name(space, id).expect("a name lasts as long as an edge mentions it")
}

/// The same, as the API has it.
pub(crate) fn checked_name(view: View<'_>, space: Space, id: Id) -> Name {
    Name::new(name_of(view, space, id)).expect("names are validated before the log")
}

/// A grant that `view` has, by its names.
pub(crate) fn held_grant(view: View<'_>, grant: Edge) -> HeldGrant {
    HeldGrant {
        subject: checked_name(view, Space::Subject, grant.from),
        action: checked_name(view, Space::Action, grant.action),
        resource: checked_name(view, Space::Resource, grant.to),
        expires_at: view.expiry(grant).map(time),
    }
}

/// The edge that this grant would be, if the state knows all its names.
pub(crate) fn edge_of(view: View<'_>, grant: Triple<'_>) -> Option<Edge> {
    Some(Edge::grant(
        view.id(Space::Subject, grant.subject)?,
        view.id(Space::Action, grant.action)?,
        view.id(Space::Resource, grant.resource)?,
    ))
}

/// A tuple's edge as it leaves the user.
pub(crate) fn from_user(edge: Edge) -> Edge {
    edge.reversed().filter(|_| edge.relation == Relation::Usersets).unwrap_or(edge)
}

/// The tuples and tombstones whose user is `subject` or one of its usersets, at their homes.
pub(crate) fn tuples_of<'a>(
    subject: Id,
    view: View<'a>,
    reverse: View<'a>,
) -> impl Iterator<Item = Edge> {
    let shares = reverse.edges(Relation::Shares, subject).map(Edge::at_home);
    view.edges(Relation::Objects, subject).chain(shares)
}

/// Takes `cost` out of what is `left`, and says whether that was enough. If not, nothing is left.
pub(crate) fn spend(left: &mut usize, cost: usize) -> bool {
    let is_enough = cost <= *left;
    *left = left.saturating_sub(cost);
    is_enough
}

//! Limits the actions that a request may leave one subject holding on one resource.
//!
//! A check asks of each such action whether it is a role that includes the one in question. So
//! whoever may grant without limit decides how long other people's checks take. Likewise, a check
//! visits each userset and link of an object.

use foldhash::{HashMap, HashSet};
use inforce_index::{Edge, Id, Relation, Space};

use crate::reads::edge_of;
use crate::stores::Mirror;
use crate::{Ledger, Op, Triple};

/// Whoever needs more needs a role.
const MAX_ACTIONS_HELD: usize = 64;

/// Following so many takes a check some tens of microseconds.
const MAX_FOLLOWED: usize = 128;

/// Why new grants or tuples are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain them")]
pub enum Crowded {
    #[error("this would give a subject more than {MAX_ACTIONS_HELD} actions on one resource")]
    Actions,
    #[error("this would give an object more than {MAX_FOLLOWED} usersets or links of one kind")]
    Tuples,
}

impl Ledger {
    /// Refuses `changes` if they add to a crowd of actions or of tuples.
    pub fn check_crowding(&self, changes: &[Op<'_>]) -> Result<(), Crowded> {
        self.check_actions(changes).and_then(|()| self.check_followed(changes))
    }

    /// Holds each object to the limit, if `changes` add to the tuples that checks follow from it.
    fn check_followed(&self, changes: &[Op<'_>]) -> Result<(), Crowded> {
        let view = self.index.view().ignoring_removals();
        let mut seen = HashSet::default();
        let mut gains = HashMap::<_, isize>::default();
        let id = |name: &str| view.id(Space::Subject, name);
        for change in changes.iter().rev() {
            let Some(key) = change.tuple() else { continue };
            let Some(home) = self.stores.home(view, key) else { continue };
            let (relation, object) = match home.relation {
                Relation::Usersets => (Relation::Usersets, &home.ends[0]),
                _ if self.stores.labels[&home.label.0].mirror == Mirror::None => continue,
                _ => (Relation::Links, &home.ends[1]),
            };
            if seen.insert((home.label, key.user, key.object)) {
                let before = home.edge(id).is_some_and(|edge| view.contains(edge));
                let after = matches!(change, Op::WriteTuple { .. });
                *gains.entry((relation, id(object), home.label, key.object)).or_default() +=
                    isize::from(after) - isize::from(before);
            }
        }
        let is_crowded = |((relation, object, label, _), gain): ((_, Option<Id>, _, _), isize)| {
            let held =
                object.into_iter().flat_map(|it| view.run_from(Edge::link(relation, it, label)));
            let held = held.take(MAX_FOLLOWED);
            gain > 0 && held.count() + gain as usize > MAX_FOLLOWED
        };
        if any_of_all(gains, is_crowded) { Err(Crowded::Tuples) } else { Ok(()) }
    }

    /// Holds each subject and resource to the limit, if `changes` add to the actions between them.
    fn check_actions(&self, changes: &[Op<'_>]) -> Result<(), Crowded> {
        if !changes.iter().any(|change| matches!(change, Op::Grant { .. })) {
            return Ok(());
        }
        let view = self.index.view().ignoring_removals();
        let mut seen = HashSet::default();
        let mut gains = HashMap::<_, isize>::default();
        // The last change to a grant wins.
        for change in changes.iter().rev() {
            let (Op::Grant { grant, .. } | Op::Revoke { grant }) = *change else { continue };
            let Triple { subject, action, resource } = grant;
            if seen.insert((subject, action, resource)) {
                let before = edge_of(view, grant).is_some_and(|edge| view.contains(edge));
                let after = matches!(change, Op::Grant { .. });
                *gains.entry((subject, resource)).or_default() +=
                    isize::from(after) - isize::from(before);
            }
        }
        let held = |subject, resource| {
            let ids = view.id(Space::Subject, subject).zip(view.id(Space::Resource, resource));
            ids.map_or(0, |(subject, resource)| {
                view.run_from(Edge::grant(subject, Id(0), resource)).take(MAX_ACTIONS_HELD).count()
            })
        };
        let is_crowded = |((subject, resource), gain): (_, isize)| {
            gain > 0 && held(subject, resource) + gain as usize > MAX_ACTIONS_HELD
        };
        if any_of_all(gains, is_crowded) { Err(Crowded::Actions) } else { Ok(()) }
    }
}

/// Tries them all, so that the fuel which that takes does not depend on the order of a hash table.
fn any_of_all<T>(items: impl IntoIterator<Item = T>, test: impl Fn(T) -> bool) -> bool {
    items.into_iter().fold(false, |any, it| test(it) | any)
}

//! Limits the actions that a request may leave one subject holding on one resource.
//!
//! A check asks of each such action whether it is a role that includes the one in question. So
//! whoever may grant without limit decides how long other people's checks take.

use foldhash::{HashMap, HashSet};
use inforce_index::{Edge, Id, Space};

use crate::ledger::edge_of;
use crate::{Ledger, Op, Triple};

/// Whoever needs more needs a role.
const MAX_ACTIONS_HELD: usize = 64;

/// Why new grants are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this would give a subject more than {MAX_ACTIONS_HELD} actions on one resource")]
pub struct TooManyActions;

impl Ledger {
    /// Holds each subject and resource to the limit, if `changes` add to the actions between them.
    pub fn check_crowding(&self, changes: &[Op<'_>]) -> Result<(), TooManyActions> {
        if !changes.iter().any(|change| matches!(change, Op::Grant { .. })) {
            return Ok(());
        }
        let view = self.index.view();
        let (mut seen, mut gains) = (HashSet::default(), HashMap::<_, isize>::default());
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
                let grants = view.edges_from(Edge::grant(subject, Id(0), resource));
                grants.take_while(|it| it.to == resource).take(MAX_ACTIONS_HELD).count()
            })
        };
        let is_crowded = |((subject, resource), gain): (_, isize)| {
            gain > 0 && held(subject, resource) + gain as usize > MAX_ACTIONS_HELD
        };
        if gains.into_iter().any(is_crowded) { Err(TooManyActions) } else { Ok(()) }
    }
}

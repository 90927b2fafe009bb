//! What a removal claims of the spellings that it does not use.
//!
//! To a grant or a membership, `ana` and `user:ana` are two names. To an administrator, and in every
//! list, they are one person. So a removal under one is verified only if it also holds under the other.

use inforce_index::{Edge, Id, Space};
use inforce_model::spellings;

use super::claims::Intent;
use super::overlay::Overlay;
use crate::Op;
use crate::suspensions::covered;

pub(super) fn respelled(state: &Overlay<'_>, op: &Op<'_>) -> Vec<Intent> {
    let outside = |space, below, above| {
        let pairs = other_pairs(state, (space, below), (space, above)).into_iter();
        pairs.map(|[below, above]| Intent::Outside { space, below, above }).collect()
    };
    let uncovered = |name| {
        let other = spellings(name).nth(1).filter(|other| covered(name).all(|it| it != *other))?;
        state.known(Space::Subject, &other)
    };
    match *op {
        Op::Revoke { grant } => {
            let pairs = other_pairs(
                state,
                (Space::Subject, grant.subject),
                (Space::Resource, grant.resource),
            );
            let revoke = |[subject, resource]: [Id; 2]| {
                let action = state.known(Space::Action, grant.action)?;
                Some(Intent::Revoke(Edge::grant(subject, action, resource)))
            };
            pairs.into_iter().filter_map(revoke).collect()
        }
        Op::Leave { subject, group } => outside(Space::Subject, subject, group),
        Op::UnsetParent { resource, parent } => outside(Space::Resource, resource, parent),
        Op::RevokeAll { subject } => Vec::from_iter(uncovered(subject).map(Intent::HoldsNothing)),
        Op::Suspend { subject } => {
            let intents = |it| [Intent::HoldsNothing(it), Intent::AdmitsNobody(it)];
            uncovered(subject).into_iter().flat_map(intents).collect()
        }
        _ => Vec::new(),
    }
}

/// The ids of the 2 names in each combination of spellings but the given one, if the state has both.
fn other_pairs(state: &Overlay<'_>, first: (Space, &str), second: (Space, &str)) -> Vec<[Id; 2]> {
    let other = |(space, name)| state.known(space, &spellings(name).nth(1)?);
    let others = [first, second].map(other);
    if others == [None; 2] {
        return Vec::new();
    }
    let given = [first, second].map(|(space, name)| state.known(space, name));
    let pairs = [(others[0], given[1]), (given[0], others[1]), (others[0], others[1])];
    pairs.into_iter().filter_map(|(first, second)| Some([first?, second?])).collect()
}

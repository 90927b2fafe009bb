//! What a removal claims of the spellings that it does not use.
//!
//! To a grant or a membership, `ana` and `user:ana` are two names. To an administrator, and in every
//! list, they are one person. So a removal under one is verified only if it also holds under the other.
//! The same goes for every spelling of a provider's user.

use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Object, WILDCARD, counterparts, known_spellings};

use super::claims::Intent;
use super::overlay::Overlay;
use super::people::loser;
use crate::Op;
use crate::case::people::is_person;
use crate::suspensions::{also_covered, covered};

/// The other cases of one person's name under which a removal is followed. Beyond those it is unchecked.
pub(super) const MAX_CASES: usize = 8;

pub(super) fn respelled(state: &Overlay<'_>, op: &Op<'_>) -> Vec<Intent> {
    let name = loser(op).filter(|_| !matches!(op, Op::Suspend { .. }));
    let cases = name.map(|it| other_cases(state, it)).unwrap_or_default();
    if cases.len() > MAX_CASES {
        return vec![Intent::Unknowable];
    }
    let outside = |space, below, above| {
        let pairs = other_pairs(state, (space, below), &cases, (space, above)).into_iter();
        pairs.map(|[below, above]| Intent::Outside { space, below, above }).collect()
    };
    let uncovered = |name| {
        let others = counterparts(name).into_iter();
        let others = others.filter(move |other| covered(name).all(|it| it != *other));
        others.filter_map(|it| state.known(Space::Subject, &it))
    };
    match *op {
        Op::Revoke { grant } => {
            let pairs = other_pairs(
                state,
                (Space::Subject, grant.subject),
                &cases,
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
        Op::RevokeAll { subject } => {
            let mut intents = Vec::from_iter(uncovered(subject).map(Intent::HoldsNothing));
            intents.extend(cases.into_iter().map(Intent::HoldsNothing));
            intents.extend(past_wildcards(state, subject));
            intents
        }
        Op::Suspend { subject } => {
            let intents = |it| [Intent::HoldsNothing(it), Intent::AdmitsNobody(it)];
            // A suspension reaches every spelling of a person.
            let open = past_wildcards(state, subject).filter(|_| !is_person(state.before, subject));
            uncovered(subject).flat_map(intents).chain(open).collect()
        }
        Op::DeleteTuple { tuple, .. } if !cases.is_empty() => {
            let home = state.stores.home(state.before, tuple);
            let edge = home.and_then(|it| it.edge(|name| state.known(Space::Subject, name)));
            let Some(edge) = edge.filter(|it| it.relation == Relation::Objects) else {
                return Vec::new();
            };
            let removal = |from| Intent::Tuple { tuple: Edge { from, ..edge }, is_written: false };
            cases.into_iter().map(removal).collect()
        }
        _ => Vec::new(),
    }
}

/// A lock-out of a typed name that no tuple can spell, such as a guest's, does not cover the user
/// whom checks know by it. So a wildcard may still let her in.
fn past_wildcards(state: &Overlay<'_>, name: &str) -> Option<Intent> {
    let id =
        name.strip_prefix("user:").filter(|&id| id != WILDCARD && also_covered(name).is_none())?;
    state.known(Space::Subject, WILDCARD)?;
    let user = state.known(Space::Subject, &Object { kind: "user", id }.subject());
    Some(user.map_or(Intent::Unknowable, Intent::NoWildcard))
}

/// Some other spellings of the person `name`, but for the one that only adds or drops the type.
fn other_cases(state: &Overlay<'_>, name: &str) -> Vec<Id> {
    let id = |name: &str| state.known(Space::Subject, name);
    let own = also_covered(name).and_then(|it| id(&it)).or_else(|| id(name));
    let others = own.into_iter().flat_map(|it| state.other_spellings(it));
    let others = others.filter(|&other| known_spellings(name).all(|it| id(&it) != Some(other)));
    others.take(MAX_CASES + 1).collect()
}

/// The ids of the 2 names in each combination of spellings but the given one, if the state has both.
/// The first has other `cases` too.
fn other_pairs(
    state: &Overlay<'_>,
    first: (Space, &str),
    cases: &[Id],
    second: (Space, &str),
) -> Vec<[Id; 2]> {
    let [mut firsts, seconds] = [first, second].map(|(space, name)| {
        let others = counterparts(name).into_iter();
        Vec::from_iter(others.filter_map(|it| state.known(space, &it)))
    });
    if firsts.is_empty() && seconds.is_empty() && cases.is_empty() {
        return Vec::new();
    }
    firsts.extend(cases);
    let given = [first, second].map(|(space, name)| state.known(space, name));
    let seconds = || given[1].iter().chain(&seconds);
    let pairs = firsts.iter().chain(&given[0]).flat_map(|&one| seconds().map(move |&it| [one, it]));
    pairs.filter(|pair| pair.map(Some) != given).collect()
}

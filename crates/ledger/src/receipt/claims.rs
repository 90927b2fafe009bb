//! What each change claims to achieve. A change is `unchecked` until all its claims are settled.

use inforce_index::{Edge, Id, Relation, Space};

use super::overlay::Overlay;
use super::spellings::respelled;
use crate::Op;
use crate::batch::{Preview, Step};
use crate::bearing::Bearing;
use crate::reads::{prefetched, with_names_at_hand};

pub(super) struct Claim {
    pub(super) change: u32,
    pub(super) intent: Intent,
    /// Whether it is a removal or a lock-out, and so counts towards the verdict.
    pub(super) restricts: bool,
}

/// What is left to find out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Intent {
    /// Nothing: a search has followed the claim to its end, and reported what it found.
    Settled,
    /// No search can tell, so the claim stays open.
    Unknowable,
    /// The subject may no longer do this.
    Revoke(Edge),
    /// Nor any action that the role includes, nor on any resource under that one.
    RevokeParts(Edge),
    /// The subject can no longer use the grants that `source` gave: a group, or the subject itself.
    Leave { subject: Id, source: Id },
    /// The grants on `parent` no longer reach the resource.
    Detach { resource: Id, parent: Id },
    /// No suspension overrides the access that the subject was given.
    Admit(Id),
    /// This suspension locks out everybody under its subject.
    Suspend(Edge),
    /// Nobody keeps access through this locked-out user, as her delegate would.
    NoDelegates(Id),
    /// The relations that read this tuple, which is at its home, move as writing or removing it suggests.
    Tuple { tuple: Edge, is_written: bool },
    /// The user lacks the relation, although the store has no such kind of tuple to delete.
    NoSuchTuple,
    /// No wildcard gives the offboarded subject anything.
    NoWildcard(Id),
    /// The typed spelling of a name that is locked out or offboarded can use no grant.
    HoldsNothing(Id),
    /// Nobody is let in as a member of the typed spelling of a suspended name.
    AdmitsNobody(Id),
    /// What was taken out of a group or a parent is not in it under their other spellings.
    Outside { space: Space, below: Id, above: Id },
}

/// The claims of `ops`, in order, from the steps that their batch took.
pub(super) fn claims(
    state: &Overlay<'_>,
    batch: &Preview<'_>,
    ops: &[Op<'_>],
    unix_ms: u64,
) -> Vec<Claim> {
    let claim = |change: u32, intent| {
        let bearing = ops[change as usize].bearing(unix_ms);
        Claim { change, intent, restricts: restricts(state, bearing, intent) }
    };
    let mut claims = Vec::with_capacity(ops.len());
    let mut asked = &batch.asked[..];
    for (change, op) in with_names_at_hand(state.before, ops) {
        let steps;
        (steps, asked) = asked.split_at(asked.iter().take_while(|it| it.change == change).count());
        let intents = steps.iter().filter_map(|step| intent(state, op, step));
        claims.extend(intents.map(|intent| claim(change, intent)));
        if steps.is_empty() && matches!(op, Op::DeleteTuple { .. }) {
            claims.push(claim(change, Intent::NoSuchTuple));
        }
        // A block whose time has passed keeps nobody out.
        if let Op::WriteTuple { tuple, expires_unix_ms: Some(_), tombstone: false, .. } = *op
            && steps.last().is_some_and(|it| it.outcome.is_none())
            && state.is_block(tuple)
        {
            claims.push(claim(change, Intent::Unknowable));
        }
        claims.extend(respelled(state, op).into_iter().map(|it| claim(change, it)));
    }
    for &(change, subject) in &batch.offboarded {
        claims.push(claim(change, Intent::Leave { subject, source: subject }));
        if !state.stores.by_id.is_empty() {
            claims.push(claim(change, Intent::NoWildcard(subject)));
        }
    }
    claims.sort_by_key(|claim| claim.change);
    claims
}

/// What one step of `op` claims, unless it names nobody and takes nothing away.
fn intent(state: &Overlay<'_>, op: &Op<'_>, &Step { edge, outcome, .. }: &Step) -> Option<Intent> {
    let adds = outcome.is_some();
    Some(match (edge.relation, adds) {
        // One claim stands for all that the subject held.
        (Relation::Grants | Relation::Groups, _) if matches!(op, Op::RevokeAll { .. }) => {
            return None;
        }
        // The sender has to learn that the subject stays locked out, and now by its own name.
        (Relation::Suspended, true) if matches!(op, Op::RevokeAll { .. }) => {
            Intent::Admit(edge.from)
        }
        (Relation::Grants | Relation::Groups, true) | (Relation::Suspended, false) => {
            Intent::Admit(edge.from)
        }
        (Relation::Grants, false) => Intent::Revoke(edge),
        (Relation::Groups, false) => Intent::Leave { subject: edge.from, source: edge.to },
        (Relation::Suspended, true) => Intent::Suspend(edge),
        (Relation::Parents, false) => Intent::Detach { resource: edge.from, parent: edge.to },
        (Relation::Parents | Relation::Roles, true) => return None,
        // A role is emptied before it is filled, so only an action that it had and lacks is dropped.
        (Relation::Roles, false) if state.contains(edge) || !state.before.contains(edge) => {
            return None;
        }
        // Who leaves an offboarded group without having joined it may be in it through another.
        (Relation::Tombstones, true) if state.contains(edge) || matches!(op, Op::Leave { .. }) => {
            Intent::Tuple { tuple: state.stores.tuple_of(edge), is_written: false }
        }
        // The step on its tuple makes the claim.
        (Relation::Tombstones, _) => return None,
        (_, true) if matches!(op, Op::WriteTuple { tombstone: true, .. }) => return None,
        (Relation::Objects | Relation::Usersets, _) => {
            Intent::Tuple { tuple: edge, is_written: adds }
        }
        _ => Intent::Unknowable,
    })
}

/// A claim counts towards the verdict unless its change, or this step of it, provably only gives.
fn restricts(state: &Overlay<'_>, bearing: Bearing<'_>, intent: Intent) -> bool {
    match (bearing, intent) {
        (Bearing::Gives, _) | (_, Intent::Admit(_)) => false,
        (_, Intent::Tuple { tuple, is_written: true }) => {
            state.stores.labels[&tuple.to.0].is_block()
        }
        _ => true,
    }
}

/// The claims that are `wanted`, until the steps are used up. Their records are fetched a stride at
/// a time.
pub(super) fn select<'c>(
    state: &Overlay<'_>,
    claims: &'c mut [Claim],
    wanted: impl Fn(Intent) -> bool,
) -> impl Iterator<Item = &'c mut Claim> {
    let claims = claims.iter_mut().filter(move |claim| wanted(claim.intent));
    let claims = prefetched(state.before, claims, |claim| match claim.intent {
        Intent::Revoke(Edge { from: subject, .. })
        | Intent::Leave { subject, .. }
        | Intent::Admit(subject)
        | Intent::Suspend(Edge { from: subject, .. }) => (Space::Subject, subject),
        _ => (Space::Subject, Id(0)),
    });
    prefetched(state.before, claims, |claim| match claim.intent {
        Intent::Revoke(grant) => (Space::Resource, grant.to),
        _ => (Space::Resource, Id(0)),
    })
    .take_while(|_| !state.is_exhausted())
}

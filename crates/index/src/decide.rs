//! What the edges mean.
//!
//! A subject may do an action on a resource if it, or a group that it is in, holds the action, or
//! a role that includes it, on the resource or one of its ancestors; and neither it nor any of its
//! groups is suspended. All three closures are walked to their ends before anything is decided, so
//! whether a walk passes its bound never depends on the order of ids.

use std::fmt;

use arrayvec::ArrayVec;

use crate::edge::Key;
use crate::error::Damaged;
use crate::layout::record::Record;
use crate::layout::state::State;
use crate::{Edge, Id, ReadError, Relation};

/// The most subjects that a check considers: the one asked about, and its groups at every level.
pub const MAX_GROUPS: usize = 1024;
/// The most actions that a check considers: the one asked about, and the roles that include it.
pub const MAX_ROLES: usize = 256;
/// The most resources that a check considers: the one asked about, and its ancestors.
pub const MAX_ANCESTORS: usize = 256;

/// May this subject do this action on this resource?
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question<'a> {
    /// Who asks.
    pub subject: &'a str,
    /// What they want to do.
    pub action: &'a str,
    /// What they want to do it to.
    pub resource: &'a str,
}

/// An answer, and the fact that settled it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Allowed by this grant. Of several, it is one of the nearest holder's.
    Granted(Edge),
    /// Denied, because this subject or group is suspended.
    Suspended(Id),
    /// Denied, because no grant reaches that far.
    NotGranted,
}

/// A walk along this relation passed its bound. That is neither an allow nor a deny.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct WalkTooLong(pub Relation);

impl fmt::Display for WalkTooLong {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let most = bound(self.0) - 1;
        match self.0 {
            Relation::Roles => write!(f, "the action is in more than {most} roles"),
            Relation::Parents => write!(f, "the resource has more than {most} ancestors"),
            _ => write!(f, "the subject is in more than {most} groups"),
        }
    }
}

const fn bound(relation: Relation) -> usize {
    match relation {
        Relation::Roles => MAX_ROLES,
        Relation::Parents => MAX_ANCESTORS,
        _ => MAX_GROUPS,
    }
}

/// The ids that a walk has reached, nearest first. It lives on the stack: checks never allocate.
pub(crate) type Reached = ArrayVec<Id, MAX_GROUPS>;

/// Whether `question` is allowed. A name that the state does not know holds nothing.
#[inline]
pub(crate) fn allows(state: State, question: &Question) -> Result<bool, ReadError> {
    let names = [question.subject, question.action, question.resource].map(str::as_bytes);
    match state.find_each(names)? {
        Some(found) => Ok(matches!(decide(state, found)?, Verdict::Granted(_))),
        None => Ok(false),
    }
}

/// Decides for a subject, an action and a resource, given with their records.
#[inline]
pub(crate) fn decide<'a>(
    state: State<'a>,
    [subject, action, resource]: [(Id, Record<'a>); 3],
) -> Result<Verdict, ReadError> {
    let (mut roles, mut ancestors, mut groups) = (Reached::new(), Reached::new(), Reached::new());
    walk(state, Relation::Roles, action, &mut roles, |_, _| Ok(()))?;
    walk(state, Relation::Parents, resource, &mut ancestors, |_, _| Ok(()))?;
    roles.sort_unstable();

    let mut verdict = Verdict::NotGranted;
    walk(state, Relation::Groups, subject, &mut groups, |holder, record| {
        if matches!(verdict, Verdict::Suspended(_)) {
            return Ok(());
        }
        if record.set(Relation::Suspended)?.is_some() {
            verdict = Verdict::Suspended(holder);
        } else if verdict == Verdict::NotGranted
            && let Some(key) = matching_grant(state, record, &roles, &ancestors)?
        {
            verdict = Verdict::Granted(Edge::with_key(Relation::Grants, holder, key));
        }
        Ok(())
    })?;
    Ok(verdict)
}

/// Visits `start` and all that it leads to along `relation`, breadth first and once each.
#[inline]
pub(crate) fn walk<'a>(
    state: State<'a>,
    relation: Relation,
    start: (Id, Record<'a>),
    reached: &mut Reached,
    mut visit: impl FnMut(Id, Record<'a>) -> Result<(), Damaged>,
) -> Result<(), ReadError> {
    let (mut id, mut record) = start;
    reached.push(id);
    for visited in 1.. {
        visit(id, record)?;
        if let Some(mut keys) = state.keys(record, relation, Key::FIRST)? {
            while let Some(key) = keys.next()? {
                if reached.contains(&key.to()) {
                    continue;
                }
                if reached.len() == bound(relation) {
                    return Err(WalkTooLong(relation).into());
                }
                reached.push(key.to());
            }
        }
        let Some(&next) = reached.get(visited) else { break };
        // Whatever an edge leads to has a record. Skipping a lost one could skip a suspension.
        (id, record) = (next, state.record(relation.space(), next)?.ok_or(Damaged)?);
    }
    Ok(())
}

/// A grant in `holder`'s record of one of `roles`, which are sorted, on one of `resources`.
#[inline]
fn matching_grant(
    state: State,
    holder: Record,
    roles: &[Id],
    resources: &[Id],
) -> Result<Option<Key>, Damaged> {
    let (lowest, highest) = (roles[0], roles[roles.len() - 1]);
    for &resource in resources {
        let first = Key::new(resource, lowest);
        let Some(mut grants) = state.keys(holder, Relation::Grants, first)? else { break };
        while let Some(key) = grants.next()?.filter(|&key| key <= Key::new(resource, highest)) {
            if key.to() == resource && roles.binary_search(&key.action()).is_ok() {
                return Ok(Some(key));
            }
        }
    }
    Ok(None)
}

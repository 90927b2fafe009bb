//! Evaluates a check: what the edges of the graph allow.
//!
//! A subject may do an action on a resource if it, or a group that it is in, holds the action, or
//! a role that includes it, on the resource or one of its ancestors; and neither it nor any of its
//! groups is suspended, under any [spelling](people). No walk has a bound, so every question has an
//! answer.

use inforce_model::Tuple;

use crate::edge::{IdLimits, Key};
use crate::error::Damaged;
use crate::layout::record::Record;
use crate::layout::state::State;
use crate::relate::{self, Scope, Stop, Stored, Unanswerable, Work};
use crate::walk::{Reached, Walk, visit_all};
use crate::{Edge, Id, Relation, Space, View, people};

/// The units of work after which a call evaluates no further model: enough for about 100
/// checks that each follow 5,000 usersets.
const MAX_SPENT: usize = 400_000;

/// May this subject do this action on this resource?
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question<'a> {
    /// Who asks.
    pub subject: &'a str,
    /// What they want to do.
    pub action: &'a str,
    /// What they want to do it to.
    pub resource: &'a str,
    /// With a scope, a model answers, and the three names are a user, a relation and an object.
    pub scope: Option<Scope<'a>>,
}

impl<'a> Question<'a> {
    /// A question about grants.
    #[inline]
    pub const fn new(subject: &'a str, action: &'a str, resource: &'a str) -> Self {
        Self { subject, action, resource, scope: None }
    }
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

/// Whether `question` is allowed. A name that the state does not know holds nothing.
/// `spent` is the work of the models and the conditions in the same call.
#[inline]
pub(crate) fn allows<'a>(
    state: State,
    question: &Question<'a>,
    work: &mut Work<'a>,
) -> Result<bool, Stop> {
    if let Some(scope) = question.scope {
        return relates(state, scope, question, work);
    }
    let names = [question.subject, question.action, question.resource].map(str::as_bytes);
    match state.find_each(names)? {
        Some(found) => Ok(matches!(decide(state, found)?, Verdict::Granted(_))),
        // A copy without grants has no resources, so it never gets further.
        None if state.withholds(Edge::GRANTS_WITHHELD)? => Err(Unanswerable::OutOfScope.into()),
        None => Ok(false),
    }
}

/// Apart, so that a check of grants does not pay for its stack.
#[inline(never)]
fn relates<'a>(
    state: State,
    scope: Scope<'a>,
    question: &Question,
    work: &mut Work<'a>,
) -> Result<bool, Stop> {
    if work.spent > MAX_SPENT {
        return Err(Unanswerable::TooComplex.into());
    }
    if let Some(parents) = scope.parents() {
        work.spent += parents.len();
        return allows_under(state, question, parents);
    }
    let tuple = Tuple::parse(question.subject, question.action, question.resource);
    let tuple = tuple.or_else(|_| parse_known(state, question))?;
    let is_allowed = if state.has_departures() {
        let view = View::new(state, IdLimits::default(), true);
        relate::check_and_count(&view, scope, tuple, &mut (), work)?
    } else {
        relate::check_and_count(&state, scope, tuple, &mut (), work)?
    };
    if is_allowed && state.may_hide(tuple.user.object)? {
        return Err(Unanswerable::OutOfScope.into());
    }
    Ok(is_allowed)
}

/// Whether a question about grants is allowed, if its resource also has these `parents`.
#[inline(never)]
fn allows_under(state: State, question: &Question, parents: &[String]) -> Result<bool, Stop> {
    for resource in [question.resource].into_iter().chain(parents.iter().map(String::as_str)) {
        if allows(
            state,
            &Question::new(question.subject, question.action, resource),
            &mut Work::default(),
        )? {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cold]
fn parse_known<'a>(state: State, question: &Question<'a>) -> Result<Tuple<'a>, Unanswerable> {
    // If the region is damaged, the check finds that when it looks the name up again.
    let is_known = |name: &str| !matches!(state.find(Space::Subject, name.as_bytes()), Ok(None));
    Ok(Tuple::parse_known([question.subject, question.action, question.resource], &is_known)?)
}

/// Decides for a subject, an action and a resource, given with their records.
#[inline]
pub(crate) fn decide<'a>(
    state: State<'a>,
    [subject, action, resource]: [(Id, Record<'a>); 3],
) -> Result<Verdict, Damaged> {
    let mut ancestors = Reached::new();
    let mut roles = Reached::new();
    let mut groups = Reached::new();
    visit_all(state, Relation::Parents, resource, &mut ancestors, |_, _| Ok(()))?;
    let ancestors = ancestors.ids();
    ancestors.sort_unstable();
    let mut roles = Roles::of(state, action, &mut roles)?;

    let mut verdict = Verdict::NotGranted;
    // A grant does not end the walk, since a farther group may be suspended.
    visit_all(state, Relation::Groups, subject, &mut groups, |holder, record| {
        if matches!(verdict, Verdict::Suspended(_)) {
            return Ok(());
        }
        if state.seek(record, Relation::Suspended, Key::FIRST)?.is_some() {
            verdict = Verdict::Suspended(holder);
        } else if verdict == Verdict::NotGranted
            && let Some(key) = matching_grant(state, record, &mut roles, ancestors)?
        {
            verdict = Verdict::Granted(Edge::with_key(Relation::Grants, holder, key));
        }
        Ok(())
    })?;
    if matches!(verdict, Verdict::Granted(_)) && subject.1.set(Relation::Person)?.is_some() {
        return Ok(
            suspension_of_another_spelling(state, subject)?.map_or(verdict, Verdict::Suspended)
        );
    }
    Ok(verdict)
}

/// Apart, so that a name with one spelling does not pay for its stack.
#[inline(never)]
fn suspension_of_another_spelling<'a>(
    state: State<'a>,
    (id, record): (Id, Record<'a>),
) -> Result<Option<Id>, Damaged> {
    relate::suspension(&state, None, &people::others_of(&state, (id, Stored(record)))?)
}

/// A grant in `holder`'s record of one of `roles` on one of `resources`, which are sorted.
///
/// The grants skip ahead in the other two lists and those in the grants, so the shorter side sets
/// the cost.
#[inline]
fn matching_grant(
    state: State,
    holder: Record,
    roles: &mut Roles,
    mut resources: &[Id],
) -> Result<Option<Key>, Damaged> {
    let mut lowest = Id(0);
    while let Some(&resource) = resources.first() {
        let Some(role) = roles.candidate_from(lowest) else {
            resources = &resources[1..];
            lowest = Id(0);
            continue;
        };
        let first = Key::new(resource, role);
        let Some(key) = state.seek(holder, Relation::Grants, first)? else { break };
        if key < first {
            // Keys rise, so the search cannot loop.
            return Err(Damaged);
        } else if key.to() > resource {
            let passed = resources.partition_point(|&it| it < key.to());
            resources = &resources[passed..];
            lowest = Id(0);
        } else if roles.contain(key.action())? {
            return Ok(Some(key));
        } else {
            lowest = Id(key.action().0 + 1);
        }
    }
    Ok(None)
}

/// An action and the roles that include it. Thousands may, so they are found only as needed.
struct Roles<'a, 'r> {
    state: State<'a>,
    action: Id,
    upward: Walk<'a, 'r>,
    /// Whether the walk has ended, and what it reached is sorted.
    complete: bool,
}

impl<'a, 'r> Roles<'a, 'r> {
    #[inline]
    fn of(
        state: State<'a>,
        (action, record): (Id, Record<'a>),
        reached: &'r mut Reached,
    ) -> Result<Self, Damaged> {
        let complete = record.set(Relation::Roles)?.is_none();
        let upward = Walk::new(state, Relation::Roles, (action, record), reached)?;
        Ok(Self { state, action, upward, complete })
    }

    /// The first id from `lowest` on that is not known to be none of them.
    #[inline]
    fn candidate_from(&mut self, lowest: Id) -> Option<Id> {
        if !self.complete {
            return Some(lowest);
        }
        let all = self.upward.reached.ids();
        all.get(all.partition_point(|&id| id < lowest)).copied()
    }

    /// Whether `held` is the action, or includes it.
    #[inline]
    fn contain(&mut self, held: Id) -> Result<bool, Damaged> {
        if self.upward.reached.contains(held) {
            return Ok(true);
        }
        match self.upward.next()? {
            Some(role) => Ok(role == held || self.search(held)?),
            None => {
                if !std::mem::replace(&mut self.complete, true) {
                    self.upward.reached.ids().sort_unstable();
                }
                Ok(false)
            }
        }
    }

    /// Walks down from `held` and up from the action by turns. Either walk settles the question,
    /// so the shorter one sets the cost.
    #[inline(never)]
    fn search(&mut self, held: Id) -> Result<bool, Damaged> {
        let state = self.state;
        let mut parts = Reached::new();
        let mut part = state.linked(Space::Action, held)?;
        let mut downward = Walk::new(state, Relation::Actions, (held, part), &mut parts)?;
        let action = Key::new(self.action, Id(0));
        while state.seek(part, Relation::Actions, action)? != Some(action) {
            match (self.upward.next()?, downward.next()?) {
                (Some(role), _) if role == held => break,
                (Some(_), Some(next)) => part = state.linked(Space::Action, next)?,
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}

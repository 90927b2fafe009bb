//! Counts the people whom a request's suspensions lock out, and finds the changes that reach nobody.

use foldhash::HashSet;
use inforce_api::{Receipt, TypedId};
use inforce_index::{Id, Relation, Space};
use inforce_model::known_spellings;

use super::STEPS;
use super::claims::{Claim, Intent, select};
use super::overlay::Overlay;
use super::paths::Paths;
use super::strangers::Evidence;
use crate::safeguards::is_vacated;
use crate::suspensions::covered;
use crate::{Op, also_covered};

/// What each change adds to the search's steps.
const STEPS_PER_CHANGE: usize = 8;

struct Census<'a> {
    state: &'a Overlay<'a>,
    seen: HashSet<Id>,
    people: u32,
    paths: Paths<'a>,
    /// Each [team](is_team) that a walk has met, each member whom another spelling keeps in, and their groups.
    in_doubt: HashSet<Id>,
    /// Those of the last walk on whom others have relations, if any model lets them.
    principals: Option<Vec<Id>>,
}

/// Settles each suspension that was followed down to people, and to nothing but people, and claims that
/// nobody acts through those.
pub(super) fn count_people(
    evidence: &Evidence<'_>,
    claims: &mut Vec<Claim>,
    receipt: &mut Receipt,
) {
    if !claims.iter().any(|it| matches!(it.intent, Intent::Suspend(_))) {
        return;
    }
    let states @ [_, state] = evidence.states;
    states.iter().for_each(|it| it.allow_steps(STEPS + STEPS_PER_CHANGE * claims.len()));
    let mut census = Census {
        state,
        seen: HashSet::default(),
        people: 0,
        paths: Paths::new(state),
        in_doubt: HashSet::default(),
        principals: state
            .stores
            .labels
            .values()
            .any(|it| it.name.starts_with("user#"))
            .then(Vec::new),
    };
    let mut further = Vec::new();
    let mut reached_somebody = HashSet::default();
    for claim in select(state, claims, |it| matches!(it, Intent::Suspend(_))) {
        let Intent::Suspend(suspension) = claim.intent else { continue };
        let subject = suspension.from;
        // If the request has resumed it, one under the subject's other name does not make up for it.
        let is_suspended = state.contains(suspension);
        let has_members = state.edges(Relation::Members, subject).next().is_some();
        let name = state.name(Space::Subject, subject);
        let holds_anything = || {
            state.holds_more_than_blocks(subject)
                || state.other_spellings(subject).any(|it| state.holds_more_than_blocks(it))
        };
        let has_held = || {
            // A typed spelling would count its person twice, and a group that is empty is nobody.
            also_covered(&name).is_none()
                && !name.starts_with("group/")
                && evidence.was_holder(&name)
        };
        let is_person = || {
            (holds_anything() || evidence.is_registered(&name) || has_held())
                && !evidence.is_abandoned(&name)
                && !is_team(state, subject)
        };
        let is_somebody = has_members || is_person();
        let is_complete = match is_suspended && is_somebody {
            true => census.count_under(subject),
            false => !is_team(state, subject),
        };
        if (is_suspended && is_somebody) || state.is_exhausted() {
            reached_somebody.insert(claim.change);
        } else {
            receipt.reached_nobody.push(claim.change);
        }
        if is_complete && !state.is_exhausted() {
            claim.intent = Intent::Settled;
        }
        receipt.people_reached = Some(census.people);
        let principals = census.principals.iter_mut().flat_map(|it| it.drain(..));
        further.extend(principals.map(|it| Claim { intent: Intent::NoDelegates(it), ..*claim }));
    }
    claims.extend(further);
    // One change can suspend several spellings of a name.
    receipt.reached_nobody.retain(|change| !reached_somebody.contains(change));
    receipt.reached_nobody.dedup();
}

/// The subject whom a change takes something from.
pub(super) fn loser<'a>(op: &Op<'a>) -> Option<&'a str> {
    match *op {
        Op::Suspend { subject } | Op::RevokeAll { subject } | Op::Leave { subject, .. } => {
            Some(subject)
        }
        Op::Revoke { grant } => Some(grant.subject),
        Op::DeleteTuple { tuple, .. } => Some(tuple.user),
        _ => None,
    }
}

/// Reports each `revoke_all` of a name that never held anything, and each other removal that found nothing
/// under a renamed user's old name.
pub(super) fn find_nobodies(evidence: &Evidence<'_>, ops: &[Op<'_>], receipt: &mut Receipt) {
    let [before, _] = evidence.states;
    before.allow_steps(STEPS + super::STEPS_PER_CHANGE * ops.len());
    let view = before.before;
    // A tombstone shows that the name was somebody's.
    let is_held =
        |id| view.edges(Relation::Objects, id).next().is_some() || before.holds_anything(id);
    let misses = |&change: &u32| {
        let op = &ops[change as usize];
        let Some(name) = loser(op) else { return false };
        let ids = || covered(name).filter_map(|it| view.id(Space::Subject, &it));
        match op {
            Op::Suspend { .. } => false,
            _ if covered(name).any(|it| evidence.is_registered(&it)) => false,
            Op::RevokeAll { .. } if evidence.was_holder(name) => false,
            Op::RevokeAll { .. } => !ids().any(is_held),
            _ => ids().any(|it| is_vacated(view, it)) && ids().all(|it| !is_held(it)),
        }
    };
    receipt.reached_nobody.extend(receipt.unchanged.iter().copied().filter(misses));
}

impl Census<'_> {
    /// Counts those under `top` who have no members, and says whether the suspension reaches all of them.
    fn count_under(&mut self, top: Id) -> bool {
        let state = self.state;
        let mut unvisited = vec![top];
        while let Some(subject) = unvisited.pop() {
            if !self.seen.insert(subject) {
                continue;
            }
            let waiting = unvisited.len();
            unvisited.extend(state.edges(Relation::Members, subject).map(|edge| edge.to));
            let is_team = is_team(state, subject);
            if !is_team && unvisited.len() == waiting && !state.is_exhausted() {
                self.people += 1;
                if let Some(principals) = &mut self.principals {
                    let spellings = state.other_spellings(subject).chain([subject]);
                    principals.extend(spellings.filter(|&it| state.labels_on(it).next().is_some()));
                }
            }
            // The change's own claims cover the other spelling of its own name.
            if is_team || (subject != top && self.is_spared(subject)) {
                self.doubt(subject);
            }
        }
        !self.in_doubt.contains(&top)
    }

    /// Marks all that is above `subject` too, since no later walk goes below what an earlier one has seen.
    fn doubt(&mut self, subject: Id) {
        let mut unvisited = vec![subject];
        while let Some(subject) = unvisited.pop() {
            if self.in_doubt.insert(subject) {
                unvisited.extend(self.state.edges(Relation::Groups, subject).map(|edge| edge.to));
            }
        }
    }

    /// Whether the typed spelling of a plain `member`, or the reverse, is free and has something to lose.
    fn is_spared(&mut self, member: Id) -> bool {
        let state = self.state;
        let name = state.name(Space::Subject, member);
        let other = known_spellings(&name).nth(1).and_then(|it| state.known(Space::Subject, &it));
        other.is_some_and(|other| {
            (state.holds_more_than_blocks(other)
                || state.edges(Relation::Members, other).next().is_some())
                && self.paths.locking_out(other).is_none()
        })
    }
}

/// Whether tuples give `subject` members that the directory lacks, whom no suspension reaches.
fn is_team(state: &Overlay<'_>, subject: Id) -> bool {
    let follows_directory = |label| {
        state.stores.is_bound(label) && state.edges(Relation::Members, subject).next().is_some()
    };
    let has_own_tuples = |relation| {
        let mut labels = state.labels(relation, subject);
        labels.any(|it| !follows_directory(it) && !state.stores.labels[&it.0].is_dead)
    };
    let is_no_user = |name: String| TypedId::of_subject(&name).is_some_and(|it| it.kind != "user");
    !state.stores.by_id.is_empty()
        && [Relation::Users, Relation::Usersets].into_iter().any(has_own_tuples)
        && is_no_user(state.name(Space::Subject, subject))
}

//! Who is locked out, and whether a request would miss a lock-out or lift one as a side effect.
//!
//! Nothing here changes the state. If a request frees anybody whose suspension stays, it also frees
//! the first subject on their way to that suspension who loses a membership. So only the subjects
//! of `leave` and `revoke_all` need judging, however many members they have.

use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashSet};
use inforce_api::{DEACTIVATED, Safeguard};
use inforce_index::{Edge, Id, Relation, Space, View};
use serde::{Deserialize, Serialize};

use crate::{Ledger, Op};

/// The memberships that judging one request may read, besides [`STEPS_PER_CHANGE`].
const STEPS: usize = 500_000;
const STEPS_PER_CHANGE: usize = 8;

/// What is wrong with a change. The order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hazard {
    /// It would lock out a name that nothing mentions.
    UnknownSubject,
    /// It would end a lock-out as a side effect.
    LiftsLockout,
    /// It might, but there are too many memberships to tell.
    MayLiftLockout,
    /// It would give members to an identity provider's user, who could then lock them out.
    NotAGroup,
}

/// Why a request is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Objection {
    /// What is wrong.
    pub hazard: Hazard,
    /// With which change, counted from 0.
    pub change: u32,
}

impl Ledger {
    /// What speaks against `changes`, if they were applied now. `is_user` knows the identity
    /// provider's users, who exist even while they hold nothing.
    pub fn objection(
        &self,
        changes: &[Op<'_>],
        safeguards: &[Safeguard],
        is_user: impl Fn(&str) -> bool,
    ) -> Option<Objection> {
        let view = self.index.view();
        let adds_to_a_user = |op: &Op<'_>| match *op {
            Op::Join { subject, group } => is_user(group) && !self.is_member(subject, group),
            _ => false,
        };
        let joins = changes.iter().position(adds_to_a_user).map(|it| (Hazard::NotAGroup, it));
        let wanted = |safeguard| safeguards.contains(&safeguard).then_some(());
        let unknown = || {
            wanted(Safeguard::UnknownSubject)?;
            first_unknown(view, changes, &is_user).map(|it| (Hazard::UnknownSubject, it))
        };
        let lifts = || wanted(Safeguard::LiftsLockout).and_then(|()| first_lift(view, changes));
        let (hazard, change) = joins.or_else(unknown).or_else(lifts)?;
        Some(Objection { hazard, change: change as u32 })
    }

    /// Whether an administrator has suspended `subject` or a group above it. A provider's
    /// deactivation does not count. The walk has no bound, so it always has an answer.
    pub fn is_under_suspension(&self, subject: &str) -> bool {
        let view = self.index.view();
        let deactivated = Subject::of(view, DEACTIVATED);
        let groups = |member| Subject::groups(member, view).filter(|&it| it != deactivated);
        let mut steps = usize::MAX;
        let above = Ancestry::of([Subject::of(view, subject)], groups, &mut steps);
        above.is_none_or(|above| above.subjects.iter().any(|it| it.is_suspended(view)))
    }
}

/// The first change that would lock out a name which neither the state nor an earlier change has.
fn first_unknown(view: View<'_>, ops: &[Op<'_>], is_user: impl Fn(&str) -> bool) -> Option<usize> {
    let locks = |op: &Op<'_>| matches!(op, Op::Suspend { .. } | Op::RevokeAll { .. });
    let mut introduced = HashSet::from_iter([DEACTIVATED]);
    ops[..=ops.iter().rposition(locks)?].iter().position(|op| {
        match *op {
            Op::Grant { grant, .. } => introduced.extend([grant.subject]),
            Op::Join { subject, group } => introduced.extend([subject, group]),
            Op::Suspend { subject } | Op::RevokeAll { subject } => {
                let is_known = view.id(Space::Subject, subject).is_some();
                return !(is_known || introduced.contains(subject) || is_user(subject));
            }
            _ => {}
        }
        false
    })
}

/// The first change whose subject is locked out when its turn comes, and is free after the request.
/// A `resume`, and a `leave` of [`DEACTIVATED`], say what they do, so what they free is no side effect.
fn first_lift(view: View<'_>, ops: &[Op<'_>]) -> Option<(Hazard, usize)> {
    let may_lift = |op: &Op<'_>| match *op {
        Op::Leave { group, .. } => group != DEACTIVATED,
        Op::Resume { subject } => subject == DEACTIVATED,
        _ => matches!(op, Op::RevokeAll { .. }),
    };
    let first = ops.iter().position(may_lift)?;
    let draft = Draft::of(view, ops);
    // This one name stands for everyone whom the provider has ever deactivated.
    if draft.deactivated.is_suspended(view) && draft.suspended_since(draft.deactivated).is_none() {
        let resumes = |op: &Op<'_>| *op == Op::Resume { subject: DEACTIVATED };
        return ops.iter().rposition(resumes).map(|change| (Hazard::LiftsLockout, change));
    }
    let mut steps = STEPS + STEPS_PER_CHANGE * ops.len();
    match draft.first_freed(&mut steps) {
        Some(freed) => freed.map(|change| (Hazard::LiftsLockout, change)),
        None => Some((Hazard::MayLiftLockout, first)),
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject<'a> {
    Known(Id),
    New(&'a str),
}

impl<'a> Subject<'a> {
    fn of(view: View<'_>, name: &'a str) -> Self {
        view.id(Space::Subject, name).map_or(Self::New(name), Self::Known)
    }

    fn id(self) -> Option<Id> {
        if let Self::Known(id) = self { Some(id) } else { None }
    }

    fn groups<'v>(self, view: View<'v>) -> impl Iterator<Item = Self> + use<'a, 'v> {
        let edges = self.id().into_iter().flat_map(move |id| view.edges(Relation::Groups, id));
        edges.map(|edge| Self::Known(edge.to))
    }

    fn is_suspended(self, view: View<'_>) -> bool {
        self.id().is_some_and(|id| view.contains(Edge::suspension(id)))
    }
}

/// What a request does to memberships and suspensions. Its times count the changes made so far.
struct Draft<'a> {
    view: View<'a>,
    deactivated: Subject<'a>,
    /// Since when each subject that the request suspends or resumes is suspended, if it ends up so.
    suspensions: HashMap<Subject<'a>, Option<usize>>,
    joined: HashMap<Subject<'a>, Vec<(Subject<'a>, usize)>>,
    /// When a member last left a group or, with no group, all but [`DEACTIVATED`].
    left: HashMap<(Subject<'a>, Option<Subject<'a>>), usize>,
    /// The subject of each change that ends memberships, and that change's index.
    leavers: Vec<(Subject<'a>, usize)>,
}

impl<'a> Draft<'a> {
    fn of(view: View<'a>, ops: &[Op<'a>]) -> Self {
        let named = |name| Subject::of(view, name);
        let (suspensions, joined, left, leavers) = Default::default();
        let deactivated = named(DEACTIVATED);
        let mut draft = Self { view, deactivated, suspensions, joined, left, leavers };
        for (time, op) in (1..).zip(ops) {
            match *op {
                Op::Suspend { subject } => {
                    let since = draft.suspended_since(named(subject));
                    draft.suspensions.insert(named(subject), since.or(Some(time)));
                }
                Op::Resume { subject } => drop(draft.suspensions.insert(named(subject), None)),
                Op::Join { subject, group } => {
                    draft.joined.entry(named(subject)).or_default().push((named(group), time));
                }
                Op::Leave { subject, group } => {
                    draft.leave(named(subject), Some(named(group)), time);
                }
                Op::RevokeAll { subject } => draft.leave(named(subject), None, time),
                _ => {}
            }
        }
        draft
    }

    fn leave(&mut self, member: Subject<'a>, group: Option<Subject<'a>>, time: usize) {
        self.left.insert((member, group), time);
        if group != Some(self.deactivated) {
            self.leavers.push((member, time - 1));
        }
    }

    fn suspended_since(&self, subject: Subject<'a>) -> Option<usize> {
        let before = || subject.is_suspended(self.view).then_some(0);
        self.suspensions.get(&subject).copied().unwrap_or_else(before)
    }

    /// Whether a membership that began at `time` outlasts the request.
    fn lasts(&self, member: Subject<'a>, group: Subject<'a>, time: usize) -> bool {
        let ends = |group| self.left.get(&(member, group)).is_some_and(|&left| left > time);
        !ends(Some(group)) && (group == self.deactivated || !ends(None))
    }

    /// There is no answer if the `steps` run out.
    fn first_freed(&self, steps: &mut usize) -> Option<Option<usize>> {
        let since = |subject| self.suspended_since(subject);
        let old_groups = |member: Subject<'a>| {
            let counts =
                move |&group: &_| group != self.deactivated || self.lasts(member, group, 0);
            member.groups(self.view).filter(counts)
        };
        let leavers = self.leavers.iter().map(|&(subject, _)| subject);
        let before = Ancestry::of(leavers, old_groups, steps)?.locked_since(since);
        let was_locked = |&&(subject, change): &&(Subject<'a>, usize)| {
            before.get(&subject).is_some_and(|&since| since <= change)
        };
        let locked = || self.leavers.iter().filter(was_locked);

        let new_groups = |member: Subject<'a>| {
            let joined = self.joined.get(&member).into_iter().flatten().copied();
            let all = member.groups(self.view).map(|group| (group, 0)).chain(joined);
            all.filter(move |&(group, time)| self.lasts(member, group, time)).map(|it| it.0)
        };
        let after = Ancestry::of(locked().map(|it| it.0), new_groups, steps)?.locked_since(since);
        Some(locked().find(|(subject, _)| !after.contains_key(subject)).map(|it| it.1))
    }
}

/// Some subjects and all the groups above them. Each is visited once, however many lead to it.
struct Ancestry<'a> {
    subjects: Vec<Subject<'a>>,
    /// A group, then a member, by their places in `subjects`.
    memberships: Vec<(u32, u32)>,
}

impl<'a> Ancestry<'a> {
    /// Spends one of the `steps` on each membership, and gives up when they run out.
    fn of<Groups: Iterator<Item = Subject<'a>>>(
        starts: impl IntoIterator<Item = Subject<'a>>,
        groups_of: impl Fn(Subject<'a>) -> Groups,
        steps: &mut usize,
    ) -> Option<Self> {
        let (mut subjects, mut memberships) = (Vec::new(), Vec::new());
        let mut places = HashMap::default();
        let mut place = |subjects: &mut Vec<_>, subject| {
            *places.entry(subject).or_insert_with(|| {
                subjects.push(subject);
                subjects.len() as u32 - 1
            })
        };
        for start in starts {
            place(&mut subjects, start);
        }
        for member in 0.. {
            let Some(&subject) = subjects.get(member as usize) else { break };
            for group in groups_of(subject) {
                *steps = steps.checked_sub(1)?;
                memberships.push((place(&mut subjects, group), member));
            }
        }
        Some(Self { subjects, memberships })
    }

    /// Those who are locked out, each with the time of the earliest suspension that reaches them.
    fn locked_since(
        mut self,
        suspended_since: impl Fn(Subject<'a>) -> Option<usize>,
    ) -> HashMap<Subject<'a>, usize> {
        let dated = |(place, &subject)| Some((suspended_since(subject)?, place));
        let mut suspended: Vec<(_, u32)> = (0..).zip(&self.subjects).filter_map(dated).collect();
        suspended.sort_unstable();
        self.memberships.sort_unstable_by_key(|&(group, _)| group);
        let mut locked = HashMap::default();
        for (since, place) in suspended {
            let mut unvisited = vec![place];
            while let Some(group) = unvisited.pop() {
                if let Entry::Vacant(entry) = locked.entry(self.subjects[group as usize]) {
                    entry.insert(since);
                    let first = self.memberships.partition_point(|it| it.0 < group);
                    let members = self.memberships[first..].iter().take_while(|it| it.0 == group);
                    unvisited.extend(members.map(|it| it.1));
                }
            }
        }
        locked
    }
}

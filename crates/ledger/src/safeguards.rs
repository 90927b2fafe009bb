//! Safeguards: detects a request that would miss a lock-out, or lift one as a side effect.
//!
//! Nothing here changes the state. If a request frees anybody whose suspension stays, it also frees
//! the first subject on their way to that suspension who loses a membership. So only the subjects
//! of `leave` and `revoke_all` need judging, however many members they have.

mod offboarding;

use std::borrow::Cow;

use foldhash::{HashMap, HashSet};
use inforce_api::{DEACTIVATED, Safeguard};
use inforce_index::{Edge, Id, Relation, Space, View};

use self::offboarding::Locks;
pub(crate) use self::offboarding::{Kept, kept_locked_out};
use crate::batch::FreshNames;
use crate::reads::{STRIDE, spend};
use crate::suspensions::{self, covered};
use crate::{Edition, Hazard, Ledger, Op};

/// The memberships that judging one request may read, besides [`STEPS_PER_CHANGE`].
const STEPS: usize = 500_000;
const STEPS_PER_CHANGE: usize = 6;

/// The groups that judging may visit. Each costs far more than a membership of one that it has seen.
const MAX_GROUPS: usize = 100_000;

/// The tuples that a search for a group's blocks may read once it has left the directory's groups.
const STEPS_BEYOND_GROUPS: usize = 10_000;

/// What judging a brief request may read: about a millisecond of work, and more for a longer one.
fn few_steps(ops: &[Op<'_>]) -> usize {
    2_000 + 64 * ops.len()
}

impl Ledger {
    /// Whether `safeguards` have few memberships and tuples to read for `changes`.
    pub fn guards_briefly(&self, changes: &[Op<'_>], safeguards: &[Safeguard]) -> bool {
        let is_searched = |op: &Op<'_>| matches!(op, Op::Leave { .. } | Op::Resume { .. });
        if !safeguards.contains(&Safeguard::LiftsLockout) || !changes.iter().any(is_searched) {
            return true;
        }
        let mut steps = few_steps(changes);
        let draft = Draft::if_brief(self.index.view(), changes);
        if draft.and_then(|draft| Ancestry::of(&draft, steps)).is_none() {
            return false;
        }
        self.first_unblocking(changes, &mut steps);
        steps > 0
    }

    /// The first of `changes` that one of `safeguards` refuses, and why.
    pub(crate) fn first_unsafe(
        &self,
        changes: &[Op<'_>],
        safeguards: &[Safeguard],
        exists: impl Fn(&str) -> bool,
    ) -> Option<(Hazard, usize)> {
        let view = self.index.view();
        let wanted = |safeguard| safeguards.contains(&safeguard).then_some(());
        let unknown = || {
            wanted(Safeguard::UnknownSubject)?;
            Some((Hazard::UnknownSubject, first_unknown(self, changes, exists)?))
        };
        let lifting = || {
            wanted(Safeguard::LiftsLockout)?;
            let mut steps = usize::MAX;
            let unblocking =
                || Some((Hazard::LiftsBlock, self.first_unblocking(changes, &mut steps)?));
            lifts(view, changes).first().copied().or_else(unblocking)
        };
        unknown().or_else(lifting)
    }

    /// Whether any fact mentions a `subject` that is stored. A name outlasts its last fact while a
    /// stage keeps its id, and until the sweep has come to the facts that have ended.
    fn is_in_a_fact(&self, subject: Id) -> bool {
        use Relation::{Grants, Groups, Members, Objects, Shares, Suspended, Users, Usersets};
        let view = self.index.view();
        let has_any = |view: View<'_>, relations: &[Relation]| {
            relations.iter().any(|&it| view.edges(it, subject).next().is_some())
        };
        self.edition() < Edition::Third
            || (self.stage.is_none() && !self.stores.remains.are_left(view))
            || has_any(view, &[Grants, Groups, Suspended, Objects, Usersets])
            || has_any(self.reverse.pin().view(), &[Members, Users, Shares])
    }

    /// The first `leave`, or the unbinding, that deletes a bound tuple through which a block may reach its user.
    fn first_unblocking(&self, ops: &[Op<'_>], steps: &mut usize) -> Option<usize> {
        if let [Op::BindGroups { store, relation: None }] = *ops {
            let store = self.stores.find(store)?;
            let blocks = |id| self.stores.label_in(store, id).can_deny && self.names.has_tuples(id);
            return self.stores.copy_of(store)?.labels.map(Id).into_iter().any(blocks).then_some(0);
        }
        if let [Op::Supply { store, relation, is_supplied: false }] = *ops {
            let labels = self.stores.labels_of(self.stores.find(store)?, relation);
            let mut labels = labels.map(|id| &self.stores.labels[&id]);
            return labels.any(|it| it.is_supplied && it.can_deny).then_some(0);
        }
        let leaves = || ops.iter().any(|op| matches!(op, Op::Leave { .. }));
        let reverse = (self.has_bound_stores() && leaves()).then(|| self.reverse.pin())?;
        let view = self.index.view();
        let mut seen = HashSet::default();
        let id = |name| view.id(Space::Subject, name);
        ops.iter().position(|op| {
            let Op::Leave { subject, group } = *op else { return false };
            let Some((from, to)) = id(subject).zip(id(group)) else { return false };
            let membership = Edge::link(Relation::Groups, from, to);
            let mut tuples = self.stores.bound_tuples(membership, [subject, group]).into_iter();
            tuples.any(|tuple| {
                self.stores.can_deny(tuple)
                    && view.contains(tuple)
                    && self.may_block(reverse.view(), tuple.to, to, &mut seen, steps)
            })
        })
    }

    /// Whether, in a store of `label`, a block names the members of `group`, or of a group or a team
    /// above it. Those that have been `seen` in a store carry none. It says so too if it runs out
    /// of `steps`.
    fn carries_block<'a>(
        &'a self,
        reverse: View<'_>,
        label: Id,
        group: Id,
        seen: &mut HashSet<(&'a str, Id)>,
        steps: &mut usize,
    ) -> bool {
        let own = &self.stores.labels[&label.0];
        let store = own.store.as_str();
        let is_reader =
            |it: &str| it == store || (own.is_shared() && self.stores.sharers.contains(it));
        let mut unvisited = vec![group];
        let mut steps_beyond = None;
        while let Some(group) = unvisited.pop() {
            if !seen.insert((store, group)) {
                continue;
            }
            let links = self.index.view().edges(Relation::Objects, group);
            for tuple in reverse.edges(Relation::Shares, group).chain(links) {
                if !spend(steps, 1) || steps_beyond.as_mut().is_some_and(|it| !spend(it, 1)) {
                    return true;
                }
                let label = &self.stores.labels[&tuple.to.0];
                if label.can_deny && is_reader(&label.store) {
                    if !self.stores.is_bound(tuple.to) {
                        let is_block = label.denies_at_home || label.may_block_rows;
                        if is_block || self.edition() < Edition::Third {
                            return true;
                        }
                        steps_beyond.get_or_insert(STEPS_BEYOND_GROUPS);
                    }
                    unvisited.push(tuple.action);
                }
            }
        }
        false
    }
}

/// The first change that would lock out a name which neither the state nor an earlier change has.
fn first_unknown(ledger: &Ledger, ops: &[Op<'_>], exists: impl Fn(&str) -> bool) -> Option<usize> {
    let view = ledger.index.view();
    let locks = |op: &Op<'_>| matches!(op, Op::Suspend { .. } | Op::RevokeAll { .. });
    let mut introduced = HashSet::from_iter([DEACTIVATED]);
    ops[..=ops.iter().rposition(locks)?].iter().position(|op| {
        match *op {
            Op::Grant { grant, .. } => introduced.extend([grant.subject]),
            Op::Join { subject, group } => introduced.extend([subject, group]),
            Op::Suspend { subject } | Op::RevokeAll { subject } => {
                let is_in_use = |id| !is_vacated(view, id) && ledger.is_in_a_fact(id);
                let is_held = |it: &str| view.id(Space::Subject, it).is_some_and(is_in_use);
                let has_rows = |it: &str| {
                    ledger.taken.rows_of(it, 0).next().is_some()
                        && !view.id(Space::Subject, it).is_some_and(|id| is_vacated(view, id))
                };
                let is_known =
                    |it: &str| is_held(it) || has_rows(it) || introduced.contains(it) || exists(it);
                return !covered(subject).any(|name| is_known(&name));
            }
            _ => {}
        }
        false
    })
}

/// Whether a name holds nothing but a deactivation, as after the identity provider has renamed its
/// user. Locking that name out would miss the person.
pub(crate) fn is_vacated(view: View<'_>, subject: Id) -> bool {
    let deactivated = view.id(Space::Subject, DEACTIVATED);
    let mut groups = view.edges(Relation::Groups, subject);
    groups.next().is_some_and(|it| Some(it.to) == deactivated)
        && groups.next().is_none()
        && [Relation::Grants, Relation::Objects]
            .iter()
            .all(|&it| view.edges(it, subject).next().is_none())
}

/// Each change whose subject is locked out when its turn comes, and is free after the request.
/// A `resume`, and a `leave` of [`DEACTIVATED`], say what they do, so what they free is no side effect.
pub(crate) fn lifts(view: View<'_>, ops: &[Op<'_>]) -> Vec<(Hazard, usize)> {
    let resumes = |op: &Op<'_>| match *op {
        Op::Resume { subject } => covered(subject).any(|name| name == DEACTIVATED),
        _ => false,
    };
    let may_lift = |op: &Op<'_>| match *op {
        Op::Leave { group, .. } => group != DEACTIVATED,
        Op::RevokeAll { .. } => true,
        _ => resumes(op),
    };
    // By itself `revoke_all` keeps up every lock-out, so it is not refused for having many groups.
    let may_open = ops.iter().any(|op| matches!(op, Op::Leave { .. } | Op::Resume { .. }));
    let Some(first) = ops.iter().position(may_lift).filter(|_| may_open) else { return Vec::new() };
    let steps = STEPS + STEPS_PER_CHANGE * ops.len();
    if offboards_from_too_many(view, ops, steps) {
        return vec![(Hazard::MayLiftLockout, first)];
    }
    let draft = Draft::of(view, ops);
    // This one name stands for everyone whom the provider has ever deactivated.
    let deactivated = draft.deactivated;
    if suspensions::is_suspended(view, deactivated) && draft.suspended_since(deactivated).is_none()
    {
        return Vec::from_iter(ops.iter().rposition(resumes).map(|it| (Hazard::LiftsLockout, it)));
    }
    let Some(ancestry) = Ancestry::of(&draft, steps) else {
        return vec![(Hazard::MayLiftLockout, first)];
    };
    let before = ancestry.locked_since(|membership| membership.before);
    let after = ancestry.locked_since(|membership| membership.after);
    let is_freed = |&&(subject, time): &&(Id, Time)| {
        let place = ancestry.places[&subject] as usize;
        before[place].is_some_and(|since| since < time) && after[place].is_none()
    };
    let freed = draft.leavers.iter().filter(is_freed);
    freed.map(|&(_, time)| (Hazard::LiftsLockout, time as usize - 1)).collect()
}

/// Whether an [`Ancestry`] would give up on the offboarded subjects' own groups. A [`Draft`] reads all
/// of those first, which a request that is refused, and so can be repeated, must not make it do.
fn offboards_from_too_many(view: View<'_>, ops: &[Op<'_>], steps: usize) -> bool {
    let names = ops.iter().filter_map(|op| match *op {
        Op::RevokeAll { subject } => Some(covered(subject)),
        _ => None,
    });
    let mut seen = HashSet::default();
    let subjects = names.flatten().filter_map(|name| view.id(Space::Subject, &name));
    let subjects = subjects.filter(|&it| seen.insert(it));
    let mut groups = HashSet::default();
    // Each change has at most 2 leavers, which may be among the groups.
    let most = MAX_GROUPS + 2 * ops.len();
    subjects.flat_map(|it| view.edges(Relation::Groups, it)).enumerate().any(|(read, edge)| {
        groups.insert(edge.to);
        read >= steps || groups.len() > most
    })
}

/// A change's number, counted from 1. What was so before the request dates from 0.
type Time = u32;

/// What a request does to memberships and suspensions.
struct Draft<'a> {
    view: View<'a>,
    deactivated: Id,
    /// Since when each suspension that the request makes or ends is there, if it is in the end.
    suspensions: HashMap<Edge, Option<Time>>,
    joined: HashMap<Id, Vec<(Id, Time)>>,
    /// When a member last left a group.
    left: HashMap<(Id, Id), Time>,
    /// When a subject was last the subject of `revoke_all`.
    emptied: HashMap<Id, Time>,
    /// The subject of each change that could lift a lock-out.
    leavers: Vec<(Id, Time)>,
    locks: Locks,
    /// The subjects that a `revoke_all` suspends, in order.
    kept: Vec<Kept<'a>>,
}

impl<'a> Draft<'a> {
    fn of(view: View<'a>, ops: &[Op<'a>]) -> Self {
        Self::within(view, ops, STEPS + STEPS_PER_CHANGE * ops.len())
    }

    fn within(view: View<'a>, ops: &[Op<'a>], steps: usize) -> Self {
        let mut fresh = FreshNames::default();
        let mut unused = (view.id_limit(Space::Subject)..).map(Id);
        let mut id = |name: Cow<'a, str>| {
            let take = || unused.next().expect("ids do not run out");
            let stored = view.id(Space::Subject, &name);
            stored.unwrap_or_else(|| fresh.id_or_take(Space::Subject, name, take))
        };
        let deactivated = id(DEACTIVATED.into());
        let locks = Locks::new(steps);
        let kept = Vec::new();
        let mut draft = Self {
            view,
            deactivated,
            suspensions: Default::default(),
            joined: Default::default(),
            left: Default::default(),
            emptied: Default::default(),
            leavers: Default::default(),
            locks,
            kept,
        };
        let is_of_subjects = |op: &&Op<'_>| {
            !matches!(
                op,
                Op::Grant { .. }
                    | Op::Revoke { .. }
                    | Op::SetParent { .. }
                    | Op::UnsetParent { .. }
            )
        };
        let mut times = 1..;
        for ops in ops.chunks(STRIDE) {
            view.prefetch_names(ops.iter().filter(is_of_subjects).flat_map(Op::costly_names));
            ops.iter().zip(&mut times).for_each(|(op, time)| draft.push(op, time, &mut id));
        }
        draft
    }

    fn push(&mut self, op: &Op<'a>, time: Time, mut id: impl FnMut(Cow<'a, str>) -> Id) {
        match *op {
            Op::Suspend { subject } => self.suspend(suspensions::edges_of(subject, id), time),
            Op::Resume { subject } => {
                self.locks.may_open();
                let edges = suspensions::edges_of(subject, id);
                self.suspensions.extend(edges.into_iter().map(|edge| (edge, None)));
            }
            Op::Join { subject, group } => {
                let subject = id(subject.into());
                self.locks.may_close(subject);
                self.joined.entry(subject).or_default().push((id(group.into()), time));
            }
            Op::Leave { subject, group } => {
                self.locks.may_open();
                let subject = id(subject.into());
                let group = id(group.into());
                self.left.insert((subject, group), time);
                self.leavers.extend((group != self.deactivated).then_some((subject, time)));
            }
            Op::RevokeAll { subject } => {
                for name in covered(subject) {
                    let subject = id(name.clone());
                    if self.would_be_freed(subject) {
                        let edges = suspensions::edges_of(&name, |it| id(it.into_owned().into()));
                        // It only keeps up a lock-out, so it counts after the request and for no leaver's turn.
                        self.suspend(edges, Time::MAX);
                        self.kept.push(Kept { change: time as usize - 1, name });
                    }
                    self.emptied.insert(subject, time);
                    self.leavers.push((subject, time));
                }
            }
            _ => {}
        }
    }

    fn suspend(&mut self, edges: Vec<Edge>, time: Time) {
        for edge in edges {
            self.locks.may_close(edge.from);
            // A suspension that the request ends and makes again has stayed.
            let time = if self.view.contains(edge) { 0 } else { time };
            let since = self.since(edge).map_or(time, |since| since.min(time));
            self.suspensions.insert(edge, Some(since));
        }
    }

    fn since(&self, suspension: Edge) -> Option<Time> {
        let before = || self.view.contains(suspension).then_some(0);
        self.suspensions.get(&suspension).copied().unwrap_or_else(before)
    }

    fn suspended_since(&self, subject: Id) -> Option<Time> {
        let both = [Edge::suspension(subject), Edge::covering_suspension(subject)];
        both.into_iter().filter_map(|edge| self.since(edge)).min()
    }

    /// The groups that `member` is in at any time, and when it is in each.
    fn groups(&self, member: Id) -> impl Iterator<Item = (Id, Span)> {
        let old = self.view.edges(Relation::Groups, member).map(|edge| (edge.to, 0));
        let new = self.joined.get(&member).into_iter().flatten().copied();
        let emptied = self.emptied.get(&member);
        old.chain(new).map(move |(group, time)| {
            // `revoke_all` spares a deactivation.
            let is_lock = group == self.deactivated;
            let ended = self.left.get(&(member, group)).max(emptied.filter(|_| !is_lock));
            let after = ended.is_none_or(|&ended| ended < time);
            (group, Span { before: time == 0 && (after || !is_lock), after })
        })
    }
}

/// Whether a membership counts before the request, and after it.
#[derive(Clone, Copy)]
struct Span {
    before: bool,
    after: bool,
}

/// The leavers and all the groups above them. Each is visited once, however many lead to it.
struct Ancestry {
    /// Numbers the subjects from 0.
    places: HashMap<Id, u32>,
    /// In order of the groups.
    memberships: Vec<Membership>,
    /// The places of the suspended, the earliest first.
    suspended: Vec<(Time, u32)>,
}

/// Names its group and its member by their places in an [`Ancestry`].
struct Membership {
    group: u32,
    member: u32,
    span: Span,
}

impl Ancestry {
    /// Gives up rather than read more than `steps` memberships, or [`MAX_GROUPS`] groups.
    fn of(draft: &Draft<'_>, mut steps: usize) -> Option<Self> {
        let mut places = HashMap::default();
        let mut subjects = Vec::new();
        let mut place = |subjects: &mut Vec<_>, subject| {
            *places.entry(subject).or_insert_with(|| {
                subjects.push(subject);
                subjects.len() as u32 - 1
            })
        };
        for &(leaver, _) in &draft.leavers {
            place(&mut subjects, leaver);
        }
        let mut memberships = Vec::new();
        let mut suspended = Vec::new();
        for member in 0.. {
            let Some(&subject) = subjects.get(member as usize) else { break };
            if subjects.len() > draft.leavers.len() + MAX_GROUPS {
                return None;
            }
            suspended.extend(draft.suspended_since(subject).map(|since| (since, member)));
            for (group, span) in draft.groups(subject) {
                steps = steps.checked_sub(1)?;
                memberships.push(Membership { group: place(&mut subjects, group), member, span });
            }
        }
        memberships.sort_unstable_by_key(|it| it.group);
        suspended.sort_unstable();
        Some(Self { places, memberships, suspended })
    }

    /// For each place, the time of the earliest suspension that reaches it.
    fn locked_since(&self, counts: impl Fn(Span) -> bool) -> Vec<Option<Time>> {
        let mut locked = vec![None; self.places.len()];
        let mut unvisited = Vec::new();
        for &(since, place) in &self.suspended {
            unvisited.push(place);
            while let Some(group) = unvisited.pop() {
                if locked[group as usize].is_none() {
                    locked[group as usize] = Some(since);
                    let first = self.memberships.partition_point(|it| it.group < group);
                    let members =
                        self.memberships[first..].iter().take_while(|it| it.group == group);
                    unvisited.extend(members.filter(|it| counts(it.span)).map(|it| it.member));
                }
            }
        }
        locked
    }
}

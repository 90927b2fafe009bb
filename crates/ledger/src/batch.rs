//! Turns the changes of one position, in order, into the delta that they add up to.
//!
//! Each change becomes steps that assign to single edges. The last step on an edge wins, and only
//! those that differ from the state reach the delta. A receipt runs the same batch on a pin, and ends
//! it with [`Batch::preview`] instead of [`Batch::finish`].

mod bindings;
mod conditions;
mod fresh;
mod lookups;
mod preview;
mod removals;
mod staging;
mod stores;
mod tombstones;

use std::borrow::Cow;
use std::collections::BTreeMap;

use foldhash::HashMap;
use inforce_api::{DEACTIVATED, Name};
use inforce_index::{Delta, Edge, Expiry, Id, Lifetime, Pinned, Relation, Space, View};

pub(crate) use self::fresh::FreshNames;
use self::lookups::look_up;
pub(crate) use self::preview::Preview;
pub(crate) use self::staging::Draft;
use crate::case::people::others_of;
use crate::effects::{Ending, Implication};
use crate::fact::kind_of;
use crate::id_set::IdSet;
use crate::names::Names;
use crate::reads::prefetched;
use crate::request::Op;
use crate::safeguards::{Kept, kept_locked_out};
use crate::stage::Touch;
use crate::stores::Stores;
use crate::suspensions::{self, covered};
use crate::{Edition, Effects, Fact};

/// Stands for the change of a step that no change asked for, and that no receipt tells of.
const UNASKED: u32 = u32::MAX;

/// The edges that a request with a `revoke_all` removes unasked. Many such are in the log at once,
/// whatever their subjects hold, so each must be brief.
const OFFBOARDING_REMOVALS: usize = 2_000;

pub(crate) struct Batch<'a> {
    /// The state before the batch.
    view: View<'a>,
    /// Its reverse. Taken only if a change needs it, since that waits for it to catch up.
    reverse_pin: Option<Pinned>,
    names: &'a mut Names,
    pub(crate) stores: &'a mut Stores,
    /// Labels that are forgotten once the batch no longer needs them.
    dropped_labels: Vec<u32>,
    /// If the batch is one change to a store or a model, the facts that it adds (true) and removes.
    restructured: Option<Vec<(Fact<String>, bool)>>,
    /// Whom it makes [people](crate::case::people).
    people: Vec<Name>,
    /// Names that the state does not have yet.
    fresh: FreshNames<'a>,
    steps: Vec<Step>,
    /// The condition and the context of each tuple that was last written with them.
    terms: HashMap<Edge, (&'a str, &'a str)>,
    /// The tuples that are written with other terms than they had.
    reconditioned: Vec<Edge>,
    /// The owners that have lost what they had before the batch.
    emptied_subjects: IdSet,
    emptied_roles: IdSet,
    /// What the first `steps_filed` steps have given each owner since it was last emptied.
    given: HashMap<Owner, Vec<Edge>>,
    steps_filed: usize,
    /// Each subject that a `revoke_all` emptied, after that change's index.
    offboarded: Vec<(u32, Id)>,
    /// How many more edges may be removed unasked, before the rest are [ended](removals).
    removals_left: usize,
    /// The sets whose old edges have ended, and the index of the change that ended each.
    ended_sets: BTreeMap<(Relation, Id), u32>,
    /// The edges of those sets that stay, unless a step removes them.
    spared: Vec<Edge>,
    /// What has ended by the clock or by a departure.
    endings: Vec<Ending>,
    /// The clock of the state before the batch, and the one afterwards if that differs.
    clock: Expiry,
    new_clock: Option<Expiry>,
    /// How many changes have been pushed.
    changes: u32,
    pub(crate) mode: Mode,
    pub(crate) edition: Edition,
}

/// What a batch is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Mode {
    /// One entry applies it.
    Apply,
    /// A receipt reads it.
    Preview,
    /// It is staged, and its commit may end this many sets.
    Stage { ended_sets: usize },
}

/// What a batch has come to, for the ledger to publish.
pub(crate) struct Finished {
    pub(crate) differences: Vec<Difference>,
    /// The names that it has taken ids for, each with one mention that is still to be released.
    pub(crate) fresh: Vec<(Space, Id, Box<str>)>,
    /// The sets that end and the clock, and what those touch.
    pub(crate) delta: Delta,
    pub(crate) touches: Vec<Touch>,
    pub(crate) effects: Effects,
    pub(crate) people: Vec<Name>,
}

#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub(crate) edge: Edge,
    pub(crate) outcome: Presence,
    /// The index of the change that took this step, or [`UNASKED`].
    pub(crate) change: u32,
    /// Whether that change asks for just this.
    pub(crate) is_spelled: bool,
}

/// Until when an edge is there, if it is.
pub(crate) type Presence = Option<Expiry>;

const PRESENT: Presence = Some(Expiry::NEVER);

/// An edge that the index must store or show otherwise than it does.
#[derive(Clone, Copy)]
pub(crate) struct Difference {
    pub(crate) edge: Edge,
    pub(crate) stored: Lifetime,
    /// The side of that which counts.
    before: Option<Expiry>,
    pub(crate) after: Option<Expiry>,
    /// Whether a reader saw it before.
    was_there: bool,
}

/// What one change can empty: all that a subject holds, or all that a role includes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Owner {
    Subject(Id),
    Role(Id),
}

impl<'a> Batch<'a> {
    /// An `edition` before the third counts as that, unless the field is set afterwards.
    pub(crate) fn new(
        view: View<'a>,
        names: &'a mut Names,
        stores: &'a mut Stores,
        edition: Edition,
    ) -> Self {
        Self {
            view,
            removals_left: stores.remains.limit,
            ended_sets: BTreeMap::new(),
            spared: Vec::new(),
            endings: Vec::new(),
            clock: view.clock(),
            new_clock: None,
            reverse_pin: None,
            names,
            stores,
            dropped_labels: Vec::new(),
            restructured: None,
            people: Vec::new(),
            fresh: FreshNames::default(),
            steps: Vec::new(),
            terms: HashMap::default(),
            reconditioned: Vec::new(),
            emptied_subjects: IdSet::default(),
            emptied_roles: IdSet::default(),
            given: HashMap::default(),
            steps_filed: 0,
            offboarded: Vec::new(),
            changes: 0,
            mode: Mode::Apply,
            edition: edition.max(Edition::Third),
        }
    }

    /// Adds changes that the leader appended at `unix_ms`. It calls `reverse` only if they
    /// [offboard](Stores::are_offboarded_by).
    pub(crate) fn extend(
        &mut self,
        ops: &[Op<'a>],
        unix_ms: u64,
        reverse: impl FnOnce() -> Pinned,
    ) {
        self.extend_with(ops, unix_ms, kept_locked_out(self.view, ops), reverse);
    }

    /// The same, given whom they keep locked out.
    pub(crate) fn extend_with(
        &mut self,
        ops: &[Op<'a>],
        unix_ms: u64,
        kept: Vec<Kept<'_>>,
        reverse: impl FnOnce() -> Pinned,
    ) {
        if ops.iter().any(|op| matches!(op, Op::RevokeAll { .. })) {
            self.removals_left = self.removals_left.min(OFFBOARDING_REMOVALS);
        }
        if self.stores.are_offboarded_by(ops) {
            self.reverse_pin = Some(reverse());
            self.foresee_tombstones(ops);
        }
        // These come before the first of `ops`, any of which may undo them.
        self.stores.owed_to_joins(self.view, ops).into_iter().for_each(|tuple| self.add(tuple));
        self.block_newcomers(ops);
        self.steps.iter_mut().for_each(|step| step.change = UNASKED);
        let mut kept = kept.into_iter().peekable();
        self.steps.reserve(ops.len() * (1 + self.stores.copies.len()));
        let mut turns = ops.iter().enumerate();
        // No change in a batch alters which stores and labels there are.
        let stores = self.stores.clone();
        for lookups in look_up(self.view, &stores, ops, self.mode == Mode::Preview) {
            for (lookup, (index, op)) in lookups.into_iter().zip(&mut turns) {
                while let Some(Kept { name, .. }) = kept.next_if(|it| it.change == index) {
                    self.suspension(&name, PRESENT);
                }
                let edge = lookup.map(|it| self.edge_of(it));
                self.push(op, edge, unix_ms);
            }
        }
    }

    pub(crate) fn add(&mut self, edge: Edge) {
        self.step(edge, PRESENT);
    }

    /// Adds an edge that lasts as long as `tuple`, which the state has.
    pub(crate) fn add_beside(&mut self, tuple: Edge, edge: Edge) {
        self.step(edge, self.presence_before(tuple));
    }

    pub(crate) fn remove(&mut self, edge: Edge) {
        self.step(edge, None);
    }

    /// What the index must apply, and what that does.
    pub(crate) fn finish(mut self) -> Finished {
        let steps = self.last_steps();
        self.finish_with(&steps)
    }

    /// The same, given its [last steps](Self::last_steps).
    pub(crate) fn finish_with(mut self, steps: &[Step]) -> Finished {
        let differences = self.differences(steps);
        let mut effects = self.effects(steps, &differences);
        if let Some(facts) = self.restructured.take() {
            effects.effective.fill(true);
            effects.of_stores = facts;
        }
        self.dropped_labels.iter().for_each(|label| _ = self.stores.labels.remove(label));
        let sets = self.ended_sets.keys().map(|&(relation, owner)| Touch::Set(relation, owner));
        let clock = self.new_clock.filter(|&it| it != Expiry::ENDED).map(|_| Touch::Clock);
        let touches = sets.chain(clock).collect();
        let delta = self.end(&mut effects);
        let mut fresh = Vec::with_capacity(self.fresh.iter().count());
        fresh.extend(self.fresh.into_names().map(|(space, id, name)| (space, id, name.into())));
        Finished { differences, fresh, delta, touches, effects, people: self.people }
    }

    /// Gives back the ids that it has taken. Its stores must be dropped.
    pub(crate) fn abandon(self) {
        for (space, id, _) in self.fresh.iter() {
            self.names.release(space, id);
            self.names.free(space, id);
        }
    }

    /// What a reader sees of the `differences` that the last `steps` make.
    fn effects(&self, steps: &[Step], differences: &[Difference]) -> Effects {
        let mut changed = Vec::with_capacity(differences.len());
        changed.extend(differences.iter().filter_map(Difference::change));
        let mut effects = effects(self.changes, steps, &changed);
        self.imply_tombstones(&changed, &mut effects);
        self.imply_rewrites(&changed, &mut effects);
        effects
    }

    /// `edge` is the one that `op` spells out. A tuple has none if its store lacks its label.
    fn push(&mut self, op: &Op<'a>, edge: Option<Edge>, unix_ms: u64) {
        let spelled = || edge.expect("it has been looked up");
        let now = Expiry::at(unix_ms).max(self.clock);
        let until = |expiry: Option<u64>| {
            Some(expiry.map_or(Expiry::NEVER, Expiry::at)).filter(|it| it.is_after(now))
        };
        match *op {
            Op::Grant { expires_unix_ms, .. } => self.step(spelled(), until(expires_unix_ms)),
            Op::Revoke { .. } | Op::UnsetParent { .. } => self.step(spelled(), None),
            Op::RevokeAll { subject } => covered(subject).for_each(|it| self.revoke_all(&it)),
            Op::Suspend { subject } => self.suspension(subject, PRESENT),
            Op::Resume { subject } => self.suspension(subject, None),
            Op::Join { subject, group } => self.membership(spelled(), [subject, group], PRESENT),
            Op::Leave { subject, group } => {
                if group == DEACTIVATED {
                    self.reactivate_other_spellings(spelled());
                }
                self.membership(spelled(), [subject, group], None);
            }
            Op::DefineRole { role, ref actions } => self.define_role(role, actions),
            Op::SetParent { .. } => self.step(spelled(), PRESENT),
            Op::WriteTuple { expires_unix_ms, condition, tombstone, .. } => {
                if let Some(tuple) = edge {
                    self.tuple(tuple, until(expires_unix_ms), condition);
                    if tombstone {
                        self.write_tombstone(tuple);
                    }
                }
            }
            Op::DeleteTuple { .. } => edge.into_iter().for_each(|it| self.tuple(it, None, None)),
            Op::Source { .. } => {}
            Op::CreateStore { .. }
            | Op::DeleteStore { .. }
            | Op::WriteModel { .. }
            | Op::BindGroups { .. }
            | Op::Bind { .. }
            | Op::Supply { .. }
            | Op::SetClosed { .. }
            | Op::AddPeople { .. }
            | Op::RollBackModel { .. }
            | Op::RetireModel { .. } => {
                unreachable!("{op:?} stands alone")
            }
        }
        if let (Some((_, adds)), Some(step)) = (op.fact(), self.steps.last_mut()) {
            step.is_spelled = adds == step.outcome.is_some();
        }
        self.changes += 1;
    }

    pub(crate) fn last_steps(&mut self) -> Vec<Step> {
        let mut steps = std::mem::take(&mut self.steps);
        steps.splice(..0, self.spared.drain(..).map(Step::unasked));
        keep_the_last(&mut steps);
        self.match_tombstones(&mut steps);
        steps.append(&mut self.renewals(&steps));
        let mirrors = steps.iter().filter_map(|step| {
            Some(Step { edge: self.stores.mirror(step.edge)?, is_spelled: false, ..*step })
        });
        steps.append(&mut mirrors.collect());
        let mut of_terms = self.steps_of_terms(&steps);
        steps.append(&mut of_terms);
        steps
    }

    /// What `steps` change in the index. An edge whose set ends must be assigned again to last.
    fn differences(&self, steps: &[Step]) -> Vec<Difference> {
        let owner = |step: &&Step| (step.edge.relation.space(), step.edge.from);
        let mut differences = Vec::with_capacity(steps.len());
        let steps = prefetched(self.view, steps.iter(), owner);
        let mut lifetime_of = self.view.lifetimes();
        let all = steps.map(|&Step { edge, outcome, .. }| {
            let stored = lifetime_of(edge);
            let before = stored.side(stored.is_staged() && self.view.is_committed());
            let was_there = self.was_there(edge, before);
            Difference { edge, stored, before, after: outcome, was_there }
        });
        let ends = |edge: Edge| self.ended_sets.contains_key(&(edge.relation, edge.from));
        let differs = |it: &Difference| it.before != it.after || it.change().is_some();
        differences.extend(all.filter(|it| differs(it) || (it.after.is_some() && ends(it.edge))));
        differences
    }

    /// Whether a reader sees `edge` before the batch, given the expiry with which it is `stored`.
    fn was_there(&self, edge: Edge, stored: Option<Expiry>) -> bool {
        if self.view.overrides(edge.relation) {
            return self.view.contains(edge);
        }
        stored.is_some_and(|expiry| expiry.is_after(self.clock))
    }

    fn presence_before(&self, edge: Edge) -> Presence {
        self.view.expiries()(edge).filter(|expiry| expiry.is_after(self.clock))
    }

    fn tuple(&mut self, edge: Edge, outcome: Presence, terms: Option<(&'a str, &'a str)>) {
        match terms {
            Some(terms) => self.terms.insert(edge, terms),
            None => self.terms.remove(&edge),
        };
        self.step(edge, outcome);
    }

    fn suspension(&mut self, subject: &str, outcome: Presence) {
        for edge in suspensions::edges_of(subject, |name| self.built_id(Space::Subject, &name)) {
            self.step(edge, outcome);
        }
    }

    fn membership(&mut self, membership: Edge, names: [&str; 2], outcome: Presence) {
        let group = membership.to;
        for tuple in self.stores.bound_tuples(membership, names) {
            // Leaving a group that this request has emptied is that group's offboarding.
            let is_disbanded = self.emptied_subjects.contains(group);
            if is_disbanded && outcome.is_none() {
                self.offboard(tuple);
            } else {
                self.step(tuple, outcome);
            }
            if outcome.is_some() && self.stores.is_half_removed(tuple) {
                self.offboard(tuple);
            }
        }
        self.step(membership, outcome);
    }

    /// A provider's deactivation takes several spellings of a person, and any one locks her out. So
    /// they end together.
    fn reactivate_other_spellings(&mut self, deactivation: Edge) {
        let view = self.view;
        if view.contains(deactivation) {
            let others = others_of(view, deactivation.from).into_iter();
            let locks = others.map(|from| Edge { from, ..deactivation });
            locks.filter(|&it| view.contains(it)).for_each(|it| self.remove(it));
        }
    }

    fn revoke_all(&mut self, subject: &str) {
        let subject = self.built_id(Space::Subject, subject);
        let lock = self.lock_of(subject);
        let given = self.take_given(Owner::Subject(subject));
        if self.first_emptying(Owner::Subject(subject)) {
            self.empty(Relation::Grants, subject);
            self.take_holdings(subject, lock);
        }
        given.into_iter().filter(|&it| Some(it) != lock).for_each(|it| self.take_from_user(it));
        self.offboarded.push((self.changes, subject));
    }

    /// A provider's deactivation has the form of a membership, but is a lock like a suspension, so
    /// emptying the subject spares it.
    fn lock_of(&self, subject: Id) -> Option<Edge> {
        let fresh = || self.fresh.id(Space::Subject, DEACTIVATED);
        let staged = || self.view.hidden_id(Space::Subject, DEACTIVATED);
        let group = self.view.id(Space::Subject, DEACTIVATED).or_else(fresh).or_else(staged)?;
        Some(Edge::link(Relation::Groups, subject, group))
    }

    fn define_role(&mut self, role: &'a str, actions: &[&'a str]) {
        let role = self.id(Space::Action, role);
        let includes = |action| Edge::link(Relation::Roles, action, role);
        let mut included = self.take_given(Owner::Role(role));
        if self.first_emptying(Owner::Role(role)) {
            let actions = self.view.ignoring_removals().edges(Relation::Actions, role);
            included.extend(actions.map(|it| includes(it.to)));
        }
        included.into_iter().for_each(|edge| self.remove(edge));
        for action in actions {
            let edge = includes(self.id(Space::Action, action));
            self.step(edge, PRESENT);
        }
    }

    fn step(&mut self, edge: Edge, outcome: Presence) {
        self.forget_tombstone(edge);
        self.steps.push(Step { edge, outcome, change: self.changes, is_spelled: false });
    }

    /// Whether `owner` is emptied for the first time. What it had before the batch is listed only
    /// then, however often a request empties a large owner.
    fn first_emptying(&mut self, owner: Owner) -> bool {
        match owner {
            Owner::Subject(subject) => self.emptied_subjects.insert(subject),
            Owner::Role(role) => self.emptied_roles.insert(role),
        }
    }

    /// What the batch has given `owner` since the last call. Steps are filed by owner only here,
    /// so a request that empties nothing pays nothing.
    fn take_given(&mut self, owner: Owner) -> Vec<Edge> {
        for step in &self.steps[self.steps_filed..] {
            if let Some(owner) = Owner::of(step.edge).filter(|_| step.outcome.is_some()) {
                self.given.entry(owner).or_default().push(step.edge);
            }
        }
        self.steps_filed = self.steps.len();
        self.given.remove(&owner).unwrap_or_default()
    }

    /// A name that ends up in no edge, as in a revocation of nothing, gives its id back.
    fn id(&mut self, space: Space, name: &'a str) -> Id {
        self.view.id(space, name).unwrap_or_else(|| self.fresh_id(space, name.into()))
    }

    /// The same, for a name that the request does not spell out.
    fn built_id(&mut self, space: Space, name: &str) -> Id {
        self.view.id(space, name).unwrap_or_else(|| self.fresh_id(space, name.to_owned().into()))
    }

    /// The id of a name that the state does not have, unless a stage has brought it.
    fn fresh_id(&mut self, space: Space, name: Cow<'a, str>) -> Id {
        if self.mode != Mode::Preview
            && let Some(id) = self.view.hidden_id(space, &name)
        {
            return id;
        }
        self.fresh.id_or_take(space, name, || self.names.take(space))
    }
}

impl Step {
    fn unasked(edge: Edge) -> Self {
        Self { edge, outcome: PRESENT, change: UNASKED, is_spelled: false }
    }
}

impl Difference {
    /// Dropping an edge that has ended touches nothing.
    pub(crate) fn touch(&self) -> Option<Touch> {
        (self.was_there || self.after.is_some()).then_some(Touch::Edge(self.edge, !self.was_there))
    }

    /// The edge and whether it is there afterwards, if a reader sees it come or go.
    fn change(&self) -> Option<(Edge, bool)> {
        (self.was_there != self.after.is_some()).then_some((self.edge, !self.was_there))
    }
}

/// Sorts `steps` by edge, and keeps the last on each.
fn keep_the_last(steps: &mut Vec<Step>) {
    // The sort is stable, and `dedup` keeps the first of a run.
    steps.reverse();
    steps.sort_by_key(|step| step.edge);
    steps.dedup_by_key(|step| step.edge);
}

/// Sorts the edges that `changed`, which are in the order of their `steps`, by who asked for them.
fn effects(changes: u32, steps: &[Step], changed: &[(Edge, bool)]) -> Effects {
    let mut effects = Effects { effective: vec![false; changes as usize], ..Effects::default() };
    let mut steps = steps.iter();
    for &(edge, present) in changed {
        match steps.find(|step| step.edge == edge).filter(|step| step.is_spelled) {
            Some(step) => effects.effective[step.change as usize] = true,
            None => {
                let implied = kind_of(edge).map(|kind| Implication { kind, edge, added: present });
                effects.implied.extend(implied);
            }
        }
    }
    effects
}

impl Owner {
    fn of(edge: Edge) -> Option<Self> {
        match edge.relation {
            Relation::Grants | Relation::Groups | Relation::Objects => {
                Some(Self::Subject(edge.from))
            }
            Relation::Usersets => Some(Self::Subject(edge.action)),
            Relation::Roles => Some(Self::Role(edge.to)),
            _ => None,
        }
    }
}

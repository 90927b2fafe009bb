//! Limits the usersets and links that a request may leave above the objects that it ties to others.
//!
//! A check under a model is an error once it has gone too deep or too wide. So whoever may add such
//! tuples without limit decides whether the checks of everything below them have an answer.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use inforce_index::{Edge, Id, Relation, Space, View};
use inforce_model::{Plan, Step};

use crate::limits::groups::MAX_GROUPS;
use crate::reads::{from_user, spend};
use crate::stores::{Label, Stores};
use crate::{Ledger, Op};

/// A check goes 24 levels deep. The rest is left for relations that lead to others of one object.
const MAX_LEVELS: usize = 20;

/// Visiting so many relations on objects takes a check about 0.1 ms.
const MAX_VISITS: u32 = 768;

/// The reads that judging one request may take: few enough to take well under a second.
const MAX_STEPS: usize = 1_000_000;

/// The same for a feed, which cannot send less than a transaction: a ward of 3 million charts. So long a
/// search runs beside the log.
const FEED_STEPS: usize = 50_000_000;

/// The same for a request that admission takes for a cheap one: about a millisecond.
pub(crate) const FEW_STEPS: usize = 10_000;
const FEW_STEPS_PER_CHANGE: usize = 64;

/// Whether a scope's new tuple with this `user` may take long to judge, however short its request.
///
/// Admission cannot see the model, so it takes a person for no link. A model may say otherwise, and
/// a request that names only people therefore gets few reads.
pub fn may_move_many(user: &str) -> bool {
    !user.starts_with("user:") || user.contains('#')
}

fn steps_for(changes: &[Op<'_>]) -> usize {
    let is_costly = |op: &Op<'_>| match op {
        Op::WriteTuple { tuple, .. } => may_move_many(tuple.user),
        _ => false,
    };
    if changes.iter().any(is_costly) {
        return MAX_STEPS;
    }
    few_steps(changes)
}

fn few_steps(changes: &[Op<'_>]) -> usize {
    MAX_STEPS.min(FEW_STEPS + FEW_STEPS_PER_CHANGE * changes.len())
}

/// Why new usersets or links are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain them")]
pub enum LineageError {
    #[error("this would leave an object under more than {MAX_LEVELS} levels of usersets and links")]
    TooDeep,
    #[error("this would leave an object with more than {MAX_VISITS} relations on those above it")]
    TooWide,
    #[error("this would leave somebody in more than {MAX_GROUPS} groups, or in too many ways")]
    TooManyGroups,
    #[error("this moves too many objects at once")]
    TooManyMoved,
}

impl Ledger {
    /// Holds each object that `changes` give a new userset or link, and all under it, to the limits.
    /// No removal can break them afterwards, since the longest way up counts and not the shortest.
    pub fn check_lineage(&self, changes: &[Op<'_>]) -> Result<(), LineageError> {
        self.check_lineage_within(changes, self.steps_for(changes))
    }

    pub(crate) fn steps_for(&self, changes: &[Op<'_>]) -> usize {
        if self.are_feeds(changes) { FEED_STEPS } else { steps_for(changes) }
    }

    /// Whether that check and [the one of nesting](Self::check_nesting) have few tuples to read.
    pub fn checks_tuples_briefly(&self, changes: &[Op<'_>]) -> bool {
        let steps = few_steps(changes);
        let is_short = |checked| checked != Err(LineageError::TooManyMoved);
        steps_for(changes) == steps
            || (is_short(self.check_lineage_within(changes, steps))
                && is_short(self.check_nesting_within(changes, steps)))
    }

    fn check_lineage_within(&self, changes: &[Op<'_>], steps: usize) -> Result<(), LineageError> {
        let mut after =
            Graph::after(self.index.view().ignoring_removals(), &self.stores, changes, steps);
        // Which limit is met first must not depend on the order of a hash table.
        let mut seen = BTreeSet::from_iter(after.added.keys().copied());
        let mut moved = Vec::from_iter(seen.iter().copied());
        if moved.is_empty() {
            return Ok(());
        }
        let reverse = self.reverse.pin();
        while let Some(node @ (store, object)) = moved.pop() {
            after.check_above(node)?;
            for (view, relation) in [
                (after.before, Relation::Objects),
                (reverse.view().ignoring_removals(), Relation::Shares),
            ] {
                let below = after.followed(view, relation, (store, object))?;
                moved.extend(
                    below.into_iter().map(|it| (store, it.action)).filter(|&it| seen.insert(it)),
                );
            }
        }
        Ok(())
    }
}

/// The place of each label whose tuples checks follow, and the relations of the type that they lead to.
pub(crate) fn followed_labels(plan: &Plan) -> Vec<(usize, u32)> {
    let type_of = |place: usize| Some(plan.definitions[place].name.split_once('#')?.0);
    let mut relations = HashMap::<_, u32>::default();
    (0..plan.definitions.len()).for_each(|it| *relations.entry(type_of(it)).or_default() += 1);
    // A plain group is searched from the user's end, however deep it nests.
    let rules = plan.definitions.iter().map(|it| &it.steps);
    let steps = rules.filter(|it| !matches!(it.first(), Some(Step::Group { .. }))).flatten();
    let followed = |step: &Step| match *step {
        Step::Userset { label, target } | Step::From { label, target } => {
            Some((label as usize, relations[&type_of(target as usize)]))
        }
        _ => None,
    };
    steps.filter_map(followed).collect()
}

/// What some changes come to for the tuples of some labels, as those leave their users. Names that
/// the state does not know get ids that it does not use.
pub(crate) struct NetChanges {
    pub(crate) added: Vec<Edge>,
    pub(crate) removed: HashSet<Edge>,
}

impl NetChanges {
    pub(crate) fn of(
        before: View<'_>,
        stores: &Stores,
        changes: &[Op<'_>],
        is_wanted: impl Fn(&Label) -> bool,
    ) -> Self {
        let mut unknown = HashMap::default();
        let mut id = |name: &str| {
            let unused = Id(before.id_limit(Space::Subject) + unknown.len() as u32);
            let known = before.id(Space::Subject, name);
            Some(known.unwrap_or_else(|| *unknown.entry(name.to_owned()).or_insert(unused)))
        };
        let tuples = changes.iter().filter_map(|change| {
            let home = stores.home(before, change.tuple()?)?;
            let tuple = is_wanted(&stores.labels[&home.label.0]).then(|| home.edge(&mut id))??;
            Some((tuple, change))
        });
        let mut net = Self { added: Vec::new(), removed: HashSet::default() };
        // The last change to a tuple wins.
        for (tuple, change) in BTreeMap::from_iter(tuples) {
            if matches!(change, Op::DeleteTuple { .. }) {
                net.removed.insert(from_user(tuple));
            } else if !before.contains(tuple) {
                net.added.push(from_user(tuple));
            }
        }
        net
    }
}

/// An object, after the id of the store in which it is looked at.
type Node<'a> = (&'a str, Id);

/// The tuples that checks follow from object to object, as some changes would leave them.
struct Graph<'a> {
    before: View<'a>,
    stores: &'a Stores,
    /// The new tuples of each object, as they leave it.
    added: HashMap<Node<'a>, Vec<Edge>>,
    /// As they leave their users.
    removed: HashSet<Edge>,
    steps_left: usize,
}

/// One walk upwards.
#[derive(Default)]
struct Walk {
    /// The levels above each object that it has met, once it has come back from there.
    levels: HashMap<Id, Option<usize>>,
    has_cycle: bool,
    /// An object counts once for each tuple that leads to it.
    visits: u32,
}

impl<'a> Graph<'a> {
    fn after(before: View<'a>, stores: &'a Stores, changes: &[Op<'_>], steps_left: usize) -> Self {
        let net = NetChanges::of(before, stores, changes, |label| label.visits > 0);
        let mut added = HashMap::<Node<'a>, Vec<Edge>>::default();
        for Edge { from: user, to: label, action: object, .. } in net.added {
            let upward = Edge::tuple(Relation::Links, object, label, user);
            added.entry((&stores.labels[&label.0].store, object)).or_default().push(upward);
        }
        Self { before, stores, added, removed: net.removed, steps_left }
    }

    fn check_above(&mut self, node: Node<'a>) -> Result<(), LineageError> {
        let mut walk = Walk::default();
        let mut levels = self.levels_above(node, &mut walk)?;
        if walk.has_cycle {
            // The longest way is then hard to find, but passes each object at most once.
            levels = walk.levels.values().filter(|&&levels| levels != Some(0)).count();
        }
        if levels > MAX_LEVELS { Err(LineageError::TooDeep) } else { Ok(()) }
    }

    /// The limit on visits also bounds its recursion.
    fn levels_above(
        &mut self,
        node @ (store, object): Node<'a>,
        walk: &mut Walk,
    ) -> Result<usize, LineageError> {
        if let Some(&known) = walk.levels.get(&object) {
            walk.has_cycle |= known.is_none();
            return Ok(known.unwrap_or(0));
        }
        walk.levels.insert(object, None);
        let mut above = self.added.get(&node).cloned().unwrap_or_default();
        self.spend(above.len())?;
        for relation in [Relation::Usersets, Relation::Links] {
            above.append(&mut self.followed(self.before, relation, node)?);
        }
        let mut levels = 0;
        for Edge { to: label, action: next, .. } in above {
            walk.visits += self.stores.labels[&label.0].visits;
            if walk.visits > MAX_VISITS {
                return Err(LineageError::TooWide);
            }
            levels = levels.max(1 + self.levels_above((store, next), walk)?);
        }
        walk.levels.insert(object, Some(levels));
        Ok(levels)
    }

    /// The old tuples in one set of `object` that checks follow, and that stay.
    fn followed(
        &mut self,
        view: View<'_>,
        relation: Relation,
        (store, object): Node<'a>,
    ) -> Result<Vec<Edge>, LineageError> {
        let mut tuples = Vec::new();
        let mut first = Edge::link(relation, object, Id(0));
        self.spend(1)?;
        while let Some(Edge { to: label, .. }) = view.edges_from(first).next() {
            self.spend(1)?;
            let marks = &self.stores.labels[&label.0];
            let is_wanted = marks.visits > 0 && marks.store == store;
            for tuple in view.edges_from(first).take_while(|it| is_wanted && it.to == label) {
                self.spend(1)?;
                let is_removed = self.removed.contains(&from_user(tuple.at_home()));
                tuples.extend((!is_removed).then_some(tuple));
            }
            first.to = Id(label.0 + 1);
        }
        Ok(tuples)
    }

    fn spend(&mut self, steps: usize) -> Result<(), LineageError> {
        if spend(&mut self.steps_left, steps) { Ok(()) } else { Err(LineageError::TooManyMoved) }
    }
}

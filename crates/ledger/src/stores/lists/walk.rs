//! Proposes the candidates for a list, by walking up from a user or down from an object.
//!
//! Whatever satisfies an intersection satisfies each of its operands, so a walk need follow only
//! one. The choice matters: few people treat a patient, and a million are clinicians. No statistics
//! are kept, so each choice is tried in turn under a budget, which grows until one of them fits.

use foldhash::{HashMap, HashSet};
use inforce_index::Id;
use inforce_model::{Object, Plan, Step, WILDCARD};

use super::ListError;
use super::graph::Graph;

/// How many tuples and steps a walk may read, at each attempt. The last takes about 50 MB.
const BUDGETS: [usize; 4] = [1 << 10, 1 << 14, 1 << 17, 1 << 20];

/// Later operands of an intersection are never the one that is followed.
const MAX_CHOICES: usize = 4;

/// Which operands a walk follows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    Every,
    /// This operand of each intersection, or else its last, and the base of each exclusion.
    Narrow(usize),
}

/// Whether a step is under an even or an odd number of exclusions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Sign {
    Positive,
    Negative,
}

impl Sign {
    fn times(self, other: Self) -> Self {
        if self == other { Self::Positive } else { Self::Negative }
    }
}

/// Every object on which `user`, who is of the definition `kind`, may have `root`.
pub(super) fn objects(
    graph: &mut Graph<'_>,
    user: Object<'_>,
    kind: u32,
    root: u32,
) -> Result<Vec<Id>, ListError> {
    let ids = [user, Object { id: WILDCARD, ..user }].map(|it| graph.id(it));
    first_to_fit(narrow_routes(graph.plan), |route, budget| {
        let leaves = leaves_below(graph.plan, &[root], route);
        upwards(&leaves, ids, kind, &[root], budget, |label, user| graph.objects(label, user))
    })
}

/// The same for any of `roots`, which are sorted, in one attempt. `ids` are those of the user and of
/// its wildcard. `objects_of` lists the objects of a label's tuples that have some user.
pub(crate) fn objects_within<I: Iterator<Item = Id>>(
    plan: &Plan,
    ids: [Id; 2],
    kind: u32,
    roots: &[u32],
    budget: usize,
    objects_of: impl Fn(u32, Id) -> I,
) -> Option<Vec<Id>> {
    upwards(&leaves_below(plan, roots, Route::Narrow(0)), ids, kind, roots, budget, objects_of)
}

/// The places of the labels that `root` depends on.
pub(crate) fn labels_below(plan: &Plan, root: u32) -> impl Iterator<Item = u32> + use<> {
    steps_below(plan, root).filter_map(|leaf| match leaf {
        Step::Direct { label, .. } | Step::Wildcard { label, .. } => Some(label),
        _ => onward(leaf)?.0,
    })
}

/// The leaves of `root`, and of each definition that it depends on.
pub(crate) fn steps_below(plan: &Plan, root: u32) -> impl Iterator<Item = Step> + use<> {
    leaves_below(plan, &[root], Route::Every).into_values().flatten().map(|(leaf, _)| leaf)
}

fn upwards<I: Iterator<Item = Id>>(
    leaves: &HashMap<u32, Vec<(Step, Sign)>>,
    ids: [Id; 2],
    kind: u32,
    roots: &[u32],
    budget: usize,
    objects_of: impl Fn(u32, Id) -> I,
) -> Option<Vec<Id>> {
    let mut frontier = Frontier::new(budget);
    let mut dependents = HashMap::<_, Vec<_>>::default();
    frontier.add((kind, ids[0]))?;
    for (definition, leaf) in
        leaves.iter().flat_map(|(&at, all)| all.iter().map(move |it| (at, it.0)))
    {
        let (label, from) = match leaf {
            Step::Direct { label, kind: admitted } if admitted == kind => (label, ids[0]),
            Step::Wildcard { label, kind: admitted } if admitted == kind => (label, ids[1]),
            _ => {
                if let Some((label, target)) = onward(leaf) {
                    dependents.entry(target).or_default().push((label, definition));
                }
                continue;
            }
        };
        objects_of(label, from).try_for_each(|it| frontier.add((definition, it)))?;
    }
    while let Some((target, id)) = frontier.waiting.pop() {
        for &(label, definition) in dependents.get(&target).into_iter().flatten() {
            frontier.spend()?;
            match label {
                Some(label) => {
                    objects_of(label, id).try_for_each(|it| frontier.add((definition, it)))?;
                }
                None => frontier.add((definition, id))?,
            }
        }
    }
    let found = frontier.seen.iter().filter(|it| roots.binary_search(&it.0).is_ok());
    let mut found = Vec::from_iter(found.map(|it| it.1));
    found.sort_unstable();
    found.dedup();
    Some(found)
}

/// Every user of the definition `kind` whom some tuple names, and who may have `root` on `object`.
/// If the wildcard is among them, then so is everybody who may be excluded from it.
pub(super) fn users(
    graph: &mut Graph<'_>,
    object: Object<'_>,
    root: u32,
    kind: u32,
) -> Result<Vec<(Id, Sign)>, ListError> {
    let object = graph.id(object);
    let routes = [Route::Every].into_iter().chain(narrow_routes(graph.plan));
    first_to_fit(routes, |route, budget| {
        let mut frontier = Frontier::new(budget);
        let mut found = Vec::new();
        let leaves = leaves_below(graph.plan, &[root], route);
        frontier.add((root, object, Sign::Positive))?;
        while let Some((definition, id, outer)) = frontier.waiting.pop() {
            if definition == kind {
                found.push((id, outer));
            }
            for &(leaf, inner) in leaves.get(&definition).into_iter().flatten() {
                frontier.spend()?;
                let (label, target) = match leaf {
                    Step::Direct { label, kind: admitted } if admitted == kind => {
                        (Some(label), kind)
                    }
                    Step::Wildcard { label, kind: admitted } if admitted == kind => {
                        // Those whom it lets through are named by the operands that were left out.
                        (route == Route::Every || graph.users(label, id).next().is_none())
                            .then_some(())?;
                        (Some(label), kind)
                    }
                    _ => match onward(leaf) {
                        Some(onward) => onward,
                        None => continue,
                    },
                };
                let sign = outer.times(inner);
                let Some(label) = label else {
                    frontier.add((target, id, sign))?;
                    continue;
                };
                for user in graph.users(label, id) {
                    // A tombstone lets nobody in, but it may keep somebody out.
                    if sign == Sign::Positive && graph.is_tombstone(label, user, id) {
                        frontier.spend()?;
                    } else {
                        frontier.add((target, user, sign))?;
                    }
                }
            }
        }
        found.sort_unstable();
        found.dedup_by_key(|&mut (id, _)| id);
        Some(found)
    })
}

/// The result of the first `walk` that does not give up.
fn first_to_fit<T>(
    routes: impl Iterator<Item = Route> + Clone,
    walk: impl Fn(Route, usize) -> Option<T>,
) -> Result<T, ListError> {
    let attempt = |budget| routes.clone().find_map(|route| walk(route, budget));
    BUDGETS.into_iter().find_map(attempt).ok_or(ListError::TooLong)
}

fn narrow_routes(plan: &Plan) -> impl Iterator<Item = Route> + Clone + use<> {
    let choices = plan.definitions.iter().flat_map(|definition| {
        let steps = &definition.steps;
        let intersections = (0..steps.len()).filter(|&at| matches!(steps[at], Step::All { .. }));
        intersections.map(|at| Step::operands(steps, at).count())
    });
    (0..choices.max().unwrap_or(1).min(MAX_CHOICES)).map(Route::Narrow)
}

/// The leaves on `route` of each definition that `roots` depend on.
fn leaves_below(plan: &Plan, roots: &[u32], route: Route) -> HashMap<u32, Vec<(Step, Sign)>> {
    let mut all = HashMap::default();
    let mut waiting = roots.to_vec();
    while let Some(definition) = waiting.pop() {
        all.entry(definition).or_insert_with(|| {
            let leaves = leaves(&plan.definitions[definition as usize].steps, route);
            waiting.extend(leaves.iter().filter_map(|&(leaf, _)| Some(onward(leaf)?.1)));
            leaves
        });
    }
    all
}

fn leaves(steps: &[Step], route: Route) -> Vec<(Step, Sign)> {
    let mut leaves = Vec::new();
    let mut waiting = vec![(0, Sign::Positive)];
    while let Some((at, sign)) = waiting.pop() {
        let operands = Step::operands(steps, at);
        match (steps[at], route) {
            (Step::But { .. }, Route::Every) => {
                waiting.extend(operands.zip([sign, sign.times(Sign::Negative)]));
            }
            (Step::But { .. }, Route::Narrow(_)) => waiting.push((at + 1, sign)),
            (Step::All { .. }, Route::Narrow(nth)) => {
                waiting.extend(operands.take(nth + 1).last().map(|at| (at, sign)));
            }
            (step, _) if step.end().is_some() => waiting.extend(operands.map(|at| (at, sign))),
            (leaf, _) => leaves.push((leaf, sign)),
        }
    }
    leaves
}

/// The label that a leaf follows, if any, and the definition that it goes on to.
fn onward(leaf: Step) -> Option<(Option<u32>, u32)> {
    match leaf {
        Step::Userset { label, target }
        | Step::Groups { label, target }
        | Step::From { label, target } => Some((Some(label), target)),
        Step::Computed { target } => Some((None, target)),
        _ => None,
    }
}

/// What a walk has reached. Its methods give `None` once the budget is spent.
struct Frontier<T> {
    seen: HashSet<T>,
    waiting: Vec<T>,
    budget: usize,
}

impl<T: Copy + Eq + std::hash::Hash> Frontier<T> {
    fn new(budget: usize) -> Self {
        Self { seen: HashSet::default(), waiting: Vec::new(), budget }
    }

    fn spend(&mut self) -> Option<()> {
        self.budget = self.budget.checked_sub(1)?;
        Some(())
    }

    fn add(&mut self, goal: T) -> Option<()> {
        self.waiting.extend(self.seen.insert(goal).then_some(goal));
        self.spend()
    }
}

//! A breadth-first search of all the states that a model can reach.

use std::collections::HashSet;
use std::fmt::Debug;
use std::hash::Hash;

/// A system with finitely many states.
pub trait Model {
    /// All that the system and its observer remember.
    type State: Clone + Eq + Hash + Debug;
    /// Names a step, for the trace.
    type Step: Clone + Debug;

    /// The state in which it begins.
    fn start(&self) -> Self::State;

    /// Calls `take` with each step that is possible in `state`, and the state after it.
    fn steps(&self, state: &Self::State, take: &mut impl FnMut(Self::Step, Self::State));

    /// The promise that `state` breaks, if any.
    fn violation(&self, state: &Self::State) -> Option<&'static str>;
}

/// A shortest way from the start to some state.
#[derive(Debug)]
pub struct Trace<M: Model> {
    /// The steps, in order.
    pub steps: Vec<M::Step>,
    /// Where they lead.
    pub end: M::State,
}

/// The number of reachable states if none breaks a promise, or else the promise and how.
pub fn check<M: Model>(model: &M) -> Result<usize, (&'static str, Trace<M>)> {
    search(model, |state| model.violation(state))
}

/// A way to a state that `is_wanted`, if there is one.
pub fn find<M: Model>(model: &M, is_wanted: impl Fn(&M::State) -> bool) -> Option<Trace<M>> {
    search(model, |state| is_wanted(state).then_some(())).err().map(|((), trace)| trace)
}

struct Visit<M: Model> {
    state: M::State,
    /// The earlier visit from which it was first reached, and by which step.
    from: Option<(usize, M::Step)>,
}

fn search<M: Model, T>(
    model: &M,
    look: impl Fn(&M::State) -> Option<T>,
) -> Result<usize, (T, Trace<M>)> {
    let mut seen = HashSet::from([model.start()]);
    let mut visits = vec![Visit::<M> { state: model.start(), from: None }];
    let mut index = 0;
    while let Some(state) = visits.get(index).map(|it| it.state.clone()) {
        if let Some(found) = look(&state) {
            return Err((found, Trace { steps: steps_to(&visits, index), end: state }));
        }
        model.steps(&state, &mut |step, next| {
            if next != state && seen.insert(next.clone()) {
                visits.push(Visit { state: next, from: Some((index, step)) });
            }
        });
        index += 1;
    }
    Ok(visits.len())
}

fn steps_to<M: Model>(visits: &[Visit<M>], mut index: usize) -> Vec<M::Step> {
    let mut steps = Vec::new();
    while let Some((earlier, step)) = &visits[index].from {
        steps.push(step.clone());
        index = *earlier;
    }
    steps.reverse();
    steps
}

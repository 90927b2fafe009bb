//! Whether a store's new model may let in somebody whom the old one kept out.
//!
//! Nothing could list the checks that a model changes, so this compares the two models' rules. A
//! relation is *restricted* if it leads to a `but not` or an `and` that has tuples to act on. A new
//! model may add ways into a relation, as a grant does, but each way must pass all the old
//! restrictions. That is proved by a few rules, each of which reduces a [`Claim`] about two
//! expressions to claims about their parts. Relations can be recursive, so every claim is assumed
//! until its parts refute it. What cannot be proved counts as lifted.

use std::collections::HashMap;

use super::{Plan, References, references};
use crate::Step;

/// The claims that one comparison may look at: about 100 ms.
const MAX_WORK: usize = 1_000_000;

/// A model, and which kinds of tuple its store has.
pub struct Populated<'a> {
    plan: &'a Plan,
    /// For each step of each definition, whether anybody can satisfy it.
    is_live: Vec<Vec<bool>>,
}

impl<'a> Populated<'a> {
    /// `has_tuples` is given a label's name.
    pub fn new(plan: &'a Plan, has_tuples: impl Fn(&str) -> bool) -> Self {
        let in_use = Vec::from_iter(plan.labels.iter().map(|it| has_tuples(&it.name)));
        let mut is_live =
            Vec::from_iter(plan.definitions.iter().map(|it| vec![false; it.steps.len()]));
        let read_by = plan.read_by();
        let mut unjudged = Vec::from_iter(0..plan.definitions.len());
        while let Some(place) = unjudged.pop() {
            let steps = &plan.definitions[place].steps;
            let was_live = is_live[place][0];
            for (at, &step) in steps.iter().enumerate().rev() {
                let mut parts = Step::operands(steps, at).map(|it| is_live[place][it]);
                let References { label, target } = references(step);
                let holds = match step {
                    Step::Any { .. } | Step::Group { .. } => parts.any(|it| it),
                    Step::All { .. } => parts.all(|it| it),
                    Step::But { .. } => is_live[place][at + 1],
                    _ => {
                        label.is_none_or(|it| in_use[it]) && target.is_none_or(|it| is_live[it][0])
                    }
                };
                drop(parts);
                is_live[place][at] = holds;
            }
            if is_live[place][0] && !was_live {
                unjudged.extend(&read_by[place]);
            }
        }
        Self { plan, is_live }
    }

    /// A relation, as `type#relation`, that may have lost a restriction in `new`. `has_conditions`
    /// says whether a label's tuples can have any.
    pub fn first_lifted(
        &self,
        new: &Populated<'_>,
        has_conditions: impl Fn(&str) -> bool,
    ) -> Option<&'a str> {
        let mut proof = Proof::new([self, new], &has_conditions, MAX_WORK);
        let mut definitions = self.plan.definitions.iter().enumerate();
        let (_, lifted) = definitions.find(|&(old, definition)| {
            new.plan.definition(&definition.name).is_some_and(|new| {
                !proof.proves(Claim::Keeps(Node::root(Side::New, new), Node::root(Side::Old, old)))
            })
        })?;
        Some(&lifted.name)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Side {
    Old,
    New,
}

/// An expression: a step of a definition, with its operands.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Node {
    side: Side,
    definition: u32,
    step: u32,
}

impl Node {
    fn root(side: Side, definition: usize) -> Self {
        Self { side, definition: definition as u32, step: 0 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Claim {
    /// Whoever satisfies the first satisfies the second. From the old model to the new, this is
    /// claimed of blocks, which whoever is undecided satisfies too.
    Implies(Node, Node),
    /// Nobody who satisfies the second satisfies the first.
    Excludes(Node, Node),
    /// Nobody whom a restriction of the second keeps out of it satisfies the first.
    Keeps(Node, Node),
    Unrestricted(Node),
}

pub(super) struct Proof<'a> {
    sides: [&'a Populated<'a>; 2],
    has_conditions: &'a dyn Fn(&str) -> bool,
    /// The claims that rely on each one, until it is refuted.
    claims: HashMap<Claim, Option<Vec<Claim>>>,
    unjudged: Vec<Claim>,
    judging: Option<Claim>,
    /// How many more claims it may look at.
    pub(super) work_left: usize,
}

impl<'a> Proof<'a> {
    pub(super) fn new(
        sides: [&'a Populated<'a>; 2],
        has_conditions: &'a dyn Fn(&str) -> bool,
        work_left: usize,
    ) -> Self {
        Self {
            sides,
            has_conditions,
            claims: HashMap::new(),
            unjudged: Vec::new(),
            judging: None,
            work_left,
        }
    }

    /// Whether whoever has the definition at place `new` has the one at `old`.
    pub(super) fn is_no_wider(&mut self, [old, new]: [usize; 2]) -> bool {
        self.proves(Claim::Implies(Node::root(Side::New, new), Node::root(Side::Old, old)))
    }

    /// The converse.
    pub(super) fn is_no_narrower(&mut self, [old, new]: [usize; 2]) -> bool {
        self.proves(Claim::Implies(Node::root(Side::Old, old), Node::root(Side::New, new)))
    }

    fn proves(&mut self, goal: Claim) -> bool {
        self.assume(goal);
        while let Some(claim) = self.unjudged.pop().filter(|_| self.work_left > 0) {
            self.judging = Some(claim);
            if self.claims[&claim].is_some() && !self.follows(claim) {
                self.unjudged.extend(self.claims.insert(claim, None).flatten().unwrap_or_default());
            }
        }
        self.judging = None;
        self.work_left > 0 && self.assume(goal)
    }

    /// Whether `claim` still stands. If it falls, the one that is being judged is judged again.
    fn assume(&mut self, claim: Claim) -> bool {
        self.work_left = self.work_left.saturating_sub(1);
        let relying = self.claims.entry(claim).or_insert_with(|| {
            self.unjudged.push(claim);
            Some(Vec::new())
        });
        relying.as_mut().map(|it| it.extend(self.judging)).is_some()
    }

    fn follows(&mut self, claim: Claim) -> bool {
        match claim {
            Claim::Implies(one, other) => self.implies(one, other),
            Claim::Excludes(one, block) => self.excludes(one, block),
            Claim::Keeps(new, old) => self.keeps(new, old),
            Claim::Unrestricted(node) => match self.step(node) {
                Step::All { .. } => !self.parts(node).any(|it| self.is_live(it)),
                Step::But { .. } => {
                    let [base, block] = self.both(node);
                    !self.is_live(block) && self.assume(Claim::Unrestricted(base))
                }
                _ => self.all(node, Claim::Unrestricted),
            },
        }
    }

    fn implies(&mut self, one: Node, other: Node) -> bool {
        use Claim::{Excludes, Implies};
        if !self.is_live(one) || !self.is_live(other) {
            return !self.is_live(one);
        }
        if self.in_step(one, other, Implies) {
            return true;
        }
        let by_one = match self.step(one) {
            Step::All { .. } => self.any(one, |it| Implies(it, other)),
            Step::But { .. } => self.assume(Implies(self.both(one)[0], other)),
            _ => self.is_union(one) && self.all(one, |it| Implies(it, other)),
        };
        by_one
            || match self.step(other) {
                Step::All { .. } => self.all(other, |it| Implies(one, it)),
                Step::But { .. } => {
                    let [base, block] = self.both(other);
                    self.assume(Implies(one, base)) && self.assume(Excludes(one, block))
                }
                _ => self.is_union(other) && self.any(other, |it| Implies(one, it)),
            }
    }

    fn excludes(&mut self, one: Node, block: Node) -> bool {
        use Claim::{Excludes, Implies};
        let by_one = match self.step(one) {
            _ if !self.is_live(one) || !self.is_live(block) => true,
            Step::All { .. } => self.any(one, |it| Excludes(it, block)),
            Step::But { .. } => {
                let [base, own] = self.both(one);
                self.assume(Implies(block, own)) || self.assume(Excludes(base, block))
            }
            _ => self.is_union(one) && self.all(one, |it| Excludes(it, block)),
        };
        by_one || (self.is_union(block) && self.all(block, |it| Excludes(one, it)))
    }

    fn keeps(&mut self, new: Node, old: Node) -> bool {
        use Claim::{Excludes, Implies, Keeps, Unrestricted};
        if self.assume(Unrestricted(old)) || self.assume(Implies(new, old)) {
            return true;
        }
        let by_new = match self.step(new) {
            Step::All { .. } => self.any(new, |it| Keeps(it, old)),
            Step::But { .. } => self.assume(Keeps(self.both(new)[0], old)),
            _ if self.is_union(new) => self.all(new, |it| Keeps(it, old)),
            _ => self.in_step(new, old, Keeps),
        };
        by_new
            || match self.step(old) {
                Step::But { .. } => {
                    let [base, block] = self.both(old);
                    self.assume(Excludes(new, block)) && self.assume(Keeps(new, base))
                }
                _ => self.is_union(old) && self.all(old, |it| Keeps(new, it)),
            }
    }

    /// Whether the two are unions of as many parts, or read the same tuples, and `claim` holds of
    /// each pair of parts. That keeps the cost linear wherever a model has not changed.
    fn in_step(&mut self, one: Node, other: Node, claim: fn(Node, Node) -> Claim) -> bool {
        ((self.is_union(one) && self.is_union(other)) || self.read_the_same(one, other))
            && self.parts(one).count() == self.parts(other).count()
            && self.parts(one).zip(self.parts(other)).all(|it| self.assume(claim(it.0, it.1)))
    }

    /// Whether two leaves read one label, none of whose tuples meets a new or altered condition.
    fn read_the_same(&self, one: Node, other: Node) -> bool {
        let name = |node| Some(&self.plan(node).labels[references(self.step(node)).label?].name);
        let Some(name) = name(one).filter(|&it| Some(it) == name(other)) else { return false };
        let [old, new] = self.sides.map(|it| it.plan);
        let [Some(was), Some(is)] = [old, new].map(|it| Some(&it.labels[it.label(name)?])) else {
            return false;
        };
        let is_as_before = |condition: &String| {
            was.conditions.contains(condition)
                && old.conditions.get(condition) == new.conditions.get(condition)
        };
        // A tuple that lacked a condition gave nothing, but blocked all the same.
        (one.side == Side::Old || was.is_unconditional || !is.is_unconditional)
            && (!(self.has_conditions)(name) || is.conditions.iter().all(is_as_before))
    }

    fn all(&mut self, of: Node, claim: impl Fn(Node) -> Claim) -> bool {
        self.parts(of).all(|it| self.assume(claim(it)))
    }

    fn any(&mut self, of: Node, claim: impl Fn(Node) -> Claim) -> bool {
        self.parts(of).any(|it| self.assume(claim(it)))
    }

    /// An operator's operands, or the relation that a leaf goes on to.
    fn parts(&self, node: Node) -> impl Iterator<Item = Node> + use<'a> {
        let steps = &self.plan(node).definitions[node.definition as usize].steps;
        let target = references(self.step(node)).target.map(|it| Node::root(node.side, it));
        let operands = Step::operands(steps, node.step as usize);
        operands.map(move |step| Node { step: step as u32, ..node }).chain(target)
    }

    fn both(&self, exclusion: Node) -> [Node; 2] {
        let mut parts = self.parts(exclusion);
        [(); 2].map(|()| parts.next().expect("an exclusion has two operands"))
    }

    /// Naming another relation is a union of one part.
    fn is_union(&self, node: Node) -> bool {
        matches!(self.step(node), Step::Any { .. } | Step::Group { .. } | Step::Computed { .. })
    }

    fn is_live(&self, node: Node) -> bool {
        self.sides[node.side as usize].is_live[node.definition as usize][node.step as usize]
    }

    fn step(&self, node: Node) -> Step {
        self.plan(node).definitions[node.definition as usize].steps[node.step as usize]
    }

    fn plan(&self, node: Node) -> &'a Plan {
        self.sides[node.side as usize].plan
    }
}

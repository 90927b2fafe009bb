//! Flattens a valid model into steps, and marks its plain groups and the labels that can deny.

use std::collections::BTreeMap;

use super::{Definition, Graph, Plan, References, Rule, references};
use crate::Step;

pub(super) fn lower(mut graph: Graph, conditions: BTreeMap<String, String>) -> Plan {
    mark_labels(&mut graph);
    let Graph { names, rules, labels } = graph;
    let plain: Vec<_> = (0..).zip(&rules).map(|(at, rule)| is_plain(at, rule)).collect();
    let definitions = names.into_iter().zip(&rules).enumerate().map(|(place, (name, rule))| {
        let mut lowering = Lowering { place, plain: &plain, steps: Vec::new() };
        lowering.root(rule);
        Definition { name, steps: lowering.steps }
    });
    Plan { definitions: definitions.collect(), labels, conditions }
}

/// Any relation can be checked, so a label can deny if any reaches it through an odd number of
/// exclusions.
fn mark_labels(Graph { rules, labels, .. }: &mut Graph) {
    let reached =
        walk(rules, 0..rules.len(), true, |label, negated| labels[label].can_deny |= negated);
    let permissions = (0..rules.len()).filter(|&place| !reached[place][1]);
    walk(rules, permissions, true, |label, negated| labels[label].can_grant |= !negated);
    walk(rules, 0..rules.len(), false, |label, negated| labels[label].denies_at_home |= negated);
    let excluding = (0..rules.len()).filter(|&place| has_exclusion(&rules[place]));
    walk(rules, excluding, false, |label, negated| labels[label].can_be_blocked |= !negated);
}

fn has_exclusion(rule: &Rule) -> bool {
    match rule {
        Rule::Any(rules) | Rule::All(rules) => rules.iter().any(has_exclusion),
        Rule::But(_) => true,
        Rule::Leaf(_) => false,
    }
}

/// Visits the labels that `starts` lead to, and says whether each is under an odd number of
/// exclusions. Returns whether each relation was reached under an even number, and under an odd.
fn walk(
    rules: &[Rule],
    starts: impl Iterator<Item = usize>,
    follows_tuples: bool,
    mut visit: impl FnMut(usize, bool),
) -> Vec<[bool; 2]> {
    let mut unvisited = Vec::from_iter(starts.map(|place| (place, false)));
    let mut reached = vec![[false; 2]; rules.len()];
    while let Some((place, negated)) = unvisited.pop() {
        if !std::mem::replace(&mut reached[place][usize::from(negated)], true) {
            rules[place].each_leaf(negated, &mut |leaf, negated| {
                let References { label, target } = references(leaf);
                label.into_iter().for_each(|label| visit(label, negated));
                let target = target.filter(|_| follows_tuples || label.is_none());
                unvisited.extend(target.map(|target| (target, negated)));
            });
        }
    }
    reached
}

/// Whether the relation at `place` is just a set: of users, and of others like itself.
fn is_plain(place: u32, rule: &Rule) -> bool {
    match *rule {
        Rule::Any(ref rules) => rules.iter().all(|rule| is_plain(place, rule)),
        Rule::Leaf(Step::Direct { .. }) => true,
        Rule::Leaf(Step::Userset { target, .. }) => target == place,
        _ => false,
    }
}

struct Lowering<'a> {
    place: usize,
    plain: &'a [bool],
    steps: Vec<Step>,
}

impl Lowering<'_> {
    fn root(&mut self, rule: &Rule) {
        self.operator(rule);
        let nests = self.steps.iter().any(|step| matches!(step, Step::Userset { .. }));
        if self.plain[self.place] && nests {
            self.steps[0] = Step::Group { end: self.steps.len() as u32 };
        }
    }

    /// Appends one operand of an intersection or an exclusion. Tuples are read only by unions.
    fn operand(&mut self, rule: &Rule) {
        match *rule {
            Rule::Leaf(step @ Step::Computed { .. }) => self.steps.push(step),
            _ => self.operator(rule),
        }
    }

    /// Appends exactly one operator, and its operands.
    fn operator(&mut self, rule: &Rule) {
        let start = self.steps.len();
        self.steps.push(Step::Any { end: 0 });
        match rule {
            Rule::All(rules) => rules.iter().for_each(|rule| self.operand(rule)),
            Rule::But(rules) => rules.iter().for_each(|rule| self.operand(rule)),
            Rule::Any(_) | Rule::Leaf(_) => self.alternatives(rule),
        }
        let end = self.steps.len() as u32;
        self.steps[start] = match rule {
            Rule::All(_) => Step::All { end },
            Rule::But(_) => Step::But { end },
            Rule::Any(_) | Rule::Leaf(_) => Step::Any { end },
        };
    }

    /// Appends operands of a union, into which nested unions dissolve.
    fn alternatives(&mut self, rule: &Rule) {
        match *rule {
            Rule::Any(ref rules) => rules.iter().for_each(|rule| self.alternatives(rule)),
            Rule::All(_) | Rule::But(_) => self.operator(rule),
            Rule::Leaf(Step::Userset { label, target })
                if self.plain[target as usize] && target as usize != self.place =>
            {
                self.steps.push(Step::Groups { label, target });
            }
            Rule::Leaf(leaf) => self.steps.push(leaf),
        }
    }
}

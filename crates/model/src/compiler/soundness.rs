//! Refuses a relation that is defined by itself, or that nobody could ever have.

use super::resolve::invalid;
use super::{BadModel, Graph, Rule, references};
use crate::Step;

pub(super) fn check(graph: &Graph) -> Result<(), BadModel> {
    if let Some(name) = first_without(graph, is_grounded) {
        return Err(invalid(name, "depends on a cycle of relations with no tuple in between"));
    }
    match first_without(graph, has_entry) {
        Some(name) => Err(invalid(name, "can never hold, since no tuple with a user leads to it")),
        None => Ok(()),
    }
}

/// The first relation outside the least fixed point of `property`. A relation is judged again only
/// when one that it refers to has gained the property.
fn first_without(graph: &Graph, property: fn(&Rule, &[bool]) -> bool) -> Option<&str> {
    let mut dependents = vec![Vec::new(); graph.rules.len()];
    for (place, rule) in graph.rules.iter().enumerate() {
        rule.each_leaf(false, &mut |leaf, _| {
            references(leaf).target.into_iter().for_each(|target| dependents[target].push(place));
        });
    }
    dependents.iter_mut().for_each(Vec::dedup);
    let mut known: Vec<_> = graph.names.iter().map(|name| !name.contains('#')).collect();
    let mut unjudged = Vec::from_iter(0..known.len());
    while let Some(place) = unjudged.pop() {
        if !known[place] && property(&graph.rules[place], &known) {
            known[place] = true;
            unjudged.append(&mut dependents[place]);
        }
    }
    known.iter().position(|&it| !it).map(|place| graph.names[place].as_str())
}

fn is_grounded(rule: &Rule, known: &[bool]) -> bool {
    match rule {
        Rule::Any(rules) | Rule::All(rules) => rules.iter().all(|it| is_grounded(it, known)),
        Rule::But(rules) => rules.iter().all(|it| is_grounded(it, known)),
        Rule::Leaf(Step::Computed { target }) => known[*target as usize],
        Rule::Leaf(_) => true,
    }
}

fn has_entry(rule: &Rule, known: &[bool]) -> bool {
    match rule {
        Rule::Any(rules) => rules.iter().any(|it| has_entry(it, known)),
        Rule::All(rules) => rules.iter().all(|it| has_entry(it, known)),
        Rule::But(rules) => rules.iter().all(|it| has_entry(it, known)),
        Rule::Leaf(leaf) => references(*leaf).target.is_none_or(|target| known[target]),
    }
}

//! Which relations mean the same in two models, whatever the tuples.

use std::collections::{BTreeMap, BTreeSet};

use inforce_model::{Plan, Step};

/// A step by names, which are comparable between plans as places are not.
#[derive(PartialEq)]
struct NamedStep<'a> {
    code: u32,
    end: Option<u32>,
    label: Option<Admission<'a>>,
    target: Option<&'a str>,
}

/// Which tuples of a label count, and when.
#[derive(PartialEq)]
struct Admission<'a> {
    label: &'a str,
    is_unconditional: bool,
    conditions: BTreeMap<&'a str, &'a str>,
}

/// The relations of either plan whose answers may differ, and the others. Both are sorted.
pub(super) fn split_relations(plans: [&Plan; 2]) -> (Vec<&str>, Vec<&str>) {
    let definitions = plans.iter().flat_map(|plan| &plan.definitions);
    let names = BTreeSet::from_iter(definitions.map(|it| it.name.as_str()));
    let mut readers = BTreeMap::<_, Vec<_>>::new();
    let mut waiting = Vec::new();
    for &name in &names {
        let [present, proposed] = plans.map(|plan| named_steps(plan, name));
        waiting.extend((present != proposed).then_some(name));
        for target in present.into_iter().flatten().filter_map(|step| step.target) {
            readers.entry(target).or_default().push(name);
        }
    }
    let mut changed = BTreeSet::new();
    while let Some(name) = waiting.pop() {
        changed.insert(name);
        waiting.extend(readers.remove(name).unwrap_or_default());
    }
    names.into_iter().filter(|name| name.contains('#')).partition(|name| changed.contains(name))
}

fn named_steps<'a>(plan: &'a Plan, definition: &str) -> Option<Vec<NamedStep<'a>>> {
    let steps = &plan.definitions[plan.definition(definition)?].steps;
    Some(steps.iter().map(|&step| named_step(plan, step)).collect())
}

fn named_step(plan: &Plan, step: Step) -> NamedStep<'_> {
    let (label, target) = match step {
        Step::Any { .. } | Step::All { .. } | Step::But { .. } | Step::Group { .. } => (None, None),
        Step::Computed { target } => (None, Some(target)),
        Step::Direct { label, kind: target }
        | Step::Wildcard { label, kind: target }
        | Step::Userset { label, target }
        | Step::Groups { label, target }
        | Step::From { label, target } => (Some(label), Some(target)),
    };
    NamedStep {
        code: step.encode().0,
        end: step.end(),
        label: label.map(|place| admission(plan, place)),
        target: target.map(|place| plan.definitions[place as usize].name.as_str()),
    }
}

fn admission(plan: &Plan, place: u32) -> Admission<'_> {
    let label = &plan.labels[place as usize];
    let conditions = label.conditions.iter().map(|it| (it.as_str(), plan.conditions[it].as_str()));
    Admission {
        label: &label.name,
        is_unconditional: label.is_unconditional,
        conditions: conditions.collect(),
    }
}

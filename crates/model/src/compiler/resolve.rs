//! Checks every name of a model, and replaces it by the place of what it names.

use std::collections::BTreeMap;

use super::json::{Model, Restriction, Rewrite, Type};
use super::{BadModel, Graph, Label, MAX_RELATIONS, MAX_STEPS, Rule};
use crate::Step;
use crate::syntax::{is_relation, is_type};

const RESERVED: [&str; 2] = ["self", "this"];

/// Each `type` and `type#relation`, with the type's definition and the relation's name.
type Declared<'a> = BTreeMap<String, (&'a Type, Option<&'a str>)>;

pub(super) fn resolve(model: &Model) -> Result<Graph, BadModel> {
    let declared = declare(model).map_err(BadModel)?;
    let names = declared.keys().cloned().collect();
    let labels = labels(model, &declared)?;
    let mut resolver = Resolver { names, labels, tuples: BTreeMap::new(), steps_left: MAX_STEPS };
    let rules = declared.iter().map(|(name, &(owner, relation))| match relation {
        Some(relation) => resolver.relation(owner, relation).map_err(|why| invalid(name, &why)),
        None => Ok(Rule::Any(Vec::new())),
    });
    let rules = rules.collect::<Result<_, _>>()?;
    Ok(Graph { names: resolver.names, rules, labels: resolver.labels })
}

pub(super) fn invalid(relation: &str, why: &str) -> BadModel {
    BadModel(format!("the relation `{relation}` {why}"))
}

fn declare(model: &Model) -> Result<Declared<'_>, String> {
    if !["1.1", "1.2"].contains(&model.schema_version.as_str()) {
        return Err("`schema_version` must be 1.1 or 1.2".into());
    }
    let mut declared = Declared::new();
    for owner @ Type { name, relations, .. } in &model.type_definitions {
        if !is_type(name) || RESERVED.contains(&name.as_str()) {
            return Err(format!("{name:?} is reserved, or is no name for a type"));
        }
        if declared.insert(name.clone(), (owner, None)).is_some() {
            return Err(format!("the type `{name}` is defined twice"));
        }
        for relation in relations.keys() {
            if !is_relation(relation) || RESERVED.contains(&relation.as_str()) {
                return Err(format!("{relation:?} is reserved, or is no name for a relation"));
            }
            declared.insert(format!("{name}#{relation}"), (owner, Some(relation)));
        }
    }
    if !(1..=MAX_RELATIONS).contains(&declared.len()) {
        return Err(format!("a model must have 1 to {MAX_RELATIONS} types and relations"));
    }
    Ok(declared)
}

fn labels(model: &Model, declared: &Declared<'_>) -> Result<Vec<Label>, BadModel> {
    let mut labels = BTreeMap::<String, Label>::new();
    for (name, &(owner, relation)) in declared {
        for restriction in relation.map_or(&[][..], |it| owner.restrictions(it)) {
            let Restriction { kind, relation, wildcard, condition } = restriction;
            let target = restriction.target();
            if !is_type(kind) || !declared.contains_key(&target) {
                return Err(invalid(name, &format!("admits {target:?}, which is not defined")));
            } else if wildcard.is_some() && !relation.is_empty() {
                return Err(invalid(name, "admits a wildcard that has a relation"));
            } else if !condition.is_empty() && !model.conditions.contains_key(condition) {
                return Err(invalid(name, &format!("uses the undefined condition {condition:?}")));
            }
            let label = labels.entry(restriction.label(name)).or_default();
            label.is_mirrored = target == *name;
            label.is_unconditional |= condition.is_empty();
            label.conditions.extend((!condition.is_empty()).then(|| condition.clone()));
        }
    }
    Ok(labels.into_iter().map(|(name, label)| Label { name, ..label }).collect())
}

impl Restriction {
    /// The type or the relation that it refers to.
    fn target(&self) -> String {
        let Self { kind, relation, .. } = self;
        if relation.is_empty() { kind.clone() } else { format!("{kind}#{relation}") }
    }

    fn label(&self, relation: &str) -> String {
        format!("{relation}@{}{}", self.target(), if self.wildcard.is_some() { ":*" } else { "" })
    }
}

struct Resolver {
    names: Vec<String>,
    labels: Vec<Label>,
    /// The steps that read each relation's tuples. A model can ask for them thousands of times.
    tuples: BTreeMap<String, Vec<Step>>,
    steps_left: usize,
}

impl Resolver {
    fn relation(&mut self, owner: &Type, relation: &str) -> Result<Rule, String> {
        let rewrite = &owner.relations[relation];
        match (is_assignable(rewrite), owner.restrictions(relation).is_empty()) {
            (true, true) => Err("takes tuples, so it needs `directly_related_user_types`".into()),
            (false, false) => Err("takes no tuples, but has `directly_related_user_types`".into()),
            _ => self.rule(owner, relation, rewrite),
        }
    }

    fn rule(&mut self, owner: &Type, relation: &str, rewrite: &Rewrite) -> Result<Rule, String> {
        self.spend(1)?;
        let mut each = |rewrites: &[Rewrite]| match rewrites {
            [] | [_] => Err("has a union or an intersection of fewer than 2".to_owned()),
            _ => rewrites.iter().map(|it| self.rule(owner, relation, it)).collect(),
        };
        match rewrite {
            Rewrite::Union(children) => each(children).map(Rule::Any),
            Rewrite::Intersection(children) => each(children).map(Rule::All),
            Rewrite::Difference(sides) => {
                let base = self.rule(owner, relation, &sides[0])?;
                Ok(Rule::But(Box::new([base, self.rule(owner, relation, &sides[1])?])))
            }
            Rewrite::This => self.tuples(owner, relation).map(any_of),
            Rewrite::From { tupleset, relation } => self.links(owner, tupleset, relation),
            Rewrite::Computed(other) => {
                let target = self.place(&format!("{}#{other}", owner.name));
                Ok(Rule::Leaf(Step::Computed { target: target.ok_or_else(|| undefined(other))? }))
            }
        }
    }

    /// A step for each label of a relation. Those that need no walk come first.
    fn tuples(&mut self, owner: &Type, relation: &str) -> Result<Vec<Step>, String> {
        let name = format!("{}#{relation}", owner.name);
        let restrictions = owner.restrictions(relation);
        self.spend(restrictions.len())?;
        if let Some(steps) = self.tuples.get(&name) {
            return Ok(steps.clone());
        }
        let step = |restriction: &Restriction| {
            let wanted = restriction.label(&name);
            let label = self.labels.partition_point(|it| it.name < wanted) as u32;
            let target = self.place(&restriction.target()).expect("the labels were checked");
            match (restriction.wildcard, restriction.relation.as_str()) {
                (Some(_), _) => Step::Wildcard { label, kind: target },
                (None, "") => Step::Direct { label, kind: target },
                (None, _) => Step::Userset { label, target },
            }
        };
        let mut steps: Vec<_> = restrictions.iter().map(step).collect();
        steps.sort_unstable_by_key(|step| step.encode());
        steps.dedup();
        self.tuples.insert(name, steps.clone());
        Ok(steps)
    }

    fn links(&mut self, owner: &Type, tupleset: &str, relation: &str) -> Result<Rule, String> {
        let unfit =
            || format!("follows `{tupleset}`, which must take only tuples of plain objects");
        let Rewrite::This = owner.relations.get(tupleset).ok_or_else(|| undefined(tupleset))?
        else {
            return Err(unfit());
        };
        let mut steps = Vec::new();
        for step in self.tuples(owner, tupleset)? {
            let Step::Direct { label, kind } = step else { return Err(unfit()) };
            if let Some(target) = self.place(&format!("{}#{relation}", self.names[kind as usize])) {
                self.labels[label as usize].is_mirrored = true;
                steps.push(Step::From { label, target });
            }
        }
        if steps.is_empty() {
            return Err(format!("asks for {relation:?}, which no type of `{tupleset}` defines"));
        }
        Ok(any_of(steps))
    }

    fn place(&self, name: &str) -> Option<u32> {
        self.names.binary_search_by(|it| it.as_str().cmp(name)).ok().map(|place| place as u32)
    }

    fn spend(&mut self, steps: usize) -> Result<(), String> {
        let too_large = || format!("takes the model past {MAX_STEPS} steps");
        self.steps_left = self.steps_left.checked_sub(steps).ok_or_else(too_large)?;
        Ok(())
    }
}

fn any_of(steps: Vec<Step>) -> Rule {
    Rule::Any(steps.into_iter().map(Rule::Leaf).collect())
}

fn undefined(relation: &str) -> String {
    format!("refers to {relation:?}, which its type does not define")
}

fn is_assignable(rewrite: &Rewrite) -> bool {
    match rewrite {
        Rewrite::This => true,
        Rewrite::Computed(_) | Rewrite::From { .. } => false,
        Rewrite::Union(all) | Rewrite::Intersection(all) => all.iter().any(is_assignable),
        Rewrite::Difference(sides) => sides.iter().any(is_assignable),
    }
}

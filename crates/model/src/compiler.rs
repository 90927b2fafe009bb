//! Turns a model's JSON into a plan: `json` reads it, `resolve` checks its names, `soundness`
//! checks its graph, and `lower` flattens it.
//!
//! Nodes compile a model again whenever they replay it, so what is valid here must stay valid. A
//! stricter rule belongs before the log.

mod bounds;
mod comparison;
mod conditions;
mod json;
mod lower;
mod readers;
mod resolve;
mod soundness;
mod succession;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub use self::bounds::Leaf;
pub use self::comparison::Populated;
pub use self::json::Rewrite;
pub use self::readers::{Reader, Readers};
pub use self::succession::{Loss, Suspect};
use crate::Step;

/// The longest JSON of a model. It is OpenFGA's default too.
pub const MAX_MODEL_BYTES: usize = 256 << 10;
/// The most types and relations of a model, together.
pub const MAX_RELATIONS: usize = 2_000;
/// The most steps that a model may expand to. Each `this` and `from` takes one for each kind of user.
pub const MAX_STEPS: usize = 20_000;

/// Why a model is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadModel(String);

/// A valid model, in the form that checks run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Every type and every relation, sorted by name.
    pub definitions: Vec<Definition>,
    /// Every kind of tuple that the model admits, sorted by name.
    pub labels: Vec<Label>,
    /// The text of each [`Condition`](crate::Condition), by name.
    pub conditions: BTreeMap<String, String>,
}

/// A type, or a relation of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Definition {
    /// `type` or `type#relation`.
    pub name: String,
    /// The first is an operator that spans the rest. A type has an empty union.
    pub steps: Vec<Step>,
}

/// The tuples of one relation that have one kind of user.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// As [`Tuple::label`](crate::Tuple::label) spells it.
    pub name: String,
    /// Whether a tuple may have no condition.
    pub is_unconditional: bool,
    /// The conditions that a tuple may have.
    pub conditions: Vec<String>,
    /// Whether checks read its tuples from both ends: a link that `from` follows, or a group
    /// nested in its own relation.
    pub is_mirrored: bool,
    /// Whether some check can be denied because of such a tuple, so that removing it gives access.
    pub can_deny: bool,
    /// Whether such a tuple can give a permission: a relation that no exclusion subtracts.
    pub can_grant: bool,
    /// Whether it can deny a check on its own object, without a userset or a link that leads to it.
    pub denies_at_home: bool,
    /// Whether it can give, on its own object, a relation that has an exclusion.
    pub can_be_blocked: bool,
}

impl Plan {
    /// Validates a model of schema 1.1 or 1.2, and compiles it.
    pub fn compile(json: &str) -> Result<Self, BadModel> {
        if json.len() > MAX_MODEL_BYTES {
            return Err(BadModel(format!("a model may take {MAX_MODEL_BYTES} bytes of JSON")));
        }
        let model = serde_json::from_str(json).map_err(|error| BadModel(error.to_string()))?;
        let conditions = conditions::spell(&model)?;
        let graph = resolve::resolve(&model)?;
        soundness::check(&graph)?;
        Ok(lower::lower(graph, conditions))
    }

    /// The place of `type` or `type#relation` in `definitions`.
    pub fn definition(&self, name: &str) -> Option<usize> {
        self.definitions.binary_search_by(|it| it.name.as_str().cmp(name)).ok()
    }

    /// The place of a label in `labels`.
    pub fn label(&self, name: &str) -> Option<usize> {
        self.labels.binary_search_by(|it| it.name.as_str().cmp(name)).ok()
    }
}

/// A model whose names have become places in its lists.
struct Graph {
    names: Vec<String>,
    /// What defines each name. A type has an empty union.
    rules: Vec<Rule>,
    labels: Vec<Label>,
}

/// An expression. It is no deeper than the JSON parser's limit on nesting allows.
enum Rule {
    Any(Vec<Rule>),
    All(Vec<Rule>),
    But(Box<[Rule; 2]>),
    /// Any step but an operator.
    Leaf(Step),
}

impl Rule {
    /// Visits each leaf, and says whether it is under an odd number of exclusions.
    fn each_leaf(&self, negated: bool, visit: &mut impl FnMut(Step, bool)) {
        match self {
            Self::Any(rules) | Self::All(rules) => {
                rules.iter().for_each(|rule| rule.each_leaf(negated, visit));
            }
            Self::But(rules) => {
                rules[0].each_leaf(negated, visit);
                rules[1].each_leaf(!negated, visit);
            }
            Self::Leaf(step) => visit(*step, negated),
        }
    }
}

struct References {
    /// The label that a leaf reads.
    label: Option<usize>,
    /// The relation that it goes on to.
    target: Option<usize>,
}

fn references(leaf: Step) -> References {
    let (label, target) = match leaf {
        Step::Direct { label, .. } | Step::Wildcard { label, .. } => (Some(label as usize), None),
        Step::Userset { label, target }
        | Step::Groups { label, target }
        | Step::From { label, target } => (Some(label as usize), Some(target as usize)),
        Step::Computed { target } => (None, Some(target as usize)),
        Step::Any { .. } | Step::All { .. } | Step::But { .. } | Step::Group { .. } => (None, None),
    };
    References { label, target }
}

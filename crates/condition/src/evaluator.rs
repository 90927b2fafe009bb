//! Evaluates the conditions that one check meets.

use std::cell::RefCell;
use std::sync::Arc;

use cel::{Context, Env, Value};
use foldhash::HashMap;
use inforce_model::{Condition, Parameter, Unanswerable};

use crate::budget::{self, BYTES_PER_UNIT, Spent, spend};
use crate::functions::environment;
use crate::panics;
use crate::program::{Program, with_stack};
use crate::values::{Values, convert};

/// A thread forgets all its programs when it has this many.
const MAX_PROGRAMS: usize = 512;

/// The bytes of JSON that cost a unit to read, or to convert.
const JSON_BYTES_PER_UNIT: usize = 4;

thread_local! {
    /// Each thread has its own, so that a check takes no lock, and a fork inherits none.
    static PROGRAMS: RefCell<Programs> = RefCell::new(Programs::new());
}

struct Programs {
    env: Arc<Env>,
    /// By their text, which unlike an id means the same in every region and at every position.
    compiled: HashMap<Box<str>, Option<Program>>,
}

/// The context of one check, and what is left of its budget. Making one allocates nothing.
pub struct Evaluator<'a> {
    context: &'a str,
    values: Option<Values>,
    left: Option<usize>,
}

impl<'a> Evaluator<'a> {
    /// For a check that has this context.
    #[inline]
    pub const fn new(context: &'a str) -> Self {
        Self { context, values: None, left: Some(budget::PER_CHECK) }
    }

    /// Whether `condition` holds for a tuple that has the context `own`, which overrides the check's.
    /// Every parameter needs a value, even one that the expression would not reach.
    pub fn holds(&mut self, condition: Condition<'_>, own: &str) -> Result<bool, Unanswerable> {
        let mut left = self.left;
        let evaluate = || with_stack(|| self.evaluate(condition, own));
        let outcome = budget::draw_on(&mut left, || panics::contain(evaluate));
        self.left = left;
        left.ok_or(Unanswerable::TooComplex)?;
        outcome.unwrap_or(Err(Unanswerable::ConditionFailed))
    }

    /// The units of work that it has done, up to its budget.
    pub fn spent(&self) -> usize {
        budget::PER_CHECK - self.left.unwrap_or(0)
    }

    fn evaluate(&mut self, condition: Condition<'_>, own: &str) -> Result<bool, Unanswerable> {
        // This pays for compiling too, so that the answer does not depend on what a thread has kept.
        spend(condition.0.len() / BYTES_PER_UNIT + own.len() / JSON_BYTES_PER_UNIT)?;
        spend(self.context.len() / JSON_BYTES_PER_UNIT)?;
        let read =
            |json| serde_json::from_str::<Values>(json).map_err(|_| Unanswerable::ConditionFailed);
        let (own, given) = match &mut self.values {
            Some(given) => (read(own)?, given),
            unread => (read(own)?, unread.insert(read(self.context)?)),
        };
        // A newer model may have renamed the parameter, and the caller must not get to choose it.
        let is_declared = |key: &&String| condition.parameters().any(|(name, _)| name == *key);
        if let Some(stray) = own.keys().find(|key| !is_declared(key)) {
            return Err(Unanswerable::UndeclaredParameter(Parameter::new(stray)));
        }
        PROGRAMS.with_borrow_mut(|programs| {
            let mut variables = Context::with_env(Arc::clone(&programs.env));
            for (name, kind) in condition.parameters() {
                let json = own.get(name).or_else(|| given.get(name));
                let json =
                    json.ok_or_else(|| Unanswerable::MissingParameter(Parameter::new(name)))?;
                let value = convert(kind, json)
                    .ok_or_else(|| Unanswerable::MistypedParameter(Parameter::new(name)))?;
                variables.add_variable_as_val(name, value);
            }
            let Program { tree, cost } =
                programs.of(condition.expression()).ok_or(Unanswerable::ConditionFailed)?;
            spend(*cost)?;
            match variables.resolve(tree) {
                Ok(Value::Bool(holds)) => Ok(holds),
                _ => Err(Unanswerable::ConditionFailed),
            }
        })
    }
}

impl Programs {
    fn new() -> Self {
        Self { env: Arc::new(environment()), compiled: HashMap::default() }
    }

    fn of(&mut self, expression: &str) -> Option<&Program> {
        if !self.compiled.contains_key(expression) {
            if self.compiled.len() >= MAX_PROGRAMS {
                self.compiled.clear();
            }
            self.compiled.insert(expression.into(), Program::compile(expression).ok());
        }
        self.compiled[expression].as_ref()
    }
}

impl From<Spent> for Unanswerable {
    fn from(_: Spent) -> Self {
        Self::TooComplex
    }
}

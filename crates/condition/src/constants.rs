//! Evaluates what a condition can compute without a context, so that a misspelled duration, network,
//! pattern or time zone refuses the model, and does not fail every check.

use std::sync::Arc;

use cel::common::ast::{CallExpr, Expr};
use cel::{Context, IdedExpr, Value};

use crate::budget::{self, spend};
use crate::functions::{self, GETTERS};
use crate::program::{Program, operands, parse};

/// Why a constant in `expression` has no value.
pub(crate) fn check(expression: &str) -> Result<(), String> {
    let context = Context::with_env(Arc::new(functions::environment()));
    let mut tree = parse(expression)?;
    let mut left = Some(budget::PER_CHECK);
    let outcome = budget::draw_on(&mut left, || is_constant(&mut tree, &context));
    left.ok_or("its constants alone exceed the budget of a check")?;
    outcome.map(drop)
}

/// Whether `node` reads no variable. Each call in it that reads none is tried.
fn is_constant(node: &mut IdedExpr, context: &Context<'_, '_>) -> Result<bool, String> {
    let operands = operands(node).into_iter().map(|it| is_constant(it, context));
    let constants = operands.collect::<Result<Vec<_>, _>>()?;
    match (&node.expr, &*constants) {
        (Expr::Ident(_), _) => return Ok(false),
        (Expr::Call(_), all) if !all.contains(&false) => evaluate(node.clone(), context)?,
        (Expr::Call(call), [false, true]) => {
            if let Some(subject) = any_subject(&call.func_name) {
                let target = Some(Box::new(parse(subject)?));
                let args = Vec::from_iter(call.args.last().cloned());
                let expr = Expr::Call(CallExpr { func_name: call.func_name.clone(), target, args });
                evaluate(IdedExpr { id: node.id, expr }, context)?;
            }
        }
        _ => {}
    }
    Ok(!constants.contains(&false))
}

/// For a method that parses its argument, a value to call it on.
fn any_subject(method: &str) -> Option<&'static str> {
    match method {
        "matches" => Some("''"),
        "in_cidr" => Some("ipaddress('::')"),
        _ => GETTERS.contains(&method).then_some("timestamp(0)"),
    }
}

fn evaluate(tree: IdedExpr, context: &Context<'_, '_>) -> Result<(), String> {
    let Program { tree, cost } = Program::of(tree)?;
    let outcome = spend(cost).map_err(Into::into).and_then(|()| Value::resolve_val(&tree, context));
    outcome.map(drop).map_err(|why| format!("a constant has no value: {why}"))
}

//! Checks the syntax and the types of conditions, with a second library: the first has no checker.
//!
//! This runs before the log and never in it, so its verdicts may change between releases.

mod rules;

use std::{io, thread};

use cel_core::parser::{MacroRegistry, ParseOptions, parse_with_options};
use cel_core::{CelType, Env, Expr, FunctionDecl, OverloadDecl, SpannedExpr};
use inforce_model::{Condition, Kind, Type};

use self::rules::{Types, has_only_literal_keys};
use crate::program::Program;
use crate::{constants, panics};

/// The checker's parser has no limit on depth. This holds an expression that is all parentheses.
const STACK_BYTES: usize = 64 << 20;

/// The macros of standard CEL. The checker knows more, and `optMap` doubles a tree at each use.
const MACROS: [(&str, usize, bool); 7] = [
    ("has", 1, false),
    ("all", 2, true),
    ("exists", 2, true),
    ("exists_one", 2, true),
    ("filter", 2, true),
    ("map", 2, true),
    ("map", 3, true),
];

/// The most of the checker's message that is passed on.
const MAX_MESSAGE_BYTES: usize = 500;

/// Why the first of these named conditions that is invalid is so. The outer error says that no
/// thread could be started, which is no verdict.
pub fn check<'a>(conditions: &[(&'a str, Condition<'a>)]) -> io::Result<Result<(), String>> {
    check_on_stack(conditions, STACK_BYTES)
}

fn check_on_stack<'a>(
    conditions: &[(&'a str, Condition<'a>)],
    stack_bytes: usize,
) -> io::Result<Result<(), String>> {
    if conditions.is_empty() {
        return Ok(Ok(()));
    }
    let each = || {
        conditions.iter().try_for_each(|&(name, condition)| {
            let outcome = panics::contain(|| check_one(condition));
            outcome.unwrap_or_else(|| Err("it could not be checked".to_owned())).map_err(|why| {
                let why = &why[..why.floor_char_boundary(MAX_MESSAGE_BYTES)];
                format!("the condition `{name}` is invalid: {why}")
            })
        })
    };
    thread::scope(|scope| {
        let thread = thread::Builder::new().name("conditions".into()).stack_size(stack_bytes);
        Ok(thread.spawn_scoped(scope, each)?.join().expect("panics are contained"))
    })
}

fn check_one(condition: Condition<'_>) -> Result<(), String> {
    Program::compile(condition.expression())?;
    let address = address();
    let text = CelType::String;
    let parse = OverloadDecl::function("ipaddress", vec![text.clone()], address.clone());
    let in_cidr = OverloadDecl::method("in_cidr", vec![address, text], CelType::Bool);
    let mut env = Env::with_standard_library()
        .with_function(FunctionDecl::new("ipaddress").with_overload(parse))
        .with_function(FunctionDecl::new("in_cidr").with_overload(in_cidr));
    condition.parameters().for_each(|(name, kind)| env.add_variable(name, cel_type(kind)));
    let tree = parse_tree(condition.expression())?;
    if !nodes(&tree).all(has_only_literal_keys) {
        return Err("the keys of a map must be literals".to_owned());
    }
    let checked = env.check(&tree);
    if let Some(error) = checked.errors.first() {
        return Err(error.to_string());
    }
    if checked.get_type(tree.id) != Some(&CelType::Bool) {
        return Err("it must yield a bool".to_owned());
    }
    if let Some(objection) = nodes(&tree).find_map(|node| Types(&checked).objection(node)) {
        return Err(objection.to_owned());
    }
    constants::check(condition.expression())
}

fn parse_tree(expression: &str) -> Result<SpannedExpr, String> {
    let all = MacroRegistry::standard();
    let mut macros = MacroRegistry::new();
    let standard =
        MACROS.iter().filter_map(|&(name, count, is_method)| all.lookup(name, count, is_method));
    standard.for_each(|it| macros.register(it.clone()));
    let parsed = parse_with_options(expression, ParseOptions::with_macros(macros)).into_result();
    parsed.map_err(|errors| errors.first().map(ToString::to_string).unwrap_or_default())
}

fn nodes(tree: &SpannedExpr) -> impl Iterator<Item = &SpannedExpr> {
    let mut pending = vec![tree];
    std::iter::from_fn(move || pending.pop().inspect(|node| pending.extend(operands(node))))
}

fn operands(node: &SpannedExpr) -> Vec<&SpannedExpr> {
    match &node.node {
        Expr::Map(entries) => entries.iter().map(|it| &it.value).collect(),
        Expr::List(items) => items.iter().map(|it| &it.expr).collect(),
        Expr::Unary { expr, .. }
        | Expr::Member { expr, .. }
        | Expr::MemberTestOnly { expr, .. } => vec![expr],
        Expr::Binary { left, right, .. } | Expr::Index { expr: left, index: right, .. } => {
            vec![left, right]
        }
        Expr::Ternary { cond, then_expr, else_expr } => vec![cond, then_expr, else_expr],
        Expr::Call { expr, args } => args.iter().chain([&**expr]).collect(),
        Expr::Comprehension(it) => vec![&it.iter_range, &it.loop_step],
        _ => Vec::new(),
    }
}

fn cel_type(kind: Type<'_>) -> CelType {
    match kind.kind() {
        None | Some(Kind::Any) => CelType::Dyn,
        Some(Kind::Bool) => CelType::Bool,
        Some(Kind::String) => CelType::String,
        Some(Kind::Int) => CelType::Int,
        Some(Kind::Uint) => CelType::UInt,
        Some(Kind::Double) => CelType::Double,
        Some(Kind::Duration) => CelType::Duration,
        Some(Kind::Timestamp) => CelType::Timestamp,
        Some(Kind::IpAddress) => address(),
        Some(Kind::List(item)) => CelType::list(cel_type(item)),
        Some(Kind::Map(value)) => CelType::map(CelType::String, cel_type(value)),
    }
}

fn address() -> CelType {
    CelType::abstract_type("ipaddress", &[])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_cannot_start_makes_no_condition_invalid() {
        let conditions = [("c", Condition("\ntrue"))];
        assert_eq!(check(&conditions).unwrap(), Ok(()));
        assert!(check_on_stack(&conditions, usize::MAX / 4).is_err());
    }
}

//! Parses an expression, and rewrites it to pay the [`budget`](crate::budget) as it runs.
//!
//! An operator takes time in proportion to its operands. Those come from variables, from literals
//! and from `+`. So a program pays for what the first and the last yield, and a loop pays in advance
//! for the nodes and the literals of its body.

use cel::IdedExpr;
use cel::common::ast::{CallExpr, EntryExpr, Expr, LiteralValue, operators};
use cel::parser::PrattParser;

use crate::budget::BYTES_PER_UNIT;
use crate::functions::{LOOP, WEIGH};

const NO_MESSAGES: &str = "there are no message types";

/// The library parses and evaluates recursively, on the caller's stack.
const MAX_DEPTH: u16 = 32;

/// The deepest expression takes up to 384 KiB of that, and a thread of musl's has 128.
const STACK_BYTES: usize = 512 << 10;

/// Runs `work` on this stack if it has room for any program, or else on a new one.
pub(crate) fn with_stack<T>(work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(STACK_BYTES, 2 * STACK_BYTES, work)
}

pub(crate) struct Program {
    pub(crate) tree: IdedExpr,
    /// The units for going through the tree once.
    pub(crate) cost: usize,
}

impl Program {
    pub(crate) fn compile(expression: &str) -> Result<Self, String> {
        let parser = PrattParser::new().max_recursion_depth(MAX_DEPTH).error_recovery_limit(1);
        let mut tree = parser.parse(expression).map_err(|errors| {
            let first = errors.errors.first();
            first.map(|it| format!("{} at {}:{}", it.msg, it.pos.0, it.pos.1)).unwrap_or_default()
        })?;
        Ok(Self { cost: meter(&mut tree, MAX_DEPTH)?, tree })
    }
}

/// Rewrites a node and all below it, and returns their cost.
fn meter(node: &mut IdedExpr, depth: u16) -> Result<usize, String> {
    let depth = depth.checked_sub(1).ok_or_else(|| format!("it nests over {MAX_DEPTH} deep"))?;
    let is_weighed = match &node.expr {
        Expr::Ident(_) => !is_accumulator(node),
        Expr::Call(call) => call.func_name == operators::ADD && !is_accumulator(&call.args[0]),
        _ => false,
    };
    let below = match &mut node.expr {
        Expr::Literal(LiteralValue::String(text)) => text.inner().len() / BYTES_PER_UNIT,
        Expr::Literal(LiteralValue::Bytes(bytes)) => bytes.inner().len() / BYTES_PER_UNIT,
        Expr::Literal(_) => 0,
        Expr::Ident(name) => name.len() / BYTES_PER_UNIT,
        Expr::Select(it) => it.field.len() / BYTES_PER_UNIT + meter(&mut it.operand, depth)?,
        Expr::Call(it) => {
            meter_all(it.target.as_deref_mut().into_iter().chain(&mut it.args), depth)?
        }
        Expr::List(list) => meter_all(&mut list.elements, depth)?,
        Expr::Map(map) => {
            let values = map.entries.iter_mut().map(|entry| match &mut entry.expr {
                EntryExpr::MapEntry(it) => meter_all([&mut it.key, &mut it.value], depth),
                EntryExpr::StructField(_) => Err(NO_MESSAGES.to_owned()),
            });
            values.sum::<Result<_, _>>()?
        }
        Expr::Comprehension(it) => {
            let body = meter_all([&mut it.loop_cond, &mut it.loop_step], depth)?;
            let rest = meter_all([&mut it.iter_range, &mut it.accu_init, &mut it.result], depth)?;
            let each = Expr::Literal(LiteralValue::Int((body as i64).into()));
            wrap(&mut it.iter_range, LOOP, Some(IdedExpr { id: 0, expr: each }));
            rest
        }
        Expr::Struct(_) | Expr::Unspecified => return Err(NO_MESSAGES.to_owned()),
    };
    if is_weighed {
        wrap(node, WEIGH, None);
    }
    Ok(1 + below)
}

fn meter_all<'a>(
    nodes: impl IntoIterator<Item = &'a mut IdedExpr>,
    depth: u16,
) -> Result<usize, String> {
    nodes.into_iter().map(|node| meter(node, depth)).sum()
}

/// The library appends to a macro's result in place, if it finds that step as it wrote it.
fn is_accumulator(node: &IdedExpr) -> bool {
    matches!(&node.expr, Expr::Ident(name) if name.starts_with('@'))
}

fn wrap(node: &mut IdedExpr, function: &str, argument: Option<IdedExpr>) {
    let args = [std::mem::take(node)].into_iter().chain(argument).collect();
    node.expr = Expr::Call(CallExpr { func_name: function.to_owned(), target: None, args });
}

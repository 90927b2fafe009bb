//! Parses an expression, binds its calls to the functions that we admit, and rewrites it to pay the [`budget`](crate::budget) as it runs.
//!
//! An operator takes time in proportion to its operands. Those come from variables, from literals
//! and from `+`. So a program pays for what the first and the last yield, and a loop pays in advance
//! for the nodes and the literals of its body.

use cel::IdedExpr;
use cel::common::ast::{CallExpr, EntryExpr, Expr, LiteralValue, operators};
use cel::parser::PrattParser;

use crate::budget::BYTES_PER_UNIT;
use crate::functions::{self, GETTERS, LOOP, WEIGH, ZONED};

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
        Self::of(parse(expression)?)
    }

    pub(crate) fn of(mut tree: IdedExpr) -> Result<Self, String> {
        Ok(Self { cost: meter(&mut tree, MAX_DEPTH)?, tree })
    }
}

pub(crate) fn parse(expression: &str) -> Result<IdedExpr, String> {
    let parser = PrattParser::new().max_recursion_depth(MAX_DEPTH).error_recovery_limit(1);
    parser.parse(expression).map_err(|errors| {
        let first = errors.errors.first();
        first.map(|it| format!("{} at {}:{}", it.msg, it.pos.0, it.pos.1)).unwrap_or_default()
    })
}

/// The nodes right below `node`. A method's subject comes before its arguments.
pub(crate) fn operands(node: &mut IdedExpr) -> Vec<&mut IdedExpr> {
    match &mut node.expr {
        Expr::Select(it) => vec![&mut it.operand],
        Expr::Call(it) => it.target.as_deref_mut().into_iter().chain(&mut it.args).collect(),
        Expr::List(it) => it.elements.iter_mut().collect(),
        Expr::Map(it) => {
            let entries = it.entries.iter_mut().flat_map(|entry| match &mut entry.expr {
                EntryExpr::MapEntry(it) => vec![&mut it.key, &mut it.value],
                EntryExpr::StructField(it) => vec![&mut it.value],
            });
            entries.collect()
        }
        Expr::Comprehension(it) => {
            vec![
                &mut it.iter_range,
                &mut it.accu_init,
                &mut it.loop_cond,
                &mut it.loop_step,
                &mut it.result,
            ]
        }
        Expr::Literal(_) | Expr::Ident(_) | Expr::Struct(_) | Expr::Unspecified => Vec::new(),
    }
}

/// Rewrites a node and all below it, and returns their cost.
fn meter(node: &mut IdedExpr, depth: u16) -> Result<usize, String> {
    let depth = depth.checked_sub(1).ok_or_else(|| format!("it nests over {MAX_DEPTH} deep"))?;
    let is_weighed = match &node.expr {
        Expr::Ident(_) => !is_accumulator(node),
        Expr::Call(call) => {
            matches!(&*call.func_name, operators::ADD | operators::SUBSTRACT)
                && !is_accumulator(&call.args[0])
        }
        _ => false,
    };
    let below = match &mut node.expr {
        Expr::Literal(LiteralValue::String(text)) => text.inner().len() / BYTES_PER_UNIT,
        Expr::Literal(LiteralValue::Bytes(_)) => return Err("there are no bytes".to_owned()),
        Expr::Literal(_) => 0,
        Expr::Ident(name) => name.len() / BYTES_PER_UNIT,
        Expr::Select(it) => it.field.len() / BYTES_PER_UNIT + meter(&mut it.operand, depth)?,
        Expr::Call(it) => {
            functions::bind(&mut it.func_name)?;
            let cost = meter_all(it.target.as_deref_mut().into_iter().chain(&mut it.args), depth)?;
            let has_zone = GETTERS.contains(&&*it.func_name) && !it.args.is_empty();
            if has_zone && let Some(time) = &mut it.target {
                wrap(time, ZONED, None);
            }
            cost
        }
        Expr::List(_) | Expr::Map(_) => meter_all(operands(node), depth)?,
        Expr::Comprehension(it) => {
            let body = meter_all([&mut it.loop_cond, &mut it.loop_step], depth)?;
            let rest = meter_all([&mut it.iter_range, &mut it.accu_init, &mut it.result], depth)?;
            let each = Expr::Literal(LiteralValue::Int((body as i64).into()));
            wrap(&mut it.iter_range, LOOP, Some(IdedExpr { id: 0, expr: each }));
            rest
        }
        Expr::Struct(_) | Expr::Unspecified => return Err("there are no message types".to_owned()),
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

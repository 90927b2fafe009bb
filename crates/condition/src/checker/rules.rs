//! What our checker's library admits, but OpenFGA refuses or evaluates differently.

use cel_core::{BinaryOp, CelType, CheckResult, Expr, SpannedExpr};

use super::{address, nodes, operands};

/// With a variable as a key, each `map` could double the size of a type, and the time to check it.
pub(super) fn has_only_literal_keys(node: &SpannedExpr) -> bool {
    let Expr::Map(entries) = &node.node else { return true };
    let mut keys = entries.iter().map(|it| &it.key.node);
    keys.all(|it| matches!(it, Expr::String(_) | Expr::Int(_) | Expr::UInt(_) | Expr::Bool(_)))
}

/// The types of an expression's nodes.
pub(super) struct Types<'a>(pub(super) &'a CheckResult);

impl Types<'_> {
    /// The rule that `node` breaks, if it breaks any.
    pub(super) fn objection(&self, node: &SpannedExpr) -> Option<&'static str> {
        match &node.node {
            _ if self.hides_address(node) => Some("an `ipaddress` may not be mixed with `any`"),
            Expr::Binary { op, left, right } if self.mixes_types(*op, left, right) => {
                Some("both sides of a comparison must be of one type")
            }
            Expr::Call { expr, args }
                if is_named(expr, "string")
                    && args.iter().any(|it| self.is_spelled_otherwise(it)) =>
            {
                Some("`string` takes no double, duration or timestamp")
            }
            Expr::Index { index, .. } if !self.is_key(index) => {
                Some("an index must be a string, a number or a bool")
            }
            Expr::Comprehension(it) if nodes(&it.iter_range).any(is_empty_list) => {
                Some("a macro cannot go through `[]`, whose items have no type")
            }
            Expr::Comprehension(it) if self.may_be_any(&it.iter_range) => {
                Some("a macro cannot go through an `any`; declare a list or a map, or use `dyn`")
            }
            Expr::Comprehension(it) if !self.may_have_items(&it.iter_range) => {
                Some("a macro must go through a list or a map; if this may be one, use `dyn`")
            }
            Expr::Unary { expr, .. } if matches!(&expr.node, Expr::Unary { expr, .. } if self.is_dyn(expr)) => {
                Some("an `any` may not be negated twice")
            }
            _ => None,
        }
    }

    /// In OpenFGA, a list that holds an address equals a list that holds a number in its place.
    fn hides_address(&self, node: &SpannedExpr) -> bool {
        let nodes = operands(node).into_iter().chain([node]);
        let innermost = Vec::from_iter(nodes.map(|it| innermost(self.of(it))));
        innermost.contains(&&address()) && innermost.contains(&&CelType::Dyn)
    }

    fn mixes_types(&self, op: BinaryOp, left: &SpannedExpr, right: &SpannedExpr) -> bool {
        use BinaryOp::{Eq, Ge, Gt, Le, Lt, Ne};
        let is_scalar = |it: &SpannedExpr| {
            !self.is_dyn(it)
                && innermost(self.of(it)) == self.of(it)
                && !matches!(self.of(it), CelType::Type(_))
        };
        matches!(op, Eq | Ne | Lt | Le | Gt | Ge)
            && is_scalar(left)
            && is_scalar(right)
            && self.of(left) != self.of(right)
    }

    /// Go has its own spellings of doubles and durations, and remembers a timestamp's offset.
    fn is_spelled_otherwise(&self, node: &SpannedExpr) -> bool {
        matches!(self.of(node), CelType::Double | CelType::Duration | CelType::Timestamp)
    }

    /// OpenFGA tells `any` from `dyn`, which is the type of `dyn(…)` and of a part of an `any`.
    fn may_be_any(&self, node: &SpannedExpr) -> bool {
        match &node.node {
            Expr::Call { expr, .. } if is_named(expr, "dyn") => false,
            Expr::Member { expr, .. } | Expr::Index { expr, .. } if self.is_dyn(expr) => false,
            _ => self.is_dyn(node),
        }
    }

    fn may_have_items(&self, node: &SpannedExpr) -> bool {
        matches!(self.of(node), CelType::List(_) | CelType::Map(..) | CelType::Dyn)
    }

    fn is_key(&self, node: &SpannedExpr) -> bool {
        use CelType::{Bool, Double, Dyn, Int, String, UInt};
        match &node.node {
            Expr::Call { expr, args } if is_named(expr, "dyn") => {
                args.iter().all(|it| self.is_key(it))
            }
            _ => matches!(self.of(node), Bool | Double | Dyn | Int | String | UInt),
        }
    }

    fn is_dyn(&self, node: &SpannedExpr) -> bool {
        *self.of(node) == CelType::Dyn
    }

    /// The name of a function has no type.
    fn of(&self, node: &SpannedExpr) -> &CelType {
        self.0.get_type(node.id).unwrap_or(&CelType::Null)
    }
}

/// The type of what lists and maps hold in the end.
fn innermost(kind: &CelType) -> &CelType {
    match kind {
        CelType::List(item) | CelType::Map(_, item) => innermost(item),
        scalar => scalar,
    }
}

fn is_empty_list(node: &SpannedExpr) -> bool {
    matches!(&node.node, Expr::List(items) if items.is_empty())
}

fn is_named(node: &SpannedExpr, function: &str) -> bool {
    matches!(&node.node, Expr::Ident(name) if name == function)
}

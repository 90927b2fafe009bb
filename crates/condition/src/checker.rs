//! Checks the syntax and the types of conditions, with a second library: the first has no checker.
//!
//! This runs before the log and never in it, so its verdicts may change between releases.

use std::thread;

use cel_core::{CelType, Env, FunctionDecl, OverloadDecl};
use inforce_model::{Condition, Kind, Type};

use crate::program::Program;

/// The checker's parser has no limit on depth. This holds an expression that is all parentheses.
const STACK_BYTES: usize = 64 << 20;

/// The most of the checker's message that is passed on.
const MAX_MESSAGE_BYTES: usize = 500;

/// Why the first of these named conditions that is invalid is so.
pub fn check<'a>(conditions: &[(&'a str, Condition<'a>)]) -> Result<(), String> {
    if conditions.is_empty() {
        return Ok(());
    }
    let each = || {
        conditions.iter().try_for_each(|&(name, condition)| {
            check_one(condition).map_err(|why| {
                let why = &why[..why.floor_char_boundary(MAX_MESSAGE_BYTES)];
                format!("the condition `{name}` is invalid: {why}")
            })
        })
    };
    thread::scope(|scope| {
        let thread = thread::Builder::new().name("conditions".into()).stack_size(STACK_BYTES);
        let thread = thread.spawn_scoped(scope, each).map_err(|error| error.to_string())?;
        thread.join().unwrap_or_else(|_| Err("a condition could not be checked".to_owned()))
    })
}

fn check_one(condition: Condition<'_>) -> Result<(), String> {
    Program::compile(condition.expression())?;
    let (address, text) = (address(), CelType::String);
    let parse = OverloadDecl::function("ipaddress", vec![text.clone()], address.clone());
    let in_cidr = OverloadDecl::method("in_cidr", vec![address, text], CelType::Bool);
    let mut env = Env::with_standard_library()
        .with_function(FunctionDecl::new("ipaddress").with_overload(parse))
        .with_function(FunctionDecl::new("in_cidr").with_overload(in_cidr));
    condition.parameters().for_each(|(name, kind)| env.add_variable(name, cel_type(kind)));
    let checked = env.compile(condition.expression()).map_err(|error| error.to_string())?;
    match checked.result_type() {
        Some(CelType::Bool) => Ok(()),
        _ => Err("it must yield a bool".to_owned()),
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

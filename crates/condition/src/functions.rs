//! What a condition may call: the library's functions that agree with OpenFGA's, and our own where
//! the library has none or differs. A name joins these lists together with its cases in the test
//! that compares the two.

use std::any::Any;
use std::net::IpAddr;
use std::ops::Range;

use cel::common::types::{
    CelBool, CelDouble, CelDuration, CelInt, CelList, CelMap, CelString, CelTimestamp, CelUInt,
    DYN_TYPE, INT_TYPE, Kind, Type,
};
use cel::common::value::{CowVal, StaticVal, Val};
use cel::{DeclarationError, Env, ExecutionError, Value, add_member_overload, add_overload};
use chrono::{DateTime, Datelike};
use ipnet::{IpNet, Ipv4Net};

use crate::budget::{spend, weigh};
use crate::{pattern, values};

/// Pays for its argument, and returns it, unless it is a duration of over 292 years, which
/// overflows in Go. No expression can spell a name with `@`.
pub(crate) const WEIGH: &str = "@weigh";
/// Pays its second argument for each item of its first, and returns the first, or a map's keys in order.
pub(crate) const LOOP: &str = "@loop";
/// Returns a timestamp, unless it lies outside [`ZONED_YEARS`].
pub(crate) const ZONED: &str = "@zoned";

/// Databases of time zones disagree on earlier years, and ours knows no summer time in later ones.
const ZONED_YEARS: Range<i32> = 1970..2100;

/// As the parser spells them. The last is a part of the macros `all` and `exists`.
const OPERATORS: [&str; 19] = [
    "_?_:_",
    "_&&_",
    "_||_",
    "!_",
    "-_",
    "_+_",
    "_-_",
    "_*_",
    "_/_",
    "_%_",
    "_==_",
    "_!=_",
    "_<_",
    "_<=_",
    "_>_",
    "_>=_",
    "_[_]",
    "@in",
    "@not_strictly_false",
];

/// The methods of a timestamp, each of which may take a time zone.
pub(crate) const GETTERS: [&str; 10] = [
    "getFullYear",
    "getMonth",
    "getDayOfYear",
    "getDayOfMonth",
    "getDate",
    "getDayOfWeek",
    "getHours",
    "getMinutes",
    "getSeconds",
    "getMilliseconds",
];

const FUNCTIONS: [&str; 11] = [
    "size",
    "contains",
    "startsWith",
    "endsWith",
    "matches",
    "ipaddress",
    "in_cidr",
    "bool",
    "int",
    "dyn",
    "type",
];

/// The library's own differ from OpenFGA's, so ours go by these names with an `@` in front.
const REPLACED: [&str; 5] = ["duration", "timestamp", "string", "double", "uint"];

static ADDRESS: Type = Type::simple_type(Kind::Opaque, "ipaddress");

type Outcome<'b, 'v> = Result<CowVal<'b, 'v>, ExecutionError>;

/// Turns the name that an expression calls into that of our function, if we admit it.
pub(crate) fn bind(name: &mut String) -> Result<(), String> {
    if REPLACED.contains(&&**name) {
        name.insert(0, '@');
    } else if ![&OPERATORS[..], &GETTERS, &FUNCTIONS].iter().any(|it| it.contains(&&**name)) {
        return Err(format!("`{name}` is not supported"));
    }
    Ok(())
}

pub(crate) fn environment() -> Env {
    let mut env = Env::stdlib();
    declare(&mut env).expect("the functions have distinct names");
    env
}

fn declare(env: &mut Env) -> Result<(), DeclarationError> {
    env.add_overload(WEIGH, WEIGH, vec![DYN_TYPE], pay_for_value)?;
    env.add_overload(LOOP, LOOP, vec![DYN_TYPE, INT_TYPE], pay_for_loop)?;
    env.add_overload(ZONED, ZONED, vec![DYN_TYPE], zoned)?;
    add_overload!(env, fn ipaddress: (CelString) -> Result<Address>)?;
    add_member_overload!(env, fn in_cidr: (Address, CelString) -> Result<CelBool>, name = "in_cidr")?;
    add_overload!(env, fn matches: (CelString, CelString) -> Result<CelBool>, id = "matches")?;
    add_member_overload!(env, fn matches: (CelString, CelString) -> Result<CelBool>)?;
    env.add_overload("@duration", "@duration", vec![DYN_TYPE], duration)?;
    env.add_overload("@timestamp", "@timestamp", vec![DYN_TYPE], timestamp)?;
    env.add_overload("@string", "@string", vec![DYN_TYPE], string)?;
    env.add_overload("@double", "@double", vec![DYN_TYPE], double)?;
    env.add_overload("@uint", "@uint", vec![DYN_TYPE], uint)
}

fn pay_for_value<'b, 'v>(mut arguments: Vec<CowVal<'b, 'v>>) -> Outcome<'b, 'v> {
    weigh(arguments[0].as_ref())?;
    let duration = arguments[0].downcast_ref::<CelDuration>();
    if duration.is_some_and(|it| it.inner().num_nanoseconds().is_none()) {
        return Err(ExecutionError::function_error("duration", "overflow"));
    }
    Ok(arguments.swap_remove(0))
}

fn pay_for_loop<'b, 'v>(mut arguments: Vec<CowVal<'b, 'v>>) -> Outcome<'b, 'v> {
    let items = arguments[0].as_sizer().map_or(0, |it| *it.size().inner());
    let each = arguments[1].downcast_ref::<CelInt>().map_or(0, |it| *it.inner());
    spend((items * each) as usize)?;
    let keys = arguments[0].downcast_ref().map(sorted_keys);
    Ok(keys.map_or_else(|| arguments.swap_remove(0), CowVal::owned))
}

/// The library's order is random. It would decide what `map` and `filter` yield, and how much of
/// the budget `all` and `exists` spend, so that servers could disagree.
fn sorted_keys<'v>(map: &CelMap<'v>) -> CelList<'v> {
    let mut keys = Vec::from_iter(map.keys());
    keys.sort_unstable();
    Vec::from_iter(keys.into_iter().map(|key| key.inner().clone_as_boxed())).into()
}

fn matches(text: &CelString<'_>, pattern: &CelString<'_>) -> Result<CelBool, ExecutionError> {
    pattern::is_match(pattern.inner(), text.inner()).map(CelBool::from)
}

fn duration<'b, 'v>(arguments: Vec<CowVal<'b, 'v>>) -> Outcome<'b, 'v> {
    convert::<CelDuration>("duration", &arguments, |value| match value {
        Value::String(text) => values::duration(text).map(Into::into),
        Value::Duration(it) => Some((*it).into()),
        _ => None,
    })
}

fn timestamp<'b, 'v>(arguments: Vec<CowVal<'b, 'v>>) -> Outcome<'b, 'v> {
    convert::<CelTimestamp>("timestamp", &arguments, |value| match value {
        Value::String(text) => values::timestamp(text).map(Into::into),
        Value::Int(seconds) => {
            values::instant(DateTime::from_timestamp(*seconds, 0)?).map(Into::into)
        }
        Value::Timestamp(it) => Some((*it).into()),
        _ => None,
    })
}

fn zoned<'b, 'v>(arguments: Vec<CowVal<'b, 'v>>) -> Outcome<'b, 'v> {
    convert::<CelTimestamp>("a time zone", &arguments, |value| match *value {
        Value::Timestamp(it) if ZONED_YEARS.contains(&it.year()) => Some(it.into()),
        _ => None,
    })
}

/// The checker refuses the other types, unless they come as an `any`.
fn string<'b, 'v>(arguments: Vec<CowVal<'b, 'v>>) -> Outcome<'b, 'v> {
    convert::<CelString>("string", &arguments, |value| match value {
        Value::String(it) => Some(it.to_string().into()),
        Value::Bool(it) => Some(it.to_string().into()),
        Value::Int(it) => Some(it.to_string().into()),
        Value::UInt(it) => Some(it.to_string().into()),
        _ => None,
    })
}

fn double<'b, 'v>(arguments: Vec<CowVal<'b, 'v>>) -> Outcome<'b, 'v> {
    convert::<CelDouble>("double", &arguments, |value| match *value {
        Value::String(ref text) => {
            text.parse().ok().filter(|it: &f64| it.is_finite()).map(Into::into)
        }
        Value::Float(it) => Some(it.into()),
        Value::Int(it) => Some((it as f64).into()),
        Value::UInt(it) => Some((it as f64).into()),
        _ => None,
    })
}

fn uint<'b, 'v>(arguments: Vec<CowVal<'b, 'v>>) -> Outcome<'b, 'v> {
    convert::<CelUInt>("uint", &arguments, |value| match *value {
        Value::String(ref text) if !text.starts_with('+') => {
            text.parse::<u64>().ok().map(Into::into)
        }
        Value::Float(it) if (0.0..u64::MAX as f64).contains(&it) => Some((it as u64).into()),
        Value::Int(it) => u64::try_from(it).ok().map(Into::into),
        Value::UInt(it) => Some(it.into()),
        _ => None,
    })
}

fn convert<'b, 'v, T: Val + 'v>(
    name: &str,
    arguments: &[CowVal<'b, 'v>],
    rule: impl FnOnce(&Value) -> Option<T>,
) -> Outcome<'b, 'v> {
    let value = Value::try_from(arguments[0].as_ref())?;
    let unfit = || ExecutionError::function_error(name, format!("it cannot take {value:?}"));
    rule(&value).map(CowVal::owned).ok_or_else(unfit)
}

/// An IP address. One of version 4 is the same however it is spelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Address(IpAddr);

impl Address {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        text.parse().ok().map(|address: IpAddr| Self(address.to_canonical()))
    }
}

fn ipaddress(text: &CelString<'_>) -> Result<Address, ExecutionError> {
    Address::parse(text.inner())
        .ok_or_else(|| ExecutionError::function_error("ipaddress", "malformed"))
}

fn in_cidr(address: &Address, cidr: &CelString<'_>) -> Result<CelBool, ExecutionError> {
    let network = network(cidr.inner());
    let network = network.ok_or_else(|| ExecutionError::function_error("in_cidr", "malformed"))?;
    Ok(network.contains(&address.0).into())
}

fn network(cidr: &str) -> Option<IpNet> {
    let (address, bits) = cidr.split_once('/')?;
    let address: IpAddr = address.parse().ok()?;
    // Go takes neither a sign nor a leading zero.
    let bits = bits.parse().ok().filter(|it: &u8| it.to_string() == bits)?;
    match (address.to_canonical(), bits.checked_sub(96)) {
        (IpAddr::V4(mapped), Some(bits)) if address.is_ipv6() => {
            Ipv4Net::new(mapped, bits).ok().map(IpNet::V4)
        }
        _ => IpNet::new(address, bits).ok(),
    }
}

impl Val for Address {
    fn get_type(&self) -> &Type {
        &ADDRESS
    }

    fn cel_type() -> &'static Type {
        &ADDRESS
    }

    fn equals(&self, other: &dyn Val) -> bool {
        other.downcast_ref() == Some(self)
    }

    fn clone_as_boxed<'v>(&self) -> Box<dyn Val + 'v> {
        Box::new(*self)
    }

    fn as_any(&self) -> Option<&dyn Any> {
        Some(self)
    }
}

impl StaticVal for Address {}

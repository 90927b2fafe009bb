//! What a condition may call beyond CEL's standard library: OpenFGA's addresses, and a `matches`
//! that pays for its work.

use std::any::Any;
use std::net::IpAddr;

use cel::common::types::{CelBool, CelInt, CelString, DYN_TYPE, INT_TYPE, Kind, Type};
use cel::common::value::{CowVal, StaticVal, Val};
use cel::{DeclarationError, Env, ExecutionError, add_member_overload, add_overload};
use ipnet::{IpNet, Ipv4Net};
use regex_lite::RegexBuilder;

use crate::budget::{spend, weigh};

/// Pays for its argument, and returns it. No expression can spell a name with `@`.
pub(crate) const WEIGH: &str = "@weigh";
/// Pays its second argument for each item of its first, and returns the first.
pub(crate) const LOOP: &str = "@loop";

/// The sizes in bytes that a compiled pattern is tried at, which is how its states are counted.
const PATTERN_SIZES: [usize; 5] = [512, 2 << 10, 8 << 10, 32 << 10, 128 << 10];
const BYTES_PER_STATE: usize = 32;
const MAX_PATTERN_DEPTH: u32 = 16;
/// Matching may move every state over every byte, and this many of those moves cost a unit.
const MOVES_PER_UNIT: usize = 8;

static ADDRESS: Type = Type::simple_type(Kind::Opaque, "ipaddress");

type Outcome<'b, 'v> = Result<CowVal<'b, 'v>, ExecutionError>;

pub(crate) fn environment() -> Result<Env, DeclarationError> {
    let mut env = Env::stdlib();
    env.add_overload(WEIGH, WEIGH, vec![DYN_TYPE], pay_for_value)?;
    env.add_overload(LOOP, LOOP, vec![DYN_TYPE, INT_TYPE], pay_for_loop)?;
    add_overload!(env, fn ipaddress: (CelString) -> Result<Address>)?;
    add_member_overload!(env, fn in_cidr: (Address, CelString) -> Result<CelBool>, name = "in_cidr")?;
    add_overload!(env, fn matches: (CelString, CelString) -> Result<CelBool>, id = "matches")?;
    add_member_overload!(env, fn matches: (CelString, CelString) -> Result<CelBool>)?;
    Ok(env)
}

fn pay_for_value<'b, 'v>(mut arguments: Vec<CowVal<'b, 'v>>) -> Outcome<'b, 'v> {
    weigh(arguments[0].as_ref())?;
    Ok(arguments.swap_remove(0))
}

fn pay_for_loop<'b, 'v>(mut arguments: Vec<CowVal<'b, 'v>>) -> Outcome<'b, 'v> {
    let items = arguments[0].as_sizer().map_or(0, |it| *it.size().inner());
    let each = arguments[1].downcast_ref::<CelInt>().map_or(0, |it| *it.inner());
    spend((items * each) as usize)?;
    Ok(arguments.swap_remove(0))
}

fn matches(text: &CelString<'_>, pattern: &CelString<'_>) -> Result<CelBool, ExecutionError> {
    let (text, pattern) = (text.inner(), pattern.inner());
    for size in PATTERN_SIZES {
        let states = size / BYTES_PER_STATE;
        spend(states + pattern.len())?;
        let mut builder = RegexBuilder::new(pattern);
        if let Ok(regex) = builder.size_limit(size).nest_limit(MAX_PATTERN_DEPTH).build() {
            spend(states * text.len() / MOVES_PER_UNIT)?;
            // This engine folds only ASCII's case. A miss could lift a block, so it is an error.
            let folds = pattern.split("(?").skip(1).any(sets_case_flag);
            if folds && !(text.is_ascii() && pattern.is_ascii()) {
                break;
            }
            return Ok(regex.is_match(text).into());
        }
    }
    Err(ExecutionError::function_error("matches", "the pattern is invalid or unsupported"))
}

fn sets_case_flag(group: &str) -> bool {
    group.chars().take_while(char::is_ascii_alphabetic).any(|flag| flag == 'i')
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
    let (address, bits): (IpAddr, u8) = (address.parse().ok()?, bits.parse().ok()?);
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

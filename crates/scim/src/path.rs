//! Parses the paths and filters of RFC 7644, such as `emails[type eq "work"].value`.
//!
//! It takes the whole grammar of §3.4.2.2 and §3.5.2, and 3 things that providers send besides:
//! strings in single quotes, strings without quotes, and a dot after the schema's URN.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::Kind;

/// How deep brackets may nest. The parser recurses for each.
const MAX_DEPTH: usize = 16;

/// Enough to name 20,000 members. What is parsed takes up to 40 times the memory of its text.
const MAX_BYTES: usize = 1 << 20;

/// A path as it was written, without the core schema's URN.
#[derive(Debug)]
pub(crate) struct Path<'a> {
    pub(crate) attribute: &'a str,
    /// Picks some items of a list.
    pub(crate) selector: Option<Box<Expression<'a>>>,
    pub(crate) part: Option<&'a str>,
}

/// A filter as it was written.
#[derive(Debug)]
pub(crate) enum Expression<'a> {
    Or(Vec<Self>),
    And(Vec<Self>),
    Not(Box<Self>),
    /// `emails pr`, or `emails[type eq "work"]`.
    Present(Path<'a>),
    Compare(Path<'a>, Operator, Value),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Operator {
    Equal,
    NotEqual,
    Contains,
    StartsWith,
    EndsWith,
    Greater,
    GreaterOrEqual,
    Less,
    LessOrEqual,
}

impl<'a> Path<'a> {
    pub(crate) fn parse(kind: Kind, text: &'a str) -> Option<Self> {
        Parser::whole(kind, text, Parser::path)
    }
}

impl<'a> Expression<'a> {
    pub(crate) fn parse(kind: Kind, text: &'a str) -> Option<Self> {
        Parser::whole(kind, text, Parser::disjunction)
    }
}

/// Whether a path leads into some other schema than the core one of `kind`.
pub(crate) fn is_extension(kind: Kind, path: &str) -> bool {
    let mut parser = Parser { kind, rest: path, depth: 0 };
    !parser.skip(kind.urn()) && parser.skip("urn:")
}

struct Parser<'a> {
    kind: Kind,
    rest: &'a str,
    depth: usize,
}

impl<'a> Parser<'a> {
    fn whole<T>(kind: Kind, text: &'a str, rule: fn(&mut Self) -> Option<T>) -> Option<T> {
        (text.len() <= MAX_BYTES).then_some(())?;
        let mut parser = Self { kind, rest: text.trim_end(), depth: 0 };
        rule(&mut parser).filter(|_| parser.rest.is_empty())
    }

    fn disjunction(&mut self) -> Option<Expression<'a>> {
        self.series("or", Self::conjunction, Expression::Or)
    }

    fn conjunction(&mut self) -> Option<Expression<'a>> {
        self.series("and", Self::operand, Expression::And)
    }

    fn series(
        &mut self,
        separator: &str,
        operand: fn(&mut Self) -> Option<Expression<'a>>,
        join: fn(Vec<Expression<'a>>) -> Expression<'a>,
    ) -> Option<Expression<'a>> {
        let mut operands = vec![operand(self)?];
        while self.skip_word(separator) {
            operands.push(operand(self)?);
        }
        if operands.len() == 1 { operands.pop() } else { Some(join(operands)) }
    }

    fn operand(&mut self) -> Option<Expression<'a>> {
        if self.skip_word("not") {
            self.skip("(").then_some(())?;
            return Some(Expression::Not(self.closed_by(")")?.into()));
        }
        if self.skip("(") {
            return self.closed_by(")");
        }
        let path = self.path()?;
        if (path.selector.is_some() && path.part.is_none()) || self.skip_word("pr") {
            return Some(Expression::Present(path));
        }
        Some(Expression::Compare(path, self.operator()?, self.value()?))
    }

    fn closed_by(&mut self, bracket: &str) -> Option<Expression<'a>> {
        self.depth += 1;
        let inner = (self.depth <= MAX_DEPTH).then(|| self.disjunction())??;
        self.depth -= 1;
        self.skip(bracket).then_some(inner)
    }

    fn path(&mut self) -> Option<Path<'a>> {
        if self.skip(self.kind.urn()) && !self.skip(":") && !self.skip(".") {
            return None;
        }
        let mut path = Path { attribute: self.word()?, selector: None, part: None };
        if self.skip("[") {
            path.selector = Some(self.closed_by("]")?.into());
        }
        if self.skip(".") {
            path.part = Some(self.word()?);
        }
        Some(path)
    }

    fn operator(&mut self) -> Option<Operator> {
        Some(match self.word()?.to_ascii_lowercase().as_str() {
            "eq" => Operator::Equal,
            "ne" => Operator::NotEqual,
            "co" => Operator::Contains,
            "sw" => Operator::StartsWith,
            "ew" => Operator::EndsWith,
            "gt" => Operator::Greater,
            "ge" => Operator::GreaterOrEqual,
            "lt" => Operator::Less,
            "le" => Operator::LessOrEqual,
            _ => return None,
        })
    }

    /// Null or a string. The attribute decides what a word such as `true` means.
    fn value(&mut self) -> Option<Value> {
        if self.skip("'") {
            let string;
            (string, self.rest) = self.rest.split_once('\'')?;
            return Some(string.into());
        }
        if !self.rest.starts_with('"') {
            let word = self.take_while(|it| !it.is_whitespace() && !"\"()[]".contains(it))?;
            return Some(if word == "null" { Value::Null } else { word.into() });
        }
        let mut strings = serde_json::Deserializer::from_str(self.rest).into_iter::<String>();
        let string = strings.next()?.ok()?;
        self.rest = &self.rest[strings.byte_offset()..];
        Some(string.into())
    }

    /// Takes any spaces, and then `prefix` in any case. It says whether that was there.
    fn skip(&mut self, prefix: &str) -> bool {
        self.rest = self.rest.trim_start();
        let split = self.rest.split_at_checked(prefix.len());
        let found = split.filter(|(start, _)| start.eq_ignore_ascii_case(prefix));
        found.inspect(|(_, rest)| self.rest = rest).is_some()
    }

    fn skip_word(&mut self, word: &str) -> bool {
        let before = self.rest;
        let is_there = self.word().is_some_and(|it| it.eq_ignore_ascii_case(word));
        if !is_there {
            self.rest = before;
        }
        is_there
    }

    fn word(&mut self) -> Option<&'a str> {
        self.take_while(|letter| letter.is_ascii_alphanumeric() || "$_-".contains(letter))
    }

    fn take_while(&mut self, belongs: impl Fn(char) -> bool) -> Option<&'a str> {
        let text = self.rest.trim_start();
        let taken;
        (taken, self.rest) = text.split_at(text.find(|it| !belongs(it)).unwrap_or(text.len()));
        Some(taken).filter(|taken| !taken.is_empty())
    }
}

//! Regular expressions: the part of RE2's syntax that we admit, respelled for our engine.
//!
//! The engine reads some of RE2 differently, such as `\s`, `[\w-.]` and `(?i)[Z-a]`. So it never
//! sees a caller's spelling. Nor does it see a capture group, each of which would cost it memory for
//! every state.

use std::fmt::Write;

use cel::ExecutionError;
use regex_lite::RegexBuilder;

use crate::budget::spend;

/// The sizes in bytes that a compiled pattern is tried at, which is how its states are counted.
const SIZES: [usize; 5] = [512, 2 << 10, 8 << 10, 32 << 10, 128 << 10];
const BYTES_PER_STATE: usize = 32;
/// Matching may move every state over every byte, and this many of those moves cost a unit.
const MOVES_PER_UNIT: usize = 8;
const MAX_DEPTH: u32 = 16;
/// RE2's limit on counted repetitions, multiplied through their nesting.
const MAX_COPIES: u32 = 1_000;

/// Whether `pattern` matches somewhere in `text`. It pays for its work in advance.
pub(crate) fn is_match(pattern: &str, text: &str) -> Result<bool, ExecutionError> {
    let error = |why| ExecutionError::function_error("matches", why);
    spend(pattern.len())?;
    let translation = Translator::translate(pattern)
        .ok_or_else(|| error("the pattern is invalid or unsupported"))?;
    // We fold only ASCII's case, and a miss could lift a block.
    if translation.has_folded && !(text.is_ascii() && pattern.is_ascii()) {
        return Err(error("`(?i)` works only with ASCII"));
    }
    for size in SIZES {
        let states = size / BYTES_PER_STATE;
        spend(states + translation.output.len())?;
        let mut builder = RegexBuilder::new(&translation.output);
        if let Ok(regex) = builder.size_limit(size).nest_limit(MAX_DEPTH).build() {
            spend(states * text.len() / MOVES_PER_UNIT)?;
            return Ok(regex.is_match(text));
        }
    }
    Err(error("the pattern is too large"))
}

/// A recursive descent. Each step yields `None` for what it does not admit, and those that read a
/// part of the pattern yield the most copies that counted repetitions make of anything in it.
struct Translator<'a> {
    rest: &'a str,
    output: String,
    /// Whether `(?i)` is in effect.
    ignores_case: bool,
    /// Whether it has been anywhere.
    has_folded: bool,
}

impl<'a> Translator<'a> {
    fn translate(pattern: &'a str) -> Option<Self> {
        let mut translator =
            Self { rest: pattern, output: String::new(), ignores_case: false, has_folded: false };
        translator.alternatives(MAX_DEPTH)?;
        translator.rest.is_empty().then_some(translator)
    }

    fn alternatives(&mut self, depth: u32) -> Option<u32> {
        let mut most = 1;
        while !self.rest.is_empty() && !self.rest.starts_with(')') {
            // None of these may be repeated.
            if self.copy(&["|", "^", "$", r"\A", r"\z", r"\b", r"\B", "(?m)", "(?s)"])
                || self.fold("(?i)")
            {
                continue;
            }
            let copies = self.atom(depth)? * self.repetition()?;
            most = most.max(Some(copies).filter(|&it| it <= MAX_COPIES)?);
        }
        Some(most)
    }

    fn atom(&mut self, depth: u32) -> Option<u32> {
        if self.rest.starts_with('(') {
            return self.group(depth.checked_sub(1)?);
        } else if self.copy(&["[^", "["]) {
            self.class()?;
        } else if let Some(ranges) = self.perl_class() {
            self.output.extend(["[", ranges, "]"]);
        } else if self.rest.starts_with(['*', '+', '?', '{']) {
            return None;
        } else if !self.copy(&["."]) {
            let literal = self.literal()?;
            if self.ignores_case && literal.is_ascii_alphabetic() {
                self.output.extend(['[', literal, other_case(literal), ']']);
            } else {
                self.push(literal);
            }
        }
        Some(1)
    }

    fn group(&mut self, depth: u32) -> Option<u32> {
        let outer = self.ignores_case;
        if !self.copy(&["(?:", "(?m:", "(?s:"]) {
            _ = self.fold("(?i:") || self.skip("(");
            self.output.push_str("(?:");
        }
        let copies = self.alternatives(depth)?;
        self.ignores_case = outer;
        self.copy(&[")"]).then_some(copies)
    }

    fn fold(&mut self, token: &str) -> bool {
        let is_next = self.skip(token);
        self.ignores_case |= is_next;
        self.has_folded |= is_next;
        is_next
    }

    fn repetition(&mut self) -> Option<u32> {
        let mut copies = 1;
        if self.copy(&["{"]) {
            let least = self.count()?;
            let has_most = self.copy(&[","]) && !self.rest.starts_with('}');
            let most = if has_most { self.count()? } else { least };
            copies = (least <= most && self.copy(&["}"])).then_some(most.max(1))?;
        } else if !self.copy(&["*", "+", "?"]) {
            return Some(copies);
        }
        // Laziness does not change whether there is a match.
        self.skip("?");
        Some(copies)
    }

    fn count(&mut self) -> Option<u32> {
        let (digits, rest) = self.rest.split_at(self.rest.find(|it: char| !it.is_ascii_digit())?);
        self.rest = rest;
        self.output.push_str(digits);
        // To RE2, `a{01}` is five literals.
        let is_padded = digits.len() > 1 && digits.starts_with('0');
        digits.parse().ok().filter(|&count| count <= MAX_COPIES && !is_padded)
    }

    /// What follows `[` or `[^`. A `]` is a literal if it comes first.
    fn class(&mut self) -> Option<()> {
        loop {
            if self.rest.starts_with("[:") {
                return None;
            } else if let Some(ranges) = self.perl_class() {
                self.output.push_str(ranges);
            } else {
                self.range()?;
            }
            if self.copy(&["]"]) {
                return Some(());
            }
        }
    }

    fn range(&mut self) -> Option<()> {
        let first = self.literal()?;
        let is_range = !self.rest.starts_with("-]") && self.skip("-");
        let last = if is_range { self.literal().filter(|&last| first <= last)? } else { first };
        self.push(first);
        if is_range {
            self.output.push('-');
            self.push(last);
        }
        if self.ignores_case {
            let letters = (first..=last.min('z')).filter(char::is_ascii_alphabetic);
            self.output.extend(letters.map(other_case));
        }
        Some(())
    }

    /// The ranges of `\d` and its like, as RE2 defines them.
    fn perl_class(&mut self) -> Option<&'static str> {
        let classes = [
            (r"\d", "0-9"),
            (r"\D", "\0-/:-\u{10ffff}"),
            (r"\s", "\t\n\x0c\r "),
            (r"\S", "\0-\x08\x0b\x0e-\x1f!-\u{10ffff}"),
            (r"\w", "0-9A-Z_a-z"),
            (r"\W", "\0-/:-@\\[-\\^`\\{-\u{10ffff}"),
        ];
        classes.into_iter().find(|(name, _)| self.skip(name)).map(|(_, ranges)| ranges)
    }

    fn literal(&mut self) -> Option<char> {
        let mut chars = self.rest.chars();
        let literal = match chars.next()? {
            '\\' => match chars.next()? {
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                escaped => Some(escaped).filter(char::is_ascii_punctuation)?,
            },
            plain => plain,
        };
        self.rest = chars.as_str();
        Some(literal)
    }

    fn push(&mut self, literal: char) {
        if literal.is_ascii_punctuation() {
            _ = write!(self.output, r"\x{:02x}", u32::from(literal));
        } else {
            self.output.push(literal);
        }
    }

    /// Passes on the first of `tokens` that comes next, if any does. Both syntaxes agree on these.
    fn copy(&mut self, tokens: &[&str]) -> bool {
        tokens.iter().find(|it| self.skip(it)).map(|it| self.output.push_str(it)).is_some()
    }

    fn skip(&mut self, token: &str) -> bool {
        self.rest.strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }
}

fn other_case(letter: char) -> char {
    if letter.is_ascii_lowercase() {
        letter.to_ascii_uppercase()
    } else {
        letter.to_ascii_lowercase()
    }
}

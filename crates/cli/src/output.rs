//! A command's output: sentences and tables for people, JSON for scripts.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;

/// Who reads what a command prints.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Output {
    Text,
    Json,
}

impl Output {
    /// Prints one result: `value` on one line, or else `text`.
    pub(crate) fn show(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        match self {
            Self::Text => writeln!(io::stdout(), "{text}")?,
            Self::Json => writeln!(io::stdout(), "{}", serde_json::to_string(value)?)?,
        }
        Ok(())
    }
}

/// Lines up `rows` under `header`.
pub(crate) fn table<const COLUMNS: usize>(
    header: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> String {
    let rows: Vec<_> = std::iter::once(header.map(str::to_owned)).chain(rows).collect();
    let widths: [usize; COLUMNS] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let line = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// "1 cache", "2 caches".
pub(crate) fn count(number: impl Display, noun: &str) -> String {
    let number = number.to_string();
    format!("{number} {noun}{}", if number == "1" { "" } else { "s" })
}

/// A unit variant as JSON spells it, so that people and scripts see the same word.
pub(crate) fn word(variant: impl Serialize) -> String {
    let value = serde_json::to_value(variant).unwrap_or_default();
    value.as_str().unwrap_or_default().to_owned()
}

/// A name that can neither command a terminal nor pass for two: quoted, unless it is plain.
pub(crate) fn harmless(name: &str) -> String {
    let quoted = format!("{name:?}");
    if quoted.len() == name.len() + 2 && !name.contains(' ') { name.to_owned() } else { quoted }
}

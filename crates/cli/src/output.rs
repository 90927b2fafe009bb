//! A command's output: sentences and tables for people, JSON for scripts.
//!
//! Whoever may write a grant chooses its names, so no text is trusted to reach a terminal as it is.
//! Everything is [`escaped`] here, and lints keep the other modules from printing by themselves.
#![expect(clippy::disallowed_methods, reason = "this is the one module that prints")]

use std::fmt::Display;
use std::io::{self, IsTerminal, LineWriter, Write};

use anyhow::Result;
use clap::builder::styling::{AnsiColor, Style};
use serde::Serialize;

use crate::stderr::Stderr;

/// Who reads what a command prints.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Output {
    Text,
    Json,
}

impl Output {
    /// Prints one result: `value` on one line, or else `text`.
    pub(crate) fn show(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        let line = match self {
            Self::Text => text.to_string(),
            Self::Json => serde_json::to_string(value)?,
        };
        Ok(writeln!(io::stdout(), "{}", escaped(&line))?)
    }

    /// Prints a result that stands whether or not it can be printed, as a change in force does.
    pub(crate) fn confirm(self, value: &impl Serialize, text: impl Display) {
        if let Err(error) = self.show(value, text) {
            warn(format_args!("warning: cannot print the result: {error}"));
        }
    }
}

/// Prints a line that must not be overlooked.
pub(crate) fn alarm(text: impl Display) -> Result<()> {
    let coloured = io::stdout().is_terminal() && std::env::var_os("NO_COLOR").is_none();
    let red = if coloured { AnsiColor::Red.on_default().bold() } else { Style::new() };
    Ok(writeln!(io::stdout(), "{red}{}{red:#}", escaped(&text.to_string()))?)
}

/// Prints a line beside the result. That nobody is listening any more is no reason to fail.
pub(crate) fn warn(text: impl Display) {
    let _ = Stderr.write_all((escaped(&text.to_string()) + "\n").as_bytes());
}

/// Where an export goes: exactly as it is to a file or a pipe, and escaped to a terminal.
pub(crate) fn data() -> Box<dyn Write> {
    let stdout = io::stdout();
    if stdout.is_terminal() {
        Box::new(LineWriter::new(Escaping(stdout)))
    } else {
        Box::new(stdout)
    }
}

struct Escaping<W>(W);

impl<W: Write> Write for Escaping<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write_all(escaped(&String::from_utf8_lossy(bytes)).as_bytes())?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// `text` without anything that moves a cursor back or reorders a line. Those characters are spelled
/// as JSON spells them, so JSON keeps its meaning.
fn escaped(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for character in text.replace("\r\n", "\n").chars() {
        let reorders = matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if reorders || character.is_control() && !matches!(character, '\n' | '\t') {
            safe += &format!("\\u{:04x}", u32::from(character));
        } else {
            safe.push(character);
        }
    }
    safe
}

/// `text`, unable to pass for several lines or columns.
pub(crate) fn one_line(text: &str) -> String {
    escaped(&text.replace('\n', "\\n").replace('\t', "\\t"))
}

/// Lines up `rows` under `header`.
pub(crate) fn table<const COLUMNS: usize>(
    header: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> String {
    let rows = rows.into_iter().map(|row| row.map(|cell| one_line(&cell)));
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

/// A name within a sentence, where it must not pass for two: quoted, unless it is plain.
pub(crate) fn harmless(name: &str) -> String {
    let quoted = format!("{name:?}");
    if quoted.len() == name.len() + 2 && !name.contains(' ') { name.to_owned() } else { quoted }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "é\x1b[2K\r\x08\x7f\u{9b}\u{202e}";
    const SAFE: &str = r"é\u001b[2K\u000d\u0008\u007f\u009b\u202e";

    #[test]
    fn nothing_that_steers_a_terminal_is_printed() {
        assert_eq!(escaped(HOSTILE), SAFE);
        let mut terminal = Escaping(Vec::new());
        terminal.write_all(HOSTILE.as_bytes()).unwrap();
        assert_eq!(terminal.0, SAFE.as_bytes());
    }

    #[test]
    fn escaped_json_means_the_same() {
        let json = escaped(&serde_json::to_string(HOSTILE).unwrap());
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), HOSTILE);
    }

    #[test]
    fn a_cell_cannot_forge_a_row() {
        assert_eq!(table(["NAME"], [["ana\nbo".to_owned()]]), "NAME\nana\\nbo");
    }
}

//! Grants files: CSV (RFC 4180) under the header `subject,action,resource`.
//!
//! CSV has no mark for its end, and half of a name is another name. So an export has two marks that
//! change nothing for other readers of CSV: only the first cell of its header is quoted, and an
//! empty line follows its last row. Our reader refuses a file that has the first without the second.
//! A report lacks expiries and lock-outs, so its header has another name, which the reader refuses.

mod reader;
mod rows;
mod writer;

pub use reader::GrantsReader;
pub use writer::{GrantsWriter, as_text, is_formula};

const COLUMNS: [&str; 3] = ["subject", "action", "resource"];
const EXPORT_HEADER: &str = r#""subject",action,resource"#;
const REPORT_COLUMN: &str = "reported_subject";
const BUFFER_BYTES: usize = 64 << 10;

/// A row that is not a grant, or a file that could not be read.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {why}")]
pub struct BadRow {
    /// The line that the row starts on, counted from 1.
    pub line: u64,
    /// What is wrong with it.
    pub why: String,
}

/// `cell` without the spaces and invisible marks that typing and pasting leave at its ends.
fn unpadded(cell: &str) -> &str {
    let is_mark = |it| matches!(it, '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{2060}' | '\u{feff}');
    cell.trim_matches(|it: char| it.is_whitespace() || is_mark(it))
}

/// Whether `name` has what a terminal, a cut or a wrong encoding leaves behind. It must then be quoted.
fn looks_damaged(name: &str) -> bool {
    name.contains(|it: char| it.is_control() && it != '\t' || it == char::REPLACEMENT_CHARACTER)
}

/// Why `name` is more likely some tool's notation than a name, if it is. It must then be quoted.
fn notation_in(name: &str) -> Option<&'static str> {
    let is_between = |start: &str, end: &str| name.starts_with(start) && name.ends_with(end);
    let is_missing = matches!(name, "#N/A" | "#NAME?" | "N/A" | "NA" | "<NA>" | "NaN" | "None")
        || matches!(name, "NULL" | "null" | "(null)" | "[NULL]" | "\\N" | "undefined")
        // Such as `#REF!` and `#DIV/0!`, in any language.
        || is_between("#", "!");
    if is_missing {
        return Some("stands for a missing value: fill it in");
    }
    let is_marked = is_between("`", "`") || is_between("**", "**") || name.contains("\\_");
    (is_marked && name.len() > 2).then_some("has Markdown's marks: remove them")
}

fn quoted(cell: &str) -> String {
    format!("\"{}\"", cell.replace('"', "\"\""))
}

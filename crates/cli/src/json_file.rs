//! Reads changes from files of JSON, and names the line of any that is wrong.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, anyhow, ensure};
use inforce_api::{Change, ExportQuery, MAX_REQUEST_BYTES};

/// A line that is not blank.
pub(crate) struct Line {
    pub(crate) number: usize,
    pub(crate) text: String,
}

/// The lines of a file that has one value on each, without the space around them.
pub(crate) fn lines(file: impl Read) -> impl Iterator<Item = Result<Line>> {
    let mut file = BufReader::new(file);
    let mut bytes = Vec::new();
    let mut read = move |number| {
        bytes.clear();
        let length = file.by_ref().take(MAX_REQUEST_BYTES as u64).read_until(b'\n', &mut bytes)?;
        ensure!(length < MAX_REQUEST_BYTES, "line {number} is longer than a request may be");
        let not_text = || format!("line {number} is not UTF-8: save the file as UTF-8");
        let text = str::from_utf8(&bytes).ok().with_context(not_text)?.trim_matches(is_space);
        Ok((length > 0).then(|| Line { number, text: text.into() }))
    };
    let lines = (1..).map_while(move |number| read(number).transpose());
    lines.filter(|line| !line.as_ref().is_ok_and(|it| it.text.is_empty()))
}

/// What may stand between two values. Files that were joined have a byte order mark there.
pub(crate) fn is_space(letter: char) -> bool {
    letter.is_ascii_whitespace() || letter == '\u{feff}'
}

/// Parses one change. `first_line` says where it starts in its file, and is asked only if it is wrong.
pub(crate) fn change(json: &str, first_line: impl FnOnce() -> usize) -> Result<Change> {
    serde_json::from_str(json).map_err(|error| match json {
        ExportQuery::REPORT => anyhow!(
            "line {}: it is a report, which lacks the lock-outs: export with for_import=true",
            first_line()
        ),
        ExportQuery::BEGIN => {
            anyhow!("line {}: an export is for `inforce import`, by itself", first_line())
        }
        _ => located(&error, first_line()),
    })
}

/// An error in a value that starts on `first_line`, with its line counted from the file's start.
pub(crate) fn located(error: &serde_json::Error, first_line: usize) -> anyhow::Error {
    let message = error.to_string();
    let place = format!(" at line {} column {}", error.line(), error.column());
    let why = message.strip_suffix(&place).unwrap_or(&message);
    anyhow!("line {}: {why}", first_line + error.line().saturating_sub(1))
}

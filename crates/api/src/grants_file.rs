//! Grants files: CSV (RFC 4180) under the header `subject,action,resource`.
//!
//! The reader is strict, which the `csv` crate's cannot be: that one makes a name of whatever
//! follows an unclosed quote, and miscounts lines after a CRLF or a blank one.

use std::borrow::Cow;
use std::io::{self, BufRead, BufReader, Read, Write};

use memchr::{memchr, memchr_iter, memchr2_iter};

use crate::{Grant, Name};

const HEADER: [&str; 3] = ["subject", "action", "resource"];
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const BUFFER_BYTES: usize = 64 << 10;

/// More than three names take, even if they are all quotes.
const MAX_ROW_BYTES: usize = 8 * Name::MAX_BYTES;

/// A row that is not a grant, or a file that could not be read.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {why}")]
pub struct BadRow {
    /// The line that the row starts on. The header is line 1.
    pub line: u64,
    /// What is wrong with it.
    pub why: String,
}

/// Reads the grants of a file, one at a time. It buffers its input.
pub struct GrantsReader<R> {
    file: BufReader<R>,
    row: Vec<u8>,
    /// The line that `row` starts on.
    line: u64,
    lines_read: u64,
}

impl<R: Read> GrantsReader<R> {
    /// Reads and checks the header.
    pub fn new(file: R) -> Result<Self, BadRow> {
        let file = BufReader::with_capacity(BUFFER_BYTES, file);
        let mut reader = Self { file, row: Vec::new(), line: 1, lines_read: 0 };
        reader.advance()?;
        let header = reader.row.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&reader.row);
        if !parse(header).is_ok_and(|names| names == HEADER) {
            return Err(reader.bad(format!("the header must be `{}`", HEADER.join(","))));
        }
        Ok(reader)
    }

    /// Checks up to `most` rows without making grants of them, and says how many there were.
    pub fn pass_over(&mut self, most: u64) -> Result<u64, BadRow> {
        let mut rows = 0;
        while rows < most && self.advance()? {
            parse(&self.row).map_err(|why| self.bad(why))?;
            rows += 1;
        }
        Ok(rows)
    }

    /// Moves to the next row that is not blank, and says whether there was one.
    fn advance(&mut self) -> Result<bool, BadRow> {
        loop {
            self.row.clear();
            self.line = self.lines_read + 1;
            if !self.read_line()? {
                return Ok(false);
            }
            while memchr_iter(b'"', &self.row).count() % 2 == 1 {
                if !self.read_line()? {
                    return Err(self.bad("a quote is never closed"));
                }
            }
            self.row.pop_if(|byte| *byte == b'\n');
            self.row.pop_if(|byte| *byte == b'\r');
            if !self.row.is_empty() {
                return Ok(true);
            }
        }
    }

    fn read_line(&mut self) -> Result<bool, BadRow> {
        let mut line = self.file.by_ref().take((MAX_ROW_BYTES - self.row.len()) as u64);
        let bytes = line.read_until(b'\n', &mut self.row).map_err(|error| self.bad(error))?;
        if self.row.len() == MAX_ROW_BYTES {
            return Err(self.bad("a name is longer than 1024 bytes, or a quote is never closed"));
        }
        self.lines_read += 1;
        Ok(bytes > 0)
    }

    fn grant(&self) -> Result<Grant, BadRow> {
        let [subject, action, resource] = parse(&self.row).map_err(|why| self.bad(why))?;
        Grant::new(&subject, &action, &resource).map_err(|why| self.bad(why))
    }

    fn bad(&self, why: impl ToString) -> BadRow {
        BadRow { line: self.line, why: why.to_string() }
    }
}

/// The three names of a row, each of them valid.
fn parse(row: &[u8]) -> Result<[Cow<'_, str>; 3], String> {
    let text = str::from_utf8(row).map_err(|_| "the row is not UTF-8")?;
    let mut quoted = false;
    let mut commas = memchr2_iter(b',', b'"', row).filter(|&at| {
        quoted ^= row[at] == b'"';
        row[at] == b',' && !quoted
    });
    let [Some(first), Some(second), None] = std::array::from_fn(|_| commas.next()) else {
        return Err("a row must have exactly 3 fields".into());
    };
    let name =
        |field, column: usize| name(field).map_err(|why| format!("{}: {why}", HEADER[column]));
    Ok([
        name(&text[..first], 0)?,
        name(&text[first + 1..second], 1)?,
        name(&text[second + 1..], 2)?,
    ])
}

fn name(field: &str) -> Result<Cow<'_, str>, String> {
    let name = match field.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(inner) if !inner.replace("\"\"", "").contains('"') => {
            Cow::Owned(inner.replace("\"\"", "\""))
        }
        None if memchr(b'"', field.as_bytes()).is_none() => Cow::Borrowed(field),
        _ => return Err("a name with a quote in it must be quoted, and that quote doubled".into()),
    };
    Name::check(&name).map_err(|error| error.to_string())?;
    Ok(name)
}

impl<R: Read> Iterator for GrantsReader<R> {
    type Item = Result<Grant, BadRow>;

    fn next(&mut self) -> Option<Self::Item> {
        self.advance().and_then(|more| more.then(|| self.grant()).transpose()).transpose()
    }
}

/// Writes a grants file. It buffers its output.
pub struct GrantsWriter<W: Write>(csv::Writer<W>);

impl<W: Write> GrantsWriter<W> {
    /// Writes the header.
    pub fn new(file: W) -> io::Result<Self> {
        let mut rows = csv::WriterBuilder::new().buffer_capacity(BUFFER_BYTES).from_writer(file);
        rows.write_record(HEADER)?;
        Ok(Self(rows))
    }

    /// Writes one grant.
    pub fn write(&mut self, subject: &str, action: &str, resource: &str) -> io::Result<()> {
        Ok(self.0.write_record([subject, action, resource])?)
    }

    /// Writes out what is buffered.
    pub fn finish(self) -> io::Result<W> {
        self.0.into_inner().map_err(csv::IntoInnerError::into_error)
    }
}

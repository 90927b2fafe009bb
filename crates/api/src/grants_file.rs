//! Grants files: CSV (RFC 4180) under the header `subject,action,resource`.

use std::io::{self, Read, Write};

use csv::{ByteRecord, ReaderBuilder};

use crate::{Grant, Name};

const HEADER: [&str; 3] = ["subject", "action", "resource"];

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
    rows: csv::Reader<R>,
    row: ByteRecord,
}

impl<R: Read> GrantsReader<R> {
    /// Reads and checks the header.
    pub fn new(file: R) -> Result<Self, BadRow> {
        let rows = ReaderBuilder::new().has_headers(false).flexible(true).from_reader(file);
        let mut reader = Self { rows, row: ByteRecord::new() };
        if reader.advance()? && reader.row == HEADER[..] {
            Ok(reader)
        } else {
            Err(reader.bad(format!("the header must be `{}`", HEADER.join(","))))
        }
    }

    /// How far into the file the rows read so far reach, for a progress bar.
    pub fn bytes_read(&self) -> u64 {
        self.rows.position().byte()
    }

    fn advance(&mut self) -> Result<bool, BadRow> {
        self.rows.read_byte_record(&mut self.row).map_err(|error| self.bad(error))
    }

    fn grant(&self) -> Result<Grant, BadRow> {
        if self.row.len() != HEADER.len() {
            return Err(self.bad(format!("a row has 3 fields, not {}", self.row.len())));
        }
        Ok(Grant { subject: self.name(0)?, action: self.name(1)?, resource: self.name(2)? })
    }

    fn name(&self, column: usize) -> Result<Name, BadRow> {
        let bad = |why: &dyn std::fmt::Display| self.bad(format!("{}: {why}", HEADER[column]));
        let text = str::from_utf8(&self.row[column]).map_err(|error| bad(&error))?;
        Name::new(text).map_err(|error| bad(&error))
    }

    fn bad(&self, why: impl ToString) -> BadRow {
        BadRow { line: self.row.position().map_or(1, csv::Position::line), why: why.to_string() }
    }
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
        let mut rows = csv::WriterBuilder::new().buffer_capacity(64 << 10).from_writer(file);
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

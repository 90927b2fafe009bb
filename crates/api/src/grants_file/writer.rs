//! Writes grants files, exports and reports.

use std::borrow::Cow;
use std::io::{self, BufWriter, Write};

use super::{
    BUFFER_BYTES, COLUMNS, EXPORT_HEADER, REPORT_COLUMN, looks_damaged, notation_in, quoted,
    unpadded,
};

/// Writes grants as CSV. It buffers its output.
pub struct GrantsWriter<W: Write> {
    file: BufWriter<W>,
    /// Written with the first row. A file without rows has nothing to cut, and needs no marks.
    header: Option<String>,
    is_export: bool,
    dialect: csv_core::Writer,
}

impl<W: Write> GrantsWriter<W> {
    /// An ordinary grants file.
    pub fn new(file: W) -> Self {
        Self {
            file: BufWriter::with_capacity(BUFFER_BYTES, file),
            header: Some(COLUMNS.join(",")),
            is_export: false,
            dialect: csv_core::Writer::new(),
        }
    }

    /// A grants file that can be imported only if it is whole.
    pub fn export(file: W) -> Self {
        Self { is_export: true, ..Self::new(file) }
    }

    /// A file that cannot be imported.
    pub fn report(file: W) -> Self {
        let [_, action, resource] = COLUMNS;
        Self { header: Some([REPORT_COLUMN, action, resource].join(",")), ..Self::new(file) }
    }

    /// Writes one grant.
    pub fn write(&mut self, subject: &str, action: &str, resource: &str) -> io::Result<()> {
        if let Some(header) = self.header.take() {
            writeln!(self.file, "{}", if self.is_export { EXPORT_HEADER } else { &header })?;
        }
        for (name, end) in [(subject, b","), (action, b","), (resource, b"\n")] {
            let is_doubtful = unpadded(name).len() < name.len()
                || looks_damaged(name)
                || notation_in(name).is_some();
            if is_doubtful || self.dialect.should_quote(name.as_bytes()) {
                self.file.write_all(quoted(name).as_bytes())?;
            } else {
                self.file.write_all(name.as_bytes())?;
            }
            self.file.write_all(end)?;
        }
        Ok(())
    }

    /// Ends the file, and writes out what is buffered.
    pub fn finish(mut self) -> io::Result<W> {
        match self.header {
            Some(header) => writeln!(self.file, "{header}")?,
            None if self.is_export => writeln!(self.file)?,
            None => {}
        }
        self.file.into_inner().map_err(io::IntoInnerError::into_error)
    }
}

/// Whether a spreadsheet may run `cell` as a formula.
pub fn is_formula(cell: &[u8]) -> bool {
    cell.first().is_some_and(|first| b"=+-@\t\r".contains(first))
}

/// A cell that a spreadsheet will show as text.
pub fn as_text(cell: &str) -> Cow<'_, str> {
    if is_formula(cell.as_bytes()) { format!("'{cell}").into() } else { cell.into() }
}

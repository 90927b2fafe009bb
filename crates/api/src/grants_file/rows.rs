//! Splits CSV into rows and cells with `csv-core`, and keeps what that parser drops.
//!
//! The parser accepts any input: it would make a name of all that follows an unclosed quote. So each
//! row's bytes are kept as written. They give its line, and show whether a cell was quoted, and rightly.

use std::io::{self, BufRead, BufReader, Read};

use csv_core::{ReadRecordResult, Reader, ReaderBuilder};

use super::{BUFFER_BYTES, BadRow, quoted};
use crate::Name;

/// More than three names take, even if they are all quotes.
const MAX_ROW_BYTES: usize = 8 * Name::MAX_BYTES;

/// What spreadsheets and databases put between cells. The first one in the file is its delimiter.
const DELIMITERS: &[u8] = b",;\t|";

pub(super) struct Rows<R> {
    file: BufReader<io::Chain<io::Cursor<Vec<u8>>, R>>,
    parser: Reader,
    written: Vec<u8>,
    /// The row's cells, one after another, and where each of the first `width` ends.
    cells: Vec<u8>,
    ends: Vec<usize>,
    width: usize,
    lines: LineCount,
    /// The line that the row starts on.
    line: u64,
    /// Whether an empty line came before the row, or before the end of the file.
    pub(super) follows_empty_line: bool,
}

pub(super) struct Cell<'a> {
    pub(super) text: &'a str,
    pub(super) quoting: Quoting,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Quoting {
    Bare,
    Quoted,
    Unclosed,
    /// A quote is neither around the cell nor doubled inside it.
    Stray,
}

impl<R: Read> Rows<R> {
    pub(super) fn new(mut file: R) -> io::Result<Self> {
        let mut start = Vec::new();
        file.by_ref().take(MAX_ROW_BYTES as u64).read_to_end(&mut start)?;
        let delimiter = start.iter().find(|it| DELIMITERS.contains(it)).unwrap_or(&b',');
        let mut parser = ReaderBuilder::new().delimiter(*delimiter).build();
        // Only at its first call would the parser drop a byte order mark, which `written` still has.
        parser.read_record(b"\n", &mut [0], &mut [0]);
        Ok(Self {
            file: BufReader::with_capacity(BUFFER_BYTES, io::Cursor::new(start).chain(file)),
            parser,
            written: Vec::new(),
            cells: vec![0; MAX_ROW_BYTES],
            ends: vec![0; MAX_ROW_BYTES],
            width: 0,
            lines: LineCount::default(),
            line: 1,
            follows_empty_line: false,
        })
    }

    /// Moves to the next row, and says whether there was one.
    pub(super) fn advance(&mut self) -> Result<bool, BadRow> {
        self.skip_empty_lines().and_then(|()| self.read_row()).map_err(|error| self.bad(error))
    }

    fn skip_empty_lines(&mut self) -> io::Result<()> {
        let before = self.lines.ended;
        while let Some(&byte @ (b'\r' | b'\n')) = self.file.fill_buf()?.first() {
            self.lines.pass(&[byte]);
            self.file.consume(1);
        }
        self.follows_empty_line = self.lines.ended > before;
        self.line = self.lines.ended + 1;
        Ok(())
    }

    fn read_row(&mut self) -> io::Result<bool> {
        self.written.clear();
        self.width = 0;
        let mut filled = 0;
        loop {
            let input = self.file.fill_buf()?;
            let cells = &mut self.cells[filled..];
            let (result, read, wrote, ended) =
                self.parser.read_record(input, cells, &mut self.ends[self.width..]);
            self.written.extend_from_slice(&input[..read]);
            self.file.consume(read);
            filled += wrote;
            self.width += ended;
            match result {
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::End => return Ok(false),
                ReadRecordResult::Record => break,
                ReadRecordResult::OutputFull | ReadRecordResult::OutputEndsFull => {
                    let why = "a name is longer than 1024 bytes, or a quote is never closed";
                    return Err(io::Error::other(why));
                }
            }
        }
        self.lines.pass(&self.written);
        self.written.pop_if(|byte| matches!(byte, b'\r' | b'\n'));
        Ok(true)
    }

    /// The row as it was written, without its line break.
    pub(super) fn written(&self) -> &[u8] {
        &self.written
    }

    /// The row's cells. Those after one that is wrongly quoted mean nothing.
    pub(super) fn cells(&self) -> Result<impl Iterator<Item = Cell<'_>> + Clone, BadRow> {
        let ends = &self.ends[..self.width];
        let all = str::from_utf8(&self.cells[..ends.last().copied().unwrap_or(0)]).ok();
        let all = all.filter(|all| ends.iter().all(|&end| all.is_char_boundary(end)));
        let all = all.ok_or_else(|| self.bad("the row is not UTF-8: save the file as UTF-8"))?;
        let has_quotes = memchr::memchr(b'"', &self.written).is_some();
        let mut written = &self.written[..];
        let mut start = 0;
        Ok(ends.iter().map(move |&end| {
            let text = &all[std::mem::replace(&mut start, end)..end];
            let quoting = if has_quotes { pass_cell(&mut written, text) } else { Quoting::Bare };
            Cell { text, quoting }
        }))
    }

    pub(super) fn bad(&self, why: impl ToString) -> BadRow {
        BadRow { line: self.line, why: why.to_string() }
    }
}

/// Moves `written` past the cell that was parsed as `text`, and says how that was written.
fn pass_cell(written: &mut &[u8], text: &str) -> Quoting {
    if !written.starts_with(b"\"") {
        *written = written.get(text.len() + 1..).unwrap_or_default();
        return if text.contains('"') { Quoting::Stray } else { Quoting::Bare };
    }
    let proper = quoted(text);
    match written.strip_prefix(proper.as_bytes()) {
        Some(rest) => {
            *written = rest.get(1..).unwrap_or_default();
            Quoting::Quoted
        }
        None if proper.as_bytes().starts_with(written) => Quoting::Unclosed,
        None => Quoting::Stray,
    }
}

/// Counts lines that end in LF, CRLF or CR.
#[derive(Default)]
struct LineCount {
    ended: u64,
    last: u8,
}

impl LineCount {
    fn pass(&mut self, bytes: &[u8]) {
        for at in memchr::memchr2_iter(b'\r', b'\n', bytes) {
            let before = bytes[..at].last().unwrap_or(&self.last);
            self.ended += u64::from([*before, bytes[at]] != *b"\r\n");
        }
        self.last = *bytes.last().unwrap_or(&self.last);
    }
}

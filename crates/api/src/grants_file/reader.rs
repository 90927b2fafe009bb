//! Reads grants from a file as people and spreadsheets save it, and refuses what it would have to guess.

use std::io::Read;

use super::rows::{Cell, Quoting, Rows};
use super::{BadRow, COLUMNS, EXPORT_HEADER, REPORT_COLUMN, looks_damaged, notation_in, unpadded};
use crate::{Grant, Name};

const NO_HEADER: &str = "the header must be `subject,action,resource`";
const REPORT: &str = "it is a report, which lacks expiries and lock-outs: \
                      export without --csv, or with for_import=true";
const NOT_3: &str = "a row must have exactly 3 fields";
const CUT_EXPORT: &str = "the export is incomplete: an empty line must follow its last row";

/// Reads the grants of a file, one at a time. It buffers its input, which must be UTF-8.
pub struct GrantsReader<R> {
    rows: Rows<R>,
    /// The latest one. Files that were joined have several.
    header: Option<Header>,
    /// Whether an export's header has come, and its end has not.
    is_in_export: bool,
}

#[derive(Clone, Copy)]
struct Header {
    /// The cell of each of `COLUMNS`.
    places: [usize; 3],
    /// Spaces around the header's own cells show that those around names are only layout.
    is_padded: bool,
}

impl<R: Read> GrantsReader<R> {
    /// Begins to read `file`.
    pub fn new(file: R) -> Result<Self, BadRow> {
        let rows = Rows::new(file).map_err(|error| BadRow { line: 1, why: error.to_string() })?;
        Ok(Self { rows, header: None, is_in_export: false })
    }

    /// Checks up to `most` grants without keeping them, and says how many there were.
    pub fn pass_over(&mut self, most: u64) -> Result<u64, BadRow> {
        let mut grants = 0;
        while grants < most && self.read(|_| ())?.is_some() {
            grants += 1;
        }
        Ok(grants)
    }

    /// Gives `take` the valid names of the next grant.
    fn read<T>(&mut self, take: impl FnOnce([&str; 3]) -> T) -> Result<Option<T>, BadRow> {
        loop {
            let has_row = self.rows.advance()?;
            let rows = &self.rows;
            let begins_export = rows.written().ends_with(EXPORT_HEADER.as_bytes());
            self.is_in_export &= !rows.follows_empty_line;
            if self.is_in_export && (begins_export || !has_row) {
                return Err(rows.bad(CUT_EXPORT));
            }
            if !has_row {
                return self.header.map(|_| None).ok_or_else(|| rows.bad(NO_HEADER));
            }
            let cells = rows.cells()?;
            let mut filled = cells.clone().map(|it| unpadded(it.text)).filter(|it| !it.is_empty());
            if !self.is_in_export {
                match filled.next() {
                    None => continue,
                    // Some tools name the delimiter for Excel, as in `sep=;`.
                    Some("sep=") if self.header.is_none() => continue,
                    // Databases' consoles and Markdown underline the header.
                    Some(first) if is_rule(first) && filled.clone().all(is_rule) => continue,
                    Some(first) if self.header.is_none() || is_header(first, filled) => {
                        self.header = Some(Header::read(cells).map_err(|why| rows.bad(why))?);
                        self.is_in_export = begins_export;
                        continue;
                    }
                    Some(_) => {}
                }
            }
            let header = self.header.expect("the first row that has text is taken as the header");
            let names = header.names(cells, self.is_in_export).map_err(|why| rows.bad(why))?;
            return Ok(Some(take(names)));
        }
    }
}

impl<R: Read> Iterator for GrantsReader<R> {
    type Item = Result<Grant, BadRow>;

    fn next(&mut self) -> Option<Self::Item> {
        let grant = |[subject, action, resource]: [&str; 3]| {
            Grant::new(subject, action, resource).expect("the names have been checked")
        };
        self.read(grant).transpose()
    }
}

/// Which of `COLUMNS` a header's cell names. A joined file's byte order mark hides its first quotes
/// from the parser.
fn column(cell: &str) -> Option<usize> {
    let name = cell.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(cell);
    COLUMNS.iter().position(|it| it.eq_ignore_ascii_case(name))
}

/// Whether a later row, of which these cells have text, is the header of another file.
fn is_header<'a>(first: &str, rest: impl Iterator<Item = &'a str>) -> bool {
    (column(first).is_some() || first == REPORT_COLUMN) && rest.filter_map(column).count() >= 2
}

fn is_rule(cell: &str) -> bool {
    cell.chars().all(|it| matches!(it, '-' | ':' | '=' | '+' | '_' | ' ' | '–' | '—' | '─'..='╿'))
}

/// As much of a cell as a message shows.
fn start_of(cell: &str) -> String {
    cell.chars().take(40).collect()
}

impl Header {
    fn read<'a>(cells: impl Iterator<Item = Cell<'a>>) -> Result<Self, String> {
        let mut places = [None; 3];
        let mut is_padded = false;
        let mut unknown = None;
        for (place, Cell { text, .. }) in cells.enumerate() {
            let name = unpadded(text);
            is_padded |= !name.is_empty() && text.trim() != text;
            match column(name) {
                Some(column) if places[column].is_none() => places[column] = Some(place),
                _ if name == REPORT_COLUMN => return Err(REPORT.into()),
                _ if name.is_empty() => {}
                _ => unknown = unknown.or(Some(name)),
            }
        }
        match (places, unknown.map(start_of)) {
            ([Some(subject), Some(action), Some(resource)], None) => {
                Ok(Self { places: [subject, action, resource], is_padded })
            }
            // It may limit the grant, as a date or a status would.
            ([Some(_), Some(_), Some(_)], Some(name)) => {
                Err(format!("the column {name:?} would be ignored: delete it"))
            }
            (_, Some(name)) => {
                Err(format!("{NO_HEADER} and come first, but this row has {name:?}"))
            }
            (_, None) => Err(NO_HEADER.into()),
        }
    }

    /// An export has only names that a cluster has held, so none of them is mere notation.
    fn names<'a>(
        self,
        cells: impl Iterator<Item = Cell<'a>>,
        is_exported: bool,
    ) -> Result<[&'a str; 3], String> {
        let mut names = [None; 3];
        let mut stray = None;
        for (place, cell) in cells.enumerate() {
            if cell.quoting == Quoting::Unclosed {
                return Err("a quote is never closed".into());
            }
            let text = unpadded(cell.text);
            match self.places.iter().position(|&it| it == place) {
                Some(column) => {
                    let blame = |why: String| format!("{}: {why}", COLUMNS[column]);
                    let may_be_notation = cell.quoting == Quoting::Bare && !is_exported;
                    if let Some(why) = notation_in(text).filter(|_| may_be_notation) {
                        return Err(blame(format!(
                            "{text:?} {why}, or quote the name if it is right"
                        )));
                    }
                    names[column] = Some(self.name(&cell).map_err(blame)?);
                }
                None if text.is_empty() => {}
                // pandas and R number the rows in a first column that has no name.
                None if place == 0 && text.bytes().all(|it| it.is_ascii_digit()) => {}
                None => stray = stray.or(Some(text)),
            }
        }
        match (names, stray) {
            (_, Some(text)) => Err(format!("{NOT_3}, and {:?} is under no header", start_of(text))),
            ([Some(subject), Some(action), Some(resource)], None) => {
                Ok([subject, action, resource])
            }
            _ => Err(NOT_3.into()),
        }
    }

    fn name<'a>(self, &Cell { text, quoting }: &Cell<'a>) -> Result<&'a str, String> {
        let name = match quoting {
            Quoting::Quoted => text,
            Quoting::Bare => unpadded(text),
            Quoting::Stray | Quoting::Unclosed => {
                return Err(
                    "a name with a quote in it must be quoted, and that quote doubled".into()
                );
            }
        };
        Name::check(name).map_err(|error| error.to_string())?;
        if name.len() < text.len() && !self.is_padded {
            return Err(format!(
                "{text:?} has a space at one end: remove it, or quote the name if it belongs there"
            ));
        }
        if quoting == Quoting::Bare && looks_damaged(name) {
            return Err(format!(
                "{text:?} has a control or damaged character: mend it, or quote the name if it is right"
            ));
        }
        Ok(name)
    }
}

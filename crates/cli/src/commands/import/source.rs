//! Validates a grants file or a file of changes, and splits it into batches.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::iter::Peekable;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use inforce_api::{Change, ExportQuery, GrantsReader, MAX_REQUEST_BYTES};
use inforce_files::decoded;
use inforce_index::on_all_cores;
use inforce_ledger::{MAX_CONDITION_BYTES, Op, condition_bytes};
use tokio::sync::mpsc;

use super::memberships::Memberships;
use super::plain_rows;
use crate::json_file::{self, Line};

/// The import notes its progress on disk once for each batch.
const BATCH_GRANTS: usize = 20_000;

/// JSON spends at most 6 bytes on a byte of a name, and under 100 on the rest of a grant.
const BATCH_NAME_BYTES: usize = 8 << 20;
const _: () = assert!(6 * BATCH_NAME_BYTES + 100 * BATCH_GRANTS < MAX_REQUEST_BYTES);

/// What a byte of context counts as, since a request may hold less of that.
const CONTEXT_WEIGHT: usize = BATCH_NAME_BYTES / MAX_CONDITION_BYTES + 1;

/// A part is small enough for one entry of the log, which is quicker than staging a whole batch.
const PART_GRANTS: usize = 1_000;
const PART_NAME_BYTES: usize = 96 << 10;

/// So many bytes of lines are read, and then checked on all cores.
const CHECKED_AT_ONCE: usize = 8 << 20;
const LINES_FOR_A_THREAD: usize = 1_000;

/// A change, and the bytes of its names or its line.
type Row = Result<(Change, usize)>;

/// A file whose every row is a grant, or whose every line is a change.
pub(crate) struct Source {
    file: File,
    pub(super) has_changes: bool,
    /// Whether an export wrote its changes. They then copy a state, and mean to take nothing away.
    pub(super) is_export: bool,
    pub(super) memberships: Memberships,
    pub(super) grants: u64,
    /// Tells this file's contents from any other's.
    pub(crate) digest: blake3::Hash,
}

/// Consecutive grants. The same file is always cut in the same places.
pub(super) struct Batch {
    pub(super) changes: Vec<Change>,
    /// How many grants the file holds up to the end of this batch.
    pub(super) end: u64,
}

impl Batch {
    /// Cuts a batch of grants or tuples, always in the same places.
    pub(super) fn parts(self) -> Vec<Self> {
        let mut end = self.end - self.changes.len() as u64;
        let mut parts: Vec<Self> = Vec::new();
        let mut bytes = 0;
        for change in self.changes {
            let has_room =
                |it: &&mut Self| it.changes.len() < PART_GRANTS && bytes < PART_NAME_BYTES;
            if parts.last_mut().filter(has_room).is_none() {
                parts.push(Self { changes: Vec::with_capacity(PART_GRANTS), end });
                bytes = 0;
            }
            bytes += match &change {
                Change::Grant { subject, action, resource, .. } => {
                    subject.len() + action.len() + resource.len()
                }
                Change::WriteTuple { store, user, relation, object, .. } => {
                    store.len() + user.len() + relation.len() + object.len()
                }
                _ => 0,
            };
            end += 1;
            let part = parts.last_mut().expect("one has been begun");
            part.changes.push(change);
            part.end = end;
        }
        parts
    }
}

impl Source {
    pub(super) fn check(path: &Path, bar: &ProgressBar) -> Result<Self> {
        let mut file = open_seekable(path)?;
        bar.set_length(file.metadata()?.len());
        let has_changes = is_json(&file)?;
        let mut digesting = Digesting(bar.wrap_read(&file), blake3::Hasher::new());
        let mut is_export = false;
        let mut memberships = Memberships::default();
        let grants = if has_changes {
            let mut lines = json_file::lines(decoded(&mut digesting)).peekable();
            let begins =
                |it: &Result<Line>| it.as_ref().is_ok_and(|it| it.text == ExportQuery::BEGIN);
            is_export = lines.next_if(begins).is_some();
            check_changes(lines, is_export, &mut memberships)?
        } else if let Some(grants) = plain_rows::count(decoded(&mut digesting)) {
            grants
        } else {
            (&file).rewind()?;
            bar.reset();
            digesting.1.reset();
            GrantsReader::new(decoded(&mut digesting))?.pass_over(u64::MAX)?
        };
        let digest = digesting.1.finalize();
        file.rewind()?;
        Ok(Self { file, has_changes, is_export, memberships, grants, digest })
    }

    /// The batches after the first `skipped` grants, read ahead on a thread of their own.
    pub(super) fn batches(self, skipped: u64) -> mpsc::Receiver<Result<Batch>> {
        let (sender, batches) = mpsc::channel(1);
        std::thread::spawn(move || {
            let deliver = |batch| Ok(sender.blocking_send(Ok(batch))?);
            if let Err(error) = self.rows(skipped).and_then(|rows| cut(rows, skipped, deliver)) {
                // Unless the import has stopped listening, for a reason of its own.
                let _ = sender.blocking_send(Err(error));
            }
        });
        batches
    }

    fn rows(self, skipped: u64) -> Result<Box<dyn Iterator<Item = Row>>> {
        if self.has_changes {
            let lines = json_file::lines(decoded(self.file));
            let lines = lines.skip(self.is_export.into()).take(self.grants.try_into()?);
            return Ok(Box::new(lines.skip(skipped.try_into()?).map(|line| change(&line?))));
        }
        let mut grants = GrantsReader::new(decoded(self.file))?;
        grants.pass_over(skipped)?;
        Ok(Box::new(grants.map(|grant| {
            let grant = grant?;
            let bytes = grant.subject.len() + grant.action.len() + grant.resource.len();
            Ok((grant.grant(), bytes))
        })))
    }
}

/// Whether the file has changes, and not CSV. It is left at its start.
fn is_json(mut file: &File) -> Result<bool> {
    file.rewind()?;
    let mut bytes = BufReader::new(decoded(file)).bytes();
    let first = bytes.find(|it| !it.as_ref().is_ok_and(u8::is_ascii_whitespace)).transpose()?;
    ensure!(first != Some(b'['), "a list is for `inforce apply`: put one change on each line");
    file.rewind()?;
    Ok(first == Some(b'{'))
}

/// Says how many changes there are.
fn check_changes(
    mut lines: Peekable<impl Iterator<Item = Result<Line>>>,
    is_export: bool,
    memberships: &mut Memberships,
) -> Result<u64> {
    let is_end =
        |it: &Result<Line>| is_export && it.as_ref().is_ok_and(|it| it.text == ExportQuery::END);
    let mut changes = 0;
    loop {
        let mut some = Vec::new();
        let mut bytes = 0;
        while bytes < CHECKED_AT_ONCE
            && let Some(line) = lines.next_if(|it| it.is_ok() && !is_end(it)).transpose()?
        {
            bytes += line.text.len() + size_of::<Line>();
            some.push(line);
        }
        if some.is_empty() {
            break;
        }
        changes += some.len() as u64;
        for noted in on_all_cores(some.chunks(LINES_FOR_A_THREAD), |it| check_lines(it, is_export))
        {
            noted?.into_iter().for_each(|change| memberships.note(change));
        }
    }
    let has_end = lines.next().transpose()?.is_some();
    ensure!(has_end || !is_export, "the export is incomplete");
    let Some(more) = lines.next().transpose()? else { return Ok(changes) };
    bail!("line {}: the export has ended", more.number)
}

/// Gives those changes of an export that [`Memberships`] takes note of.
fn check_lines(lines: &[Line], is_export: bool) -> Result<Vec<Change>> {
    let mut noted = Vec::new();
    for line in lines {
        let (change, _) = change(line)?;
        may_import(&change, is_export).with_context(|| format!("line {}", line.number))?;
        noted.extend(Some(change).filter(|it| is_export && Memberships::concern(it)));
    }
    Ok(noted)
}

/// A change that takes access away, or ends a lock-out, must be judged over a whole request.
fn may_import(change: &Change, is_export: bool) -> Result<()> {
    match change {
        Change::Suspend { .. } | Change::AddPeople { .. } if is_export => Ok(()),
        Change::Grant { .. }
        | Change::Join { .. }
        | Change::SetParent { .. }
        | Change::DefineRole { .. }
        | Change::CreateStore { .. }
        | Change::WriteModel { .. }
        | Change::WriteTuple { .. }
        | Change::Supply { .. }
        | Change::CloseStore { .. }
        | Change::OpenStore { .. }
        | Change::BindGroups { relation: Some(_), .. } => Ok(()),
        _ => bail!("an import only adds; make this change with `inforce apply`, which verifies it"),
    }
}

fn change(line: &Line) -> Row {
    let change = json_file::change(&line.text, || line.number)?;
    let bytes = line.text.len() + CONTEXT_WEIGHT * context_bytes(&change);
    Ok((change, bytes))
}

/// What `change` takes of a request's [`MAX_CONDITION_BYTES`].
pub(crate) fn context_bytes(change: &Change) -> usize {
    match change {
        Change::WriteTuple { condition: Some(it), .. } => condition_bytes(&it.context),
        _ => 0,
    }
}

fn cut(
    rows: impl Iterator<Item = Row>,
    mut end: u64,
    deliver: impl Fn(Batch) -> Result<()>,
) -> Result<()> {
    let stands_alone = |change: &Change| Op::from(change).stands_alone();
    let mut rows = rows.peekable();
    while let Some((first, mut bytes)) = rows.next().transpose()? {
        let mut changes = vec![first];
        let is_shared = !stands_alone(&changes[0]);
        while is_shared && bytes < BATCH_NAME_BYTES && changes.len() < BATCH_GRANTS {
            let next = rows.next_if(|row| !row.as_ref().is_ok_and(|it| stands_alone(&it.0)));
            let Some((change, more)) = next.transpose()? else { break };
            bytes += more;
            changes.push(change);
        }
        end += changes.len() as u64;
        deliver(Batch { changes, end })?;
    }
    Ok(())
}

/// The file is read twice, so a pipe is first copied to disk.
fn open_seekable(path: &Path) -> Result<File> {
    let pipe: Box<dyn Read> = if path == "-" {
        Box::new(io::stdin())
    } else if path.metadata()?.is_file() {
        return Ok(File::open(path)?);
    } else {
        Box::new(File::open(path)?)
    };
    let mut copy = tempfile::tempfile()?;
    let mut last = [b'\n'];
    if let Some(offset) = io::copy(&mut decoded(pipe), &mut copy)?.checked_sub(1) {
        copy.read_exact_at(&mut last, offset)?;
    }
    // Whoever wrote to the pipe may have died in the middle of a name, and half a name is another.
    let is_whole = matches!(&last, b"\n" | b"\r") || is_json(&copy)?;
    ensure!(is_whole, "the last line has no line break, so it may have been cut short");
    copy.rewind()?;
    Ok(copy)
}

struct Digesting<R>(R, blake3::Hasher);

impl<R: Read> Read for Digesting<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.1.update(&buffer[..length]);
        Ok(length)
    }
}

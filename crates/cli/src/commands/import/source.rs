//! Validates a grants file, and splits it into batches.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;

use anyhow::Result;
use indicatif::ProgressBar;
use inforce_api::{Change, GrantsReader, MAX_REQUEST_BYTES};
use tokio::sync::mpsc;

/// Far below what a request may hold, so that a revocation never waits long behind a batch.
const BATCH_GRANTS: usize = 20_000;

/// JSON spends at most 6 bytes on a byte of a name, and under 100 on the rest of a grant.
const BATCH_NAME_BYTES: usize = 8 << 20;
const _: () = assert!(6 * BATCH_NAME_BYTES + 100 * BATCH_GRANTS < MAX_REQUEST_BYTES);

/// A file whose every row is a grant.
pub(crate) struct Source {
    file: File,
    grants: u64,
    digest: blake3::Hash,
}

/// Consecutive grants. The same file is always cut in the same places.
pub(super) struct Batch {
    pub(super) changes: Vec<Change>,
    /// How many grants the file holds up to the end of this batch.
    pub(super) end: u64,
}

impl Source {
    pub(super) fn check(path: &Path, bar: &ProgressBar) -> Result<Self> {
        let mut file = open_seekable(path)?;
        bar.set_length(file.metadata()?.len());
        let mut digesting = Digesting(bar.wrap_read(&file), blake3::Hasher::new());
        let grants = GrantsReader::new(&mut digesting)?.pass_over(u64::MAX)?;
        let digest = digesting.1.finalize();
        file.rewind()?;
        Ok(Self { file, grants, digest })
    }

    pub(super) fn grants(&self) -> u64 {
        self.grants
    }

    /// Tells this file's contents from any other's.
    pub(crate) fn digest(&self) -> blake3::Hash {
        self.digest
    }

    /// The batches after the first `skipped` grants, read ahead on a thread of their own.
    pub(super) fn batches(self, skipped: u64) -> mpsc::Receiver<Result<Batch>> {
        let (sender, batches) = mpsc::channel(1);
        std::thread::spawn(move || {
            let deliver = |batch| Ok(sender.blocking_send(Ok(batch))?);
            if let Err(error) = cut(self.file, skipped, deliver) {
                // Unless the import has stopped listening, for a reason of its own.
                let _ = sender.blocking_send(Err(error));
            }
        });
        batches
    }
}

fn cut(file: File, skipped: u64, deliver: impl Fn(Batch) -> Result<()>) -> Result<()> {
    let mut rows = GrantsReader::new(file)?;
    let mut end = rows.pass_over(skipped)?;
    let mut rows = rows.peekable();
    while rows.peek().is_some() {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_NAME_BYTES && changes.len() < BATCH_GRANTS {
            let Some(grant) = rows.next().transpose()? else { break };
            bytes += grant.subject.len() + grant.action.len() + grant.resource.len();
            changes.push(grant.grant());
        }
        end += changes.len() as u64;
        deliver(Batch { changes, end })?;
    }
    Ok(())
}

/// The file is read twice, so a pipe is first copied to disk.
fn open_seekable(path: &Path) -> io::Result<File> {
    let mut pipe: Box<dyn Read> = if path == "-" {
        Box::new(io::stdin())
    } else if path.metadata()?.is_file() {
        return File::open(path);
    } else {
        Box::new(File::open(path)?)
    };
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut pipe, &mut copy)?;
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

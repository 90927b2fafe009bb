//! Files that never change, and that one snapshot hands on to the next without writing them again.
//!
//! A machine keeps in attachments what is too large for its memory, or to be written each time.
//! A snapshot lists its attachments, each with a checksum, and is whole only with all of them. In a
//! log they are files beside it, which are durable before it is and are removed once no snapshot
//! lists them. They travel with it to another node, and a backup holds them at its end.
//!
//! A lone node copies those that are not in its memory to *spares*, which are files without names. It then
//! reads only the spare, and the next start only the named file, so damage to either loses nothing (D13).

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use inforce_files::AtomicFile;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::blob::{BUFFER_BYTES, BlobWriter, Span};
use super::damaged;

const FILE_PREFIX: &str = "attachment-";

/// How a snapshot names one of its attachments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// Random, so two files of one name have the same contents.
    id: u64,
    pub(super) length: u64,
    checksum: u128,
}

impl Listing {
    pub(super) fn path_in(&self, dir: &Path) -> PathBuf {
        path_of(self.id, dir)
    }
}

fn path_of(id: u64, dir: &Path) -> PathBuf {
    dir.join(format!("{FILE_PREFIX}{id:016x}"))
}

/// An open attachment, which stays readable after its file is removed. Clones share it, and all its
/// methods block.
#[derive(Clone, Debug)]
pub struct Attachment(Arc<Open>);

#[derive(Debug)]
struct Open {
    listing: Listing,
    file: Arc<File>,
    /// Where in the file it begins.
    start: u64,
    /// Set until a snapshot that lists a new attachment is published.
    draft: Mutex<Option<AtomicFile>>,
    is_irreplaceable: AtomicBool,
    spare: OnceLock<File>,
}

impl Attachment {
    /// Makes an attachment of what `fill` writes. Its file in `dir` is temporary, until a snapshot
    /// that lists it is published there.
    pub fn create(
        dir: &Path,
        fill: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<Self> {
        let id = rand::random();
        let mut to = BufWriter::with_capacity(BUFFER_BYTES, BlobWriter::create(&path_of(id, dir))?);
        fill(&mut to)?;
        let written = to.into_inner()?;
        let listing = Listing { id, length: written.length(), checksum: written.checksum() };
        Self::of_draft(listing, written)
    }

    /// How many bytes it has.
    pub fn length(&self) -> u64 {
        self.0.listing.length
    }

    /// Fills `buffer` from `offset` on.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if offset.saturating_add(buffer.len() as u64) > self.length() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let Span { file, range } = self.span();
        file.read_exact_at(buffer, range.start + offset)
    }

    /// Says that the machine could not write it anew from memory.
    pub fn mark_irreplaceable(&self) {
        self.0.is_irreplaceable.store(true, Ordering::SeqCst);
    }

    pub(super) fn keep_spare_in(&self, dir: &Path) -> io::Result<()> {
        if !self.0.is_irreplaceable.load(Ordering::SeqCst) || self.0.spare.get().is_some() {
            return Ok(());
        }
        let mut spare = tempfile::tempfile_in(dir)?;
        io::copy(&mut io::BufReader::with_capacity(BUFFER_BYTES, self.span()), &mut spare)?;
        self.match_with(Span { file: &spare, range: 0..self.length() })?;
        _ = self.0.spare.set(spare);
        Ok(())
    }

    fn of_draft(listing: Listing, written: BlobWriter) -> io::Result<Self> {
        let (file, draft) = written.finish()?;
        let attachment = Self::within(listing, file.into(), 0);
        *attachment.0.draft.lock() = Some(draft);
        Ok(attachment)
    }

    pub(super) fn open(listing: Listing, dir: &Path) -> io::Result<Self> {
        Ok(Self::within(listing, File::open(listing.path_in(dir))?.into(), 0))
    }

    pub(super) fn within(listing: Listing, file: Arc<File>, start: u64) -> Self {
        Self(Arc::new(Open {
            listing,
            file,
            start,
            draft: Mutex::default(),
            is_irreplaceable: AtomicBool::default(),
            spare: OnceLock::new(),
        }))
    }

    pub(crate) fn listing(&self) -> Listing {
        self.0.listing
    }

    pub(super) fn span(&self) -> Span<'_> {
        match self.0.spare.get() {
            Some(file) => Span { file, range: 0..self.length() },
            None => Span { file: &self.0.file, range: self.0.start..self.0.start + self.length() },
        }
    }

    pub(super) fn verify(&self) -> io::Result<()> {
        self.match_with(self.span())
    }

    fn match_with(&self, bytes: Span<'_>) -> io::Result<()> {
        let matches = bytes.checksum()? == self.0.listing.checksum;
        matches.then_some(()).ok_or_else(|| damaged("a snapshot's attachment fails its checksum"))
    }

    /// Makes sure that `dir` has it, durably. A file that is there already stays, if it `is_trusted`.
    pub(super) fn save_in(&self, dir: &Path, is_trusted: bool) -> io::Result<()> {
        let target = self.0.listing.path_in(dir);
        if let Some(draft) = self.0.draft.lock().take_if(|draft| draft.target() == target) {
            return draft.commit();
        }
        if is_trusted && target.try_exists()? {
            return Ok(());
        }
        self.verify()?;
        let mut copy = BlobWriter::create(&target)?;
        io::copy(&mut io::BufReader::with_capacity(BUFFER_BYTES, self.span()), &mut copy)?;
        copy.file.commit()
    }
}

/// Removes the files of all attachments in `dir` but those that are `listed`.
pub(super) fn remove_others(dir: &Path, listed: &[Attachment]) -> io::Result<()> {
    let listed = HashSet::<_>::from_iter(listed.iter().map(|it| it.listing().path_in(dir)));
    for file in fs::read_dir(dir)? {
        let file = file?;
        let is_attachment = file.file_name().as_encoded_bytes().starts_with(FILE_PREFIX.as_bytes());
        if is_attachment && !listed.contains(&file.path()) {
            fs::remove_file(file.path())?;
        }
    }
    Ok(())
}

/// The bytes of `attachments`, one after another.
pub(super) fn concatenated(attachments: &[Attachment]) -> impl Read + Send {
    let nothing: Box<dyn Read + Send> = Box::new(io::empty());
    attachments.iter().rfold(nothing, |rest, first| Box::new(first.span().chain(rest)))
}

/// An attachment that is arriving from elsewhere.
pub(super) struct Incoming {
    listing: Listing,
    written: BlobWriter,
}

impl Incoming {
    pub(super) fn begin(listing: Listing, dir: &Path) -> io::Result<Self> {
        Ok(Self { listing, written: BlobWriter::create(&listing.path_in(dir))? })
    }

    pub(super) fn is_whole(&self) -> bool {
        self.written.length() == self.listing.length
    }

    /// Takes some of `bytes`, but none beyond its own end.
    pub(super) fn take(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let lacking = self.listing.length - self.written.length();
        self.written.write(&bytes[..lacking.min(bytes.len() as u64) as usize])
    }

    pub(super) fn finish(self) -> io::Result<Attachment> {
        if self.written.checksum() != self.listing.checksum {
            return Err(damaged("a snapshot's attachment has arrived damaged"));
        }
        Attachment::of_draft(self.listing, self.written)
    }
}

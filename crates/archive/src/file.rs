//! One file of the archive, which holds one unbroken stretch of one history.
//!
//! A file is [`MAGIC`], the last hash of the file before it, and then records. A record is a 4-byte
//! length, an encoded [`Batch`], and the BLAKE3 hash of that batch keyed with the hash before it.
//! A batch's signature may leave out its certificates if they are those of the record before it.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use inforce_protocol::{Origin, Position};
use rustix::io::Errno;

use crate::{Batch, Point};

const MAGIC: &str = "inforce archive 6\n";

/// A disk that cannot read some bytes fails for no fewer than this many.
const SECTOR_BYTES: usize = 4 << 10;

/// The hash of a record, and so of all before it.
pub(crate) type Hash = [u8; blake3::OUT_LEN];

/// What a file's name says, so that a replay need not open the files before its backup.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Name {
    /// Files are numbered in the order that they were written, across histories.
    pub(crate) number: u64,
    pub(crate) origin: Origin,
    pub(crate) after: Position,
}

impl Name {
    pub(crate) fn new(number: u64, after: Point) -> Self {
        Self { number, origin: after.origin, after: after.mark.position }
    }

    pub(crate) fn path(self, dir: &Path) -> PathBuf {
        dir.join(format!("{:08}-{:016x}-{}.log", self.number, self.origin.0, self.after.0))
    }

    /// The files in `dir`, oldest first.
    pub(crate) fn list(dir: &Path) -> io::Result<Vec<Self>> {
        let mut names = Vec::new();
        for file in fs::read_dir(dir)? {
            names.extend(file?.file_name().to_str().and_then(Self::parse));
        }
        names.sort_unstable_by_key(|name| name.number);
        Ok(names)
    }

    fn parse(text: &str) -> Option<Self> {
        let (number, rest) = text.strip_suffix(".log")?.split_once('-')?;
        let (origin, after) = rest.split_once('-')?;
        let origin = Origin(u64::from_str_radix(origin, 16).ok()?);
        Some(Self { number: number.parse().ok()?, origin, after: Position(after.parse().ok()?) })
    }
}

/// The start of a file that follows `previous`.
pub(crate) fn header(previous: Hash) -> Vec<u8> {
    [MAGIC.as_bytes(), &previous].concat()
}

/// The record of `batch` that follows `previous`, and its hash.
pub(crate) fn record(previous: Hash, batch: &Batch) -> io::Result<(Vec<u8>, Hash)> {
    let body = batch.encode();
    let length = u32::try_from(body.len()).map_err(io::Error::other)?.to_le_bytes();
    let hash = *blake3::keyed_hash(&previous, &body).as_bytes();
    Ok(([length.as_slice(), &body, &hash].concat(), hash))
}

/// A file's batches, up to the first that is torn or altered.
pub(crate) struct Records {
    rest: io::Take<BufReader<File>>,
    /// The hash of the last good record, or at first the one in the header.
    pub(crate) hash: Hash,
    /// Whether reading stopped before the end of the file.
    pub(crate) damaged: bool,
    /// Whether it has gone on after damage, so that [`hash`](Self::hash) proves nothing.
    pub(crate) is_salvaged: bool,
    /// The certificates of the last good record's signature.
    pub(crate) chain: Vec<Vec<u8>>,
    /// The bytes that follow that record.
    unread: Range<u64>,
}

impl Records {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        // The page cache would hide what the disk has lost.
        _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        let length = file.metadata()?.len();
        let rest = BufReader::new(file).take(length);
        let mut records = Self {
            rest,
            hash: Hash::default(),
            damaged: false,
            is_salvaged: false,
            chain: Vec::new(),
            unread: 0..length,
        };
        let header = records.take(MAGIC.len() + size_of::<Hash>())?;
        inforce_files::refuse_other_version(&header, MAGIC)?;
        match header.strip_prefix(MAGIC.as_bytes()).and_then(|hash| hash.try_into().ok()) {
            Some(hash) => records.hash = hash,
            None => records.damaged = true,
        }
        Ok(records)
    }

    pub(crate) fn next(&mut self) -> io::Result<Option<Batch>> {
        if self.damaged || self.rest.limit() == 0 {
            return Ok(None);
        }
        let length = self.take(size_of::<u32>())?.try_into().map_or(0, u32::from_le_bytes);
        let body = self.take(length as usize)?;
        let hash = *blake3::keyed_hash(&self.hash, &body).as_bytes();
        self.damaged = self.take(size_of::<Hash>())? != hash;
        if self.damaged {
            return Ok(None);
        }
        self.hash = hash;
        self.unread.start = self.unread.end - self.rest.limit();
        let mut batch = Batch::decode(&body)?;
        if batch.signature.chain.is_empty() {
            batch.signature.chain.clone_from(&self.chain);
        } else {
            self.chain.clone_from(&batch.signature.chain);
        }
        Ok(Some(batch))
    }

    /// After damage, finds the next batch of `origin` that `is_signed`, and goes on from there. That
    /// may be the damaged record's own, if only its length or its checksum is wrong.
    pub(crate) fn salvage(
        &mut self,
        origin: Origin,
        mut is_signed: impl FnMut(&mut Batch) -> bool,
    ) -> io::Result<Option<Batch>> {
        let Range { start, end } = self.unread;
        let mut bytes: Vec<u8> = vec![0; (end - start) as usize];
        for (offset, sector) in (start..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES))
        {
            unless_unreadable(self.rest.get_ref().get_ref().read_exact_at(sector, offset))?;
        }
        // Every batch starts with this.
        let mark = postcard::to_stdvec(&origin).map_err(io::Error::other)?;
        let found = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(&mark)).find_map(|at| {
            let (mut batch, rest) = postcard::take_from_bytes::<Batch>(&bytes[at..]).ok()?;
            is_signed(&mut batch).then_some((batch, rest))
        });
        let Some((batch, rest)) = found else { return Ok(None) };
        let (&hash, rest) = rest.split_first_chunk().unwrap_or((&[0; _], &[]));
        self.hash = hash;
        self.chain.clone_from(&batch.signature.chain);
        self.damaged = false;
        self.is_salvaged = true;
        self.unread.start = end - rest.len() as u64;
        self.rest.get_mut().seek(SeekFrom::Start(self.unread.start))?;
        self.rest.set_limit(rest.len() as u64);
        Ok(Some(batch))
    }

    /// Fewer than `count` bytes if the file ends, so a damaged length allocates no more than that.
    fn take(&mut self, count: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        unless_unreadable(self.rest.by_ref().take(count as u64).read_to_end(&mut bytes).map(drop))?;
        Ok(bytes)
    }
}

/// Bytes that the disk cannot give are damage like any other, which a checksum then shows.
fn unless_unreadable(read: io::Result<()>) -> io::Result<()> {
    read.or_else(|it| if Errno::from_io_error(&it) == Some(Errno::IO) { Ok(()) } else { Err(it) })
}

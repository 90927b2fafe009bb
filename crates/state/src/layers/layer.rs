//! One file of a snapshot in layers. It has five sections, each a stream of zstd that a thread of its own
//! loads.
//!
//! | section | in a base | in a delta |
//! | --- | --- | --- |
//! | the index, and then its reverse | a region's snapshot | one encoded delta, from the ledger's journal |
//! | the ledger's tables | their changes from empty ones | their changes |
//! | the directory | all of it | the amendments that a large request would log |
//! | [the small parts](super::chunks) | all their pieces | the new pieces |

use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use inforce_ledger::{Journal, LoadedRegion, Regions, Tables};
use inforce_log::Attachment;
use inforce_scim::{Amendment, Directory};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::chunks::{Chunks, Digest};
use super::damaged;
use crate::snapshot::COMPRESSION_LEVEL;

/// A delta is small, and is kept and read for long.
const DELTA_COMPRESSION_LEVEL: i32 = 1;

/// About what the directory's own size counts for one user. It takes far longer to load than its bytes.
const AMENDMENT_WEIGHT: u64 = 700;

const BUFFER_BYTES: usize = 128 << 10;

#[derive(Clone, Copy)]
enum Section {
    Index,
    Reverse,
    Tables,
    Directory,
    Chunks,
}

/// What a snapshot's own file says of a layer.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Layout {
    /// Where each section ends.
    ends: [u64; 5],
    /// Its bytes, and more for the directory.
    pub(super) weight: u64,
}

pub(super) struct Layer {
    pub(super) file: Attachment,
    pub(super) layout: Layout,
}

/// The state but for its regions. A clone shares its memory.
#[derive(Clone)]
pub(super) struct Contents {
    pub(super) tables: Tables,
    pub(super) directory: Directory,
    pub(super) chunks: Chunks,
}

impl Layer {
    /// Writes the whole state. It fails soon after `stop` is set.
    pub(super) fn base(
        dir: &Path,
        regions: Regions,
        Contents { tables, directory, chunks }: &Contents,
        stop: &AtomicBool,
    ) -> io::Result<Self> {
        Self::create(dir, COMPRESSION_LEVEL, directory.size(), stop, |sections| {
            sections.add(|to| regions.write_index(to))?;
            sections.add(|to| regions.write_reverse(to))?;
            sections.add(|to| tables.write_changes(&Tables::default(), to))?;
            sections.add(|to| encode(directory, to))?;
            sections.add(|to| chunks.write_changes(&Chunks::default(), to))
        })
    }

    /// Writes what leads from the `earlier` state to the `later`.
    pub(super) fn delta(
        dir: &Path,
        journal: Journal,
        earlier: &Contents,
        later: &Contents,
    ) -> io::Result<Self> {
        let deltas = journal.into_deltas()?;
        let amendments = Vec::from_iter(earlier.directory.amendments_to(&later.directory));
        let weight = AMENDMENT_WEIGHT * amendments.len() as u64;
        Self::create(dir, DELTA_COMPRESSION_LEVEL, weight, &AtomicBool::new(false), |sections| {
            deltas.iter().try_for_each(|delta| sections.add(|to| to.write_all(delta)))?;
            sections.add(|to| later.tables.write_changes(&earlier.tables, to))?;
            sections.add(|to| encode(&amendments, to))?;
            sections.add(|to| later.chunks.write_changes(&earlier.chunks, to))
        })
    }

    fn create(
        dir: &Path,
        level: i32,
        directory_weight: u64,
        stop: &AtomicBool,
        fill: impl FnOnce(&mut Sections<'_>) -> io::Result<()>,
    ) -> io::Result<Self> {
        let mut ends = Vec::new();
        let file = Attachment::create(dir, |file| {
            fill(&mut Sections { file, level, stop, written: 0, ends: &mut ends })
        })?;
        let ends = ends.try_into().expect("a layer has every section");
        Ok(Self { layout: Layout { ends, weight: file.length() + directory_weight }, file })
    }

    fn open(&self, section: Section) -> io::Result<impl BufRead> {
        let start = self.layout.ends[..section as usize].last().copied().unwrap_or(0);
        let span = Span { file: &self.file, range: start..self.layout.ends[section as usize] };
        Ok(BufReader::with_capacity(BUFFER_BYTES, zstd::Decoder::new(span)?))
    }

    fn read(&self, section: Section) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.open(section)?.read_to_end(&mut bytes).map(|_| bytes)
    }

    fn decode<T: DeserializeOwned>(&self, section: Section) -> io::Result<T> {
        postcard::from_bytes(&self.read(section)?).map_err(|_| damaged("a layer is malformed"))
    }
}

fn encode(value: &impl Serialize, to: &mut dyn Write) -> io::Result<()> {
    // postcard would hide the disk's error, and a full disk must not pass for a fault of the program.
    to.write_all(&postcard::to_stdvec(value).map_err(io::Error::other)?)
}

/// The index, its reverse and all else that `layers` add up to. The small parts are the `wanted` pieces.
pub(super) fn load(
    layers: &[Layer],
    wanted: &[Digest],
) -> io::Result<([LoadedRegion; 2], Contents)> {
    let (base, deltas) = layers.split_first().expect("there is a base");
    let region = |section| {
        let loaded =
            LoadedRegion::load(base.open(section)?, deltas.iter().map(|it| it.read(section)));
        loaded.map_err(io::Error::other)
    };
    let tables = || {
        let mut tables = Tables::default();
        layers.iter().try_for_each(|it| tables.read_changes(it.open(Section::Tables)?))?;
        io::Result::Ok(tables)
    };
    let directory = || {
        let mut directory: Directory = base.decode(Section::Directory)?;
        for delta in deltas {
            let amendments: Vec<Amendment> = delta.decode(Section::Directory)?;
            amendments.iter().for_each(|it| directory.amend(it));
        }
        io::Result::Ok(directory)
    };
    thread::scope(|scope| {
        let index = scope.spawn(|| region(Section::Index));
        let reverse = scope.spawn(|| region(Section::Reverse));
        let tables = scope.spawn(tables);
        let directory = scope.spawn(directory);
        let chunks =
            Chunks::gather(wanted, layers.iter().rev().map(|it| it.open(Section::Chunks)))?;
        let contents = Contents { tables: join(tables)?, directory: join(directory)?, chunks };
        Ok(([join(index)?, join(reverse)?], contents))
    })
}

fn join<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// A layer that is being written.
struct Sections<'a> {
    file: &'a mut dyn Write,
    level: i32,
    stop: &'a AtomicBool,
    written: u64,
    ends: &'a mut Vec<u64>,
}

impl Sections<'_> {
    fn add(&mut self, fill: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
        let level = self.level;
        let mut out =
            BufWriter::with_capacity(BUFFER_BYTES, zstd::Encoder::new(&mut *self, level)?);
        fill(&mut out)?;
        out.into_inner().map_err(io::IntoInnerError::into_error)?.finish()?;
        self.ends.push(self.written);
        Ok(())
    }
}

impl Write for Sections<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.stop.load(Relaxed) {
            return Err(io::Error::other("this base is no longer wanted"));
        }
        self.file.write(bytes).inspect(|&count| self.written += count as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// What is left of a section.
struct Span<'a> {
    file: &'a Attachment,
    range: Range<u64>,
}

impl Read for Span<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.range.end.saturating_sub(self.range.start).min(buffer.len() as u64);
        self.file.read_at(&mut buffer[..count as usize], self.range.start)?;
        self.range.start += count;
        Ok(count as usize)
    }
}

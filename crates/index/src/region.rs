//! A region: one file in shared memory, with a header that says whose it is.
//!
//! An *in-process* region has no file and no lease. It serves the fake, on any system.

pub(crate) mod clock;
#[cfg(target_os = "linux")]
pub(crate) mod custody;
pub(crate) mod header;
#[cfg_attr(test, path = "interleavings/mapping.rs")]
pub(crate) mod mapping;
#[cfg_attr(target_os = "linux", path = "region/linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "region/elsewhere.rs")]
#[cfg_attr(test, expect(dead_code, reason = "loom's mapping needs no system"))]
pub(crate) mod os;
pub(crate) mod place;
pub(crate) mod seal;
pub(crate) mod word;

use std::fs::File;
use std::io;
use std::ops::Range;

use inforce_protocol::{Incarnation, Origin};

use self::clock::Clock;
use self::header::{HEADER_WORDS, Header, Label, RESERVED_WORDS};
use self::mapping::{Access, Mapping};
use self::word::{Word, before_reuse};
use crate::error::Damaged;
use crate::{OpenError, WriteError};

/// A place in a region, counted in words. Zero, which is in the header, stands for none.
pub(crate) type Address = u32;

const HEADER_BYTES: u64 = HEADER_WORDS as u64 * 8;

/// A mapped region whose label has been checked.
pub(crate) struct Region {
    pub(crate) label: Label,
    pub(crate) mapping: Mapping,
    pub(crate) witnessed: crate::proof::warrant::WitnessedTime,
}

impl Region {
    /// Makes a region of a new, empty file, or else in this process. Its deadline and position are zero.
    pub(crate) fn create(
        file: Option<File>,
        origin: Origin,
        incarnation: Incarnation,
    ) -> Result<Self, WriteError> {
        let mut hash_key = [0; 16];
        // Loom replays executions, and needs each to probe the same buckets.
        if !cfg!(test) {
            getrandom::fill(&mut hash_key).map_err(io::Error::from)?;
        }
        let (clock, file, mapping) = match file {
            Some(file) => {
                (Clock::of_this_process()?, FileId::of(&file)?, Mapping::new(file, Access::Write)?)
            }
            None => (Clock::default(), FileId::default(), Mapping::in_process()?),
        };
        let label = Label { clock, file, origin, incarnation, hash_key };
        let region = Self { label, mapping, witnessed: Default::default() };
        region.grow(RESERVED_WORDS)?;
        region.header()?.initialize(&label);
        Ok(region)
    }

    /// Maps a file that some writer made.
    pub(crate) fn open(file: File, access: Access) -> Result<Self, OpenError> {
        let this_file = FileId::of(&file)?;
        let mapping = Mapping::new(file, access)?;
        let label = Header::of(&mapping).map_err(|Damaged| OpenError::NotARegion)?.label()?;
        if label.file != this_file {
            return Err(OpenError::Copy);
        }
        Ok(Self { label, mapping, witnessed: Default::default() })
    }

    /// Whether no other process can reach it. A forked child has a copy of its own.
    pub(crate) fn is_in_process(&self) -> bool {
        self.mapping.file().is_none()
    }

    pub(crate) fn header(&self) -> Result<Header<'_>, Damaged> {
        Header::of(&self.mapping)
    }

    #[inline]
    pub(crate) fn words(&self, at: Address, count: usize) -> Result<&[Word], Damaged> {
        self.mapping.words(at as usize, count).ok_or(Damaged)
    }

    /// Gives back the memory of a region that is closed for good and has no writer any more. A
    /// process that maps it and makes no check, such as a pre-fork master, would keep it for ever.
    ///
    /// To a reader that is in the middle of a check this is reuse like any other: it reads zeroes,
    /// finds the horizon past its position, looks again and refuses.
    pub(crate) fn free(&self, after_slice: impl FnMut()) {
        let (Ok(header), Some(file)) = (self.header(), self.mapping.file()) else {
            return;
        };
        header.horizon().publish(u64::MAX);
        before_reuse();
        os::deallocate(file, HEADER_BYTES, after_slice);
    }

    /// Makes the region `words` long, or says how much room that would take.
    pub(crate) fn grow(&self, words: usize) -> Result<(), WriteError> {
        self.mapping.grow(words).map_err(|error| failure_to_grow(error, words))
    }

    /// Gives pages to these `words`, and makes the region that long at least.
    pub(crate) fn back(&self, words: Range<usize>) -> Result<(), WriteError> {
        self.mapping.back(words.clone()).map_err(|error| failure_to_grow(error, words.end))
    }
}

fn failure_to_grow(error: io::Error, words: usize) -> WriteError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::OutOfMemory => no_room(words),
        io::ErrorKind::FileTooLarge => WriteError::TooLarge,
        _ => WriteError::Io(error),
    }
}

/// The error for a region that cannot grow to `words`.
pub(crate) fn no_room(words: usize) -> WriteError {
    WriteError::NoRoom { needed_mb: (words as u64 * 8).div_ceil(1_000_000) }
}

/// Tells a file from its copies, and from a later file of the same name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FileId {
    pub(crate) device: u64,
    pub(crate) inode: u64,
}

impl FileId {
    fn of(file: &File) -> io::Result<Self> {
        file.metadata().map(|metadata| os::file_id(&metadata))
    }
}

//! Memory as slices of atomic words. This file holds nearly all of the index's `unsafe`.
//!
//! A mapping spans every address that a region can have, so it never moves as the file grows.
//! Touching the part beyond the file's end would raise SIGBUS, so no slice reaches it: the writer
//! allocates pages before anything leads to them, and the file never shrinks.

#![expect(unsafe_code, reason = "shared memory has to become a slice somewhere")]

#[cfg(target_os = "linux")]
mod sigbus;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use memmap2::{MmapOptions, MmapRaw};

use super::os;
use super::word::Word;

const WORD_BYTES: usize = size_of::<Word>();

const LARGEST_PAGE_BYTES: usize = 64 << 10;

/// As many words as an address can count. Only address space is reserved for them.
const MAX_WORDS: usize = u32::MAX as usize;
const MAX_BYTES: usize = MAX_WORDS * WORD_BYTES;

/// 64 MiB. Some systems set aside swap for all of a mapping that has no file.
const IN_PROCESS_WORDS: usize = 8 << 20;

#[derive(Clone, Copy)]
pub(crate) enum Access {
    Read,
    Write,
}

/// A file that only grows, mapped once. With no file, ordinary memory that a fork copies.
pub(crate) struct Mapping {
    file: Option<File>,
    /// Ahead of `map`, so that it is dropped first.
    #[cfg(target_os = "linux")]
    _guard: Option<sigbus::SigbusGuard>,
    map: MmapRaw,
    /// How many words the file is known to have. It may have more by now.
    backed: AtomicUsize,
}

impl Mapping {
    pub(crate) fn new(file: File, access: Access) -> io::Result<Self> {
        let mut options = MmapOptions::new();
        options.len(MAX_BYTES);
        let map = match access {
            Access::Read => options.map_raw_read_only(&file)?,
            Access::Write => options.map_raw(&file)?,
        };
        // A worker's core dump has no business holding everybody's permissions.
        os::keep_out_of_core_dumps(&map);
        Ok(Self {
            file: Some(file),
            #[cfg(target_os = "linux")]
            _guard: Some(sigbus::SigbusGuard::new(&map)),
            map,
            backed: AtomicUsize::new(0),
        })
    }

    pub(crate) fn in_process() -> io::Result<Self> {
        let map = MmapOptions::new().len(IN_PROCESS_WORDS * WORD_BYTES).map_anon()?.into();
        Ok(Self {
            file: None,
            #[cfg(target_os = "linux")]
            _guard: None,
            map,
            backed: AtomicUsize::new(IN_PROCESS_WORDS),
        })
    }

    pub(crate) fn file(&self) -> Option<&File> {
        self.file.as_ref()
    }

    /// The `count` words from `at` on, if the file has them.
    #[inline]
    pub(crate) fn words(&self, at: usize, count: usize) -> Option<&[Word]> {
        let end = at.checked_add(count)?;
        if end > self.backed.load(Relaxed) && end > self.measure() {
            return None;
        }
        // SAFETY: the range is inside the mapping, which is page-aligned and lives as long as
        // `self`, and inside the file. Any bits are a valid `Word`, and all access is atomic.
        Some(unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast::<Word>().add(at), count) })
    }

    /// Asks the CPU to fetch the word at `at`, so that several cache misses can overlap.
    #[inline]
    pub(crate) fn prefetch(&self, at: usize) {
        let _pointer = self.map.as_ptr().wrapping_add(at.wrapping_mul(WORD_BYTES));
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 has SSE, and a prefetch never faults, whatever the address.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(_pointer.cast());
        }
    }

    /// Lengthens the file to `words`. A full file system is an error here, not a signal later.
    pub(crate) fn grow(&self, words: usize) -> io::Result<()> {
        self.back(self.backed.load(Relaxed).min(words)..words)
    }

    /// The same, but only the words from `start` on get their pages.
    pub(crate) fn back(&self, Range { start, end: words }: Range<usize>) -> io::Result<()> {
        let Some(file) = &self.file else {
            let is_full = words > IN_PROCESS_WORDS;
            return if is_full { Err(io::ErrorKind::QuotaExceeded.into()) } else { Ok(()) };
        };
        if words > MAX_WORDS {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        // Advice is taken only for whole pages.
        let start = start * WORD_BYTES / LARGEST_PAGE_BYTES * LARGEST_PAGE_BYTES;
        let length = words * WORD_BYTES - start;
        if words <= self.backed.load(Relaxed) && os::populate(&self.map, start, length) {
            return Ok(());
        }
        os::allocate(file, &self.map, start, length)?;
        self.backed.fetch_max(words, Relaxed);
        Ok(())
    }

    #[cold]
    fn measure(&self) -> usize {
        let bytes = self.file().and_then(|file| file.metadata().ok()).map_or(0, |it| it.len());
        let words = (usize::try_from(bytes).unwrap_or(0) / WORD_BYTES).min(MAX_WORDS);
        self.backed.fetch_max(words, Relaxed);
        words
    }
}

/// A flag that is lowered in a forked child. On Linux it costs one load to look at.
pub struct UnforkedFlag(MmapRaw);

impl UnforkedFlag {
    /// A flag that starts out lowered.
    pub fn new() -> io::Result<Self> {
        let page = MmapRaw::from(MmapOptions::new().len(WORD_BYTES).map_anon()?);
        os::wipe_on_fork(&page)?;
        Ok(Self(page))
    }

    /// Raises the flag, in this process only.
    pub fn raise(&self) {
        self.flag().store(os::unforked_mark(), Relaxed);
    }

    /// Whether this very process has raised the flag.
    #[inline]
    pub fn is_raised(&self) -> bool {
        self.flag().load(Relaxed) == os::unforked_mark()
    }

    #[inline]
    fn flag(&self) -> &AtomicUsize {
        // SAFETY: the page is aligned, writable, lives as long as `self`, and has no other use.
        unsafe { AtomicUsize::from_ptr(self.0.as_mut_ptr().cast()) }
    }
}

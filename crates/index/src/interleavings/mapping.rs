//! Stands in for the real mapping in unit tests, with words that loom can watch.

use std::fs::File;
use std::io;

use super::word::Word;

const WORDS: usize = 320;

#[derive(Clone, Copy)]
pub(crate) enum Access {
    Read,
    Write,
}

pub(crate) struct Mapping {
    file: Option<File>,
    words: Vec<Word>,
}

impl Mapping {
    pub(crate) fn new(file: File, _: Access) -> io::Result<Self> {
        Ok(Self { file: Some(file), ..Self::in_process()? })
    }

    pub(crate) fn in_process() -> io::Result<Self> {
        Ok(Self { file: None, words: (0..WORDS).map(|_| Word::default()).collect() })
    }

    pub(crate) fn file(&self) -> Option<&File> {
        self.file.as_ref()
    }

    pub(crate) fn words(&self, at: usize, count: usize) -> Option<&[Word]> {
        self.words.get(at..at + count)
    }

    pub(crate) fn prefetch(&self, _: usize) {}

    pub(crate) fn back(&self, words: std::ops::Range<usize>) -> io::Result<()> {
        self.grow(words.end)
    }

    pub(crate) fn grow(&self, words: usize) -> io::Result<()> {
        if words <= WORDS { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }
}

/// Loom does not fork.
pub struct UnforkedFlag;

impl UnforkedFlag {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub(crate) fn raise(&self) {}

    pub(crate) fn is_raised(&self) -> bool {
        true
    }
}

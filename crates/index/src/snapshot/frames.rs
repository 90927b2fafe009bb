//! Cutting a stream of words into frames, each verified before any of it is used.
//!
//! A frame is a count, that many words, and a checksum seeded with the previous frame's, so frames
//! cannot be dropped or swapped either. An empty frame ends the stream.

use std::io::{self, Read, Write};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::WriteError;

pub(super) type Bytes = [u8; 8];

/// A stretch of the stream, without its frames.
pub(super) type Part = Vec<Bytes>;

const MAGIC: Bytes = *b"inforceS";

/// Changes with anything that would make one release misread another's snapshot. No checksum covers it,
/// so it differs from each that is still read in more than one bit.
const FORMAT: u64 = 4;

/// That of release 0.2, which is read in the same way.
const SECOND_FORMAT: u64 = 3;

/// That of release 0.1, which lacks the reverses of parents and usersets.
const ONE_WAY_FORMAT: u64 = 2;

/// A frame is sent once it has this many words, which still fit in a core's own cache.
const FULL_WORDS: usize = 1 << 14;
const MAX_WORDS: usize = 2 * FULL_WORDS;

/// Where a snapshot's words go.
pub(super) trait Put {
    /// Adds a few words, all to the same frame.
    fn put(&mut self, words: impl IntoIterator<Item = u64>) -> io::Result<()>;
}

/// Words that have yet to be put, and where a frame may end among them.
#[derive(Default)]
pub(super) struct Groups {
    words: Vec<Bytes>,
    ends: Vec<usize>,
}

impl Groups {
    pub(super) fn push(&mut self, words: impl IntoIterator<Item = u64>) {
        self.words.extend(words.into_iter().map(u64::to_le_bytes));
        self.ends.push(self.words.len());
    }

    pub(super) fn words(&self) -> usize {
        self.words.len()
    }
}

pub(super) struct FrameWriter<W> {
    out: W,
    /// Starts with room for the count.
    frame: Vec<Bytes>,
    checksum: u64,
}

impl<W: Write> FrameWriter<W> {
    pub(super) fn start(mut out: W) -> io::Result<Self> {
        out.write_all([MAGIC, FORMAT.to_le_bytes()].as_flattened())?;
        Ok(Self { out, frame: vec![Bytes::default()], checksum: 0 })
    }

    /// The same as putting each of the `groups`.
    pub(super) fn put_all(&mut self, Groups { words, ends }: &Groups) -> io::Result<()> {
        let mut start = 0;
        while start < words.len() {
            self.send_if_full()?;
            let last = ends.partition_point(|&end| end + self.frame.len() <= FULL_WORDS + start);
            let end = ends.get(last).map_or(words.len(), |&end| end);
            self.frame.extend_from_slice(&words[std::mem::replace(&mut start, end)..end]);
        }
        Ok(())
    }

    #[inline]
    fn send_if_full(&mut self) -> io::Result<()> {
        if self.frame.len() > FULL_WORDS { self.send() } else { Ok(()) }
    }

    pub(super) fn finish(mut self) -> io::Result<()> {
        self.send()?;
        self.send()?;
        self.out.flush()
    }

    fn send(&mut self) -> io::Result<()> {
        self.frame[0] = (self.frame.len() as u64 - 1).to_le_bytes();
        self.checksum = xxh3_64_with_seed(self.frame[1..].as_flattened(), self.checksum);
        self.frame.push(self.checksum.to_le_bytes());
        self.out.write_all(self.frame.as_flattened())?;
        self.frame.truncate(1);
        Ok(())
    }
}

impl<W: Write> Put for FrameWriter<W> {
    fn put(&mut self, words: impl IntoIterator<Item = u64>) -> io::Result<()> {
        self.send_if_full()?;
        self.frame.extend(words.into_iter().map(u64::to_le_bytes));
        Ok(())
    }
}

pub(super) struct FrameReader<R> {
    input: R,
    /// What has been verified since the last [cut](Self::cut).
    words: Part,
    taken: usize,
    checksum: u64,
    has_ended: bool,
    /// The words of all frames so far.
    pub(super) received: usize,
    pub(super) is_one_way: bool,
}

impl<R: Read> FrameReader<R> {
    pub(super) fn start(mut input: R) -> Result<Self, WriteError> {
        let mut preamble = [Bytes::default(); 2];
        fill(&mut input, &mut preamble)?;
        if preamble[0] != MAGIC {
            return Err(WriteError::BadSnapshot("it is not a snapshot"));
        }
        let is_one_way = preamble[1] == ONE_WAY_FORMAT.to_le_bytes();
        if ![FORMAT, SECOND_FORMAT].contains(&u64::from_le_bytes(preamble[1])) && !is_one_way {
            return Err(WriteError::BadSnapshot("it has the format of another release"));
        }
        let words = Part::new();
        Ok(Self { input, words, taken: 0, checksum: 0, has_ended: false, received: 0, is_one_way })
    }

    #[inline]
    pub(super) fn word(&mut self) -> Result<u64, WriteError> {
        self.pass(1)?;
        Ok(u64::from_le_bytes(self.words[self.taken - 1]))
    }

    /// Takes so many words without a look.
    #[inline]
    pub(super) fn pass(&mut self, count: usize) -> Result<(), WriteError> {
        while self.taken + count > self.words.len() {
            self.receive()?;
        }
        self.taken += count;
        Ok(())
    }

    /// How many words have been taken since the last cut.
    pub(super) fn taken(&self) -> usize {
        self.taken
    }

    /// Hands over those words, and goes on in the memory of an `unused` part.
    pub(super) fn cut(&mut self, mut unused: Part) -> Part {
        unused.clear();
        unused.extend(self.words.drain(std::mem::take(&mut self.taken)..));
        std::mem::replace(&mut self.words, unused)
    }

    /// Reads to the end of the stream, and counts the words that nobody had taken.
    pub(super) fn finish(&mut self) -> Result<usize, WriteError> {
        let taken = self.received - (self.words.len() - std::mem::take(&mut self.taken));
        while !self.has_ended {
            self.words.clear();
            self.receive()?;
        }
        Ok(self.received - taken)
    }

    #[cold]
    fn receive(&mut self) -> Result<(), WriteError> {
        if self.has_ended {
            return Err(malformed());
        }
        let mut count = [Bytes::default()];
        fill(&mut self.input, &mut count)?;
        let count = u64::from_le_bytes(count[0]);
        if count > MAX_WORDS as u64 {
            return Err(malformed());
        }
        let start = self.words.len();
        self.words.resize(start + count as usize + 1, Bytes::default());
        fill(&mut self.input, &mut self.words[start..])?;
        let found = self.words.pop();
        self.checksum = xxh3_64_with_seed(self.words[start..].as_flattened(), self.checksum);
        if found != Some(self.checksum.to_le_bytes()) {
            return Err(WriteError::BadSnapshot("a checksum does not match"));
        }
        self.received += count as usize;
        self.has_ended = count == 0;
        Ok(())
    }
}

pub(super) fn malformed() -> WriteError {
    WriteError::BadSnapshot("it is malformed")
}

fn fill(input: &mut impl Read, words: &mut [Bytes]) -> Result<(), WriteError> {
    input.read_exact(words.as_flattened_mut()).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => WriteError::BadSnapshot("it is cut short"),
        _ => WriteError::Io(error),
    })
}

//! A file of consecutive attempts, sorted by their keys, and the little of it that stays in memory.
//!
//! The file has blocks of records, each with a checksum. Then come the first key of each block, a
//! Bloom filter, and 4 numbers. A new key nearly always stops at the filter, for the price of one
//! cache line. Any other costs the read of one block. Numbers are little-endian.

use std::any::Any;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use inforce_protocol::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{FirstOutcome, Key};

const RECORD_BYTES: usize = 40;
const BLOCK_RECORDS: usize = 100;
const WORD_BYTES: usize = size_of::<u64>();
const BLOCK_BYTES: usize = BLOCK_RECORDS * RECORD_BYTES + WORD_BYTES;
const FOOTER_BYTES: usize = 4 * WORD_BYTES;

/// That is 20 bits for each, with which about 1 new key in 4,000 passes a run's filter.
const KEYS_PER_LINE: u64 = 25;

/// How many blocks are read at once, where all of them are wanted.
const READ_AT_ONCE: usize = 64;

/// A file of idempotency keys, which never changes. Its owner reads it for the ledger.
pub trait KeyFile: Any + Send + Sync {
    /// How many bytes it has.
    fn length(&self) -> u64;

    /// Fills `buffer` from `offset` on.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
}

/// An attempt as a run holds it.
#[derive(Clone, Copy)]
pub(super) struct Record {
    pub(super) key: u128,
    pub(super) number: u64,
    pub(super) fingerprint: u64,
    pub(super) position: Position,
    pub(super) outcome: FirstOutcome,
}

impl Key {
    pub(super) fn rank(self) -> u128 {
        u128::from_le_bytes(self.0)
    }
}

impl Record {
    /// Its number counts from `first`, and its position takes 7 bytes.
    fn encode(&self, first: u64) -> [u8; RECORD_BYTES] {
        assert!(self.position.0 < 1 << 56, "no log is that long");
        let place = u32::try_from(self.number - first).expect("no hour has that many requests");
        let mut bytes = [0; RECORD_BYTES];
        bytes[..16].copy_from_slice(&self.key.to_le_bytes());
        bytes[16..20].copy_from_slice(&place.to_le_bytes());
        bytes[20..28].copy_from_slice(&self.fingerprint.to_le_bytes());
        bytes[28..35].copy_from_slice(&self.position.0.to_le_bytes()[..7]);
        postcard::to_slice(&self.outcome, &mut bytes[35..]).expect("an outcome fits in 5 bytes");
        bytes
    }

    fn decode(bytes: &[u8; RECORD_BYTES], first: u64) -> io::Result<Self> {
        Ok(Self {
            key: u128::from_le_bytes(padded(&bytes[..16])),
            number: first + u64::from_le_bytes(padded(&bytes[16..20])),
            fingerprint: u64::from_le_bytes(padded(&bytes[20..28])),
            position: Position(u64::from_le_bytes(padded(&bytes[28..35]))),
            outcome: postcard::from_bytes(&bytes[35..]).map_err(|_| damaged("one is malformed"))?,
        })
    }
}

fn padded<const BYTES: usize>(bytes: &[u8]) -> [u8; BYTES] {
    let mut padded = [0; BYTES];
    padded[..bytes.len()].copy_from_slice(bytes);
    padded
}

/// One cache line of a filter. A key sets one bit in each of its words.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; 8]);

impl Line {
    /// A key is a hash already. Its high bits choose the line, so sorted keys fill them in order.
    fn of(key: u128, lines: usize) -> usize {
        (((key >> 64) * lines as u128) >> 64) as usize
    }

    fn bits(key: u128) -> impl Iterator<Item = u64> {
        (key as u64).to_le_bytes().into_iter().map(|byte| 1 << (byte % 64))
    }

    fn add(&mut self, key: u128) {
        self.0.iter_mut().zip(Self::bits(key)).for_each(|(word, bit)| *word |= bit);
    }

    /// Without a branch for each word, so that the lines of many runs are fetched together.
    fn may_have(&self, key: u128) -> bool {
        self.0.iter().zip(Self::bits(key)).fold(0, |lacking, (word, bit)| lacking | bit & !word)
            == 0
    }
}

pub(super) struct Run {
    pub(super) file: Arc<dyn KeyFile>,
    /// It has all of these that counted when it was written.
    numbers: Range<u64>,
    records: usize,
    first_keys: Vec<u128>,
    filter: Vec<Line>,
}

impl Run {
    /// Writes a file of `records`, which are sorted by key and are some of `numbers`.
    pub(super) fn write(
        numbers: Range<u64>,
        mut records: impl FnMut() -> io::Result<Option<Record>>,
        to: &mut dyn Write,
    ) -> io::Result<()> {
        let lines = (numbers.end - numbers.start) / KEYS_PER_LINE + 1;
        let mut filter = vec![Line::default(); lines as usize];
        let mut first_keys = Vec::new();
        let mut block = Vec::with_capacity(BLOCK_BYTES);
        let mut count = 0;
        let mut last = None;
        let mut next = records()?;
        while let Some(record) = next {
            assert!(last.replace(record.key) < Some(record.key), "keys are sorted and differ");
            first_keys.extend(block.is_empty().then_some(record.key));
            block.extend(record.encode(numbers.start));
            filter[Line::of(record.key, lines as usize)].add(record.key);
            count += 1;
            next = records()?;
            if count % BLOCK_RECORDS == 0 || next.is_none() {
                block.extend(checksum(&block, first_keys.len() - 1));
                to.write_all(&block)?;
                block.clear();
            }
        }
        first_keys.iter().try_for_each(|key| to.write_all(&key.to_le_bytes()))?;
        filter.iter().try_for_each(|it| to.write_all(it.0.map(u64::to_le_bytes).as_flattened()))?;
        let footer = [numbers.start, numbers.end, count as u64, lines].map(u64::to_le_bytes);
        to.write_all(footer.as_flattened())
    }

    /// Reads what stays in memory. The file's owner has verified it.
    pub(super) fn open(file: Arc<dyn KeyFile>) -> io::Result<Self> {
        let mut footer = [0; FOOTER_BYTES];
        file.read_at(&mut footer, file.length().saturating_sub(FOOTER_BYTES as u64))?;
        let [first, end, records, lines] = words(&footer);
        let blocks = records.div_ceil(BLOCK_RECORDS as u64);
        let keys_at = records * RECORD_BYTES as u64 + blocks * WORD_BYTES as u64;
        let filter_at = keys_at + blocks * size_of::<u128>() as u64;
        let footer_at = filter_at + lines * size_of::<Line>() as u64;
        if lines == 0 || footer_at + FOOTER_BYTES as u64 != file.length() {
            return Err(damaged("one of their files has the wrong length"));
        }
        let first_keys = read_array(&*file, keys_at..filter_at, |it| u128::from_le_bytes(*it))?;
        let filter = read_array(&*file, filter_at..footer_at, |it: &[u8; 64]| Line(words(it)))?;
        Ok(Self { file, numbers: first..end, records: records as usize, first_keys, filter })
    }

    pub(super) fn numbers(&self) -> Range<u64> {
        self.numbers.clone()
    }

    pub(super) fn find(&self, key: u128) -> io::Result<Option<Record>> {
        if !self.filter[Line::of(key, self.filter.len())].may_have(key) {
            return Ok(None);
        }
        let end = self.first_keys.partition_point(|&first| first <= key);
        let records = self.read(end.saturating_sub(1)..end)?;
        Ok(records.into_iter().find(|record| record.key == key))
    }

    /// Gives all its records in order, some at each call, and then none.
    pub(super) fn scan(&self) -> impl FnMut() -> io::Result<Vec<Record>> {
        let mut blocks = 0..0;
        move || {
            blocks = blocks.end..self.first_keys.len().min(blocks.end + READ_AT_ONCE);
            self.read(blocks.clone())
        }
    }

    fn read(&self, blocks: Range<usize>) -> io::Result<Vec<Record>> {
        let before = |block: usize| self.records.min(block * BLOCK_RECORDS);
        let offset = |block: usize| before(block) * RECORD_BYTES + block * WORD_BYTES;
        let mut bytes = vec![0; offset(blocks.end) - offset(blocks.start)];
        self.file.read_at(&mut bytes, offset(blocks.start) as u64)?;
        let mut records = Vec::with_capacity(before(blocks.end) - before(blocks.start));
        for (place, block) in blocks.zip(bytes.chunks(BLOCK_BYTES)) {
            let (block, found) = block.split_at(block.len() - WORD_BYTES);
            if found != checksum(block, place) {
                return Err(damaged("a block of them fails its checksum"));
            }
            for record in block.as_chunks().0 {
                records.push(Record::decode(record, self.numbers.start)?);
            }
        }
        Ok(records)
    }
}

fn checksum(block: &[u8], place: usize) -> [u8; WORD_BYTES] {
    xxh3_64_with_seed(block, place as u64).to_le_bytes()
}

fn words<const COUNT: usize>(bytes: &[u8]) -> [u64; COUNT] {
    std::array::from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word]))
}

fn read_array<T, const BYTES: usize>(
    file: &dyn KeyFile,
    range: Range<u64>,
    decode: impl Fn(&[u8; BYTES]) -> T,
) -> io::Result<Vec<T>> {
    let mut items = Vec::with_capacity((range.end - range.start) as usize / BYTES);
    let mut buffer = vec![0; 1024 * BYTES];
    for offset in range.clone().step_by(buffer.len()) {
        buffer.truncate((range.end - offset) as usize);
        file.read_at(&mut buffer, offset)?;
        items.extend(buffer.as_chunks().0.iter().map(&decode));
    }
    Ok(items)
}

pub(super) fn damaged(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("cannot read the idempotency keys: {why}"))
}

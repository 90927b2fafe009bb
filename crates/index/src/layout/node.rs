//! One node of a set's tree: a word that gives its shape, and then its entries.
//!
//! A leaf packs its keys with no more bits than its largest target and action need, which comes to
//! three bytes a grant among a million resources. A branch has two words for each child: the
//! child's first key, and its address.
//!
//! If any entry has an [`Expiry`] or is staged, a word follows with a bit for each such, and then a
//! word for the first deadline of each. If any is staged, another such list has the second deadlines.

use std::ops::Range;

use crate::edge::Key;
use crate::error::Damaged;
use crate::region::Address;
use crate::region::word::Word;
use crate::{Expiry, Id, Lifetime, Relation};

/// Small enough that changing one key of a huge set copies little.
const MAX_KEYS: usize = u64::BITS as usize;
const MAX_CHILDREN: usize = 24;

/// More than the largest region could fill.
const MAX_HEIGHT: u8 = 16;

const MAX_ID_BITS: u8 = Id::LIMIT.ilog2() as u8;

/// The most entries that a node of this height holds. Leaves have height zero.
pub(crate) const fn capacity(height: u8) -> usize {
    if height == 0 { MAX_KEYS } else { MAX_CHILDREN }
}

/// A key of a leaf, or a child of a branch together with its first key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub(crate) key: Key,
    pub(crate) child: Address,
    pub(crate) lifetime: Lifetime,
}

impl Entry {
    /// The same, ending no later than `limit`.
    #[inline]
    pub(crate) fn until(self, limit: Expiry) -> Self {
        Self { lifetime: self.lifetime.until(limit), ..self }
    }
}

/// A node's first word, once it is known to be valid. It stays one word, because a copy of separate
/// bytes stalls the processor at every seek.
#[derive(Clone, Copy)]
pub(crate) struct Shape(u64);

/// The bytes of a shape, from the lowest on.
enum Field {
    Relation,
    Height,
    Count,
    ToBits,
    ActionBits,
    /// How many words of deadlines follow the first list's bits.
    Deadlines,
}

impl Shape {
    #[inline]
    pub(crate) fn from_word(word: u64) -> Result<Self, Damaged> {
        let [relation, height, count, to_bits, action_bits, ..] = word.to_le_bytes();
        let valid = usize::from(relation) < Relation::ALL.len()
            && height <= MAX_HEIGHT
            && (1..=capacity(height)).contains(&usize::from(count))
            && (1..=MAX_ID_BITS).contains(&to_bits)
            && action_bits <= MAX_ID_BITS;
        valid.then_some(Self(word)).ok_or(Damaged)
    }

    /// Its two highest bytes are zero.
    pub(crate) fn to_word(self) -> u64 {
        self.0 & u64::MAX >> 16
    }

    #[inline]
    fn get(self, field: Field) -> usize {
        usize::from((self.0 >> (8 * field as u32)) as u8)
    }

    #[inline]
    pub(crate) fn relation(self) -> Relation {
        Relation::ALL[self.get(Field::Relation)]
    }

    #[inline]
    pub(crate) fn height(self) -> u8 {
        self.get(Field::Height) as u8
    }

    /// How many words follow the shape.
    #[inline]
    pub(crate) fn payload_words(self) -> usize {
        let expiries = self.get(Field::Deadlines);
        self.key_words() + usize::from(expiries > 0) + expiries
    }

    #[inline]
    fn key_words(self) -> usize {
        let count = self.get(Field::Count);
        if self.height() == 0 { (count * self.key_bits()).div_ceil(64) } else { 2 * count }
    }

    /// The first key of a leaf whose payload starts with `word`.
    pub(crate) fn first_key(self, word: u64) -> Key {
        self.unpack(word)
    }

    /// When the last key ends, of a leaf that has this `payload`.
    pub(crate) fn last_lifetime(self, payload: &[u64]) -> Lifetime {
        let word = |nth: usize| payload.get(self.key_words() + nth).copied();
        let lifetimes = (0..self.get(Field::Count)).map(|nth| lifetime(nth, word));
        match self.get(Field::Deadlines) {
            0 => Lifetime::LASTING,
            _ => lifetimes.fold(Lifetime::ABSENT, Lifetime::max),
        }
    }

    #[inline]
    fn key_bits(self) -> usize {
        self.get(Field::ToBits) + self.get(Field::ActionBits)
    }

    #[inline]
    fn with_count(self, count: usize) -> Self {
        let shift = 8 * Field::Count as u32;
        Self(self.0 & !(0xff << shift) | (count as u64) << shift)
    }

    /// It can be unpacked only if the key is no wider than the leaf's.
    #[inline]
    fn pack(self, key: Key) -> u64 {
        u64::from(key.to().0) << self.get(Field::ActionBits) | u64::from(key.action().0)
    }

    /// The key in the lowest bits of `bits`.
    #[inline]
    fn unpack(self, bits: u64) -> Key {
        let action = bits & ((1 << self.get(Field::ActionBits)) - 1);
        let to = (bits >> self.get(Field::ActionBits)) & ((1 << self.get(Field::ToBits)) - 1);
        Key(to << 32 | action)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Node<'a> {
    pub(crate) shape: Shape,
    pub(crate) payload: &'a [Word],
}

impl<'a> Node<'a> {
    /// Takes the node that `words` starts with off them.
    #[inline]
    pub(crate) fn split_off(words: &mut &'a [Word]) -> Result<Self, Damaged> {
        let shape = Shape::from_word(words.split_off_first().ok_or(Damaged)?.get())?;
        let payload = words.split_off(..shape.payload_words()).ok_or(Damaged)?;
        Ok(Self { shape, payload })
    }

    #[inline]
    pub(crate) fn len(self) -> usize {
        self.shape.get(Field::Count)
    }

    /// The key of entry `nth`, which must be below `len`.
    #[inline(always)]
    pub(crate) fn key(self, nth: usize) -> Key {
        if self.shape.height() > 0 {
            return Key(self.payload[2 * nth].get());
        }
        let bit = nth * self.shape.key_bits();
        let low = self.payload[bit / 64].get();
        let high = self.payload.get(bit / 64 + 1).map_or(0, Word::get);
        self.shape.unpack(((u128::from(high) << 64 | u128::from(low)) >> (bit % 64)) as u64)
    }

    #[inline(always)]
    pub(crate) fn entry(self, nth: usize) -> Entry {
        let child = if self.shape.height() > 0 { self.payload[2 * nth + 1].get() } else { 0 };
        Entry { key: self.key(nth), child: child as Address, lifetime: self.lifetime(nth) }
    }

    /// Whether entry `nth` has no deadline at all.
    #[inline(always)]
    pub(crate) fn is_lasting(self, nth: usize) -> bool {
        self.shape.get(Field::Deadlines) == 0
            || self.payload[self.shape.key_words()].get() >> nth & 1 == 0
    }

    #[inline(always)]
    fn lifetime(self, nth: usize) -> Lifetime {
        if self.is_lasting(nth) {
            return Lifetime::LASTING;
        }
        let words = &self.payload[self.shape.key_words()..];
        lifetime(nth, |place| words.get(place).map(Word::get))
    }

    /// Appends every entry, ending no later than `limit`. A leaf's keys come first, and then only the
    /// expiries that it has.
    pub(crate) fn append_entries(self, limit: Expiry, out: &mut Vec<Entry>) {
        if self.shape.height() > 0 {
            return out.extend((0..self.len()).map(|nth| self.entry(nth).until(limit)));
        }
        let first = out.len();
        out.extend((0..self.len()).map(|nth| Entry {
            key: self.key(nth),
            child: 0,
            lifetime: Lifetime::plain(Some(limit)),
        }));
        let Some(having) = self.payload.get(self.shape.key_words()).map(Word::get) else { return };
        for (nth, entry) in (0..).zip(&mut out[first..]).filter(|(nth, _)| having >> nth & 1 == 1) {
            entry.lifetime = self.lifetime(nth).until(limit);
        }
    }

    /// How many keys come before the first that fails `is_before`.
    #[inline(always)]
    pub(crate) fn partition_point(self, is_before: impl Fn(Key) -> bool) -> usize {
        let mut base = 0;
        let mut size = self.len();
        while size > 1 {
            let middle = base + size / 2;
            base = std::hint::select_unpredictable(is_before(self.key(middle)), middle, base);
            size -= size / 2;
        }
        base + usize::from(is_before(self.key(base)))
    }

    /// Appends the leaf with each of these ascending keys present or absent, unless that leaves none. The
    /// keys between them are copied as bits, and never unpacked.
    ///
    /// It gives up on a node with children or deadlines, at an edit that is none, and if the result does
    /// not fit the leaf's shape. What it has appended is then of no use.
    #[inline]
    pub(crate) fn splice_to(
        self,
        edits: impl Iterator<Item = Option<(Key, bool)>>,
        out: &mut Vec<u64>,
    ) -> Option<()> {
        let Self { shape, payload } = self;
        (shape.height() == 0 && shape.get(Field::Deadlines) == 0).then_some(())?;
        let start = out.len();
        out.push(0);
        let bits = shape.key_bits();
        let mut packer = Packer::new(out);
        let mut count = self.len();
        let mut copied = 0;
        for edit in edits {
            let (key, is_present) = edit?;
            let place = self.partition_point(|it| it < key);
            let was_present = place < self.len() && self.key(place) == key;
            (place >= copied && shape.unpack(shape.pack(key)) == key).then_some(())?;
            packer.copy(payload, copied * bits..place * bits);
            if is_present {
                packer.push(shape.pack(key), bits);
            }
            copied = place + usize::from(was_present);
            count = count + usize::from(is_present) - usize::from(was_present);
        }
        packer.copy(payload, copied * bits..self.len() * bits);
        packer.finish();
        match count {
            0 => out.truncate(start),
            1..=MAX_KEYS => out[start] = shape.with_count(count).to_word(),
            _ => return None,
        }
        Some(())
    }

    /// Appends the node as it is.
    pub(crate) fn copy_to(self, out: &mut Vec<u64>) {
        out.push(self.shape.to_word());
        out.extend(self.payload.iter().map(Word::get));
    }
}

/// The deadline of a side on which the edge is not stored. No expiry has this time.
const UNSTORED: u64 = u64::MAX;

/// The lifetime of entry `nth`, given each `word` that follows its node's keys.
#[inline(never)]
fn lifetime(nth: usize, word: impl Fn(usize) -> Option<u64>) -> Lifetime {
    let deadline = |list: usize| {
        let having = word(list).filter(|having| having >> nth & 1 == 1)?;
        let earlier = (having & ((1 << nth) - 1)).count_ones() as usize;
        let time = word(list + 1 + earlier).unwrap_or(0);
        Some((time != UNSTORED).then_some(Expiry::at(time)))
    };
    let Some(before) = deadline(0) else { return Lifetime::LASTING };
    let second_list = 1 + word(0).map_or(0, u64::count_ones) as usize;
    Lifetime { before, after: deadline(second_list).unwrap_or(before) }
}

/// Appends a node of `entries`, which are sorted, and between one and its capacity.
pub(crate) fn encode(relation: Relation, height: u8, entries: &[Entry], out: &mut Vec<u64>) {
    let mut used = Key(0);
    let mut ending = 0;
    let mut staged = 0;
    for entry in entries {
        used.0 |= entry.key.0;
        ending += u8::from(entry.lifetime != Lifetime::LASTING);
        staged += u8::from(entry.lifetime.is_staged());
    }
    let bits = |id: Id| (u32::BITS - id.0.leading_zeros()) as u8;
    let to_bits = bits(used.to()).max(1);
    let action_bits = bits(used.action());
    let count = entries.len() as u8;
    let deadlines = ending + u8::from(staged > 0) + staged;
    let bytes = [relation as u8, height, count, to_bits, action_bits, deadlines, 0, 0];
    let shape = Shape(u64::from_le_bytes(bytes));
    out.push(shape.to_word());
    if height > 0 {
        out.extend(entries.iter().flat_map(|entry| [entry.key.0, u64::from(entry.child)]));
    } else {
        let mut packer = Packer::new(out);
        entries.iter().for_each(|entry| packer.push(shape.pack(entry.key), shape.key_bits()));
        packer.finish();
    }
    if ending > 0 {
        list_deadlines(entries, |it| (it != Lifetime::LASTING).then_some(it.before), out);
    }
    if staged > 0 {
        list_deadlines(entries, |it| it.is_staged().then_some(it.after), out);
    }
}

fn list_deadlines(
    entries: &[Entry],
    listed: impl Fn(Lifetime) -> Option<Option<Expiry>>,
    out: &mut Vec<u64>,
) {
    let having = out.len();
    out.push(0);
    for (nth, entry) in entries.iter().enumerate() {
        if let Some(deadline) = listed(entry.lifetime) {
            out[having] |= 1 << nth;
            out.push(deadline.map_or(UNSTORED, Expiry::unix_ms));
        }
    }
}

/// Appends runs of bits to words, from the lowest bit on.
struct Packer<'a> {
    out: &'a mut Vec<u64>,
    word: u64,
    filled: usize,
}

impl<'a> Packer<'a> {
    #[inline]
    fn new(out: &'a mut Vec<u64>) -> Self {
        Self { out, word: 0, filled: 0 }
    }

    /// `bits` must fit into `count` bits.
    #[inline(always)]
    fn push(&mut self, bits: u64, count: usize) {
        let shifted = u128::from(bits) << self.filled;
        self.word |= shifted as u64;
        self.filled += count;
        if self.filled >= 64 {
            self.out.push(self.word);
            self.filled -= 64;
            self.word = (shifted >> 64) as u64;
        }
    }

    #[inline(always)]
    fn copy(&mut self, from: &[Word], Range { mut start, end }: Range<usize>) {
        while start < end {
            let count = (end - start).min(64 - start % 64);
            self.push(from[start / 64].get() >> (start % 64) & u64::MAX >> (64 - count), count);
            start += count;
        }
    }

    #[inline]
    fn finish(self) {
        if self.filled > 0 {
            self.out.push(self.word);
        }
    }
}

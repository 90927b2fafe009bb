//! A segment of the hash chain in memory, and the metadata that identifies a sealed segment.

use std::io::{self, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Buf, Bytes};
use imbl::Vector;
use inforce_api::ApiToken;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::record::{Header, InForceStamp, Record};
use crate::stored::{EncodedRecord, Trailer};

/// One record's place in the chain. The default is where the chain starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChainLink {
    pub(crate) position: Position,
    pub(crate) unix_ms: u64,
    /// BLAKE3 of the record, keyed with the hash before it.
    pub(crate) hash: [u8; 32],
}

impl ChainLink {
    /// The key of a segment's first record. It covers the position and the time as well, since the
    /// record that shows them may be trimmed, and they are what tells a trim from a removal.
    fn key_of_next_segment(&self) -> [u8; 32] {
        let place = [self.position.0, self.unix_ms].map(u64::to_le_bytes);
        blake3::keyed_hash(&self.hash, place.as_flattened()).into()
    }

    pub(crate) fn hex(&self) -> String {
        blake3::Hash::from(self.hash).to_string()
    }
}

/// A segment's metadata, which is replicated state and is enough to verify the segment's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentMeta {
    /// The last record before the segment.
    pub(crate) after: ChainLink,
    pub(crate) last: ChainLink,
    /// Leaders' clocks differ, so these need not be the first record's and the last's.
    pub(crate) earliest_ms: u64,
    pub(crate) latest_ms: u64,
    /// The size of its records, uncompressed and spelled out.
    pub(crate) bytes: u64,
    /// When the whole segment was in force, by a stamp that came after its last record.
    pub(crate) in_force_ms: Option<u64>,
}

impl SegmentMeta {
    /// The position of the segment's last record.
    pub fn last_position(&self) -> Position {
        self.last.position
    }

    /// The opaque string that the HTTP API calls a `spine`.
    pub fn encode(&self) -> String {
        BASE64_STANDARD.encode(postcard::to_stdvec(self).expect("metadata holds only numbers"))
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(text: &str) -> Option<Self> {
        postcard::from_bytes(&BASE64_STANDARD.decode(text).ok()?).ok()
    }
}

#[derive(Clone)]
pub(crate) struct ChainedRecord {
    pub(crate) link: ChainLink,
    pub(crate) stored: EncodedRecord,
}

impl ChainedRecord {
    pub(crate) fn record(&self) -> Record<'_> {
        self.parts().0
    }

    pub(crate) fn parts(&self) -> (Record<'_>, impl Fn() -> Option<ApiToken>) {
        let (record, rest) = self.decode();
        (record, move || Trailer::decode(rest).api_token)
    }

    pub(crate) fn trailer(&self) -> Trailer {
        Trailer::decode(self.decode().1)
    }

    /// The earliest time at which it may have been made. The leader's clock may have been fast.
    pub(crate) fn earliest_ms(&self) -> u64 {
        self.link.unix_ms.saturating_sub(self.trailer().doubt_ms.unwrap_or(0))
    }

    fn decode(&self) -> (Record<'_>, &[u8]) {
        self.stored.parts().expect("its hash shows that it is as it was encoded")
    }
}

/// Records in the order of their positions. A clone shares them.
#[derive(Clone)]
pub(crate) struct Segment {
    pub(crate) meta: SegmentMeta,
    pub(crate) records: Vector<ChainedRecord>,
    /// What its records say came into force, with rising positions.
    stamps: Vector<InForceStamp>,
}

impl Segment {
    pub(crate) fn after(after: ChainLink) -> Self {
        let meta = SegmentMeta {
            after,
            last: after,
            earliest_ms: u64::MAX,
            latest_ms: 0,
            bytes: 0,
            in_force_ms: None,
        };
        Self { meta, records: Vector::new(), stamps: Vector::new() }
    }

    /// Reads what [`write`](Self::write) wrote, if it is exactly the segment that `meta` names.
    pub(crate) fn read(meta: &SegmentMeta, mut bytes: Bytes) -> Option<Self> {
        let mut segment = Self::after(meta.after);
        while bytes.has_remaining() {
            segment.push(EncodedRecord::take(&mut bytes)?)?;
        }
        segment.meta.in_force_ms = meta.in_force_ms;
        (segment.meta == *meta).then_some(segment)
    }

    pub(crate) fn write(&self, mut to: impl Write) -> io::Result<()> {
        self.records.iter().try_for_each(|linked| linked.stored.write(&mut to))
    }

    /// Chains an encoded record to the last. Returns none if it does not even start like one.
    pub(crate) fn push(&mut self, stored: EncodedRecord) -> Option<()> {
        let Header { position, unix_ms, in_force } = stored.header()?;
        let meta = &mut self.meta;
        let is_first = self.records.is_empty();
        let key = if is_first { meta.last.key_of_next_segment() } else { meta.last.hash };
        let (hash, length) = stored.digest(&key)?;
        meta.last = ChainLink { position, unix_ms, hash };
        meta.earliest_ms = meta.earliest_ms.min(unix_ms);
        meta.latest_ms = meta.latest_ms.max(unix_ms);
        meta.bytes += size_of::<u64>() as u64 + length;
        self.records.push_back(ChainedRecord { link: meta.last, stored });
        if self.stamps.last().is_none_or(|last| last.position < in_force.position) {
            self.stamps.push_back(in_force);
        }
        Some(())
    }

    /// The records with positions in `(after, through]`.
    pub(crate) fn between(&self, after: Position, through: Position) -> Vector<ChainedRecord> {
        let count_through = |position| {
            let found = self.records.binary_search_by_key(&position, |it| it.link.position);
            found.map_or_else(|before| before, |index| index + 1)
        };
        self.records.take(count_through(through.max(after))).skip(count_through(after))
    }

    /// The first time at which the trail says that `position` was in force.
    pub(crate) fn in_force_ms(&self, position: Position) -> Option<u64> {
        let (Ok(index) | Err(index)) =
            self.stamps.binary_search_by_key(&position, |it| it.position);
        self.stamps.get(index).map(|stamp| stamp.unix_ms).or(self.meta.in_force_ms)
    }
}

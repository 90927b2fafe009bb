//! The unit that a node sends and the archive stores: consecutive entries, and which log they are of.

use std::io;

use inforce_link::Signature;
use inforce_log::Committed;
use inforce_protocol::{LogPrefix, Mark, Origin};
use serde::{Deserialize, Serialize};

/// A place in one history (H1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// Changes with each restore.
    pub origin: Origin,
    /// Also tells apart the logs before and after every disk was rolled back.
    pub mark: Mark,
}

/// At least one committed entry. This type is the archive's disk format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The log just before the first entry.
    pub after: Point,
    /// The log with the last entry.
    pub upto: Point,
    /// At consecutive positions, and of one era, so that `upto` has the running hash at each.
    pub entries: Vec<Committed>,
    /// The sending node's, on the [`hash`](Self::hash).
    pub signature: Signature,
}

impl Batch {
    /// Places the first era of `entries` in `history`, unless there are none or it is forgotten.
    /// The batch has yet to be signed.
    pub fn new(history: &LogPrefix, mut entries: Vec<Committed>) -> Option<Self> {
        let era = history.mark_from(entries.first()?.position).hash;
        entries.truncate(entries.partition_point(|it| history.mark_from(it.position).hash == era));
        let point = |position| {
            let mark = history.mark_from(position);
            (mark.position == position).then_some(Point { origin: history.origin(), mark })
        };
        let after = point(entries.first()?.position.previous())?;
        Some(Self {
            after,
            upto: point(entries.last()?.position)?,
            entries,
            signature: Signature::default(),
        })
    }

    /// Covers all but the signature.
    pub fn hash(&self) -> [u8; 32] {
        let signed = postcard::to_stdvec(&(self.after, self.upto, &self.entries));
        blake3::derive_key("inforce archive batch", &signed.expect("entries suit postcard"))
    }

    /// When the leader appended the last of the entries that have a time.
    pub fn unix_ms(&self) -> Option<u64> {
        self.entries.iter().rev().find_map(Committed::unix_ms)
    }

    /// For the wire, and for the disk.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("entries suit postcard")
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        postcard::from_bytes(bytes).map_err(|it| io::Error::new(io::ErrorKind::InvalidData, it))
    }
}

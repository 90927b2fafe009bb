//! The small parts of the state, as bytes that are cut where their own content says.
//!
//! They are encoded whole for each snapshot: rights, stores, a stage, the open segment of the audit
//! trail, and any field that is added later. A change moves no cut but those beside it, so most pieces
//! are as in the last snapshot, and a layer stores only the others.

use std::collections::{HashMap, HashSet};
use std::io::{self, BufRead, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fastcdc::v2020::FastCDC;

use super::damaged;

const SHORTEST: usize = 4 << 10;
const USUAL: usize = 16 << 10;
const LONGEST: usize = 64 << 10;

/// Users choose some of the bytes, and a collision would change the state. So it is BLAKE3.
pub(super) type Digest = [u8; 32];

/// A clone shares its memory.
#[derive(Clone, Default)]
pub(super) struct Chunks {
    bytes: Bytes,
    pieces: Arc<[(Digest, Range<usize>)]>,
}

impl Chunks {
    pub(super) fn of(bytes: Bytes) -> Self {
        let cuts = FastCDC::new(&bytes, SHORTEST, USUAL, LONGEST);
        let ranges = cuts.map(|it| it.offset..it.offset + it.length);
        let pieces = ranges.map(|it| (blake3::hash(&bytes[it.clone()]).into(), it)).collect();
        Self { bytes, pieces }
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(super) fn digests(&self) -> impl Iterator<Item = Digest> {
        self.pieces.iter().map(|it| it.0)
    }

    /// Writes each piece that the `earlier` ones lack: its digest, its length and its bytes. Pieces that
    /// are older still do not count, since a new base may take the place of their layers.
    pub(super) fn write_changes(&self, earlier: &Self, to: &mut dyn Write) -> io::Result<()> {
        let mut stored = HashSet::<_>::from_iter(earlier.digests());
        for (digest, range) in self.pieces.iter().filter(|it| stored.insert(it.0)) {
            to.write_all(digest)?;
            to.write_all(&(range.len() as u32).to_le_bytes())?;
            to.write_all(&self.bytes[range.clone()])?;
        }
        Ok(())
    }

    /// Finds the `wanted` pieces in `layers`. It reads no further than it must, so give the newest first.
    pub(super) fn gather(
        wanted: &[Digest],
        mut layers: impl Iterator<Item = io::Result<impl BufRead>>,
    ) -> io::Result<Self> {
        let mut missing = HashSet::<_>::from_iter(wanted);
        let mut found = HashMap::new();
        while !missing.is_empty() {
            let mut layer = layers.next().ok_or_else(|| damaged("a layer lacks a piece"))??;
            while !layer.fill_buf()?.is_empty() {
                let (digest, piece) = read_piece(&mut layer)?;
                if missing.remove(&digest) {
                    found.insert(digest, piece);
                }
            }
        }
        let mut bytes = Vec::new();
        let pieces = wanted.iter().map(|digest| {
            let start = bytes.len();
            bytes.extend_from_slice(&found[digest]);
            (*digest, start..bytes.len())
        });
        Ok(Self { pieces: pieces.collect(), bytes: bytes.into() })
    }
}

fn read_piece(from: &mut impl Read) -> io::Result<(Digest, Vec<u8>)> {
    let mut digest = Digest::default();
    from.read_exact(&mut digest)?;
    let mut length = [0; size_of::<u32>()];
    from.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > LONGEST {
        return Err(damaged("a layer's piece is too long"));
    }
    let mut piece = vec![0; length];
    from.read_exact(&mut piece).map(|()| (digest, piece))
}

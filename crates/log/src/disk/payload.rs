//! An entry's payload as the write-ahead log's files have it, which compress the commands of bulk.

use std::io;
use std::ops::RangeInclusive;

use bytes::Bytes;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use super::damaged;
use crate::Stamp;
use crate::types::{Membership, Proposal, Types};

/// The lengths of the commands that are compressed. A shorter one shares its page of the disk with
/// others anyway, and a longer one would keep the next sync waiting.
const COMPRESSED: RangeInclusive<usize> = 4 << 10..=256 << 10;

pub(super) const COMPRESSION_LEVEL: i32 = 1;

type Payload = <Types as openraft::RaftTypeConfig>::Payload;

/// The order of the variants is part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum StoredPayload {
    Blank,
    Normal(Proposal),
    Membership(Membership),
    /// A proposal whose command is one frame of zstd.
    Compressed(Stamp, Bytes),
}

impl StoredPayload {
    pub(super) fn pack(payload: Payload, compressor: &mut Compressor<'_>) -> Self {
        match payload {
            EntryPayload::Blank => Self::Blank,
            EntryPayload::Membership(members) => Self::Membership(members),
            EntryPayload::Normal(Proposal { stamp, command: Some(ref command) })
                if COMPRESSED.contains(&command.len())
                    && let Ok(frame) = compressor.compress(command)
                    && frame.len() < command.len() =>
            {
                // A copy, since the frame has room for the whole command.
                Self::Compressed(stamp, Bytes::copy_from_slice(&frame))
            }
            EntryPayload::Normal(proposal) => Self::Normal(proposal),
        }
    }

    pub(super) fn unpack(self, decompressor: &mut Decompressor<'_>) -> io::Result<Payload> {
        Ok(match self {
            Self::Blank => EntryPayload::Blank,
            Self::Normal(proposal) => EntryPayload::Normal(proposal),
            Self::Membership(members) => EntryPayload::Membership(members),
            Self::Compressed(stamp, frame) => {
                let command =
                    decompressor.decompress(&frame, *COMPRESSED.end()).map_err(damaged)?;
                let command = Some(Bytes::copy_from_slice(&command));
                EntryPayload::Normal(Proposal { stamp, command })
            }
        })
    }
}

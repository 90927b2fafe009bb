//! How a value is written inside raft-log's records and at the head of a snapshot: a 4-byte length,
//! then the value in postcard. The checksum around it is the container's.

use std::io::{self, Read, Write};

use raft_log::codeq::{Decode, Encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::damaged;
use crate::MAX_COMMAND_BYTES;

const MAX_RECORD_BYTES: usize = MAX_COMMAND_BYTES + (1 << 20);

/// Enough for a write of a single change.
const USUAL_RECORD_BYTES: usize = 256;

/// A value in its form on disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Record<T>(pub(super) T);

impl<T: Serialize> Encode for Record<T> {
    fn encode<W: Write>(&self, mut to: W) -> io::Result<usize> {
        let room = Vec::with_capacity(USUAL_RECORD_BYTES);
        let bytes = postcard::to_extend(&self.0, room).map_err(io::Error::other)?;
        let length = u32::try_from(bytes.len()).map_err(io::Error::other)?.to_le_bytes();
        to.write_all(&length)?;
        to.write_all(&bytes)?;
        Ok(length.len() + bytes.len())
    }
}

impl<T: DeserializeOwned> Decode for Record<T> {
    fn decode<R: Read>(mut from: R) -> io::Result<Self> {
        let mut length = [0; size_of::<u32>()];
        from.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        if length > MAX_RECORD_BYTES {
            return Err(damaged(format!("a record claims {length} bytes")));
        }
        let mut bytes = Vec::with_capacity(length);
        from.take(length as u64).read_to_end(&mut bytes)?;
        // No value is the beginning of another. So a record that was cut short holds none, unlike
        // one whose length has been damaged, which may have been acknowledged (D9).
        match postcard::take_from_bytes(&bytes) {
            Ok((value, [])) if bytes.len() == length => Ok(Self(value)),
            Ok(_) => Err(damaged(format!("a record holds less than its {length} bytes"))),
            Err(_) if bytes.len() < length => Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => Err(damaged(error)),
        }
    }
}

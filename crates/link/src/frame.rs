//! The framing of a message on a link: a 4-byte length, then the message in postcard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::LinkError;

pub(crate) const HEADER_BYTES: usize = size_of::<u32>();

/// Lease requests, leases and reports fit, so encoding one allocates once.
const TYPICAL_BYTES: usize = 96;

/// An encoded message. Clones share the bytes, so encode once to send to many.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame(pub(crate) Bytes);

impl Frame {
    /// Encodes `message`.
    ///
    /// # Panics
    /// If its type is one that postcard cannot encode, such as a sequence of unknown length.
    pub fn encode(message: &impl Serialize) -> Self {
        let mut bytes = Vec::with_capacity(TYPICAL_BYTES);
        bytes.extend([0; HEADER_BYTES]);
        let mut bytes = postcard::to_extend(message, bytes).expect("wire types suit postcard");
        // No link sends a frame anywhere near the size at which this saturates.
        let length = u32::try_from(bytes.len() - HEADER_BYTES).unwrap_or(u32::MAX);
        bytes[..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        Self(bytes.into())
    }

    /// Decodes the message, which may borrow from the frame.
    pub fn decode<'a, T: Deserialize<'a>>(&'a self) -> Result<T, LinkError> {
        postcard::from_bytes(&self.0[HEADER_BYTES..]).map_err(LinkError::Malformed)
    }

    /// The same for a message that may have another value behind it, which older releases do not read.
    pub fn decode_with_trailer<'a, T: Deserialize<'a>, Trailer: Deserialize<'a>>(
        &'a self,
    ) -> Result<(T, Option<Trailer>), LinkError> {
        let (message, rest) =
            postcard::take_from_bytes(&self.0[HEADER_BYTES..]).map_err(LinkError::Malformed)?;
        let trailer = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose();
        Ok((message, trailer.map_err(LinkError::Malformed)?))
    }

    /// A hash that no other frame can be made to have.
    pub fn digest(&self) -> [u8; 32] {
        blake3::hash(&self.0).into()
    }

    /// The frame's size in bytes, header included.
    pub fn size(&self) -> usize {
        self.0.len()
    }
}

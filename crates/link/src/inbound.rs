//! What has come in on a link: decrypted, held to the link's limits, and cut into frames.

use std::io::BufRead;

use bytes::BytesMut;
use rustls::Connection;

use crate::frame::HEADER_BYTES;
use crate::{Frame, LinkError};

/// One system call reads this much, into the stack, so that an idle link holds no read buffer.
pub(crate) const READ_BYTES: usize = 64 << 10;

/// The longest record of TLS. It yields nothing until all of it has come.
const RECORD_BYTES: usize = 17 << 10;

#[derive(Debug)]
pub(crate) struct Inbound {
    limit: usize,
    plaintext: BytesMut,
    /// The bytes read from the socket that no frame has accounted for yet.
    pub(crate) unaccounted: usize,
}

impl Inbound {
    /// For a peer whose frames may have up to `limit` bytes.
    pub(crate) fn new(limit: usize) -> Self {
        Self { limit, plaintext: BytesMut::new(), unaccounted: 0 }
    }

    /// Call it before each read, once every whole frame has been taken.
    pub(crate) fn refuse_waste(&self) -> Result<(), LinkError> {
        let is_wasteful = self.unaccounted > RECORD_BYTES + self.wire_limit();
        if is_wasteful { Err(LinkError::Wasteful) } else { Ok(()) }
    }

    /// The most that one frame may take on the wire. Rate limits count frames, and TLS would let a
    /// peer make each cost any amount to decrypt, by padding it or by cutting it into tiny records.
    fn wire_limit(&self) -> usize {
        2 * self.limit
    }

    pub(crate) fn holds_plaintext(&self) -> bool {
        !self.plaintext.is_empty()
    }

    pub(crate) fn take_frame(&mut self) -> Result<Option<Frame>, LinkError> {
        let Some(header) = self.plaintext.first_chunk() else { return Ok(None) };
        let bytes = HEADER_BYTES + u32::from_le_bytes(*header) as usize;
        if bytes > self.limit {
            return Err(LinkError::TooLarge { bytes, limit: self.limit });
        }
        if self.plaintext.len() < bytes {
            return Ok(None);
        }
        let frame = Frame(self.plaintext.split_to(bytes).freeze());
        self.unaccounted = self.unaccounted.saturating_sub(self.wire_limit());
        if bytes > READ_BYTES {
            // Let the large allocation go with the frame.
            self.plaintext = BytesMut::from(&self.plaintext[..]);
        }
        Ok(Some(frame))
    }

    pub(crate) fn decrypt(
        &mut self,
        tls: &mut Connection,
        mut ciphertext: &[u8],
    ) -> Result<(), LinkError> {
        self.unaccounted += ciphertext.len();
        loop {
            let state = tls.process_new_packets()?;
            let mut reader = tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                let length = chunk.len();
                self.plaintext.extend_from_slice(chunk);
                reader.consume(length);
            }
            if ciphertext.is_empty() || state.peer_has_closed() {
                return Ok(());
            }
            tls.read_tls(&mut ciphertext)?;
        }
    }
}

//! Sends bytes of any length as short frames. Short frames keep a large message from holding a
//! thread, and show that the peer is alive however long the message takes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::task::yield_now;
use tokio::time::timeout;

use crate::{LinkError, Receiver, Sender};

const CHUNK_BYTES: usize = 128 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct Chunk<'a> {
    is_last: bool,
    #[serde(serialize_with = "as_bytes")]
    bytes: &'a [u8],
}

/// serde would otherwise treat a slice as a list, a byte at a time.
fn as_bytes<S: serde::Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

impl Sender {
    /// Sends `message`, which may be empty, to [`Receiver::receive_chunked`]. Not cancel-safe.
    pub async fn send_chunked(&mut self, mut message: &[u8]) -> Result<(), LinkError> {
        while let Some(bytes) = message.split_off(..CHUNK_BYTES) {
            self.send(&Chunk { is_last: false, bytes }).await?;
            yield_now().await;
        }
        self.send(&Chunk { is_last: true, bytes: message }).await
    }
}

impl Receiver {
    /// Receives up to `limit` bytes, waiting at most `silence` for each chunk. Not cancel-safe.
    pub async fn receive_chunked(
        &mut self,
        limit: usize,
        silence: Duration,
    ) -> Result<Vec<u8>, LinkError> {
        let mut message = Vec::new();
        loop {
            let frame = timeout(silence, self.receive_frame()).await;
            let frame = frame.map_err(|_| LinkError::Silent(silence))??;
            let chunk: Chunk = frame.decode()?;
            let bytes = message.len() + chunk.bytes.len();
            if bytes > limit {
                return Err(LinkError::TooLarge { bytes, limit });
            }
            message.extend_from_slice(chunk.bytes);
            if chunk.is_last {
                return Ok(message);
            }
            yield_now().await;
        }
    }
}

//! The receiving half of a link, which decrypts the stream and cuts it into frames.

use std::future::poll_fn;
use std::io::BufRead;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;

use crate::credentials::Admission;
use crate::frame::HEADER_BYTES;
use crate::link::Session;
use crate::{Frame, LinkError};

/// One system call reads this much, into the stack, so that an idle link holds no read buffer.
const READ_BYTES: usize = 64 << 10;

/// Receives frames, in order. Receiving is cancel-safe: half a frame waits for the next call.
#[derive(Debug)]
pub struct Receiver {
    pub(crate) socket: OwnedReadHalf,
    session: Session,
    limit: usize,
    pub(crate) admission: Admission,
    plaintext: BytesMut,
}

impl Receiver {
    pub(crate) fn new(
        socket: OwnedReadHalf,
        session: Session,
        limit: usize,
        admission: Admission,
    ) -> Result<Self, LinkError> {
        let mut receiver = Self { socket, session, limit, admission, plaintext: BytesMut::new() };
        // The handshake may have read past its own end.
        receiver.decrypt(&[])?;
        Ok(receiver)
    }

    /// Waits for the next message.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, LinkError> {
        self.receive_frame().await?.decode()
    }

    /// The next message, if an earlier read has already brought all of it. Makes no system call.
    pub fn receive_buffered<T: DeserializeOwned>(&mut self) -> Result<Option<T>, LinkError> {
        self.take_frame()?.map(|frame| frame.decode()).transpose()
    }

    /// Waits for the next frame, to be decoded elsewhere or without copying.
    pub async fn receive_frame(&mut self) -> Result<Frame, LinkError> {
        loop {
            if let Some(frame) = self.take_frame()? {
                return Ok(frame);
            }
            let revoked = self.admission.revoked();
            let read = revoked.run_until_cancelled(poll_fn(|context| self.poll_read(context)));
            read.await.ok_or(LinkError::Revoked)??;
        }
    }

    fn take_frame(&mut self) -> Result<Option<Frame>, LinkError> {
        let Some(header) = self.plaintext.first_chunk() else { return Ok(None) };
        let bytes = HEADER_BYTES + u32::from_le_bytes(*header) as usize;
        if bytes > self.limit {
            return Err(LinkError::TooLarge { bytes, limit: self.limit });
        }
        if self.plaintext.len() < bytes {
            return Ok(None);
        }
        let frame = Frame(self.plaintext.split_to(bytes).freeze());
        if bytes > READ_BYTES {
            // Let the large allocation go with the frame.
            self.plaintext = BytesMut::from(&self.plaintext[..]);
        }
        Ok(Some(frame))
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Result<(), LinkError>> {
        ready!(self.socket.as_ref().poll_read_ready(context))?;
        let mut stack = [MaybeUninit::uninit(); READ_BYTES];
        let mut ciphertext = ReadBuf::uninit(&mut stack);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut ciphertext))?;
        if ciphertext.filled().is_empty() {
            return Poll::Ready(Err(LinkError::Closed));
        }
        self.admission.confirm()?;
        Poll::Ready(self.decrypt(ciphertext.filled()))
    }

    fn decrypt(&mut self, mut ciphertext: &[u8]) -> Result<(), LinkError> {
        let mut tls = self.session.lock();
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

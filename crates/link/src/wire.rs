//! [`Wire`]: a link without a runtime, for a thread that polls its sockets itself.
//!
//! A turn is a few dozen bytes each way, so its cost is that of the code around it. Here that is one
//! system call to read and one to write, into buffers that are used again.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use inforce_protocol::Version;
use rustix::io::Errno;
use rustls::Connection;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::credentials::Admission;
use crate::frame::HEADER_BYTES;
use crate::inbound::{Inbound, READ_BYTES};
use crate::sender::encrypt;
use crate::{Certificate, Frame, LinkError, Receiver, Sender, UnderWay, socket};

/// A frame up to this size is copied beside its neighbours, so that they all share one record.
const COPIED_BYTES: usize = 2 << 10;

/// A link on a socket that never blocks. After any error, drop it.
#[derive(Debug)]
pub struct Wire {
    socket: TcpStream,
    tls: Connection,
    admission: Admission,
    inbound: Inbound,
    /// What is to be sent, and after it `staged`.
    queued: VecDeque<Bytes>,
    staged: BytesMut,
    limit: usize,
    /// A frame that was over the limit, which the next flush fails with.
    oversized: Option<usize>,
}

impl Wire {
    pub(crate) fn of(sender: Sender, receiver: Receiver) -> Result<Self, LinkError> {
        let Sender { socket: write, queued, limit, session, .. } = sender;
        drop(session);
        let Receiver { socket: read, session, admission, inbound } = receiver;
        let socket = read.reunite(write).map_err(io::Error::other)?.into_std()?;
        let tls = Arc::into_inner(session).expect("only the two halves share it").into_inner();
        let staged = BytesMut::new();
        Ok(Self { socket, tls, admission, inbound, queued, staged, limit, oversized: None })
    }

    /// The newest version that both ends speak. Nothing of a later one may be sent.
    pub fn version(&self) -> Version {
        self.admission.version()
    }

    /// Reads from the socket once, and returns how many bytes came. Take every whole frame first:
    /// a new wire may already hold some.
    pub fn fill(&mut self) -> Result<usize, LinkError> {
        self.inbound.refuse_waste()?;
        let mut stack = [MaybeUninit::uninit(); READ_BYTES];
        let ciphertext = match rustix::io::read(&self.socket, &mut stack) {
            Ok(([], _)) => return Err(LinkError::Closed),
            Ok((ciphertext, _)) => ciphertext,
            Err(Errno::AGAIN | Errno::INTR) => return Ok(0),
            Err(error) => return Err(LinkError::Io(error.into())),
        };
        self.admission.confirm()?;
        self.inbound.decrypt(&mut self.tls, ciphertext)?;
        Ok(ciphertext.len())
    }

    /// The next message, if all of it has been read.
    pub fn next_message<T: DeserializeOwned>(&mut self) -> Result<Option<T>, LinkError> {
        self.inbound.take_frame()?.map(|frame| frame.decode()).transpose()
    }

    /// Whether some of a further frame has been read.
    pub fn has_partial_frame(&self) -> bool {
        self.inbound.holds_plaintext()
    }

    /// Queues `message` for the next [`flush`](Self::flush).
    pub fn push(&mut self, message: &impl Serialize) {
        let start = self.staged.len();
        self.staged.put_u32_le(0);
        postcard::to_io(message, (&mut self.staged).writer()).expect("wire types suit postcard");
        let frame = &mut self.staged[start..];
        let bytes = frame.len();
        let length = u32::try_from(bytes - HEADER_BYTES).unwrap_or(u32::MAX);
        frame[..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        self.note_size(bytes);
    }

    /// The same for a message that is already encoded. A long one is shared, and not copied.
    pub fn push_frame(&mut self, frame: &Frame) {
        self.note_size(frame.size());
        if frame.size() <= COPIED_BYTES {
            self.staged.extend_from_slice(&frame.0);
        } else {
            self.queue_staged();
            self.queued.push_back(frame.0.clone());
        }
    }

    /// Writes what is queued, and says whether the kernel has taken all of it. If not, call again
    /// once the socket is writable.
    pub fn flush(&mut self) -> Result<bool, LinkError> {
        if let Some(bytes) = self.oversized {
            return Err(LinkError::TooLarge { bytes, limit: self.limit });
        }
        self.admission.confirm()?;
        self.queue_staged();
        while !self.is_flushed() {
            encrypt(&mut self.queued, &mut self.tls)?;
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
        }
        Ok(true)
    }

    /// Whether the kernel has all that was pushed.
    pub fn is_flushed(&self) -> bool {
        self.staged.is_empty() && self.queued.is_empty() && !self.tls.wants_write()
    }

    /// Fails once the peer's certificate is revoked. An idle wire finds that out in no other way.
    pub fn confirm(&mut self) -> Result<(), LinkError> {
        self.admission.confirm()
    }

    /// Lets only about `bytes` wait in the kernel unsent, so that little is ahead of the next frame.
    pub fn limit_unsent(&self, bytes: usize) -> Result<(), LinkError> {
        Ok(socket::limit_unsent(&self.socket, bytes)?)
    }

    /// Asks the kernel what has been sent and has not arrived.
    pub fn under_way(&self) -> UnderWay {
        socket::under_way(&self.socket)
    }

    /// What the other end has proved.
    pub fn peer_certificate(&self) -> &Certificate {
        self.admission.certificate()
    }

    fn note_size(&mut self, bytes: usize) {
        if bytes > self.limit {
            self.oversized = Some(bytes);
        }
    }

    fn queue_staged(&mut self) {
        if !self.staged.is_empty() {
            self.queued.push_back(self.staged.split().freeze());
        }
    }
}

impl AsFd for Wire {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

//! The sending half of a link, which queues and encrypts frames.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice, Write};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use inforce_protocol::Version;
use rustls::Connection;
use serde::Serialize;
use tokio::net::tcp::OwnedWriteHalf;

use crate::credentials::Admission;
use crate::link::Session;
use crate::{Frame, LinkError};

/// How many queued frames may share one TLS record.
const MAX_FRAMES_PER_RECORD: usize = 16;

/// Sends frames, in order. Sending is cancel-safe: what was begun, the next send finishes.
#[derive(Debug)]
pub struct Sender {
    pub(crate) socket: OwnedWriteHalf,
    pub(crate) session: Session,
    pub(crate) limit: usize,
    admission: Admission,
    /// Encrypted a little at a time, so that a frame sent to many slow peers is in memory once.
    pub(crate) queued: VecDeque<Bytes>,
}

impl Sender {
    pub(crate) fn new(
        socket: OwnedWriteHalf,
        session: Session,
        limit: usize,
        admission: Admission,
    ) -> Self {
        Self { socket, session, limit, admission, queued: VecDeque::new() }
    }

    /// The newest version that both ends speak. Nothing of a later one may be sent.
    pub fn version(&self) -> Version {
        self.admission.version()
    }

    /// Sends one message, and returns once the kernel has it.
    pub async fn send(&mut self, message: &impl Serialize) -> Result<(), LinkError> {
        self.send_frames(&[Frame::encode(message)]).await
    }

    /// Sends a message that is already encoded.
    pub async fn send_frame(&mut self, frame: &Frame) -> Result<(), LinkError> {
        self.send_frames(std::slice::from_ref(frame)).await
    }

    /// Sends several frames, with one system call if they are small.
    pub async fn send_frames(&mut self, frames: &[Frame]) -> Result<(), LinkError> {
        self.queue(frames)?;
        let revoked = self.admission.revoked();
        let flushed = revoked.run_until_cancelled(poll_fn(|context| self.poll_flush(context)));
        Ok(flushed.await.ok_or(LinkError::Revoked)??)
    }

    pub(crate) fn queue(&mut self, frames: &[Frame]) -> Result<(), LinkError> {
        if let Some(bytes) = frames.iter().map(Frame::size).find(|&bytes| bytes > self.limit) {
            return Err(LinkError::TooLarge { bytes, limit: self.limit });
        }
        self.admission.confirm()?;
        self.queued.extend(frames.iter().map(|frame| frame.0.clone()));
        Ok(())
    }

    pub(crate) fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.as_ref().poll_write_ready(context))?;
            if self.write_once()? {
                return Poll::Ready(Ok(()));
            }
        }
    }

    /// Returns whether the kernel has everything.
    pub(crate) fn write_once(&mut self) -> io::Result<bool> {
        let mut tls = self.session.lock();
        encrypt(&mut self.queued, &mut tls)?;
        match tls.write_tls(&mut NonBlocking(&self.socket)) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(self.queued.is_empty() && !tls.wants_write()),
        }
    }
}

/// Moves bytes from the front of `queued` into `tls`, until its bounded buffer is full.
pub(crate) fn encrypt(queued: &mut VecDeque<Bytes>, tls: &mut Connection) -> io::Result<()> {
    while !queued.is_empty() {
        let mut slices = [IoSlice::new(&[]); MAX_FRAMES_PER_RECORD];
        for (slice, bytes) in slices.iter_mut().zip(&*queued) {
            *slice = IoSlice::new(bytes);
        }
        let count = queued.len().min(MAX_FRAMES_PER_RECORD);
        let mut taken = tls.writer().write_vectored(&slices[..count])?;
        if taken == 0 {
            break;
        }
        while let Some(sent) = queued.pop_front_if(|bytes| bytes.len() <= taken) {
            taken -= sent.len();
        }
        if let Some(unfinished) = queued.front_mut() {
            unfinished.advance(taken);
        }
    }
    Ok(())
}

/// The socket as rustls wants it.
struct NonBlocking<'a>(&'a OwnedWriteHalf);

impl Write for NonBlocking<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

//! [`Link`]: an authenticated connection that carries frames both ways.
//!
//! A link drives rustls itself, because a timeout must be able to cancel a send without tearing a
//! frame, and a frame that is sent to 1,000 slow peers must not be encrypted ahead for each.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::Version;
use parking_lot::Mutex;
use rustls::Connection;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::credentials::{Admission, Tenure};
use crate::{Certificate, Frame, LinkError, Purpose, Receiver, Sender, UnderWay, Wire, socket};

/// The TLS state that a link's halves share. Neither holds it while waiting.
pub(crate) type Session = Arc<Mutex<Connection>>;

/// An authenticated connection that carries frames both ways. Every method is cancel-safe.
#[derive(Debug)]
pub struct Link {
    /// The sending half.
    pub sender: Sender,
    /// The receiving half.
    pub receiver: Receiver,
}

impl Link {
    pub(crate) fn new(
        socket: TcpStream,
        tls: Connection,
        purpose: Purpose,
        admission: Admission,
    ) -> Result<Self, LinkError> {
        let accepted = matches!(tls, Connection::Server(_));
        let session = Arc::new(Mutex::new(tls));
        let (read, write) = socket.into_split();
        let outgoing = purpose.frame_limit(admission.host(), accepted);
        let incoming = purpose.frame_limit(admission.peer(), !accepted);
        Ok(Self {
            sender: Sender::new(write, session.clone(), outgoing, admission.clone()),
            receiver: Receiver::new(read, session, incoming, admission)?,
        })
    }

    /// See [`Sender::send`].
    pub async fn send(&mut self, message: &impl Serialize) -> Result<(), LinkError> {
        self.sender.send(message).await
    }

    /// See [`Sender::send_frame`].
    pub async fn send_frame(&mut self, frame: &Frame) -> Result<(), LinkError> {
        self.sender.send_frame(frame).await
    }

    /// See [`Sender::send_frames`].
    pub async fn send_frames(&mut self, frames: &[Frame]) -> Result<(), LinkError> {
        self.sender.send_frames(frames).await
    }

    /// See [`Receiver::receive`].
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, LinkError> {
        self.receiver.receive().await
    }

    /// The same, but fails with [`LinkError::TimedOut`] once it has waited for `limit`.
    pub async fn receive_within<T: DeserializeOwned>(
        &mut self,
        limit: Duration,
    ) -> Result<T, LinkError> {
        timeout(limit, self.receive()).await.map_err(|_| LinkError::TimedOut)?
    }

    /// See [`Receiver::receive_frame`].
    pub async fn receive_frame(&mut self) -> Result<Frame, LinkError> {
        self.receiver.receive_frame().await
    }

    /// What the other end has proved.
    pub fn peer_certificate(&self) -> &Certificate {
        self.receiver.admission.certificate()
    }

    /// Tells whether the other end has been revoked, even after the link has ended.
    pub fn peer_tenure(&self) -> Tenure {
        Tenure::of(&self.receiver.admission)
    }

    /// The address that the other end was reached at, or has come from.
    pub fn peer_address(&self) -> Result<SocketAddr, LinkError> {
        Ok(self.receiver.socket.peer_addr()?)
    }

    /// The newest version that both ends speak. Nothing of a later one may be sent.
    pub fn version(&self) -> Version {
        self.receiver.version()
    }

    /// Where the other end is.
    pub fn peer_ip(&self) -> Result<IpAddr, LinkError> {
        Ok(self.receiver.socket.peer_addr()?.ip().to_canonical())
    }

    /// Splits the link, so that sending and receiving need not wait for each other.
    pub fn split(self) -> (Sender, Receiver) {
        (self.sender, self.receiver)
    }

    /// See [`Wire::limit_unsent`].
    pub fn limit_unsent(&self, bytes: usize) -> Result<(), LinkError> {
        Ok(socket::limit_unsent(self.receiver.socket.as_ref(), bytes)?)
    }

    /// See [`Wire::under_way`].
    pub fn under_way(&self) -> UnderWay {
        socket::under_way(self.receiver.socket.as_ref())
    }

    /// Takes the link off its runtime, for a thread that polls the socket itself.
    pub fn into_wire(self) -> Result<Wire, LinkError> {
        Wire::of(self.sender, self.receiver)
    }

    /// Moves the socket to the caller's runtime, so that the one that accepted it, however busy,
    /// has no further part in it.
    pub fn move_to_current_runtime(&mut self) -> Result<(), LinkError> {
        let duplicate = self.receiver.socket.as_ref().as_fd().try_clone_to_owned()?;
        let (read, write) = TcpStream::from_std(duplicate.into())?.into_split();
        self.receiver.socket = read;
        // Dropping a write half would shut the shared socket down.
        std::mem::replace(&mut self.sender.socket, write).forget();
        Ok(())
    }
}

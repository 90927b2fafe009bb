//! What a server knows about the other end of a connection. Each request has it as an extension.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::time::Instant;

use inforce_api::Problem;
use tokio::sync::Notify;

use crate::{ConnectionId, Payer};

/// One connection's client.
pub struct Peer {
    /// The connection.
    pub id: ConnectionId,
    /// Its addresses, unless it is to a Unix socket.
    pub tcp: Option<TcpEnds>,
    /// The process that connected to a Unix socket, if the kernel names it.
    pub process: Option<i32>,
    /// When it was accepted.
    pub accepted: Instant,
    /// Has the connection closed once its requests so far have been answered.
    pub close: Notify,
    /// Whether it is encrypted.
    pub is_over_tls: bool,
    /// For a server that admits clients by who they are, and judges each connection once.
    pub verdict: OnceLock<Result<(), Problem>>,
}

impl Peer {
    /// Who pays, if callers have no names.
    pub fn as_payer(&self) -> Payer {
        self.process.map_or(Payer::Connection(self.id), Payer::Process)
    }
}

/// The two ends of a TCP connection.
#[derive(Clone, Copy)]
pub struct TcpEnds {
    /// The end that connected.
    pub client: SocketAddr,
    /// The end that accepted.
    pub server: SocketAddr,
}

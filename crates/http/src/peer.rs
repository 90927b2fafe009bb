//! What a server knows about the other end of a connection. Each request has it as an extension.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::time::Instant;

use inforce_api::Problem;
use tokio::sync::Notify;

use crate::ConnectionId;

/// One connection's client.
pub struct Peer {
    /// The connection.
    pub id: ConnectionId,
    /// Its addresses, unless it is to a Unix socket.
    pub tcp: Option<TcpEnds>,
    /// When it was accepted.
    pub accepted: Instant,
    /// Has the connection closed once its requests so far have been answered.
    pub close: Notify,
    /// Whether it is encrypted.
    pub is_over_tls: bool,
    /// For a server that admits clients by who they are, and judges each connection once.
    pub verdict: OnceLock<Result<(), Problem>>,
}

/// The two ends of a TCP connection.
#[derive(Clone, Copy)]
pub struct TcpEnds {
    /// The end that connected.
    pub client: SocketAddr,
    /// The end that accepted.
    pub server: SocketAddr,
}

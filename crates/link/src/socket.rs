//! TCP as it suits small messages that somebody is waiting for.
//!
//! Most of our messages travel alone, so no later segment reveals that one was lost. Only a timer
//! does, and Linux's timers are made for strangers on the internet: 200 ms for data, 1 s for a SYN.

use std::io;
use std::time::Duration;

use nix::sys::socket::setsockopt;
use nix::{libc, setsockopt_impl, sockopt_impl};
use tokio::net::TcpStream;

/// The least that the kernel waits, beyond a round trip, before it sends a segment again. Even two
/// losses in a row then fit into a short lease. A lower one would also hasten delayed
/// acknowledgements so much that few could ride on the next message.
const RESEND_AFTER: Duration = Duration::from_millis(20);

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;

sockopt_impl!(LeastResendMicros, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize);

/// Readies either end of a connection for the handshake.
pub(crate) fn tune(socket: &TcpStream) -> io::Result<()> {
    // An older kernel refuses, and the link is then only slower to get over a loss.
    setsockopt(socket, LeastResendMicros, &(RESEND_AFTER.as_micros() as usize)).ok();
    socket.set_nodelay(true)
}

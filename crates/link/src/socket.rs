//! TCP tuning for small, latency-sensitive messages.
//!
//! Most of our messages travel alone, so no later segment reveals that one was lost. Only a timer
//! does, and Linux's timers are made for the open internet: 200 ms for data, 1 s for a SYN.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
use tokio::net::TcpStream;
use tokio::time::sleep;

/// The least that the kernel waits, beyond a round trip, before it sends a segment again. Even two
/// losses in a row then fit into a short lease. A lower one would also hasten delayed
/// acknowledgements so much that few could ride on the next message.
const RESEND_AFTER: Duration = Duration::from_millis(20);

/// No socket option hastens a lost SYN, so after this long a second connection races the first.
const CONNECT_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// After this much silence the kernel probes the peer, and gives up after a few unanswered probes.
const PROBE_AFTER_SECONDS: u32 = 10;
const PROBES: u32 = 3;

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;

sockopt_impl!(LeastResendMicros, Both, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize);

sockopt_impl!(MostUnsent, Both, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, usize);

/// The start of `struct tcp_info`, and the places of some of its words.
type TcpInfoWords = [u32; 38];
const STATE: usize = 0;
const SEGMENT_BYTES: usize = 4;
const UNACKNOWLEDGED_SEGMENTS: usize = 6;
const LAST_DATA_SENT_MS: usize = 11;
const LEAST_ROUND_TRIP_US: usize = 37;

/// From `net/tcp_states.h`.
const ESTABLISHED: u8 = 1;

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, TcpInfoWords);

pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    let again = async {
        sleep(CONNECT_AGAIN_AFTER).await;
        TcpStream::connect(address).await
    };
    tokio::select! {
        biased;
        connected = TcpStream::connect(address) => connected,
        connected = again => connected,
    }
}

/// Readies either end of a connection for the handshake.
pub(crate) fn tune(socket: &TcpStream) -> io::Result<()> {
    // An older kernel refuses, and the link is then only slower to get over a loss.
    setsockopt(socket, LeastResendMicros, &(RESEND_AFTER.as_micros() as usize)).ok();
    socket.set_nodelay(true)
}

/// Has the kernel take no more data while it holds about `bytes` that it has yet to send.
pub(crate) fn limit_unsent(socket: &impl AsFd, bytes: usize) -> io::Result<()> {
    Ok(setsockopt(socket, MostUnsent, &bytes)?)
}

/// How long ago a connection was made on which this end has sent nothing yet.
pub(crate) fn age(socket: &TcpStream) -> Duration {
    Duration::from_millis(
        getsockopt(socket, TcpInfo).map_or(0, |info| info[LAST_DATA_SENT_MS].into()),
    )
}

/// Whether the other end has closed the connection, whatever is still to be read.
pub(crate) fn has_hung_up(socket: &TcpStream) -> bool {
    getsockopt(socket, TcpInfo).is_ok_and(|info| info[STATE].to_ne_bytes()[0] != ESTABLISHED)
}

/// What has left a socket, and may still be queued somewhere on its way.
#[derive(Clone, Copy, Debug, Default)]
pub struct UnderWay {
    /// Sent and not acknowledged. The last segment does not count, since its acknowledgement may be
    /// put off.
    pub bytes: usize,
    /// The shortest round trip so far.
    pub distance: Duration,
}

pub(crate) fn under_way(socket: &impl AsFd) -> UnderWay {
    let of = |info: TcpInfoWords| UnderWay {
        bytes: info[UNACKNOWLEDGED_SEGMENTS].saturating_sub(1) as usize
            * info[SEGMENT_BYTES] as usize,
        distance: Duration::from_micros(info[LEAST_ROUND_TRIP_US].into()),
    };
    getsockopt(socket, TcpInfo).map(of).unwrap_or_default()
}

/// The idle links of a machine that has lost its power must not count against its quota for ever.
pub(crate) fn keep_alive(socket: &TcpStream) -> io::Result<()> {
    setsockopt(socket, sockopt::TcpKeepIdle, &PROBE_AFTER_SECONDS)?;
    setsockopt(socket, sockopt::TcpKeepInterval, &PROBE_AFTER_SECONDS)?;
    setsockopt(socket, sockopt::TcpKeepCount, &PROBES)?;
    Ok(setsockopt(socket, sockopt::KeepAlive, &true)?)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;

    /// A listener whose queue is full drops a SYN, just as a network does.
    #[tokio::test]
    async fn a_lost_syn_is_not_waited_a_second_for() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let _queued = connect(&address).await.unwrap();

        let mut connecting = std::pin::pin!(connect(&address));
        assert!(timeout(Duration::from_millis(1), &mut connecting).await.is_err());
        listener.accept().await.unwrap();
        timeout(Duration::from_millis(900), connecting).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn a_kernel_that_can_resend_early_is_told_to_and_any_other_is_no_obstacle() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        tune(&socket).unwrap();
        assert!(socket.nodelay().unwrap());
        let least = getsockopt(&socket, LeastResendMicros);
        assert!(matches!(least, Ok(20_000) | Err(nix::Error::ENOPROTOOPT)), "{least:?}");
    }
}

//! Compares a machine's clock with the load's, for `--trace`. No judgement of an answer uses it.

use std::net::{SocketAddr, UdpSocket};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use inforce_protocol::Moment;

use crate::bench::clock;

const QUESTIONS: usize = 100;
const PATIENCE: Duration = Duration::from_millis(200);

/// Answers each datagram with its own 8 bytes and the time, for as long as the process lives.
pub(super) fn serve(listen: SocketAddr) -> Result<()> {
    let socket = UdpSocket::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
    thread::spawn(move || {
        let mut datagram = [0; 16];
        while let Ok((_, asker)) = socket.recv_from(&mut datagram) {
            datagram[8..].copy_from_slice(&clock::now().0.to_le_bytes());
            socket.send_to(&datagram, asker).ok();
        }
    });
    Ok(())
}

/// By how many nanoseconds the `load`'s clock is ahead, and the most by which that can be off.
pub(super) fn compare(load: SocketAddr) -> Result<(i64, Duration)> {
    let socket = UdpSocket::bind(if load.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(load)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    let ask = |_| {
        let mut datagram = [0; 16];
        datagram[..8].copy_from_slice(&clock::now().0.to_le_bytes());
        socket.send(&datagram).and_then(|_| socket.recv(&mut datagram)).ok()?;
        let [asked, theirs] =
            [0, 1].map(|it| Moment(u64::from_le_bytes(datagram.as_chunks().0[it])));
        let half = clock::now().since(asked) / 2;
        Some((theirs.0.cast_signed() - (asked + half).0.cast_signed(), half))
    };
    let quickest = (0..QUESTIONS).filter_map(ask).min_by_key(|&(_, half)| half);
    quickest.context("the load does not tell its time: --trace needs UDP to its port")
}

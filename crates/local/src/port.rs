//! Loopback ports that stay free while their member is down.
//!
//! Asking the kernel for a port gives an ephemeral one, which any outgoing connection may take
//! during a restart. So these come from below that range, and fleets keep out of each other's way
//! by holding an abstract socket named after the port, which the kernel frees when they die.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

use anyhow::{Context, Result};

const RANGE: Range<u16> = 10_240..32_768;
const EPHEMERAL_RANGE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Enough for the largest fleet. With fewer, a rare collision is the lesser harm.
const LEAST_PORTS: u16 = 4_096;
const ATTEMPTS: usize = 1_000;

/// A port that no other fleet on this machine will use while this lives.
#[derive(Debug)]
pub struct Port {
    number: u16,
    _claim: UnixDatagram,
}

impl Port {
    /// Claims any free port.
    pub fn any() -> Result<Self> {
        let range = below(&std::fs::read_to_string(EPHEMERAL_RANGE).unwrap_or_default());
        let mut claims = (0..ATTEMPTS).map(|_| Self::claim(rand::random_range(range.clone())));
        claims.find_map(Result::ok).context("no free port on loopback")
    }

    pub(crate) fn claim(number: u16) -> Result<Self> {
        let name = net::SocketAddr::from_abstract_name(format!("inforce-port-{number}"))?;
        let claimed = UnixDatagram::bind_addr(&name).and_then(|_claim| {
            let port = Self { number, _claim };
            TcpListener::bind(port.address()).map(|_| port)
        });
        claimed.with_context(|| format!("port {number} is taken"))
    }

    /// The port, on 127.0.0.1.
    pub fn address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.number).into()
    }
}

/// The part of [`RANGE`] below the `ephemeral` ports, which some machines begin earlier.
fn below(ephemeral: &str) -> Range<u16> {
    let first = ephemeral.split_whitespace().next().and_then(|first| first.parse().ok());
    let end = first.filter(|first| (RANGE.start + LEAST_PORTS..RANGE.end).contains(first));
    RANGE.start..end.unwrap_or(RANGE.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_stay_below_the_ephemeral_ones_where_there_is_room() {
        assert_eq!(below("16384\t32767\n"), 10_240..16_384);
        for other in ["32768\t60999\n", "1024\t65535\n", ""] {
            assert_eq!(below(other), RANGE);
        }
    }
}

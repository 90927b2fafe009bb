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
        let mut claims = (0..ATTEMPTS).map(|_| Self::claim(rand::random_range(RANGE)));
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

//! Asks the kernel which user owns the other end of a TCP connection on this machine.
//!
//! It is one exact look-up through `sock_diag(7)`. Reading `/proc/net/tcp` would list every socket.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use inforce_http::TcpEnds;
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;

/// A `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;

/// A `nlmsghdr` and an `inet_diag_msg`, and the places of their fields. The rest is cut off.
const REPLY_BYTES: usize = 88;
const KIND: Range<usize> = 4..6;
const ERROR: usize = 16;
const PORTS: Range<usize> = 20..24;
const USER: usize = 80;
const INODE: usize = 84;

/// The user who made the calling socket, if it is still open.
pub(super) fn of_caller(ends: TcpEnds) -> io::Result<u32> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let kernel =
        socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG))?;
    // The kernel has answered by the time that this returns.
    send(&kernel, &request(ends), SendFlags::empty())?;
    let mut reply = [0; REPLY_BYTES];
    recv(&kernel, &mut reply, RecvFlags::empty())?;
    let word = |at: usize| u32::from_ne_bytes(std::array::from_fn(|byte| reply[at + byte]));
    if reply[KIND] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Err(io::Error::from_raw_os_error(word(ERROR).cast_signed().wrapping_neg()));
    }
    // A closed socket lingers with no inode and seems to be root's. Once it has gone, the kernel
    // answers with whoever listens on its port.
    if word(INODE) == 0 || reply[PORTS] != *ports(ends).as_flattened() {
        return Err(io::ErrorKind::NotConnected.into());
    }
    Ok(word(USER))
}

fn request(ends: TcpEnds) -> Vec<u8> {
    let family = match ends.client.ip().to_canonical() {
        IpAddr::V4(_) => AddressFamily::INET,
        IpAddr::V6(_) => AddressFamily::INET6,
    };
    let mut request = Vec::with_capacity(REQUEST_BYTES as usize);
    request.extend(REQUEST_BYTES.to_ne_bytes());
    request.extend(SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    request.extend(NLM_F_REQUEST.to_ne_bytes());
    request.extend([0; 8]); // No sequence number or sender.
    request.extend([family.as_raw() as u8, IPPROTO_TCP, 0, 0]);
    request.extend([u8::MAX; 4]); // Any state.
    request.extend(ports(ends).as_flattened());
    request.extend(address(ends.client));
    request.extend(address(ends.server));
    request.extend([0; 4]); // No interface.
    request.extend([u8::MAX; 8]); // No cookie.
    debug_assert_eq!(request.len(), REQUEST_BYTES as usize);
    request
}

fn ports(ends: TcpEnds) -> [[u8; 2]; 2] {
    [ends.client, ends.server].map(|end| end.port().to_be_bytes())
}

fn address(end: SocketAddr) -> [u8; 16] {
    match end.ip().to_canonical() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_socket_has_an_owner_only_while_it_is_open() {
        for address in ["127.0.0.1:0", "[::1]:0", "[::ffff:127.0.0.1]:0"] {
            let listener = TcpListener::bind(address).unwrap();
            let caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (accepted, client) = listener.accept().unwrap();
            let ends = TcpEnds { client, server: accepted.local_addr().unwrap() };
            let me = rustix::process::geteuid().as_raw();
            assert_eq!(of_caller(ends).unwrap(), me, "{address}");
            caller.shutdown(Shutdown::Write).unwrap();
            assert_eq!(of_caller(ends).unwrap(), me, "{address}, half closed");
            drop(caller);
            assert!(of_caller(ends).is_err(), "{address}, closed");
        }
    }

    #[test]
    fn a_listener_on_the_callers_port_is_not_the_caller() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        assert!(of_caller(TcpEnds { client: address, server: address }).is_err());
    }
}

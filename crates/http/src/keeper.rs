//! Leaves a listening socket with systemd, which hands it to the service's next process.
//!
//! Callers that connect during a restart then wait in the socket's backlog, and none is turned away.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixDatagram;

use listenfd::ListenFd;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketAddrUnix};
use tokio::net::{TcpListener, UnixListener};
use tokio_util::either::Either;

use crate::Endpoint;

/// The socket that this process was started with, if it listens on `endpoint`. Any other is given up.
pub(crate) fn take(endpoint: Option<&Endpoint>) -> Option<Either<TcpListener, UnixListener>> {
    let mut inherited = Some(ListenFd::from_env()).filter(|it| it.len() > 0)?;
    let tcp = inherited.take_tcp_listener(0).ok().flatten();
    let unix = inherited.take_unix_listener(0).ok().flatten();
    let tcp = tcp.filter(|it| it.local_addr().ok().map(Endpoint::Tcp).as_ref() == endpoint);
    let unix = unix.filter(|it| {
        let path = it.local_addr().ok().and_then(|it| Some(it.as_pathname()?.to_owned()));
        path.filter(|it| it.exists()).is_some_and(|it| Some(&Endpoint::Unix(it)) == endpoint)
    });
    let socket = match (tcp, unix) {
        (Some(it), _) => it.set_nonblocking(true).and_then(|()| it.try_into()).map(Either::Left),
        (_, Some(it)) => it.set_nonblocking(true).and_then(|()| it.try_into()).map(Either::Right),
        (None, None) => Err(io::ErrorKind::NotFound.into()),
    };
    socket.inspect_err(|_| notify("FDSTOREREMOVE=1\nFDNAME=http\n", &[])).ok()
}

/// For a process that serves no HTTP, so that nobody waits on the socket of an earlier one that did.
pub fn give_up_kept_socket() {
    drop(take(None));
}

pub(crate) fn leave(socket: BorrowedFd<'_>) {
    notify("FDSTORE=1\nFDNAME=http\n", &[socket]);
}

fn notify(message: &str, files: &[BorrowedFd<'_>]) {
    let Some(name) = std::env::var_os("NOTIFY_SOCKET") else { return };
    let send = || -> io::Result<usize> {
        let address = match name.as_bytes().strip_prefix(b"@") {
            Some(name) => SocketAddrUnix::new_abstract_name(name)?,
            None => SocketAddrUnix::new(&name)?,
        };
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut room);
        if !files.is_empty() {
            assert!(control.push(SendAncillaryMessage::ScmRights(files)), "there is one socket");
        }
        let text = [IoSlice::new(message.as_bytes())];
        let socket = UnixDatagram::unbound()?;
        Ok(rustix::net::sendmsg_addr(socket, &address, &text, &mut control, SendFlags::DONTWAIT)?)
    };
    if let Err(error) = send() {
        tracing::warn!(%error, "cannot reach systemd, so the HTTP port will close in a restart");
    }
}

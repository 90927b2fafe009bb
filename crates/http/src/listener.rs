//! Binds a server's TCP port or Unix socket. Plain HTTP never leaves the machine.

use std::fs::{self, Permissions};
use std::net::{AddrParseError, SocketAddr};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{fmt, io};

use inforce_link::FileBudget;
use tokio::net::{TcpListener, TcpSocket, TcpStream, UnixListener, UnixSocket, UnixStream};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use crate::tls::{Clients, Tls, TlsFiles};
use crate::{Drain, keeper};

/// Room for a burst of new connections, which the kernel would otherwise make wait a second.
const BACKLOG: u32 = 4_096;

/// A Unix socket is for its owner and the workers' group, like the region.
const SOCKET_MODE: u32 = 0o660;

/// An address to listen on: `IP:PORT` or `unix:PATH`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Endpoint {
    /// A TCP port.
    Tcp(SocketAddr),
    /// A Unix socket.
    Unix(PathBuf),
}

impl Endpoint {
    /// Whether only this machine can connect.
    pub fn is_local(&self) -> bool {
        match self {
            Self::Tcp(address) => address.ip().to_canonical().is_loopback(),
            Self::Unix(_) => true,
        }
    }
}

impl FromStr for Endpoint {
    type Err = AddrParseError;

    fn from_str(text: &str) -> Result<Self, AddrParseError> {
        match text.strip_prefix("unix:") {
            Some(path) => Ok(Self::Unix(path.into())),
            None => text.parse().map(Self::Tcp),
        }
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(address) => address.fmt(f),
            Self::Unix(path) => write!(f, "unix:{}", path.display()),
        }
    }
}

/// Why a server cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ListenError {
    /// Tokens and names would cross the network in the clear.
    #[error("plain HTTP is served only on loopback: give --http-cert and --http-key for {0}")]
    Unencrypted(Endpoint),
    /// The address is taken, or not this machine's.
    #[error("cannot listen on {0}")]
    Bind(Endpoint, #[source] io::Error),
    /// The certificate or its key is unusable. The reason never quotes the file.
    #[error("cannot serve TLS from {}: {why}", file.display())]
    Tls {
        /// The file at fault.
        file: PathBuf,
        /// What is wrong with it.
        why: String,
    },
}

/// A bound socket that is not serving yet.
pub struct Listener {
    socket: Either<TcpListener, UnixListener>,
    endpoint: Endpoint,
    tls: Option<Tls>,
    pub(crate) max_connections: usize,
    pub(crate) drain: Drain,
}

impl Listener {
    /// Binds `endpoint`, within a tokio runtime. Without `tls`, the endpoint must be local.
    pub fn bind(endpoint: &Endpoint, tls: Option<TlsFiles>) -> Result<Self, ListenError> {
        Self::on(None, endpoint, tls, Clients::Any)
    }

    /// The same, but under systemd the socket outlasts a restart. A process has one such listener.
    pub fn bind_lasting(endpoint: &Endpoint, tls: Option<TlsFiles>) -> Result<Self, ListenError> {
        Self::lasting(endpoint, tls, Clients::Any)
    }

    /// The same again, for a caller that will [`accept`](Self::accept) a proxy's connections and speak
    /// HTTP/1 on them. With `client_ca`, a handshake needs a certificate from an authority in that file.
    pub fn bind_for_proxies(
        endpoint: &Endpoint,
        tls: Option<TlsFiles>,
        client_ca: Option<PathBuf>,
    ) -> Result<Self, ListenError> {
        Self::lasting(endpoint, tls, Clients::Proxies(client_ca))
    }

    fn lasting(
        endpoint: &Endpoint,
        tls: Option<TlsFiles>,
        clients: Clients,
    ) -> Result<Self, ListenError> {
        let listener = Self::on(keeper::take(Some(endpoint)), endpoint, tls, clients)?;
        match &listener.socket {
            Either::Left(socket) => keeper::leave(socket.as_fd()),
            Either::Right(socket) => keeper::leave(socket.as_fd()),
        }
        Ok(listener)
    }

    /// What ends its serving in good order.
    pub fn drain(&self) -> Drain {
        self.drain.clone()
    }

    fn on(
        inherited: Option<Either<TcpListener, UnixListener>>,
        endpoint: &Endpoint,
        tls: Option<TlsFiles>,
        clients: Clients,
    ) -> Result<Self, ListenError> {
        if tls.is_none() && !endpoint.is_local() {
            return Err(ListenError::Unencrypted(endpoint.clone()));
        }
        let tls = tls.map(|files| Tls::load(files, clients)).transpose()?;
        let bound = match (inherited, endpoint) {
            (Some(socket), _) => Ok((endpoint.clone(), socket)),
            (None, Endpoint::Tcp(address)) => bind_tcp(*address)
                .and_then(|socket| Ok((Endpoint::Tcp(socket.local_addr()?), Either::Left(socket)))),
            (None, Endpoint::Unix(path)) => {
                bind_unix(path).map(|socket| (endpoint.clone(), Either::Right(socket)))
            }
        };
        let (endpoint, socket) = bound.map_err(|why| ListenError::Bind(endpoint.clone(), why))?;
        Ok(Self {
            socket,
            endpoint,
            tls,
            drain: Drain::default(),
            max_connections: FileBudget::of_this_process().http,
        })
    }

    /// Serves at most this many connections at once.
    #[must_use]
    pub fn with_max_connections(self, max_connections: usize) -> Self {
        Self { max_connections, ..self }
    }

    /// Where it listens, with the port that the system chose if none was asked for.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// What makes the handshake of a new connection, if it has TLS.
    pub fn acceptor(&self) -> Option<TlsAcceptor> {
        self.tls.as_ref().map(Tls::acceptor)
    }

    /// The next connection as it is, with no TLS and no budget.
    pub async fn accept(&self) -> io::Result<Either<TcpStream, UnixStream>> {
        match &self.socket {
            Either::Left(socket) => Ok(Either::Left(socket.accept().await?.0)),
            Either::Right(socket) => Ok(Either::Right(socket.accept().await?.0)),
        }
    }
}

fn bind_tcp(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit this.
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

fn bind_unix(path: &Path) -> io::Result<UnixListener> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    if is_socket && std::os::unix::net::UnixStream::connect(path).is_err() {
        // The socket file was left by a process that is gone.
        fs::remove_file(path)?;
    }
    let socket = UnixSocket::new_stream()?;
    socket.bind(path)?;
    // Before it listens, so that the umask lets nobody in.
    fs::set_permissions(path, Permissions::from_mode(SOCKET_MODE))?;
    socket.listen(BACKLOG)
}

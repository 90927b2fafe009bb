//! The application's address, and a connection to it.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use hyper::Uri;
use hyper::client::conn::http1::{Builder, Parts, SendRequest};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{Instant, timeout};
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::body::Body;
use crate::side::Side;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Less than applications keep an idle connection, so that few requests cross their closing it.
const REUSED_WITHIN: Duration = Duration::from_secs(1);

/// Where the application listens: `http://HOST:PORT` on loopback, or `unix:PATH`.
#[derive(Clone, Debug)]
pub struct Upstream(Either<Vec<SocketAddr>, PathBuf>);

/// An address that is not of that form.
#[derive(Debug, thiserror::Error)]
#[error(
    "give http://127.0.0.1:PORT, with no path, or unix:PATH: plain HTTP never leaves the machine"
)]
pub struct BadUpstream;

impl FromStr for Upstream {
    type Err = BadUpstream;

    fn from_str(text: &str) -> Result<Self, BadUpstream> {
        match text.strip_prefix("unix:") {
            Some(path) => Ok(Self(Either::Right(path.into()))),
            None => on_loopback(text).map(|it| Self(Either::Left(it))).ok_or(BadUpstream),
        }
    }
}

fn on_loopback(url: &str) -> Option<Vec<SocketAddr>> {
    let url: Uri = url.parse().ok()?;
    let host = url.host()?;
    let addresses: Vec<IpAddr> = match host {
        "localhost" => vec![Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()],
        _ => vec![host.trim_matches(['[', ']']).parse().ok().filter(IpAddr::is_loopback)?],
    };
    let port = match url.authority()?.as_str().strip_prefix(host)? {
        "" => 80,
        port => port.strip_prefix(':')?.parse().ok()?,
    };
    let is_bare = url.scheme_str() == Some("http") && url.path() == "/" && url.query().is_none();
    is_bare.then(|| addresses.into_iter().map(|it| SocketAddr::new(it, port)).collect())
}

/// A connection to the application, which serves one connection of a client. Dropping it closes it.
pub(crate) struct Link {
    pub(crate) sender: SendRequest<Body>,
    /// It ends with the socket, which after an upgrade is still open.
    driver: AbortOnDropHandle<hyper::Result<Parts<TokioIo<Side>>>>,
    pub(crate) idle_since: Instant,
}

impl Link {
    pub(crate) async fn open(
        Upstream(address): &Upstream,
        cut: CancellationToken,
        tasks: &TaskTracker,
    ) -> io::Result<Self> {
        let connect = async {
            io::Result::Ok(match address {
                Either::Left(addresses) => {
                    let stream = TcpStream::connect(&addresses[..]).await?;
                    stream.set_nodelay(true)?;
                    Either::Left(stream)
                }
                Either::Right(path) => Either::Right(UnixStream::connect(path).await?),
            })
        };
        let side = TokioIo::new(Side::application(timeout(CONNECT_TIMEOUT, connect).await??, cut));
        let shaken = Builder::new().preserve_header_case(true).handshake(side).await;
        let (sender, connection) = shaken.map_err(io::Error::other)?;
        let driver = AbortOnDropHandle::new(tasks.spawn(connection.without_shutdown()));
        Ok(Self { sender, driver, idle_since: Instant::now() })
    }

    /// After an upgrade: the socket, and what came behind the application's reply.
    pub(crate) async fn into_socket(self) -> io::Result<(Side, Vec<u8>)> {
        let parts = self.driver.await?.map_err(io::Error::other)?;
        Ok((parts.io.into_inner(), parts.read_buf.to_vec()))
    }

    pub(crate) fn is_reusable(&self) -> bool {
        self.sender.is_ready() && self.idle_since.elapsed() < REUSED_WITHIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upstream_is_a_bare_address_on_this_machine() {
        for url in ["http://127.0.0.1:8000/", "http://localhost", "http://[::1]:80", "unix:/a"] {
            assert!(url.parse::<Upstream>().is_ok(), "{url}");
        }
        let others = "http://10.0.0.1 http://wards.example https://127.0.0.1 127.0.0.1:8000 \
                      http://127.0.0.1/app http://127.0.0.1:99999 http://ana@127.0.0.1";
        for url in others.split_whitespace() {
            assert!(url.parse::<Upstream>().is_err(), "{url}");
        }
    }
}

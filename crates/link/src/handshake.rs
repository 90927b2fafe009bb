//! Making links: TLS 1.3 with a certificate on both ends, then the acceptor's verdict.

use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::sharing::Source;
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Credentials, Identity, Link, LinkError, NodeAddress, Purpose, socket};

/// Long enough for a node that a whole fleet dials at once; a silent peer holds nothing longer.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// The acceptor's first frame. In TLS 1.3 a dialer finishes before its certificate has been
/// judged, so without this it would learn of a refusal only as a mysteriously closed link.
#[derive(Serialize, Deserialize)]
enum Verdict {
    Admitted,
    Forbidden,
}

/// Opens links. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Dialer {
    credentials: Credentials,
    routes: Arc<[NodeAddress]>,
}

impl Dialer {
    /// A route replaces the address of the node that it names, as behind NAT or a proxy.
    pub fn new(credentials: Credentials, routes: Vec<NodeAddress>) -> Self {
        Self { credentials, routes: routes.into() }
    }

    /// Who this dialer proves to be.
    pub fn identity(&self) -> &Identity {
        self.credentials.identity()
    }

    /// What it proves that with.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Connects to `node`, which has proven its name when this returns.
    pub async fn dial(&self, node: &NodeAddress, purpose: Purpose) -> Result<Link, LinkError> {
        let route = self.routes.iter().find(|route| route.name == node.name).unwrap_or(node);
        self.open(Identity::Node(node.name), &route.address, purpose).await
    }

    /// Connects to a cache that passes a snapshot on, which has proven its name when this returns.
    pub async fn dial_source(&self, source: &Source) -> Result<Link, LinkError> {
        self.open(Identity::Cache(source.name), &source.address, Purpose::Share).await
    }

    async fn open(
        &self,
        peer: Identity,
        address: &str,
        purpose: Purpose,
    ) -> Result<Link, LinkError> {
        let handshake = Box::pin(self.handshake(peer, address, purpose));
        timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| LinkError::TimedOut)?
    }

    async fn handshake(
        &self,
        peer: Identity,
        address: &str,
        purpose: Purpose,
    ) -> Result<Link, LinkError> {
        let socket = socket::connect(address).await?;
        socket::tune(&socket)?;
        let name = ServerName::try_from(peer.to_string()).expect("a name is a DNS label");
        let connector = TlsConnector::from(self.credentials.client_config());
        let stream = connector.with_alpn(vec![purpose.alpn()]).connect(name, socket).await?;
        let (socket, tls) = stream.into_inner();
        let admission = self.credentials.admit(&tls)?;
        if *admission.peer() != peer {
            // A wildcard certificate satisfies TLS, but proves no name.
            return Err(LinkError::NoIdentity);
        }
        let mut link = Link::new(socket, tls.into(), purpose, admission)?;
        match link.receive().await? {
            Verdict::Admitted => Ok(link),
            Verdict::Forbidden => {
                Err(LinkError::Forbidden { identity: self.identity().clone(), purpose })
            }
        }
    }
}

/// The listener's end of the handshake. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Acceptor {
    credentials: Credentials,
}

impl Acceptor {
    /// Accepts whoever has a certificate from the authorities in `credentials`.
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials }
    }

    /// Learns who has dialed and what for, and refuses a role that may not use the purpose.
    pub async fn accept(&self, socket: TcpStream) -> Result<(Identity, Purpose, Link), LinkError> {
        let handshake = Box::pin(self.handshake(socket));
        timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| LinkError::TimedOut)?
    }

    async fn handshake(&self, socket: TcpStream) -> Result<(Identity, Purpose, Link), LinkError> {
        socket::tune(&socket)?;
        let acceptor = TlsAcceptor::from(self.credentials.server_config());
        let (socket, tls) = acceptor.accept(socket).await?.into_inner();
        let purpose = Purpose::ALL
            .into_iter()
            .find(|purpose| tls.alpn_protocol() == Some(&purpose.alpn()))
            .ok_or(LinkError::WireVersion)?;
        let admission = self.credentials.admit(&tls)?;
        let identity = admission.peer().clone();
        let mut link = Link::new(socket, tls.into(), purpose, admission)?;
        if !purpose.admits(&identity) {
            link.send(&Verdict::Forbidden).await?;
            return Err(LinkError::Forbidden { identity, purpose });
        }
        link.send(&Verdict::Admitted).await?;
        Ok((identity, purpose, link))
    }
}

//! Making links: TLS 1.3 with a certificate on both ends, then the acceptor's verdict.

use std::fmt;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use inforce_protocol::sharing::Source;
use inforce_protocol::{RelayName, SignedRecord, SiteName};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, TlsConnector};

use crate::credentials::{Admission, proof};
use crate::listener::Arrival;
use crate::pool::{Pool, first_bytes_grace};
use crate::quota::Quota;
use crate::{Credentials, Frame, Identity, Limits, Link, LinkError, NodeAddress, Purpose, socket};

/// Long enough for a node that a whole fleet dials at once; a silent peer holds nothing longer.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a dialer that has said hello is safe from eviction from a full pool: several round
/// trips.
pub(crate) const HANDSHAKE_GRACE: Duration = Duration::from_millis(500);

/// An address that has been silent for this long is raced by the node's fallback address.
const FALL_BACK_AFTER: Duration = Duration::from_secs(1);

/// The acceptor's first frame. In TLS 1.3 a dialer finishes before its certificate has been
/// verified, so without this it would learn of a refusal only as a mysteriously closed link.
#[derive(Serialize, Deserialize)]
pub(crate) enum Verdict {
    Admitted,
    Forbidden,
    Revoked,
    OverLimit,
    Outdated,
}

/// H1: gives the founding records that follow any other verdict than [`Verdict::Admitted`]. A restore
/// may have lost a server's enrolment, and that server must stop following the old nodes all the same.
#[derive(Clone, Default)]
pub(crate) struct Shown(pub(crate) Arc<OnceLock<Box<ShowRecords>>>);

type ShowRecords = dyn Fn() -> Vec<SignedRecord> + Send + Sync;

impl fmt::Debug for Shown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Shown").finish_non_exhaustive()
    }
}

/// Opens links. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Dialer {
    credentials: Credentials,
    routes: Arc<[NodeAddress]>,
    fallbacks: Arc<[NodeAddress]>,
    shown: Option<watch::Sender<Vec<SignedRecord>>>,
}

impl Dialer {
    /// A route replaces the address of the node that it names, as behind NAT or a proxy.
    pub fn new(credentials: Credentials, routes: Vec<NodeAddress>) -> Self {
        Self { credentials, routes: routes.into(), fallbacks: Arc::default(), shown: None }
    }

    /// Also tries these addresses, for a node that has no route and is not where it is dialed.
    /// Either may be the one that is out of date, and a node proves its name wherever it is found.
    pub fn with_fallbacks(self, fallbacks: &[NodeAddress]) -> Self {
        Self { fallbacks: fallbacks.into(), ..self }
    }

    /// H1: puts into `shown` the founding records of a peer that refuses it, before the dial fails.
    pub fn noting_records(self, shown: watch::Sender<Vec<SignedRecord>>) -> Self {
        Self { shown: Some(shown), ..self }
    }

    /// Who this dialer proves to be.
    pub fn identity(&self) -> &Identity {
        self.credentials.identity()
    }

    /// What it proves that with.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// The address that replaces the node's own, if there is one.
    pub fn route_to(&self, node: &NodeAddress) -> Option<&NodeAddress> {
        self.routes.iter().find(|route| route.name == node.name)
    }

    /// Connects to `node`, which has proven its name when this returns.
    pub async fn dial(&self, node: &NodeAddress, purpose: Purpose) -> Result<Link, LinkError> {
        let open = |address| self.open(Identity::Node(node.name), address, purpose);
        if let Some(route) = self.route_to(node) {
            return open(&route.address).await;
        }
        let mut first = pin!(open(&node.address));
        let Some(fallback) = self.fallbacks.iter().find(|it| it.name == node.name && *it != node)
        else {
            return first.await;
        };
        match timeout(FALL_BACK_AFTER, &mut first).await {
            Ok(Ok(link)) => Ok(link),
            Ok(Err(error)) => open(&fallback.address).await.or(Err(error)),
            Err(_) => tokio::select! {
                Ok(link) = first => Ok(link),
                Ok(link) = open(&fallback.address) => Ok(link),
                else => Err(LinkError::TimedOut),
            },
        }
    }

    /// Connects to a relay, which has proven its name and its site when this returns.
    pub async fn dial_relay(
        &self,
        name: RelayName,
        site: SiteName,
        address: &str,
        purpose: Purpose,
    ) -> Result<Link, LinkError> {
        self.open(Identity::Relay { name, site }, address, purpose).await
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
        // First, so that the hello follows right behind the connection.
        let proof = self.credentials.prove(&peer);
        let socket = socket::connect(address).await?;
        socket::tune(&socket)?;
        let name = ServerName::try_from(peer.to_string()).expect("a name is a DNS label");
        let connector = TlsConnector::from(self.credentials.client_config());
        let protocols = purpose.protocols(self.credentials.newest_version()).chain(proof).collect();
        let stream = connector.with_alpn(protocols).connect(name, socket).await?;
        let (socket, tls) = stream.into_inner();
        let admission = self.credentials.admit(&tls)?;
        if *admission.peer() != peer {
            // A wildcard certificate satisfies TLS, but proves no name.
            return Err(LinkError::NoIdentity);
        }
        let mut link = Link::new(socket, tls.into(), purpose, admission)?;
        let verdict = link.receive().await?;
        if let Some(shown) = self.shown.as_ref().filter(|_| !matches!(verdict, Verdict::Admitted)) {
            shown.send_replace(link.receive().await.unwrap_or_default());
        }
        match verdict {
            Verdict::Admitted => Ok(link),
            Verdict::Revoked => Err(LinkError::Revoked),
            Verdict::OverLimit => Err(LinkError::OverLimit),
            Verdict::Outdated => Err(LinkError::WireVersion),
            Verdict::Forbidden => {
                Err(LinkError::Forbidden { identity: self.identity().clone().into(), purpose })
            }
        }
    }
}

/// A dialer's first message. It has cost no cryptography so far.
pub(crate) struct Hello {
    start: StartHandshake<TcpStream>,
    deadline: Instant,
}

impl Hello {
    /// Whether it asks for nothing but an urgent link. Only a node or a relay can end up with one.
    pub(crate) fn is_urgent(&self) -> bool {
        let is_urgent = |protocol| Purpose::offered(protocol).is_some_and(Purpose::is_urgent);
        let protocols = self.start.client_hello().alpn();
        protocols.is_some_and(|all| all.filter(|it| !proof::is_piece(it)).all(is_urgent))
    }
}

/// The listener's end of the handshake.
#[derive(Debug)]
pub struct Acceptor {
    credentials: Credentials,
    pub(crate) handshakes: Pool,
    quota: Arc<Quota>,
    pub(crate) shown: Shown,
}

impl Acceptor {
    /// Accepts whoever has a certificate from the authorities in `credentials`, without limit. A
    /// port that others can reach needs a [`Listener`](crate::Listener).
    pub fn new(credentials: Credentials) -> Self {
        let limits = Limits { handshakes: 1, links: usize::MAX, links_each: usize::MAX };
        Self::with_limits(credentials, limits)
    }

    pub(crate) fn with_limits(credentials: Credentials, limits: Limits) -> Self {
        let quota = Quota::new(limits.links_each, limits.links);
        Self {
            credentials,
            handshakes: Pool::new(limits.handshakes),
            quota,
            shown: Shown::default(),
        }
    }

    /// Learns who has dialed and what for, and refuses a role that may not use the purpose.
    pub async fn accept(&self, socket: TcpStream) -> Result<Arrival, LinkError> {
        self.answer(self.hear(socket).await?).await
    }

    /// The cheap part of the handshake.
    pub(crate) async fn hear(&self, socket: TcpStream) -> Result<Box<Hello>, LinkError> {
        let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
        socket::tune(&socket)?;
        socket::keep_alive(&socket)?;
        let grace = first_bytes_grace(socket::age(&socket));
        let hello = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), socket);
        let hello = Box::pin(self.handshakes.unless_evicted(grace, hello));
        let start =
            timeout_at(deadline, hello).await.ok().flatten().ok_or(LinkError::TimedOut)??;
        Ok(Box::new(Hello { start, deadline }))
    }

    /// The member who has made `hello`, if it proves that. It takes a few signatures to tell.
    pub(crate) fn member_behind(&self, hello: &Hello) -> Option<Identity> {
        self.credentials.honour(hello.start.client_hello().alpn()?)
    }

    /// The costly part. A long queue is full of dialers that have given up, and would stay so if each
    /// were answered.
    pub(crate) async fn answer(&self, hello: Box<Hello>) -> Result<Arrival, LinkError> {
        if socket::has_hung_up(&hello.start.io) {
            return Err(LinkError::Closed);
        }
        let answering = timeout_at(hello.deadline, Box::pin(self.handshake(hello.start)));
        answering.await.map_err(|_| LinkError::TimedOut)?
    }

    async fn handshake(&self, start: StartHandshake<TcpStream>) -> Result<Arrival, LinkError> {
        let rest = start.into_stream(self.credentials.server_config());
        let stream = self.handshakes.unless_evicted(HANDSHAKE_GRACE, rest).await;
        let mut stream = stream.ok_or(LinkError::TimedOut)??;
        let tls = stream.get_ref().1;
        let (purpose, _) = Purpose::agreed(tls).ok_or(LinkError::WireVersion)?;
        let admission = self.admit(tls, purpose);
        let verdict = match admission {
            Ok(_) => Verdict::Admitted,
            Err(LinkError::Revoked) => Verdict::Revoked,
            Err(LinkError::OverLimit) => Verdict::OverLimit,
            Err(LinkError::WireVersion) => Verdict::Outdated,
            Err(_) => Verdict::Forbidden,
        };
        stream.write_all(&Frame::encode(&verdict).0).await?;
        if let Some(records) = self.shown.0.get().filter(|_| admission.is_err()) {
            stream.write_all(&Frame::encode(&records()).0).await?;
        }
        stream.flush().await?;
        let admission = admission?;
        let (socket, tls) = stream.into_inner();
        let peer = admission.peer().clone();
        Ok(Arrival { peer, purpose, link: Link::new(socket, tls.into(), purpose, admission)? })
    }

    fn admit(&self, tls: &rustls::CommonState, purpose: Purpose) -> Result<Admission, LinkError> {
        let admission = self.credentials.admit(tls)?;
        if !purpose.admits(admission.peer()) {
            return Err(LinkError::Forbidden {
                identity: admission.peer().clone().into(),
                purpose,
            });
        }
        let slot = self.quota.take(admission.peer(), purpose).ok_or(LinkError::OverLimit)?;
        Ok(admission.holding(slot))
    }
}

//! Sends writes over bare HTTP/2, and checks their effect on every server.
//!
//! The usual client costs as much CPU for each request as a node does, and they share their cores.

use std::fmt::Write;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use h2::client::SendRequest;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::request::Builder;
use http::{HeaderValue, Method, StatusCode, Uri, uri};
use inforce_local::{Fleet, Node};
use inforce_worker::Question;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

use super::readers::Readers;

const WINDOW_BYTES: u32 = 1 << 30;

/// This many grants of a set share a subject.
const GRANTS_A_SUBJECT: usize = 20;

/// Clones are cheap.
#[derive(Clone)]
pub(super) struct Sender(Arc<Shared>);

struct Shared {
    connections: Vec<Connection>,
    bearer: HeaderValue,
    /// To each server's agent, which any build has.
    servers: Vec<Connection>,
}

/// One connection, mostly for requests to one path.
pub(super) struct Connection {
    requests: SendRequest<Bytes>,
    uri: Uri,
}

/// Numbers the requests, for their ids.
static REQUESTS: AtomicUsize = AtomicUsize::new(0);

/// The grant with this number, in the set that has this name.
#[derive(Clone, Copy)]
pub(super) struct Fact(pub(super) &'static str, pub(super) usize);

impl Fact {
    pub(super) fn first_of_subject(set: &'static str, subject: usize) -> Self {
        Self(set, subject * GRANTS_A_SUBJECT)
    }

    pub(super) fn subject(self) -> String {
        format!("{}-{}", self.0, self.1 / GRANTS_A_SUBJECT)
    }

    fn names(self) -> [String; 2] {
        [self.subject(), format!("doc/{}-{}", self.0, self.1)]
    }

    /// The members of the JSON object that grants it, or else revokes it.
    pub(super) fn change(self, grants: bool) -> String {
        let [subject, resource] = self.names();
        change([&subject, "read", &resource], grants)
    }

    /// Fails if a server contradicts what has been acknowledged about it.
    pub(super) fn verify(self, readers: &Readers, is_granted: bool) -> Result<()> {
        let [subject, resource] = self.names();
        readers.verify(self.1, Question::new(&subject, "read", &resource), is_granted)
    }
}

/// The members of the JSON object that makes a grant, or else revokes it. The names need no escapes.
pub(super) fn change([subject, action, resource]: [&str; 3], grants: bool) -> String {
    let op = if grants { "grant" } else { "revoke" };
    format!(r#""op":"{op}","subject":"{subject}","action":"{action}","resource":"{resource}""#)
}

/// The body of a request with a new id.
pub(super) fn request(changes: impl IntoIterator<Item = String>) -> Bytes {
    let mut body = format!(r#"{{"id":"bench-{}","changes":["#, REQUESTS.fetch_add(1, Relaxed));
    for (index, change) in changes.into_iter().enumerate() {
        let comma = if index == 0 { "" } else { "," };
        write!(body, "{comma}{{{change}}}").expect("a string takes any text");
    }
    (body + "]}").into()
}

pub(super) fn bearer(fleet: &Fleet) -> Result<HeaderValue> {
    Ok(format!("Bearer {}", fleet.token()).parse()?)
}

/// What connects to the nodes' HTTP ports, if those have TLS.
#[expect(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
pub(super) fn trusting(fleet: &Fleet) -> Result<Option<TlsConnector>> {
    let Some(certificate) = &fleet.config().http_certificate else { return Ok(None) };
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(certificate.as_bytes())?)?;
    let builder =
        ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots);
    let mut config = builder.with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Some(Arc::new(config).into()))
}

impl Connection {
    pub(super) async fn open(url: &str, path: &str, tls: Option<&TlsConnector>) -> Result<Self> {
        let socket = TcpStream::connect(url.split_once("://").map_or(url, |it| it.1)).await?;
        socket.set_nodelay(true)?;
        let socket = match tls {
            Some(tls) => Either::Left(tls.connect(socket.peer_addr()?.ip().into(), socket).await?),
            None => Either::Right(socket),
        };
        let mut builder = h2::client::Builder::new();
        let builder = builder.initial_connection_window_size(WINDOW_BYTES);
        let (requests, connection) = builder.handshake(socket).await?;
        tokio::spawn(connection);
        Ok(Self { requests, uri: format!("{url}{path}").parse()? })
    }

    pub(super) async fn post(&self, head: Builder, body: Bytes) -> Result<(StatusCode, Vec<u8>)> {
        self.call(head.method(Method::POST).uri(&self.uri), body).await
    }

    async fn call(&self, head: Builder, body: Bytes) -> Result<(StatusCode, Vec<u8>)> {
        let head = head.body(())?;
        let (reply, mut upload) = self.requests.clone().ready().await?.send_request(head, false)?;
        // A node that needs no body may have answered already. Any other failure shows in the reply.
        upload.send_data(body, true).ok();
        let (head, mut download) = reply.await?.into_parts();
        let mut body = Vec::new();
        while let Some(chunk) = download.data().await.transpose()? {
            download.flow_control().release_capacity(chunk.len())?;
            body.extend_from_slice(&chunk);
        }
        Ok((head.status, body))
    }
}

impl Sender {
    pub(super) async fn connect(
        fleet: &Fleet,
        node: &Node,
        connections: NonZeroUsize,
    ) -> Result<Self> {
        let tls = trusting(fleet)?;
        let connections = (0..connections.get())
            .map(|_| Connection::open(&node.url, "/v1/changes", tls.as_ref()));
        let urls = Vec::from_iter(fleet.servers().iter().filter_map(|it| it.url.clone()));
        ensure!(!urls.is_empty(), "no agent answers over HTTP");
        Ok(Self(Arc::new(Shared {
            connections: try_join_all(connections).await?,
            bearer: bearer(fleet)?,
            servers: try_join_all(urls.iter().map(|it| Connection::open(it, "/v1/check", None)))
                .await?,
        })))
    }

    /// Returns once the request is in force. Clients that are numbered in turn share the connections.
    pub(super) async fn send(&self, client: usize, body: Bytes) -> Result<()> {
        let head = Builder::new().header(AUTHORIZATION, &self.0.bearer);
        let connection = &self.0.connections[client % self.0.connections.len()];
        let (status, reply) = connection.post(head, body).await?;
        ensure!(status.is_success(), "a write failed: {}", String::from_utf8_lossy(&reply));
        Ok(())
    }

    /// Sends an identity provider's request, and returns the reply.
    pub(super) async fn scim(
        &self,
        client: usize,
        method: Method,
        path: &str,
        document: Option<Value>,
    ) -> Result<Value> {
        let connection = &self.0.connections[client % self.0.connections.len()];
        let uri = uri::Builder::from(connection.uri.clone());
        let uri = uri.path_and_query(format!("/scim/v2/{path}")).build()?;
        let head = Builder::new().method(method).uri(uri).header(AUTHORIZATION, &self.0.bearer);
        let head = head.header(CONTENT_TYPE, "application/scim+json");
        let body = document.map(|it| it.to_string()).unwrap_or_default();
        let (status, reply) = connection.call(head, body.into()).await?;
        ensure!(status.is_success(), "{path} failed: {}", String::from_utf8_lossy(&reply));
        Ok(serde_json::from_slice(&reply)?)
    }

    pub(super) async fn set(&self, client: usize, fact: Fact, is_granted: bool) -> Result<()> {
        self.send(client, request([fact.change(is_granted)])).await
    }

    /// Each server's answer, unless it refuses.
    pub(super) async fn answers(&self, fact: Fact) -> Result<Vec<Option<bool>>> {
        let [subject, resource] = fact.names();
        let check = json!({"subject": subject, "action": "read", "resource": resource});
        let ask = async |server: &Connection| {
            let (status, reply) = server.post(Builder::new(), check.to_string().into()).await?;
            let reply: Value = serde_json::from_slice(&reply)?;
            let is_refusal = status == StatusCode::SERVICE_UNAVAILABLE;
            ensure!(status.is_success() || is_refusal, "a check failed: {reply}");
            Ok(status.is_success().then(|| reply["decision"] == "allow"))
        };
        let mut asking = Vec::new();
        for server in &self.0.servers {
            asking.push(ask(server));
        }
        try_join_all(asking).await
    }

    /// Fails if a server contradicts what has been acknowledged about any of `facts`.
    pub(super) async fn verify(
        &self,
        facts: impl IntoIterator<Item = Fact>,
        is_granted: bool,
    ) -> Result<()> {
        for fact in facts {
            let is_stale = self.answers(fact).await?.contains(&Some(!is_granted));
            ensure!(!is_stale, "a server gave a stale answer about {:?}", fact.names());
        }
        Ok(())
    }
}

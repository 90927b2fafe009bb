//! Tells the front proxy from anybody else, since the guard believes whatever subject that names.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use hyper::HeaderMap;
use hyper::header::HeaderName;
use inforce_http::{Endpoint, Listener, Secret, TlsFiles};
use rustls::client::verify_server_name;
use rustls::pki_types::ServerName;
use rustls::server::ParsedCertificate;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use crate::Error;
use crate::rejection::Rejection;
use crate::side::{Socket, Stream};

/// `Authorization` belongs to the application.
const SECRET_HEADER: HeaderName = HeaderName::from_static("inforce-secret");

/// A connection has this long for its handshake, and as long again to show the secret.
pub(crate) const KNOWN_WITHIN: Duration = Duration::from_secs(10);

/// Where the front proxy connects, and what it must show. Beyond loopback it must show something.
pub struct Door {
    /// The address to listen on.
    pub endpoint: Endpoint,
    /// The guard's own certificate.
    pub tls: Option<TlsFiles>,
    /// What each request must carry in `Inforce-Secret`.
    pub secret: Option<Secret>,
    /// The certificate that each connection must have.
    pub client: Option<ClientCertificate>,
}

/// The front proxy's certificate.
pub struct ClientCertificate {
    /// A PEM file of the authorities that may have issued it.
    pub authorities: PathBuf,
    /// A host that it must be for. An authority signs for many, and only this one may name subjects.
    pub name: ServerName<'static>,
}

impl Door {
    pub(crate) fn listen(&self) -> Result<Listener, Error> {
        let Self { endpoint, tls, secret, client } = self;
        let needs_tls = client.is_some() || !endpoint.is_local();
        if needs_tls && (tls.is_none() || secret.is_none() && client.is_none()) {
            return Err(Error::Exposed(endpoint.clone()));
        }
        let authorities = client.as_ref().map(|it| it.authorities.clone());
        Ok(Listener::bind_for_proxies(endpoint, tls.clone(), authorities)?)
    }

    pub(crate) async fn shake_hands(
        &self,
        socket: Socket,
        tls: Option<TlsAcceptor>,
    ) -> io::Result<Stream> {
        let Some(tls) = tls else { return Ok(Either::Left(socket)) };
        let stream = timeout(KNOWN_WITHIN, Box::pin(tls.accept(socket))).await??;
        if let Some(ClientCertificate { name, .. }) = &self.client {
            let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            shown
                .ok_or(rustls::Error::NoCertificatesPresented)
                .and_then(|it| verify_server_name(&ParsedCertificate::try_from(it)?, name))
                .map_err(io::Error::other)?;
        }
        Ok(Either::Right(Box::new(stream)))
    }

    pub(crate) fn has_secret(&self) -> bool {
        self.secret.is_some()
    }

    /// Demands the secret of a request, and keeps it from the application.
    pub(crate) fn take_secret(&self, headers: &mut HeaderMap) -> Result<(), Rejection> {
        let shown = headers.remove(SECRET_HEADER);
        let shown = shown.as_ref().and_then(|it| it.to_str().ok());
        let is_right = |secret: &Secret| shown.is_some_and(|it| secret.matches(it));
        self.secret.as_ref().is_none_or(is_right).then_some(()).ok_or(Rejection::Stranger)
    }
}

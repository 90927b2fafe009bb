//! A member's certificate, key and trust, reloaded when their files change.

mod files;
mod revocations;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use inforce_protocol::CertificateId;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, CommonState, ServerConfig};
use tokio_util::sync::CancellationToken;

use self::files::Loaded;
pub use self::files::{CA_FILE, CERT_FILE, CRL_FILE, CredentialsError, KEY_FILE};
pub use self::revocations::Certificate;
use self::revocations::Revocations;
use crate::quota::Slot;
use crate::reloader::RECHECK_INTERVAL;
use crate::{Identity, LinkError, Reloader};

/// A member's certificate and key, and the authorities that it trusts. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Credentials(Arc<CredentialsDir>);

#[derive(Debug)]
struct CredentialsDir {
    path: PathBuf,
    identity: Identity,
    loaded: Reloader<Arc<Loaded>>,
    revocations: Mutex<Revocations>,
}

impl Credentials {
    /// Reads [`CA_FILE`], [`CERT_FILE`], [`KEY_FILE`] and, if there is one, [`CRL_FILE`].
    pub fn load(dir: impl AsRef<Path>) -> Result<Self, CredentialsError> {
        let path = dir.as_ref().to_owned();
        let files = [CA_FILE, CERT_FILE, KEY_FILE, CRL_FILE].map(|name| path.join(name));
        let read = || Loaded::read(&path).map(Arc::new);
        let loaded = Reloader::new(files.into(), RECHECK_INTERVAL, read)?;
        let identity = loaded.current(read).identity.clone();
        Ok(Self(Arc::new(CredentialsDir { path, identity, loaded, revocations: Mutex::default() })))
    }

    /// The identity in the certificate. No renewal changes it.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// The certificate that it would present now.
    pub fn certificate(&self) -> CertificateDer<'static> {
        self.current().certificate.clone()
    }

    /// Ends every link to the holders of these certificates, and makes no more.
    pub fn revoke(&self, certificates: &[CertificateId]) {
        self.0.revocations.lock().add(certificates);
    }

    pub(crate) fn client_config(&self) -> Arc<ClientConfig> {
        self.current().client.clone()
    }

    pub(crate) fn server_config(&self) -> Arc<ServerConfig> {
        self.current().server.clone()
    }

    /// Notes who is at the other end of a finished handshake.
    pub(crate) fn admit(&self, tls: &CommonState) -> Result<Admission, LinkError> {
        let leaf = tls.peer_certificates().and_then(<[_]>::first).ok_or(LinkError::NoIdentity)?;
        let Certificate { id, holder: peer } =
            Certificate::of(leaf).ok_or(LinkError::NoIdentity)?;
        let revoked = self.0.revocations.lock().watch(id).ok_or(LinkError::Revoked)?;
        let confirmed = Instant::now();
        Ok(Admission { credentials: self.clone(), peer, revoked, confirmed, _slot: None })
    }

    /// Takes up changed files, and so ends the links that a new revocation list names.
    pub(crate) fn refresh(&self) {
        self.current();
    }

    fn current(&self) -> Arc<Loaded> {
        self.0.loaded.current(|| {
            let new = Loaded::read(&self.0.path).map_err(|error| error.to_string())?;
            if new.identity != self.0.identity {
                return Err(format!("{} now holds {}'s", self.0.path.display(), new.identity));
            }
            self.revoke(&new.revoked);
            Ok(Arc::new(new))
        })
    }
}

/// A peer's permission to use a link, which ends when its certificate is revoked.
#[derive(Clone, Debug)]
pub(crate) struct Admission {
    credentials: Credentials,
    peer: Identity,
    revoked: Arc<CancellationToken>,
    confirmed: Instant,
    _slot: Option<Arc<Slot>>,
}

impl Admission {
    pub(crate) fn host(&self) -> &Identity {
        self.credentials.identity()
    }

    pub(crate) fn peer(&self) -> &Identity {
        &self.peer
    }

    /// Keeps `slot` until both halves of the link are gone.
    pub(crate) fn holding(self, slot: Slot) -> Self {
        Self { _slot: Some(Arc::new(slot)), ..self }
    }

    /// Links live for months, so checking only at the handshake would revoke nothing.
    pub(crate) fn confirm(&mut self) -> Result<(), LinkError> {
        if self.confirmed.elapsed() >= RECHECK_INTERVAL {
            self.credentials.refresh();
            self.confirmed = Instant::now();
        }
        if self.revoked.is_cancelled() { Err(LinkError::Revoked) } else { Ok(()) }
    }

    /// Cancelled once the peer's certificate is revoked, for a link that is waiting.
    pub(crate) fn revoked(&self) -> Arc<CancellationToken> {
        Arc::clone(&self.revoked)
    }
}

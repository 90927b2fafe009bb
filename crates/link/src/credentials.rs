//! A member's certificate, key and trust, kept in step with the folder that holds them.
//!
//! Renewing or revoking takes no restart, signal or thread: whoever uses the credentials looks at
//! the files again if nobody has for [`RECHECK`].

mod files;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, CommonState, ServerConfig};
use webpki::EndEntityCert;

pub use self::files::{CA_FILE, CERT_FILE, CRL_FILE, CredentialsError, KEY_FILE};
use self::files::{Loaded, Stamps};
use crate::{Identity, LinkError};

const RECHECK: Duration = Duration::from_secs(1);

/// What a member proves itself with, and judges its peers by. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Credentials(Arc<Folder>);

#[derive(Debug)]
struct Folder {
    path: PathBuf,
    identity: Identity,
    seen: Mutex<Seen>,
}

#[derive(Debug)]
struct Seen {
    at: Instant,
    stamps: Stamps,
    loaded: Arc<Loaded>,
}

impl Credentials {
    /// Reads [`CA_FILE`], [`CERT_FILE`], [`KEY_FILE`] and, if there is one, [`CRL_FILE`].
    pub fn load(folder: impl AsRef<Path>) -> Result<Self, CredentialsError> {
        let path = folder.as_ref().to_owned();
        let stamps = Stamps::of(&path);
        let loaded = Arc::new(Loaded::read(&path)?);
        let identity = loaded.identity.clone();
        let seen = Mutex::new(Seen { at: Instant::now(), stamps, loaded });
        Ok(Self(Arc::new(Folder { path, identity, seen })))
    }

    /// The identity in the certificate. No renewal changes it.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// The certificate that it would present now.
    pub fn certificate(&self) -> CertificateDer<'static> {
        self.current().certificate.clone()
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
        let leaf = EndEntityCert::try_from(leaf).map_err(|_| LinkError::NoIdentity)?;
        Ok(Admission {
            credentials: self.clone(),
            peer: Identity::of(&leaf).ok_or(LinkError::NoIdentity)?,
            issuer: leaf.issuer().into(),
            serial: leaf.serial().into(),
            confirmed: Instant::now(),
        })
    }

    fn current(&self) -> Arc<Loaded> {
        let mut seen = self.0.seen.lock();
        if seen.at.elapsed() >= RECHECK {
            seen.at = Instant::now();
            let stamps = Stamps::of(&self.0.path);
            if std::mem::replace(&mut seen.stamps, stamps) != stamps {
                self.reload(&mut seen.loaded);
            }
        }
        seen.loaded.clone()
    }

    /// Files that are half replaced, or wrong, must not take a running member down.
    fn reload(&self, loaded: &mut Arc<Loaded>) {
        let folder = self.0.path.display();
        match Loaded::read(&self.0.path) {
            Ok(new) if new.identity == self.0.identity => {
                tracing::info!(%folder, "reloaded the certificates");
                *loaded = Arc::new(new);
            }
            Ok(new) => {
                tracing::warn!(%folder, found = %new.identity, "ignoring another's certificate");
            }
            Err(error) => tracing::warn!(%error, "keeping the certificates loaded before"),
        }
    }
}

/// A peer's right to be heard and to be told things, which ends when its certificate is revoked.
#[derive(Clone, Debug)]
pub(crate) struct Admission {
    credentials: Credentials,
    peer: Identity,
    issuer: Box<[u8]>,
    serial: Box<[u8]>,
    confirmed: Instant,
}

impl Admission {
    pub(crate) fn host(&self) -> &Identity {
        self.credentials.identity()
    }

    pub(crate) fn peer(&self) -> &Identity {
        &self.peer
    }

    /// Links live for months, so judging only at the handshake would revoke nothing.
    pub(crate) fn confirm(&mut self) -> Result<(), LinkError> {
        if self.confirmed.elapsed() >= RECHECK {
            if self.credentials.current().revokes(&self.issuer, &self.serial) {
                return Err(LinkError::Revoked);
            }
            self.confirmed = Instant::now();
        }
        Ok(())
    }
}

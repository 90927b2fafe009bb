//! The server's certificate, which is read again when its files change, so renewal needs no restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

use crate::ListenError;

/// A server's certificate chain and private key, as PEM files.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The certificate, followed by any intermediates.
    pub cert: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

type Modified = [Option<SystemTime>; 2];

impl TlsFiles {
    fn modified(&self) -> Modified {
        [&self.cert, &self.key].map(|file| file.metadata().and_then(|file| file.modified()).ok())
    }

    fn acceptor(&self) -> Result<TlsAcceptor, ListenError> {
        let bad = |file: &Path, why: &str| ListenError::Tls { file: file.into(), why: why.into() };
        let chain = CertificateDer::pem_file_iter(&self.cert)
            .and_then(Iterator::collect)
            .map_err(|_| bad(&self.cert, "it is not a readable PEM certificate"))?;
        let key = PrivateKeyDer::from_pem_file(&self.key)
            .map_err(|_| bad(&self.key, "it is not a readable PEM private key"))?;
        #[expect(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|config| config.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| bad(&self.cert, &error.to_string()))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Arc::new(config).into())
    }
}

pub(crate) struct Tls {
    files: TlsFiles,
    loaded: Mutex<(Modified, TlsAcceptor)>,
}

impl Tls {
    pub(crate) fn load(files: TlsFiles) -> Result<Self, ListenError> {
        Ok(Self { loaded: Mutex::new((files.modified(), files.acceptor()?)), files })
    }

    /// The acceptor of the last files that made sense: a renewal replaces them one at a time.
    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        let modified = self.files.modified();
        let (seen, acceptor) = &mut *self.loaded.lock();
        if std::mem::replace(seen, modified) != modified {
            match self.files.acceptor() {
                Ok(renewed) => *acceptor = renewed,
                Err(error) => tracing::warn!(%error, "keeping the previous HTTP certificate"),
            }
        }
        acceptor.clone()
    }
}

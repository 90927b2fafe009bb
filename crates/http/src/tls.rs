//! The server's certificate, which is read again when its files change, so renewal needs no restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use inforce_link::Reloader;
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

impl TlsFiles {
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
    loaded: Reloader<TlsAcceptor>,
}

impl Tls {
    pub(crate) fn load(files: TlsFiles) -> Result<Self, ListenError> {
        let loaded =
            Reloader::new(vec![files.cert.clone(), files.key.clone()], Duration::ZERO, || {
                files.acceptor()
            })?;
        Ok(Self { files, loaded })
    }

    /// The acceptor of the last valid files: a renewal replaces them one at a time.
    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        self.loaded.current(|| self.files.acceptor())
    }
}

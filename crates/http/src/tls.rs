//! The server's certificate, which is read again when its files change, so renewal needs no restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use inforce_link::Reloader;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};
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

/// Who connects, and so what the handshake offers and demands.
pub(crate) enum Clients {
    Any,
    /// They get only HTTP/1.1. If there is a file of authorities, they need a certificate from one.
    Proxies(Option<PathBuf>),
}

fn bad(file: &Path, why: impl ToString) -> ListenError {
    ListenError::Tls { file: file.into(), why: why.to_string() }
}

fn certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>, ListenError> {
    let read = CertificateDer::pem_file_iter(file).and_then(Iterator::collect);
    read.map_err(|_| bad(file, "it is not a readable PEM certificate"))
}

impl TlsFiles {
    fn acceptor(&self, clients: &Clients) -> Result<TlsAcceptor, ListenError> {
        let chain = certificates(&self.cert)?;
        let key = PrivateKeyDer::from_pem_file(&self.key)
            .map_err(|_| bad(&self.key, "it is not a readable PEM private key"))?;
        #[expect(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier = match clients.authorities() {
            Some(file) => {
                let mut roots = RootCertStore::empty();
                roots.add_parsable_certificates(certificates(file)?);
                WebPkiClientVerifier::builder_with_provider(roots.into(), Arc::clone(&provider))
                    .build()
                    .map_err(|error| bad(file, error))?
            }
            None => WebPkiClientVerifier::no_client_auth(),
        };
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|it| it.with_client_cert_verifier(verifier).with_single_cert(chain, key))
            .map_err(|error| bad(&self.cert, error))?;
        config.alpn_protocols = match clients {
            Clients::Any => vec![b"h2".to_vec(), b"http/1.1".to_vec()],
            Clients::Proxies(_) => vec![b"http/1.1".to_vec()],
        };
        Ok(Arc::new(config).into())
    }
}

impl Clients {
    fn authorities(&self) -> Option<&PathBuf> {
        match self {
            Self::Any => None,
            Self::Proxies(file) => file.as_ref(),
        }
    }
}

pub(crate) struct Tls {
    files: TlsFiles,
    clients: Clients,
    loaded: Reloader<TlsAcceptor>,
}

impl Tls {
    pub(crate) fn load(files: TlsFiles, clients: Clients) -> Result<Self, ListenError> {
        let watched = [&files.cert, &files.key].into_iter().chain(clients.authorities());
        let loaded =
            Reloader::new(watched.cloned().collect(), Duration::ZERO, || files.acceptor(&clients))?;
        Ok(Self { files, clients, loaded })
    }

    /// The acceptor of the last valid files: a renewal replaces them one at a time.
    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        self.loaded.current(|| self.files.acceptor(&self.clients))
    }
}

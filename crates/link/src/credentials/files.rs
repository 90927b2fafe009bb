//! Reading a directory of PEM files into rustls configurations.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use inforce_protocol::{CertificateId, Version};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use webpki::{BorrowedCertRevocationList, CertRevocationList, EndEntityCert};

use super::dates::{ClusterTime, Dated};
use super::proof::Prover;
use crate::certificate::certificate_id;
use crate::{Identity, Purpose};

/// The authorities whose certificates are trusted.
pub const CA_FILE: &str = "ca.pem";
/// The member's certificate, followed by any intermediate ones.
pub const CERT_FILE: &str = "cert.pem";
/// The member's private key.
pub const KEY_FILE: &str = "key.pem";
/// The authorities' lists of revoked certificates.
pub const CRL_FILE: &str = "crl.pem";

/// A file of credentials that is missing or wrong.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {problem}", path.display())]
pub struct CredentialsError {
    path: PathBuf,
    problem: String,
}

fn blame<E: Display>(path: &Path) -> impl Fn(E) -> CredentialsError {
    move |problem| CredentialsError { path: path.to_owned(), problem: problem.to_string() }
}

/// The directory as it was at one time.
#[derive(Debug)]
pub(super) struct Loaded {
    pub(super) identity: Identity,
    pub(super) certificate: CertificateDer<'static>,
    pub(super) key: Arc<CertifiedKey>,
    pub(super) client: Arc<ClientConfig>,
    pub(super) server: Arc<ServerConfig>,
    pub(super) roots: Arc<RootCertStore>,
    pub(super) revoked: Vec<CertificateId>,
    pub(super) prover: Prover,
}

impl Loaded {
    pub(super) fn read(
        dir: &Path,
        newest: Version,
        time: &ClusterTime,
    ) -> Result<Self, CredentialsError> {
        let provider = Arc::new(provider());
        let (identity, key) = read_own(dir, &provider)?;
        let roots = Arc::new(read_roots(&dir.join(CA_FILE))?);
        let crl_path = dir.join(CRL_FILE);
        let lists = read_lists(&crl_path)?;
        let revoked = revoked_by(&lists).map_err(blame(&crl_path))?;
        let certificate = key.cert[0].clone();
        let dialers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .with_crls(lists.clone())
            .allow_unknown_revocation_status();
        let dialers = Dated::new(dialers.build().map_err(blame(dir))?, &certificate, time);
        let (client, mut server) =
            configure(provider, roots.clone(), lists, dialers.clone(), key.clone(), time)
                .map_err(blame(dir))?;
        let key = Arc::new(key);
        server.alpn_protocols = Purpose::ALL.iter().flat_map(|it| it.protocols(newest)).collect();
        Ok(Self {
            identity,
            certificate,
            prover: Prover::new(key.clone(), dialers, &read_all(&dir.join(CA_FILE))?),
            key,
            client: Arc::new(client),
            server: Arc::new(server),
            roots,
            revoked,
        })
    }
}

fn read_lists(path: &Path) -> Result<Vec<CertificateRevocationListDer<'static>>, CredentialsError> {
    if path.exists() { read_all(path) } else { Ok(Vec::new()) }
}

/// The certificates that the revocation lists at `path` name. There are none if it is missing.
pub fn read_revoked(path: &Path) -> Result<Vec<CertificateId>, CredentialsError> {
    revoked_by(&read_lists(path)?).map_err(blame(path))
}

fn revoked_by(lists: &[CertificateRevocationListDer]) -> Result<Vec<CertificateId>, webpki::Error> {
    let mut revoked = Vec::new();
    for der in lists {
        let issuer = CertRevocationList::from(BorrowedCertRevocationList::from_der(der)?);
        for entry in &BorrowedCertRevocationList::from_der(der)? {
            revoked.push(certificate_id(issuer.issuer(), entry?.serial_number));
        }
    }
    Ok(revoked)
}

/// Only inforce is ever at the other end, so one cipher and one key exchange will do: the fastest.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is far lighter to build")]
pub(super) fn provider() -> CryptoProvider {
    use rustls::crypto::ring;
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let kx_groups = vec![ring::kx_group::X25519];
    CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() }
}

fn read_all<T: PemObject>(path: &Path) -> Result<Vec<T>, CredentialsError> {
    let items: Vec<T> = T::pem_file_iter(path).and_then(Iterator::collect).map_err(blame(path))?;
    if items.is_empty() { Err(blame(path)("it holds no PEM of the right kind")) } else { Ok(items) }
}

pub(super) fn read_roots(path: &Path) -> Result<RootCertStore, CredentialsError> {
    let mut roots = RootCertStore::empty();
    for certificate in read_all(path)? {
        roots.add(certificate).map_err(blame(path))?;
    }
    Ok(roots)
}

fn read_own(
    dir: &Path,
    provider: &CryptoProvider,
) -> Result<(Identity, CertifiedKey), CredentialsError> {
    let cert_path = dir.join(CERT_FILE);
    let key_path = dir.join(KEY_FILE);
    let chain: Vec<CertificateDer> = read_all(&cert_path)?;
    let leaf = EndEntityCert::try_from(&chain[0]).map_err(blame(&cert_path))?;
    let identity = Identity::of(&leaf)
        .ok_or("it must have exactly one DNS name like NAME.ROLE.inforce")
        .map_err(blame(&cert_path))?;
    let pem = std::fs::read(&key_path).map_err(blame(&key_path))?;
    // The parser's own error may quote the file, which is secret.
    let key = PrivateKeyDer::from_pem_slice(&pem)
        .map_err(|_| blame(&key_path)("it holds no private key in PEM"))?;
    Ok((identity, CertifiedKey::from_der(chain, key, provider).map_err(blame(&key_path))?))
}

/// Resumption is off on both ends: a resumed session would skip the revocation lists.
fn configure(
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    lists: Vec<CertificateRevocationListDer<'static>>,
    dialers: Arc<dyn ClientCertVerifier>,
    key: CertifiedKey,
    time: &ClusterTime,
) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    let nodes = WebPkiServerVerifier::builder_with_provider(roots, provider.clone())
        .with_crls(lists)
        .allow_unknown_revocation_status();
    let nodes = Dated::new(nodes.build()?, &key.cert[0], time);
    let key = Arc::new(SingleCertAndKey::from(key));
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(nodes)
        .with_client_cert_resolver(key.clone());
    client.resumption = Resumption::disabled();

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(dialers)
        .with_cert_resolver(key);
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

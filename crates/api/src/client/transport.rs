//! The client's connections: TLS beyond loopback, and HTTP/2 pings that detect a silent node.

use std::net::IpAddr;
use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Certificate, ClientBuilder, Url};
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use rustls::{ClientConfig, RootCertStore};

use super::BadConfig;

/// A node that has sent nothing for this long, while a request waits, is pinged.
const PING_AFTER: Duration = Duration::from_millis(200);

/// A node that takes longer than this to answer a ping, or to accept a connection, is given up.
pub(super) const SILENCE: Duration = Duration::from_millis(600);

/// The same for a ping that may queue behind a window of writes. Probes find a silent node sooner,
/// so this only ends a connection that has broken by itself.
pub(super) const SILENCE_BEHIND_WRITES: Duration = Duration::from_secs(3);

/// The same for a ping that may queue behind megabytes of an upload, on the slowest link.
pub(super) const SILENCE_BEHIND_UPLOADS: Duration = Duration::from_secs(120);

/// Reads the URL of a node.
pub(super) fn node_url(text: &str) -> Result<Url, BadConfig> {
    let url = secure_url(text)?;
    let is_root = url.path() == "/" && url.query().is_none();
    if is_root { Ok(url) } else { Err(BadConfig::Path(text.to_owned())) }
}

/// Reads a URL that is either https or on loopback.
pub fn secure_url(text: &str) -> Result<Url, BadConfig> {
    let url = Url::parse(text).map_err(|_| BadConfig::Url(text.to_owned()))?;
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    match url.scheme() {
        "https" => Ok(url),
        "http" if loopback => Ok(url),
        "http" => Err(BadConfig::Unencrypted(text.to_owned())),
        _ => Err(BadConfig::Url(text.to_owned())),
    }
}

/// A client for `urls` that trusts the certificate authorities in `pem`, or else the system's.
pub fn trusting(urls: &[Url], pem: Option<&[u8]>) -> Result<ClientBuilder, BadConfig> {
    // This fails only if the process has chosen a provider already, which serves as well.
    #[expect(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
    if urls.iter().all(|url| url.scheme() == "http") {
        // The system may well have no authorities, and loopback needs none.
        return Ok(http.no_proxy().tls_certs_only([]));
    }
    let Some(pem) = pem else { return Ok(http) };
    Ok(http.tls_certs_only(Certificate::from_pem_bundle(pem)?))
}

/// As [`trusting`], and refuses a node that a revocation list in `pem` names. Whoever has stolen that
/// node's key would otherwise be sent the token, and could answer that a revocation is in force.
///
/// The client is to speak only `protocol`. reqwest's own support would also refuse every certificate
/// whose authority has no list.
pub(super) fn trusting_nodes(
    urls: &[Url],
    pem: Option<&[u8]>,
    protocol: &str,
) -> Result<ClientBuilder, BadConfig> {
    let http = trusting(urls, pem)?;
    let pem = pem.unwrap_or_default();
    let config = || -> Result<_, Box<dyn std::error::Error>> {
        let lists: Vec<_> =
            CertificateRevocationListDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
        if lists.is_empty() {
            return Ok(None);
        }
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(pem) {
            roots.add(authority?)?;
        }
        let provider = CryptoProvider::get_default().expect("`trusting` has installed one");
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
        let verifier = verifier.with_crls(lists).allow_unknown_revocation_status().build()?;
        let mut config = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_webpki_verifier(verifier)
            .with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        Ok(Some(config))
    };
    Ok(match config().map_err(|it| BadConfig::Revocations(it.to_string()))? {
        Some(config) => http.tls_backend_preconfigured(config),
        None => http,
    })
}

pub(super) fn to_nodes(
    http: ClientBuilder,
    token: &str,
    silence: Duration,
) -> Result<ClientBuilder, BadConfig> {
    let mut bearer =
        HeaderValue::try_from(format!("Bearer {}", token.trim())).or(Err(BadConfig::Token))?;
    bearer.set_sensitive(true);
    Ok(http
        .default_headers(HeaderMap::from_iter([(AUTHORIZATION, bearer)]))
        .no_proxy()
        .http2_prior_knowledge()
        .http2_keep_alive_interval(PING_AFTER)
        .http2_keep_alive_timeout(silence)
        .connect_timeout(SILENCE))
}

//! The flags that give a node's or an agent's HTTP port a certificate.

use std::path::PathBuf;

use inforce_http::TlsFiles;

/// The certificate of an HTTP port. Without one, the port must be on loopback.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct Https {
    /// Serve https with this PEM certificate chain. It is read again whenever it changes.
    #[arg(long, value_name = "FILE", requires = "http_key")]
    http_cert: Option<PathBuf>,
    /// The private key of --http-cert.
    #[arg(long, value_name = "FILE", requires = "http_cert")]
    http_key: Option<PathBuf>,
}

impl Https {
    pub(crate) fn files(self) -> Option<TlsFiles> {
        Some(TlsFiles { cert: self.http_cert?, key: self.http_key? })
    }
}

//! Why a link could not be made, or has ended.

use std::io;
use std::time::Duration;

use inforce_protocol::Version;
use rustls::{AlertDescription, CertificateError};

use crate::{HANDSHAKE_TIMEOUT, Identity, Purpose};

/// Why a link could not be made, or has ended. After any of these, drop the link.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    /// The peer hung up. This proves nothing about the peer (C5).
    #[error("the peer closed the link")]
    Closed,
    /// The handshake took too long.
    #[error("no handshake within {HANDSHAKE_TIMEOUT:?}")]
    TimedOut,
    /// The next chunk did not come in time.
    #[error("the peer has been silent for {0:?}")]
    Silent(Duration),
    /// The two ends have no version in common that is as new as the cluster's.
    #[error(
        "no wire version in common with the peer and its cluster: upgrade the older one, or raise \
         its --max-version. This release speaks {} to {}",
        Version::OLDEST,
        Version::NEWEST
    )]
    WireVersion,
    /// The dialer's role may not use the purpose.
    #[error("{identity} may not open a {purpose} link: use a certificate of the right role")]
    Forbidden {
        /// The dialer.
        identity: Box<Identity>,
        /// What it asked for.
        purpose: Purpose,
    },
    /// The peer's certificate is genuine, but does not carry exactly one [`Identity`].
    #[error("the peer's certificate must have exactly one DNS name like NAME.ROLE.inforce")]
    NoIdentity,
    /// The certificate of one of the two ends is on the other's revocation list.
    #[error("the certificate of one end has been revoked")]
    Revoked,
    /// The peer is to hold more than this member does, or has a scope that this one has not heard of.
    #[error("the peer's scope is not known to be within this member's")]
    Uncovered,
    /// The listener holds as much as it will, of this member or of all.
    #[error(
        "over the limit on links or caches: see the node's --caches-per-server and its limit on \
         open files"
    )]
    OverLimit,
    /// A message is larger than its sender may send for this purpose.
    #[error("a message of {bytes} bytes is over this link's limit of {limit}")]
    TooLarge {
        /// The message's size.
        bytes: usize,
        /// The largest size allowed.
        limit: usize,
    },
    /// The peer sends far more bytes than its frames need, as by padding them.
    #[error("the peer sends data that holds no message")]
    Wasteful,
    /// A frame does not hold the message that was expected.
    #[error("malformed message: {0}")]
    Malformed(postcard::Error),
    /// TLS failed, most often over a certificate.
    #[error("TLS: {0}")]
    Tls(rustls::Error),
    /// The socket failed.
    #[error(transparent)]
    Io(io::Error),
}

impl LinkError {
    /// Whether a dial that has failed so shows that the peer is not at its address. One that is merely
    /// slow or busy may be there, and so may a machine that does not answer.
    pub fn shows_absence(&self) -> bool {
        match self {
            Self::TimedOut | Self::Silent(_) | Self::OverLimit => false,
            Self::Io(error) => error.kind() != io::ErrorKind::TimedOut,
            _ => true,
        }
    }
}

impl From<rustls::Error> for LinkError {
    fn from(error: rustls::Error) -> Self {
        use rustls::Error::{AlertReceived, InvalidCertificate, NoApplicationProtocol};
        match error {
            NoApplicationProtocol | AlertReceived(AlertDescription::NoApplicationProtocol) => {
                Self::WireVersion
            }
            InvalidCertificate(CertificateError::Revoked)
            | AlertReceived(AlertDescription::CertificateRevoked) => Self::Revoked,
            other => Self::Tls(other),
        }
    }
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        error.downcast::<rustls::Error>().map_or_else(Self::Io, Self::from)
    }
}

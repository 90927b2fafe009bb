//! The purposes of links: which roles may open each, and the largest frame that they may send.

use std::fmt;

use inforce_protocol::Version;

use crate::Identity;

/// The largest frame of all: room for a request of 64 MiB and its envelope.
pub const MAX_FRAME_BYTES: usize = 96 << 20;

/// Room for a relay's list of 50,000 caches.
const MAX_CONTROL_FRAME_BYTES: usize = 8 << 20;

/// Twice the longest lease request. A cache only asks and reports, but does so often, and on
/// threads that the whole fleet shares.
const MAX_CACHE_FRAME_BYTES: usize = 256;

/// Room for a certificate and its chain.
const MAX_ENROL_FRAME_BYTES: usize = 16 << 10;

/// Room for the founding records that a cache carries, each with a chain of certificates.
const MAX_RECORDS_FRAME_BYTES: usize = 64 << 10;

/// Room for a part of a snapshot, or for its head.
const MAX_SHARED_FRAME_BYTES: usize = 1 << 20;

/// What a link carries. Each has its own connection, so that leases never queue behind data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    /// Consensus and disk repair, between nodes.
    Raft,
    /// An operator's commands to a node's log.
    Operate,
    /// Vouches, between nodes.
    Vouch,
    /// A cache's turns: leases and ranges from a relay, and its reports.
    Lease,
    /// A snapshot, for a cache or a relay.
    Feed,
    /// A relay's leases from a node, and its reports.
    Uplink,
    /// Ranges, from a node to a relay.
    Follow,
    /// Segments of the audit trail, between nodes.
    Audit,
    /// The same segments, from a backup to a restored node.
    AuditUpload,
    /// A snapshot that caches pass on to each other, from a node or from a cache.
    Share,
    /// A server's request for its first certificate, or for its next.
    Enrol,
    /// Founding records, from anybody to a node.
    Records,
    /// The key with which a server's workers ask a node or a relay by datagram (Q6).
    Pass,
}

impl Purpose {
    /// Every purpose.
    pub const ALL: [Self; 13] = [
        Self::Raft,
        Self::Operate,
        Self::Vouch,
        Self::Lease,
        Self::Feed,
        Self::Uplink,
        Self::Follow,
        Self::Audit,
        Self::AuditUpload,
        Self::Share,
        Self::Enrol,
        Self::Records,
        Self::Pass,
    ];

    /// Whether `dialer` may open a link for this purpose.
    pub fn admits(self, dialer: &Identity) -> bool {
        match self {
            Self::Raft | Self::Vouch | Self::Audit => matches!(dialer, Identity::Node(_)),
            Self::Operate | Self::AuditUpload => {
                matches!(dialer, Identity::Node(_) | Identity::Operator(_))
            }
            Self::Lease | Self::Share | Self::Pass => matches!(dialer, Identity::Cache(_)),
            Self::Feed => matches!(dialer, Identity::Cache(_) | Identity::Relay { .. }),
            Self::Uplink | Self::Follow => {
                matches!(dialer, Identity::Node(_) | Identity::Relay { .. })
            }
            Self::Enrol => dialer.server().is_some(),
            Self::Records => !matches!(dialer, Identity::Enrolling(_) | Identity::Issuer(_)),
        }
    }

    /// Whether elections, commits or vouches wait for such a link.
    pub fn is_urgent(self) -> bool {
        matches!(self, Self::Raft | Self::Vouch | Self::Uplink | Self::Follow)
    }

    /// The largest frame that `sender` may send, on a link that it has `accepted` or else dialed.
    pub(crate) fn frame_limit(self, sender: &Identity, accepted: bool) -> usize {
        match (self, sender) {
            (Self::Share, _) if accepted => MAX_SHARED_FRAME_BYTES,
            (Self::Enrol, _) => MAX_ENROL_FRAME_BYTES,
            (Self::Records, _) => MAX_RECORDS_FRAME_BYTES,
            (Self::Share | Self::Pass, _) | (_, Identity::Cache(_)) => MAX_CACHE_FRAME_BYTES,
            (Self::Feed | Self::Follow, Identity::Relay { .. }) if !accepted => {
                MAX_CACHE_FRAME_BYTES
            }
            (Self::Raft | Self::Feed | Self::Follow, _) => MAX_FRAME_BYTES,
            (Self::Operate | Self::Vouch | Self::Lease | Self::Uplink, _)
            | (Self::Audit | Self::AuditUpload, _) => MAX_CONTROL_FRAME_BYTES,
        }
    }

    /// The application protocols that a TLS handshake may agree on, the preferred one first.
    pub(crate) fn protocols(self, newest: Version) -> impl Iterator<Item = Vec<u8>> {
        newest.and_older().map(move |version| self.protocol(version))
    }

    /// What a dialer that offers `protocol` asks for, in whichever version.
    pub(crate) fn offered(protocol: &[u8]) -> Option<Self> {
        Self::ALL.into_iter().find(|purpose| protocol.ends_with(format!("/{purpose}").as_bytes()))
    }

    /// What a finished handshake has agreed on.
    pub(crate) fn agreed(tls: &rustls::CommonState) -> Option<(Self, Version)> {
        let versions = Version::NEWEST.and_older();
        let mut all = versions.flat_map(|version| Self::ALL.map(|purpose| (purpose, version)));
        all.find(|(purpose, version)| tls.alpn_protocol() == Some(&purpose.protocol(*version)))
    }

    fn protocol(self, version: Version) -> Vec<u8> {
        format!("inforce/{version}/{self}").into_bytes()
    }
}

impl fmt::Display for Purpose {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Raft => "raft",
            Self::Operate => "operate",
            Self::Vouch => "vouch",
            Self::Lease => "lease",
            Self::Feed => "feed",
            Self::Uplink => "uplink",
            Self::Follow => "follow",
            Self::Audit => "audit",
            Self::AuditUpload => "audit-upload",
            Self::Share => "share",
            Self::Enrol => "enrol",
            Self::Records => "records",
            Self::Pass => "pass",
        })
    }
}

//! The revoked certificates that this node has heard of, kept in a file beside the log.
//!
//! A node that is repairing its disk, or is parked, has applied no entry, and yet answers other
//! nodes and operators. Without the file, a revoked certificate could read or steer it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use inforce_link::Credentials;
use inforce_protocol::CertificateId;

const FILE: &str = "revoked-certificates";

/// The file is only a head start on the log, so no error with it stops the node.
pub(crate) struct Revocations {
    credentials: Credentials,
    file: PathBuf,
    /// Only grows, although a replay of the log passes through shorter lists.
    saved: BTreeSet<CertificateId>,
}

impl Revocations {
    /// Makes `credentials` refuse what earlier runs refused. Blocks.
    pub(crate) fn load(data: &Path, credentials: Credentials) -> Self {
        let file = data.join(FILE);
        let bytes = fs::read(&file).unwrap_or_default();
        let saved: Vec<_> = bytes.as_chunks().0.iter().copied().map(CertificateId).collect();
        credentials.revoke(&saved);
        Self { credentials, file, saved: saved.into_iter().collect() }
    }

    /// Closes these certificates' links, and refuses them from now on. Blocks if one is new.
    pub(crate) fn add(&mut self, certificates: &[CertificateId]) {
        self.credentials.revoke(certificates);
        let before = self.saved.len();
        self.saved.extend(certificates);
        if self.saved.len() > before {
            let bytes: Vec<_> = self.saved.iter().flat_map(|id| id.0).collect();
            if let Err(error) = inforce_files::write(&self.file, bytes) {
                tracing::warn!(%error, file = ?self.file, "cannot save the revoked certificates");
            }
        }
    }
}

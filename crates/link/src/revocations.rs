//! The revoked certificates that a member has heard of, kept in a file in its data directory.
//!
//! A member takes links before it has any state: a node that is repairing its disk or is parked, and an
//! agent whose checkpoint is older than the revocation. Without the file, a revoked certificate could
//! then read or steer it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use inforce_protocol::CertificateId;

use crate::Credentials;

const FILE: &str = "revoked-certificates";

/// The file is only a head start on the log, so no error with it stops the member.
pub struct Revocations {
    credentials: Credentials,
    file: Option<PathBuf>,
    /// Only grows, although a replay of the log passes through shorter lists.
    known: BTreeSet<CertificateId>,
    /// The same, as the file has them.
    bytes: Vec<u8>,
}

impl Revocations {
    /// For a member without a disk.
    pub fn in_memory(credentials: Credentials) -> Self {
        Self { credentials, file: None, known: BTreeSet::new(), bytes: Vec::new() }
    }

    /// Makes `credentials` refuse what earlier runs refused. Blocks.
    pub fn load(data: &Path, credentials: Credentials) -> Self {
        let file = data.join(FILE);
        let bytes = fs::read(&file).unwrap_or_default();
        let (whole, _torn) = bytes.as_chunks();
        let saved = Vec::from_iter(whole.iter().copied().map(CertificateId));
        credentials.revoke(&saved);
        let known = saved.into_iter().collect();
        Self { credentials, file: Some(file), known, bytes: whole.as_flattened().to_vec() }
    }

    /// Closes these certificates' links, and refuses them from now on. If one is new, the function
    /// saves it, and blocks.
    #[must_use]
    pub fn add(&mut self, certificates: &[CertificateId]) -> Option<impl FnOnce() + Send + use<>> {
        self.credentials.revoke(certificates);
        let before = self.bytes.len();
        let news = certificates.iter().filter(|&&id| self.known.insert(id));
        self.bytes.extend(news.flat_map(|id| id.0));
        let file = self.file.clone().filter(|_| self.bytes.len() > before)?;
        let bytes = self.bytes.clone();
        Some(move || {
            if let Err(error) = overwrite(&file, &bytes) {
                tracing::warn!(%error, ?file, "cannot save the revoked certificates");
            }
        })
    }
}

/// The file only ever grows at its end, so neither a crash nor a slower writer can take anything from
/// it. And a process that is killed during the sync has saved it all.
fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())
}

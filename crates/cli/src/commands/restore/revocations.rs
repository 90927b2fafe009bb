//! Keeps a restore from bringing revoked certificates back.
//!
//! A certificate's revocation is final, so it is never part of what a restore means to take back. The
//! restored state gets every one that this machine knows of: from the operator's `crl.pem`, from the
//! authority's, and from whatever the archive holds, even beyond the restored position or in what is
//! undone. They go into the state before any node sees it, so the thief has no moment in which to load it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use inforce_link::{CA_FILE, CRL_FILE, CredentialsError, Signers, read_revoked};
use inforce_node::Replay;
use inforce_protocol::CertificateId;

use crate::failure::BadInput;
use crate::output::{count, warn};

/// Where revocation lists are, besides the operator's own directory.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct RevocationLists {
    /// The authority's directory. What its list names stays revoked, as does what --tls lists.
    #[arg(long, value_name = "DIR")]
    ca: Option<PathBuf>,
}

impl RevocationLists {
    /// The nodes that the credentials in `tls` trust, and that neither list names.
    pub(super) fn signers(&self, tls: &Path) -> Result<Signers, CredentialsError> {
        let listed = self.ca.as_ref().map(|it| read_revoked(&it.join(CRL_FILE))).transpose()?;
        Ok(Signers::trusted_by(tls)?.except(&listed.unwrap_or_default()))
    }

    /// Revokes in `state` what the lists in `tls` and here name, and those that are `archived`.
    /// Returns all of those.
    pub(super) fn carry(
        &self,
        tls: &Path,
        archived: impl Iterator<Item = CertificateId>,
        state: &mut Replay,
    ) -> Result<Vec<CertificateId>> {
        // The settings name the authority even while it is locked away, which must not stop a restore.
        if let Some(ca) = self.ca.as_ref().filter(|it| !it.join(CA_FILE).exists()) {
            warn(format_args!(
                "warning: {} holds no authority, so repeat any recent `inforce cert revoke`",
                ca.display()
            ));
        }
        let mut revoked = BTreeSet::from_iter(archived);
        for dir in self.ca.as_deref().into_iter().chain([tls]) {
            revoked.extend(read_revoked(&dir.join(CRL_FILE)).context(BadInput)?);
        }
        let revoked = Vec::from_iter(revoked);
        let left_out = state.carry_revocations(&revoked);
        if left_out > 0 {
            warn(format_args!(
                "warning: the log has no room for {}: publish {CRL_FILE} to every member before \
                 the release",
                count(left_out, "revoked certificate")
            ));
        }
        Ok(revoked)
    }
}

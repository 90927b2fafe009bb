//! Every certificate that the authority has issued.
//!
//! A renewal overwrites a member's certificate and leaves the old one valid. Without this list,
//! nobody could revoke that one if its key turned out to be stolen.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::{Authority, AuthorityError, PEM_END, REVOKED_FILE, read_if_there};
use crate::Certificate;

const ISSUED_FILE: &str = "issued.pem";
const PEM_BEGIN: &str = "-----BEGIN CERTIFICATE-----";

/// One certificate that an authority has issued.
#[derive(Clone, Debug)]
pub struct Issued {
    /// What it says.
    pub certificate: Certificate,
    /// The certificate itself.
    pub pem: String,
    /// When it expires.
    pub expires_at: SystemTime,
    /// Whether it is on the authority's revocation list. The log may have revoked others.
    pub revoked: bool,
}

impl Authority {
    /// The members' certificates that it has issued, oldest first.
    pub fn issued(&self) -> Result<Vec<Issued>, AuthorityError> {
        let read = |name| read_if_there(&self.dir.join(name)).map(Option::unwrap_or_default);
        let revoked: HashSet<_> =
            certificates(&read(REVOKED_FILE)?).map(|it| it.certificate.id).collect();
        let issued = read(ISSUED_FILE)?;
        let marked = |it: Issued| Issued { revoked: revoked.contains(&it.certificate.id), ..it };
        Ok(certificates(&issued).map(marked).collect())
    }

    /// Lists a certificate durably. It must not be handed out before that.
    pub(super) fn register(&self, pem: &str) -> Result<(), AuthorityError> {
        let path = self.dir.join(ISSUED_FILE);
        let append = || {
            let mut file = File::options().create(true).append(true).open(&path)?;
            file.write_all(pem.as_bytes())?;
            file.sync_data()
        };
        append().map_err(|error| AuthorityError::File(path, error))
    }
}

/// Skips what an interrupted append has left, which no member ever got.
fn certificates(text: &str) -> impl Iterator<Item = Issued> {
    text.split_inclusive(PEM_END).filter_map(|piece| {
        let pem = format!("{}\n", &piece[piece.rfind(PEM_BEGIN)?..]);
        let (_, parsed) = x509_parser::pem::parse_x509_pem(pem.as_bytes()).ok()?;
        let not_after = parsed.parse_x509().ok()?.validity.not_after.timestamp();
        let expires_at = UNIX_EPOCH + Duration::from_secs(not_after.try_into().ok()?);
        Some(Issued { certificate: Certificate::from_pem(&pem)?, pem, expires_at, revoked: false })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Identity;

    #[test]
    fn a_renewed_certificate_stays_listed_beside_a_torn_one() {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(&dir.path().join("ca")).unwrap();
        let relay: Identity = "one.east.relay.inforce".parse().unwrap();
        let issue = || authority.issue(&relay, Authority::DEFAULT_LIFETIME, dir.path()).unwrap();
        issue();
        authority.register(&authority.issued().unwrap()[0].pem[..100]).unwrap();
        issue();
        authority.revoke_pem(&authority.issued().unwrap()[0].pem).unwrap();

        let issued = authority.issued().unwrap();
        let found = Vec::from_iter(issued.iter().map(|it| (&it.certificate.holder, it.revoked)));
        assert_eq!(found, [(&relay, true), (&relay, false)]);
    }
}

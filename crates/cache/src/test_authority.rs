//! Certificates for the tests that open real links.

use inforce_link::{Authority, Credentials, Identity};
use tempfile::TempDir;

/// Dropping it deletes the files of all the credentials that it has issued.
pub(crate) struct TestAuthority {
    authority: Authority,
    directory: TempDir,
}

impl TestAuthority {
    pub(crate) fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { authority: Authority::create(directory.path()).unwrap(), directory }
    }

    pub(crate) fn issue(&self, identity: Identity) -> Credentials {
        let tls = self.directory.path().join(identity.to_string());
        self.authority.issue(&identity, Authority::DEFAULT_LIFETIME, &tls).unwrap();
        Credentials::load(&tls).unwrap()
    }
}

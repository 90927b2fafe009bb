//! Certificates for the tests that open real links.

use inforce_link::{Authority, Credentials, Dialer, Identity};
use tempfile::TempDir;

use crate::{Config, Layout};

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

    /// That of a cache which knows of no node.
    pub(crate) fn config(&self, layout: Layout) -> Config {
        let dialer = Dialer::new(self.issue(Identity::Cache("web".parse().unwrap())), Vec::new());
        Config {
            dialer,
            nodes: Vec::new(),
            site: None,
            lease: None,
            clock: crate::MachineClock::Steady,
            layout,
            data: None,
            share: None,
        }
    }

    pub(crate) fn issue(&self, identity: Identity) -> Credentials {
        let tls = self.directory.path().join(identity.to_string());
        self.authority.issue(&identity, Authority::DEFAULT_LIFETIME, &tls).unwrap();
        Credentials::load(&tls).unwrap()
    }
}

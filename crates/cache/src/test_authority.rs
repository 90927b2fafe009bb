//! Certificates for the tests that open real links.

use inforce_link::{Acceptor, Authority, Credentials, Dialer, Identity, Purpose};
use tempfile::TempDir;
use tokio::net::TcpListener;

use crate::{Config, Layout, Upstream};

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

    /// A site's relay, to which `dialer` has had one link.
    pub(crate) async fn relay_met_by(&self, dialer: &Dialer) -> (Upstream, TcpListener, Acceptor) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let at = format!("relay={}", listener.local_addr().unwrap()).parse().unwrap();
        let relay = Upstream { at, site: Some("east".parse().unwrap()) };
        let acceptor = Acceptor::new(self.issue(relay.identity()));
        let accepting = async { acceptor.accept(listener.accept().await.unwrap().0).await };
        tokio::try_join!(relay.dial(dialer, Purpose::Lease), accepting).unwrap();
        (relay, listener, acceptor)
    }

    pub(crate) fn issue(&self, identity: Identity) -> Credentials {
        let tls = self.directory.path().join(identity.to_string());
        self.authority.issue(&identity, Authority::DEFAULT_LIFETIME, &tls).unwrap();
        Credentials::load(&tls).unwrap()
    }
}

//! What one incarnation of a cache leaves to the next.

use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use inforce_index::machine::HostWatch;
use inforce_index::{LONGEST_RESTART, Predecessor, RESTART_WAIT, boottime};
use inforce_link::Revocations;
use inforce_protocol::{CertificateId, Moment, NodeAddress, Token};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::Config;
use crate::checkpoint::{PATIENCE, unless_hung};
use crate::records::Records;
use crate::suppliers::Suppliers;

const PROLONG_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Handover {
    /// The nodes to load from.
    pub(crate) nodes: Vec<NodeAddress>,
    /// The host's clock as it was before the next incarnation began to load.
    pub(crate) host_watch: HostWatch,
    pub(crate) records: Records,
    pub(crate) suppliers: Suppliers,
    revocations: Revocations,
    /// The last snapshot that was downloaded, for as long as only a later one could help.
    pub(crate) downloaded: Option<Token>,
    /// The last region, if its checks wait for the next.
    pub(crate) predecessor: Option<Predecessor>,
}

impl Handover {
    /// For the first incarnation of a process.
    pub(crate) fn new(config: &Config) -> Self {
        let records = Records::new(config.dialer.clone());
        Self {
            nodes: config.nodes.clone(),
            host_watch: HostWatch::default(),
            records,
            suppliers: Suppliers::new(config.dialer.credentials().clone()),
            revocations: Revocations::in_memory(config.dialer.credentials().clone()),
            downloaded: None,
            predecessor: None,
        }
    }

    /// Refuses the certificates that earlier processes have saved in `directory`, and saves more there.
    pub(crate) async fn recall_revocations(&mut self, directory: &Path, config: &Config) {
        let directory = directory.to_owned();
        let credentials = config.dialer.credentials().clone();
        match unless_hung(PATIENCE, move || Ok(Revocations::load(&directory, credentials))).await {
            Ok(revocations) => self.revocations = revocations,
            Err(error) => tracing::warn!(%error, "cannot read the revoked certificates"),
        }
    }

    /// Refuses these certificates from now on, also after a restart. It does not wait for the disk.
    pub(crate) fn revoke(&mut self, certificates: &[CertificateId]) {
        self.revocations.add(certificates).map(spawn_blocking);
    }

    /// Does `work` whose time the waiting checks are not to count, as [`RESTART_WAIT`] says.
    pub(crate) async fn while_checks_wait<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        let until = boottime() + LONGEST_RESTART;
        loop {
            let began = boottime();
            if let Ok(done) = timeout(PROLONG_EVERY, &mut work).await {
                return done;
            }
            let waited = boottime().min(until).since(began);
            self.predecessor.iter().for_each(|it| it.prolong(waited));
        }
    }

    /// Has the checks of a `closed` region wait for the next one, if it answered until just now.
    pub(crate) fn succeed(&mut self, closed: Option<Predecessor>) {
        let is_recent = |lapse| lapse != Moment::ZERO && boottime() < lapse + RESTART_WAIT;
        self.predecessor = closed.filter(|it| is_recent(it.lapse()));
        self.predecessor.iter().for_each(Predecessor::announce_successor);
    }
}

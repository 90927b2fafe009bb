//! H1: a cache's founding records, which it hears from nodes, keeps on its disk and carries on.
//!
//! Carrying has two uses. Old nodes retire when they get a record that replaces theirs (H5), and
//! empty nodes learn which histories the next founding has to name. The disk and the carrying are
//! left to other tasks, so that neither can come between a record and the zeroing of the deadline.

pub(crate) mod board;
mod first_release;
mod store;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use inforce_link::{Dialer, LinkError, Purpose};
use inforce_protocol::{FoundingRecord, Foundings, Head, NodeAddress, RecordRequest, SignedRecord};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::board::Board;
use self::store::Store;
use crate::{Upstream, backoff};

/// The pause after each trip to a node. A cache that cannot load has a reason to go all the time.
const CARRY_EVERY: Duration = Duration::from_secs(1);
const CARRY_TIMEOUT: Duration = Duration::from_secs(5);

/// A node that is gone shows its records again when it returns, and is then tried again.
const CARRY_ATTEMPTS: usize = 5;

/// The founding records that a cache or a relay has seen.
pub struct Records {
    foundings: Foundings,
    dialer: Dialer,
    nodes: BTreeMap<Upstream, HeardNode>,
    store: Option<Store>,
    board: Option<Board>,
}

struct HeardNode {
    /// What it showed last.
    shown: Vec<SignedRecord>,
    /// What its task is to carry to it.
    lacks: watch::Sender<Vec<SignedRecord>>,
}

impl Records {
    /// An empty set, which is kept in memory only.
    pub fn new(dialer: Dialer) -> Self {
        Self {
            foundings: Foundings::default(),
            dialer,
            nodes: BTreeMap::new(),
            store: None,
            board: None,
        }
    }

    /// Goes on from the records in `directory`, and keeps them there. Call it first.
    pub async fn keep_in(&mut self, directory: PathBuf, seeds: Vec<NodeAddress>) {
        let (store, foundings) = Store::open(directory, seeds).await;
        self.foundings = foundings;
        self.foundings.drop_foreign(|it| self.dialer.credentials().is_foreign(it));
        self.store = Some(store);
    }

    /// K2: tells the workers of the records through `board`, from now on.
    pub(crate) fn post_on(&mut self, board: Option<Board>) {
        self.board = board;
        self.post();
    }

    /// Brings the workers' notice up to date.
    pub(crate) fn post(&self) {
        if let Some(Err(error)) = self.board.as_ref().map(|post| post(&self.foundings.notice())) {
            tracing::warn!(%error, "cannot tell the workers which neighbours to believe");
        }
    }

    /// Gives the disk a moment to take the last records.
    pub async fn close(self) {
        if let Some(store) = self.store {
            store.close().await;
        }
    }

    /// All of them.
    pub fn foundings(&self) -> &Foundings {
        &self.foundings
    }

    /// Takes in what a relay or a `node` has `shown`, and carries it the rest if its address is still known.
    pub fn hear(&mut self, node: Option<&Upstream>, shown: Vec<SignedRecord>) {
        shown.iter().for_each(|it| self.learn(it.clone()));
        let Some(node) = node else { return };
        let heard = self.nodes.entry(node.clone()).or_insert_with(|| {
            let (lacks, wanted) = watch::channel(Vec::new());
            tokio::spawn(keep_carrying(self.dialer.clone(), node.clone(), wanted));
            HeardNode { shown: Vec::new(), lacks }
        });
        heard.shown = shown;
        heard.lacks.send_replace(self.foundings.unknown_to(&heard.shown));
    }

    /// Whether the state at `head` may be loaded. A state names its history as a record does.
    pub fn admit(&mut self, head: &Head) -> bool {
        self.learn(SignedRecord::unsigned(FoundingRecord::of(head)));
        self.foundings.allows(head.history.origin())
    }

    fn learn(&mut self, signed: SignedRecord) {
        let is_news = self.foundings.learn(signed);
        // Before the deadline is zeroed, since that sends the workers to their neighbours.
        self.post();
        if is_news {
            self.store.iter().for_each(|store| store.save(&self.foundings));
            for node in self.nodes.values() {
                node.lacks.send_replace(self.foundings.unknown_to(&node.shown));
            }
        }
    }
}

async fn keep_carrying(
    dialer: Dialer,
    node: Upstream,
    mut lacks: watch::Receiver<Vec<SignedRecord>>,
) {
    while lacks.changed().await.is_ok() {
        for _ in 0..CARRY_ATTEMPTS {
            let records = lacks.borrow_and_update().clone();
            if records.is_empty() {
                break;
            }
            let carried = timeout(CARRY_TIMEOUT, carry(&dialer, &node, records)).await;
            sleep(CARRY_EVERY).await;
            if matches!(carried, Ok(Ok(()))) {
                break;
            }
        }
    }
}

async fn carry(
    dialer: &Dialer,
    node: &Upstream,
    records: Vec<SignedRecord>,
) -> Result<(), LinkError> {
    let mut link = backoff::dial(dialer, node, Purpose::Records, 0).await?;
    let latest = records.into_iter().rev().take(RecordRequest::MAX_CARRIED);
    link.send(&RecordRequest::Carry(latest.collect())).await?;
    link.receive::<bool>().await.map(drop)
}

#[cfg(test)]
mod tests {
    use inforce_link::Identity;
    use inforce_protocol::Origin;

    use super::*;
    use crate::Layout;
    use crate::test_authority::TestAuthority;

    /// As when a server has been borrowed for a drill under an authority of its own.
    #[tokio::test]
    async fn a_stored_record_binds_a_cache_only_under_the_authority_that_signed_it() {
        let directory = tempfile::tempdir().unwrap();
        let start = async |authority: &TestAuthority| {
            let mut records =
                Records::new(authority.config(Layout::Private(Box::new(drop))).dialer);
            records.keep_in(directory.path().to_owned(), Vec::new()).await;
            records
        };
        let drill = TestAuthority::new();
        let record = FoundingRecord { history: Origin(2), replaces: vec![Origin(1)] };
        let signed = drill.issue(Identity::Node("a".parse().unwrap())).sign_record(record).unwrap();
        let mut records = start(&drill).await;
        records.hear(None, vec![signed]);
        while !directory.path().join("foundings").exists() {
            sleep(Duration::from_millis(1)).await;
        }
        assert!(!start(&drill).await.foundings().allows(Origin(1)));
        assert!(start(&TestAuthority::new()).await.foundings().allows(Origin(1)));
    }
}

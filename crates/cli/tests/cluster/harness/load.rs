//! Writers and workers that keep a cluster busy while a test does things to it.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_api::Grant;
use inforce_worker::{Cache, CheckError};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Answer, Cluster, eventually, reader};

const WRITERS: usize = 4;

/// How many more rounds each writer must make, to show that the cluster works.
const ROUNDS: usize = 25;

/// The default grace period is longer, and would by itself hide a failover that had become slow.
const SHORT_GRACE: Duration = Duration::from_millis(300);

/// In round `n` a writer grants `kept(n)` for good, and moves one grant on from `passing(n)`.
fn kept(writer: usize, round: usize) -> Grant {
    reader(format!("kept-{writer}-{round}"))
}

fn passing(writer: usize, round: usize) -> Grant {
    reader(format!("passing-{writer}-{round}"))
}

/// The load, as the test sees it.
#[derive(Default)]
pub(crate) struct Load {
    /// How many rounds of each writer have been acknowledged.
    rounds: [Cell<usize>; WRITERS],
    refused: Cell<usize>,
    done: Cell<bool>,
}

impl Load {
    /// Waits until every writer has got further.
    pub(crate) async fn goes_on(&self) {
        let before = self.rounds.clone();
        let is_further = |writer: usize| self.rounds[writer].get() > before[writer].get() + ROUNDS;
        eventually("writes go on", async || (0..WRITERS).all(is_further)).await;
    }

    async fn write(&self, cluster: &Cluster, writer: usize) {
        while !self.done.get() {
            let round = self.rounds[writer].get();
            let old = passing(writer, round);
            let new = passing(writer, round + 1);
            cluster.write([kept(writer, round).grant(), old.revoke(), new.grant()]).await;
            self.rounds[writer].set(round + 1);
        }
    }

    async fn check(&self, cluster: &Cluster, server: usize) {
        let mut worker = cluster.worker(server);
        for writer in (0..WRITERS).cycle().take_while(|_| !self.done.get()) {
            sleep(Duration::from_millis(1)).await;
            let Some(round) = self.rounds[writer].get().checked_sub(1) else { continue };
            let granted = kept(writer, round);
            let revoked = passing(writer, round);
            for (grant, expected) in [(granted, Answer::Allow), (revoked, Answer::Deny)] {
                match worker.check(&grant).await {
                    Answer::Refused => self.refused.update(|count| count + 1),
                    answer => assert_eq!(answer, expected, "{grant:?} on server {server}"),
                }
            }
        }
    }

    /// A second worker on the server, which waits for a renewal only for [`SHORT_GRACE`].
    async fn check_impatiently(&self, cluster: &Cluster, server: usize) {
        let cache = Cache::open(&cluster.server(server).cache);
        let cache = Arc::new(cache.with_grace(SHORT_GRACE).with_decision_log(None));
        while !self.done.get() {
            sleep(Duration::from_millis(1)).await;
            if self.rounds[0].get() == 0 {
                continue;
            }
            let cache = Arc::clone(&cache);
            let check = move || cache.check("nobody", "read", "ward/4");
            match spawn_blocking(check).await.unwrap() {
                Err(CheckError::NotCurrent(_)) => self.refused.update(|count| count + 1),
                answer => assert!(!answer.unwrap().allowed),
            }
        }
    }

    fn rows(&self) -> Vec<String> {
        let grants = self.rounds.iter().map(Cell::get).enumerate().flat_map(|(writer, rounds)| {
            (0..rounds).map(move |round| kept(writer, round)).chain([passing(writer, rounds)])
        });
        let mut rows: Vec<_> = grants.map(|it| format!("{},read,ward/4", it.subject)).collect();
        rows.sort();
        rows
    }
}

impl Cluster {
    /// Runs `events` under load. No write may fail, no answer be stale, and no change be lost.
    /// Returns how many checks were refused, to workers with the default grace period or a short one.
    pub(crate) async fn under_load(&self, events: impl AsyncFnOnce(&Load)) -> usize {
        let load = Load::default();
        let writers = (0..WRITERS).map(|writer| load.write(self, writer));
        let servers = 0..self.servers().len();
        let checkers = servers.clone().map(|server| load.check(self, server));
        let impatient = servers.map(|server| load.check_impatiently(self, server));
        let events = async {
            load.goes_on().await;
            events(&load).await;
            load.goes_on().await;
            load.done.set(true);
        };
        tokio::join!(join_all(writers), join_all(checkers), join_all(impatient), events);
        assert!(self.export().await == load.rows(), "the export is not what was acknowledged");
        load.refused.get()
    }
}

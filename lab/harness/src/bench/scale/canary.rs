//! A canary write and check, repeated during each phase of `bench scale`, to measure stalls.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use inforce_api::client::Client;
use inforce_api::{Grant, WriteRequest};
use inforce_local::Fleet;
use inforce_worker::Cache;
use serde::Serialize;
use tokio::time::sleep;

const WRITE_INTERVAL: Duration = Duration::from_millis(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct Canary {
    client: Client,
    /// On the first server, which no phase disturbs.
    worker: Cache,
}

/// What a phase did to the canary. It writes one change at a time, so a stall shows in the
/// longest wait, and hardly in any percentile.
#[derive(Serialize)]
pub(super) struct Stalls {
    pub write_p50_ms: u64,
    pub longest_write_ms: u64,
    pub refused_checks: u64,
}

impl Canary {
    pub(super) fn new(fleet: &Fleet) -> Self {
        Self { client: fleet.client(), worker: Cache::open(&fleet.server(0).cache) }
    }

    /// Runs `work`, which must not block its thread. Fails at a stale answer.
    pub(super) async fn during<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<(T, Stalls)> {
        let done = Cell::new(false);
        let work = async { work.await.inspect(|_| done.set(true)) };
        let (outcome, mut waits, refused_checks) =
            tokio::try_join!(work, self.write(&done), self.check(&done))?;
        waits.sort_unstable();
        let write_p50_ms = waits[waits.len() / 2];
        let longest_write_ms = waits[waits.len() - 1];
        Ok((outcome, Stalls { write_p50_ms, longest_write_ms, refused_checks }))
    }

    async fn write(&self, done: &Cell<bool>) -> Result<Vec<u64>> {
        let grant = Grant::new("canary", "sing", "cage")?;
        let mut waits = Vec::new();
        // It ends with a revocation, so that it leaves nothing behind.
        while waits.is_empty() || !done.get() {
            for (change, allowed) in
                [(grant.clone().grant(), true), (grant.clone().revoke(), false)]
            {
                let sent = Instant::now();
                self.client.write(&WriteRequest::new(vec![change])).await?;
                waits.push(sent.elapsed().as_millis() as u64);
                ensure!(self.answer() != Some(!allowed), "the canary got a stale answer");
                sleep(WRITE_INTERVAL).await;
            }
        }
        Ok(waits)
    }

    async fn check(&self, done: &Cell<bool>) -> Result<u64> {
        let mut refused = 0;
        while !done.get() {
            refused += u64::from(self.answer().is_none());
            sleep(CHECK_INTERVAL).await;
        }
        Ok(refused)
    }

    fn answer(&self) -> Option<bool> {
        self.worker.check("canary", "sing", "cage").ok().map(|decision| decision.allowed)
    }
}

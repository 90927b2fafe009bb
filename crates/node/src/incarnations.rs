//! Admission control for caches: how fast a server may bring new incarnations, and ask for leases.
//!
//! A node keeps a record of every incarnation that it hears of, and may not drop one that holds a
//! lease. So the bound is here, before the grantor. A link speaks for one incarnation only, and is
//! closed if that is not admitted, which to the cache is a lost message and costs only time.

use std::collections::{HashMap, VecDeque};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_link::LinkError;
use inforce_protocol::{CacheName, Incarnation};
use parking_lot::Mutex;
use tokio::time::sleep;

/// A server may start all its caches this many times over, before its rate limit applies.
const RESTARTS_AT_ONCE: u32 = 2;

/// After that, the time in which it may start them all again: 4 a second, for 64.
const RESTART_EVERY: Duration = Duration::from_secs(16);

/// All servers together: 10 times the largest fleet at once, and 1,000 a second.
const FLEET: Rate = Rate { every: Duration::from_millis(1), burst: 100_000 };

/// Lease requests a second, for each cache that a server may have. A lease of 500 ms takes under 10.
const REQUESTS_EACH: u32 = 50;

/// Beyond this many servers, those that have no link and owe nothing are forgotten.
const SERVERS_KEPT: usize = 16_384;

#[derive(Clone, Copy)]
struct Rate {
    every: Duration,
    burst: u32,
}

/// A token bucket, kept as the time at which it will be full again.
struct Bucket {
    rate: Rate,
    full_at: Instant,
}

impl Bucket {
    /// How long it is until there is a token.
    fn wait(&self, now: Instant) -> Duration {
        let missing = self.full_at.saturating_duration_since(now);
        missing.saturating_sub(self.rate.every * (self.rate.burst - 1))
    }

    fn take(&mut self, now: Instant) {
        self.full_at = self.full_at.max(now) + self.rate.every;
    }
}

/// The incarnations that each server has named lately.
pub(crate) struct Incarnations {
    caches_each: u32,
    admitted: Mutex<Admitted>,
}

struct Admitted {
    servers: HashMap<CacheName, Server>,
    starts: Bucket,
}

struct Server {
    /// Last named last. These may dial again for free.
    known: VecDeque<Incarnation>,
    starts: Bucket,
    requests: Arc<Mutex<Bucket>>,
}

/// The one incarnation that a link may speak for.
pub(crate) struct Permit {
    incarnation: Incarnation,
    requests: Arc<Mutex<Bucket>>,
}

impl Incarnations {
    pub(crate) fn new(caches_each: NonZeroU32) -> Self {
        let starts = Bucket { rate: FLEET, full_at: Instant::now() };
        let admitted = Mutex::new(Admitted { servers: HashMap::new(), starts });
        Self { caches_each: caches_each.get(), admitted }
    }

    /// Lets a link of `server` speak for `incarnation`, unless that is one new one too many.
    pub(crate) fn admit(
        &self,
        now: Instant,
        server: CacheName,
        incarnation: Incarnation,
    ) -> Result<Permit, LinkError> {
        let Admitted { servers, starts } = &mut *self.admitted.lock();
        if servers.len() >= SERVERS_KEPT && servers.len() == servers.capacity() {
            servers.retain(|_, it| Arc::strong_count(&it.requests) > 1 || it.starts.full_at > now);
        }
        let server = servers.entry(server).or_insert_with(|| self.new_server(now));
        if let Some(place) = server.known.iter().position(|&known| known == incarnation) {
            server.known.remove(place);
        } else if server.starts.wait(now).is_zero() && starts.wait(now).is_zero() {
            server.starts.take(now);
            starts.take(now);
        } else {
            return Err(LinkError::OverLimit);
        }
        if server.known.len() == server.starts.rate.burst as usize {
            server.known.pop_front();
        }
        server.known.push_back(incarnation);
        Ok(Permit { incarnation, requests: Arc::clone(&server.requests) })
    }

    fn new_server(&self, now: Instant) -> Server {
        let bucket = |period: Duration, each: u32, times: u32| {
            let count = self.caches_each.saturating_mul(each);
            let rate = Rate { every: period / count, burst: count.saturating_mul(times) };
            Bucket { rate, full_at: now }
        };
        Server {
            known: VecDeque::new(),
            starts: bucket(RESTART_EVERY, 1, RESTARTS_AT_ONCE),
            requests: Arc::new(Mutex::new(bucket(Duration::from_secs(1), REQUESTS_EACH, 1))),
        }
    }
}

impl Permit {
    /// Waits until the server's rate limit allows a request, which must be for this incarnation.
    pub(crate) async fn pass(&self, incarnation: Incarnation) -> Result<(), LinkError> {
        if incarnation != self.incarnation {
            return Err(LinkError::OverLimit);
        }
        let wait = {
            let (mut requests, now) = (self.requests.lock(), Instant::now());
            let wait = requests.wait(now);
            requests.take(now);
            wait
        };
        if !wait.is_zero() {
            sleep(wait).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted(
        all: &Incarnations,
        now: Instant,
        server: &str,
        ids: std::ops::Range<u128>,
    ) -> usize {
        let server = server.parse().unwrap();
        ids.filter(|id| all.admit(now, server, Incarnation(id.to_le_bytes())).is_ok()).count()
    }

    #[test]
    fn a_server_that_invents_incarnations_holds_up_only_its_own_new_ones() {
        let (all, now) = (Incarnations::new(64.try_into().unwrap()), Instant::now());
        assert_eq!(admitted(&all, now, "rogue", 0..10_000), 128);
        assert_eq!(admitted(&all, now, "rogue", 0..128), 128);
        assert_eq!(admitted(&all, now, "honest", 0..64), 64);
        assert_eq!(admitted(&all, now + Duration::from_secs(2), "rogue", 10_000..20_000), 8);
    }

    #[test]
    fn all_servers_together_are_bounded_too() {
        let (all, now) = (Incarnations::new(8.try_into().unwrap()), Instant::now());
        let servers = (0..10_000).map(|nth| admitted(&all, now, &format!("web-{nth}"), 0..16));
        assert_eq!(servers.sum::<usize>(), FLEET.burst as usize);
    }
}

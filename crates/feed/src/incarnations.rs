//! Admission control: how fast a server or a relay may bring new incarnations.
//!
//! A grantor keeps a record of every incarnation that it hears of, and may not drop one that holds a
//! lease. So the bound is here, before it. A link that names one too many is closed, which to the
//! holder is a lost message and costs only time.

mod allowance;

use std::collections::{HashMap, VecDeque};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;

use inforce_link::{Identity, LinkError};
use inforce_protocol::{Incarnation, Rate, TokenBucket};
use parking_lot::Mutex;

pub use self::allowance::Allowance;

/// A server may start all its caches this many times over, before its rate limit applies.
const RESTARTS_AT_ONCE: u32 = 2;

/// After that, it may start them all again in this many seconds, which leaves a server in a crash
/// loop time to be back within 5 s.
const RESTART_SECONDS: u32 = 2;

/// All servers together: 10 times the largest fleet at once, and 1,000 a second.
const FLEET: Rate = Rate::per_second(1_000, 100_000);

/// Beyond this many servers, those that have no link and owe nothing are forgotten.
const SERVERS_KEPT: usize = 16_384;

/// The incarnations that each server has named lately.
pub struct Incarnations {
    caches_each: u32,
    admitted: Mutex<Admitted>,
}

struct Admitted {
    servers: HashMap<Identity, Server>,
    starts: TokenBucket<Instant>,
}

struct Server {
    /// Last named last. These may dial again for free.
    known: VecDeque<Incarnation>,
    starts: TokenBucket<Instant>,
    allowance: Arc<Allowance>,
}

impl Incarnations {
    /// For servers that may each run this many caches.
    pub fn new(caches_each: NonZeroU32) -> Self {
        let starts = TokenBucket::full(Instant::now(), FLEET);
        let admitted = Mutex::new(Admitted { servers: HashMap::new(), starts });
        Self { caches_each: caches_each.get(), admitted }
    }

    /// Lets a link of `server` speak for `incarnation`, unless that is one new one too many.
    pub fn admit(
        &self,
        now: Instant,
        server: &Identity,
        incarnation: Incarnation,
    ) -> Result<(), LinkError> {
        let Admitted { servers, starts } = &mut *self.admitted.lock();
        let server = self.server(now, servers, server);
        if let Some(place) = server.known.iter().position(|&known| known == incarnation) {
            server.known.remove(place);
        } else if server.starts.wait(now).is_zero() && starts.wait(now).is_zero() {
            server.starts.book(now, 1);
            starts.book(now, 1);
        } else {
            return Err(LinkError::OverLimit);
        }
        if server.known.len() == server.starts.rate.burst as usize {
            server.known.pop_front();
        }
        server.known.push_back(incarnation);
        Ok(())
    }

    /// The allowance of `server`, which each of its links keeps.
    pub fn allowance(&self, now: Instant, server: &Identity) -> Arc<Allowance> {
        Arc::clone(&self.server(now, &mut self.admitted.lock().servers, server).allowance)
    }

    fn server<'a>(
        &self,
        now: Instant,
        servers: &'a mut HashMap<Identity, Server>,
        name: &Identity,
    ) -> &'a mut Server {
        if servers.len() >= SERVERS_KEPT && servers.len() == servers.capacity() {
            servers.retain(|_, it| !it.can_be_forgotten(now));
        }
        servers.entry(name.clone()).or_insert_with(|| Server::new(now, self.caches_each))
    }
}

impl Server {
    fn new(now: Instant, caches: u32) -> Self {
        let burst = caches.saturating_mul(RESTARTS_AT_ONCE);
        Self {
            known: VecDeque::new(),
            starts: TokenBucket::full(
                now,
                Rate::per_second(caches.div_ceil(RESTART_SECONDS), burst),
            ),
            allowance: Arc::new(Allowance::new(now, caches)),
        }
    }

    fn can_be_forgotten(&self, now: Instant) -> bool {
        let has_links = Arc::strong_count(&self.allowance) > 1;
        !has_links && self.starts.is_full(now) && self.allowance.is_repaid(now)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn admitted(
        all: &Incarnations,
        now: Instant,
        server: &str,
        ids: std::ops::Range<u128>,
    ) -> usize {
        let server = &Identity::Cache(server.parse().unwrap());
        ids.filter(|id| all.admit(now, server, Incarnation(id.to_le_bytes())).is_ok()).count()
    }

    #[test]
    fn a_server_that_invents_incarnations_holds_up_only_its_own_new_ones() {
        let all = Incarnations::new(64.try_into().unwrap());
        let now = Instant::now();
        assert_eq!(admitted(&all, now, "rogue", 0..10_000), 128);
        assert_eq!(admitted(&all, now, "rogue", 0..128), 128);
        assert_eq!(admitted(&all, now, "honest", 0..64), 64);
        assert_eq!(admitted(&all, now + Duration::from_secs(2), "rogue", 10_000..20_000), 64);
    }

    #[test]
    fn a_server_with_64_caches_has_them_all_back_2_s_after_a_crash_loop() {
        let all = Incarnations::new(64.try_into().unwrap());
        let start = Instant::now();
        let after = |ms: u128| start + Duration::from_millis(ms as u64);
        for crash in 0..100 {
            admitted(&all, after(crash * 100), "ward", crash * 64..(crash + 1) * 64);
        }
        assert_eq!(admitted(&all, after(12_000), "ward", 6_400..6_464), 64);
    }

    #[test]
    fn all_servers_together_are_bounded_too() {
        let all = Incarnations::new(8.try_into().unwrap());
        let now = Instant::now();
        let servers = (0..10_000).map(|nth| admitted(&all, now, &format!("web-{nth}"), 0..16));
        assert_eq!(servers.sum::<usize>(), FLEET.burst as usize);
    }
}

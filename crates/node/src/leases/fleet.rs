//! What a node knows of the relays, and through them of the caches.

use std::sync::Arc;
use std::time::Duration;

use inforce_feed::SurveyedCaches;
use inforce_log::CachesSeen;
use inforce_protocol::{
    CacheView, GRACE_PERIOD, Position, RelayId, RelayView, SiteName, Standing, Version,
};
use tokio::time::{sleep, timeout};

use super::Leases;

/// How long after a node has begun to grant leases it keeps large requests waiting for caches that
/// are behind. Promise 18 gives those 5 s in all.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const CATCH_UP_POLL: Duration = Duration::from_millis(20);

/// Enough for a relay on the other side of the world to list its caches.
const SURVEY_PATIENCE: Duration = Duration::from_millis(500);

const RELIST_AFTER: Duration = Duration::from_secs(5);

impl Leases {
    /// Every relay that has asked for a lease lately.
    pub(crate) fn relays(&self) -> Vec<RelayView> {
        self.granting.read(|grantor, now| grantor.relays(now).collect())
    }

    /// Asks the relays for their caches. A cache is listed by each relay that knows it.
    ///
    /// Those of a silent relay refuse by now only if their site has no other. If it has, they have
    /// moved there, or have left.
    pub(crate) async fn caches(&self) -> Vec<(RelayId, Option<SiteName>, CacheView)> {
        let answers = self.granting.survey(SURVEY_PATIENCE).await;
        let list = |&SurveyedCaches { relay, site, at, ref caches, is_fresh, .. }| {
            let age = if is_fresh { Duration::ZERO } else { at.elapsed() };
            let is_served = answers.iter().any(|it| it.is_fresh && it.site == site);
            let is_elsewhere =
                |it: &CacheView| is_served && !it.refusing && aged(*it, age).refusing;
            let listed = caches.iter().filter(|cache| !is_elsewhere(cache));
            Vec::from_iter(listed.map(|&cache| (relay, site, aged(cache, age))))
        };
        answers.iter().flat_map(list).collect()
    }

    /// Asks for the caches whenever their numbers have changed. If a site is then cut off, the status
    /// can still name its servers, although nobody had looked at it before.
    pub(crate) async fn keep_caches_listed(self: Arc<Self>) {
        let mut listed = Vec::new();
        loop {
            sleep(RELIST_AFTER).await;
            let numbers = |relay: RelayView| Some((relay.id, relay.summary?.caches));
            let present = Vec::from_iter(self.relays().into_iter().filter_map(numbers));
            if present != listed {
                self.granting.survey(SURVEY_PATIENCE).await;
                listed = present;
            }
        }
    }

    /// V1: the oldest version among the servers of each relay.
    pub(crate) fn oldest_versions(&self) -> Vec<(RelayId, Version)> {
        self.granting.read(|grantor, now| grantor.oldest_versions(now).collect())
    }

    /// What relays have said of their servers while this node did not serve.
    pub(crate) fn caches_seen(&self) -> CachesSeen {
        let seen = self.granting.read(|grantor, _| grantor.seen());
        CachesSeen {
            count: seen.servers as usize,
            answering: seen.answering,
            highest: seen.highest,
            term: seen.term,
            generation: seen.generation.0,
        }
    }

    /// Notes when the servers have applied this node's `read_index`, or have had their time.
    pub(crate) async fn follow_catching_up(&self, read_index: Position) {
        while !self.is_granting() {
            sleep(CATCH_UP_POLL).await;
        }
        let catching_up = async {
            while !self.granting.read(|grantor, now| grantor.have_caught_up(now, read_index)) {
                sleep(CATCH_UP_POLL).await;
            }
        };
        _ = timeout(CATCH_UP_TIMEOUT, catching_up).await;
        self.have_caught_up.send_replace(true);
    }

    /// Returns once they have.
    pub(crate) async fn await_caches(&self) {
        _ = self.have_caught_up.subscribe().wait_for(|have| *have).await;
    }
}

/// What has become of `cache` if its relay has been gone for this `age`.
fn aged(cache: CacheView, age: Duration) -> CacheView {
    let has_lapsed = !age.is_zero() && age >= cache.lease_left;
    CacheView {
        standing: if has_lapsed { Standing::Lapsed } else { cache.standing },
        refusing: cache.refusing || age >= cache.lease_left + GRACE_PERIOD,
        lease_left: cache.lease_left.saturating_sub(age),
        silent_for: cache.silent_for + age,
        ..cache
    }
}

//! One cache's lease link.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use inforce_index::boottime;
use inforce_link::{Link, LinkError};
use inforce_log::CachesSeen;
use inforce_protocol::{
    CacheName, Incarnation, LeaseReply, LeaseRequest, Position, Report, ToGrantor, Withheld,
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Leases;
use crate::feed::Feed;
use crate::incarnations::Incarnations;

/// A cache that has said nothing for this long dials again if it ever wakes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// How long after a node has begun to grant leases it keeps large requests waiting for caches that
/// are behind. Promise 18 gives those 5 s in all.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const CATCH_UP_POLL: Duration = Duration::from_millis(20);

/// A cache that is loading has no incarnation to be charged to, so this limits its messages.
const PAUSE_AFTER_HEARD: Duration = Duration::from_millis(50);

/// The name by which nodes know an incarnation: the one that it chose, bound to its certificate's.
/// No cache can therefore report or leave for one on another server.
pub(crate) fn qualify(server: CacheName, chosen: Incarnation) -> Incarnation {
    let mut qualified = [0; 16];
    let mut hasher = blake3::Hasher::new();
    hasher.update(&chosen.0).update(server.as_str().as_bytes()).finalize_xof().fill(&mut qualified);
    Incarnation(qualified)
}

/// The servers that asked for a lease while this node was starting, and the most that one had applied.
#[derive(Default)]
pub(crate) struct TurnedAway(Mutex<(BTreeSet<CacheName>, CachesSeen)>);

impl TurnedAway {
    fn note(&self, server: CacheName, request: &LeaseRequest) {
        let (servers, seen) = &mut *self.0.lock();
        servers.insert(server);
        seen.count = servers.len();
        seen.highest = seen.highest.max(request.applied.position);
        seen.term = seen.term.max(request.health.term);
        let generation = request.health.follows.map_or(0, |(_, generation)| generation.0);
        seen.generation = seen.generation.max(generation);
    }

    pub(crate) fn summary(&self) -> CachesSeen {
        self.0.lock().1
    }
}

impl Leases {
    /// Notes when the servers that this node turned away have applied its `read_index`, or have had
    /// their time.
    pub(crate) async fn follow_catching_up(&self, read_index: Position) {
        while !self.is_granting() {
            sleep(CATCH_UP_POLL).await;
        }
        let began = Instant::now();
        let mut behind = self.turned_away.0.lock().0.clone();
        while !behind.is_empty() && began.elapsed() < CATCH_UP_TIMEOUT {
            sleep(CATCH_UP_POLL).await;
            for cache in self.caches().iter().filter(|cache| cache.applied >= read_index) {
                behind.remove(&cache.name);
            }
        }
        self.have_caught_up.send_replace(true);
    }

    /// Returns once they have.
    pub(crate) async fn await_caches(&self) {
        _ = self.have_caught_up.subscribe().wait_for(|have| *have).await;
    }
}

/// Tells the grantor what a cache's link carries, and when it ends (R3).
struct OpenLink<'a> {
    leases: &'a Leases,
    server: CacheName,
    last: Option<LeaseRequest>,
}

impl OpenLink<'_> {
    fn request(&mut self, request: LeaseRequest) -> LeaseReply {
        self.last = Some(request);
        self.leases.update(|grantor, now| {
            let reply = grantor.request(now, self.server, request);
            grantor.link_carried(now, &request);
            reply
        })
    }
}

impl Drop for OpenLink<'_> {
    fn drop(&mut self) {
        if let Some(last) = &self.last {
            self.leases.grantor.lock().link_closed(last);
        }
    }
}

/// Answers a cache's requests until it leaves. If the link ends first, its leases stand: its
/// workers may still be reading (C5).
///
/// A node that has not caught up cannot know whether the cache's certificate is revoked. So it says
/// only that it is starting, and passes nothing on to the other nodes.
pub(crate) async fn serve_cache(
    leases: &Leases,
    feed: &Feed,
    incarnations: &Incarnations,
    server: CacheName,
    mut link: Link,
) -> Result<(), LinkError> {
    let mut permit = None;
    let mut open_link = OpenLink { leases, server, last: None };
    loop {
        let message = link.receive_within(IDLE_TIMEOUT).await?;
        let (incarnation, request) = match message {
            ToGrantor::Request(request) => (request.incarnation, Some(request)),
            ToGrantor::Left(incarnation) => (incarnation, None),
            ToGrantor::Heard(origin) => {
                leases.rivals.note(boottime(), Some(server), origin);
                sleep(PAUSE_AFTER_HEARD).await;
                continue;
            }
        };
        let permit = match &permit {
            Some(permit) => permit,
            None => permit.insert(incarnations.admit(Instant::now(), server, incarnation)?),
        };
        permit.pass(incarnation).await?;
        match request {
            Some(asked) => {
                let incarnation = qualify(server, asked.incarnation);
                let request = feed.load().lengthen(LeaseRequest { incarnation, ..asked });
                let reply = open_link.request(request);
                let mut reply = LeaseReply { incarnation: asked.incarnation, ..reply };
                if reply.floor == Err(Withheld::Starting) {
                    leases.turned_away.note(server, &asked);
                    if let Some((origin, _)) = asked.health.follows {
                        leases.rivals.note(boottime(), Some(server), origin);
                    }
                    reply.latest = Default::default();
                    reply.origin = Default::default();
                }
                timeout(IDLE_TIMEOUT, link.send(&reply))
                    .await
                    .map_err(|_| LinkError::TimedOut)??;
            }
            None => {
                if leases.is_granting() {
                    leases.report(Report::Left(qualify(server, incarnation)));
                }
                return Ok(());
            }
        }
    }
}

//! One cache's lease link.

use std::time::{Duration, Instant};

use inforce_link::{Link, LinkError};
use inforce_protocol::{
    CacheName, Incarnation, LeaseReply, LeaseRequest, Report, ToGrantor, Withheld,
};
use tokio::time::{sleep, timeout};

use crate::clock;
use crate::feed::Feed;
use crate::granting::Granting;
use crate::incarnations::Incarnations;

/// A cache that has said nothing for this long dials again if it ever wakes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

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

/// Tells the grantor what a cache's link carries, and when it ends (R3).
struct OpenLink<'a> {
    granting: &'a Granting,
    server: CacheName,
    last: Option<LeaseRequest>,
}

impl OpenLink<'_> {
    fn request(&mut self, request: LeaseRequest) -> LeaseReply {
        self.last = Some(request);
        self.granting.update(|grantor, now| {
            let reply = grantor.request(now, self.server, request);
            grantor.link_carried(now, &request);
            reply
        })
    }
}

impl Drop for OpenLink<'_> {
    fn drop(&mut self) {
        if let Some(last) = &self.last {
            self.granting.grantor.lock().link_closed(last);
        }
    }
}

/// Answers a cache's requests until it leaves. If the link ends first, its leases stand: its
/// workers may still be reading (C5).
///
/// A node that has not caught up cannot know whether the cache's certificate is revoked. So it says
/// only that it is starting, and passes nothing on to the other nodes.
pub(crate) async fn serve_cache(
    granting: &Granting,
    feed: &Feed,
    incarnations: &Incarnations,
    server: CacheName,
    mut link: Link,
) -> Result<(), LinkError> {
    let mut permit = None;
    let mut open_link = OpenLink { granting, server, last: None };
    loop {
        let message = link.receive_within(IDLE_TIMEOUT).await?;
        let incarnation = match message {
            ToGrantor::Request(request) => request.incarnation,
            ToGrantor::Confirm(incarnation, _) | ToGrantor::Left(incarnation) => incarnation,
            ToGrantor::Heard(origin) => {
                granting.upstream.hear_history(server, origin);
                sleep(PAUSE_AFTER_HEARD).await;
                continue;
            }
        };
        let permit = match &permit {
            Some(permit) => permit,
            None => permit.insert(incarnations.admit(Instant::now(), server, incarnation)?),
        };
        permit.pass(incarnation, &message).await?;
        let mut reply = match message {
            ToGrantor::Request(asked) => {
                let request = LeaseRequest { incarnation: qualify(server, incarnation), ..asked };
                let reply = open_link.request(feed.load().lengthen(request));
                if reply.floor == Err(Withheld::Starting) {
                    granting.upstream.turned_away(server, &asked);
                    if let Some((origin, _)) = asked.health.follows {
                        granting.upstream.hear_history(server, origin);
                    }
                }
                LeaseReply { incarnation, ..reply }
            }
            ToGrantor::Confirm(_, id) => {
                granting.grantor.lock().confirm(clock::now(), incarnation, id)
            }
            ToGrantor::Heard(_) => unreachable!("it names no incarnation"),
            ToGrantor::Left(_) => {
                if granting.is_granting() {
                    granting.report(Report::Left(qualify(server, incarnation)));
                }
                return Ok(());
            }
        };
        if reply.floor == Err(Withheld::Starting) {
            reply.latest = Default::default();
            reply.origin = Default::default();
        }
        timeout(IDLE_TIMEOUT, link.send(&reply)).await.map_err(|_| LinkError::TimedOut)??;
    }
}

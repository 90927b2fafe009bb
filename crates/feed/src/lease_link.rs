//! One cache's lease link.

use std::time::{Duration, Instant};

use inforce_link::{Link, LinkError};
use inforce_protocol::{
    CacheName, FromGrantor, Incarnation, LeaseReply, LeaseRequest, Report, ToGrantor, Withheld,
};
use tokio::time::timeout;

use crate::clock;
use crate::feed::Feed;
use crate::granting::Granting;
use crate::incarnations::Incarnations;

/// A cache that has said nothing for this long dials again if it ever wakes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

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
    let mut records = granting.records.subscribe();
    records.mark_changed();
    loop {
        let message = tokio::select! {
            biased;
            message = link.receive_within(IDLE_TIMEOUT) => message?,
            // Not before a request, since a cache that only leaves reads nothing.
            _ = records.changed(), if open_link.last.is_some() => {
                let shown = records.borrow_and_update().clone();
                send(&mut link, FromGrantor::Records(shown)).await?;
                continue;
            }
        };
        let incarnation = match message {
            ToGrantor::Request(request) => request.incarnation,
            ToGrantor::Confirm(incarnation, _) | ToGrantor::Left(incarnation) => incarnation,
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
                }
                LeaseReply { incarnation, ..reply }
            }
            ToGrantor::Confirm(_, id) => {
                granting.grantor.lock().confirm(clock::now(), incarnation, id)
            }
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
        if records.has_changed().is_ok_and(|it| it) {
            let shown = records.borrow_and_update().clone();
            send(&mut link, FromGrantor::Records(shown)).await?;
        }
        send(&mut link, FromGrantor::Reply(reply)).await?;
    }
}

async fn send(link: &mut Link, message: FromGrantor) -> Result<(), LinkError> {
    timeout(IDLE_TIMEOUT, link.send(&message)).await.map_err(|_| LinkError::TimedOut)?
}

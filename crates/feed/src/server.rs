//! Takes each link that a relay has opened, and serves it on the runtime for its purpose.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_link::{Credentials, Frame, Identity, Link, LinkError, Purpose};
use inforce_protocol::{RelayId, ToNode};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::feed::{Feed, Follower};
use crate::{Granting, Lender, Uplink};

/// A relay that has said nothing, or taken nothing, for this long dials again if it ever wakes.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A list of caches takes longer to decode, and so counts as a message for each so many bytes.
const MESSAGE_BYTES: usize = 1 << 10;

/// All that serves relays.
pub struct RelayServer {
    /// The node's, which know the cluster version.
    pub credentials: Credentials,
    /// Their leases.
    pub granting: Arc<Granting>,
    /// The recent log.
    pub feed: Arc<Feed>,
    /// The whole state.
    pub lender: Arc<Lender>,
    /// Runs the uplinks, so that they never queue behind data.
    pub lease_runtime: Handle,
    /// Runs the links that follow the log.
    pub feed_runtime: Handle,
}

impl RelayServer {
    /// Serves an uplink, in the background.
    pub fn serve_uplink(self: Arc<Self>, link: Link) {
        hand_over(&self.lease_runtime.clone(), link, async move |link| {
            match self.answer(link).await? {}
        });
    }

    /// Serves a link that follows the log, in the background.
    pub fn serve_follower(self: Arc<Self>, link: Link) {
        hand_over(&self.feed_runtime.clone(), link, async move |link| {
            Follower::serve(&self, link).await
        });
    }

    /// Serves a link on which a relay or a cache asks for the whole state.
    pub async fn lend_snapshot(&self, purpose: Purpose, link: Link) -> Result<(), LinkError> {
        let scopes =
            || self.granting.fed_history().map(|_| self.feed.head().membership.scopes.clone());
        self.lender.serve(purpose, link, self.granting.shown_to(None), scopes).await
    }

    async fn answer(&self, mut link: Link) -> Result<Infallible, LinkError> {
        let member = link.peer_certificate().holder.clone();
        let relay = match member {
            Identity::Node(name) => RelayId::Node(name),
            Identity::Relay { name, .. } => RelayId::Apart(name),
            _ => {
                return Err(LinkError::Forbidden {
                    identity: member.into(),
                    purpose: Purpose::Uplink,
                });
            }
        };
        let incarnations = &self.lender.incarnations;
        let allowance = incarnations.allowance(Instant::now(), &member);
        let mut admitted = None;
        let mut uplink = Uplink::open(self.granting.clone(), relay, member.site());
        let mut notices = uplink.notices();
        let mut replies = Vec::new();
        let mut idle = tokio::time::interval(IDLE_TIMEOUT);
        let mut has_spoken = true;
        loop {
            tokio::select! {
                biased;
                frame = link.receive_frame() => {
                    let frame = frame?;
                    let (message, late) = frame.decode_with_trailer()?;
                    let named = incarnation_of(&message);
                    if let Some(new) = named.filter(|it| admitted.replace(*it) != Some(*it)) {
                        incarnations.admit(Instant::now(), &member, new)?;
                    }
                    late.inspect(|late| uplink.hear_of_late(late));
                    uplink.hear(message, |reply| replies.push(Frame::encode(&reply.for_link())));
                    has_spoken = true;
                    let count = frame.size().div_ceil(MESSAGE_BYTES) as u64;
                    let wait = allowance.book_messages(Instant::now(), count);
                    if !wait.is_zero() {
                        sleep(wait).await;
                    }
                }
                _ = notices.changed() => uplink.pass_notices_on(|it| replies.push(Frame::encode(&it))),
                _ = idle.tick() => if !std::mem::take(&mut has_spoken) {
                    return Err(LinkError::Silent(IDLE_TIMEOUT));
                },
            }
            if !replies.is_empty() {
                let sent = timeout(IDLE_TIMEOUT, link.send_frames(&replies)).await;
                sent.map_err(|_| LinkError::Silent(IDLE_TIMEOUT))??;
                replies.clear();
            }
        }
    }
}

/// The incarnation for which the grantor would keep a record.
fn incarnation_of(message: &ToNode) -> Option<inforce_protocol::Incarnation> {
    match message {
        ToNode::Request(request) => Some(request.report.incarnation),
        ToNode::Report(report) => Some(report.incarnation),
        ToNode::Left(incarnation, _) => Some(*incarnation),
        ToNode::Summary(summary) => Some(summary.incarnation),
        ToNode::Holds(news) => Some(news.incarnation),
        ToNode::Survey(..) => None,
    }
}

/// Moves `link` to `runtime`, and serves it there in the background.
pub fn hand_over<F>(
    runtime: &Handle,
    mut link: Link,
    serve: impl FnOnce(Link) -> F + Send + 'static,
) where
    F: Future<Output = Result<(), LinkError>> + Send,
{
    runtime.spawn(async move {
        let ended = async { link.move_to_current_runtime().map(|()| serve(link))?.await }.await;
        ended.unwrap_or_else(|error| tracing::debug!(%error, "a link ended"));
    });
}

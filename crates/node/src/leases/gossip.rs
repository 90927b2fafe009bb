//! Nodes tell each other their vouches, and pass on in bulk what caches have reported and asked.
//!
//! The listener dials, so that it is the one to notice a dead link and replace it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_index::boottime;
use inforce_link::{Dialer, Frame, Link, LinkError, Purpose, Sender};
use inforce_log::WallClock;
use inforce_protocol::policy::Probe;
use inforce_protocol::{
    CacheName, Gossip, LeaseReply, LeaseRequest, NodeAddress, NodeName, Origin, Report, Vouch,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, broadcast};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Leases;
use super::tally::Finding;
use crate::audit::TrailCopy;
use crate::clock;

/// After a message, reports gather for this long before the next. A vouch or a probe never waits.
const GATHER: Duration = Duration::from_millis(2);

/// A node with no news says so this often.
const HEARTBEAT: Duration = Duration::from_millis(100);

/// A peer that is silent for this long is dialed again, and shown as unreachable.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

const REDIAL_BACKOFF: Duration = Duration::from_millis(50);

/// What may wait for a slow peer. Dropping the rest costs only time: each message repeats the
/// vouch, and each lease request repeats the cache's report.
const MAX_MESSAGES: usize = 256;
const MAX_REPORTS: usize = 100_000;
const MAX_REQUESTS: usize = 20_000;

/// What a node is doing for the caches.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Service {
    pub(crate) granting: bool,
    pub(crate) vouching: bool,
    /// One of its disks hangs.
    pub(crate) stalled: bool,
    pub(crate) waiting: bool,
    /// The caches that hold a lease from it or have lately, even if a feeder relayed that.
    pub(crate) caches: u32,
    /// Those of them that have a link of their own to it.
    pub(crate) linked: u32,
    pub(crate) trail: TrailCopy,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Message {
    gossip: Gossip,
    service: Service,
    /// The sender's own wall clock.
    unix_ms: u64,
    probe: Option<Probe>,
    in_force: Finding,
    /// The histories that servers have reported to the sender.
    rivals: Vec<Origin>,
}

/// What a [`Message`] asked of one peer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    replies: Vec<LeaseReply>,
    echo: Option<Probe>,
}

/// What this node has yet to tell the others, and what they last said of themselves.
pub(super) struct Outbox {
    unsent: Mutex<Gossip>,
    probe: Mutex<Option<Probe>>,
    reported: Notify,
    urgent: Notify,
    messages: broadcast::Sender<Frame>,
    peers: Mutex<BTreeMap<NodeName, (Instant, Service)>>,
}

impl Default for Outbox {
    fn default() -> Self {
        Self {
            unsent: Mutex::default(),
            probe: Mutex::default(),
            reported: Notify::new(),
            urgent: Notify::new(),
            messages: broadcast::Sender::new(MAX_MESSAGES),
            peers: Mutex::default(),
        }
    }
}

impl Outbox {
    pub(super) fn pass_on(&self, report: Report) {
        let mut unsent = self.unsent.lock();
        if unsent.reports.is_empty() {
            self.reported.notify_one();
        }
        if unsent.reports.len() < MAX_REPORTS {
            unsent.reports.push(report);
        }
    }

    pub(super) fn relay(&self, server: CacheName, request: LeaseRequest) {
        let mut unsent = self.unsent.lock();
        if unsent.requests.is_empty() {
            self.reported.notify_one();
        }
        if unsent.requests.len() < MAX_REQUESTS {
            unsent.requests.push((server, request));
        }
    }

    pub(super) fn announce(&self, vouch: Vouch) {
        let mut unsent = self.unsent.lock();
        // Two threads may get here in the opposite order to their vouches.
        if vouch.position() > unsent.vouch.position() {
            unsent.vouch = vouch;
            self.urgent.notify_one();
        }
    }

    pub(super) fn probe(&self, probe: Probe) {
        *self.probe.lock() = Some(probe);
        self.urgent.notify_one();
    }

    /// What a node is doing, unless it has fallen silent.
    pub(super) fn service_of(&self, node: &NodeName) -> Option<Service> {
        let (heard, service) = *self.peers.lock().get(node)?;
        (heard.elapsed() < PEER_TIMEOUT).then_some(service)
    }

    /// As if `peer` kept saying that this is what it is doing.
    #[cfg(test)]
    pub(super) fn keep_hearing(&self, peer: NodeName, service: Service) {
        self.peers.lock().insert(peer, (Instant::now() + Duration::from_hours(1), service));
    }

    async fn await_news(&self) {
        let reports = async {
            sleep(GATHER).await;
            timeout(HEARTBEAT, self.reported.notified()).await.ok();
        };
        tokio::select! {
            () = self.urgent.notified() => {}
            () = reports => {}
        }
    }

    fn take(&self) -> Gossip {
        let mut unsent = self.unsent.lock();
        let vouch = unsent.vouch;
        std::mem::replace(&mut unsent, Gossip { vouch, ..Gossip::default() })
    }
}

/// Encodes each message once, for all the peers that are listening.
pub(super) async fn publish(leases: Arc<Leases>) -> Infallible {
    loop {
        leases.outbox.await_news().await;
        let in_force = leases.tally.lock().finding();
        let message = Message {
            in_force,
            gossip: leases.outbox.take(),
            service: leases.service(),
            unix_ms: WallClock::local_ms(),
            probe: leases.outbox.probe.lock().take(),
            rivals: leases.rivals.first_hand(boottime()),
        };
        leases.outbox.messages.send(Frame::encode(&message)).ok();
    }
}

/// Serves a `peer` that has dialed. Its answers to relayed requests come back on the same link.
pub(crate) async fn serve_peer(
    leases: &Leases,
    peer: NodeName,
    link: Link,
) -> Result<(), LinkError> {
    let (sender, mut receiver) = link.split();
    let route_answers = async {
        loop {
            let Answer { replies, echo } = receiver.receive().await?;
            leases.relays.route(peer, replies);
            if let Some(probe) = echo {
                leases.meter.lock().echo(clock::now(), probe);
            }
        }
    };
    tokio::select! {
        ended = tell_peer(leases, sender) => ended,
        ended = route_answers => ended,
    }
}

/// Sends messages to a peer until it is gone or too far behind.
async fn tell_peer(leases: &Leases, mut link: Sender) -> Result<(), LinkError> {
    let mut messages = leases.outbox.messages.subscribe();
    // A peer that has just started grants nothing until it has the time.
    leases.outbox.urgent.notify_one();
    while let Ok(message) = messages.recv().await {
        timeout(PEER_TIMEOUT, link.send_frame(&message))
            .await
            .map_err(|_| LinkError::TimedOut)??;
    }
    Ok(())
}

/// Listens to every other node that the log names, as that changes.
pub(super) async fn hear_peers(leases: Arc<Leases>, dialer: Dialer) {
    let mut membership = leases.membership.subscribe();
    let mut listeners = BTreeMap::new();
    membership.mark_changed();
    while membership.changed().await.is_ok() {
        let nodes = membership.borrow_and_update().nodes.clone();
        listeners.retain(|peer, _| nodes.contains(peer));
        for peer in nodes.into_iter().filter(|peer| peer.name != leases.name) {
            listeners.entry(peer.clone()).or_insert_with(|| {
                AbortOnDropHandle::new(tokio::spawn(keep_hearing(
                    Arc::clone(&leases),
                    dialer.clone(),
                    peer,
                )))
            });
        }
    }
}

async fn keep_hearing(leases: Arc<Leases>, dialer: Dialer, peer: NodeAddress) -> Infallible {
    loop {
        let Err(error) = hear(&leases, &dialer, &peer).await;
        leases.tally.lock().forget_finding(peer.name);
        tracing::debug!(%peer, %error, "no vouches from this node for now");
        sleep(REDIAL_BACKOFF).await;
    }
}

async fn hear(
    leases: &Leases,
    dialer: &Dialer,
    peer: &NodeAddress,
) -> Result<Infallible, LinkError> {
    let dialing = timeout(2 * PEER_TIMEOUT, dialer.dial(peer, Purpose::Vouch));
    let mut link = dialing.await.map_err(|_| LinkError::TimedOut)??;
    loop {
        let Message { gossip, service, unix_ms, probe, in_force, rivals } =
            link.receive_within(PEER_TIMEOUT).await?;
        leases.hear_clock(peer.name, unix_ms);
        dialer.credentials().note_time(leases.wall_clock.unix_ms());
        rivals.into_iter().for_each(|origin| leases.rivals.note(boottime(), None, origin));
        if let Some(probe) = probe {
            leases.meter.lock().hear(clock::now(), peer.name, probe);
        }
        let replies = leases.update(|grantor, now| -> Vec<LeaseReply> {
            gossip.reports.iter().for_each(|&report| grantor.report(now, report));
            gossip.requests.iter().map(|&(server, it)| grantor.request(now, server, it)).collect()
        });
        leases.tally.lock().hear(peer.name, gossip.vouch);
        leases.tally.lock().hear_finding(peer.name, in_force);
        leases.outbox.peers.lock().insert(peer.name, (Instant::now(), service));
        if !replies.is_empty() || probe.is_some() {
            let answer = Answer { replies, echo: probe };
            timeout(PEER_TIMEOUT, link.send(&answer)).await.map_err(|_| LinkError::TimedOut)??;
        }
    }
}

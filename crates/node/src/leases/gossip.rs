//! Nodes tell each other their vouches, and pass on in bulk what caches have reported and asked.
//!
//! The listener dials, so that it is the one to notice a dead link and replace it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use inforce_feed::clock;
use inforce_link::{Dialer, Frame, Link, LinkError, Purpose, Sender};
use inforce_log::ClockReport;
use inforce_protocol::policy::Probe;
use inforce_protocol::{
    CacheName, Gossip, LeaseReply, LeaseRequest, NodeAddress, NodeName, Report, Vouch,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, broadcast};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Leases;
use super::tally::Finding;
use crate::pauses::{Ping, Pong};
use crate::peers::{PEER_TIMEOUT, Service};

/// After a message, reports gather for this long before the next. A vouch or a probe never waits.
const GATHER: Duration = Duration::from_millis(2);

/// A node with no news says so this often.
const HEARTBEAT: Duration = Duration::from_millis(100);

const REDIAL_BACKOFF: Duration = Duration::from_millis(50);

/// What may wait for a slow peer. Dropping the rest costs only time: each message repeats the
/// vouch, and each lease request repeats the cache's report.
const MAX_MESSAGES: usize = 256;
const MAX_REPORTS: usize = 100_000;
const MAX_REQUESTS: usize = 20_000;

#[derive(Serialize, Deserialize)]
pub(crate) struct Message {
    gossip: Gossip,
    service: Service,
    wall_clock: ClockReport,
    probe: Option<Probe>,
    in_force: Finding,
    ping: Option<Ping>,
}

/// What a [`Message`] asked of one peer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    replies: Vec<LeaseReply>,
    echo: Option<Probe>,
    pong: Option<Pong>,
}

/// What this node has yet to tell the others.
pub(super) struct Outbox {
    unsent: Mutex<Gossip>,
    probe: Mutex<Option<Probe>>,
    reported: Notify,
    urgent: Notify,
    messages: broadcast::Sender<Frame>,
}

impl Default for Outbox {
    fn default() -> Self {
        Self {
            unsent: Mutex::default(),
            probe: Mutex::default(),
            reported: Notify::new(),
            urgent: Notify::new(),
            messages: broadcast::Sender::new(MAX_MESSAGES),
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
    let peer_clocks = &leases.peers.pauses.peer_clocks;
    loop {
        tokio::select! {
            () = leases.upstream.outbox.await_news() => {}
            () = peer_clocks.is_awaited.notified() => {}
        }
        let in_force = leases.upstream.tally.lock().finding();
        let message = Message {
            in_force,
            ping: peer_clocks.ping(),
            gossip: leases.upstream.outbox.take(),
            service: leases.service(),
            wall_clock: leases.peers.wall_clock.report(),
            probe: leases.upstream.outbox.probe.lock().take(),
        };
        leases.upstream.outbox.messages.send(Frame::encode(&message)).ok();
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
            let Answer { replies, echo, pong } = receiver.receive().await?;
            if let Some(pong) = pong {
                leases.peers.pauses.hear(peer, pong);
            }
            leases.granting.route(peer, replies);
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
    let mut messages = leases.upstream.outbox.messages.subscribe();
    // A peer that has just started grants nothing until it has the time.
    leases.upstream.outbox.urgent.notify_one();
    while let Ok(message) = messages.recv().await {
        timeout(PEER_TIMEOUT, link.send_frame(&message))
            .await
            .map_err(|_| LinkError::TimedOut)??;
    }
    Ok(())
}

/// Listens to every other node that the log names, as that changes.
pub(super) async fn hear_peers(leases: Arc<Leases>, dialer: Dialer) {
    let mut membership = leases.upstream.membership.subscribe();
    let mut listeners = BTreeMap::new();
    membership.mark_changed();
    while membership.changed().await.is_ok() {
        let nodes = membership.borrow_and_update().nodes.clone();
        listeners.retain(|peer, _| nodes.contains(peer));
        for peer in nodes.into_iter().filter(|peer| peer.name != leases.name) {
            listeners.entry(peer.clone()).or_insert_with(|| {
                AbortOnDropHandle::new(tokio::spawn(follow(
                    Arc::clone(&leases),
                    dialer.clone(),
                    peer,
                )))
            });
        }
    }
}

async fn follow(leases: Arc<Leases>, dialer: Dialer, peer: NodeAddress) {
    tokio::join!(keep_hearing(&leases, &dialer, &peer), leases.records.keep_asking(&dialer, &peer));
}

async fn keep_hearing(leases: &Leases, dialer: &Dialer, peer: &NodeAddress) -> Infallible {
    loop {
        let Err(error) = hear(leases, dialer, peer).await;
        leases.upstream.tally.lock().forget_finding(peer.name);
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
        let Message { gossip, service, wall_clock, probe, in_force, ping } =
            link.receive_within(PEER_TIMEOUT).await?;
        leases.hear_clock(peer.name, wall_clock);
        dialer.credentials().note_time(leases.peers.wall_clock.unix_ms());
        if let Some(probe) = probe {
            leases.meter.lock().hear(clock::now(), peer.name, probe);
        }
        let replies = leases.granting.update(|grantor, now| -> Vec<LeaseReply> {
            gossip.reports.iter().for_each(|&report| grantor.report(now, report));
            gossip.requests.iter().map(|&(server, it)| grantor.request(now, server, it)).collect()
        });
        leases.upstream.tally.lock().hear(peer.name, gossip.vouch);
        leases.upstream.tally.lock().hear_finding(peer.name, in_force);
        leases.peers.hear(peer.name, service);
        if !replies.is_empty() || probe.is_some() || ping.is_some() {
            let pong = ping.map(|it| leases.peers.pauses.peer_clocks.answer(it));
            let answer = Answer { replies, echo: probe, pong };
            timeout(PEER_TIMEOUT, link.send(&answer)).await.map_err(|_| LinkError::TimedOut)??;
        }
    }
}

//! Nodes tell each other their vouches, and now and then how they are.
//!
//! A write waits for vouches, so the thread that makes one sends it. The listener dials, so that it is
//! the one to notice a dead link and replace it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use inforce_feed::clock;
use inforce_link::{Dialer, Frame, Link, LinkError, Purpose, SharedSender};
use inforce_log::ClockReport;
use inforce_protocol::policy::Probe;
use inforce_protocol::{NodeAddress, NodeHolds, NodeName, Position, Vouch};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Leases;
use super::statements::Floor;
use super::tally::Finding;
use crate::pauses::{Ping, Pong};
use crate::peers::{PEER_TIMEOUT, Service};

/// A node with no news says so this often.
const HEARTBEAT: Duration = Duration::from_millis(100);

const REDIAL_BACKOFF: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub(crate) struct Message {
    /// The sender's highest. Each message repeats it, so a link that is replaced loses none.
    vouch: Vouch,
    in_force: Finding,
    heartbeat: Option<Heartbeat>,
    /// The first on a link says all that the sender knows, and the rest what has changed (L5).
    holds: Option<NodeHolds>,
}

/// Follows each [`Message`], and completes its `holds` (L8).
pub(crate) type Missing = Vec<(Position, u32)>;

impl Message {
    fn encode(&self) -> Frame {
        Frame::encode(&(self, self.holds.as_ref().map_or(&Missing::new(), |it| &it.missing)))
    }

    async fn receive(link: &mut Link) -> Result<Self, LinkError> {
        let (message, missing): (Self, Missing) = link.receive_within(PEER_TIMEOUT).await?;
        Ok(Self { holds: message.holds.map(|it| NodeHolds { missing, ..it }), ..message })
    }
}

#[derive(Serialize, Deserialize)]
struct Heartbeat {
    service: Service,
    wall_clock: ClockReport,
    probe: Option<Probe>,
    ping: Option<Ping>,
    leader: Option<NodeName>,
}

/// What a [`Heartbeat`] asked of one peer. A [`Floor`] follows it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    echo: Option<Probe>,
    pong: Option<Pong>,
}

/// The peers that listen to this node, and what it has yet to tell them.
#[derive(Default)]
pub(super) struct Outbox {
    audience: Mutex<Audience>,
    probe: Mutex<Option<Probe>>,
    is_heartbeat_due: Notify,
}

#[derive(Default)]
struct Audience {
    peers: Vec<Weak<SharedSender>>,
    vouch: Vouch,
}

impl Audience {
    /// Encodes the message once, for all the peers.
    fn tell(&mut self, in_force: Finding, heartbeat: Option<Heartbeat>, holds: Option<NodeHolds>) {
        let frame = Message { vouch: self.vouch, in_force, heartbeat, holds }.encode();
        self.peers.retain(|peer| peer.upgrade().inspect(|peer| peer.send(&frame)).is_some());
    }
}

impl Outbox {
    pub(super) fn announce(&self, vouch: Vouch, in_force: Finding) {
        let mut audience = self.audience.lock();
        // Two threads may get here in the opposite order to their vouches.
        if vouch.position() > audience.vouch.position() {
            audience.vouch = vouch;
            audience.tell(in_force, None, None);
        }
    }

    pub(super) fn tell_of_holds(&self, news: NodeHolds, in_force: Finding) {
        self.audience.lock().tell(in_force, None, Some(news));
    }

    fn admit(&self, leases: &Leases, peer: &Arc<SharedSender>) {
        let mut audience = self.audience.lock();
        let tally = leases.cluster.tally.lock();
        let in_force = tally.finding();
        let holds = tally.closings.said_by(clock::now(), leases.name);
        drop(tally);
        if holds.is_some() {
            let message = Message { vouch: audience.vouch, in_force, heartbeat: None, holds };
            peer.send(&message.encode());
        }
        audience.peers.push(Arc::downgrade(peer));
    }

    pub(super) fn probe(&self, probe: Probe) {
        *self.probe.lock() = Some(probe);
        self.is_heartbeat_due.notify_one();
    }
}

impl Leases {
    /// Whether any other node has dialed this one for its vouches, and is still there.
    pub(crate) fn is_listened_to(&self) -> bool {
        self.cluster.outbox.audience.lock().peers.iter().any(|it| it.strong_count() > 0)
    }
}

pub(super) async fn send_heartbeats(leases: Arc<Leases>) -> Infallible {
    let peer_clocks = &leases.peers.pauses.peer_clocks;
    let outbox = &leases.cluster.outbox;
    loop {
        tokio::select! {
            () = outbox.is_heartbeat_due.notified() => {}
            () = peer_clocks.is_awaited.notified() => {}
            () = sleep(HEARTBEAT) => {}
        }
        let leader = leases.peers.leaders.lock().get(&leases.name).copied().flatten();
        let heartbeat = Heartbeat {
            leader,
            ping: peer_clocks.ping(),
            service: leases.service(),
            wall_clock: leases.peers.wall_clock.report(),
            probe: outbox.probe.lock().take(),
        };
        let in_force = leases.cluster.tally.lock().finding();
        outbox.audience.lock().tell(in_force, Some(heartbeat), None);
    }
}

/// Serves a `peer` that has dialed, until it is gone or too far behind.
pub(crate) async fn serve_peer(
    leases: &Leases,
    peer: NodeName,
    link: Link,
) -> Result<(), LinkError> {
    let (sender, mut receiver) = link.split();
    let sender = Arc::new(SharedSender::new(sender));
    leases.cluster.outbox.admit(leases, &sender);
    // A peer that has just started grants nothing until it has the time.
    leases.cluster.outbox.is_heartbeat_due.notify_one();
    let hear_answers = async {
        loop {
            let (Answer { echo, pong }, floor): (_, Floor) = receiver.receive().await?;
            if let Some(pong) = pong {
                leases.peers.pauses.hear(peer, pong);
                leases.hear_floor(peer, pong, floor);
            }
            if let Some(probe) = echo {
                leases.meter.lock().echo(clock::now(), probe);
            }
        }
    };
    tokio::select! {
        ended = sender.keep_flushing(PEER_TIMEOUT) => match ended? {},
        ended = hear_answers => ended,
    }
}

/// Listens to every other node that the log names, as that changes.
pub(super) async fn hear_peers(leases: Arc<Leases>, dialer: Dialer) {
    let mut membership = leases.cluster.membership.subscribe();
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
        leases.cluster.tally.lock().forget_finding(peer.name);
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
    let mut is_first = true;
    loop {
        let Message { vouch, in_force, heartbeat, holds } = Message::receive(&mut link).await?;
        // Q6b: before the vouch is counted, and the ping is answered.
        leases.hearsay.note(|notes| {
            notes.hear_vouch(peer.name, vouch.position());
            if let Some(ping) = heartbeat.as_ref().and_then(|it| it.ping) {
                notes.hear_ping(peer.name, ping.sent());
            }
        });
        {
            let mut tally = leases.cluster.tally.lock();
            if std::mem::take(&mut is_first) {
                tally.closings.start_over(peer.name);
            }
            if let Some(news) = holds {
                tally.closings.hear(clock::now(), peer.name, &news);
                leases.cluster.holds.note(&news, false);
            }
            tally.hear(peer.name, vouch);
            tally.hear_finding(peer.name, in_force);
        }
        let Some(Heartbeat { service, wall_clock, probe, ping, leader }) = heartbeat else {
            continue;
        };
        leases.hear_clock(peer.name, wall_clock);
        dialer.credentials().note_time(leases.peers.wall_clock.unix_ms());
        if let Some(probe) = probe {
            leases.meter.lock().hear(clock::now(), peer.name, probe);
        }
        leases.peers.leaders.lock().insert(peer.name, leader);
        leases.peers.hear(peer.name, service);
        if probe.is_some() || ping.is_some() {
            let pong = ping.map(|it| leases.peers.pauses.peer_clocks.answer(it));
            let answer = (Answer { echo: probe, pong }, leases.floor_for_peers());
            timeout(PEER_TIMEOUT, link.send(&answer)).await.map_err(|_| LinkError::TimedOut)??;
        }
    }
}

//! A relay's two links to each node: an uplink for leases and reports, and one that follows the log.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inforce_index::boottime;
use inforce_link::{Dialer, Frame, Link, LinkError, Purpose, Receiver, SharedSender};
use inforce_protocol::{
    FromFeeder, FromNode, Listed, Membership, NodeAddress, NodeName, Range, RecordRequest,
    SignedRecord, ToNode,
};
use tokio::sync::watch;
use tokio::time::{interval, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::Relay;
use crate::hub::{Hub, OpenLink};

/// There are few relays, and each may need this node the moment that another dies. So the pause after
/// a failed dial does not grow.
const REDIAL_AFTER: Duration = Duration::from_millis(50);

/// A node that has turned the relay away after a handshake will not soon change its mind.
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_millis(500);

/// A dial that began while the line was down may never end, so another races it after this long.
const RACE_AFTER: Duration = Duration::from_millis(700);

/// A node that takes nothing for this long is dialed afresh.
const SEND_TIMEOUT: Duration = Duration::from_secs(10);

const CARRY_TIMEOUT: Duration = Duration::from_secs(5);

/// Several times what the largest requests merge into.
const MAX_DELTA_BYTES: usize = 1 << 30;

impl Relay {
    /// The nodes that the log names, and the seeds that it does not: after a long absence, those may
    /// be the only ones left.
    pub(crate) fn nodes(&self) -> Vec<NodeAddress> {
        let members = &self.members.borrow().nodes;
        let others = self.seeds.iter().filter(|seed| members.iter().all(|it| it.name != seed.name));
        members.iter().chain(others).cloned().collect()
    }
}

/// H7: the nodes that a roll call is to hear from.
pub(crate) fn listed(seeds: &[NodeAddress], log: &Membership) -> Vec<(NodeName, Listed)> {
    let seeds = seeds.iter().map(|it| (it.name, Listed::Stranger));
    let members = log.nodes.iter().map(|it| (it.name, Listed::Familiar));
    seeds.chain(members).collect::<BTreeMap<_, _>>().into_iter().collect()
}

/// Keeps links to every node but the relay's own, as the membership changes.
pub(crate) async fn keep_linked(relay: Arc<Relay>) {
    let mut members = relay.members.subscribe();
    let mut tasks = BTreeMap::new();
    let own = relay.own_node.as_ref().map(|it| it.name);
    members.mark_changed();
    while members.changed().await.is_ok() {
        let nodes = relay.nodes();
        tasks.retain(|node, _| nodes.contains(node));
        for node in nodes.into_iter().filter(|node| Some(node.name) != own) {
            tasks.entry(node.clone()).or_insert_with(|| {
                let keep = |purpose| keep_open(relay.clone(), node.clone(), purpose);
                let uplink = relay.runtimes.leases.spawn(keep(Purpose::Uplink));
                [uplink, relay.runtimes.feeds.spawn(keep(Purpose::Follow))]
                    .map(AbortOnDropHandle::new)
            });
        }
    }
}

async fn keep_open(relay: Arc<Relay>, node: NodeAddress, purpose: Purpose) -> Infallible {
    let mut is_logged = false;
    loop {
        let began = boottime();
        let Err(error) = match dial(&relay.dialer, &node, purpose).await {
            Ok(link) => {
                is_logged = false;
                serve(&relay, node.name, purpose, link).await
            }
            Err(error) if purpose == Purpose::Uplink && error.shows_absence() => {
                relay.with_upstream(|upstream, _| upstream.turned_away(node.name, began));
                Err(error)
            }
            Err(error) => Err(error),
        };
        if purpose == Purpose::Uplink && !std::mem::replace(&mut is_logged, true) {
            tracing::warn!(%node, %error, "no leases from this node for now");
        }
        let is_refusal = matches!(
            error,
            LinkError::Revoked | LinkError::WireVersion | LinkError::OverLimit | LinkError::Tls(_)
        );
        let pause = if is_refusal { REDIAL_AFTER_REFUSAL } else { REDIAL_AFTER };
        sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}

/// The outcome of whichever dial ends first.
async fn dial(dialer: &Dialer, node: &NodeAddress, purpose: Purpose) -> Result<Link, LinkError> {
    let mut dials = FuturesUnordered::new();
    let mut races = interval(RACE_AFTER);
    races.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = races.tick() => dials.push(dialer.dial(node, purpose)),
            Some(dialed) = dials.next() => match dialed {
                Err(error @ LinkError::TimedOut) => tracing::debug!(%node, %error, "a dial failed"),
                dialed => return dialed,
            },
        }
    }
}

async fn serve(
    relay: &Relay,
    node: NodeName,
    purpose: Purpose,
    link: Link,
) -> Result<Infallible, LinkError> {
    let (sender, receiver) = link.split();
    let sender = Arc::new(SharedSender::new(sender));
    let link = OpenLink { sender, given_up: CancellationToken::new() };
    let entry = Entry { relay, node, purpose, link };
    let hear = async {
        if purpose == Purpose::Uplink {
            hear_grants(&entry, receiver).await
        } else {
            hear_ranges(&entry, receiver).await
        }
    };
    tokio::select! {
        biased;
        ended = hear => ended,
        ended = entry.link.sender.keep_flushing(SEND_TIMEOUT) => ended,
        () = entry.link.given_up.cancelled() => Err(LinkError::TimedOut),
    }
}

/// A link's place in the hub, from [`Self::open`] until this is dropped.
struct Entry<'a> {
    relay: &'a Relay,
    node: NodeName,
    purpose: Purpose,
    link: OpenLink,
}

impl Entry<'_> {
    fn open(&self) {
        self.relay.with_hub(|hub, now| {
            // The task for an earlier address may not have ended yet.
            self.close_if(hub, |_| true);
            if self.purpose == Purpose::Uplink {
                hub.uplinks.insert(self.node, self.link.clone());
                hub.upstream.connected(now, self.node);
            } else {
                hub.feeds.insert(self.node, self.link.clone());
                hub.upstream.feed_opened(now, self.node);
            }
        });
    }

    fn close_if(&self, hub: &mut Hub, is_meant: impl FnOnce(&OpenLink) -> bool) {
        let is_uplink = self.purpose == Purpose::Uplink;
        let links = if is_uplink { &mut hub.uplinks } else { &mut hub.feeds };
        if links.get(&self.node).is_some_and(is_meant) {
            links.remove(&self.node);
            match is_uplink {
                true => hub.upstream.disconnected(self.node),
                false => hub.upstream.feed_closed(self.node),
            }
        }
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let is_this = |link: &OpenLink| Arc::ptr_eq(&link.sender, &self.link.sender);
        self.relay.with_hub(|hub, _| self.close_if(hub, is_this));
    }
}

async fn hear_grants(entry: &Entry<'_>, mut link: Receiver) -> Result<Infallible, LinkError> {
    let Entry { relay, node, .. } = *entry;
    let (survey, mut surveys) = watch::channel(0);
    entry.open();
    let hear = async {
        loop {
            match link.receive().await? {
                FromNode::Grant(grant) => relay.with_upstream(|it, now| it.grant(now, node, grant)),
                FromNode::PacedGrant(grant, cadence) => {
                    relay.with_upstream(|it, now| it.grant(now, node, grant.with_cadence(cadence)))
                }
                FromNode::Records(records) => {
                    relay.with_upstream(|it, _| it.records(node, records))
                }
                FromNode::Survey(number) => _ = survey.send_replace(number),
            }
        }
    };
    let answer_surveys = async {
        while surveys.changed().await.is_ok() {
            let number = *surveys.borrow_and_update();
            entry.link.sender.send(&Frame::encode(&ToNode::Survey(number, relay.caches().await)));
        }
        Err(LinkError::Closed)
    };
    tokio::select! {
        biased;
        ended = hear => ended,
        ended = answer_surveys => ended,
    }
}

async fn hear_ranges(entry: &Entry<'_>, mut link: Receiver) -> Result<Infallible, LinkError> {
    let Entry { relay, node, .. } = *entry;
    // A node says nothing until it feeds.
    let FromFeeder::Version(version) = link.receive().await? else { return Err(LinkError::Closed) };
    relay.dialer.credentials().upgrade(version);
    entry.open();
    let mut parts = Parts::default();
    loop {
        let message = link.receive_or_progress().await?;
        match message.map(|it| parts.assemble(it)).transpose()?.flatten() {
            None => relay.with_upstream(|it, now| it.bytes_arrived(now, node)),
            Some(FromFeeder::Range(range)) => {
                relay.with_upstream(|it, now| it.range(now, node, range))
            }
            Some(FromFeeder::Start(head)) => {
                relay.with_upstream(|it, now| it.start(now, node, head))
            }
            Some(FromFeeder::Compacted) => relay.with_upstream(|it, now| it.compacted(now, node)),
            // V1: before any range of that version can be sent to an older cache.
            Some(FromFeeder::Version(version)) => relay.dialer.credentials().upgrade(version),
            Some(_) => return Err(LinkError::Closed),
        }
    }
}

/// The beginning of a long range's delta.
#[derive(Default)]
pub(crate) struct Parts(BytesMut);

impl Parts {
    /// Keeps a part, and gives any other message back. A range then has all of its delta.
    pub(crate) fn assemble(
        &mut self,
        message: FromFeeder,
    ) -> Result<Option<FromFeeder>, LinkError> {
        match message {
            FromFeeder::Part(_) if self.0.len() > MAX_DELTA_BYTES => {
                Err(LinkError::TooLarge { bytes: self.0.len(), limit: MAX_DELTA_BYTES })
            }
            FromFeeder::Part(part) => {
                self.0.extend_from_slice(&part);
                Ok(None)
            }
            FromFeeder::Range(range) if !self.0.is_empty() => {
                self.0.extend_from_slice(&range.delta);
                let delta = std::mem::take(&mut self.0).freeze();
                Ok(Some(FromFeeder::Range(Range { delta, ..range })))
            }
            other => Ok(Some(other)),
        }
    }
}

/// H5: takes `records` to a `node` that has not shown them, in the background.
pub(crate) fn carry(relay: &Relay, node: NodeName, records: Vec<SignedRecord>) {
    let Some(node) = relay.nodes().into_iter().find(|it| it.name == node) else { return };
    let dialer = relay.dialer.clone();
    relay.runtimes.feeds.spawn(carry_to(dialer, node, records));
}

async fn carry_to(dialer: Dialer, node: NodeAddress, records: Vec<SignedRecord>) {
    let carrying = async {
        let mut link = dialer.dial(&node, Purpose::Records).await?;
        let latest = records.into_iter().rev().take(RecordRequest::MAX_CARRIED);
        link.send(&RecordRequest::Carry(latest.collect())).await?;
        link.receive::<bool>().await
    };
    if let Err(error) = timeout(CARRY_TIMEOUT, carrying).await.unwrap_or(Err(LinkError::TimedOut)) {
        tracing::debug!(%node, %error, "cannot carry founding records to this node");
    }
}

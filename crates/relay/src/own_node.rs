//! The relay in a node reaches that node by calls, which take the place of both links.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use inforce_feed::{Feed, Gone, Granting, PART_BYTES, Uplink};
use inforce_index::boottime;
use inforce_protocol::proof::Statement;
use inforce_protocol::relay::Upstream;
use inforce_protocol::{FromNode, NodeName, Origin, Position, RelayId, ToFeeder, ToNode};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Relay;

/// How often the relay looks whether its node has begun to feed, or has stopped.
const FEED_POLL: Duration = Duration::from_millis(50);

/// The node in whose process a relay runs.
#[derive(Clone)]
pub struct OwnNode {
    /// Its name, which is the relay's too.
    pub name: NodeName,
    /// Its leases.
    pub granting: Arc<Granting>,
    /// Its recent log.
    pub feed: Arc<Feed>,
    /// What it states to a worker now (Q6).
    pub state: Arc<dyn Fn() -> Option<Statement> + Send + Sync>,
}

/// What an uplink and a link for ranges would keep.
pub(crate) struct OwnLinks {
    node: OwnNode,
    uplink: Uplink,
    /// The history that the node feeds, as far as the upper half knows.
    fed: Option<Origin>,
    /// How far the upper half has been given ranges, once it follows.
    given: Option<Position>,
    /// The survey that the node has asked for last.
    survey: watch::Sender<u64>,
}

impl OwnLinks {
    pub(crate) fn new(node: &OwnNode) -> Self {
        let uplink = Uplink::open(node.granting.clone(), RelayId::Node(node.name), None);
        Self { node: node.clone(), uplink, fed: None, given: None, survey: watch::Sender::new(0) }
    }

    pub(crate) fn is(&self, node: NodeName) -> bool {
        self.node.name == node
    }

    /// Returns whether the node has answered.
    pub(crate) fn tell(&mut self, upstream: &mut Upstream, message: ToNode) -> bool {
        let mut is_answered = false;
        upstream.names_after(self.node.name, &message).inspect(|it| self.uplink.hear_of_late(it));
        self.uplink.hear(message, |reply| {
            is_answered = true;
            hear(upstream, self.node.name, &self.survey, reply);
        });
        is_answered
    }

    pub(crate) fn ask_for_ranges(&mut self, upstream: &mut Upstream, message: ToFeeder) {
        self.given = None;
        let head = self.node.feed.head();
        if !self.is_feeding(upstream) {
            return;
        }
        match message {
            ToFeeder::Start => upstream.start(boottime(), self.node.name, head),
            // Large ranges cost nothing here, so it is given all of them in any case.
            ToFeeder::Follow { origin, applied, .. } if Some(origin) == self.fed => {
                self.given = Some(applied.position);
                self.give_ranges(upstream);
            }
            ToFeeder::Stop => {}
            ToFeeder::Follow { .. } | ToFeeder::Load => {
                self.fed = None;
                upstream.feed_closed(self.node.name);
            }
        }
    }

    /// As after a pause of this process, in which the node seemed silent.
    pub(crate) fn reconnect(&mut self, upstream: &mut Upstream) {
        upstream.disconnected(self.node.name);
        self.uplink = Uplink::open(self.node.granting.clone(), RelayId::Node(self.node.name), None);
        upstream.connected(boottime(), self.node.name);
    }

    fn give_ranges(&mut self, upstream: &mut Upstream) {
        while let Some(given) = self.given {
            match self.node.feed.next_after(given, PART_BYTES) {
                Ok(None) => break,
                _ if !self.is_feeding(upstream) => break,
                Ok(Some(next)) => {
                    self.given = Some(next.upto);
                    upstream.range(boottime(), self.node.name, next.range);
                }
                Err(Gone) => {
                    self.given = None;
                    upstream.compacted(boottime(), self.node.name);
                }
            }
        }
    }

    /// Whether the node still feeds the same history. If not, the link is as good as a new one.
    fn is_feeding(&mut self, upstream: &mut Upstream) -> bool {
        let fed = self.node.granting.fed_history();
        let before = std::mem::replace(&mut self.fed, fed);
        if before != fed {
            self.given = None;
            before.inspect(|_| upstream.feed_closed(self.node.name));
            fed.inspect(|_| upstream.feed_opened(boottime(), self.node.name));
        }
        fed.is_some() && before == fed
    }
}

fn hear(upstream: &mut Upstream, node: NodeName, survey: &watch::Sender<u64>, message: FromNode) {
    match message {
        // Within the process, a grant keeps its cadence.
        FromNode::Grant(grant) | FromNode::PacedGrant(grant, _) => {
            upstream.grant(boottime(), node, grant);
        }
        FromNode::Records(records) => upstream.records(node, records),
        FromNode::Survey(number) => _ = survey.send_replace(number),
    }
}

/// Connects `relay` to its own node, if it has one.
pub(crate) fn connect(relay: &Arc<Relay>) {
    let Some(node) = &relay.own_node else { return };
    let tapped = Arc::clone(relay);
    node.feed.tap(move || with_own(&tapped, OwnLinks::give_ranges));
    with_own(relay, OwnLinks::reconnect);
    relay.runtimes.leases.spawn(keep_hearing(relay.clone()));
    relay.runtimes.leases.spawn(answer_surveys(relay.clone()));
}

fn with_own<T>(relay: &Relay, event: impl FnOnce(&mut OwnLinks, &mut Upstream) -> T) -> T {
    relay.with_hub(|hub, _| event(hub.own.as_mut().expect("it is in a node"), &mut hub.upstream))
}

/// Passes on what the node says unasked.
async fn keep_hearing(relay: Arc<Relay>) -> Infallible {
    let mut notices = with_own(&relay, |own, _| own.uplink.notices());
    let mut held = Vec::new();
    notices.mark_changed();
    loop {
        let is_news = timeout(FEED_POLL, notices.changed()).await.is_ok();
        with_own(&relay, |own, upstream| {
            own.is_feeding(upstream);
            if !is_news {
                return;
            }
            own.uplink.pass_notices_on(|it| hear(upstream, own.node.name, &own.survey, it));
            // H5: caches carry records to the node's port, where the node takes them.
            let before = std::mem::replace(&mut held, own.node.granting.records());
            let new = held.iter().filter(|it| !before.contains(it));
            new.for_each(|record| upstream.carried(record.clone(), true));
        });
    }
}

async fn answer_surveys(relay: Arc<Relay>) {
    let mut surveys = with_own(&relay, |own, _| own.survey.subscribe());
    while surveys.changed().await.is_ok() {
        let number = *surveys.borrow_and_update();
        let answer = ToNode::Survey(number, relay.caches().await);
        with_own(&relay, |own, upstream| own.tell(upstream, answer));
    }
}

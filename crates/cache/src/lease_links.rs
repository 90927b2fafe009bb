//! A cache's persistent links to every node, which carry leases and founding records.

use std::collections::BTreeMap;
use std::time::Duration;

use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_protocol::{FromGrantor, Incarnation, NodeAddress, NodeName, ToGrantor};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::backoff;

/// A link carries one request at a time, so these queues are almost always empty.
const QUEUE: usize = 8;

/// How long a cache that has left waits for the nodes to acknowledge that. Its leases have nearly
/// run out by then anyway.
const LEAVE_TIMEOUT: Duration = Duration::from_millis(500);

/// What happens on the link to a node.
pub(crate) enum Event {
    Opened,
    Message(FromGrantor),
    Closed,
}

type Events = mpsc::Sender<(NodeName, Event)>;

/// The lease links of one incarnation.
pub(crate) struct LeaseLinks {
    dialer: Dialer,
    links: BTreeMap<NodeName, LinkTask>,
    events: (Events, mpsc::Receiver<(NodeName, Event)>),
}

/// The task that keeps one link open.
struct LinkTask {
    node: NodeAddress,
    outgoing: mpsc::Sender<ToGrantor>,
    task: AbortOnDropHandle<()>,
}

impl LeaseLinks {
    pub(crate) fn new(dialer: Dialer) -> Self {
        Self { dialer, links: BTreeMap::new(), events: mpsc::channel(QUEUE) }
    }

    /// Keeps links to exactly these nodes, and returns the names of those that were dropped.
    pub(crate) fn keep(&mut self, nodes: &[NodeAddress]) -> Vec<NodeName> {
        let unwanted = self.links.extract_if(.., |_, link| !nodes.contains(&link.node));
        let dropped = unwanted.map(|(name, _)| name).collect();
        for node in nodes {
            if !self.links.contains_key(&node.name) {
                self.open(node.clone());
            }
        }
        dropped
    }

    pub(crate) fn address_of(&self, node: NodeName) -> Option<&NodeAddress> {
        self.links.get(&node).map(|link| &link.node)
    }

    pub(crate) fn redial(&mut self, node: NodeName) {
        if let Some(link) = self.links.remove(&node) {
            self.open(link.node);
        }
    }

    /// Sends `message` if it can be done without waiting. The protocol copes with loss.
    pub(crate) fn tell(&self, node: NodeName, message: ToGrantor) {
        self.links.get(&node).and_then(|link| link.outgoing.try_send(message).ok());
    }

    pub(crate) async fn next(&mut self) -> (NodeName, Event) {
        self.events.1.recv().await.expect("a sender is kept beside the receiver")
    }

    /// Waits briefly for each node to hang up, as it does on hearing that the cache has left.
    pub(crate) async fn close(self) {
        drop(self.events);
        let tasks = self.links.into_values().map(|link| link.task);
        timeout(LEAVE_TIMEOUT, futures_util::future::join_all(tasks)).await.ok();
    }

    fn open(&mut self, node: NodeAddress) {
        let (outgoing, queue) = mpsc::channel(QUEUE);
        let reconnect = keep_open(self.dialer.clone(), node.clone(), queue, self.events.0.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(reconnect));
        self.links.insert(node.name, LinkTask { node, outgoing, task });
    }
}

async fn keep_open(
    dialer: Dialer,
    node: NodeAddress,
    mut queue: mpsc::Receiver<ToGrantor>,
    events: Events,
) {
    let mut failures = 0;
    while !events.is_closed() {
        let error = match backoff::dial(&dialer, &node.clone().into(), Purpose::Lease, failures)
            .await
        {
            Ok(link) => {
                events.send((node.name, Event::Opened)).await.ok();
                let Err(error) = carry(link, node.name, &mut queue, &events, &mut failures).await;
                events.send((node.name, Event::Closed)).await.ok();
                error
            }
            Err(error) => error,
        };
        if failures == 0 && !events.is_closed() {
            tracing::warn!(%node, %error, "no leases from this node for now");
        }
        failures = failures.saturating_add(1);
    }
}

async fn carry(
    mut link: Link,
    node: NodeName,
    queue: &mut mpsc::Receiver<ToGrantor>,
    events: &Events,
    failures: &mut u32,
) -> Result<std::convert::Infallible, LinkError> {
    loop {
        tokio::select! {
            Some(message) = queue.recv() => link.send(&message).await?,
            message = link.receive() => {
                events.send((node, Event::Message(message?))).await.ok();
                *failures = 0;
            }
        }
    }
}

/// Tells `node`, over a link of its own, that an earlier incarnation on this server has left.
pub(crate) async fn tell_left(
    dialer: Dialer,
    node: NodeAddress,
    incarnation: Incarnation,
) -> Result<(), LinkError> {
    let mut link = dialer.dial(&node, Purpose::Lease).await?;
    link.send(&ToGrantor::Left(incarnation)).await
}

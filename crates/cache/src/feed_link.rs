//! The link to the feeder: ranges and grants come in, and reports and lease requests go out.

use std::convert::Infallible;
use std::future::pending;

use bytes::{Bytes, BytesMut};
use inforce_link::{Link, LinkError, Receiver, Sender};
use inforce_protocol::{FromFeeder, LeaseRequest, NodeName, NodeReply, Range, RequestId, ToFeeder};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

/// Ranges that may wait for the cache. Beyond these, the feeder waits.
const QUEUE: usize = 4;

/// Several times what the largest requests merge into.
const MAX_DELTA_BYTES: usize = 1 << 30;

/// Room for a long delta is made at once. Growing into it would touch twice the memory, and room
/// that is not used costs nothing.
const LIKELY_DELTA_BYTES: usize = 4 << 20;

/// What comes from the feeder.
pub(crate) enum Event {
    Grants(Vec<NodeReply>),
    Range(Range),
    /// A long range is on its way.
    Part,
    /// Some of a range has come, but not yet a whole part.
    Progress,
    Compacted(NodeName),
}

/// An open link to one node. Dropping it closes the link.
pub(crate) struct FeedLink {
    events: mpsc::Receiver<Event>,
    /// Apart from the ranges, so that leases are renewed while a long one is being applied.
    grants: mpsc::Receiver<Vec<NodeReply>>,
    outbox: watch::Sender<Outbox>,
    _task: AbortOnDropHandle<()>,
}

/// Each report or request outdates the last, so only the latest need be sent.
#[derive(Clone, Copy)]
struct Outbox {
    report: ToFeeder,
    request: Option<LeaseRequest>,
}

impl Outbox {
    /// One message for both. A request that has not been `sent` takes the latest report along.
    fn message(self, sent: &mut RequestId) -> ToFeeder {
        let Some(request) = self.request.filter(|it| std::mem::replace(sent, it.id) != it.id)
        else {
            return self.report;
        };
        match self.report {
            ToFeeder::Applied(applied) => ToFeeder::Renew(LeaseRequest { applied, ..request }),
            _ => ToFeeder::Renew(request),
        }
    }
}

impl FeedLink {
    /// Begins to use a new `link` to `node`, by sending it `first`.
    pub(crate) fn open(mut link: Link, node: NodeName, first: ToFeeder) -> Self {
        let (arrived, events) = mpsc::channel(QUEUE);
        let (granted, grants) = mpsc::channel(QUEUE);
        let (outbox, unsent) = watch::channel(Outbox { report: first, request: None });
        let task = tokio::spawn(async move {
            let Err(error) = async {
                link.send(&first).await?;
                let (sender, link) = link.split();
                let reports = Reports { link: sender, unsent, sent: RequestId::default() };
                carry(reports, Ranges { link, node, arrived, granted }).await
            }
            .await;
            tracing::debug!(%node, %error, "lost the feeder");
        });
        Self { events, grants, outbox, _task: AbortOnDropHandle::new(task) }
    }

    /// The next event, or `None` once the link is lost. Only grants come unless it is `ready` for more.
    pub(crate) async fn next(&mut self, ready: bool) -> Option<Event> {
        tokio::select! {
            biased;
            Some(grants) = self.grants.recv() => Some(Event::Grants(grants)),
            event = self.events.recv(), if ready => event,
            else => pending().await,
        }
    }

    pub(crate) fn report(&self, report: ToFeeder) {
        self.outbox.send_modify(|outbox| match report {
            ToFeeder::Renew(request) => outbox.request = Some(request),
            report => outbox.report = report,
        });
    }
}

/// Decrypting a long range would use up the share of the processor that renewals need, so a spare
/// thread has the link meanwhile: both halves, since they share a lock.
async fn carry(mut reports: Reports, mut ranges: Ranges) -> Result<Infallible, LinkError> {
    loop {
        let first_part = reports.send_during(ranges.receive_short()).await?;
        let spare = spawn_blocking(move || {
            let receiving = reports.send_during(ranges.receive_long(first_part));
            Handle::current().block_on(receiving).map(|()| (reports, ranges))
        });
        (reports, ranges) = spare.await.map_err(|_| LinkError::Closed)??;
    }
}

/// The half of the link that goes to the feeder.
struct Reports {
    link: Sender,
    unsent: watch::Receiver<Outbox>,
    sent: RequestId,
}

impl Reports {
    /// Sends reports until `work` is done, or the cache gives up on the link.
    async fn send_during<T>(
        &mut self,
        work: impl Future<Output = Result<T, LinkError>>,
    ) -> Result<T, LinkError> {
        let sending = async {
            while self.unsent.changed().await.is_ok() {
                let message = self.unsent.borrow_and_update().message(&mut self.sent);
                self.link.send(&message).await?;
            }
            Err(LinkError::Closed)
        };
        tokio::select! {
            ended = sending => ended,
            done = work => done,
        }
    }
}

/// The half of the link that comes from the feeder.
struct Ranges {
    link: Receiver,
    node: NodeName,
    arrived: mpsc::Sender<Event>,
    granted: mpsc::Sender<Vec<NodeReply>>,
}

impl Ranges {
    /// Passes ranges on until a long one begins, and returns its first part.
    async fn receive_short(&mut self) -> Result<Bytes, LinkError> {
        let mut unread = None;
        loop {
            let message =
                if let Some(message) = unread.take() { message } else { self.receive().await? };
            match message {
                FromFeeder::Range(mut range) => {
                    unread = self.join_buffered(&mut range)?;
                    self.pass_on(Event::Range(range)).await?;
                }
                FromFeeder::Part(first) => {
                    return self.pass_on(Event::Part).await.map(|()| first);
                }
                FromFeeder::Grants(grants) => self.pass_on_grants(grants),
                FromFeeder::Compacted => self.pass_on(Event::Compacted(self.node)).await?,
                FromFeeder::Snapshot(_) | FromFeeder::Records(_) => return Err(LinkError::Closed),
            }
        }
    }

    /// Receives the rest of a range that comes in parts, and passes it on.
    async fn receive_long(&mut self, first: Bytes) -> Result<(), LinkError> {
        let mut delta = BytesMut::with_capacity(LIKELY_DELTA_BYTES);
        delta.extend_from_slice(&first);
        loop {
            match self.receive().await? {
                FromFeeder::Part(part) if delta.len() < MAX_DELTA_BYTES => {
                    delta.extend_from_slice(&part);
                    self.arrived.try_send(Event::Part).ok();
                }
                FromFeeder::Range(range) => {
                    delta.extend_from_slice(&range.delta);
                    return self
                        .pass_on(Event::Range(Range { delta: delta.freeze(), ..range }))
                        .await;
                }
                FromFeeder::Grants(grants) => self.pass_on_grants(grants),
                _ => return Err(LinkError::Closed),
            }
        }
    }

    /// The next message. Meanwhile the cache is told that it is on its way.
    async fn receive(&mut self) -> Result<FromFeeder, LinkError> {
        loop {
            if let Some(message) = self.link.receive_or_progress().await? {
                return Ok(message);
            }
            // One is news enough, and more would crowd out the parts.
            if self.arrived.capacity() == QUEUE {
                self.arrived.try_send(Event::Progress).ok();
            }
        }
    }

    /// Joins to `range` those that have already arrived behind it. Returns the message that ended the run.
    fn join_buffered(&mut self, range: &mut Range) -> Result<Option<FromFeeder>, LinkError> {
        loop {
            match self.link.receive_buffered()? {
                Some(FromFeeder::Range(next)) if range.join(&next) => {}
                Some(FromFeeder::Grants(grants)) => self.pass_on_grants(grants),
                other => return Ok(other),
            }
        }
    }

    /// Grants pile up only while the cache is paused, and then the later ones are empty anyway.
    fn pass_on_grants(&self, grants: Vec<NodeReply>) {
        self.granted.try_send(grants).ok();
    }

    async fn pass_on(&self, event: Event) -> Result<(), LinkError> {
        self.arrived.send(event).await.map_err(|_| LinkError::Closed)
    }
}

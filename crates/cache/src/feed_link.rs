//! The link to the feeder: ranges come in, and reports go out.

use std::convert::Infallible;

use bytes::{Bytes, BytesMut};
use inforce_link::{Dialer, LinkError, Purpose, Receiver, Sender};
use inforce_protocol::{FromFeeder, NodeAddress, NodeName, Range, ToFeeder};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::backoff;

/// Ranges that may wait for the cache. Beyond these, the feeder waits.
const QUEUE: usize = 4;

/// Several times what the largest requests merge into.
const MAX_DELTA_BYTES: usize = 1 << 30;

/// Room for a long delta is made at once. Growing into it would touch twice the memory, and room
/// that is not used costs nothing.
const LIKELY_DELTA_BYTES: usize = 4 << 20;

/// What comes from the feeder.
pub(crate) enum Event {
    Range(Range),
    /// A long range is on its way.
    Part,
    Compacted(NodeName),
}

/// One attempt to follow one node. Dropping it closes the link.
pub(crate) struct FeedLink {
    events: mpsc::Receiver<Event>,
    /// Each report outdates the last, so only the latest need be sent.
    report: watch::Sender<ToFeeder>,
    _task: AbortOnDropHandle<()>,
}

impl FeedLink {
    /// Dials `node` and sends it `first`. `failures` counts the feeders that failed just before.
    pub(crate) fn open(dialer: Dialer, node: NodeAddress, first: ToFeeder, failures: u32) -> Self {
        let (arrived, events) = mpsc::channel(QUEUE);
        let (report, reports) = watch::channel(first);
        let task = tokio::spawn(async move {
            let Err(error) = async {
                let mut link = backoff::dial(&dialer, &node, Purpose::Feed, failures).await?;
                link.send(&first).await?;
                let (sender, link) = link.split();
                carry(Reports { link: sender, reports }, Ranges { link, node: node.name, arrived })
                    .await
            }
            .await;
            tracing::debug!(%node, %error, "lost the feeder");
        });
        Self { events, report, _task: AbortOnDropHandle::new(task) }
    }

    /// The next event, or `None` once the link is lost.
    pub(crate) async fn next(&mut self) -> Option<Event> {
        self.events.recv().await
    }

    pub(crate) fn report(&self, report: ToFeeder) {
        self.report.send_replace(report);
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
    reports: watch::Receiver<ToFeeder>,
}

impl Reports {
    /// Sends reports until `work` is done, or the cache gives up on the link.
    async fn send_during<T>(
        &mut self,
        work: impl Future<Output = Result<T, LinkError>>,
    ) -> Result<T, LinkError> {
        let sending = async {
            while self.reports.changed().await.is_ok() {
                let report = *self.reports.borrow_and_update();
                self.link.send(&report).await?;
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
}

impl Ranges {
    /// Passes ranges on until a long one begins, and returns its first part.
    async fn receive_short(&mut self) -> Result<Bytes, LinkError> {
        let mut unread = None;
        loop {
            let message = if let Some(message) = unread.take() {
                message
            } else {
                self.link.receive().await?
            };
            match message {
                FromFeeder::Range(mut range) => {
                    unread = join_buffered(&mut range, &mut self.link)?;
                    self.pass_on(Event::Range(range)).await?;
                }
                FromFeeder::Part(first) => {
                    return self.pass_on(Event::Part).await.map(|()| first);
                }
                FromFeeder::Compacted => self.pass_on(Event::Compacted(self.node)).await?,
                FromFeeder::Snapshot(_) => return Err(LinkError::Closed),
            }
        }
    }

    /// Receives the rest of a range that comes in parts, and passes it on.
    async fn receive_long(&mut self, first: Bytes) -> Result<(), LinkError> {
        let mut delta = BytesMut::with_capacity(LIKELY_DELTA_BYTES);
        delta.extend_from_slice(&first);
        loop {
            match self.link.receive().await? {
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
                _ => return Err(LinkError::Closed),
            }
        }
    }

    async fn pass_on(&self, event: Event) -> Result<(), LinkError> {
        self.arrived.send(event).await.map_err(|_| LinkError::Closed)
    }
}

/// Joins to `range` those that have already arrived behind it. Returns the message that ended the run.
fn join_buffered(range: &mut Range, link: &mut Receiver) -> Result<Option<FromFeeder>, LinkError> {
    loop {
        match link.receive_buffered()? {
            Some(FromFeeder::Range(next)) if range.join(&next) => {}
            other => return Ok(other),
        }
    }
}

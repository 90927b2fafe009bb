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
    Stirred,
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
                let (sender, receiver) = link.split();
                tokio::select! {
                    ended = send_reports(sender, reports) => ended,
                    ended = receive_ranges(receiver, node.name, arrived) => ended,
                }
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

async fn send_reports(
    mut link: Sender,
    mut reports: watch::Receiver<ToFeeder>,
) -> Result<Infallible, LinkError> {
    while reports.changed().await.is_ok() {
        let report = *reports.borrow_and_update();
        link.send(&report).await?;
    }
    Err(LinkError::Closed)
}

async fn receive_ranges(
    mut link: Receiver,
    node: NodeName,
    events: mpsc::Sender<Event>,
) -> Result<Infallible, LinkError> {
    let mut unread = None;
    loop {
        let message =
            if let Some(message) = unread.take() { message } else { link.receive().await? };
        let event = match message {
            FromFeeder::Range(mut range) => {
                unread = join_buffered(&mut range, &mut link)?;
                Event::Range(range)
            }
            FromFeeder::Part(first) => {
                // Decrypting megabytes would use up the share of the processor that renewals need.
                let range;
                let receiving = receive_long_range(link, first, events.clone());
                let spare = spawn_blocking(|| Handle::current().block_on(receiving));
                (link, range) = spare.await.map_err(|_| LinkError::Closed)??;
                Event::Range(range)
            }
            FromFeeder::Compacted => Event::Compacted(node),
            FromFeeder::Snapshot(_) => return Err(LinkError::Closed),
        };
        events.send(event).await.map_err(|_| LinkError::Closed)?;
    }
}

/// Receives the rest of a range that comes in parts, unless the cache gives up on the link first.
async fn receive_long_range(
    mut link: Receiver,
    first: Bytes,
    events: mpsc::Sender<Event>,
) -> Result<(Receiver, Range), LinkError> {
    let mut delta = BytesMut::with_capacity(LIKELY_DELTA_BYTES);
    delta.extend_from_slice(&first);
    while delta.len() < MAX_DELTA_BYTES {
        events.try_send(Event::Stirred).ok();
        let message = tokio::select! {
            message = link.receive() => message?,
            () = events.closed() => break,
        };
        match message {
            FromFeeder::Part(part) => delta.extend_from_slice(&part),
            FromFeeder::Range(mut range) => {
                delta.extend_from_slice(&range.delta);
                range.delta = delta.freeze();
                return Ok((link, range));
            }
            _ => break,
        }
    }
    Err(LinkError::Closed)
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

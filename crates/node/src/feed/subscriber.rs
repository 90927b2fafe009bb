//! One cache's feed link: ranges go out from its own position on, and reports come back.

use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use inforce_link::{Frame, Link, LinkError, Receiver, Sender};
use inforce_protocol::node::Window;
use inforce_protocol::{FromFeeder, Incarnation, Mark, Position, Report, ToFeeder};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::pacing::Stopwatch;
use super::{EncodedRange, Feed};
use crate::leases::Leases;

/// A cache that is catching up gets this many ranges in one write.
const RANGES_A_WRITE: usize = 256;

/// A cache that takes nothing for this long asks again if it ever wakes.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

/// A cache reports once for a range at most, and may still be applying what another feeder sent.
const SPARE_REPORTS: isize = 16;

/// Feeds the cache that has `applied` this much, until the link ends.
pub(crate) async fn serve_subscriber(
    feed: &Feed,
    leases: &Leases,
    incarnation: Incarnation,
    applied: Mark,
    link: Link,
) -> Result<(), LinkError> {
    leases.report(Report::Applied(incarnation, applied));
    let subscriber = Subscriber {
        feed,
        leases,
        incarnation,
        stopwatch: Mutex::default(),
        reports_due: SPARE_REPORTS.into(),
    };
    let (sender, receiver) = link.split();
    tokio::select! {
        ended = subscriber.send_ranges(applied.position, sender) => ended,
        ended = subscriber.hear_reports(receiver) => ended,
    }
}

struct Subscriber<'a> {
    feed: &'a Feed,
    leases: &'a Leases,
    incarnation: Incarnation,
    stopwatch: Mutex<Stopwatch>,
    reports_due: AtomicIsize,
}

impl Subscriber<'_> {
    async fn send_ranges(&self, mut sent: Position, mut link: Sender) -> Result<(), LinkError> {
        let mut window = self.feed.window.subscribe();
        let mut frames = Vec::new();
        loop {
            let next = next_frames(&window.borrow_and_update(), sent, &mut frames);
            match next {
                Next::Compacted => return link.send(&FromFeeder::Compacted).await,
                Next::Nothing => window.changed().await.map_err(|_| LinkError::Closed)?,
                Next::Frames { upto, cut_at } => {
                    self.reports_due.fetch_add(frames.len() as isize, Relaxed);
                    self.stopwatch.lock().start(upto, cut_at);
                    timeout(SEND_TIMEOUT, link.send_frames(&frames))
                        .await
                        .map_err(|_| LinkError::TimedOut)??;
                    sent = upto;
                }
            }
        }
    }

    async fn hear_reports(&self, mut link: Receiver) -> Result<(), LinkError> {
        while let ToFeeder::Applied(mark) = link.receive().await?
            && self.reports_due.fetch_sub(1, Relaxed) > 0
        {
            self.leases.report(Report::Applied(self.incarnation, mark));
            if let Some(queued) = self.stopwatch.lock().stop(mark.position, Instant::now()) {
                self.feed.pacing.observe(queued, self.feed.subscribers());
            }
        }
        Ok(())
    }
}

/// What the window has for a subscriber.
enum Next {
    Compacted,
    Nothing,
    Frames { upto: Position, cut_at: Instant },
}

/// Replaces `frames` with those that follow `sent`.
fn next_frames(window: &Window<EncodedRange>, sent: Position, frames: &mut Vec<Frame>) -> Next {
    frames.clear();
    let Some(ranges) = window.after(sent) else { return Next::Compacted };
    ranges.take(RANGES_A_WRITE).fold(Next::Nothing, |_, (upto, cut)| {
        frames.extend_from_slice(&cut.frames);
        Next::Frames { upto, cut_at: cut.at }
    })
}

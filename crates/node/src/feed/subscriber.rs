//! One cache's feed link: ranges and grants go out, and reports and lease requests come back.

use std::pin::pin;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use inforce_link::{Frame, Link, LinkError, Receiver, Sender};
use inforce_protocol::node::Window;
use inforce_protocol::{FromFeeder, Incarnation, Mark, Position, Report, ToFeeder};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

use super::pacing::Stopwatch;
use super::{EncodedRange, Feed};
use crate::incarnations::Allowance;
use crate::leases::{Leases, RelayHandle};

/// A cache that is catching up gets this many ranges in one write.
const RANGES_A_WRITE: usize = 256;

/// A cache that takes nothing for this long asks again if it ever wakes.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

/// A cache reports once for a frame at most, and may still be applying what another feeder sent.
const SPARE_REPORTS: isize = 16;

/// The cache at the far end of one feed link.
pub(crate) struct Subscriber<'a> {
    feed: &'a Feed,
    leases: &'a Leases,
    allowance: &'a Allowance,
    opened: Instant,
    seat: OnceLock<(OwnedSemaphorePermit, Arc<()>)>,
    incarnation: Incarnation,
    /// None for a cache with a fixed lease.
    relay: Option<RelayHandle<'a>>,
    stopwatch: Mutex<Stopwatch>,
    reports_due: AtomicIsize,
}

impl<'a> Subscriber<'a> {
    pub(crate) fn new(
        feed: &'a Feed,
        leases: &'a Leases,
        allowance: &'a Allowance,
        incarnation: Incarnation,
        relay: Option<RelayHandle<'a>>,
    ) -> Self {
        let (stopwatch, reports_due) = (Mutex::default(), SPARE_REPORTS.into());
        let (opened, seat) = (Instant::now(), OnceLock::new());
        Self { feed, leases, allowance, opened, seat, incarnation, relay, stopwatch, reports_due }
    }

    /// Feeds the cache, which has `applied` this much, until the link ends.
    pub(crate) async fn serve(self, applied: Mark, link: Link) -> Result<(), LinkError> {
        self.leases.report(Report::Applied(self.incarnation, applied));
        let (sender, receiver) = link.split();
        tokio::select! {
            ended = self.send(applied.position, sender) => ended,
            ended = self.hear_reports(receiver) => ended,
        }
    }

    async fn send(&self, mut sent: Position, mut link: Sender) -> Result<(), LinkError> {
        let mut window = self.feed.window.subscribe();
        let mut heartbeat = pin!(sleep(Duration::ZERO));
        let (mut frames, mut was_in_burst) = (Vec::new(), false);
        loop {
            self.leases.yield_to_rescues().await;
            let taken = self.take_ranges(&window.borrow_and_update(), &mut sent, &mut frames);
            match taken {
                None => return link.send(&FromFeeder::Compacted).await,
                Some(Duration::ZERO) => {}
                Some(wait) => sleep(wait).await,
            }
            if let Some(relay) = &self.relay {
                let load = self.feed.load();
                if !std::mem::replace(&mut was_in_burst, load.burst) && load.burst {
                    relay.repeat(load);
                }
                if let Some(grants) = relay.deliver(load, !frames.is_empty()) {
                    frames.insert(0, Frame::encode(&FromFeeder::Grants(grants)));
                }
                heartbeat.as_mut().reset((Instant::now() + relay.until_heartbeat(load)).into());
            }
            if frames.is_empty() {
                tokio::select! {
                    changed = window.changed() => changed.map_err(|_| LinkError::Closed)?,
                    () = &mut heartbeat, if self.relay.is_some() => {}
                }
            } else {
                self.reports_due.fetch_add(frames.len() as isize, Relaxed);
                let sending = timeout(SEND_TIMEOUT, link.send_frames(&frames));
                sending.await.map_err(|_| LinkError::TimedOut)??;
                frames.clear();
            }
        }
    }

    /// Adds to `frames` the ranges that follow `sent`, unless some of those are gone. Returns how long
    /// they must wait for the server's allowance.
    fn take_ranges(
        &self,
        window: &Window<EncodedRange>,
        sent: &mut Position,
        frames: &mut Vec<Frame>,
    ) -> Option<Duration> {
        let mut past = 0;
        let taken = window.after(*sent)?.take(RANGES_A_WRITE).inspect(|(_, it)| {
            frames.extend_from_slice(&it.frames);
            past += if it.at < self.opened { it.bytes() } else { 0 };
        });
        if let Some((upto, last)) = taken.last() {
            self.stopwatch.lock().start(upto, last.at);
            *sent = upto;
        }
        Some(match past {
            0 => Duration::ZERO,
            bytes => self.allowance.book_past_ranges(Instant::now(), bytes),
        })
    }

    /// Whether this link counts when ranges are paced. It takes a seat as soon as one is free.
    fn is_seated(&self) -> bool {
        self.seat.get().is_some()
            || self
                .allowance
                .take_seat()
                .is_some_and(|seat| self.seat.set((seat, Arc::clone(&self.feed.seated))).is_ok())
    }

    async fn hear_reports(&self, mut link: Receiver) -> Result<(), LinkError> {
        while self.reports_due.fetch_sub(1, Relaxed) > 0 {
            let (mark, relayed) = match (link.receive().await?, &self.relay) {
                (ToFeeder::Applied(mark), _) => (mark, false),
                (ToFeeder::Renew(it), Some(relay)) => {
                    (it.applied, relay.request(it, self.feed.load()))
                }
                _ => break,
            };
            if !relayed {
                self.leases.report(Report::Applied(self.incarnation, mark));
            }
            if self.is_seated()
                && let Some(queued) = self.stopwatch.lock().stop(mark.position, Instant::now())
            {
                self.feed.pacing.observe(queued, self.feed.subscribers());
            }
        }
        Ok(())
    }
}

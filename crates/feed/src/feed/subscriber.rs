//! One cache's feed link: ranges and grants go out, and reports and lease requests come back.

use std::convert::Infallible;
use std::future::pending;
use std::sync::OnceLock;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use inforce_link::{Frame, Link, LinkError, Receiver, Sender};
use inforce_protocol::policy::{Backlog, Flow, Step};
use inforce_protocol::{FromFeeder, Incarnation, Mark, Moment, Position, Report, ToFeeder};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::sleep;

use super::pieces::{self, Meter};
use super::{BURST_BYTES, Feed};
use crate::clock;
use crate::granting::Granting;
use crate::incarnations::Allowance;
use crate::relayed::RelayHandle;

/// A cache that is catching up gets this many ranges in one delivery.
const RANGES_A_WRITE: usize = 256;

/// A cache reports once for a frame at most, and may still be applying what another feeder sent.
const SPARE_REPORTS: isize = 16;

/// A cache that is behind reports once for many frames. One that saved its reports up for hours
/// could otherwise send millions at once, and each goes to every node.
const MOST_REPORTS_DUE: isize = 1_024;

/// The cache at the far end of one feed link.
pub(crate) struct Subscriber<'a> {
    feed: &'a Feed,
    granting: &'a Granting,
    allowance: &'a Allowance,
    opened: Instant,
    seat: OnceLock<OwnedSemaphorePermit>,
    incarnation: Incarnation,
    /// None for a cache with a fixed lease.
    relay: Option<RelayHandle<'a>>,
    flow: Mutex<Flow>,
    /// An overdue report has come.
    unblocked: Notify,
    reports_due: AtomicIsize,
}

impl<'a> Subscriber<'a> {
    pub(crate) fn new(
        feed: &'a Feed,
        granting: &'a Granting,
        allowance: &'a Allowance,
        incarnation: Incarnation,
        relay: Option<RelayHandle<'a>>,
    ) -> Self {
        Self {
            feed,
            granting,
            allowance,
            opened: Instant::now(),
            seat: OnceLock::new(),
            incarnation,
            relay,
            flow: Mutex::default(),
            unblocked: Notify::new(),
            reports_due: SPARE_REPORTS.into(),
        }
    }

    /// Feeds the cache, which has `applied` this much, until the link ends.
    pub(crate) async fn serve(self, applied: Mark, link: Link) -> Result<(), LinkError> {
        self.granting.report(Report::Applied(self.incarnation, applied));
        let (sender, receiver) = link.split();
        tokio::select! {
            biased;
            ended = self.hear_reports(receiver) => ended,
            never = self.prepare_for_bursts() => match never {},
            ended = self.send(applied.position, sender) => ended,
        }
    }

    async fn send(&self, mut sent: Position, mut link: Sender) -> Result<(), LinkError> {
        let mut window = self.feed.window.subscribe();
        let mut frames = Vec::new();
        let mut meter = Meter::new(self.allowance);
        loop {
            let backlog = window.borrow_and_update().backlog(sent, BURST_BYTES);
            match self.next_step(backlog) {
                Step::Wait(until) => {
                    tokio::select! {
                        _ = window.changed(), if backlog.is_none() => {}
                        () = self.unblocked.notified() => {}
                        () = sleep_until(until) => {}
                    }
                }
                Step::Heartbeat => self.deliver(&mut frames, 0, &mut link, &mut meter).await?,
                Step::Ranges => {
                    // The window may be replaced meanwhile, by one that ends earlier.
                    while backlog.is_some_and(|it| sent < it.upto) && sent < window.borrow().end() {
                        let Some(past) = self.take_ranges(&mut sent, &mut frames) else {
                            return link.send(&FromFeeder::Compacted).await;
                        };
                        self.deliver(&mut frames, past, &mut link, &mut meter).await?;
                    }
                }
            }
        }
    }

    fn next_step(&self, backlog: Option<Backlog>) -> Step {
        let heartbeat = self.relay.as_ref().map(RelayHandle::next_heartbeat);
        self.take_seat();
        self.flow.lock().poll(clock::now(), &mut self.feed.pacer.lock(), backlog, heartbeat)
    }

    /// Sends the grants that are due, and then `frames`, which are charged as `past` bytes.
    async fn deliver(
        &self,
        frames: &mut Vec<Frame>,
        past: usize,
        link: &mut Sender,
        meter: &mut Meter<'_>,
    ) -> Result<(), LinkError> {
        if let Some(relay) = &self.relay
            && let Some(grants) = relay.deliver(self.feed.load(), !frames.is_empty())
        {
            frames.insert(0, Frame::encode(&FromFeeder::Grants(grants)));
        }
        self.reports_due.fetch_add(frames.len() as isize, Relaxed);
        self.reports_due.fetch_min(MOST_REPORTS_DUE, Relaxed);
        pieces::send(link, frames, past, meter).await?;
        frames.clear();
        Ok(())
    }

    /// Adds to `frames` the ranges that follow `sent`, unless some of those are gone. Returns how many
    /// of their bytes are older than the link.
    fn take_ranges(&self, sent: &mut Position, frames: &mut Vec<Frame>) -> Option<usize> {
        let mut past = 0;
        for (upto, range) in self.feed.window.borrow().after(*sent)?.take(RANGES_A_WRITE) {
            frames.extend_from_slice(&range.frames);
            past += if range.at < self.opened { range.bytes() } else { 0 };
            *sent = upto;
        }
        Some(past)
    }

    /// Joins the pacer as soon as one of the server's seats is free.
    /// Without seats, one server with many links could slow every other's feed.
    fn take_seat(&self) {
        if self.seat.get().is_none()
            && let Some(seat) = self.allowance.take_seat()
        {
            self.seat.get_or_init(|| seat);
            self.flow.lock().join(&mut self.feed.pacer.lock());
        }
    }

    /// Obtains a long lease whenever a burst is announced, to be delivered ahead of it.
    async fn prepare_for_bursts(&self) -> Infallible {
        let mut bursts = self.feed.burst_upto.subscribe();
        while let Some(relay) = &self.relay
            && bursts.changed().await.is_ok()
        {
            relay.repeat(self.feed.load());
        }
        pending().await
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
                self.granting.report(Report::Applied(self.incarnation, mark));
            }
            if self.flow.lock().report(clock::now(), &mut self.feed.pacer.lock(), mark.position) {
                self.unblocked.notify_one();
            }
        }
        Ok(())
    }
}

impl Drop for Subscriber<'_> {
    fn drop(&mut self) {
        self.flow.get_mut().leave(&mut self.feed.pacer.lock());
    }
}

async fn sleep_until(moment: Option<Moment>) {
    match moment {
        Some(moment) => sleep(moment.since(clock::now())).await,
        None => pending().await,
    }
}

//! When a feeder may send on one feed link: in its turn, and unless the cache's report is overdue.
//!
//! Waiting for reports is what bounds the queue when a node or its network is overloaded. Later
//! ranges then go together, in one message.

use std::time::Duration;

use super::pacer::{LONGEST_ROUND, Pacer};
use crate::{Moment, Position};

/// A link that found no room for a bulk transfer books another turn after this long.
const RETRY: Duration = Duration::from_millis(2);

/// What a feed link should do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send the ranges that the cache lacks, and any grants that are due.
    Ranges,
    /// Send only the grants.
    Heartbeat,
    /// Ask again at this time, if there is one, or once a range or an overdue report has come.
    Wait(Option<Moment>),
}

/// The ranges that a subscriber has yet to be sent.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// The end of the last.
    pub upto: Position,
    /// Whether their bytes cost far more than a turn.
    pub is_bulk: bool,
}

/// Flow control for one subscriber.
#[derive(Debug, Default)]
pub struct Flow {
    has_joined: bool,
    turn: Option<Moment>,
    sent_at: Moment,
    /// When the bulk transfer began that is yet to be reported.
    transfer: Option<Moment>,
    reported: Position,
    /// The end of the oldest ranges that are unreported, and when they were due to be sent.
    timing: Option<(Position, Moment)>,
    /// The quickest report, which is taken to be the network's part of every report.
    quickest: Option<Duration>,
}

impl Flow {
    /// Counts the link among the pacer's subscribers. Until then it waits as they do, but delays none.
    pub fn join(&mut self, pacer: &mut Pacer) {
        pacer.subscribers += u32::from(!std::mem::replace(&mut self.has_joined, true));
    }

    /// The link has ended.
    pub fn leave(&mut self, pacer: &mut Pacer) {
        pacer.subscribers -= u32::from(std::mem::take(&mut self.has_joined));
    }

    /// The next step of a link that may have a `backlog`, or a `heartbeat` to send.
    pub fn poll(
        &mut self,
        now: Moment,
        pacer: &mut Pacer,
        backlog: Option<Backlog>,
        heartbeat: Option<Moment>,
    ) -> Step {
        let is_heartbeat_due = heartbeat.is_some_and(|due| due <= now);
        if backlog.is_none() && !is_heartbeat_due {
            return Step::Wait(heartbeat);
        }
        let hold_until = |retry: Moment| {
            let wake = heartbeat.map_or(retry, |due| due.min(retry));
            if is_heartbeat_due { Step::Heartbeat } else { Step::Wait(Some(wake)) }
        };
        let book = || if self.has_joined { pacer.book(now) } else { pacer.next_turn(now) };
        // The turns that stuck subscribers leave unused are no sign of room for more messages.
        let turn = (*self.turn.get_or_insert_with(book)).max(self.sent_at + pacer.round() * 3 / 4);
        if now < turn {
            return Step::Wait(Some(turn));
        }
        let Some(Backlog { upto, is_bulk }) = backlog else {
            self.turn = None;
            return Step::Heartbeat;
        };
        // Even a cache that seems stuck is sent something now and then, or it would leave the feed.
        let retry = self.sent_at + LONGEST_ROUND;
        if now < retry && self.is_overdue(now, pacer) {
            // It keeps its turn, so that a hiccup does not cost it another round.
            self.turn = Some(now);
            return hold_until(retry);
        }
        self.turn = None;
        // Without heartbeats, a cache that had to wait would take the feed to be broken.
        if is_bulk && heartbeat.is_some() && self.has_joined {
            self.transfer = pacer.begin_transfer(now);
            if self.transfer.is_none() {
                return hold_until(now + RETRY);
            }
        }
        self.sent_at = now;
        if upto > self.reported {
            self.timing.get_or_insert((upto, turn));
        }
        Step::Ranges
    }

    /// The cache reports that it has `applied` this much. Returns whether to poll again now.
    pub fn report(&mut self, now: Moment, pacer: &mut Pacer, applied: Position) -> bool {
        self.reported = self.reported.max(applied);
        let Some((_, due)) = self.timing.take_if(|(upto, _)| *upto <= applied) else {
            return false;
        };
        let took = now.since(due);
        // Neither a bulk transfer nor a link's first report says anything about queueing.
        if let Some(began) = self.transfer.take() {
            pacer.end_transfer(began);
        } else if let Some(quickest) = self.quickest.filter(|_| self.has_joined) {
            pacer.observe(now, took.saturating_sub(quickest));
        }
        self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
        self.turn = self.turn.map(|turn| turn.max(now));
        self.turn == Some(now)
    }

    fn is_overdue(&self, now: Moment, pacer: &Pacer) -> bool {
        let expected = self.quickest.unwrap_or_default() + pacer.round() / 2;
        self.timing.is_some_and(|(_, due)| now.since(due) > expected)
    }
}

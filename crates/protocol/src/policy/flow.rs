//! When a relay may send ranges to one cache: unless the cache's report is overdue.
//!
//! Waiting for reports is what bounds the queue when a relay or its network is overloaded. Later
//! ranges then go together, in one message.

use std::time::Duration;

use super::beat::Beat;
use super::pacer::{LONGEST_ROUND, Pacer};
use crate::{Moment, Position};

/// What a turn's report says about queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sending {
    /// The turn waited for the pacer, so a late report means that the pace is too quick.
    Paced,
    /// Every follower was sent its ranges at once, and a short queue is no surprise.
    Free,
    /// The bytes cost far more than the turn.
    Bulk,
}

/// Flow control for one follower.
#[derive(Clone, Debug, Default)]
pub(crate) struct Flow {
    sent_at: Moment,
    /// The place in the timetable of its last turn with ranges.
    pub(crate) fed_at: Moment,
    /// The end of the oldest ranges that are unreported, and when and how they were sent.
    timing: Option<(Position, Moment, Sending)>,
    /// The quickest report, which is taken to be the network's part of every report.
    quickest: Option<Duration>,
    /// What the cache has said of its distance, which serves until then.
    pub(crate) distance: Duration,
}

impl Flow {
    /// When more ranges may go, which is once in a beat. Even a cache that seems stuck is sent some now
    /// and then, since the last may have been lost.
    pub(crate) fn free_at(&self, now: Moment, round: Duration, beat: Beat) -> Moment {
        let expected = self.quickest.unwrap_or(self.distance) + round / 2;
        let is_overdue = self.timing.is_some_and(|(_, sent, _)| now.since(sent) > expected);
        if is_overdue { self.sent_at + LONGEST_ROUND } else { beat.next(self.fed_at) }
    }

    /// The ranges up to `upto` are going out.
    pub(crate) fn send(&mut self, now: Moment, upto: Position, sending: Sending) {
        self.sent_at = now;
        self.timing.get_or_insert((upto, now, sending));
    }

    /// The cache reports that it has `applied` this much.
    pub(crate) fn report(&mut self, now: Moment, pacer: &mut Pacer, applied: Position) {
        let Some((_, sent, sending)) = self.timing.take_if(|(upto, ..)| *upto <= applied) else {
            return;
        };
        let took = now.since(sent);
        let quickest = self.quickest.map_or(took, |quickest| quickest.min(took));
        self.quickest = Some(quickest);
        match sending {
            Sending::Paced => pacer.observe(now, took - quickest),
            Sending::Free => pacer.observe(now, Duration::ZERO),
            Sending::Bulk => {}
        }
    }
}

/// Times a link's oldest turn that is unanswered. It outlasts the subscription, since the caches
/// that wait longest are those that move away.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stopwatch(Option<(Moment, Position)>);

impl Stopwatch {
    /// A turn is going out that brings the cache to `upto`, and would be answered at `expected` if
    /// nothing queued. Even turns without ranges can fill a fleet's machines.
    pub(crate) fn start(&mut self, expected: Moment, upto: Position) {
        self.0.get_or_insert((expected, upto));
    }

    /// A request that reports less as `applied` has crossed the turn, and is no answer to it.
    pub(crate) fn report(&mut self, now: Moment, pacer: &mut Pacer, applied: Position) {
        if let Some((expected, _)) = self.0.take_if(|(_, upto)| *upto <= applied) {
            pacer.note_delay(now, now.since(expected));
        }
    }
}

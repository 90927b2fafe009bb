//! What a cache and a relay do alike as holders: name their requests, and count what the replies bring
//! from when those were sent (C2, C8, C10).

use std::collections::VecDeque;
use std::time::Duration;

use crate::{
    GRACE_PERIOD, Lease, LogPrefix, MAX_LEASE, Moment, RequestId, Roster, Round, WallTime,
};

/// A reply to a round before these is too late to be of use.
const ROUNDS_REMEMBERED: usize = 256;

/// A lease whose floor has not been applied this long after its request is given up on.
const KEPT_UNUSABLE: Duration = MAX_LEASE.saturating_add(GRACE_PERIOD);

/// Beyond this many such leases, each new one takes the place of the last.
const MOST_UNUSABLE: usize = 64;

/// C8: a clock that is early by this much leaves an expiry a quarter of the grace period to arrive.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(750);

/// A wall clock is rounded down to a millisecond three times on each level of the tree.
const ROUNDING_MS: u64 = 3;

/// C8: the latest that a wall clock may be which a grantor has reported as `unix_ms` at `moment`.
pub(crate) fn wall_clock_at(unix_ms: u64, moment: Moment) -> WallTime {
    WallTime::showing(unix_ms, moment).ahead_by(ROUNDING_MS)
}

/// One incarnation's requests. Each carries the time of its sending, so only the rounds need remembering.
#[derive(Clone, Debug, Default)]
pub(crate) struct Requests {
    last: RequestId,
    /// The rounds before the present one, oldest first.
    earlier: VecDeque<Round>,
    /// The first request whose replies still count.
    first: u64,
}

impl Requests {
    pub(crate) fn round(&self) -> Round {
        self.last.round
    }

    /// Requests carry `round` from now on.
    pub(crate) fn begin(&mut self, round: Round) {
        assert!(round.number > self.last.round.number, "C10: a round begins once");
        if self.earlier.len() == ROUNDS_REMEMBERED {
            self.earlier.pop_front();
        }
        self.earlier.push_back(std::mem::replace(&mut self.last.round, round));
    }

    /// Names a request that is about to be sent. `now` precedes the sending.
    pub(crate) fn next(&mut self, now: Moment) -> RequestId {
        self.last.number = now.0.max(self.last.number + 1);
        self.last
    }

    /// When the last request was sent. Every later one counts as sent after this.
    pub(crate) fn last_sent(&self) -> Moment {
        Moment(self.last.number)
    }

    /// No reply to a request that has been made so far counts any longer.
    pub(crate) fn disown(&mut self) {
        self.first = self.last.number + 1;
    }

    /// When request `id` was sent, unless this run of the machine cannot have sent it.
    pub(crate) fn sent_at(&self, id: RequestId) -> Option<Moment> {
        let is_own =
            id.round == self.last.round || self.earlier.iter().rev().any(|it| *it == id.round);
        (is_own && (self.first..=self.last.number).contains(&id.number))
            .then_some(Moment(id.number))
    }
}

/// A lease as its holder counts it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Held {
    pub(crate) lease: Lease,
    pub(crate) sent: Moment,
    pub(crate) round: u64,
}

/// The leases whose floors had not been applied when their holder last looked.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unusable(Vec<Held>);

impl Unusable {
    pub(crate) fn add(&mut self, now: Moment, held: Held) {
        self.0.retain(|it| now < it.sent + KEPT_UNUSABLE);
        self.0.truncate(MOST_UNUSABLE - 1);
        self.0.push(held);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// C3: takes out those whose floors `history` contains.
    pub(crate) fn take_usable<'a>(
        &'a mut self,
        history: &'a LogPrefix,
    ) -> impl Iterator<Item = Held> + 'a {
        self.0.extract_if(.., |held| history.contains(held.lease.floor))
    }
}

/// C8: the latest that a grantor's wall clock may show.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct GrantorsClock {
    pub(crate) time: WallTime,
    /// The request whose reply brought it.
    request: RequestId,
}

impl GrantorsClock {
    /// The clock that a majority of `roster` has reached.
    pub(crate) fn median(roster: &Roster, of: impl Fn(&crate::NodeName) -> Self) -> Self {
        Self {
            time: roster.reached_by_majority(|node| of(node).time),
            request: roster.reached_by_majority(|node| of(node).request),
        }
    }

    /// Takes the place of this one, unless it was read before.
    pub(crate) fn follow(&mut self, other: Self) {
        if other.request >= self.request {
            *self = other;
        }
    }

    /// The grantor's clock showed `unix_ms` after request `id` was sent, and before `by`.
    ///
    /// Counting from the sending is never late. After a slow round trip it could be early by more than a
    /// check waits, and the last reading serves, as far as this one allows. Otherwise it would drift for
    /// as long as the link is slow. But unless the holder's own clock `is_steady`, the last reading may be
    /// late by a pause.
    pub(crate) fn read(&mut self, id: RequestId, by: Moment, unix_ms: u64, is_steady: bool) {
        // A reply from before a pause may arrive last, and would set the clock back by the pause.
        if id < self.request {
            return;
        }
        self.request = id;
        let sent = Moment(id.number);
        let read_at = |moment| wall_clock_at(unix_ms, moment);
        let has_reading = is_steady && self.time != WallTime::default();
        self.time = if by <= sent + SLOW_ROUND_TRIP || !has_reading {
            read_at(sent)
        } else {
            self.time.clamp(read_at(by), read_at(sent))
        };
    }
}

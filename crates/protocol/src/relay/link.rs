//! One cache's link to a relay: what it has asked for, and how far it has been fed.

use std::collections::VecDeque;
use std::time::Duration;

use crate::policy::pace::Follower;
use crate::{
    CacheName, CacheRequest, Health, Incarnation, Moment, Origin, Position, RequestId, Want,
};

/// Beyond this many unanswered requests, each new one takes the place of the last.
const MOST_ASKED: usize = 32;

/// A request for a lease that has yet to be answered.
#[derive(Clone, Copy, Debug)]
pub(super) struct Asked {
    pub(super) id: RequestId,
    pub(super) arrived: Moment,
    pub(super) want: Want,
    pub(super) health: Health,
    /// The first of the relay's rounds that began after it arrived. Until the table has synced, none has.
    pub(super) round: u64,
    /// What the policy allows it. If the relay trusts no clock, this is on record from its arrival (T10).
    pub(super) length: Duration,
    pub(super) floor: Position,
}

impl Asked {
    pub(super) const UNSYNCED: u64 = u64::MAX;

    pub(super) fn is_renewal(&self) -> bool {
        matches!(self.want, Want::Lease { .. })
    }

    /// T7: a cache counts a fixed lease from its request, however long that was held.
    pub(super) fn without_unused_time(self, now: Moment) -> Self {
        match self.want {
            Want::Lease { length, .. } if self.health.has_fixed_lease => {
                let counted = length.saturating_add(self.health.clock.allowance());
                let left = counted.saturating_sub(now.since(self.arrived));
                Self { length: self.length.min(left), ..self }
            }
            _ => self,
        }
    }

    pub(super) fn is_urgent(&self) -> bool {
        !matches!(self.want, Want::Lease { at_once: false, .. })
    }
}

/// A cache's subscription to the log.
#[derive(Clone, Debug)]
pub(super) struct Subscription {
    pub(super) number: u32,
    /// The end of the ranges that it has been sent.
    pub(super) offered: Position,
}

/// The lists that a link may be in. It is in each at most once.
#[derive(Clone, Copy, Debug)]
pub(super) enum Queue {
    /// It has spoken since the last sync.
    Heard,
    /// It is owed an answer that cannot wait.
    Urgent,
    /// Its turn is due.
    Ready,
    /// It has a request that the nodes have yet to back.
    Unbacked,
    /// It has been sent the whole log.
    Fed,
}

impl Queue {
    pub(super) const COUNT: usize = 5;
}

/// The newest request on a link.
#[derive(Clone, Copy, Debug)]
pub(super) struct Last {
    pub(super) row: usize,
    pub(super) incarnation: Incarnation,
    pub(super) id: RequestId,
    pub(super) arrived: Moment,
    pub(super) origin: Origin,
    pub(super) applied: Position,
    pub(super) follow: Option<u32>,
}

/// One open link.
#[derive(Clone, Debug)]
pub(super) struct Link {
    pub(super) server: CacheName,
    pub(super) may_hold: bool,
    pub(super) follower: Follower,
    pub(super) last: Option<Last>,
    /// The history for which it has been shown the present founding records.
    pub(super) shown_for: Option<Origin>,
    pub(super) knows_revoked: bool,
    pub(super) is_owed_news: bool,
    /// Oldest first.
    pub(super) asked: VecDeque<Asked>,
    pub(super) subscription: Option<Subscription>,
    pub(super) timer: Option<Moment>,
    pub(super) is_in: [bool; Queue::COUNT],
}

impl Link {
    pub(super) fn new(server: CacheName) -> Self {
        Self {
            server,
            may_hold: false,
            follower: Follower::of(&server),
            last: None,
            shown_for: None,
            knows_revoked: false,
            is_owed_news: false,
            asked: VecDeque::new(),
            subscription: None,
            timer: None,
            is_in: [false; Queue::COUNT],
        }
    }

    /// Keeps what `request` asks for, which arrived no later than `now`.
    pub(super) fn ask(&mut self, now: Moment, request: &CacheRequest) {
        let CacheRequest { id, want, health, .. } = *request;
        match want {
            Want::Nothing => {}
            Want::News => self.is_owed_news = true,
            Want::Confirmation | Want::Lease { .. } => {
                self.asked.truncate(MOST_ASKED - 1);
                let round = Asked::UNSYNCED;
                let length = Duration::ZERO;
                let floor = Position::ZERO;
                self.asked.push_back(Asked {
                    id,
                    arrived: now,
                    want,
                    health,
                    round,
                    length,
                    floor,
                });
            }
        }
    }

    /// Whether the cache had no lease when it last asked for one.
    pub(super) fn has_lapsed(&self) -> bool {
        self.asked.back().is_some_and(|it| it.health.refusing)
    }

    /// Takes the newest request that `can_be_answered`, and drops those that its answer serves too.
    pub(super) fn take_asked(&mut self, can_be_answered: impl Fn(&Asked) -> bool) -> Option<Asked> {
        let newest = self.asked.iter().rposition(&can_be_answered)?;
        // A renewal that cannot wait is not served by a later confirmation.
        let is_pressing = |it: &Asked| it.is_renewal() && it.is_urgent() && can_be_answered(it);
        let is_renewal = self.asked[newest].is_renewal();
        let index =
            self.asked.iter().rposition(is_pressing).filter(|_| !is_renewal).unwrap_or(newest);
        let taken = self.asked[index];
        let mut place = 0;
        self.asked.retain(|it| {
            place += 1;
            place > index + 1 || it.is_renewal() && !taken.is_renewal()
        });
        Some(taken)
    }
}

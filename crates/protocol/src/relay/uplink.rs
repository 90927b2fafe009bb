//! A relay's leases from one node, and its conversation with that node (C2, C8, T11).

use std::collections::VecDeque;
use std::time::Duration;

use crate::holding::{GrantorsClock, Held, Unusable};
use crate::late::LateServers;
use crate::policy::length::{Distance, Recent};
use crate::policy::tuning::{LATELY, REDIAL_AFTER, RELAY_PROBES_EVERY};
use crate::time::usable;
use crate::{LogPrefix, MAX_LEASE, Moment, NodeGrant, Position, RequestId};

/// The requests that may be under way to one node.
const WINDOW: usize = 16;

/// An answer is late after three round trips and this. A packet that is lost and sent again takes less.
const GRACE: Duration = Duration::from_millis(2);

/// What one node's usable leases come to.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cover {
    /// The highest of their floors.
    pub(super) floor: Position,
    /// The latest of their ends.
    pub(super) until: Moment,
    /// The newest round that one of them is for, when that was asked for, and the length that it got.
    pub(super) round: u64,
    pub(super) sent: Moment,
    pub(super) length: Duration,
}

/// One node, as a relay sees it.
#[derive(Clone, Debug, Default)]
pub(super) struct Uplink {
    pub(super) is_connected: bool,
    unusable: Unusable,
    pub(super) cover: Cover,
    /// It outlasts the link, so that the clock of a node that has died still outvotes a wrong one.
    pub(super) clock: GrantorsClock,
    /// The last request to it. A report names its nonce, and the next request follows it.
    pub(super) last: Option<RequestId>,
    /// The round of the last request on this link, and when that was sent.
    pub(super) asked: Option<(u64, Moment)>,
    /// When it was last sent a request or a report.
    pub(super) spoken_to_at: Moment,
    /// Until then it may hold a write back for the relay's report.
    pub(super) owed_until: Moment,
    pub(super) reported: Position,
    /// The caches in its last report: those registered, and those at home.
    pub(super) counted: (u32, u32),
    pub(super) summarized_at: Option<Moment>,
    /// The late servers that it has yet to be told of, oldest first.
    pub(super) untold: LateServers,
    unanswered: VecDeque<Moment>,
    /// When it last granted anything, whether the relay could use that or not.
    pub(super) granted_at: Option<Moment>,
    pub(super) distance: Distance,
    worst_delay: Recent,
}

impl Uplink {
    /// A link has opened or closed. What is held stays valid, and what was asked is given up on.
    pub(super) fn set_connected(&mut self, is_connected: bool) {
        self.is_connected = is_connected;
        self.asked = None;
        self.summarized_at = None;
        self.unanswered.clear();
    }

    /// T5: the relay has forgotten what it granted, so it gives up these leases and never reports for them.
    pub(super) fn disown(&mut self) {
        let Self { is_connected, distance, .. } = *self;
        *self = Self { is_connected, distance, ..Self::default() };
    }

    /// Whether it could be asked now. A request that fills the window may have been lost.
    pub(super) fn is_free(&self, now: Moment) -> bool {
        let has_rested = self.asked.is_none_or(|(_, at)| now >= at + RELAY_PROBES_EVERY);
        let has_room = self.unanswered.len() < WINDOW || has_rested;
        self.is_connected && has_room && now >= self.quiet_until()
    }

    /// Whether it may be holding a write back for a report of `position`.
    pub(super) fn is_owed(&self, now: Moment, position: Position) -> bool {
        self.reported < position && now < self.owed_until
    }

    /// A node that is late most likely has a queue, which the messages of all its relays would lengthen. So
    /// after each message the relay says nothing for as long as the node was late by then. The gaps double,
    /// and end with the answer.
    pub(super) fn quiet_until(&self) -> Moment {
        let late_at = self.late_at(self.distance.get() + GRACE);
        let late_by = late_at.map_or(Duration::ZERO, |at| self.spoken_to_at.since(at));
        self.spoken_to_at + late_by.min(RELAY_PROBES_EVERY)
    }

    /// Whether the link has brought no reply for so long that it could not bring a usable one.
    pub(super) fn is_dead(&self, now: Moment) -> bool {
        self.unanswered.front().is_some_and(|&sent| now >= sent + REDIAL_AFTER)
    }

    /// From when on its oldest answer is late by this much, besides its distance.
    pub(super) fn late_at(&self, late_by: Duration) -> Option<Moment> {
        self.unanswered.front().map(|&sent| sent + 2 * self.distance.get() + late_by)
    }

    /// The most that an answer has lately been late, besides its distance.
    pub(super) fn worst_delay(&self, now: Moment) -> Duration {
        self.worst_delay.highest(now, LATELY / 2)
    }

    /// Request `id` is going out, for a lease of this `length`.
    pub(super) fn ask(&mut self, now: Moment, id: RequestId, length: Duration) {
        self.last = Some(id);
        self.asked = Some((id.round.number, now));
        self.unanswered.push_back(Moment(id.number));
        if !length.is_zero() {
            self.owed_until = self.owed_until.max(now + length + REDIAL_AFTER.min(2 * length));
        }
    }

    /// It has answered request `id`, and so will answer no earlier one.
    pub(super) fn answered(&mut self, now: Moment, id: RequestId) {
        let sent = Moment(id.number);
        while let Some(earlier) = self.unanswered.pop_front_if(|it| *it <= sent) {
            if earlier == sent {
                self.distance.observe(now, now.since(sent).min(REDIAL_AFTER));
                let delay = now.since(sent + self.distance.get());
                self.worst_delay.note(now, LATELY / 2, delay, Duration::max);
            }
        }
    }

    /// C2: a lease counts from the moment that its own request was `sent`.
    pub(super) fn receive(
        &mut self,
        now: Moment,
        sent: Moment,
        grant: &NodeGrant,
        is_steady: bool,
    ) {
        let Some(lease) = grant.lease else { return };
        self.granted_at = Some(now);
        self.unusable.add(now, Held { lease, sent, round: grant.id.round.number });
        self.clock.read(grant.id, now, grant.unix_ms, is_steady);
    }

    /// From now on, the leases whose floors `history` contains are usable.
    pub(super) fn note_log(&mut self, history: &LogPrefix) {
        for Held { lease, sent, round } in self.unusable.take_usable(history) {
            let length = lease.length.min(MAX_LEASE);
            let cover = &mut self.cover;
            cover.floor = cover.floor.max(lease.floor.position);
            cover.until = cover.until.max(sent + usable(length));
            if round > cover.round {
                *cover = Cover { round, sent, length, ..*cover };
            }
        }
    }
}

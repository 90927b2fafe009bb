//! What a relay's leases come to, and so what it tells its caches of itself.

use std::time::Duration;

use super::{Life, Upstream};
use crate::policy::tuning::{HEARTBEAT, RELAY_PROBES_EVERY};
use crate::relay::backing::Backing;
use crate::relay::uplink::Uplink;
use crate::{Head, Moment, Readiness};

/// A node's relay goes by that node alone once the answers of a majority are this late.
const ALONE_AFTER: Duration = Duration::from_millis(60);

impl Upstream {
    pub(super) fn update_readiness(&mut self, now: Moment) {
        if self.settings.own_node.is_some() {
            if self.news.backing.is_partial || !self.is_answered(now) {
                self.update_backing(now);
            }
            let late = self.nodes.values().filter_map(|it| it.late_at(ALONE_AFTER));
            self.next_tick = late.filter(|&at| at > now).fold(self.next_tick, Moment::min);
        }
        let readiness = self.judge_readiness(now);
        if std::mem::replace(&mut self.news.readiness, readiness).differs_much(readiness) {
            self.wake(|_| true);
        }
    }

    pub(super) fn update_backing(&mut self, now: Moment) {
        let backing = self.served_head().map(|head| {
            let whole = Backing::of(head, &self.nodes, self.settings.trusts_clock);
            self.backing_alone(now, head, &whole).unwrap_or(whole)
        });
        if let Some(backing) = backing.filter(|_| !self.settings.trusts_clock) {
            self.roll_call.note_wall_clock(now, backing.clock);
        }
        // H7.
        let backing = backing.filter(|_| !self.roll_call.is_open());
        let last = std::mem::replace(&mut self.news.backing, backing.unwrap_or_default());
        let Backing { round, until, is_partial, .. } = self.news.backing;
        if last.is_partial && !is_partial {
            // The other nodes have been asked only for empty leases.
            self.round_began = self.round_began.map(|(at, _)| (at, Duration::ZERO));
        }
        if now >= last.until && (round > last.round || now < until) {
            self.wake(|slot| slot.vouch.is_some() && slot.wanted > last.round);
        }
    }

    /// T12: once alone, it stays so until a majority backs it again.
    fn backing_alone(&self, now: Moment, head: &Head, whole: &Backing) -> Option<Backing> {
        let own = self.settings.own_node.filter(|it| head.membership.roster.0.contains(it))?;
        let is_alone = if self.news.backing.is_partial {
            now >= whole.sent + ALONE_AFTER + 2 * self.news.round_trip || !self.is_answered(now)
        } else {
            !self.is_answered(now) && whole.until < now + self.time_needed(whole)
        };
        is_alone
            .then(|| Backing::partial(own, head, &self.nodes, self.settings.trusts_clock))
            .filter(|partial| self.is_recent(now, partial))
    }

    fn judge_readiness(&self, now: Moment) -> Readiness {
        if self.served_head().is_none() {
            Readiness::Starting
        } else if self.news.backing.is_partial {
            Readiness::Alone
        } else if self.is_recent(now, &self.news.backing) {
            let is_willing =
                self.life == Life::Serving && !self.is_slow && !self.is_running_short(now);
            if is_willing { Readiness::Ready } else { Readiness::Reluctant }
        } else if self.is_true_of_majority(|it| self.has_granted_lately(now, it)) {
            Readiness::CatchingUp
        } else {
            Readiness::CutOff
        }
    }

    /// Whether the nodes' answers are so late that it must cut a quarter off its caches' leases. They had
    /// better move while those still run. A relay that has only stalled itself is about to be renewed.
    fn is_running_short(&self, now: Moment) -> bool {
        let backing = &self.news.backing;
        let needed = self.time_needed(backing) * 3 / 4;
        let is_prompt =
            |it: &Uplink| it.is_connected && it.late_at(HEARTBEAT / 2).is_none_or(|at| now < at);
        self.settings.trusts_clock
            && !needed.is_zero()
            && backing.until < now + needed
            && !self.is_true_of_majority(is_prompt)
    }

    fn served_head(&self) -> Option<&Head> {
        self.head().filter(|_| matches!(self.life, Life::Serving | Life::HandingOver(_)))
    }

    /// Whether a majority grants it leases without delay, be they usable or not.
    fn is_answered(&self, now: Moment) -> bool {
        self.is_true_of_majority(|it| {
            it.is_connected
                && self.has_granted_lately(now, it)
                && it.late_at(ALONE_AFTER).is_none_or(|at| now < at)
        })
    }

    fn is_true_of_majority(&self, is_true: impl Fn(&Uplink) -> bool) -> bool {
        let of = |node: &_| self.nodes.get(node).is_some_and(&is_true);
        self.head().is_some_and(|head| head.membership.roster.reached_by_majority(of))
    }

    fn has_granted_lately(&self, now: Moment, node: &Uplink) -> bool {
        node.granted_at.is_some_and(|at| now < at + self.lately())
    }

    fn is_recent(&self, now: Moment, backing: &Backing) -> bool {
        backing.round > 0 && now < backing.sent + self.lately()
    }

    fn lately(&self) -> Duration {
        2 * (RELAY_PROBES_EVERY + self.news.round_trip)
    }
}

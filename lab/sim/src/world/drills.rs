//! The last part of some runs: one member of a healthy cluster misbehaves, and the rest work on.

use std::time::Duration;

use inforce_protocol::LeaseLength;

use super::World;
use super::recovery::PROMPT;
use crate::clock::{Time, ms};
use crate::judge::{Verdict, require};
use crate::network::{Cut, Lane};
use crate::party::{NodeId, Party, ServerId};
use crate::plan::{Drill, LONGEST_FAULT, Weather};
use crate::store::Model;
use crate::tally::Count;

/// A cache that has recovered answers again within this.
const READMISSION: Duration = ms(5_000);

/// What an adaptive lease has shrunk to after some seconds of calm.
const SHORT_LEASE: Duration = ms(100);

/// How long writes are watched once the culprit should have been suppressed.
const WATCH: Duration = ms(4_000);

impl<M: Model> World<M> {
    pub(super) fn drill(&mut self, drill: Drill) -> Verdict {
        // Whatever is left of the storm comes first.
        self.run_for(2 * LONGEST_FAULT)?;
        self.become_well(READMISSION)?;
        self.env.weather.write_gap = ms(80);
        let culprit = self.any_server();
        // A cache whose lease adapts is judged as one with the default length is.
        let fixed = self.servers[culprit.0].host.lease;
        let lease = fixed.unwrap_or(LeaseLength::DEFAULT).get();
        self.env.note(format_args!("DRILL: {drill:?}, with {culprit}"));
        let passed = match drill {
            Drill::SilentCache if fixed.is_none() => {
                self.silent_cache(culprit, SHORT_LEASE).and(Ok(Count::ShortLeasesWaitedOut))
            }
            Drill::SilentCache => self.silent_cache(culprit, lease),
            Drill::DeafenedCache => self.deafened_cache(culprit, lease),
            Drill::SlowCache => self.slow_cache(culprit, lease),
            Drill::FlappingCache => self.flapping_cache(culprit, lease),
            Drill::SeldomFlappingCache => self.seldom_flapping_cache(culprit, lease),
            Drill::BrieflyPausingCache => self.briefly_pausing_cache(culprit, lease),
            Drill::CrashingCache => self.crashing_cache(culprit, lease),
            Drill::DeafCache => self.deaf_cache(culprit, lease),
            Drill::LaggingFeeder => self.lagging_feeder(culprit, lease),
            Drill::SlowFeeder => self.slow_feeder(culprit),
        }?;
        self.become_well(READMISSION)?;
        self.env.tally.count(passed);
        Ok(())
    }

    /// Promise 5: it costs one lease of its own length, once.
    fn silent_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        self.pause(culprit, lease * 2 + WATCH);
        self.watch(culprit, lease * 2, on_slowest_node(lease) + PROMPT)?;
        self.watch(culprit, WATCH, PROMPT)?;
        Ok(Count::SilentCachesWaitedOut)
    }

    /// Promise 5 again, for one that is still heard but hears nothing at all.
    fn deafened_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        for node in NodeId::all() {
            for lane in [Lane::Control, Lane::Feed] {
                let wire = self.env.network.wire(Party::Node(node), Party::Server(culprit), lane);
                wire.cut(Cut::Drops, self.env.now + lease * 2);
            }
        }
        self.write();
        self.watch(culprit, lease * 2, on_slowest_node(lease) + PROMPT)?;
        Ok(Count::DeafenedCachesWaitedOut)
    }

    /// It renews its leases on time, and takes half of one to apply each range.
    fn slow_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        let grace = lease * 5 + ms(1_000);
        self.servers[culprit.0].host.slow = (self.env.now + grace + WATCH, lease / 2);
        self.run_for(grace)?;
        self.watch(culprit, WATCH, PROMPT)?;
        Ok(Count::SlowCachesSuppressedAndReadmitted)
    }

    /// It is paused for longer than a lease, over and over, with a good second in between.
    fn flapping_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        const FORGIVEN_FLAPS: usize = 3;
        let pause = lease * 3 / 2 + ms(100);
        for flap in 0..FORGIVEN_FLAPS + 2 {
            self.pause(culprit, pause);
            let wait = if flap < FORGIVEN_FLAPS { on_slowest_node(lease) } else { Time::ZERO };
            self.watch(culprit, pause + ms(1_000), wait + PROMPT)?;
        }
        Ok(Count::FlappingCachesSuppressedAndReadmitted)
    }

    /// Its good spells are long enough to clear an incarnation's lateness.
    fn seldom_flapping_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        self.fail_repeatedly(culprit, lease, 3, |it| it.pause(culprit, lease + ms(100)))?;
        Ok(Count::SeldomFlappingCachesSuppressedAndReadmitted)
    }

    /// The same, but no node finds it silent for a lease. Shorter pauses take longer to add up.
    fn briefly_pausing_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        self.fail_repeatedly(culprit, lease, 8, |it| {
            it.pause(culprit, lease * 3 / 5);
            it.write();
        })?;
        Ok(Count::BrieflyPausingCachesSuppressedAndReadmitted)
    }

    /// It comes back as a new incarnation each time.
    fn crashing_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        self.fail_repeatedly(culprit, lease, 3, |it| {
            it.servers[culprit.0].crash();
            it.servers[culprit.0].host.start_after(&mut it.env, lease + ms(100));
        })?;
        Ok(Count::CrashingCachesSuppressedAndReadmitted)
    }

    /// Every few seconds `fail` takes the culprit away. Only the first few may delay a write.
    fn fail_repeatedly(
        &mut self,
        culprit: ServerId,
        lease: Duration,
        forgiven: usize,
        fail: impl Fn(&mut Self),
    ) -> Verdict {
        const PERIOD: Duration = ms(3_400);
        // The next write may still be due at the calm pace, and a failure that meets none is not counted.
        self.run_for(Weather::CALM.write_gap)?;
        for failure in 0..forgiven + 2 {
            fail(self);
            let wait = if failure < forgiven { on_slowest_node(lease) } else { Time::ZERO };
            self.watch(culprit, PERIOD, wait + PROMPT)?;
        }
        Ok(())
    }

    fn pause(&mut self, server: ServerId, span: Duration) {
        self.servers[server.0].host.paused_until = self.env.now + span;
    }

    /// It is heard, and it hears its leases, but no data reaches it.
    fn deaf_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        let grace = lease * 3 + ms(1_000);
        for node in NodeId::all() {
            let wire = self.env.network.wire(Party::Node(node), Party::Server(culprit), Lane::Feed);
            wire.cut(Cut::Drops, self.env.now + grace + WATCH);
        }
        self.run_for(grace)?;
        self.watch(culprit, WATCH, PROMPT)?;
        Ok(Count::DeafCachesSuppressedAndReadmitted)
    }

    /// Its feeder answers requests for leases, but has stopped learning the log.
    fn lagging_feeder(&mut self, cache: ServerId, lease: Duration) -> Outcome {
        let feeder = self.servers[cache.0].feeder().expect("a cache that is well has a feeder");
        let limit = lease + ms(100);
        self.nodes[feeder.0].stalled_until = self.env.now + limit;
        self.write();
        let left = self.run_until(limit, |it| it.servers[cache.0].feeder() != Some(feeder))?;
        require!(left, Stuck, "{cache} still follows {feeder}, which has lagged for {limit:?}");
        Ok(Count::LaggingFeedersLeft)
    }

    /// All that its feeder sends is late, though not by enough to make any cache late. Every cache
    /// must leave that node and stay away, even one that starts afresh.
    fn slow_feeder(&mut self, cache: ServerId) -> Outcome {
        const DELAY: Duration = ms(40);
        const LEFT_WITHIN: Duration = ms(2_000);
        let slow = self.servers[cache.0].feeder().expect("a cache that is well has a feeder");
        self.delay_all_from(slow, DELAY);
        self.run_for(LEFT_WITHIN)?;
        self.servers[cache.0].crash();
        self.servers[cache.0].host.start_after(&mut self.env, Duration::ZERO);
        let is_followed = |it: &Self| it.servers.iter().any(|server| server.feeder() == Some(slow));
        let followed = self.run_until(3 * WATCH, is_followed)?;
        require!(!followed, Stuck, "a cache follows {slow}, which is {DELAY:?} late");
        self.delay_all_from(slow, Duration::ZERO);
        Ok(Count::SlowFeedersShunned)
    }

    fn delay_all_from(&mut self, node: NodeId, delay: Duration) {
        let servers = (0..self.servers.len()).map(|id| Party::Server(ServerId(id)));
        for to in NodeId::all().map(Party::Node).chain(servers) {
            for lane in [Lane::Control, Lane::Feed] {
                self.env.network.wire(Party::Node(node), to, lane).delay = delay;
            }
        }
    }

    /// For `span`, no write may wait longer than `wait`, and only the `culprit` may refuse.
    fn watch(&mut self, culprit: ServerId, span: Duration, wait: Duration) -> Verdict {
        let mut others = (0..self.servers.len()).filter(|&id| id != culprit.0).collect::<Vec<_>>();
        let slow = |it: &Self| it.wait_beyond(it.env.judge.acknowledged.position()) > wait;
        let refuses = |it: &Self, id: usize| it.servers[id].host.answers_from(it.env.now).is_none();
        self.run_until(span, |it| slow(it) || others.iter().any(|&id| refuses(it, id)))?;
        require!(!slow(self), Overdue, "{culprit} has delayed a write for more than {wait:?}");
        others.retain(|&id| refuses(self, id));
        require!(others.is_empty(), Stuck, "servers {others:?} refuse because of {culprit}");
        Ok(())
    }
}

/// What a drill that passed is counted as.
type Outcome = Result<Count, crate::Violation>;

/// How long a lease lasts on a node whose clock is 1% slow.
fn on_slowest_node(lease: Duration) -> Duration {
    lease * 100 / 99
}

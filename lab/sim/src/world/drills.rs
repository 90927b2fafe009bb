//! The last part of some runs: one member of a healthy cluster misbehaves, and the rest work on.

use std::time::Duration;

use super::World;
use super::storm::BOTH_LANES;
use crate::clock::ms;
use crate::event::{Event, RelayTimer, ToNode, ToRelay};
use crate::judge::{Verdict, require};
use crate::network::{Cut, Lane};
use crate::party::{Party, RelayAt, ServerId};
use crate::plan::{Drill, Weather};
use crate::store::Model;
use crate::tally::Count;

/// A cache that has recovered answers again within this.
const READMISSION: Duration = ms(5_000);

/// After this much calm, no lease remembers the storm.
const FORGOTTEN: Duration = ms(21_000);

/// What an adaptive lease has shrunk to by then, unless each takes a detour to the nodes.
const SHORT_LEASE: Duration = ms(30);

/// The most that a cache's lateness lets it ask for, and that it may lag and still get leases.
const LONGEST_LEASE: Duration = ms(100);

/// A change falls due at the next count, and a relay hears of that with its next renewal.
const FALLS_DUE: Duration = ms(45);

/// What a relay's lease is longer than the longest that it grants, besides 2 round trips and an eighth.
const RELAY_SLACK: Duration = ms(70);

/// How long writes are watched once the culprit should no longer delay them.
const WATCH: Duration = ms(4_000);

/// What a drill that passed is counted as, unless this cluster has nobody to play the culprit.
type Outcome = Result<Option<Count>, crate::Violation>;

impl<M: Model> World<M> {
    pub(super) fn drill(&mut self, drill: Drill) -> Verdict {
        // Nobody is to load again for being a few seconds behind.
        self.env.window = usize::MAX;
        self.env.cadence = Duration::ZERO;
        self.run_for(FORGOTTEN)?;
        self.become_well(READMISSION)?;
        self.env.weather.write_gap = ms(80);
        self.run_for(Weather::CALM.write_gap)?;
        self.servers.iter_mut().for_each(|server| server.host.checks_wait = true);
        let culprit = self.any_server();
        let lease = self.lease_of(culprit);
        self.env.note(format_args!("DRILL: {drill:?}, with {culprit}, whose lease is {lease:?}"));
        let passed = match drill {
            Drill::SilentCache => self.silent_cache(culprit, lease),
            Drill::DeafenedCache => self.deafened_cache(culprit, lease),
            Drill::SlowCache => self.slow_cache(culprit, lease),
            Drill::FlappingCache => self.flapping_cache(culprit, lease),
            Drill::CrashingCache => self.crashing_cache(culprit, lease),
            Drill::DeafCache => self.deaf_cache(culprit, lease),
            Drill::DistantCache => self.distant_cache(culprit),
            Drill::LaggingNode => self.lagging_node(culprit),
            Drill::SlowNode => self.slow_node(culprit),
            Drill::DeadRelay => self.dead_relay(culprit),
            Drill::RestartedRelay => self.restarted_relay(culprit),
            Drill::CutSite => self.site_is_cut(culprit),
        }?;
        self.become_well(READMISSION)?;
        passed.into_iter().for_each(|count| self.env.tally.count(count));
        Ok(())
    }

    /// The longest that its relay waits for it. One that trusts no clock counts a turn in.
    fn lease_of(&self, id: ServerId) -> Duration {
        let server = &self.servers[id.0];
        let trusts_clock = server.home().is_some_and(|home| self.relay(home).trusts_clock());
        let lease = match server.host.lease {
            Some(fixed) => fixed.get(),
            None if trusts_clock => SHORT_LEASE,
            None => SHORT_LEASE * 3 / 2 + self.detour(server) * 5,
        };
        lease * 100 / 99
    }

    /// The longest that the nodes wait for any relay.
    fn longest_relay_lease(&self) -> Duration {
        let longest = (0..self.servers.len()).map(|id| self.lease_of(ServerId(id))).max();
        let round_trip = 2 * self.sites.iter().map(|site| site.distance).max().unwrap_or_default();
        (longest.unwrap_or_default() + RELAY_SLACK + round_trip * 9 / 4) * 8 / 7
    }

    /// Promise 5: it costs one lease of its own length, once.
    fn silent_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        self.pause(culprit, lease * 2 + WATCH);
        self.watch(&[culprit], lease * 2 + self.prompt(), lease)?;
        self.watch(&[culprit], WATCH - self.prompt(), Duration::ZERO)?;
        Ok(Some(if lease < 2 * SHORT_LEASE {
            Count::ShortLeasesWaitedOut
        } else {
            Count::SilentCachesWaitedOut
        }))
    }

    /// Promise 5 again, for one that is still heard but hears nothing at all.
    fn deafened_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        self.deafen(culprit, BOTH_LANES, lease * 2 + ms(500));
        self.write();
        // Where each lease takes a detour, so does the news that a change is due.
        let falls_due = FALLS_DUE + 4 * self.detour(&self.servers[culprit.0]);
        self.watch(&[culprit], lease * 2 + ms(500), lease + falls_due)?;
        Ok(Some(Count::DeafenedCachesWaitedOut))
    }

    /// It renews its leases on time, and takes 300 ms to apply each range. Its own checks wait for that.
    fn slow_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        let grace = lease * 2 + ms(1_000);
        self.servers[culprit.0].host.slow = (self.env.now + grace + WATCH, ms(300));
        self.run_for(grace)?;
        let refusals = self.servers[culprit.0].host.refusals.get();
        self.watch(&[culprit], WATCH, Duration::ZERO)?;
        require!(
            self.servers[culprit.0].host.refusals.get() == refusals,
            Stuck,
            "{culprit} has refused"
        );
        Ok(Some(Count::SlowCachesPassedBy))
    }

    /// It is paused over and over, for any time. No pause costs more than one short lease.
    fn flapping_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        // A relay allows twice what the median server asks for, which a fixed lease may make long.
        let is_any_fixed = self.servers.iter().any(|server| server.host.lease.is_some());
        let longest = if is_any_fixed { 2 * LONGEST_LEASE } else { LONGEST_LEASE };
        for _ in 0..12 {
            let pause = self.env.dice.spell(lease * 3 / 2 + ms(400));
            self.pause(culprit, pause);
            let good_spell = self.env.dice.spell(ms(1_000));
            self.watch(&[culprit], pause + good_spell, lease + longest * 5 / 4)?;
        }
        Ok(Some(Count::FlappingCachesWaitedOut))
    }

    /// It comes back as a new incarnation each time, which starts from the shortest lease.
    fn crashing_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        for _ in 0..5 {
            self.servers[culprit.0].crash();
            self.servers[culprit.0].host.start_after(&mut self.env, lease + ms(100));
            self.watch(&[culprit], lease + ms(1_500), lease + FALLS_DUE)?;
        }
        Ok(Some(Count::CrashingCachesWaitedOut))
    }

    /// It is heard, and it hears its leases, but no data reaches it.
    fn deaf_cache(&mut self, culprit: ServerId, lease: Duration) -> Outcome {
        let grace = lease * 3 + ms(1_000);
        self.deafen(culprit, &[Lane::Feed], grace + WATCH);
        self.run_for(grace)?;
        self.watch(&[culprit], WATCH, Duration::ZERO)?;
        Ok(Some(Count::DeafCachesPassedBy))
    }

    /// It is suddenly 200 ms from every relay. It never refuses, and costs a write one short lease.
    fn distant_cache(&mut self, culprit: ServerId) -> Outcome {
        let refusals = self.servers[culprit.0].host.refusals.get();
        let lease = self.lease_of(culprit);
        self.delay(Party::Server(culprit), ms(100), true);
        let is_any_fixed = self.servers.iter().any(|server| server.host.lease.is_some());
        let is_far = self.sites.iter().any(|site| !site.trusts_clocks && !site.distance.is_zero());
        let wait = if is_any_fixed || is_far { lease.max(ms(600)) } else { LONGEST_LEASE * 5 / 4 };
        self.watch(&[culprit], 2 * WATCH, wait + FALLS_DUE)?;
        require!(
            self.servers[culprit.0].host.refusals.get() == refusals,
            Stuck,
            "{culprit} has refused"
        );
        self.delay(Party::Server(culprit), Duration::ZERO, true);
        Ok(Some(Count::DistantCachesThatNeverRefused))
    }

    /// The node that its relay is inside has stopped learning the log.
    fn lagging_node(&mut self, cache: ServerId) -> Outcome {
        let Some(RelayAt::Node(node)) = self.servers[cache.0].home() else { return Ok(None) };
        self.nodes[node.0].stalled_until = self.env.now + WATCH;
        self.write();
        self.watch_lapses(&[], ms(500), FALLS_DUE, ms(25))?;
        self.watch(&[], WATCH - ms(500), Duration::ZERO)?;
        Ok(Some(Count::LaggingNodesPassedBy))
    }

    /// All that its relay's node sends is late. Every cache must leave that node and stay away, even one
    /// that starts afresh.
    fn slow_node(&mut self, cache: ServerId) -> Outcome {
        const DELAY: Duration = ms(40);
        const LEFT_WITHIN: Duration = ms(2_000);
        let Some(slow @ RelayAt::Node(_)) = self.servers[cache.0].home() else { return Ok(None) };
        self.delay(slow.party(), DELAY, false);
        self.run_for(LEFT_WITHIN)?;
        self.servers[cache.0].crash();
        self.servers[cache.0].host.start_after(&mut self.env, Duration::ZERO);
        let follows = |it: &Self, id: usize| it.servers[id].home() == Some(slow);
        let followers = |it: &Self| (0..it.servers.len()).filter(|&id| follows(it, id)).count();
        // Until its first lease, the new cache may ask that node for log which the others no longer have.
        let others_follow = |it: &Self| followers(it) > usize::from(follows(it, cache.0));
        let has_lease = |it: &Self| it.servers[cache.0].host.has_lease_at(it.env.now);
        self.run_until(WATCH, |it| followers(it) > 0 || !has_lease(it))?;
        self.run_until(WATCH, |it| others_follow(it) || has_lease(it))?;
        let followed = self.run_until(3 * WATCH, |it| followers(it) > 0)?;
        require!(!followed, Stuck, "a cache follows {slow}, which is {DELAY:?} late");
        self.delay(slow.party(), Duration::ZERO, false);
        Ok(Some(Count::SlowNodesShunned))
    }

    /// Its home dies without a word, with the leader if that is a node's. Nobody refuses, and writes wait
    /// for one of the relay's leases.
    fn dead_relay(&mut self, cache: ServerId) -> Outcome {
        let Some(home) = self.servers[cache.0].home() else { return Ok(None) };
        let parties = self.parties();
        let span = WATCH / 2;
        self.cut(&[home.party()], &parties, BOTH_LANES, span);
        match home {
            RelayAt::Node(node) => {
                self.nodes[node.0].crash(&mut self.env);
                self.env.after(span, Event::Node(node, ToNode::Start));
                self.elect();
            }
            RelayAt::Station(station) => {
                self.stations[station.0].crash(&mut self.env);
                self.env.after(span, Event::Relay(home, ToRelay::Start));
            }
        }
        // The servers of a site that had one relay turn to the nodes, and each check waits a round trip.
        let lapse = ms(25) + 3 * self.prompt();
        self.watch_lapses(&[], WATCH, self.longest_relay_lease(), lapse)?;
        // Nobody notices that it returns.
        self.watch_lapses(&[], 2 * WATCH, Duration::ZERO, self.detour(&self.servers[cache.0]))?;
        Ok(Some(Count::DeadRelaysLeft))
    }

    /// Its home is stopped on purpose and started again, which no check and no write notices.
    fn restarted_relay(&mut self, cache: ServerId) -> Outcome {
        let server = &self.servers[cache.0];
        let has_standby = server.host.site_relays.len() > 1 && self.detour(server).is_zero();
        let Some(RelayAt::Station(home)) = server.home().filter(|_| has_standby) else {
            return Ok(None);
        };
        self.stations[home.0].set_timer(&mut self.env, Duration::ZERO, RelayTimer::Stop);
        self.watch(&[], 2 * WATCH, Duration::ZERO)?;
        Ok(Some(Count::RelaysRestartedUnnoticed))
    }

    /// Its site is cut off. That costs writes one of its relays' leases, and no other site notices.
    fn site_is_cut(&mut self, cache: ServerId) -> Outcome {
        let Some(site) = self.site_of(Party::Server(cache)) else { return Ok(None) };
        let servers = (0..self.servers.len()).map(ServerId);
        let inside =
            Vec::from_iter(servers.filter(|&it| self.site_of(Party::Server(it)) == Some(site)));
        let lease = self.longest_relay_lease();
        self.cut_site(site, 2 * lease + WATCH);
        self.watch(&inside, 2 * lease, lease)?;
        self.watch(&inside, WATCH, Duration::ZERO)?;
        Ok(Some(Count::CutSitesWaitedOut))
    }

    fn pause(&mut self, server: ServerId, span: Duration) {
        self.servers[server.0].host.paused_until = self.env.now + span;
    }

    fn deafen(&mut self, server: ServerId, lanes: &[Lane], span: Duration) {
        for party in self.parties() {
            for &lane in lanes {
                self.env
                    .network
                    .wire(party, Party::Server(server), lane)
                    .cut(Cut::Drops, self.env.now + span);
            }
        }
    }

    /// Delays all that `party` sends, and perhaps all that it is sent.
    fn delay(&mut self, party: Party, delay: Duration, both_ways: bool) {
        for (other, &lane) in
            self.parties().into_iter().flat_map(|it| BOTH_LANES.iter().map(move |lane| (it, lane)))
        {
            self.env.network.wire(party, other, lane).delay = delay;
            if both_ways {
                self.env.network.wire(other, party, lane).delay = delay;
            }
        }
    }

    /// For `span`, no write may wait `wait` longer than usual, and only the `culprits`' leases may lapse.
    fn watch(&mut self, culprits: &[ServerId], span: Duration, wait: Duration) -> Verdict {
        self.watch_lapses(culprits, span, wait, Duration::ZERO)
    }

    /// The same, but the others' checks may wait for as long as a `lapse`.
    fn watch_lapses(
        &mut self,
        culprits: &[ServerId],
        span: Duration,
        wait: Duration,
        lapse: Duration,
    ) -> Verdict {
        let wait = wait + self.prompt();
        let mut others =
            Vec::from_iter((0..self.servers.len()).filter(|&id| !culprits.contains(&ServerId(id))));
        let slow = |it: &Self| it.wait_beyond(it.env.judge.acknowledged.position()) > wait;
        let refuses = |it: &Self, id: usize| it.has_lapsed(&it.servers[id], lapse);
        self.run_until(span, |it| slow(it) || others.iter().any(|&id| refuses(it, id)))?;
        require!(!slow(self), Overdue, "a write has been delayed for more than {wait:?}");
        others.retain(|&id| refuses(self, id));
        require!(
            others.is_empty(),
            Stuck,
            "the leases of servers {others:?} have lapsed for over {lapse:?}"
        );
        Ok(())
    }
}

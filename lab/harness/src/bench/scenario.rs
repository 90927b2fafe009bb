//! The scenarios: what each asks of the administrator, and which faults it injects.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::index;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::bench::size::{FULL_WORKERS, Size};

const SECOND: Duration = Duration::from_secs(1);
pub(crate) const CHANGES_PER_SECOND: u32 = 500;
const FLOOD_CHANGES_PER_SECOND: u32 = 5_000;
const FROZEN_WORKERS_PER_SECOND: usize = 160;
const UPGRADE_WAVES: usize = 10;
const SLOW_SERVERS: usize = 10;
const RACKS: usize = 30;
const AGENT_PAUSE: Duration = Duration::from_millis(400);
const ONSET: Duration = Duration::from_secs(6);

/// A site that returns is watched for this long, after 2 s before it was cut off.
const AROUND_A_RETURN: Duration = Duration::from_secs(12);

/// Long enough to measure how much CPU time the node uses.
const BEFORE_A_NODE_SLOWS: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Scenario {
    /// The baseline. No changes: one frame to a bare process for each cache, and one reply from each
    #[value(name = "floor", alias = "baseline")]
    #[serde(rename = "floor")]
    Baseline,
    /// 500 changes a second. The scenarios below add to this
    Steady,
    /// 160 workers in 9,600 are frozen each second, for 10 ms to 3 s
    FrozenWorkers,
    /// Each second another server is frozen, killed or cut off, for 100 ms to 10 s
    Storm,
    /// Ten servers are slow or flapping throughout. The first 6 s are reported apart
    Slow,
    /// Bursts of 20,000 revocations, each as one request
    Burst,
    /// Bursts of 20,000 revocations, each as 20,000 requests
    BurstSingles,
    /// Bursts of 200,000 revocations, each as one request
    BurstLarge,
    /// A quarter of the servers are stopped cleanly and started again, all at once
    Restart,
    /// A quarter of the servers are killed and started again, all at once
    RestartKilled,
    /// A quarter of the servers are stopped, and started again with empty disks
    RestartEmpty,
    /// The leader is killed, and started again 3 s later
    LeaderKilled,
    /// The leader is frozen for 3 s
    LeaderFrozen,
    /// 5,000 changes a second
    Flood,
    /// Clients that stall, guess tokens, send malformed bodies and hoard memory, silent connections,
    /// and servers that hoard links, invent incarnations and download without end, on every node
    Hostile,
    /// 256 administrators send requests of 20,000 changes, back to back
    Overload,
    /// A rack, 40 servers in 1,200, is cut off for 3 s
    RackCut,
    /// A node that is not the leader is killed, and started again 3 s later
    FeederKilled,
    /// A node that is not the leader is frozen for 3 s
    FeederFrozen,
    /// Each node is left a quarter of the CPU time that it was using, for --seconds. Needs root
    NodesStarved,
    /// Each node's link is left a quarter of the bytes that it was carrying, likewise
    LinksStarved,
    /// Every 2 s another server is frozen for 400 ms
    AgentPaused,
    /// Every agent is stopped cleanly and started again, a tenth of them at a time
    RollingUpgrade,
    /// One server keeps up until it has leases, then stalls and vanishes, again and again
    Impostor,
    /// A storm, with 30 to 70 ms added to all that one node sends. The first 8 s are reported apart
    StormNodeDelayed,
    /// The same storm, with that node left a quarter of the CPU time that it was using. Needs root
    StormNodeStarved,
    /// The same storm, with that node killed
    StormNodeOff,
    /// A relay of the last site is killed, and started again 3 s later
    RelayKilled,
    /// That relay is frozen for 3 s
    RelayFrozen,
    /// Each relay of that site is stopped cleanly and started again, one after the other
    RelayUpgrade,
    /// The last site is cut off for 3 s
    SiteCut,
    /// The last site is cut off for --seconds, and then returns
    SiteReturns,
    /// The leader and another node are killed together, and started again 3 s later. Needs 5 nodes
    NodeSiteKilled,
    /// The same two are frozen for 3 s, as when their site loses its power
    NodeSiteFrozen,
    /// Bursts of 20,000 revocations that take one grant from each subject, each as one request
    BurstScattered,
    /// Busy loops take half of the benchmark's cores for 3 s. Needs root
    CoresTaken,
}

/// A burst of revocations, cut into requests of `per_request`.
#[derive(Clone, Copy)]
pub(crate) struct Burst {
    pub revocations: usize,
    pub per_request: usize,
    /// Whether it takes one grant from each subject in turn, and not all that each holds.
    pub is_scattered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fault {
    pub at: Duration,
    pub lasts: Duration,
    pub harm: FaultKind,
    pub victim: Victim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum FaultKind {
    Freeze,
    Kill,
    CutOff,
    Stop,
    StopAndEmptyDisk,
    ThrottleCpu,
    ThrottleLinks,
    Delay,
}

/// Servers and workers are numbered from 0, across the whole fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Victim {
    /// The processes that hold the server's leases. Workers of an agent go on checking.
    Server(usize),
    Worker(usize),
    /// Numbered from 0, site by site.
    Relay(usize),
    /// The line between a site and the nodes.
    Site(usize),
    Leader,
    /// A node that is not the leader. Like every node, it has a relay inside it.
    Follower,
    AllNodes,
    /// The leader or a follower, as `--slow-node` says.
    SlowNode,
    /// Half of those that the benchmark may use.
    Cores,
}

impl Scenario {
    pub(crate) fn changes_per_second(self, size: &Size) -> u32 {
        if self == Self::Flood { FLOOD_CHANGES_PER_SECOND } else { size.changes_per_second }
    }

    /// The first span of a scenario, whose waits are reported apart. No node can foresee a
    /// first lapse, and these scenarios are about servers and nodes that are known to be bad.
    pub(crate) fn onset(self) -> Duration {
        match self {
            Self::Slow => ONSET,
            _ if self.harm_to_slow_node().is_some() => BEFORE_A_NODE_SLOWS + ONSET,
            _ => Duration::ZERO,
        }
    }

    pub(crate) fn harm_to_slow_node(self) -> Option<FaultKind> {
        match self {
            Self::StormNodeDelayed => Some(FaultKind::Delay),
            Self::StormNodeStarved => Some(FaultKind::ThrottleCpu),
            Self::StormNodeOff => Some(FaultKind::Kill),
            _ => None,
        }
    }

    pub(crate) fn length(self, size: &Size) -> Duration {
        match self {
            // With the default of 20 s: 5 s to learn what is usual, and 35 s to get back to it.
            Self::NodesStarved | Self::LinksStarved => 3 * size.length,
            Self::SiteReturns => size.length + AROUND_A_RETURN,
            _ => self.onset() + size.length,
        }
    }

    pub(crate) fn burst(self) -> Option<Burst> {
        let (revocations, per_request) = match self {
            Self::Burst | Self::BurstScattered => (20_000, 20_000),
            Self::BurstSingles => (20_000, 1),
            Self::BurstLarge => (200_000, 200_000),
            _ => return None,
        };
        Some(Burst { revocations, per_request, is_scattered: self == Self::BurstScattered })
    }

    /// Whether the fleet's nodes or bare processes must be on the driver's machine.
    pub(crate) fn needs_one_machine(self) -> bool {
        matches!(
            self,
            Self::Baseline
                | Self::Hostile
                | Self::Impostor
                | Self::LeaderKilled
                | Self::LeaderFrozen
                | Self::FeederKilled
                | Self::FeederFrozen
                | Self::NodesStarved
                | Self::LinksStarved
                | Self::RelayKilled
                | Self::RelayFrozen
                | Self::RelayUpgrade
                | Self::SiteCut
                | Self::SiteReturns
                | Self::NodeSiteKilled
                | Self::NodeSiteFrozen
                | Self::CoresTaken
        ) || self.harm_to_slow_node().is_some()
    }

    /// Fails if a fleet of this shape lacks the victim, or would lose its majority.
    pub(crate) fn ensure_playable(self, size: &Size, nodes: usize) -> Result<()> {
        match self {
            Self::RelayKilled | Self::RelayFrozen | Self::RelayUpgrade => {
                ensure!(size.geography.has_relays(), "{self} needs --sites, with relays");
            }
            Self::SiteCut | Self::SiteReturns => {
                ensure!(size.geography.sites > 0, "{self} needs --sites");
            }
            Self::NodeSiteKilled | Self::NodeSiteFrozen => {
                ensure!(nodes >= 5, "{self} needs --nodes 5");
            }
            _ => {}
        }
        Ok(())
    }

    /// The same size gives the same faults, so each machine can work out its own share.
    pub(crate) fn faults(self, size: &Size) -> Vec<Fault> {
        let length = self.length(size);
        // The storms beside a slow node are compared with each other, so they are drawn alike.
        let drawn_as = if self.harm_to_slow_node().is_some() { Self::Storm } else { self };
        let rng = StdRng::seed_from_u64(size.seed ^ drawn_as as u64);
        let mut plan = Plan { size, length, rng };
        let last_site = size.geography.sites.saturating_sub(1);
        let relay = Victim::Relay(last_site * size.geography.relays);
        let mut faults = match drawn_as {
            Self::FrozenWorkers => plan.frozen_workers(),
            Self::Storm => plan.storm(),
            Self::Slow => plan.slow_servers(),
            Self::Restart => plan.wave(FaultKind::Stop),
            Self::RestartKilled => plan.wave(FaultKind::Kill),
            Self::RestartEmpty => plan.wave(FaultKind::StopAndEmptyDisk),
            Self::LeaderKilled => plan.node(FaultKind::Kill, Victim::Leader),
            Self::LeaderFrozen => plan.node(FaultKind::Freeze, Victim::Leader),
            Self::FeederKilled => plan.node(FaultKind::Kill, Victim::Follower),
            Self::FeederFrozen => plan.node(FaultKind::Freeze, Victim::Follower),
            Self::NodesStarved => plan.starvation(FaultKind::ThrottleCpu),
            Self::LinksStarved => plan.starvation(FaultKind::ThrottleLinks),
            Self::RackCut => plan.rack_cut(),
            Self::AgentPaused => plan.first_pauses(),
            Self::RollingUpgrade => plan.rolling_upgrade(),
            Self::RelayKilled => plan.node(FaultKind::Kill, relay),
            Self::RelayFrozen => plan.node(FaultKind::Freeze, relay),
            Self::RelayUpgrade => plan.relay_upgrade(last_site),
            Self::SiteCut => plan.node(FaultKind::CutOff, Victim::Site(last_site)),
            Self::SiteReturns => plan.long_cut(Victim::Site(last_site)),
            Self::NodeSiteKilled => plan.two_nodes(FaultKind::Kill),
            Self::NodeSiteFrozen => plan.two_nodes(FaultKind::Freeze),
            Self::CoresTaken => plan.node(FaultKind::ThrottleCpu, Victim::Cores),
            _ => Vec::new(),
        };
        faults.extend(self.harm_to_slow_node().map(|harm| plan.slow_node(harm)));
        for fault in &mut faults {
            fault.lasts = fault.lasts.min(length - fault.at);
        }
        faults
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no scenario is hidden").get_name())
    }
}

struct Plan<'a> {
    size: &'a Size,
    length: Duration,
    rng: StdRng,
}

impl Plan<'_> {
    fn frozen_workers(&mut self) -> Vec<Fault> {
        let workers = self.size.all_workers();
        let rate = (FROZEN_WORKERS_PER_SECOND * workers).div_ceil(FULL_WORKERS);
        self.one_after_another(SECOND / rate as u32, workers, |plan, worker| {
            (FaultKind::Freeze, Victim::Worker(worker), plan.between(0.01, 3.0))
        })
    }

    fn storm(&mut self) -> Vec<Fault> {
        self.one_after_another(SECOND, self.size.servers, |plan, server| {
            let harm = [FaultKind::Freeze, FaultKind::Kill, FaultKind::CutOff]
                [plan.rng.random_range(0..3)];
            (harm, Victim::Server(server), plan.between(0.1, 10.0))
        })
    }

    /// A fault every `gap`, each on a victim that is not suffering one already.
    fn one_after_another(
        &mut self,
        gap: Duration,
        victims: usize,
        draw: impl Fn(&mut Self, usize) -> (FaultKind, Victim, Duration),
    ) -> Vec<Fault> {
        let mut busy_until = vec![Duration::ZERO; victims];
        let mut faults = Vec::new();
        for at in self.every(gap, gap / 2) {
            let first = self.rng.random_range(0..victims);
            let Some(free) = (first..victims).chain(0..first).find(|&one| busy_until[one] < at)
            else {
                continue;
            };
            let (harm, victim, lasts) = draw(self, free);
            busy_until[free] = at + lasts;
            faults.push(Fault { at, lasts, harm, victim });
        }
        faults
    }

    /// A slow server runs for a tenth of the time, yet often enough to renew its lease. A
    /// flapping one is away for longer than its lease, and then well for a second.
    fn slow_servers(&mut self) -> Vec<Fault> {
        let slow = (Duration::from_millis(180), Duration::from_millis(20));
        let flapping = (self.size.lease.unwrap_or(SECOND / 2) * 3 / 2, SECOND);
        let servers = self.some_servers(SLOW_SERVERS.min(self.size.servers.div_ceil(4)));
        let mut faults = Vec::new();
        for (victim, (lasts, runs)) in servers.into_iter().zip([slow, flapping].iter().cycle()) {
            let period = *lasts + *runs;
            let first = period.mul_f64(self.rng.random());
            let freeze = |at| Fault { at, lasts: *lasts, harm: FaultKind::Freeze, victim };
            faults.extend(self.every(period, first).into_iter().map(freeze));
        }
        faults
    }

    fn wave(&mut self, harm: FaultKind) -> Vec<Fault> {
        let at = self.length / 4;
        let servers = self.some_servers(self.size.servers.div_ceil(4));
        servers
            .into_iter()
            .map(|victim| Fault { at, lasts: Duration::ZERO, harm, victim })
            .collect()
    }

    fn rack_cut(&mut self) -> Vec<Fault> {
        let at = self.length / 4;
        let lasts = 3 * SECOND;
        let harm = FaultKind::CutOff;
        let rack = self.some_servers(self.size.servers.div_ceil(RACKS));
        rack.into_iter().map(|victim| Fault { at, lasts, harm, victim }).collect()
    }

    /// No server is paused twice, so each pause is a surprise.
    fn first_pauses(&mut self) -> Vec<Fault> {
        let times = self.every(2 * SECOND, SECOND);
        let servers = self.some_servers(times.len().min(self.size.servers));
        let pause =
            |(at, victim)| Fault { at, lasts: AGENT_PAUSE, harm: FaultKind::Freeze, victim };
        times.into_iter().zip(servers).map(pause).collect()
    }

    fn node(&self, harm: FaultKind, victim: Victim) -> Vec<Fault> {
        vec![Fault { at: self.length / 4, lasts: 3 * SECOND, harm, victim }]
    }

    fn two_nodes(&self, harm: FaultKind) -> Vec<Fault> {
        [Victim::Leader, Victim::Follower].map(|victim| self.node(harm, victim)).concat()
    }

    fn long_cut(&self, victim: Victim) -> Vec<Fault> {
        vec![Fault { at: 2 * SECOND, lasts: self.size.length, harm: FaultKind::CutOff, victim }]
    }

    fn relay_upgrade(&self, site: usize) -> Vec<Fault> {
        let relays = self.size.geography.relays;
        let restart = |nth: usize| Fault {
            at: self.length * (nth as u32 + 1) / (relays as u32 + 2),
            lasts: Duration::ZERO,
            harm: FaultKind::Stop,
            victim: Victim::Relay(site * relays + nth),
        };
        (0..relays).map(restart).collect()
    }

    fn slow_node(&self, harm: FaultKind) -> Fault {
        Fault { at: BEFORE_A_NODE_SLOWS, lasts: self.length, harm, victim: Victim::SlowNode }
    }

    fn starvation(&self, harm: FaultKind) -> Vec<Fault> {
        let lasts = self.size.length;
        vec![Fault { at: lasts / 4, lasts, harm, victim: Victim::AllNodes }]
    }

    fn rolling_upgrade(&self) -> Vec<Fault> {
        let servers = self.size.servers;
        let gap = self.length / (UPGRADE_WAVES as u32 + 1);
        let restart = |server| Fault {
            at: gap / 2 + gap * (server * UPGRADE_WAVES / servers) as u32,
            lasts: Duration::ZERO,
            harm: FaultKind::Stop,
            victim: Victim::Server(server),
        };
        (0..servers).map(restart).collect()
    }

    fn some_servers(&mut self, count: usize) -> Vec<Victim> {
        let servers = index::sample(&mut self.rng, self.size.servers, count);
        servers.into_iter().map(Victim::Server).collect()
    }

    fn every(&self, gap: Duration, first: Duration) -> Vec<Duration> {
        (0..).map(|step| first + gap * step).take_while(|&at| at < self.length).collect()
    }

    /// Uniform on a logarithmic scale, so between 0.1 s and 10 s the median is 1 s.
    fn between(&mut self, shortest: f64, longest: f64) -> Duration {
        Duration::from_secs_f64(self.rng.random_range(shortest.ln()..longest.ln()).exp())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_silences_a_server_each_second_for_about_a_second() {
        let size = Size { length: 1_000 * SECOND, ..Size::full() };
        let mut silences: Vec<_> = Scenario::Storm.faults(&size).iter().map(|f| f.lasts).collect();
        silences.sort();
        assert_eq!(silences.len(), 1_000);
        assert!((0.8..1.25).contains(&silences[500].as_secs_f64()));
    }

    #[test]
    fn nobody_suffers_two_faults_at_once_even_in_a_small_fleet() {
        let size = Size { servers: 2, workers: 1, ..Size::full() };
        for scenario in Scenario::value_variants() {
            let faults = scenario.faults(&size);
            for (index, first) in faults.iter().enumerate() {
                let mut later = faults[index + 1..].iter().filter(|f| f.victim == first.victim);
                assert!(later.all(|f| f.at > first.at + first.lasts), "{scenario}");
            }
        }
    }
}

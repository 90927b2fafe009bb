//! Faults on servers and on their workers.

mod checkpoints;
mod sharing;

use std::{ops::Range, time::Duration};

use anyhow::Result;
use inforce_checker::history::{Event, Reach, Span};
use inforce_faults::{DiskFault, ProcessFault};
use inforce_local::Process;
use rand::{RngExt, seq::IteratorRandom};

use self::sharing::{LEAST_WAVE, SourceFault};
use super::{
    Card, Lane,
    active_fault::ActiveFault,
    links::{LinkFault, Partition},
};
use crate::verify::{flags::Layout, testbed::WIRED_SERVERS};

#[derive(Clone, Copy)]
enum FaultKind {
    Cache(ProcessFault),
    /// Its workers too.
    Machine(ProcessFault),
    /// A quarter of the fleet at once.
    Wave(ProcessFault),
    Disk(DiskFault),
    /// Several lose their disks at once, and share a snapshot.
    Sharing(SourceFault),
    Link(LinkFault),
    OneNodeLeft,
    /// Killed again and again, before it has loaded or soon after.
    CrashLoop,
    Flap,
    /// Cut off again and again, with good spells in which it may owe answers again.
    Relapse,
    Reset,
}

const DECK: &[Card<FaultKind>] = &[
    ("freeze a cache", FaultKind::Cache(ProcessFault::Freeze)),
    ("kill a cache", FaultKind::Cache(ProcessFault::Kill)),
    ("stop a cache", FaultKind::Cache(ProcessFault::Stop)),
    ("make a cache crash in a loop", FaultKind::CrashLoop),
    ("freeze a whole server", FaultKind::Machine(ProcessFault::Freeze)),
    ("kill a wave of caches", FaultKind::Wave(ProcessFault::Kill)),
    ("stop a wave of caches", FaultKind::Wave(ProcessFault::Stop)),
    ("wipe a server's disk", FaultKind::Disk(DiskFault::Wipe)),
    ("roll back a server's disk", FaultKind::Disk(DiskFault::RollBack)),
    ("corrupt a server's disk", FaultKind::Disk(DiskFault::Corrupt)),
    ("have wiped servers share a snapshot", FaultKind::Sharing(SourceFault::None)),
    (
        "kill a server as it shares a snapshot",
        FaultKind::Sharing(SourceFault::ProcessFault(ProcessFault::Kill)),
    ),
    (
        "freeze a server as it shares a snapshot",
        FaultKind::Sharing(SourceFault::ProcessFault(ProcessFault::Freeze)),
    ),
    ("cut off a server as it shares a snapshot", FaultKind::Sharing(SourceFault::Cut)),
    ("cut off a server", FaultKind::Link(LinkFault::Cut)),
    ("mute a server", FaultKind::Link(LinkFault::Mute)),
    ("deafen a server", FaultKind::Link(LinkFault::Deaf)),
    ("slow a server's links a little", FaultKind::Link(LinkFault::Slow(Duration::from_millis(80)))),
    ("slow a server's links a lot", FaultKind::Link(LinkFault::Slow(Duration::from_millis(350)))),
    ("cut a server from all nodes but one", FaultKind::OneNodeLeft),
    ("make a server flap", FaultKind::Flap),
    ("make a server flap, with good spells", FaultKind::Relapse),
    ("reset a server's connections", FaultKind::Reset),
];

const WORKER_DECK: &[Card<ProcessFault>] =
    &[("freeze workers", ProcessFault::Freeze), ("kill workers", ProcessFault::Kill)];

/// From well within a lease to past the longest one, in milliseconds.
const OUTAGE: Range<u64> = 50..3_000;
/// Some are too short for a server to owe answers again, and some are not.
const GOOD_SPELL: Range<u64> = 2_000..7_000;
const RELAPSES: usize = 3;
const CRASHES: usize = 8;

pub(super) async fn lane(mut lane: Lane<'_>) -> Result<()> {
    let is_possible = |(_, harm): &Card<FaultKind>| match harm {
        // A private cache has no disk.
        FaultKind::Disk(_) => lane.testbed.layout == Layout::Shared,
        // Only servers of one scope share.
        FaultKind::Sharing(_) if lane.rescoping.is_some() => false,
        FaultKind::Sharing(_) => lane.testbed.wired_sharers().count() >= LEAST_WAVE,
        _ => true,
    };
    let deck: Vec<_> = DECK.iter().copied().filter(is_possible).collect();
    let mut hand = Vec::new();
    while let Some((kind, harm)) = lane.deal(&deck, &mut hand) {
        lane.pause(200..1_500).await;
        lane.harm_server(kind, harm).await?;
    }
    Ok(())
}

/// Only for shared caches: a worker with a private one is a cache, and the other lane's to harm.
pub(super) async fn worker_lane(mut lane: Lane<'_>) -> Result<()> {
    let testbed = lane.testbed;
    let mut hand = Vec::new();
    while testbed.layout == Layout::Shared
        && let Some((kind, process_fault)) = lane.deal(WORKER_DECK, &mut hand)
    {
        lane.pause(200..1_000).await;
        // The first server's are left to this lane, and each other's last one.
        let others = testbed.hosts[1..].iter().filter_map(|host| host.workers.last());
        let workers = testbed.hosts[0].workers.iter().chain(others);
        let victims = workers.sample(&mut lane.random, testbed.hosts.len().div_ceil(16));
        let fault = ActiveFault::begin(testbed, kind, Reach::Workers, "");
        lane.knock_out(fault, process_fault, &victims).await?;
    }
    Ok(())
}

impl Lane<'_> {
    /// Injects the fault of this name.
    pub(super) async fn play_on_a_server(&mut self, kind: &str) -> Result<()> {
        self.harm_server(kind, super::card(DECK, kind)).await
    }

    async fn harm_server(&mut self, kind: &str, harm: FaultKind) -> Result<()> {
        let testbed = self.testbed;
        let hosts = self.choose_hosts(harm);
        let host = hosts[0];
        let server = &testbed.hosts[hosts[0]].server;
        let caches: Vec<_> = hosts.iter().flat_map(|&host| testbed.caches(host)).collect();
        let victims = match hosts.len() {
            1 => server.name.clone(),
            many => format!("{} and {} more", server.name, many - 1),
        };
        let reach = match harm {
            FaultKind::Link(LinkFault::Deaf | LinkFault::Slow(_))
            | FaultKind::CrashLoop
            | FaultKind::Flap
            | FaultKind::Reset => Reach::Hampered(hosts.clone()),
            FaultKind::OneNodeLeft | FaultKind::Sharing(_) => Reach::Relayed(hosts.clone()),
            _ => Reach::Silenced(hosts.clone()),
        };
        let begin = || ActiveFault::begin(testbed, kind, reach.clone(), &victims);
        let others = testbed.relay_names();
        let mut partition =
            Partition { victims: vec![server.name.clone()], others, fault: LinkFault::Cut };
        match harm {
            FaultKind::Cache(process_fault) | FaultKind::Wave(process_fault) => {
                self.knock_out(begin(), process_fault, &caches).await?
            }
            FaultKind::Machine(process_fault) => {
                let mut processes = testbed.processes(host);
                if testbed.layout == Layout::Shared {
                    // The last worker is the other lane's.
                    processes.pop();
                }
                self.knock_out(begin(), process_fault, &processes).await?;
            }
            FaultKind::Disk(damage) => self.damage_checkpoint(kind, host, damage).await?,
            FaultKind::Sharing(source_fault) => {
                self.share_a_snapshot(begin(), &hosts, source_fault).await?
            }
            FaultKind::Link(fault) => {
                self.obstruct(begin(), &Partition { fault, ..partition }).await;
            }
            FaultKind::OneNodeLeft => {
                let left = self.random.random_range(0..testbed.fleet.nodes().len());
                let left = partition.others.swap_remove(left);
                let held = self.obstruct(begin(), &partition).await;
                testbed.event_log.record(&Event::OneNodeLeft(hosts, left, held));
            }
            FaultKind::CrashLoop => self.crash_loop(begin(), &caches).await?,
            FaultKind::Relapse => self.relapse(begin, &partition).await,
            FaultKind::Flap => begin().during(self.flap(&partition)).await,
            FaultKind::Reset => begin().during(async { testbed.network.reset(&server.name) }).await,
        }
        Ok(())
    }

    /// Never the first, which must answer throughout.
    fn choose_hosts(&mut self, harm: FaultKind) -> Vec<usize> {
        let all = self.testbed.hosts.len();
        let (among, count) = match harm {
            FaultKind::Cache(_)
            | FaultKind::CrashLoop
            | FaultKind::Machine(_)
            | FaultKind::Disk(_) => (all, 1),
            FaultKind::Sharing(_) => return self.choose_sharers(),
            FaultKind::Wave(_) => (all, all.div_ceil(4)),
            _ => (all.min(WIRED_SERVERS), 1),
        };
        (1..among).sample(&mut self.random, count)
    }

    async fn knock_out(
        &mut self,
        mut fault: ActiveFault<'_>,
        process_fault: ProcessFault,
        victims: &[&Process],
    ) -> Result<()> {
        let fired = process_fault.inject(victims).await;
        fault.hold(fired, self.pause(OUTAGE)).await;
        process_fault.heal_all(victims).await?;
        fault.over();
        Ok(())
    }

    /// Returns when the partition was in place.
    async fn obstruct(&mut self, mut fault: ActiveFault<'_>, partition: &Partition) -> Span {
        self.links.raise(partition);
        fault.hold(true, self.pause(OUTAGE)).await;
        self.links.lift(partition);
        let held = fault.held();
        fault.over();
        held
    }

    async fn crash_loop(&mut self, mut fault: ActiveFault<'_>, caches: &[&Process]) -> Result<()> {
        let mut fired = true;
        for _ in 0..CRASHES {
            fired &= ProcessFault::Kill.inject(caches).await;
            self.pause(0..200).await;
            ProcessFault::Kill.heal_all(caches).await?;
            // Half of its runs end while it loads or catches up, the others once it has leases.
            let run = if self.random.random() { 10..150 } else { 150..1_200 };
            self.pause(run).await;
        }
        fault.hold(fired, async {}).await;
        fault.over();
        Ok(())
    }

    /// Each cut is a fault of its own, so it may cost a write one lease and no more.
    async fn relapse<'a>(&mut self, begin: impl Fn() -> ActiveFault<'a>, partition: &Partition) {
        self.obstruct(begin(), partition).await;
        for _ in 0..RELAPSES {
            self.pause(GOOD_SPELL).await;
            self.obstruct(begin(), partition).await;
        }
    }

    async fn flap(&mut self, partition: &Partition) {
        for _ in 0..4 {
            self.links.raise(partition);
            self.pause(100..800).await;
            self.links.lift(partition);
            self.pause(20..300).await;
        }
    }
}

//! Faults on servers and on their workers.

mod checkpoints;
mod sharing;

use std::{ops::Range, time::Duration};

use anyhow::Result;
use inforce_checker::history::Reach;
use inforce_local::Process;
use rand::{RngExt, seq::IteratorRandom};

use self::sharing::{LEAST_WAVE, Mishap};
use super::{
    Card, Lane,
    disks::Damage,
    injury::{Blow, Injury},
    links::{Obstacle, Trouble},
};
use crate::verify::{flags::Layout, stage::WIRED_SERVERS};

#[derive(Clone, Copy)]
enum Harm {
    Cache(Blow),
    /// Its workers too.
    Machine(Blow),
    /// A quarter of the fleet at once.
    Wave(Blow),
    Disk(Damage),
    /// Several lose their disks at once, and share a snapshot.
    Sharing(Mishap),
    Link(Trouble),
    OneNodeLeft,
    /// Killed again and again, before it has loaded or soon after.
    CrashLoop,
    Flap,
    /// Cut off again and again, with good spells that are long enough to be trusted again.
    Relapse,
    Reset,
}

const DECK: &[Card<Harm>] = &[
    ("freeze a cache", Harm::Cache(Blow::Freeze)),
    ("kill a cache", Harm::Cache(Blow::Kill)),
    ("stop a cache", Harm::Cache(Blow::Stop)),
    ("make a cache crash in a loop", Harm::CrashLoop),
    ("freeze a whole server", Harm::Machine(Blow::Freeze)),
    ("kill a wave of caches", Harm::Wave(Blow::Kill)),
    ("stop a wave of caches", Harm::Wave(Blow::Stop)),
    ("wipe a server's disk", Harm::Disk(Damage::Wipe)),
    ("roll back a server's disk", Harm::Disk(Damage::RollBack)),
    ("corrupt a server's disk", Harm::Disk(Damage::Corrupt)),
    ("have wiped servers share a snapshot", Harm::Sharing(Mishap::None)),
    ("kill a server as it shares a snapshot", Harm::Sharing(Mishap::Blow(Blow::Kill))),
    ("freeze a server as it shares a snapshot", Harm::Sharing(Mishap::Blow(Blow::Freeze))),
    ("cut off a server as it shares a snapshot", Harm::Sharing(Mishap::Cut)),
    ("cut off a server", Harm::Link(Trouble::Cut)),
    ("mute a server", Harm::Link(Trouble::Mute)),
    ("deafen a server", Harm::Link(Trouble::Deaf)),
    ("slow a server's links a little", Harm::Link(Trouble::Slow(Duration::from_millis(80)))),
    ("slow a server's links a lot", Harm::Link(Trouble::Slow(Duration::from_millis(350)))),
    ("cut a server from all nodes but one", Harm::OneNodeLeft),
    ("make a server flap", Harm::Flap),
    ("make a server flap, with good spells", Harm::Relapse),
    ("reset a server's connections", Harm::Reset),
];

const WORKER_DECK: &[Card<Blow>] =
    &[("freeze workers", Blow::Freeze), ("kill workers", Blow::Kill)];

/// From well within a lease to past the longest one, in milliseconds.
const OUTAGE: Range<u64> = 50..3_000;
/// Some are too short for a server to owe answers again, and some are not.
const GOOD_SPELL: Range<u64> = 2_000..7_000;
const RELAPSES: usize = 3;
const CRASHES: usize = 8;

pub(super) async fn lane(mut lane: Lane<'_>) -> Result<()> {
    let is_possible = |(_, harm): &Card<Harm>| match harm {
        // A private cache has no disk.
        Harm::Disk(_) => lane.stage.layout == Layout::Shared,
        Harm::Sharing(_) => lane.stage.wired_sharers().count() >= LEAST_WAVE,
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
    let (stage, mut hand) = (lane.stage, Vec::new());
    while stage.layout == Layout::Shared
        && let Some((kind, blow)) = lane.deal(WORKER_DECK, &mut hand)
    {
        lane.pause(200..1_000).await;
        // The first server's are left to this lane, and each other's last one.
        let others = stage.hosts[1..].iter().filter_map(|host| host.workers.last());
        let workers = stage.hosts[0].workers.iter().chain(others);
        let victims = workers.sample(&mut lane.random, stage.hosts.len().div_ceil(16));
        let injury = Injury::begin(stage, kind, Reach::Workers, "");
        lane.knock_out(injury, blow, &victims).await?;
    }
    Ok(())
}

impl Lane<'_> {
    async fn harm_server(&mut self, kind: &str, harm: Harm) -> Result<()> {
        let stage = self.stage;
        let hosts = self.choose_hosts(harm);
        let (host, server) = (hosts[0], &stage.hosts[hosts[0]].server);
        let caches: Vec<_> = hosts.iter().flat_map(|&host| stage.caches(host)).collect();
        let victims = match hosts.len() {
            1 => server.name.clone(),
            many => format!("{} and {} more", server.name, many - 1),
        };
        let reach = match harm {
            Harm::Link(Trouble::Deaf | Trouble::Slow(_))
            | Harm::CrashLoop
            | Harm::Flap
            | Harm::Reset => Reach::Hampered(hosts.clone()),
            _ => Reach::Silenced(hosts.clone()),
        };
        let begin = || Injury::begin(stage, kind, reach.clone(), &victims);
        let others = stage.fleet.nodes().iter().map(|node| node.name.clone()).collect();
        let mut obstacle =
            Obstacle { victims: vec![server.name.clone()], others, trouble: Trouble::Cut };
        match harm {
            Harm::Cache(blow) | Harm::Wave(blow) => self.knock_out(begin(), blow, &caches).await?,
            Harm::Machine(blow) => {
                let mut processes = stage.processes(host);
                if stage.layout == Layout::Shared {
                    // The last worker is the other lane's.
                    processes.pop();
                }
                self.knock_out(begin(), blow, &processes).await?;
            }
            Harm::Disk(damage) => self.damage_checkpoint(kind, host, damage).await?,
            Harm::Sharing(mishap) => self.share_a_snapshot(begin(), &hosts, mishap).await?,
            Harm::Link(trouble) => self.obstruct(begin(), &Obstacle { trouble, ..obstacle }).await,
            Harm::OneNodeLeft => {
                obstacle.others.swap_remove(self.random.random_range(0..obstacle.others.len()));
                self.obstruct(begin(), &obstacle).await;
            }
            Harm::CrashLoop => self.crash_loop(begin(), &caches).await?,
            Harm::Relapse => self.relapse(begin, &obstacle).await,
            Harm::Flap => begin().during(self.flap(&obstacle)).await,
            Harm::Reset => {
                begin().during(async { stage.fleet.network().reset(&server.name) }).await
            }
        }
        Ok(())
    }

    /// Never the first, which must answer throughout.
    fn choose_hosts(&mut self, harm: Harm) -> Vec<usize> {
        let all = self.stage.hosts.len();
        let (among, count) = match harm {
            Harm::Cache(_) | Harm::CrashLoop | Harm::Machine(_) | Harm::Disk(_) => (all, 1),
            Harm::Sharing(_) => return self.choose_sharers(),
            Harm::Wave(_) => (all, all.div_ceil(4)),
            _ => (all.min(WIRED_SERVERS), 1),
        };
        (1..among).sample(&mut self.random, count)
    }

    async fn knock_out(
        &mut self,
        mut injury: Injury<'_>,
        blow: Blow,
        victims: &[&Process],
    ) -> Result<()> {
        let fired = blow.deal(victims).await;
        injury.hold(fired, self.pause(OUTAGE)).await;
        blow.undo(victims).await?;
        injury.over();
        Ok(())
    }

    async fn obstruct(&mut self, mut injury: Injury<'_>, obstacle: &Obstacle) {
        self.links.raise(obstacle);
        injury.hold(true, self.pause(OUTAGE)).await;
        self.links.lift(obstacle);
        injury.over();
    }

    async fn crash_loop(&mut self, mut injury: Injury<'_>, caches: &[&Process]) -> Result<()> {
        let mut fired = true;
        for _ in 0..CRASHES {
            fired &= Blow::Kill.deal(caches).await;
            self.pause(0..200).await;
            Blow::Kill.undo(caches).await?;
            // Half of its lives end while it loads or catches up, the others once it has leases.
            let life = if self.random.random() { 10..150 } else { 150..1_200 };
            self.pause(life).await;
        }
        injury.hold(fired, async {}).await;
        injury.over();
        Ok(())
    }

    /// Each cut is a fault of its own, so it may cost a write one lease and no more.
    async fn relapse<'a>(&mut self, begin: impl Fn() -> Injury<'a>, obstacle: &Obstacle) {
        self.obstruct(begin(), obstacle).await;
        for _ in 0..RELAPSES {
            self.pause(GOOD_SPELL).await;
            self.obstruct(begin(), obstacle).await;
        }
    }

    async fn flap(&mut self, obstacle: &Obstacle) {
        for _ in 0..4 {
            self.links.raise(obstacle);
            self.pause(100..800).await;
            self.links.lift(obstacle);
            self.pause(20..300).await;
        }
    }
}

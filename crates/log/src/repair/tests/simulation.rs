//! The production repair, at every start of every node of a toy Raft, under seeded faults.
//!
//! `REPAIR_SEEDS=1000000 cargo test --release -p inforce-log simulation` runs more seeds.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::panic::catch_unwind;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Waker};

use inforce_link::NodeAddress;
use inforce_protocol::NodeName;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::toy_raft::{Cluster, Role, membership, name, voters};
use crate::Phase;
use crate::disk::{Contents, Edit};
use crate::repair::{Piece, Repair, Report, Side, World};
use crate::types::{Addresses, LogId};

const SEEDS: u64 = 5_000;
const STORM_STEPS: usize = 600;
const CALM_ROUNDS: usize = 500;

/// How many turns a repair waits for the leader's commit.
const COMMIT_TURNS: usize = 8;

struct Shared {
    cluster: Cluster,
    random: StdRng,
    /// The nodes on one side of a partition.
    cut_off: BTreeSet<usize>,
}

impl Shared {
    fn are_connected(&self, one: usize, other: usize) -> bool {
        self.cut_off.contains(&one) == self.cut_off.contains(&other)
    }
}

struct Simulated {
    node: usize,
    shared: Rc<RefCell<Shared>>,
    copy: Contents,
}

/// Lets anything else happen.
async fn turn() {
    futures_util::pending!();
}

impl Simulated {
    /// A peer is read at one moment, and its answer used at a later one.
    async fn call<T>(
        &self,
        peer: NodeName,
        serve: impl FnOnce(&mut Shared, usize) -> Option<T>,
    ) -> Option<T> {
        turn().await;
        let shared = &mut *self.shared.borrow_mut();
        let peer = (0..shared.cluster.nodes.len()).find(|node| name(*node) == peer)?;
        shared.are_connected(self.node, peer).then(|| serve(shared, peer))?
    }

    fn change(&mut self, side: Side, change: impl FnOnce(&mut Contents)) {
        match side {
            Side::Own => change(&mut self.shared.borrow_mut().cluster.nodes[self.node].memory),
            Side::Copy => change(&mut self.copy),
        }
    }
}

impl World for Simulated {
    async fn ask(&mut self, peers: &Addresses) -> BTreeMap<NodeName, Report> {
        let mut peers: Vec<_> = peers.keys().copied().collect();
        peers.shuffle(&mut self.shared.borrow_mut().random);
        let mut heard = BTreeMap::new();
        for peer in peers {
            let report = self.call(peer, |Shared { cluster, .. }, peer| {
                let report = Report::new(cluster.nodes[peer].run_id, &cluster.nodes[peer].memory);
                Some(Report { leads: cluster.leads(peer), ..report })
            });
            heard.extend(report.await.map(|report| (peer, report)));
        }
        turn().await;
        heard
    }

    async fn commit_elsewhere(&mut self, leader: &NodeAddress) -> Option<LogId> {
        let id = self.call(leader.name, |shared, peer| shared.cluster.append(peer, None)).await?;
        for _ in 0..COMMIT_TURNS {
            turn().await;
            let committed = &self.shared.borrow().cluster.committed;
            if committed.get(id.index as usize).is_some_and(|(known, _)| *known == id) {
                return Some(id);
            }
        }
        None
    }

    async fn fetch(&mut self, peer: &NodeAddress, after: Option<LogId>) -> Option<Piece> {
        let cut = |shared: &mut Shared, peer: usize| {
            let bytes = shared.random.random_range(0..500);
            Some(Piece::cut(&shared.cluster.nodes[peer].memory, after, bytes))
        };
        self.call(peer.name, cut).await
    }

    async fn begin_copy(&mut self, peer: &NodeAddress) -> io::Result<Option<u64>> {
        let read = |shared: &mut Shared, peer: usize| {
            let log = &shared.cluster.nodes[peer].memory;
            Some((log.snapshot().clone(), log.term()))
        };
        let Some((snapshot, term)) = self.call(peer.name, read).await else { return Ok(None) };
        self.copy = Contents::default();
        snapshot.last.into_iter().for_each(|last| self.copy.edit(Edit::Purge(last)));
        self.copy.set_snapshot(snapshot);
        Ok(Some(term))
    }

    async fn swap_in_copy(&mut self) -> io::Result<()> {
        let copy = std::mem::take(&mut self.copy);
        self.change(Side::Own, |own| *own = copy);
        self.shared.borrow_mut().cluster.sync(self.node);
        turn().await;
        Ok(())
    }

    fn read<T>(&self, side: Side, read: impl FnOnce(&Contents) -> T) -> T {
        match side {
            Side::Own => read(&self.shared.borrow().cluster.nodes[self.node].memory),
            Side::Copy => read(&self.copy),
        }
    }

    fn write(&mut self, side: Side, edit: Edit) {
        self.change(side, |log| log.edit(edit));
    }

    fn commit(&mut self, side: Side, id: LogId) {
        self.change(side, |log| _ = log.commit(id));
    }

    async fn sync(&mut self, side: Side) -> io::Result<()> {
        turn().await;
        if side == Side::Own {
            self.shared.borrow_mut().cluster.sync(self.node);
        }
        Ok(())
    }

    fn excused(&self) -> BTreeSet<NodeName> {
        BTreeSet::new()
    }

    fn announce(&mut self, _: Phase) {}

    async fn back_off(&mut self) {
        turn().await;
    }
}

type Repairing = Pin<Box<dyn Future<Output = io::Result<()>>>>;

struct Simulation {
    size: usize,
    shared: Rc<RefCell<Shared>>,
    random: StdRng,
    repairs: BTreeMap<usize, Repairing>,
    backups: Vec<Vec<Contents>>,
    /// A disk is bad from its loss or rollback until its node finishes a repair.
    bad: BTreeSet<usize>,
    disks_repaired: u64,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let size = 3 + (seed % 3) as usize;
        let (cluster, random) = (Cluster::new(size), StdRng::seed_from_u64(!seed));
        let mut run = Self {
            size,
            shared: Rc::new(RefCell::new(Shared { cluster, random, cut_off: BTreeSet::new() })),
            random: StdRng::seed_from_u64(seed),
            repairs: BTreeMap::new(),
            backups: vec![vec![Contents::default()]; size],
            bad: BTreeSet::new(),
            disks_repaired: 0,
        };
        (0..size).for_each(|node| run.restart(node));
        run
    }

    fn cluster<T>(&self, act: impl FnOnce(&mut Cluster) -> T) -> T {
        act(&mut self.shared.borrow_mut().cluster)
    }

    fn restart(&mut self, node: usize) {
        let run_id = self.cluster(|cluster| {
            let node = &mut cluster.nodes[node];
            (node.memory, node.role) = (node.disk.clone(), Role::Repairing);
            node.run_id += 1;
            node.run_id
        });
        let seeds = (0..self.size).map(|node| (name(node), String::new())).collect();
        let world = Simulated { node, shared: self.shared.clone(), copy: Contents::default() };
        let mut repair = Repair { name: name(node), run_id, seeds, world };
        self.repairs.insert(node, Box::pin(async move { repair.run().await }));
    }

    /// Within the assumption: at most one disk of three or four is bad at once, or two of five.
    fn roll_back(&mut self, node: usize) {
        if self.bad.contains(&node) || self.bad.len() < (self.size - 1) / 2 {
            let old = self.backups[node].choose(&mut self.random).cloned().unwrap_or_default();
            self.cluster(|cluster| cluster.nodes[node].disk = old);
            self.bad.insert(node);
            self.restart(node);
        }
    }

    fn repair(&mut self, node: usize) {
        let Some(repair) = self.repairs.get_mut(&node) else { return };
        if repair.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
            self.repairs.remove(&node);
            self.disks_repaired += u64::from(self.bad.remove(&node));
            self.cluster(|cluster| cluster.join(node));
        }
    }

    /// In clusters of four, a voter leaves or comes back, one at a time.
    fn change_voters(&mut self, leader: usize) {
        let moving = name(self.random.random_range(0..self.size));
        let size = self.size;
        self.cluster(|cluster| {
            let log = &cluster.nodes[leader].memory;
            let changed = &voters(log) ^ &BTreeSet::from([moving]);
            if size == 4 && log.committed() == log.last() {
                let next = if changed.len() >= 3 { changed } else { voters(log) };
                cluster.append(leader, Some(membership(next)));
            }
        });
    }

    fn deliver(&mut self, duplicate: bool) {
        let shared = &mut *self.shared.borrow_mut();
        let waiting = shared.cluster.network.len();
        if waiting > 0 {
            // Mostly recent messages, so that there is progress; now and then a very late one.
            let oldest = if self.random.random_bool(0.9) { waiting.saturating_sub(6) } else { 0 };
            let message = shared.cluster.network.remove(self.random.random_range(oldest..waiting));
            shared.cluster.network.extend(duplicate.then(|| message.clone()));
            if shared.are_connected(message.from, message.to) {
                shared.cluster.receive(message);
            }
        }
    }

    fn partition(&mut self) {
        let share = *[0.0, 0.4].choose(&mut self.random).unwrap();
        let side = (0..self.size).filter(|_| self.random.random_bool(share)).collect();
        self.shared.borrow_mut().cut_off = side;
    }

    /// Each run draws its own mix of events, so that rare orders are common in some runs.
    fn storm(&mut self) {
        type Event = fn(&mut Simulation, usize);
        let events: [(u32, Event); 13] = [
            (120, |run, _| run.deliver(false)),
            (120, Self::repair),
            (60, |run, node| run.cluster(|cluster| cluster.replicate(node))),
            (25, |run, node| _ = run.cluster(|cluster| cluster.append(node, None))),
            (20, |run, node| run.cluster(|cluster| cluster.sync(node))),
            (10, |run, node| run.cluster(|cluster| cluster.stand(node))),
            (10, |run, node| run.cluster(|cluster| cluster.compact(node))),
            (20, Self::change_voters),
            (5, |run, _| run.deliver(true)),
            (4, |run, _| run.partition()),
            (2, Self::restart),
            (5, Self::roll_back),
            (5, |run, node| {
                let disk = run.cluster(|cluster| cluster.nodes[node].disk.clone());
                run.backups[node].push(disk);
            }),
        ];
        let mix = events.map(|(most, event)| (self.random.random_range(most / 4..=most), event));
        for _ in 0..STORM_STEPS {
            let (_, event) = mix.choose_weighted(&mut self.random, |(weight, _)| *weight).unwrap();
            let node = self.random.random_range(0..self.size);
            event(self, node);
        }
    }

    /// With a perfect network every node must finish its repair, and a new entry must commit.
    fn calm(&mut self) {
        self.shared.borrow_mut().cut_off.clear();
        let before = self.cluster(|cluster| cluster.committed.len());
        for round in 0..CALM_ROUNDS {
            (0..self.size).for_each(|node| self.repair(node));
            let (node, size) = (round % self.size, self.size);
            let committed = self.cluster(|cluster| {
                if (0..size).all(|node| !cluster.leads(node)) {
                    cluster.stand(node);
                }
                cluster.append(node, None);
                cluster.replicate(node);
                while let Some(message) = cluster.network.pop() {
                    cluster.receive(message);
                }
                cluster.sync(node);
                cluster.committed.len()
            });
            if self.repairs.is_empty() && committed > before {
                return;
            }
        }
        panic!("the cluster has not recovered");
    }
}

#[test]
fn no_commit_is_lost_and_every_cluster_recovers_by_itself() {
    let seeds = std::env::var("REPAIR_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap());
    let mut disks_repaired = 0;
    for seed in 0..seeds {
        let outcome = catch_unwind(|| {
            let mut run = Simulation::new(seed);
            run.calm();
            run.storm();
            if seed % 2 == 0 {
                // A power cut.
                (0..run.size).for_each(|node| run.restart(node));
            }
            run.calm();
            run.disks_repaired
        });
        disks_repaired += outcome.unwrap_or_else(|_| panic!("seed {seed} fails"));
    }
    println!("{seeds} seeds, {disks_repaired} disks repaired");
    assert!(disks_repaired > seeds, "too few faults fired to prove anything");
}

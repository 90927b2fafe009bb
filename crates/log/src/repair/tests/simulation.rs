//! The production repair, at every start of every node of a toy Raft, under seeded faults.
//!
//! `REPAIR_SEEDS=1000000 cargo test --release -p inforce-log simulation` runs more seeds.

mod disasters;
mod foundings;
mod world;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::panic::catch_unwind;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use inforce_link::NodeAddress;
use inforce_protocol::NodeName;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use self::world::{Shared, Simulated};
use super::toy_raft::{Cluster, Message, Node, membership, name, voters};
use crate::Phase;
use crate::disk::{Contents, Edit, Integrity, Watermark};
use crate::history::HistoryId;
use crate::repair::{Attendance, Outcome, Piece, Repair, Report, Side, World};
use crate::types::{Addresses, LogId};

const SEEDS: u64 = 5_000;
const STORM_STEPS: usize = 600;
const CALM_ROUNDS: usize = 500;
const TICK: Duration = Duration::from_millis(100);

type Repairing = Pin<Box<dyn Future<Output = io::Result<Outcome>>>>;

struct Simulation {
    size: usize,
    shared: Rc<RefCell<Shared>>,
    random: StdRng,
    repairs: BTreeMap<usize, Repairing>,
    /// The nodes that are parked, and have not begun their repair.
    held: BTreeSet<usize>,
    backups: Vec<Vec<Contents>>,
    /// A disk is bad from its loss or rollback until its node finishes a repair.
    bad: BTreeSet<usize>,
    disks_repaired: u64,
    /// The repairs that ended while a voter was absent, and no other node led.
    fallbacks: u64,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        Self::beside(seed, None)
    }

    fn beside(seed: u64, spare: Option<Report>) -> Self {
        let size = 3 + (seed % 3) as usize;
        let cluster = Cluster::new(size);
        let random = StdRng::seed_from_u64(!seed);
        let mut run = Self {
            size,
            shared: Rc::new(RefCell::new(Shared {
                cluster,
                random,
                cut_off: Default::default(),
                dead: Default::default(),
                spare,
            })),
            random: StdRng::seed_from_u64(seed),
            repairs: BTreeMap::new(),
            held: BTreeSet::new(),
            backups: vec![vec![Contents::default()]; size],
            bad: BTreeSet::new(),
            disks_repaired: 0,
            fallbacks: 0,
        };
        (0..size).for_each(|node| run.restart(node));
        run
    }

    fn cluster<T>(&self, act: impl FnOnce(&mut Cluster) -> T) -> T {
        act(&mut self.shared.borrow_mut().cluster)
    }

    fn restart(&mut self, node: usize) {
        self.cluster(|cluster| {
            let node = &mut cluster.nodes[node];
            let is_bad = Integrity::of(&node.disk, node.watermark) == Integrity::KnownBad;
            *node = Node {
                memory: node.disk.clone(),
                disk: std::mem::take(&mut node.disk),
                run_id: node.run_id + 1,
                watermark: node.watermark,
                answered: node.answered,
                was_parked: node.was_parked,
                is_parked: node.was_parked && !is_bad,
                ..Node::default()
            };
        });
        self.begin_repair(node);
    }

    fn begin_repair(&mut self, node: usize) {
        let run_id = self.cluster(|cluster| cluster.nodes[node].run_id);
        let spare = self.shared.borrow().spare.as_ref().map(|_| disasters::SPARE);
        let seeds = (0..self.size).chain(spare).map(|node| (name(node), String::new())).collect();
        let world = Simulated { node, shared: self.shared.clone(), copy: Contents::default() };
        let mut repair = Repair { name: name(node), run_id, seeds, world };
        self.repairs.insert(node, Box::pin(async move { repair.run().await }));
    }

    /// Whether another disk is old, with no watermark to show it. D6 assumes at most one such disk.
    fn is_another_hidden(&self, node: usize) -> bool {
        let hides = |it: &Node| Integrity::of(&it.disk, it.watermark) == Integrity::Unknown;
        self.cluster(|cluster| self.bad.iter().any(|&it| it != node && hides(&cluster.nodes[it])))
    }

    fn reboot(&mut self, node: usize) {
        if !self.bad.contains(&node) || !self.is_another_hidden(node) {
            self.cluster(|cluster| cluster.nodes[node].watermark = None);
        }
        self.restart(node);
    }

    fn back_up(&mut self, node: usize) {
        let disk = self.cluster(|cluster| cluster.nodes[node].disk.clone());
        self.backups[node].push(disk);
    }

    fn roll_back(&mut self, node: usize) {
        let old = self.backups[node].choose(&mut self.random).cloned().unwrap_or_default();
        self.replace_disk(node, old);
    }

    /// Within the assumption: at most one disk of three or four is bad at once, or two of five.
    fn replace_disk(&mut self, node: usize, old: Contents) {
        let watermark = self.cluster(|cluster| cluster.nodes[node].watermark);
        let hides = Integrity::of(&old, watermark) == Integrity::Unknown;
        if (self.bad.contains(&node) || self.bad.len() < (self.size - 1) / 2)
            && !(hides && self.is_another_hidden(node))
        {
            self.cluster(|cluster| cluster.nodes[node].disk = old);
            self.bad.insert(node);
            self.restart(node);
        }
    }

    fn tick(&mut self, ticks: u32) {
        self.cluster(|cluster| cluster.now += TICK * ticks);
    }

    fn repair(&mut self, node: usize) {
        if self.held.contains(&node) {
            return self.cluster(|cluster| cluster.answer_ballot(node));
        }
        let Some(repair) = self.repairs.get_mut(&node) else { return };
        let outcome = repair.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        if let Poll::Ready(Ok(Outcome::Refound(history))) = outcome {
            self.cluster(|cluster| cluster.refound(node, history));
            self.begin_repair(node);
        } else if outcome.is_ready() {
            self.repairs.remove(&node);
            self.disks_repaired += u64::from(self.bad.remove(&node));
            let shared = &mut *self.shared.borrow_mut();
            let reached: Vec<_> =
                (0..self.size).filter(|&it| shared.are_connected(node, it)).collect();
            let is_led = reached.iter().any(|&it| shared.cluster.leads(it));
            self.fallbacks += u64::from(reached.len() < self.size && !is_led);
            shared.cluster.join(node);
            let Node { disk, watermark, .. } = &shared.cluster.nodes[node];
            assert_eq!(*watermark, Some(Watermark::of(disk)), "Raft starts above the watermark");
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

    /// Delivers `messages`, and all that they lead to, within one side of the partition.
    fn flood(&mut self, messages: impl IntoIterator<Item = Message>) {
        let shared = &mut *self.shared.borrow_mut();
        let delayed = std::mem::replace(&mut shared.cluster.network, Vec::from_iter(messages));
        while let Some(message) = shared.cluster.network.pop() {
            if shared.are_connected(message.from, message.to) {
                shared.cluster.receive(message);
            }
        }
        shared.cluster.network = delayed;
    }

    /// The requests of `node` for a new entry if it leads, and otherwise for a new term.
    fn requests(&mut self, node: usize) -> Vec<Message> {
        self.cluster(|cluster| {
            let delayed = cluster.network.len();
            cluster.stand(node);
            cluster.append(node, None);
            cluster.sync(node);
            cluster.replicate(node);
            cluster.network.split_off(delayed)
        })
    }

    fn isolate(&mut self, side: &[usize]) {
        self.shared.borrow_mut().cut_off = side.iter().copied().collect();
    }

    /// Chance seldom builds this: a node is cut off while it holds a vote or an acknowledgement,
    /// whose giver forgets it and repairs. Then one more peer gets the old request.
    fn ambush(&mut self, node: usize) {
        let leader = self.cluster(|cluster| (0..self.size).find(|&it| cluster.leads(it)));
        let absent = leader.filter(|_| self.random.random()).unwrap_or(node);
        let [giver, late, rival] = [(); 3].map(|()| self.random.random_range(0..self.size));
        let old = self.cluster(|cluster| cluster.nodes[giver].disk.clone());
        let requests = self.requests(absent);
        self.isolate(&[absent, giver]);
        self.flood(requests.clone());
        self.replace_disk(giver, old);
        if self.random.random_bool(0.8) {
            self.reboot(giver);
        }
        self.isolate(&[absent]);
        for _ in 0..self.random.random_range(0..80) {
            self.tick(1);
            self.repair(giver);
        }
        self.isolate(&[absent, late]);
        let campaign = self.requests(rival);
        self.flood(campaign);
        self.flood(requests);
        self.partition();
    }

    /// What must need no operator, once every node is repaired.
    fn lose_a_minority(&mut self) {
        let mut nodes: Vec<_> = (0..self.size).collect();
        nodes.shuffle(&mut self.random);
        let is_power_cut = self.size == 5 && self.random.random();
        let (dead, alive) = nodes.split_at(if is_power_cut { 1 } else { (self.size - 1) / 2 });
        self.shared.borrow_mut().dead.extend(dead);
        for &node in alive {
            if is_power_cut {
                self.reboot(node);
            } else if self.random.random() {
                self.restart(node);
            }
        }
        let old = self.backups[alive[0]].iter().find(|disk| disk.last().is_some());
        if let Some(old) = old.cloned().filter(|_| is_power_cut) {
            self.replace_disk(alive[0], old);
        }
    }

    /// Each run draws its own mix of events, so that rare orders are common in some runs.
    fn storm(&mut self) {
        type Event = fn(&mut Simulation, usize);
        let events: [(u32, Event); 16] = [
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
            (5, Self::back_up),
            (2, Self::reboot),
            (4, Self::ambush),
            (10, |run, node| run.tick(2 * node as u32)),
        ];
        let mix = events.map(|(most, event)| (self.random.random_range(most / 4..=most), event));
        for _ in 0..STORM_STEPS {
            let (_, event) = mix.choose_weighted(&mut self.random, |(weight, _)| *weight).unwrap();
            let node = self.random.random_range(0..self.size);
            event(self, node);
        }
    }

    /// With a perfect network every living node must finish its repair, and a new entry must commit.
    fn calm(&mut self) {
        self.isolate(&[]);
        let before = self.cluster(|cluster| cluster.acknowledged.len());
        let alive: Vec<_> =
            (0..self.size).filter(|it| !self.shared.borrow().dead.contains(it)).collect();
        for &node in alive.iter().cycle().take(CALM_ROUNDS) {
            self.tick(1);
            alive.iter().for_each(|&node| self.repair(node));
            if self.cluster(|cluster| {
                cluster.leads(node) || !alive.iter().any(|&it| cluster.leads(it))
            }) {
                let requests = self.requests(node);
                self.flood(requests);
            }
            let delayed = self.cluster(|cluster| std::mem::take(&mut cluster.network));
            self.flood(delayed);
            let committed = self.cluster(|cluster| cluster.acknowledged.len());
            if self.repairs.is_empty() && committed > before {
                return;
            }
        }
        panic!("the cluster has not recovered");
    }
}

fn seeds() -> u64 {
    std::env::var("REPAIR_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap())
}

#[test]
fn no_commit_is_lost_and_every_cluster_recovers_by_itself() {
    let seeds = seeds();
    let mut disks_repaired = 0;
    let mut fallbacks = 0;
    for seed in 0..seeds {
        let outcome = catch_unwind(|| {
            let mut run = Simulation::new(seed);
            run.calm();
            run.storm();
            if seed % 2 == 0 {
                // A power cut.
                (0..run.size).for_each(|node| run.reboot(node));
            }
            run.calm();
            run.lose_a_minority();
            run.calm();
            (run.disks_repaired, run.fallbacks)
        });
        let (disks, without_a_voter) = outcome.unwrap_or_else(|_| panic!("seed {seed} fails"));
        disks_repaired += disks;
        fallbacks += without_a_voter;
    }
    println!("{seeds} seeds, {disks_repaired} disks repaired, {fallbacks} starts without a voter");
    assert!(disks_repaired.min(fallbacks) > seeds, "too few faults fired to prove anything");
}

/// Half filled, an empty disk would look like an old one, which D6 counts.
#[test]
fn an_empty_disk_is_known_bad_until_it_holds_all_that_it_may_have_promised() {
    let mut run = Simulation::new(2);
    (0..20).for_each(|_| run.calm());
    let promised = run.cluster(|cluster| cluster.nodes[0].disk.committed());
    run.replace_disk(0, Contents::default());
    (0..run.size).for_each(|node| run.reboot(node));
    while run.repairs.contains_key(&0) {
        run.repair(0);
        let last = run.cluster(|cluster| cluster.nodes[0].disk.last());
        assert!(last.is_none() || last >= promised, "the log is half filled");
    }
}
